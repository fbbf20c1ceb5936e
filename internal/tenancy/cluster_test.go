package tenancy

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"panedb/internal/syncutil"
	"panedb/internal/tenant/runtimeconfig"
	"panedb/internal/topology"
)

// fakeCoordinator holds the documents of the fakeNodes. Use it within synctest.Test.
type fakeCoordinator struct {
	t       *testing.T
	routing topology.Map
	// lastNode cycles through the members, so a further node replaces the first.
	lastNode topology.NodeID
	// isFounding gives the nodes that start Config.IsFirstStart.
	isFounding bool

	mutex     sync.Mutex
	documents map[string][]byte
	readCount int
	// services holds the running ones by peer address.
	services sync.Map
}

// fakeNode is the Cluster of a Service. It gets the documents only with a call to the coordinator.
type fakeNode struct {
	Cluster
	*Service
	coordinator *fakeCoordinator
	id          topology.NodeID
	directory   string
	stop        func()
	documents   syncutil.Variable[map[string][]byte]
	isCutOff    syncutil.Variable[bool]
	isRemoved   syncutil.Variable[bool]
	// losesReplies makes ReplaceDocument fail after it has taken effect.
	losesReplies syncutil.Variable[bool]
	// routing replaces that of the coordinator.
	routing atomic.Pointer[topology.Map]
}

func newFakeCoordinator(t *testing.T, version topology.ClusterVersion) *fakeCoordinator {
	return &fakeCoordinator{t: t, documents: map[string][]byte{}, routing: topology.Map{ClusterVersion: version, Nodes: map[topology.NodeID]topology.Node{1: {ID: 1, PeerAddress: "1"}, 2: {ID: 2, PeerAddress: "2"}}}}
}

// addNode starts a node whose file gives limitedTenant the write token. Without one, it has no file.
func (c *fakeCoordinator) addNode(token string) *fakeNode {
	c.lastNode = c.lastNode%topology.NodeID(len(c.routing.Nodes)) + 1
	n := &fakeNode{coordinator: c, id: c.lastNode, directory: c.t.TempDir(), stop: func() {}}
	c.t.Cleanup(func() { n.stop() })
	if token != "" {
		n.writeFile(token)
	}
	n.restart(token != "", false)
	return n
}

func (n *fakeNode) writeFile(token string) {
	require.NoError(n.coordinator.t, os.WriteFile(filepath.Join(n.directory, "runtime.yaml"), fmt.Appendf(nil, "overrides: {a: {write_tokens: [%s]}}", token), 0o600))
}

func (n *fakeNode) writeFiles(contents map[string]string) {
	for name, content := range contents {
		require.NoError(n.coordinator.t, os.WriteFile(filepath.Join(n.directory, name), []byte(content), 0o600))
	}
}

// editFile returns once the node has polled the file.
func (n *fakeNode) editFile(token string) {
	n.writeFile(token)
	time.Sleep(2 * pollInterval)
}

func (n *fakeNode) restart(hasFile, isRequested bool) {
	n.stop()
	settings := Settings{HasClusterTokens: true, IsRequested: isRequested}
	if hasFile {
		settings.ConfigFile = filepath.Join(n.directory, "runtime.yaml")
	}
	service := newService(Config{Settings: settings, Directory: n.directory, IsFirstStart: n.coordinator.isFounding, Cluster: n, Logger: slog.New(slog.DiscardHandler)})
	address := n.coordinator.routing.Nodes[n.id].PeerAddress
	service.callPeer = func(ctx context.Context, address, method string, request []byte) ([]byte, error) {
		if peer, isRunning := n.coordinator.services.Load(address); isRunning && method == hasConfigMethod {
			return peer.(*Service).serveHasConfig(ctx, request)
		} else if isRunning && method == isPublishingMethod {
			return peer.(*Service).serveIsPublishing(ctx, request)
		} else if isRunning {
			return peer.(*Service).serveUnlisted(ctx, request)
		}
		return nil, errors.New("the peer is down")
	}
	n.coordinator.services.Store(address, service)
	ctx, cancel := context.WithCancel(context.Background())
	var loops sync.WaitGroup
	loops.Go(func() { service.runLeaseRenewal(ctx) })
	loops.Go(func() {
		for service.publishSettings(ctx); syncutil.Sleep(ctx, tickInterval); {
			service.publishSettings(ctx)
		}
	})
	n.Service, n.stop = service, func() {
		n.coordinator.services.Delete(address)
		cancel()
		loops.Wait()
	}
	time.Sleep(tickInterval / 2)
}

// requireToken requires that the node serves a request, with only token.
func (n *fakeNode) requireToken(token string) {
	t := n.coordinator.t
	t.Helper()
	require.NoError(t, n.RefreshConfig(t.Context()))
	require.Equal(t, []string{runtimeconfig.HashToken(token)}, n.GetConfig().Get(limitedTenant).WriteTokens, "expected the token %q", token)
}

func (n *fakeNode) call(ctx context.Context, change func(documents map[string][]byte)) error {
	if _, err := n.isCutOff.WaitUntil(ctx, func(isCutOff bool) bool { return !isCutOff }); err != nil {
		return err
	}
	n.coordinator.mutex.Lock()
	defer n.coordinator.mutex.Unlock()
	change(n.coordinator.documents)
	n.documents.Set(maps.Clone(n.coordinator.documents))
	return nil
}

// Map shows the running nodes as alive, unless n.routing is set.
func (n *fakeNode) Map() *topology.Map {
	if routing := n.routing.Load(); routing != nil {
		return routing
	}
	routing := n.coordinator.routing
	routing.Nodes = maps.Clone(routing.Nodes)
	for id, node := range routing.Nodes {
		_, node.Alive = n.coordinator.services.Load(node.PeerAddress)
		routing.Nodes[id] = node
	}
	return &routing
}

func (n *fakeNode) LocalNode() topology.NodeID { return n.id }
func (n *fakeNode) GetClusterTime() time.Time  { return time.Now() }

func (n *fakeNode) CheckMember() error {
	if n.isRemoved.Get() {
		return errors.New("the node was removed")
	}
	return nil
}

func (n *fakeNode) GetDocument(key string) ([]byte, <-chan struct{}) {
	documents, changed := n.documents.Watch()
	return documents[key], changed
}

func (n *fakeNode) ReadEpoch(ctx context.Context) (topology.Published, error) {
	if err := n.CheckMember(); err != nil {
		return topology.Published{}, err
	}
	return topology.Published{}, n.call(ctx, func(map[string][]byte) { n.coordinator.readCount++ })
}

func (n *fakeNode) SyncDocuments(ctx context.Context) (topology.Published, error) {
	return n.ReadEpoch(ctx)
}

func (n *fakeNode) PutDocument(ctx context.Context, key string, value []byte) error {
	return n.call(ctx, func(documents map[string][]byte) { documents[key] = value })
}

func (n *fakeNode) ReplaceDocument(ctx context.Context, key string, previous, value []byte) (isReplaced bool, err error) {
	err = n.call(ctx, func(documents map[string][]byte) {
		if isReplaced = bytes.Equal(documents[key], previous); isReplaced {
			documents[key] = value
		}
	})
	if n.losesReplies.Get() {
		n.isCutOff.Set(true)
		return false, errors.New("the reply was lost")
	}
	return isReplaced, err
}
