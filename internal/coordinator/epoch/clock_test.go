package epoch

import (
	"testing"

	"github.com/stretchr/testify/require"

	"panedb/internal/topology"
)

func TestDirectivesStateHowCertainTheClockIs(t *testing.T) {
	const offset = 1_200_000
	for version, expected := range map[topology.ClusterVersion][]int64{1: {0, 0, 0}, topology.ClusterVersion2: {UncalibratedClock, offset, 0}} {
		s := newLiveScenario(t, version)
		s.nodeClockErrors, s.isSilent = [4]int64{1: offset, 3: offset}, [4]bool{2: true, 3: true}
		getSpread := func() int64 {
			s.wait(5_000)
			directive, _ := s.agents[1].Directive()
			return directive.ClockSpread
		}
		actual := []int64{getSpread()}
		s.isSilent[2] = false
		actual = append(actual, getSpread())
		s.isSilent[3] = false
		require.Equal(t, expected, append(actual, getSpread()))
	}
}
