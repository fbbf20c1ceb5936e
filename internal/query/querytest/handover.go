package querytest

import (
	"context"
	"maps"
	"slices"
	"time"

	"github.com/stretchr/testify/require"

	"panedb/internal/handover"
	"panedb/internal/topology"
)

// member is one node's handover.Cluster.
type member struct {
	topology.StaticView
	cluster *Cluster
}

func (m member) Map() *topology.Map {
	if changed := m.cluster.changedMap.Load(); changed != nil {
		return changed
	}
	return m.Cluster
}

func (member) Ready() error { return nil }

func (member) IsCoordinator() bool { return false }

func (m member) GuessEpoch() topology.Published { return m.cluster.GuessEpoch() }

func (m member) WaitPublished(context.Context, uint64) (topology.Published, error) {
	return m.GuessEpoch(), nil
}

func (m member) PutDocument(_ context.Context, key string, value []byte) error {
	next := *m.Map()
	next.Version, next.Nodes, next.Partitions = next.Version+1, maps.Clone(next.Nodes), slices.Clone(next.Partitions)
	for id, node := range next.Nodes {
		if key == topology.FormatSlotsKey(id) {
			node.WithheldSlots = topology.DecodeWithheldSlots(value)
			next.Nodes[id] = node
		}
	}
	next.AssignEvaluators()
	m.cluster.changedMap.Store(&next)
	return nil
}

func (c *Cluster) getMember(node int) member {
	return member{topology.StaticView{Node: topology.NodeID(node + 1), Cluster: c.Map}, c}
}

func (c *Cluster) newHandover(node int) *handover.Service {
	return handover.New(handover.Config{
		Cluster: c.getMember(node), Transport: c.configs[node].Transport, Summaries: c.Services[node],
		Holders: []handover.Holder{c.Engines[node]}, SaveAnswers: c.Engines[node].SaveAnswers,
	})
}

// HandOver moves the work of a node to the others, and restarts it.
func (c *Cluster) HandOver(node int) {
	c.Handovers[node].HandOver(c.t.Context(), time.Minute)
	c.RestartNode(node, nil)
}

// TakeOver kills a node, and lets the others adopt what it has last saved.
func (c *Cluster) TakeOver(node int) {
	failed := c.getMember(node)
	require.NoError(c.t, failed.PutDocument(c.t.Context(), topology.FormatSlotsKey(failed.Node), topology.WithheldSlots{topology.SlotCount, topology.SlotCount}.Encode()))
	c.KillNode(node)
	for _, standby := range c.Handovers {
		standby.AdoptSavedDemands(c.t.Context(), func(id topology.NodeID) bool { return id == failed.Node })
	}
}

// TakeShare returns the work of a node after HandOver or TakeOver.
func (c *Cluster) TakeShare(node int) {
	require.NoError(c.t, c.Handovers[node].TakeShare(c.t.Context()))
}
