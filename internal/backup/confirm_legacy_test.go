package backup

import (
	"testing"

	"github.com/stretchr/testify/require"

	"panedb/internal/rules/recording"
	"panedb/internal/topology"
)

func TestPendingDeletionIsRestoredOnlyWhereItCanBeConfirmed(t *testing.T) {
	source, err := decodeRules([]byte(`{"definitions": [{}], "deletions": [{"id": 1}]}`))
	require.NoError(t, err)
	for version, isRefused := range map[topology.ClusterVersion]bool{2: false, 3: true, 4: true, 5: false} {
		err := checkDeletionSupport(version, recording.Restore{SkipsHistory: true, Source: source}, false)
		require.Equal(t, isRefused, err != nil, "version %d", version)
		require.NoError(t, checkDeletionSupport(version, recording.Restore{Source: source}, false), "a cluster with senders adopts nothing")
		require.Equal(t, version < 5, checkRestoredDeletion(version, recording.Deletion{UnconfirmedBy: 1}) != nil, "version %d", version)
	}
	require.ErrorContains(t, checkDeletionSupport(4, recording.Restore{Source: source}, true), "upgrade all its nodes")
	source.Deletions = nil
	require.NoError(t, checkDeletionSupport(4, recording.Restore{SkipsHistory: true, Source: source}, false))
}
