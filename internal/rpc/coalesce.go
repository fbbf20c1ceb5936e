package rpc

import (
	"crypto/tls"
	"errors"
	"net"
	"slices"
	"sync"
)

const (
	// maxRecordBytes is the payload of one TLS record, each of which crypto/tls writes by itself.
	maxRecordBytes = 16 << 10
	// maxCoalescedBytes is the payload of one write to the socket.
	maxCoalescedBytes = 128 << 10
)

// coalescingSocket can hold writes back, so that many TLS records take one system call and full packets.
type coalescingSocket struct {
	net.Conn
	mutex sync.Mutex
	held  *[]byte // nil unless writes are held
}

func (s *coalescingSocket) Write(data []byte) (int, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.held == nil {
		return s.Conn.Write(data)
	}
	*s.held = append(*s.held, data...)
	return len(data), nil
}

func (s *coalescingSocket) holdWrites() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.held = bufferPool.Get().(*[]byte)
}

func (s *coalescingSocket) flushWrites() error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	_, err := s.Conn.Write(*s.held)
	recycleBuffer(s.held)
	s.held = nil
	return err
}

// coalescingWriter writes to a TLS stream whose socket is a *coalescingSocket.
type coalescingWriter struct{ stream *tls.Conn }

func (w coalescingWriter) Write(data []byte) (writtenBytes int, _ error) {
	if len(data) <= maxRecordBytes {
		return w.stream.Write(data)
	}
	socket := w.stream.NetConn().(*coalescingSocket)
	for chunk := range slices.Chunk(data, maxCoalescedBytes) {
		socket.holdWrites()
		_, err := w.stream.Write(chunk)
		if err = errors.Join(err, socket.flushWrites()); err != nil {
			return writtenBytes, err
		}
		writtenBytes += len(chunk)
	}
	return writtenBytes, nil
}
