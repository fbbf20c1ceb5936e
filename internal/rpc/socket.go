package rpc

import (
	"context"
	"crypto/tls"
	"errors"
	"net"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

const (
	connectTimeout   = 2 * time.Second
	handshakeTimeout = 10 * time.Second
	// userTimeout ends a connection whose data stays unacknowledged. Without it,
	// retransmission backoff keeps a link silent long after a partition heals.
	userTimeout = 5 * time.Second
)

// keepAlive also keeps the path to a quiet peer in the tables of firewalls and
// overlay networks, which commonly expire after 30 s.
var keepAlive = net.KeepAliveConfig{Enable: true, Idle: 15 * time.Second, Interval: 2 * time.Second, Count: 3}

func setUserTimeout(_, _ string, socket syscall.RawConn) error {
	var optionError error
	err := socket.Control(func(descriptor uintptr) {
		optionError = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT, int(userTimeout.Milliseconds()))
	})
	return errors.Join(err, optionError)
}

// runConnection completes the handshake, then writes the frames of queue and
// passes received frames to receive, until either direction fails or ctx ends.
// It closes the connection and returns the cause.
func runConnection(ctx context.Context, connection *tls.Conn, queue *frameQueue, receive func(frame)) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	context.AfterFunc(ctx, func() { connection.NetConn().Close() })

	handshakeContext, cancelHandshake := context.WithTimeout(ctx, handshakeTimeout)
	defer cancelHandshake()
	if err := connection.HandshakeContext(handshakeContext); err != nil {
		return &handshakeError{err}
	}

	writerDone := make(chan struct{})
	go func() {
		defer close(writerDone)
		cancel(queue.writeTo(ctx, connection))
	}()
	cancel(readFrames(connection, receive))
	<-writerDone
	return context.Cause(ctx)
}

type handshakeError struct{ cause error }

func (e *handshakeError) Error() string { return "TLS handshake: " + e.cause.Error() }
