// Package panics turns a panic, or a fault under a mapped page, into an error.
//
// Use it only around work that leaves no shared state half changed, such as a read, or whose state
// the caller then discards. A panic in Raft or in the log must end the process, which then recovers from disk.
package panics

import (
	"log/slog"
	"runtime/debug"

	"panedb/internal/errid"
)

// Catch returns the result of run. After a panic it logs the stack and returns errid.ErrInternal.
func Catch(run func() error) (err error) {
	defer debug.SetPanicOnFault(debug.SetPanicOnFault(true))
	defer func() {
		if cause := recover(); cause != nil {
			slog.Error("Recovered from a panic", "panic", cause, "stack", string(debug.Stack()))
			err = errid.ErrInternal.Errorf("panic: %v", cause)
		}
	}()
	return run()
}

// CatchCall is Catch for a function that returns nothing.
func CatchCall(run func()) error {
	return Catch(func() error {
		run()
		return nil
	})
}
