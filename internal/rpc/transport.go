// Package rpc carries calls and one-way messages between the nodes of a cluster.
//
// Peers authenticate each other with TLS 1.3 and a certificate derived from the
// cluster key. The certificate names the node's cluster, and members of different
// clusters refuse each other. A method is named "lane.name", after an optional prefix
// that ends in a slash. Each peer and lane has one multiplexed connection,
// so a large query reply never delays a Raft heartbeat.
// A connection is dialed on first use and closed after IdleTimeout without one.
// Frames queued while a write is in progress are coalesced into the next write.
//
// Every frame acknowledges those of the other direction. If they stall, or the link loses
// packets, and a third node reaches the peer, connections use that node as a relay until the
// direct link works again. A peer that cannot be dialed at all, but dials this node, is
// reached over its own connections. So no caller has to handle a single cut link.
package rpc

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"

	"panedb/internal/budget"
	"panedb/internal/errid"
)

// Errors of the transport itself. After either, a call may or may not have run.
var (
	ErrUnreachable = errid.Define("peer-unreachable", errid.Unavailable)
	ErrOverloaded  = errid.Define("peer-overloaded", errid.Unavailable)
)

// Handler serves one call. It must not modify request or keep it after it
// returns, nor modify the reply afterwards.
// ctx ends when the caller's context ends or the connection breaks.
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
	// Architecture must be the same on all peers. The default is that of this process.
	Architecture string
	// Dial, optional, replaces the TCP dialer.
	Dial func(ctx context.Context, address string) (net.Conn, error)
	// WrapSocket, optional, is applied to every dialed and accepted socket.
	WrapSocket func(net.Conn) net.Conn
	// Budget, optional, is charged for queued frames and for requests that are being served.
	Budget *budget.Budget
	Logger *slog.Logger
}

// Lane holds the settings of a lane. The zero value suits large requests and replies.
type Lane struct {
	// IsShared lets both peers use one connection, whichever has dialed it.
	IsShared bool
	// IsTimed has the round trip measured, for IsLinkImpaired. The lane must have only small frames.
	IsTimed bool
	// IdleTimeout, unless it is 0, replaces the default.
	IdleTimeout time.Duration
}

// Transport is one node's endpoint. Its methods are safe for concurrent use.
type Transport struct {
	address    string
	listener   net.Listener
	dial       func(ctx context.Context, address string) (net.Conn, error)
	wrapSocket func(net.Conn) net.Conn
	dialSlots  *semaphore.Weighted
	memory     *budget.Account
	logger     *slog.Logger
	logLimiter rate.Sometimes

	clusterKey, architecture string
	hasFixedAddress          bool
	binding                  atomic.Pointer[clusterBinding]

	ctx        context.Context
	cancel     context.CancelFunc
	goroutines sync.WaitGroup
	handlers   workerPool

	mutex       sync.RWMutex
	endpoints   map[string]*endpoint
	lanes       map[string]Lane
	connections map[connectionKey]*connection
	// accepted has the open connections of shared lanes that each peer has dialed, the oldest first.
	accepted map[string][]*connection
	// drainingConnections have been replaced, and are closed when their calls have ended.
	drainingConnections        []*connection
	directory                  Directory
	routes                     map[string]route
	links                      map[string]*link
	checkLimiter, stallLimiter *rate.Limiter
	tickCount, nextPingAllTick uint64
	// overdueAddresses and slowAddresses are the results of the last tick.
	overdueAddresses, slowAddresses map[string]bool
}

// Listen starts a Transport. Until a method has a handler, calls to it fail
// with ErrUnreachable and messages to it are dropped.
func Listen(config Config) (*Transport, error) {
	listenConfig := net.ListenConfig{Control: SetUserTimeout, KeepAliveConfig: keepAlive}
	listener, err := listenConfig.Listen(context.Background(), "tcp", config.Address)
	if err != nil {
		return nil, fmt.Errorf("open the peer listener: %w", err)
	}
	t := &Transport{
		address:      config.AdvertiseAddress,
		listener:     listener,
		dial:         config.Dial,
		wrapSocket:   config.WrapSocket,
		dialSlots:    semaphore.NewWeighted(maxConcurrentDials),
		clusterKey:   config.ClusterKey,
		architecture: cmp.Or(config.Architecture, getArchitecture()),
		memory:       config.Budget.NewAccount("peer-messages", budget.ClassWrite),
		logger:       config.Logger,
		logLimiter:   rate.Sometimes{Interval: 10 * time.Second},
		endpoints:    map[string]*endpoint{},
		lanes:        map[string]Lane{},
		connections:  map[connectionKey]*connection{},
		accepted:     map[string][]*connection{},
		routes:       map[string]route{},
		links:        map[string]*link{},
		stallLimiter: rate.NewLimiter(rate.Every(stallCheckInterval), maxStallCheckBurst),
		checkLimiter: rate.NewLimiter(maxChecksPerSecond, maxCheckBurst),
	}
	_, port, _ := net.SplitHostPort(config.Address) // Listen has parsed it.
	t.hasFixedAddress = t.address != "" || (port != "0" && port != "")
	if t.address == "" {
		t.address = listener.Addr().String()
	}
	if t.dial == nil {
		t.dial = dialSocket
	}
	if t.wrapSocket == nil {
		t.wrapSocket = func(socket net.Conn) net.Conn { return socket }
	}
	if t.logger == nil {
		t.logger = slog.New(slog.DiscardHandler)
	}
	t.ctx, t.cancel = context.WithCancel(context.Background())
	if err := t.SetClusterID(""); err != nil {
		return nil, errors.Join(err, t.Close())
	}
	t.Handle(echoMethod, echoRequest)
	t.handlers = workerPool{goroutines: &t.goroutines, tasks: make(chan func())}
	t.goroutines.Go(t.acceptConnections)
	t.goroutines.Go(t.runMonitor)
	return t, nil
}

