package rawsocket

import (
	"errors"
	"io"
	"net"
	"os"
	"sync"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"
)

// maxCallBytes bounds the time of one system call, during which the goroutine cannot be preempted.
const maxCallBytes = 256 << 10

type socket struct {
	*net.TCPConn
	raw            syscall.RawConn
	reader, writer transfer
}

// transfer holds the arguments and results of one direction's calls, so that they allocate nothing.
type transfer struct {
	operation string
	trap      uintptr
	attempt   func(descriptor uintptr) (isDone bool)

	mutex  sync.Mutex
	buffer []byte
	size   uintptr
	errno  syscall.Errno
}

// Wrap returns a connection that behaves as the given one. Any but a TCP connection is returned as it is.
func Wrap(connection net.Conn) net.Conn {
	tcp, isTCP := connection.(*net.TCPConn)
	if !isTCP {
		return connection
	}
	raw, err := tcp.SyscallConn()
	if err != nil {
		return connection
	}
	s := &socket{TCPConn: tcp, raw: raw, reader: transfer{operation: "read", trap: unix.SYS_READ}, writer: transfer{operation: "write", trap: unix.SYS_WRITE}}
	s.reader.attempt, s.writer.attempt = s.reader.callKernel, s.writer.callKernel
	return s
}

func (t *transfer) callKernel(descriptor uintptr) (isDone bool) {
	for t.errno = unix.EINTR; t.errno == unix.EINTR; {
		t.size, _, t.errno = syscall.RawSyscall(t.trap, descriptor, uintptr(unsafe.Pointer(&t.buffer[0])), uintptr(min(len(t.buffer), maxCallBytes)))
	}
	return t.errno != unix.EAGAIN
}

// transferOnce moves a part of buffer, which is not empty. poll waits until the socket is ready.
func (s *socket) transferOnce(t *transfer, poll func(func(uintptr) bool) error, buffer []byte) (int, error) {
	t.buffer = buffer
	err := poll(t.attempt)
	t.buffer = nil
	switch {
	case err != nil:
		err = errors.Unwrap(err)
	case t.errno != 0:
		err = os.NewSyscallError(t.operation, t.errno)
	default:
		return int(t.size), nil
	}
	return 0, &net.OpError{Op: t.operation, Net: "tcp", Source: s.LocalAddr(), Addr: s.RemoteAddr(), Err: err}
}

func (s *socket) Read(buffer []byte) (int, error) {
	if len(buffer) == 0 {
		return 0, nil
	}
	s.reader.mutex.Lock()
	defer s.reader.mutex.Unlock()
	size, err := s.transferOnce(&s.reader, s.raw.Read, buffer)
	if size == 0 && err == nil {
		return 0, io.EOF
	}
	return size, err
}

func (s *socket) Write(data []byte) (writtenBytes int, err error) {
	s.writer.mutex.Lock()
	defer s.writer.mutex.Unlock()
	for writtenBytes < len(data) && err == nil {
		var size int
		size, err = s.transferOnce(&s.writer, s.raw.Write, data[writtenBytes:])
		writtenBytes += size
	}
	return writtenBytes, err
}
