package coordinator

import (
	"context"
	"time"

	"panedb/internal/coordinator/epoch"
	"panedb/internal/watermark"
)

// resetTimer makes timer fire at a monotonic time in milliseconds.
func resetTimer(timer *time.Timer, wakeAt int64) {
	if wakeAt == epoch.NoWake {
		timer.Stop()
		return
	}
	timer.Reset(time.Duration(wakeAt-watermark.MonotonicNow()) * time.Millisecond)
}

// withCancelFrom returns a child of ctx that also ends with other.
func withCancelFrom(ctx, other context.Context) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancel(ctx)
	stop := context.AfterFunc(other, cancel)
	return ctx, func() { stop(); cancel() }
}
