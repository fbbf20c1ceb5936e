package rpc

import (
	"context"
	"crypto/tls"
	"math"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"panedb/internal/errid"
)

// redialDelay is how long calls fail at once after a connection has failed.
const redialDelay = 100 * time.Millisecond

// IdleTimeout is the least time for which an unused connection stays open.
const IdleTimeout = 10 * time.Minute

// client is the dialing end of one connection. It is never reconnected: the
// Transport replaces it.
type client struct {
	address string
	queue   *frameQueue
	failed  chan struct{}
	err     error // readable once failed is closed
	ctx     context.Context
	cancel  context.CancelFunc
	// isUsed is set by each call or message, and cleared by closeIdleClients.
	isUsed atomic.Bool

	mutex      sync.Mutex
	lastCallID uint64
	calls      map[uint64]chan frame
}

func newClient(ctx context.Context, address string) *client {
	c := &client{address: address, queue: newFrameQueue(new(atomic.Int64)), failed: make(chan struct{}), calls: map[uint64]chan frame{}}
	c.ctx, c.cancel = context.WithCancel(ctx)
	return c
}

// markUsed requires Transport.mutex, so that closeIdleClients never closes a
// client that getClient is about to return.
func (c *client) markUsed() {
	if !c.isUsed.Load() {
		c.isUsed.Store(true)
	}
}

func (c *client) hasCalls() bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return len(c.calls) > 0
}

func (t *Transport) runIdleSweeper() {
	ticker := time.NewTicker(IdleTimeout)
	defer ticker.Stop()
	for {
		select {
		case <-ticker.C:
			t.closeIdleClients()
		case <-t.ctx.Done():
			return
		}
	}
}

// closeIdleClients closes the connections that have had no use since its last call.
func (t *Transport) closeIdleClients() {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for key, peer := range t.clients {
		if !peer.isUsed.Swap(false) && !peer.hasCalls() {
			delete(t.clients, key)
			peer.cancel()
		}
	}
}

// runClient dials, runs the connection until it fails, and fails its calls.
func (t *Transport) runClient(c *client) {
	defer c.cancel()
	dialer := net.Dialer{Timeout: connectTimeout, Control: setUserTimeout, KeepAliveConfig: keepAlive}
	connection, err := dialer.DialContext(c.ctx, "tcp", c.address)
	if err == nil {
		err = runConnection(c.ctx, tls.Client(connection, t.tlsConfig), c.queue, c.receiveReply)
	}
	c.err = ErrUnreachable.Errorf("peer %s is unreachable: %s", c.address, err.Error())
	c.queue.close(c.err)
	close(c.failed)
	select {
	case <-time.After(redialDelay):
	case <-t.ctx.Done():
	}
}

func (c *client) receiveReply(reply frame) {
	if replies := c.removeCall(reply.callID); replies != nil {
		replies <- reply
	}
}

func (c *client) addCall() (uint64, chan frame) {
	replies := make(chan frame, 1)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.lastCallID++
	c.calls[c.lastCallID] = replies
	return c.lastCallID, replies
}

func (c *client) removeCall(callID uint64) chan frame {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	replies := c.calls[callID]
	delete(c.calls, callID)
	return replies
}

func (c *client) call(ctx context.Context, method string, payload []byte) ([]byte, error) {
	if err := ctx.Err(); err != nil {
		return nil, err
	}
	callID, replies := c.addCall()
	request := frame{kind: kindRequest, callID: callID, name: method, payload: payload}
	if deadline, found := ctx.Deadline(); found {
		request.timeoutMillis = uint32(min(max(time.Until(deadline).Milliseconds(), 0)+1, math.MaxUint32))
	}
	if err := c.queue.push(request, maxQueuedRequestBytes); err != nil {
		c.removeCall(callID)
		return nil, err
	}
	select {
	case reply := <-replies:
		if reply.kind == kindError {
			return nil, errid.ID(reply.name).WithText(string(reply.payload))
		}
		return reply.payload, nil
	case <-c.failed:
		return nil, c.err
	case <-ctx.Done():
		c.removeCall(callID)
		// If the cancellation is dropped, the handler only does unneeded work.
		_ = c.queue.push(frame{kind: kindCancel, callID: callID}, maxQueuedRequestBytes)
		return nil, ctx.Err()
	}
}
