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
	if err != nil || !canLowerPriority {
		t.Skip("the system has no sched_getattr or no /proc/thread-self/schedstat")
	}
	var niceValues []int32
	var runQueueTime time.Duration
	p := New(1)
	p.readRunQueueTime = func() (time.Duration, error) { return runQueueTime, nil }
	require.NoError(t, p.NewTask(true).Run(t.Context(), 3, func(index int) {
		if current, err := unix.SchedGetAttr(0, 0); assert.NoError(t, err) {
			niceValues = append(niceValues, current.Nice)
		}
		if index < 2 {
			time.Sleep(starvationWindow)
			runQueueTime += time.Duration(index) * time.Hour // The first unit is only blocked.
		}
	}))
	lowered := min(normal.Nice+niceIncrement, maxNice)
	require.Equal(t, []int32{lowered, lowered, normal.Nice}, niceValues)
}

func TestOverdueReservedTaskRunsAtNormalPriority(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1 + minSpareProcessors))
	normal, err := unix.SchedGetAttr(0, 0)
	if err != nil {
		t.Skip("the system has no sched_getattr")
	}
	p := New(1)
	require.NoError(t, p.NewTask(true).Run(t.Context(), 1, func(int) {})) // Starts a worker of low priority.
	task := p.NewTask(true)
	task.createdAt = task.createdAt.Add(-2 * maxReservedAge)
	var current *unix.SchedAttr
	require.NoError(t, task.Run(t.Context(), 1, func(int) { current, err = unix.SchedGetAttr(0, 0) }))
	require.NoError(t, err)
	require.Equal(t, normal.Nice, current.Nice)
}
