package backup

import (
	"testing"

	"github.com/stretchr/testify/require"

	"panedb/internal/backup/repository"
	"panedb/internal/store"
	"panedb/internal/topology"
)

// findWatermarkLead returns how far the restore of a backup of cluster version 5 may take the watermark past its own.
func findWatermarkLead(watermarkAge, newestSampleAge int64) int64 {
	const createdAt = 1_700_000_040_000
	watermark := createdAt - watermarkAge
	senders, _ := describeSenders(&repository.Manifest{
		CreatedAt: createdAt, ClusterVersion: topology.ClusterVersion5, Watermark: watermark, Lateness: topology.MaxLateness,
		Partitions: []repository.Partition{{LastBarrier: topology.Epoch{Watermark: watermark}, Extent: store.Extent{NewestTime: createdAt - newestSampleAge}}},
	})
	return senders.getLimit(topology.MaxLateness, 0) - watermark
}

func TestRestoreOfAnEarlierBackupDoesNotPassAHeldWatermark(t *testing.T) {
	require.Zero(t, findWatermarkLead(240_000, 0))
	require.Positive(t, findWatermarkLead(30_000, 0), "a current watermark")
	require.Positive(t, findWatermarkLead(30_000, -300_000), "a fast producer")
	require.Positive(t, findWatermarkLead(3_600_000, 3_660_000), "an idle cluster")
}

// This is an expected failure. No sender is current, so the backup equals one whose watermark has yet to follow a load of history.
func TestRestoreOfAnEarlierBackupPassesAWatermarkThatIsHeldForAllSenders(t *testing.T) {
	require.Positive(t, findWatermarkLead(1_800_000, 1_560_000), "the correct lead is 0")
}
