// Package rpc carries calls and one-way messages between the nodes of a cluster.
//
// Peers authenticate each other with TLS 1.3 and a certificate derived from the
// cluster key. A method is named "lane.name". Each peer and lane has one
// multiplexed connection, so a large query reply never delays a Raft heartbeat.
// A connection is dialed on first use and closed after IdleTimeout without one.
// Frames queued while a write is in progress are coalesced into the next write.
package rpc

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"panedb/internal/errid"
)

// Errors of the transport itself. After either, a call may or may not have run.
var (
	ErrUnreachable = errid.Define("peer-unreachable", errid.Unavailable)
	ErrOverloaded  = errid.Define("peer-overloaded", errid.Unavailable)
)

// Handler serves one call. It must not modify request or keep it after it
// returns. ctx ends when the caller's context ends or the connection breaks.
type Handler func(ctx context.Context, request []byte) ([]byte, error)

// MessageHandler receives a one-way message and owns payload. It runs on the
// connection's reader, in the order of sending, so it must not block for long.
type MessageHandler func(payload []byte)

// Config configures a Transport.
type Config struct {
	// Address is the listen address.
	Address string
	// AdvertiseAddress is the address that peers dial. The default is the
	// address of the listener.
	AdvertiseAddress string
	ClusterKey       string
	Logger           *slog.Logger
}

// Transport is one node's endpoint. Its methods are safe for concurrent use.
type Transport struct {
	address    string
	listener   net.Listener
	tlsConfig  *tls.Config
	logger     *slog.Logger
	logLimiter rate.Sometimes

	ctx        context.Context
	cancel     context.CancelFunc
	goroutines sync.WaitGroup

	queuedReplyBytes atomic.Int64

	mutex           sync.RWMutex
	handlers        map[string]Handler
	messageHandlers map[string]MessageHandler
	clients         map[clientKey]*client
}

type clientKey struct{ address, lane string }

// Listen starts a Transport. Until a method has a handler, calls to it fail
// with ErrUnreachable and messages to it are dropped.
func Listen(config Config) (*Transport, error) {
	tlsConfig, err := newTLSConfig(config.ClusterKey)
	if err != nil {
		return nil, err
	}
	listenConfig := net.ListenConfig{Control: setUserTimeout, KeepAliveConfig: keepAlive}
	listener, err := listenConfig.Listen(context.Background(), "tcp", config.Address)
	if err != nil {
		return nil, fmt.Errorf("open the peer listener: %w", err)
	}
	t := &Transport{
		address:         config.AdvertiseAddress,
		listener:        listener,
		tlsConfig:       tlsConfig,
		logger:          config.Logger,
		logLimiter:      rate.Sometimes{Interval: 10 * time.Second},
		handlers:        map[string]Handler{},
		messageHandlers: map[string]MessageHandler{},
		clients:         map[clientKey]*client{},
	}
	if t.address == "" {
		t.address = listener.Addr().String()
	}
	if t.logger == nil {
		t.logger = slog.New(slog.DiscardHandler)
	}
	t.ctx, t.cancel = context.WithCancel(context.Background())
	t.goroutines.Go(t.acceptConnections)
	t.goroutines.Go(t.runIdleSweeper)
	return t, nil
}

// Address returns the address that peers dial.
func (t *Transport) Address() string { return t.address }

// Handle registers the handler of a method.
func (t *Transport) Handle(method string, handler Handler) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.handlers[method] = handler
}

// HandleMessage registers the receiver of a one-way method.
func (t *Transport) HandleMessage(method string, handler MessageHandler) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.messageHandlers[method] = handler
}

// Call runs a method on the node at address and returns its reply, which the
// caller owns. request may be reused once Call returns. A remote error keeps
// its text and its errid.ID. A call to Address runs on the calling goroutine.
func (t *Transport) Call(ctx context.Context, address, method string, request []byte) ([]byte, error) {
	if address == t.address {
		return t.runHandler(ctx, method, request)
	}
	peer, err := t.getClient(address, method)
	if err != nil {
		return nil, err
	}
	return peer.call(ctx, method, request)
}

// Send copies and queues a one-way message. It never blocks. It returns false
// if the message was dropped at once; true does not promise delivery.
func (t *Transport) Send(address, method string, payload []byte) bool {
	peer, err := t.getClient(address, method)
	return err == nil && peer.queue.push(frame{kind: kindMessage, name: method, payload: payload}, maxQueuedRequestBytes) == nil
}

// Close ends all connections and waits for the running handlers.
func (t *Transport) Close() error {
	t.mutex.Lock()
	t.cancel()
	t.mutex.Unlock()
	err := t.listener.Close()
	t.goroutines.Wait()
	if errors.Is(err, net.ErrClosed) {
		return nil
	}
	return err
}

func (t *Transport) runHandler(ctx context.Context, method string, request []byte) ([]byte, error) {
	t.mutex.RLock()
	handler := t.handlers[method]
	t.mutex.RUnlock()
	if handler == nil {
		return nil, ErrUnreachable.Errorf("peer %s does not serve %s yet", t.address, method)
	}
	return handler(ctx, request)
}

// getClient returns the connection for a peer and lane, and dials if there is none.
func (t *Transport) getClient(address, method string) (*client, error) {
	lane, _, _ := strings.Cut(method, ".")
	key := clientKey{address, lane}
	t.mutex.RLock()
	peer := t.clients[key]
	if peer != nil {
		peer.markUsed()
		t.mutex.RUnlock()
		return peer, nil
	}
	t.mutex.RUnlock()

	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.ctx.Err() != nil {
		return nil, ErrUnreachable.Errorf("cannot reach %s: this node is shutting down", address)
	}
	if peer = t.clients[key]; peer == nil {
		peer = newClient(t.ctx, address)
		t.clients[key] = peer
		t.goroutines.Go(func() {
			t.runClient(peer)
			t.mutex.Lock()
			defer t.mutex.Unlock()
			if t.clients[key] == peer {
				delete(t.clients, key)
			}
		})
	}
	peer.markUsed()
	return peer, nil
}
