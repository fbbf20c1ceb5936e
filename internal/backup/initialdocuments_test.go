package backup

import (
	"testing"

	"github.com/stretchr/testify/require"

	"panedb/internal/backup/repository"
	"panedb/internal/topology"
)

func TestBackupOfAnEarlierVersionHasAPodSwitch(t *testing.T) {
	for version, expected := range map[topology.ClusterVersion]bool{topology.ClusterVersion7: true, topology.ClusterVersion8: false} {
		var manifest repository.Manifest
		manifest.ClusterVersion = version
		_, hasSwitch := listInitialDocuments(&manifest, nil)[topology.PodSwitchDocument]
		require.Equal(t, expected, hasSwitch, version)
	}
}
