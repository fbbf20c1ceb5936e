package pool

import (
	"fmt"
	"os"
	"runtime"
	"time"

	"golang.org/x/sys/unix"
)

// canLowerPriority requires the statistic that reveals starvation.
var canLowerPriority = func() bool {
	_, err := readRunQueueTime()
	return err == nil
}()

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

// readRunQueueTime returns how long the calling thread has waited for a core.
func readRunQueueTime() (waited time.Duration, err error) {
	content, err := os.ReadFile("/proc/thread-self/schedstat")
	if err == nil {
		_, err = fmt.Sscan(string(content), new(int64), &waited)
	}
	return waited, err
}
