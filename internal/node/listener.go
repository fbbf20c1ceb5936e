package node

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"strconv"
	"strings"
	"time"

	"github.com/prometheus/exporter-toolkit/web"

	"panedb/internal/api"
	"panedb/internal/coordinator"
	"panedb/internal/ingest"
	"panedb/internal/syncutil"
)

var (
	errStarting = errors.New("the node is opening its replicas")
	errStopping = errors.New("the node is stopping")
)

// validateListener refuses to expose the client listener without credentials.
func (c Config) validateListener() error {
	if err := web.Validate(c.WebConfigFile); err != nil {
		return fmt.Errorf("--web-config-file %s: %w", c.WebConfigFile, err)
	}
	address, err := net.ResolveTCPAddr("tcp", c.ListenAddress)
	if err != nil {
		return fmt.Errorf("--listen: %w", err)
	}
	if !address.IP.IsLoopback() && !c.AllowAnonymous && !c.hasCredentials(true) {
		return fmt.Errorf("--listen %s is not a loopback address: set both --read-token-file and --write-token-file, "+
			"or users or client certificates in --web-config-file, or --allow-anonymous", c.ListenAddress)
	}
	return nil
}

// hasCredentials reports whether every read and write must be authenticated. A listener
// that started without TLS keeps serving without it, so no client certificate protects it.
func (c Config) hasCredentials(isTLS bool) bool {
	if c.Tokens.Read != nil && c.Tokens.Write != nil {
		return true
	}
	clients, err := c.readAllowedClients()
	return err == nil && (len(clients.Users) > 0 || isTLS && clients.TLS.ClientAuth == tls.RequireAndVerifyClientCert.String())
}

// getClientAddress returns the address that status shows for a client listener.
// A wildcard takes the host of the peer address.
func (n *Node) getClientAddress(listenAddress *net.TCPAddr) string {
	peerHost, _, err := net.SplitHostPort(n.transport.Address())
	if err != nil || !listenAddress.IP.IsUnspecified() {
		return listenAddress.String()
	}
	return net.JoinHostPort(peerHost, strconv.Itoa(listenAddress.Port))
}

// startHTTP serves clients until the node stops.
func (n *Node) startHTTP(listener net.Listener) {
	limiter := api.NewConnectionLimiter(listener, n.config.MemoryLimit)
	// The limiter cannot see the streams of HTTP/2, whose headers and bodies net/http buffers for each connection.
	var protocols http.Protocols
	protocols.SetHTTP1(true)
	n.httpServer = &http.Server{
		Protocols:         &protocols,
		ConnState:         limiter.TrackState,
		ConnContext:       api.WithConnection,
		Handler:           api.ResetIfInterrupted(func(w http.ResponseWriter, r *http.Request) { n.serveHTTP(w, r, listener.Addr()) }),
		ReadHeaderTimeout: 30 * time.Second,
		IdleTimeout:       10 * time.Minute,
		ErrorLog:          slog.NewLogLogger(n.config.Logger.Handler(), slog.LevelDebug),
	}
	replaceRateLimitStatus(n.httpServer, func(r *http.Request) {
		if n.started.Load() && n.isWriter(r) {
			n.ingest.ReportRefusal(r)
		}
	}, n.writers.remove)
	n.config.recordWebConfigVersion(n.httpServer)
	go func() {
		err := web.Serve(limiter, n.httpServer, &web.FlagConfig{WebConfigFile: &n.config.WebConfigFile}, n.config.Logger)
		if !errors.Is(err, http.ErrServerClosed) {
			n.fail(fmt.Errorf("serve clients: %w", err))
		}
	}()
}

