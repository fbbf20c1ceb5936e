package rpc

import (
	"context"
	"crypto/tls"
	"errors"
	"net"
	"sync"
	"time"

	"panedb/internal/errid"
)

const maxCallsPerConnection = 16384

func (t *Transport) acceptConnections() {
	for {
		connection, err := t.listener.Accept()
		if errors.Is(err, net.ErrClosed) {
			return
		}
		if err != nil {
			t.logLimiter.Do(func() { t.logger.Warn("Accepting a peer connection failed", "err", err) })
			time.Sleep(redialDelay)
			continue
		}
		t.goroutines.Go(func() { t.serveConnection(connection) })
	}
}

// server is the accepting end of one connection.
type server struct {
	transport *Transport
	ctx       context.Context
	queue     *frameQueue

	mutex sync.Mutex
	calls map[uint64]context.CancelFunc
}

func (t *Transport) serveConnection(connection net.Conn) {
	ctx, cancel := context.WithCancel(t.ctx)
	defer cancel()
	s := &server{transport: t, ctx: ctx, queue: newFrameQueue(&t.queuedReplyBytes), calls: map[uint64]context.CancelFunc{}}
	err := runConnection(ctx, tls.Server(connection, t.tlsConfig), s.queue, s.receiveFrame)
	s.queue.close(err)
	if _, refused := errors.AsType[*handshakeError](err); refused && t.ctx.Err() == nil {
		t.logLimiter.Do(func() { t.logger.Warn("Refused a peer connection", "remote", connection.RemoteAddr(), "err", err) })
	}
}

func (s *server) receiveFrame(f frame) {
	switch f.kind {
	case kindRequest:
		s.startCall(f)
	case kindCancel:
		s.cancelCall(f.callID)
	case kindMessage:
		s.transport.mutex.RLock()
		handler := s.transport.messageHandlers[f.name]
		s.transport.mutex.RUnlock()
		if handler != nil {
			handler(f.payload)
		}
	}
}

func (s *server) startCall(request frame) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if len(s.calls) >= maxCallsPerConnection {
		s.sendError(request.callID, ErrOverloaded.Errorf("peer %s is serving %d calls", s.transport.address, len(s.calls)))
		return
	}
	var ctx context.Context
	if request.timeoutMillis > 0 {
		ctx, s.calls[request.callID] = context.WithTimeout(s.ctx, time.Duration(request.timeoutMillis)*time.Millisecond)
	} else {
		ctx, s.calls[request.callID] = context.WithCancel(s.ctx)
	}
	s.transport.goroutines.Go(func() {
		defer s.cancelCall(request.callID)
		reply, err := s.transport.runHandler(ctx, request.name, request.payload)
		if err == nil && len(reply) > reservedReplyBytes {
			err = ctx.Err() // the caller no longer waits for it
		}
		if err == nil {
			err = s.queue.pushReply(frame{kind: kindReply, callID: request.callID, payload: reply}, maxQueuedReplyBytes)
		}
		if err != nil {
			s.sendError(request.callID, err)
		}
	})
}

func (s *server) cancelCall(callID uint64) {
	s.mutex.Lock()
	cancel := s.calls[callID]
	delete(s.calls, callID)
	s.mutex.Unlock()
	if cancel != nil {
		cancel()
	}
}

func (s *server) sendError(callID uint64, err error) {
	id, _ := errid.From(err)
	if s.ctx.Err() != nil {
		// The handler was canceled by this node's shutdown, not by the caller.
		id = ErrUnreachable
	}
	// A push fails only on a connection that is closed or that nobody reads.
	_ = s.queue.push(frame{kind: kindError, callID: callID, name: string(id), payload: []byte(err.Error())}, 2*maxQueuedReplyBytes+MaxPayloadBytes)
}
