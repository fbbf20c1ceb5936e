package pool

import (
	"runtime"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestWorkersHaveALowPriorityUntilTheyAreStarved(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1 + minSpareProcessors))
	normal, err := unix.SchedGetAttr(0, 0)
	if err != nil {
		t.Skipf("the system refuses sched_getattr: %v", err)
	}
	var niceValues []int32
	require.NoError(t, New(1).NewTask(Advance).Run(t.Context(), 2, func(index int) {
		if current, err := unix.SchedGetAttr(0, 0); assert.NoError(t, err) {
			niceValues = append(niceValues, current.Nice)
		}
		if index == 0 {
			time.Sleep(starvationWindow) // A unit that gets no CPU time.
		}
	}))
	require.Equal(t, []int32{min(normal.Nice+niceIncrement, maxNice), normal.Nice}, niceValues)
}
