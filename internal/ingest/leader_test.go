package ingest

import (
	"testing"

	"github.com/stretchr/testify/require"

	"panedb/internal/partition"
)

func TestPanicWhileResolvingSeriesFailsTheShare(t *testing.T) {
	var failed share
	_, isResolved := new(Service).resolveSamples(new(partition.WriteEncoder), nil, &failed, false)
	require.False(t, isResolved)
	require.ErrorIs(t, failed.reply.err, ErrUnavailable)
}
