package rpc

import (
	"context"
	"crypto/tls"
	"errors"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"panedb/internal/syncutil"
)

// redialDelay is how long calls fail at once after a connection has failed.
const redialDelay = 100 * time.Millisecond

type connectionKey struct{ address, lane string }

// connection is one end of a TLS connection. Either end can call the other. It is
// never reconnected: the Transport replaces it.
type connection struct {
	transport *Transport
	queue     *frameQueue
	failed    chan struct{}
	err       error // readable once failed is closed
	ctx       context.Context
	cancel    context.CancelCauseFunc
	// isUsed is set by each call or message in either direction, and cleared by the monitor.
	isUsed atomic.Bool
	// relay is the node through which this one has dialed, or "". It is constant.
	relay string
	// pingedAt is the time of the unanswered ping, or nil. slowPongs counts the consecutive slow answers.
	pingedAt  atomic.Pointer[time.Time]
	slowPongs atomic.Int64

	// Transport.mutex guards these. The key of an accepted connection is zero until its kindHello.
	key      connectionKey
	isDialed bool
	monitorState

	// The monitor locks mutex while it holds Transport.mutex, so its holder must take no other lock.
	mutex         sync.Mutex
	lastCallID    uint64
	outgoingCalls map[uint64]outgoingCall
	incomingCalls map[uint64]context.CancelFunc
}

func (t *Transport) newConnection(binding *clusterBinding) *connection {
	c := &connection{
		transport: t, queue: newFrameQueue(t.memory), failed: make(chan struct{}),
		outgoingCalls: map[uint64]outgoingCall{}, incomingCalls: map[uint64]context.CancelFunc{},
	}
	c.ctx, c.cancel = context.WithCancelCause(binding.ctx)
	return c
}

func (c *connection) markUsed() {
	if !c.isUsed.Load() {
		c.isUsed.Store(true)
	}
}

func (c *connection) hasCalls() bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return len(c.outgoingCalls)+len(c.incomingCalls) > 0
}

// runDialed dials, directly or through a relay, and runs the connection until it fails.
func (c *connection) runDialed() {
	t := c.transport
	stream, err := t.dialPeer(c.ctx, c.key.address, c.relay)
	if err == nil {
		err = c.exchangeFrames(stream)
	} else if c.ctx.Err() == nil {
		t.reportDialFailure(c, err)
	}
	c.failCalls(c.key.address, err)
	syncutil.Sleep(t.ctx, redialDelay)
	t.unregisterConnection(c)
}

func (t *Transport) acceptConnections() {
	for {
		socket, err := t.listener.Accept()
		if errors.Is(err, net.ErrClosed) {
			return
		}
		if err != nil {
			t.logLimiter.Do(func() { t.logger.Warn("Accepting a peer connection failed", "err", err) })
			time.Sleep(redialDelay)
			continue
		}
		t.goroutines.Go(func() { t.serveSocket(socket) })
	}
}

func (t *Transport) serveSocket(socket net.Conn) {
	binding := t.binding.Load()
	stream := tls.Server(t.wrapSocket(socket), binding.server)
	switch err := completeHandshake(t.ctx, stream); {
	case t.ctx.Err() != nil:
		socket.Close()
	case err != nil:
		t.logLimiter.Do(func() { t.logger.Warn("Refused a peer connection", "remote", socket.RemoteAddr(), "err", err) })
	case stream.ConnectionState().NegotiatedProtocol == relayProtocol:
		t.serveRelay(stream)
	default:
		c := t.newConnection(binding)
		err := c.exchangeFrames(stream)
		t.unregisterConnection(c)
		c.failCalls(c.key.address, err)
	}
}

// exchangeFrames writes the queued frames and handles the received ones, until either
// direction fails or the connection is canceled. It closes stream and returns the cause.
func (c *connection) exchangeFrames(stream *tls.Conn) error {
	context.AfterFunc(c.ctx, func() { closeSocket(stream) })
	if c.relay == "" {
		c.transport.registerSocket(c, stream)
	}
	var writer sync.WaitGroup
	writer.Go(func() { c.cancel(c.queue.writeTo(c.ctx, stream)) })
	c.cancel(readFrames(stream, c.admitReply, c.receiveFrame))
	writer.Wait()
	return context.Cause(c.ctx)
}

// failCalls ends the pending and all later calls. Their error does not wrap cause,
// which can be the error of a context other than the caller's.
func (c *connection) failCalls(address string, cause error) {
	c.err = ErrUnreachable.Errorf("peer %s is unreachable: %s", address, cause.Error())
	if errors.Is(cause, ErrOtherArchitecture) {
		c.err = ErrUnreachable.Errorf("peer %s is refused: %w", address, cause)
	}
	c.cancel(cause)
	c.queue.close(c.err)
	close(c.failed)
}

func (c *connection) receiveFrame(f frame) {
	if c.ctx.Err() != nil {
		return // After SetClusterID, buffered frames may be from another cluster.
	}
	c.queue.recordReceived(f)
	switch f.kind {
	case kindRequest:
		c.markUsed()
		c.startHandler(f)
	case kindReply, kindFragment, kindError:
		if f.payload != nil {
			c.deliverReply(f)
		}
	case kindCancel:
		c.cancelHandler(f.callID)
		c.queue.cancelReply(f.callID)
	case kindMessage:
		c.markUsed()
		c.transport.runMessageHandler(f.name, f.payload)
	case kindHello:
		c.transport.registerAccepted(c, connectionKey{address: string(f.payload), lane: f.name})
	case kindPing:
		c.queue.pushControl(frame{kind: kindPong})
		if f.name == faultNotice {
			c.transport.recordFaultNotice(c)
		}
	case kindPong:
		c.recordPong()
	}
}
