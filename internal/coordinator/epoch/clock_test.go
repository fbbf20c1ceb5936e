package epoch

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestDirectivesStateHowCertainTheClockIs(t *testing.T) {
	const offset = 1_200_000
	s := newLiveScenario(t)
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
	require.Equal(t, []int64{UncalibratedClock, offset, 0}, append(actual, getSpread()))
}
