package pool

import (
	"runtime"
	"time"

	"golang.org/x/sys/unix"
)

const canLowerPriority = true

// A worker gets a ninth of a core that another thread wants too. A lower priority
// would let other processes delay the garbage collector's pauses, which wait for
// every worker. The long time slice lets any thread that wakes preempt it, from
// Linux 6.12 on (journal/tail-latency.md).
const (
	niceIncrement, maxNice = 10, 19
	timeSlice              = 10 * time.Millisecond
)

// lowerThreadPriority gives the calling goroutine a thread of its own, which ends
// with it, and lowers that thread's priority if the system allows it.
func lowerThreadPriority() {
	runtime.LockOSThread()
	if current, err := unix.SchedGetAttr(0, 0); err == nil {
		lowered := unix.SchedAttr{Policy: unix.SCHED_BATCH, Nice: min(current.Nice+niceIncrement, maxNice), Runtime: uint64(timeSlice)}
		_ = unix.SchedSetAttr(0, &lowered, 0) // After a refusal the priority stays normal.
	}
}

func getThreadCPUTime() time.Duration {
	var now unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_THREAD_CPUTIME_ID, &now) // This clock always exists.
	return time.Duration(now.Nano())
}
