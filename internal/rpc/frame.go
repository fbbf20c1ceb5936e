package rpc

import (
	"bufio"
	"context"
	"encoding/binary"
	"fmt"
	"io"
	"sync"
	"sync/atomic"
)

// A frame, in little-endian order:
//
//	| payload size u32 | timeout ms u32 | call ID u64 | kind u8 | name size u8 | name | payload |
//
// name is the method of a request or message, and the errid.ID of an error,
// whose payload is the text. A timeout of 0 means none.
const frameHeaderSize = 18

type frameKind byte

const (
	kindRequest frameKind = iota + 1
	kindReply
	kindError
	kindCancel
	kindMessage
)

// MaxPayloadBytes is the size limit of one request, reply or message.
const MaxPayloadBytes = 1 << 30

const (
	maxQueuedRequestBytes = 64 << 20
	// Once the connections of a node hold maxQueuedReplyBytes of replies, each may
	// hold only reservedReplyBytes, which keeps small calls working.
	maxQueuedReplyBytes  = 1 << 30
	reservedReplyBytes   = 4 << 20
	maxPooledBufferBytes = 4 << 20
)

type frame struct {
	kind          frameKind
	callID        uint64
	timeoutMillis uint32
	name          string
	payload       []byte
}

func (f frame) appendTo(buffer []byte) []byte {
	buffer = binary.LittleEndian.AppendUint32(buffer, uint32(len(f.payload)))
	buffer = binary.LittleEndian.AppendUint32(buffer, f.timeoutMillis)
	buffer = binary.LittleEndian.AppendUint64(buffer, f.callID)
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
		payloadSize, nameSize := int(binary.LittleEndian.Uint32(header)), int(header[17])
		if payloadSize > MaxPayloadBytes {
			return fmt.Errorf("frame payload of %d bytes exceeds the limit of %d", payloadSize, MaxPayloadBytes)
		}
		body := make([]byte, nameSize+payloadSize)
		if _, err := io.ReadFull(reader, body); err != nil {
			return err
		}
		receive(frame{
			kind:          frameKind(header[16]),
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
	// totalBytes, which queues may share, counts the bytes that are pending or being written.
	totalBytes *atomic.Int64

	mutex   sync.Mutex
	pending *[]byte // nil while the queue is empty
	err     error   // set once the connection has ended
}

func newFrameQueue(totalBytes *atomic.Int64) *frameQueue {
	return &frameQueue{nonEmpty: make(chan struct{}, 1), totalBytes: totalBytes}
}

// pushReply is push under a limit that all queues with this totalBytes share.
func (q *frameQueue) pushReply(f frame, totalLimitBytes int) error {
	totalBytes := int(q.totalBytes.Load())
	switch {
	case totalBytes < totalLimitBytes:
		return q.push(f, totalLimitBytes)
	case len(f.payload) <= reservedReplyBytes:
		return q.push(f, reservedReplyBytes)
	default:
		return ErrOverloaded.Errorf("%d bytes of replies wait to be sent to peers, the limit is %d", totalBytes, totalLimitBytes)
	}
}

// push copies a frame into the queue, unless limitBytes are queued already.
func (q *frameQueue) push(f frame, limitBytes int) error {
	if len(f.payload) > MaxPayloadBytes {
		return ErrOverloaded.Errorf("payload of %d bytes exceeds the limit of %d", len(f.payload), MaxPayloadBytes)
	}
	q.mutex.Lock()
	defer q.mutex.Unlock()
	switch {
	case q.err != nil:
		return q.err
	case q.pending == nil:
		q.pending = bufferPool.Get().(*[]byte)
		q.nonEmpty <- struct{}{}
	case len(*q.pending) >= limitBytes:
		return ErrOverloaded.Errorf("%d bytes wait to be sent to the peer, the limit is %d", len(*q.pending), limitBytes)
	}
	*q.pending = f.appendTo(*q.pending)
	q.totalBytes.Add(int64(frameHeaderSize + len(f.name) + len(f.payload)))
	return nil
}

// close makes every later push fail with err.
func (q *frameQueue) close(err error) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.pending != nil {
		q.totalBytes.Add(-int64(len(*q.pending)))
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
		if q.totalBytes.Add(-int64(len(*buffer))); err != nil {
			return err
		}
		if cap(*buffer) <= maxPooledBufferBytes {
			*buffer = (*buffer)[:0]
			bufferPool.Put(buffer)
		}
	}
}
