package coordinator

import (
	"testing"

	"github.com/stretchr/testify/require"

	"panedb/internal/coordinator/epoch"
	"panedb/internal/coordinator/metadata"
	"panedb/internal/replica"
)

func TestUnconfirmedUsageLeavesNoRoomForOlderSamples(t *testing.T) {
	s := &Service{config: Config{Directory: t.TempDir(), Partitions: &fakePartitions{}, RetentionBytes: 1 << 20}}
	s.view.Set(view{catalog: &metadata.Catalog{Version: 1, Groups: make([]metadata.Group, 3)}})
	for _, test := range []struct {
		isCaughtUp       bool
		announcedVersion uint64
		expectedCutoff   int64
	}{{true, 1, 0}, {false, 1, epoch.NearSizeLimit}, {true, 0, epoch.NearSizeLimit}, {true, 2, epoch.NearSizeLimit}} {
		s.announcedVersion.Set(test.announcedVersion)
		measured := s.measureUsage([]replica.Status{{Group: 1, CaughtUp: true}, {Group: 2, CaughtUp: test.isCaughtUp}}, newSpaceManager(s.config, 1))
		require.Equal(t, test.expectedCutoff, measured.sizeCutoff)
		require.EqualValues(t, 2000, measured.diskBytes)
		_, isReported := measured.groups[2]
		require.Equal(t, test.isCaughtUp, isReported)
	}
}