// Address returns the address that peers dial.
func (t *Transport) Address() string { return t.address }

// ConfigureLane sets the settings of a lane, before its first use.
func (t *Transport) ConfigureLane(name string, lane Lane) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.lanes[name] = lane
}

// Handle registers the handler of a method.
func (t *Transport) Handle(method string, handler Handler) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.endpoints[method] = &endpoint{handler: handler}
}

// HandleMessage registers the receiver of a one-way method.
func (t *Transport) HandleMessage(method string, handler MessageHandler) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.endpoints[method] = &endpoint{messageHandler: handler}
}

// Call runs a method on the node at address and returns its reply, which the
// caller owns. request may be reused once Call returns. A remote error keeps
// its text and its errid.ID. A call to Address runs on the calling goroutine.
func (t *Transport) Call(ctx context.Context, address, method string, request []byte) ([]byte, error) {
	return t.CallWithin(ctx, address, method, request, nil)
}

// CallWithin is Call, but grows memory, unless that is nil, by the size of a large reply before it is allocated.
// If that fails, so does the call, with budget.ErrExhausted.
func (t *Transport) CallWithin(ctx context.Context, address, method string, request []byte, memory *budget.Reservation) ([]byte, error) {
	if address == t.address {
		return t.runHandler(ctx, method, request)
	}
	peer, err := t.getConnection(address, method)
	if err != nil {
		return nil, err
	}
	return peer.call(ctx, method, request, memory)
}

// Send copies and queues a one-way message. It never blocks. It returns false
// if the message was dropped at once; true does not promise delivery.
func (t *Transport) Send(address, method string, payload []byte) bool {
	peer, err := t.getConnection(address, method)
	return err == nil && peer.queue.pushRequest(frame{kind: kindMessage, name: method, payload: payload}) == nil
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

// getEndpoint returns an endpoint without a handler if method is not registered.
func (t *Transport) getEndpoint(method string) *endpoint {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	if e := t.endpoints[method]; e != nil {
		return e
	}
	return &endpoint{}
}

func (t *Transport) runHandler(ctx context.Context, method string, request []byte) ([]byte, error) {
	handler := t.getEndpoint(method).handler
	if handler == nil {
		return nil, ErrUnreachable.Errorf("peer %s does not serve %s yet", t.address, method)
	}
	return handler(ctx, request)
}

func (t *Transport) runMessageHandler(method string, payload []byte) {
	if e := t.getEndpoint(method); e.messageHandler != nil {
		e.countRequest(payload)
		e.messageHandler(payload)
	}
}

// getConnection returns the connection for a peer and lane, and dials if there is none. It marks
// the connection as used under the mutex, so that the monitor does not close it meanwhile.
func (t *Transport) getConnection(address, method string) (*connection, error) {
	lane, _, _ := strings.Cut(method[strings.LastIndexByte(method, '/')+1:], ".")
	key := connectionKey{address, lane}
	t.mutex.RLock()
	if c := t.connections[key]; c != nil {
		c.markUsed()
		t.mutex.RUnlock()
		return c, nil
	}
	t.mutex.RUnlock()

	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.ctx.Err() != nil {
		return nil, ErrUnreachable.Errorf("cannot reach %s: this node is shutting down", address)
	}
	c := t.connections[key]
	if c == nil && t.routes[address].isReversed {
		if c = t.findAccepted(address, lane); c != nil && c.key == key {
			t.connections[key] = c
		}
	}
	if c == nil {
		c = t.newConnection(t.binding.Load())
		c.key, c.isDialed, t.connections[key] = key, true, c
		if t.lanes[lane].IsShared {
			c.queue.pushControl(frame{kind: kindHello, name: lane, payload: []byte(t.address)})
		}
		c.relay = t.routes[address].relay
		t.goroutines.Go(c.runDialed)
	}
	c.markUsed()
	return c, nil
}

// registerAccepted lets this node's calls and messages use a connection that the peer has dialed.
// It replaces an earlier such connection, which the peer has given up, and one that has failed.
func (t *Transport) registerAccepted(c *connection, key connectionKey) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	c.key, t.accepted[key.address] = key, append(t.accepted[key.address], c)
	if current := t.connections[key]; current == nil || !current.isDialed || current.ctx.Err() != nil {
		t.connections[key] = c
	}
	if r, found := t.routes[key.address]; found && r.path == (path{}) && !t.getLink(key.address).loss.isLossy {
		r.delayTicks = minCheckTicks // The peer runs, so a route may exist now.
		t.routes[key.address] = r
	}
}

// registerSocket has the packet loss of a direct connection measured.
func (t *Transport) registerSocket(c *connection, stream net.Conn) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	c.segments = newSegmentCounter(stream)
}

func (t *Transport) unregisterConnection(c *connection) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.connections[c.key] == c {
		delete(t.connections, c.key)
	}
	if t.accepted[c.key.address] = slices.DeleteFunc(t.accepted[c.key.address], func(other *connection) bool { return other == c }); len(t.accepted[c.key.address]) == 0 {
		delete(t.accepted, c.key.address)
	}
}
