package rpc

import (
	"bufio"
	"context"
	"encoding/binary"
	"fmt"
	"io"
	"sync"
	"sync/atomic"

	"panedb/internal/budget"
)

// A frame, in little-endian order:
//
//	| payload size u32 | timeout ms u32 | call ID u64 | acknowledged u32 | kind u8 | name size u8 | name | payload |
//
// name is the method of a request or message, and the errid.ID of an error,
// whose payload is the text. A timeout of 0 means none. acknowledged counts the
// frames, other than pongs, that the sender has received on this connection.
const frameHeaderSize = 22

type frameKind byte

const (
	kindRequest frameKind = iota + 1
	kindReply
	kindError
	kindCancel
	kindMessage
	// kindHello opens a connection of a shared lane. Its name is the lane, and its payload the dialer's address.
	kindHello
	// kindPing requests a kindPong, which carries only the acknowledgement.
	kindPing
	kindPong
)

// MaxPayloadBytes is the size limit of one request, reply or message.
const MaxPayloadBytes = 1 << 30

const (
	maxQueuedRequestBytes = 64 << 20
	// A connection may hold reservedReplyBytes of replies even if the memory budget is
	// exhausted, which keeps small calls working.
	reservedReplyBytes   = 4 << 20
	maxPooledBufferBytes = 4 << 20
)

type frame struct {
	kind          frameKind
	callID        uint64
	timeoutMillis uint32
	ackedCount    uint32
	name          string
	payload       []byte
}

func (f frame) appendTo(buffer []byte) []byte {
	buffer = binary.LittleEndian.AppendUint32(buffer, uint32(len(f.payload)))
	buffer = binary.LittleEndian.AppendUint32(buffer, f.timeoutMillis)
	buffer = binary.LittleEndian.AppendUint64(buffer, f.callID)
	buffer = binary.LittleEndian.AppendUint32(buffer, f.ackedCount)
	buffer = append(buffer, byte(f.kind), byte(len(f.name)))
	return append(append(buffer, f.name...), f.payload...)
}

// readFrames passes each frame to receive, which owns the payload, until the
// stream fails.
func readFrames(stream io.Reader, receive func(frame)) error {
	reader := bufio.NewReaderSize(stream, 1024)
	header := make([]byte, frameHeaderSize)
	for {
		if _, err := io.ReadFull(reader, header); err != nil {
			return err
		}
		payloadSize, nameSize := int(binary.LittleEndian.Uint32(header)), int(header[21])
		if payloadSize > MaxPayloadBytes {
			return fmt.Errorf("frame payload of %d bytes exceeds the limit of %d", payloadSize, MaxPayloadBytes)
		}
		body := make([]byte, nameSize+payloadSize)
		if _, err := io.ReadFull(reader, body); err != nil {
			return err
		}
		receive(frame{
			kind:          frameKind(header[20]),
			ackedCount:    binary.LittleEndian.Uint32(header[16:]),
			callID:        binary.LittleEndian.Uint64(header[8:]),
			timeoutMillis: binary.LittleEndian.Uint32(header[4:]),
			name:          string(body[:nameSize]),
			payload:       body[nameSize:],
		})
	}
}

var bufferPool = sync.Pool{New: func() any { return new([]byte) }}

// frameQueue holds the encoded frames that wait for a connection's writer.
type frameQueue struct {
	nonEmpty chan struct{}
	// memory counts the bytes that are pending or being written.
	memory *budget.Account
	// The counts of frames, other than pongs, wrap around.
	sentCount, ackedCount, receivedCount atomic.Uint32

	mutex   sync.Mutex
	pending *[]byte // nil while the queue is empty
	err     error   // set once the connection has ended
}

func newFrameQueue(memory *budget.Account) *frameQueue {
	return &frameQueue{nonEmpty: make(chan struct{}, 1), memory: memory}
}

// recordReceived counts a frame of the other direction, which the next pushed frame acknowledges.
func (q *frameQueue) recordReceived(f frame) {
	q.ackedCount.Store(f.ackedCount)
	if f.kind != kindPong {
		q.receivedCount.Add(1)
	}
}

// pushRequest queues a request or a message, unless the peer is far behind.
func (q *frameQueue) pushRequest(f frame) error {
	return q.push(f, func(queuedBytes, frameBytes int64) error {
		if queuedBytes >= maxQueuedRequestBytes {
			return ErrOverloaded.Errorf("%d bytes wait to be sent to the peer, the limit is %d", queuedBytes, maxQueuedRequestBytes)
		}
		q.memory.Add(frameBytes)
		return nil
	})
}

// pushReply queues a reply, unless the memory budget refuses it.
func (q *frameQueue) pushReply(f frame) error {
	return q.push(f, func(queuedBytes, frameBytes int64) error {
		if queuedBytes+frameBytes > reservedReplyBytes {
			return q.memory.Reserve(frameBytes)
		}
		q.memory.Add(frameBytes)
		return nil
	})
}

// pushControl queues a small frame. There is at most one for each call or tick.
func (q *frameQueue) pushControl(f frame) {
	// It fails only on a closed connection.
	_ = q.push(f, func(_, frameBytes int64) error {
		q.memory.Add(frameBytes)
		return nil
	})
}

// push copies a frame into the queue if reserve, which adds it to q.memory, succeeds.
func (q *frameQueue) push(f frame, reserve func(queuedBytes, frameBytes int64) error) error {
	if len(f.payload) > MaxPayloadBytes {
		return ErrOverloaded.Errorf("payload of %d bytes exceeds the limit of %d", len(f.payload), MaxPayloadBytes)
	}
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.err != nil {
		return q.err
	}
	queuedBytes := 0
	if q.pending != nil {
		queuedBytes = len(*q.pending)
	}
	if err := reserve(int64(queuedBytes), int64(frameHeaderSize+len(f.name)+len(f.payload))); err != nil {
		return err
	}
	if q.pending == nil {
		q.pending = bufferPool.Get().(*[]byte)
		q.nonEmpty <- struct{}{}
	}
	if f.kind != kindPong {
		q.sentCount.Add(1)
	}
	f.ackedCount = q.receivedCount.Load()
	*q.pending = f.appendTo(*q.pending)
	return nil
}

// close makes every later push fail with err.
func (q *frameQueue) close(err error) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.pending != nil {
		q.memory.Release(int64(len(*q.pending)))
	}
	q.err, q.pending = err, nil
}

func (q *frameQueue) writeTo(ctx context.Context, stream io.Writer) error {
	for {
		select {
		case <-ctx.Done():
			return context.Cause(ctx)
		case <-q.nonEmpty:
		}
		q.mutex.Lock()
		buffer := q.pending
		q.pending = nil
		q.mutex.Unlock()
		_, err := stream.Write(*buffer)
		q.memory.Release(int64(len(*buffer)))
		if err != nil {
			return err
		}
		if cap(*buffer) <= maxPooledBufferBytes {
			*buffer = (*buffer)[:0]
			bufferPool.Put(buffer)
		}
	}
}
