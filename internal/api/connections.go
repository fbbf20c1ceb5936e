package api

import (
	"container/list"
	"crypto/tls"
	"errors"
	"net"
	"net/http"
	"sync"
	"time"
)

const (
	// Each connection takes about connectionBytes for its goroutine, its buffers and freeHeaderBytes.
	connectionBytes = 32 << 10
	// freeHeaderBytes of each request are never refused, so long headers cannot exclude ordinary requests.
	freeHeaderBytes = 4 << 10
	// The connections, and the longer headers, may each take 1/connectionMemoryDivisor of the memory limit.
	connectionMemoryDivisor = 8
)

var errHeaderMemory = errors.New("the headers of other requests hold all their memory")

// ConnectionLimiter is a net.Listener that bounds what net/http allocates before a handler can authorize
// a request or reserve memory: the connections, and the request lines and headers that they have sent.
// Its TrackState must be the server's ConnState.
//
// It refuses by closing a connection, which clients retry. A new connection displaces the one
// that has been without a request for longest.
type ConnectionLimiter struct {
	net.Listener
	maxCount       int
	maxHeaderBytes int64

	mutex sync.Mutex
	count int
	// headerBytes is the sum of the chargedBytes of all connections.
	headerBytes int64
	// inactive holds the connections that have no complete request, oldest first.
	inactive list.List
}

// NewConnectionLimiter returns the limiter for a node with that --memory-limit.
func NewConnectionLimiter(listener net.Listener, memoryLimit int64) *ConnectionLimiter {
	share := memoryLimit / connectionMemoryDivisor
	return &ConnectionLimiter{Listener: listener, maxCount: int(share / connectionBytes), maxHeaderBytes: share / formCopyCount}
}

type limitedConnection struct {
	net.Conn
	limiter *ConnectionLimiter

	// limiter.mutex guards these. inactive is nil while a handler runs, and after Close.
	inactive *list.Element
	isClosed bool
	// readBytes has arrived since the last response, outside handlers. chargedBytes is its part over freeHeaderBytes.
	readBytes, chargedBytes int64
}

// Accept implements net.Listener.
func (l *ConnectionLimiter) Accept() (net.Conn, error) {
	connection, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	accepted := &limitedConnection{Conn: connection, limiter: l}
	l.mutex.Lock()
	l.count, accepted.inactive = l.count+1, l.inactive.PushBack(accepted)
	oldest, isFull := l.inactive.Front().Value.(*limitedConnection), l.count > l.maxCount
	l.mutex.Unlock()
	if isFull {
		_ = oldest.Close() // It is accepted itself if all others are in handlers.
	}
	return accepted, nil
}

func unwrapConnection(connection net.Conn) *limitedConnection {
	if secure, isSecure := connection.(*tls.Conn); isSecure {
		connection = secure.NetConn()
	}
	return connection.(*limitedConnection)
}

// TrackState is an http.Server.ConnState.
func (l *ConnectionLimiter) TrackState(connection net.Conn, state http.ConnState) {
	c := unwrapConnection(connection)
	l.mutex.Lock()
	defer l.mutex.Unlock()
	switch {
	case c.isClosed:
	case state == http.StateActive: // The request keeps its headers, and their charge.
		c.markActive()
	case state == http.StateIdle:
		c.markActive()
		c.releaseHeaders()
		c.inactive = l.inactive.PushBack(c)
	}
}

// LimitCompletion bounds how long net/http may discard the body of a request and flush the
// response after its handler has returned. Until then no new connection can displace this one.
func LimitCompletion(response http.ResponseWriter) {
	connection, deadline := http.NewResponseController(response), time.Now().Add(transferTimeout)
	_, _ = connection.SetReadDeadline(deadline), connection.SetWriteDeadline(deadline) // They fail only if there is no connection.
}

// markActive and releaseHeaders require limiter.mutex.
func (c *limitedConnection) markActive() {
	if c.inactive != nil {
		c.limiter.inactive.Remove(c.inactive)
		c.inactive = nil
	}
}

func (c *limitedConnection) releaseHeaders() {
	c.limiter.headerBytes -= c.chargedBytes
	c.readBytes, c.chargedBytes = 0, 0
}

// Read implements net.Conn.
func (c *limitedConnection) Read(buffer []byte) (int, error) {
	count, err := c.Conn.Read(buffer)
	if !c.chargeHeaders(int64(count)) {
		// For any other error net/http replies 400, after which senders drop their samples.
		return 0, &net.OpError{Op: "read", Net: "tcp", Err: errHeaderMemory}
	}
	return count, err
}

func (c *limitedConnection) chargeHeaders(bytes int64) (fits bool) {
	l := c.limiter
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if c.inactive == nil {
		return true
	}
	c.readBytes += bytes
	added := max(c.readBytes-freeHeaderBytes, 0) - c.chargedBytes
	c.chargedBytes, l.headerBytes = c.chargedBytes+added, l.headerBytes+added
	return added == 0 || l.headerBytes <= l.maxHeaderBytes
}

// Close implements net.Conn.
func (c *limitedConnection) Close() error {
	c.limiter.mutex.Lock()
	if !c.isClosed {
		c.isClosed, c.limiter.count = true, c.limiter.count-1
		c.markActive()
		c.releaseHeaders()
	}
	c.limiter.mutex.Unlock()
	return c.Conn.Close()
}

// CloseWrite lets net/http deliver its reply to a client that is still sending.
func (c *limitedConnection) CloseWrite() error {
	if connection, canClose := c.Conn.(interface{ CloseWrite() error }); canClose {
		return connection.CloseWrite()
	}
	return nil
}
