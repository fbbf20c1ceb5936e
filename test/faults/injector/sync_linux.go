package injector

import (
	"errors"
	"fmt"
	"sync"
	"unsafe"

	"golang.org/x/sys/unix"
)

// syncNotification is a seccomp_notif, and syncResponse a seccomp_notif_resp; see seccomp_unotify(2).
type (
	syncNotification struct {
		id uint64
		_  [72]byte
	}
	syncResponse struct {
		id    uint64
		_     [12]byte
		flags uint32
	}
)

// startWithSyncHook calls start, which starts a process. Each fsync and fdatasync of that process
// first waits for a call of hook, on a goroutine of its own. It needs Linux 5.19.
func startWithSyncHook(start func() error, hook func()) error {
	return runOnNewThread(func() error {
		listener, err := installSyncFilter()
		if err != nil {
			return err
		}
		go serveSyncCalls(listener, hook)
		return start()
	})
}

func installSyncFilter() (listener int, err error) {
	const jumpIfEqual = unix.BPF_JMP | unix.BPF_JEQ | unix.BPF_K
	filter := []unix.SockFilter{
		{Code: unix.BPF_LD | unix.BPF_W | unix.BPF_ABS}, // the number of the system call
		{Code: jumpIfEqual, K: unix.SYS_FSYNC, Jt: 2},
		{Code: jumpIfEqual, K: unix.SYS_FDATASYNC, Jt: 1},
		{Code: unix.BPF_RET, K: unix.SECCOMP_RET_ALLOW},
		{Code: unix.BPF_RET, K: unix.SECCOMP_RET_USER_NOTIF},
	}
	if err := unix.Prctl(unix.PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0); err != nil {
		return 0, err
	}
	program := unix.SockFprog{Len: uint16(len(filter)), Filter: &filter[0]}
	descriptor, _, errno := unix.Syscall(unix.SYS_SECCOMP, unix.SECCOMP_SET_MODE_FILTER,
		unix.SECCOMP_FILTER_FLAG_NEW_LISTENER|unix.SECCOMP_FILTER_FLAG_WAIT_KILLABLE_RECV, uintptr(unsafe.Pointer(&program)))
	if errno != 0 {
		return 0, fmt.Errorf("install a seccomp filter: %w", errno)
	}
	return int(descriptor), nil
}

// serveSyncCalls returns when no process uses the filter.
func serveSyncCalls(listener int, hook func()) {
	var calls sync.WaitGroup
	defer unix.Close(listener)
	defer calls.Wait()
	for {
		events := []unix.PollFd{{Fd: int32(listener), Events: unix.POLLIN}}
		if _, err := unix.Poll(events, -1); errors.Is(err, unix.EINTR) {
			continue
		} else if err != nil || events[0].Revents&unix.POLLIN == 0 {
			return
		}
		var call syncNotification
		if _, _, errno := unix.Syscall(unix.SYS_IOCTL, uintptr(listener), unix.SECCOMP_IOCTL_NOTIF_RECV, uintptr(unsafe.Pointer(&call))); errno != 0 {
			continue // A signal has interrupted the caller, which repeats its call.
		}
		calls.Go(func() {
			hook()
			response := syncResponse{id: call.id, flags: unix.SECCOMP_USER_NOTIF_FLAG_CONTINUE}
			for errno := unix.EINTR; errno == unix.EINTR; { // Any other error means that the caller was killed.
				_, _, errno = unix.Syscall(unix.SYS_IOCTL, uintptr(listener), unix.SECCOMP_IOCTL_NOTIF_SEND, uintptr(unsafe.Pointer(&response)))
			}
		})
	}
}
