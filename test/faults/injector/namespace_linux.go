package injector

import (
	"os"
	"runtime"

	"golang.org/x/sys/unix"
)

// runOnNewThread runs task on a thread that ends with it, so task may change the thread's attributes.
// The processes that it starts inherit them.
func runOnNewThread(task func() error) error {
	result := make(chan error)
	go func() {
		runtime.LockOSThread()
		result <- task()
	}()
	return <-result
}

// createNamespace returns a network namespace, which exists until the file is closed.
func createNamespace() (namespace *os.File, err error) {
	err = runOnNewThread(func() (err error) {
		if err = unix.Unshare(unix.CLONE_NEWNET); err == nil {
			namespace, err = os.Open("/proc/thread-self/ns/net")
		}
		return err
	})
	return namespace, err
}

// runInNamespace runs task in a network namespace.
func runInNamespace(namespace *os.File, task func() error) error {
	return runOnNewThread(func() error {
		if err := unix.Setns(int(namespace.Fd()), unix.CLONE_NEWNET); err != nil {
			return err
		}
		return task()
	})
}
