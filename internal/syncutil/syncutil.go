// Package syncutil holds the two primitives of a background loop: a pause that
// ends with its context, and a wake-up that never blocks.
package syncutil

import (
	"context"
	"time"
)

// Sleep waits for duration, or until ctx ends. It returns false if ctx has ended.
func Sleep(ctx context.Context, duration time.Duration) bool {
	if duration > 0 {
		select {
		case <-time.After(duration):
		case <-ctx.Done():
		}
	}
	return ctx.Err() == nil
}

// Signal wakes the receiver of a channel of capacity 1. Pending signals coalesce.
func Signal(wake chan<- struct{}) {
	select {
	case wake <- struct{}{}:
	default:
	}
}
