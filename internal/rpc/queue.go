package rpc

import (
	"cmp"
	"context"
	"io"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/klauspost/compress/s2"

	"panedb/internal/budget"
	"panedb/internal/syncutil"
)

const (
	maxQueuedRequestBytes = 64 << 20
	// A connection may hold reservedReplyBytes of replies even if the memory budget is
	// exhausted, which keeps small calls working.
	reservedReplyBytes = 4 << 20
	// A longer reply than maxFragmentBytes is compressed, and other frames pass between its fragments.
	maxFragmentBytes     = 128 << 10
	maxPooledBufferBytes = 4 << 20
)

var bufferPool = sync.Pool{New: func() any { return new([]byte) }}

// frameQueue holds the frames that wait for a connection's writer.
type frameQueue struct {
	wake chan struct{}
	// memory counts the bytes that are queued or being written.
	memory *budget.Account
	// The counts of frames wrap around.
	sentCount, ackedCount, receivedCount atomic.Uint32

	mutex        sync.Mutex
	pending      *[]byte      // encoded frames, or nil
	largeReplies []largeReply // shortest first: if they took turns, all would time out together
	window       fragmentWindow
	queuedBytes  int64 // of pending and largeReplies
	err          error // set once the connection has ended
}

type largeReply struct {
	callID  uint64
	payload []byte
	offset  int // of the next fragment
}

func newFrameQueue(memory *budget.Account) *frameQueue {
	return &frameQueue{wake: make(chan struct{}, 1), memory: memory}
}

// recordReceived counts a frame of the other direction, which the next pushed frame acknowledges.
func (q *frameQueue) recordReceived(f frame) {
	if f.kind == kindFragment {
		q.pushControl(frame{kind: kindFragmentAck})
		return
	}
	if f.kind == kindFragmentAck {
		q.mutex.Lock()
		q.window.recordAck(time.Now())
		q.mutex.Unlock()
		syncutil.Signal(q.wake)
	}
	q.ackedCount.Store(f.ackedCount)
	if f.kind.isCounted() {
		q.receivedCount.Add(1)
	}
}

// checkFrame requires q.mutex.
func (q *frameQueue) checkFrame(f frame) error {
	if len(f.payload) > MaxPayloadBytes {
		return ErrOverloaded.Errorf("payload of %d bytes exceeds the limit of %d", len(f.payload), MaxPayloadBytes)
	}
	return q.err
}

// pushRequest copies a request or a message into the queue, unless the peer is far behind.
func (q *frameQueue) pushRequest(f frame) error {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if err := q.checkFrame(f); err != nil {
		return err
	}
	if q.queuedBytes >= maxQueuedRequestBytes {
		return ErrOverloaded.Errorf("%d bytes wait to be sent to the peer, the limit is %d", q.queuedBytes, maxQueuedRequestBytes)
	}
	q.appendFrame(f)
	return nil
}

// pushReply queues a reply, whose payload it may keep, unless the memory budget refuses it.
func (q *frameQueue) pushReply(f frame) error {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if err := q.checkFrame(f); err != nil {
		return err
	}
	size := int64(len(f.payload))
	if q.queuedBytes+size <= reservedReplyBytes {
		q.memory.Add(size)
	} else if err := q.memory.Reserve(size); err != nil {
		return err
	}
	if size <= maxFragmentBytes {
		q.appendFrame(f)
		q.memory.Release(size)
		return nil
	}
	q.appendFrame(newLargeReplyFrame(f.callID, len(f.payload)))
	index, _ := slices.BinarySearchFunc(q.largeReplies, len(f.payload)+1, func(reply largeReply, size int) int {
		return cmp.Compare(len(reply.payload)-reply.offset, size)
	})
	q.largeReplies = slices.Insert(q.largeReplies, index, largeReply{callID: f.callID, payload: f.payload})
	q.queuedBytes += size
	return nil
}

// cancelReply drops the unsent part of a large reply.
func (q *frameQueue) cancelReply(callID uint64) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	index := slices.IndexFunc(q.largeReplies, func(reply largeReply) bool { return reply.callID == callID })
	if index < 0 {
		return
	}
	size := int64(len(q.largeReplies[index].payload))
	q.largeReplies = slices.Delete(q.largeReplies, index, index+1)
	q.queuedBytes -= size
	q.memory.Release(size)
	q.appendFrame(frame{kind: kindAbort, callID: callID})
}

// pushControl queues a small frame. There is at most one for each call, fragment or tick.
func (q *frameQueue) pushControl(f frame) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.err == nil {
		q.appendFrame(f)
	}
}

// appendFrame requires q.mutex.
func (q *frameQueue) appendFrame(f frame) {
	if q.pending == nil {
		q.pending = bufferPool.Get().(*[]byte)
		syncutil.Signal(q.wake)
	}
	if f.kind.isCounted() {
		q.sentCount.Add(1)
	}
	f.ackedCount = q.receivedCount.Load()
	*q.pending = f.appendTo(*q.pending)
	size := int64(frameHeaderSize + len(f.name) + len(f.payload))
	q.queuedBytes += size
	q.memory.Add(size)
}

// close makes every later push fail with err. writeTo must have returned.
func (q *frameQueue) close(err error) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.memory.Release(q.queuedBytes)
	q.err, q.pending, q.largeReplies, q.queuedBytes = err, nil, nil, 0
}

// takeWrite removes the pending frames and at most one uncompressed fragment. frames is nil
// if the queue is empty. size is the part of q.memory that they hold.
func (q *frameQueue) takeWrite() (frames *[]byte, fragment frame, size int64) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	hasFragment := len(q.largeReplies) > 0 && q.window.isOpen()
	if q.pending == nil && !hasFragment {
		return nil, fragment, 0
	}
	frames, q.pending = q.pending, nil
	if frames == nil {
		frames = bufferPool.Get().(*[]byte)
	}
	size = int64(len(*frames))
	if hasFragment {
		reply := &q.largeReplies[0]
		fragment = frame{kind: kindFragment, callID: reply.callID, payload: reply.payload[reply.offset:min(len(reply.payload), reply.offset+maxFragmentBytes)]}
		reply.offset += len(fragment.payload)
		if reply.offset == len(reply.payload) {
			size += int64(len(reply.payload))
			q.largeReplies = slices.Delete(q.largeReplies, 0, 1)
		}
	}
	q.queuedBytes -= size
	return frames, fragment, size
}

func (q *frameQueue) writeTo(ctx context.Context, stream io.Writer) error {
	for {
		frames, fragment, size := q.takeWrite()
		if frames == nil {
			select {
			case <-ctx.Done():
				return context.Cause(ctx)
			case <-q.wake:
				continue
			}
		}
		if len(fragment.payload) > 0 {
			offset := len(*frames)
			*frames = appendCompressed(*frames, fragment)
			q.mutex.Lock()
			q.window.recordSent(len(*frames)-offset, time.Now())
			q.mutex.Unlock()
		}
		_, err := stream.Write(*frames)
		q.memory.Release(size)
		if err != nil {
			return err
		}
		recycleBuffer(frames)
	}
}

func appendCompressed(frames []byte, fragment frame) []byte {
	block := bufferPool.Get().(*[]byte)
	defer recycleBuffer(block)
	*block = s2.Encode((*block)[:cap(*block)], fragment.payload)
	fragment.payload = *block
	return fragment.appendTo(frames)
}

func recycleBuffer(buffer *[]byte) {
	if cap(*buffer) <= maxPooledBufferBytes {
		*buffer = (*buffer)[:0]
		bufferPool.Put(buffer)
	}
}
