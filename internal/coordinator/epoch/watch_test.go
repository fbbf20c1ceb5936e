package epoch

import (
	"testing"

	"github.com/stretchr/testify/require"

	"panedb/internal/topology"
)

func TestDirectiveHasWatchedTimesOnceEveryPartitionHasReportedTheEpoch(t *testing.T) {
	s := newScenario(t)
	number := s.driver.opened.Number
	receive := func(times topology.WatchedTimes, groups ...int) *topology.WatchedTimes {
		report, err := DecodeReport((&Report{Watched: &times, WatchedGroups: groups}).Encode(nil))
		require.NoError(t, err)
		s.driver.receiveWatchedTimes(&report)
		directive, err := DecodeDirective(new(s.driver.newDirective()).Encode(nil))
		require.NoError(t, err)
		return directive.Watched
	}
	require.Nil(t, receive(topology.WatchedTimes{EpochNumber: number, Digest: 1, NewestTimes: map[uint32]int64{7: 30}}, 1, 2))
	require.Nil(t, receive(topology.WatchedTimes{EpochNumber: number, Digest: 1}, 2))
	require.Nil(t, receive(topology.WatchedTimes{EpochNumber: number + 1, Digest: 1}, 3))
	expected := &topology.WatchedTimes{EpochNumber: number, Digest: 1, MinTime: 5, NewestTimes: map[uint32]int64{7: 30, 8: 10}}
	require.Equal(t, expected, receive(topology.WatchedTimes{EpochNumber: number, Digest: 1, MinTime: 5, NewestTimes: map[uint32]int64{7: 20, 8: 10}}, 3))

	s.wait(maxEpochInterval)
	number = s.driver.opened.Number
	require.Equal(t, expected, receive(topology.WatchedTimes{EpochNumber: number, Digest: 1}, 1, 2))
	require.Zero(t, receive(topology.WatchedTimes{EpochNumber: number, Digest: 2}, 3).Digest, "the partitions have different lists")
}
