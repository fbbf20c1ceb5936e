// Package panics turns a panic, or a fault under a mapped page, into an error.
//
// Use it only around work that leaves no shared state half changed, such as a read. A panic in
// Raft, in the log or while cells are updated must end the process, which then recovers from disk.
package panics

import (
	"errors"
	"log/slog"
	"runtime/debug"
	"sync"

	"panedb/internal/errid"
)

// FaultHandler returns the error of a fault at address, or nil if it has mapped no file there.
type FaultHandler func(address uintptr) error

// faultHandlers is a set of *FaultHandler. It is global because the address space is.
var faultHandlers sync.Map

// AddFaultHandler consults handler after every caught fault, until remove is called.
func AddFaultHandler(handler FaultHandler) (remove func()) {
	faultHandlers.Store(&handler, nil)
	return func() { faultHandlers.Delete(&handler) }
}

// Catch returns the result of run. If run faults in a mapped file, it returns the error of that
// file's FaultHandler. After any other panic it logs the stack and returns errid.ErrInternal.
func Catch(run func() error) (err error) {
	defer debug.SetPanicOnFault(debug.SetPanicOnFault(true))
	defer func() {
		if cause := recover(); cause != nil {
			if err = handleFault(cause); err == nil {
				slog.Error("Recovered from a panic", "panic", cause, "stack", string(debug.Stack()))
				err = errid.ErrInternal.Errorf("panic: %v", cause)
			}
		}
	}()
	return run()
}

// CatchFault is Catch for work whose state the FaultHandler discards. Other panics continue.
func CatchFault(run func()) (err error) {
	defer debug.SetPanicOnFault(debug.SetPanicOnFault(true))
	defer func() {
		if cause := recover(); cause != nil {
			if err = handleFault(cause); err == nil {
				panic(cause)
			}
		}
	}()
	run()
	return nil
}

// faultError is the panic value of a memory fault; see debug.SetPanicOnFault.
type faultError interface {
	error
	Addr() uintptr
}

func handleFault(cause any) (err error) {
	causeError, _ := cause.(error)
	if fault, isFault := errors.AsType[faultError](causeError); isFault {
		faultHandlers.Range(func(handler, _ any) bool {
			err = (*handler.(*FaultHandler))(fault.Addr())
			return err == nil
		})
	}
	return err
}
