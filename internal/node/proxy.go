package node

import (
	"context"
	"errors"
	"maps"
	"math/rand/v2"
	"net/http"
	"regexp"
	"slices"
	"time"

	"panedb/internal/api"
	"panedb/internal/coordinator"
	"panedb/internal/ingest"
	"panedb/internal/topology"
)

// proxyMethod, from topology.ClusterVersion4 on, carries a request of api.Server.ProxyRequest.
const proxyMethod = "proxy.request"

// A request is offered to maxProxyAttempts nodes, and refused after proxyTimeout.
const maxProxyAttempts, proxyTimeout = 3, 10 * time.Second

var proxiedReadPath = regexp.MustCompile(`^/api/v1/(query|query_range|series|labels|label/[^/]+/values|metadata|rules|alerts)$`)

// proxyRequest reports whether another node has answered a write or a read.
func (n *Node) proxyRequest(w http.ResponseWriter, r *http.Request) bool {
	view, access := n.view.Load(), api.MultiRead
	if isWritePath(r.URL.Path) {
		access = api.Write
	} else if !proxiedReadPath.MatchString(r.URL.Path) {
		return false
	}
	if view == nil || (*view).Map().ClusterVersion < topology.ClusterVersion4 {
		return false
	}
	// The saved map of a starting node does not say which peers are up.
	peers := slices.DeleteFunc(slices.Collect(maps.Values((*view).Map().Nodes)), func(node topology.Node) bool { return node.ID == (*view).LocalNode() })
	return len(peers) > 0 && n.server.ProxyRequest(access, w, r, func(ctx context.Context, request []byte) (reply []byte, err error) {
		ctx, cancel := context.WithTimeout(ctx, proxyTimeout)
		defer cancel()
		return offerRequest(r.URL.Path, len(peers), func(index int) ([]byte, error) {
			return n.transport.Call(ctx, peers[index].PeerAddress, proxyMethod, request)
		})
	})
}

// offerRequest calls random peers until one answers. Each node gives a text line without a timestamp its own
// time, so an import of text goes to a further peer only if the previous one has certainly not served it.
func offerRequest(path string, peerCount int, call func(peerIndex int) ([]byte, error)) (reply []byte, err error) {
	for _, index := range rand.Perm(peerCount)[:min(peerCount, maxProxyAttempts)] {
		if reply, err = call(index); err == nil || path == ingest.TextImportPath && !errors.Is(err, coordinator.ErrNotReady) {
			break
		}
	}
	return reply, err
}

func (n *Node) serveProxied(ctx context.Context, request []byte) ([]byte, error) {
	if err := n.beginRequest(); err != nil {
		return nil, err
	}
	defer n.endRequest()
	if err := n.coordinator.Ready(); err != nil {
		return nil, coordinator.ErrNotReady.Errorf("%w", err)
	}
	return n.server.ServeProxied(ctx, request)
}
