package ingest

import (
	"context"
	"sync"
	"time"

	"panedb/internal/topology"
	"panedb/internal/wire"
)

const (
	// minCallInterval is how long after a call to a peer its next messages wait to share one. A
	// call costs several system calls and thread wake-ups on each node, whatever its size.
	minCallInterval = 8 * time.Millisecond
	// fullCallBytes of messages end that wait.
	fullCallBytes = 64 << 10
)

// outbox combines the messages for one peer into calls of writeMethod. A message waits
// only while another call is unanswered, so a lone sender is never delayed.
type outbox struct {
	call func(ctx context.Context, request []byte) (*wire.Decoder, error)

	mutex         sync.Mutex
	inFlightCount int
	lastCallAt    time.Time
	open          *sharedCall // the call that messages can join, or nil
}

// sharedCall is one call of writeMethod. outbox.mutex guards it until it starts.
type sharedCall struct {
	request     *wire.Encoder
	timer       *time.Timer // starts the call
	cancel      context.CancelFunc
	waiterCount int

	done      chan struct{} // closed once responses and err are set
	responses [][]byte      // one for each message
	err       error
}

func (s *Service) getOutbox(peer topology.NodeID) *outbox {
	found, exists := s.outboxes.Load(peer)
	if !exists {
		found, _ = s.outboxes.LoadOrStore(peer, &outbox{call: func(ctx context.Context, request []byte) (*wire.Decoder, error) {
			return s.callPeer(ctx, peer, writeMethod, request)
		}})
	}
	return found.(*outbox)
}

func acquireRequestEncoder() *wire.Encoder {
	request := messageEncoderPool.Get().(*wire.Encoder)
	request.Bytes = append(request.Bytes[:0], peerVersion)
	return request
}

// exchangeMessage returns the response to message, which it does not keep.
func (o *outbox) exchangeMessage(ctx context.Context, message []byte, mayShareCall bool) ([]byte, error) {
	joined, index := o.joinCall(message, mayShareCall)
	if joined == nil {
		var responses [1][]byte
		request := acquireRequestEncoder()
		request.Blob(message)
		err := o.runCall(ctx, request, responses[:])
		return responses[0], err
	}
	select {
	case <-joined.done:
		return joined.responses[index], joined.err
	case <-ctx.Done():
		o.leaveCall(joined)
		return nil, ctx.Err()
	}
}

// joinCall returns the call that has message at index, or nil if the caller must use runCall.
func (o *outbox) joinCall(message []byte, mayShareCall bool) (joined *sharedCall, index int) {
	now := time.Now()
	o.mutex.Lock()
	defer o.mutex.Unlock()
	delay := minCallInterval - now.Sub(o.lastCallAt)
	if !mayShareCall || len(message) >= fullCallBytes || o.open == nil && (o.inFlightCount == 0 || delay <= 0) {
		o.inFlightCount++
		o.lastCallAt = now
		return nil, 0
	}
	if o.open == nil {
		o.open = o.scheduleCall(delay)
	}
	joined = o.open
	joined.request.Blob(message)
	joined.responses = append(joined.responses, nil)
	joined.waiterCount++
	if len(joined.request.Bytes) >= fullCallBytes {
		o.startOpenCall()
	}
	return joined, len(joined.responses) - 1
}

func (o *outbox) scheduleCall(delay time.Duration) *sharedCall {
	ctx, cancel := context.WithCancel(context.Background())
	scheduled := &sharedCall{request: acquireRequestEncoder(), cancel: cancel, done: make(chan struct{})}
	scheduled.timer = time.AfterFunc(delay, func() {
		defer cancel()
		o.mutex.Lock()
		if o.open == scheduled {
			o.open = nil
		}
		o.inFlightCount++
		o.lastCallAt = time.Now()
		o.mutex.Unlock()
		scheduled.err = o.runCall(ctx, scheduled.request, scheduled.responses)
		close(scheduled.done)
	})
	return scheduled
}

// startOpenCall requires o.mutex.
func (o *outbox) startOpenCall() {
	if o.open.timer.Stop() {
		o.open.timer.Reset(0)
	}
	o.open = nil
}

// leaveCall cancels a call for which no message waits any longer.
func (o *outbox) leaveCall(left *sharedCall) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	left.waiterCount--
	if left.waiterCount > 0 {
		return
	}
	left.cancel()
	if o.open == left {
		o.startOpenCall()
	}
}

// runCall fills responses. It releases request, and the call's part of inFlightCount.
func (o *outbox) runCall(ctx context.Context, request *wire.Encoder, responses [][]byte) error {
	decoder, err := o.call(ctx, request.Bytes)
	messageEncoderPool.Put(request)
	o.mutex.Lock()
	o.inFlightCount--
	if o.inFlightCount == 0 && o.open != nil {
		o.startOpenCall()
	}
	o.mutex.Unlock()
	if err != nil {
		return err
	}
	for index := range responses {
		responses[index] = decoder.Blob()
	}
	return decoder.Finish()
}
