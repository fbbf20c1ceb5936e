package rpc

import (
	"context"
	"errors"
	"maps"
	"slices"
)

var errClusterChanged = errors.New("this node has become a member of a cluster")

// clusterBinding holds the TLS configurations for one cluster ID. Its context is the parent of
// every connection whose handshake used them.
type clusterBinding struct {
	tlsConfigs
	ctx    context.Context
	cancel context.CancelCauseFunc
}

// SetClusterID makes every handshake with a member of another cluster fail, and closes the
// existing connections, whose peers were not checked. Nodes without a cluster ID can still connect.
func (t *Transport) SetClusterID(clusterID string) error {
	config, err := newTLSConfig(t.clusterKey, t.architecture, clusterID)
	if err != nil {
		return err
	}
	binding := &clusterBinding{tlsConfigs: newTLSConfigs(config)}
	binding.ctx, binding.cancel = context.WithCancelCause(t.ctx)
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if previous := t.binding.Swap(binding); previous != nil {
		previous.cancel(errClusterChanged)
	}
	clear(t.connections)
	return nil
}

// ListCallers returns the sorted addresses of the peers that have dialed this node on a shared lane.
func (t *Transport) ListCallers() []string {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	return slices.Sorted(maps.Keys(t.accepted))
}

// HasFixedAddress reports whether an earlier process with the same Config had the same Address.
func (t *Transport) HasFixedAddress() bool { return t.hasFixedAddress }
