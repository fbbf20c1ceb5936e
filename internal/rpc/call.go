package rpc

import (
	"context"
	"math"
	"time"

	"panedb/internal/budget"
	"panedb/internal/errid"
)

const maxCallsPerConnection = 16384

// outgoingCall is a call that waits for its reply.
type outgoingCall struct {
	replies chan frame
	// memory, unless it is nil, grows before a large reply is allocated.
	memory *budget.Reservation
}

func (c *connection) addOutgoingCall(memory *budget.Reservation) (uint64, chan frame) {
	replies := make(chan frame, 1)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.lastCallID++
	c.outgoingCalls[c.lastCallID] = outgoingCall{replies, memory}
	return c.lastCallID, replies
}

func (c *connection) removeOutgoingCall(callID uint64) chan frame {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	replies := c.outgoingCalls[callID].replies
	delete(c.outgoingCalls, callID)
	return replies
}

func (c *connection) deliverReply(reply frame) {
	if replies := c.removeOutgoingCall(reply.callID); replies != nil {
		replies <- reply
	}
}

// admitReply reports whether a call still waits for a large reply, and has the memory for it. It runs on
// the reader's goroutine, so it ends the call instead of waiting.
func (c *connection) admitReply(callID uint64, size int) bool {
	c.mutex.Lock()
	waiting, isWaiting := c.outgoingCalls[callID]
	var err error
	if waiting.memory != nil { // The caller closes it only once it has removed the call.
		err = waiting.memory.GrowWithoutWaiting(int64(size))
	}
	c.mutex.Unlock()
	if err != nil {
		c.deliverReply(newErrorFrame(callID, budget.ErrExhausted, err))
		c.queue.pushControl(frame{kind: kindCancel, callID: callID})
	}
	return isWaiting && err == nil
}

func (c *connection) call(ctx context.Context, method string, payload []byte, memory *budget.Reservation) ([]byte, error) {
	if err := ctx.Err(); err != nil {
		return nil, err
	}
	callID, replies := c.addOutgoingCall(memory)
	request := frame{kind: kindRequest, callID: callID, name: method, payload: payload}
	if deadline, found := ctx.Deadline(); found {
		request.timeoutMillis = uint32(min(max(time.Until(deadline).Milliseconds(), 0)+1, math.MaxUint32))
	}
	if err := c.queue.pushRequest(request); err != nil {
		c.removeOutgoingCall(callID)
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
		c.removeOutgoingCall(callID)
		c.queue.pushControl(frame{kind: kindCancel, callID: callID})
		return nil, ctx.Err()
	}
}

// addIncomingCall returns the context of the handler of request.
func (c *connection) addIncomingCall(request frame) (ctx context.Context, err error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if len(c.incomingCalls) >= maxCallsPerConnection {
		return nil, ErrOverloaded.Errorf("peer %s is serving %d calls", c.transport.address, len(c.incomingCalls))
	}
	if request.timeoutMillis > 0 {
		ctx, c.incomingCalls[request.callID] = context.WithTimeout(c.ctx, time.Duration(request.timeoutMillis)*time.Millisecond)
	} else {
		ctx, c.incomingCalls[request.callID] = context.WithCancel(c.ctx)
	}
	return ctx, nil
}

func (c *connection) startHandler(request frame) {
	t := c.transport
	ctx, err := c.addIncomingCall(request)
	if err != nil {
		c.sendError(request.callID, err)
		return
	}
	served := t.getEndpoint(request.name)
	served.countRequest(request.payload)
	t.memory.Add(int64(len(request.payload)))
	t.handlers.start(t.ctx, func() {
		defer c.cancelHandler(request.callID)
		reply, err := t.runHandler(ctx, request.name, request.payload)
		t.memory.Release(int64(len(request.payload)))
		served.replyBytes.Add(int64(len(reply)))
		if err == nil && len(reply) > reservedReplyBytes {
			err = ctx.Err() // the caller no longer waits for it
		}
		if err == nil {
			err = c.queue.pushReply(frame{kind: kindReply, callID: request.callID, payload: reply})
		}
		if err != nil {
			c.sendError(request.callID, err)
		}
	})
}

func (c *connection) cancelHandler(callID uint64) {
	c.mutex.Lock()
	cancel := c.incomingCalls[callID]
	delete(c.incomingCalls, callID)
	c.mutex.Unlock()
	if cancel != nil {
		cancel()
	}
}

func (c *connection) sendError(callID uint64, err error) {
	id, _ := errid.From(err)
	if c.ctx.Err() != nil {
		// The handler was canceled by this node's shutdown, not by the caller.
		id = ErrUnreachable
	}
	c.queue.pushControl(newErrorFrame(callID, id, err))
}

func newErrorFrame(callID uint64, id errid.ID, err error) frame {
	return frame{kind: kindError, callID: callID, name: string(id), payload: []byte(err.Error())}
}