// serveHTTP answers the health checks itself. While the node starts or closes, it passes
// other requests to a peer, or refuses them with a status that clients retry.
func (n *Node) serveHTTP(w http.ResponseWriter, r *http.Request, listenAddress net.Addr) {
	if err := n.config.checkClientCertificate(r.TLS); err != nil {
		n.config.Logger.Debug("Closing a client connection", "client", r.RemoteAddr, "err", err)
		panic(http.ErrAbortHandler) // Senders retry after this, as after a failed handshake. After a 401 they drop their samples.
	}
	defer api.LimitCompletion(w)
	path := api.ResolvePath(r.URL.Path)
	if path != r.URL.Path {
		r.URL.Path, r.URL.RawPath = path, api.ResolvePath(r.URL.RawPath)
	}
	isWrite, err := isWritePath(path), n.config.checkCredentials(r.Context(), listenAddress, r.TLS != nil)
	if err == nil && path == api.DeletionPath {
		err = n.delayDeletion(r.Context())
	}
	if err == nil && path != InitPath {
		if err = n.beginRequest(); err == nil {
			defer n.endRequest()
		} else if n.proxyRequest(w, r) {
			return
		} else if n.isStopping.Load() && !strings.HasPrefix(path, "/-/") {
			panic(http.ErrAbortHandler) // As after a refused connection, and unlike after a 503, a load balancer tries another node.
		}
	}
	switch {
	case path == "/-/healthy":
		fmt.Fprintln(w, "panedb is healthy.")
	case path == "/health": // VictoriaMetrics's tools call it.
		fmt.Fprint(w, "OK")
	case err == nil:
		if isWrite || strings.HasPrefix(path, "/api/v1/query") {
			n.coordinator.CountClientRequest()
		}
		n.server.ServeHTTP(w, r)
	case isWrite:
		ingest.RefuseWrite(w, r, err)
	default:
		n.server.WriteError(w, err)
	}
}

// delayDeletion waits for the start of the node. Samples that are acknowledged after a deletion's first reply must
// survive its repetition, and only a started node can arrange that.
func (n *Node) delayDeletion(ctx context.Context) error {
	const timeout, pollInterval = 20 * time.Second, 50 * time.Millisecond
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	for calledAt := time.Now(); !n.started.Load(); {
		if !syncutil.Sleep(ctx, pollInterval) {
			return coordinator.ErrNotReady.Errorf("%w; nothing is deleted; repeat the call with an end of at most %.3f to spare the newer samples",
				cmp.Or(n.gate.GetReason(), errStarting), float64(calledAt.UnixMilli())/1000)
		}
	}
	return nil
}

// beginRequest admits a request to this node's services. Unless it fails, the caller calls endRequest.
func (n *Node) beginRequest() error {
	if !n.started.Load() {
		return coordinator.ErrNotReady.Errorf("%w", cmp.Or(n.gate.GetReason(), errStarting))
	} else if !n.requests.TryRLock() {
		return coordinator.ErrNotReady.Errorf("%w", errStopping)
	}
	return nil
}

func (n *Node) endRequest() { n.requests.RUnlock() }

// drainRequests makes beginRequest fail, and reports whether the running requests have ended before ctx.
func (n *Node) drainRequests(ctx context.Context) bool {
	isDrained := make(chan struct{})
	go func() {
		n.requests.Lock()
		close(isDrained)
	}()
	select {
	case <-isDrained:
		return true
	case <-ctx.Done():
		return false
	}
}

// closeListener aborts the requests that still run at n.drainDeadline. It may be called again.
func (n *Node) closeListener() error {
	ctx, cancel := context.WithDeadline(context.Background(), n.drainDeadline)
	defer cancel()
	if n.httpServer != nil && n.httpServer.Shutdown(ctx) != nil {
		n.httpServer.Close()
	}
	return nil
}

// checkReady requires n.started.
func (n *Node) checkReady() error {
	if n.isStopping.Load() {
		return errStopping
	}
	return cmp.Or(n.coordinator.Ready(), n.handover.Ready(), n.tenants.Ready(), n.rules.Ready())
}

func (n *Node) serveReady(w http.ResponseWriter, _ *http.Request) {
	if err := n.checkReady(); err != nil {
		n.server.WriteError(w, coordinator.ErrNotReady.Errorf("%w", err))
		return
	}
	fmt.Fprintln(w, "panedb is ready.")
}
