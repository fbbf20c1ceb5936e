package rpc

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"panedb/internal/syncutil"
)

const (
	// connectTimeout allows for an overlay network that takes seconds to set up a path.
	connectTimeout   = 5 * time.Second
	handshakeTimeout = 10 * time.Second
	// overdueConnectTime is longer than any round trip, and shorter than the first retransmission of a SYN.
	overdueConnectTime = 800 * time.Millisecond
	pollDelay          = 300 * time.Millisecond
	// userTimeout ends a connection whose data stays unacknowledged. Without it,
	// retransmission backoff keeps a link silent long after a partition heals.
	userTimeout = 5 * time.Second
	// A new coordinator dials every node. Only maxConcurrentDials run at once, so that its Raft
	// heartbeats do not queue behind all the handshakes. A dial that waits gives up its slot after dialSlotTimeout.
	maxConcurrentDials = 32
	dialSlotTimeout    = 100 * time.Millisecond
)

// keepAlive also keeps the path to a quiet peer in the tables of firewalls and
// overlay networks, which commonly expire after 30 s.
var keepAlive = net.KeepAliveConfig{Enable: true, Idle: 15 * time.Second, Interval: 2 * time.Second, Count: 3}

// SetUserTimeout is a net.Dialer.Control that applies userTimeout.
func SetUserTimeout(_, _ string, socket syscall.RawConn) error {
	var optionError error
	err := socket.Control(func(descriptor uintptr) {
		optionError = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT, int(userTimeout.Milliseconds()))
	})
	return errors.Join(err, optionError)
}

func dialSocket(ctx context.Context, address string) (net.Conn, error) {
	dialer := net.Dialer{Timeout: connectTimeout, Control: SetUserTimeout, KeepAliveConfig: keepAlive}
	return dialer.DialContext(ctx, "tcp", address)
}

// dialLink returns a socket to address. Whatever it is for, a failure or a delay has the link checked.
func (t *Transport) dialLink(ctx context.Context, address string) (net.Conn, error) {
	pending, cancel := context.WithCancel(ctx)
	defer cancel()
	go func() {
		// After a pause of this process, a single timer would expire before the socket is polled.
		if syncutil.Sleep(pending, overdueConnectTime-pollDelay) && syncutil.Sleep(pending, pollDelay) {
			t.reportFailedLink(address)
		}
	}()
	socket, err := t.dial(ctx, address)
	if err != nil && ctx.Err() == nil {
		t.reportFailedLink(address)
	}
	return socket, err
}

// dialPeer returns an authenticated stream to address, through relay unless that is "".
func (t *Transport) dialPeer(ctx context.Context, address, relay string) (_ *tls.Conn, err error) {
	if err := t.dialSlots.Acquire(ctx, 1); err != nil {
		return nil, err
	}
	releaseSlot := sync.OnceFunc(func() { t.dialSlots.Release(1) })
	defer releaseSlot()
	defer time.AfterFunc(dialSlotTimeout, releaseSlot).Stop()

	var socket net.Conn
	if relay == "" {
		socket, err = t.dialLink(ctx, address)
	} else {
		socket, err = t.dialTunnel(ctx, address, relay)
	}
	if err != nil {
		return nil, err
	}
	stream := tls.Client(t.wrapSocket(socket), t.binding.Load().client)
	return stream, completeHandshake(ctx, stream)
}

// completeHandshake closes stream if the handshake fails, times out, or ctx ends first.
func completeHandshake(ctx context.Context, stream *tls.Conn) error {
	ctx, cancel := context.WithTimeout(ctx, handshakeTimeout)
	defer cancel()
	if err := stream.HandshakeContext(ctx); err != nil {
		closeSocket(stream)
		return fmt.Errorf("TLS handshake: %w", err)
	}
	return nil
}

// closeSocket closes the TCP socket under stream. It sends no TLS alert, which could block.
func closeSocket(stream net.Conn) { unwrapStream(stream).Close() }

// unwrapStream returns the socket under all layers of TLS.
func unwrapStream(stream net.Conn) net.Conn {
	if encrypted, isEncrypted := stream.(*tls.Conn); isEncrypted {
		return unwrapStream(encrypted.NetConn())
	}
	return stream
}
