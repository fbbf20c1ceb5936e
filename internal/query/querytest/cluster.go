// Package querytest runs the read path in one process, for tests: real stores,
// operators, summary services and transports, with no Raft and no coordinator.
//
// The test appends samples and publishes epochs itself. The Cluster also keeps
// the saved samples in plain slices, over which Prometheus's engine gives the
// reference answer.
package querytest

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"

	"panedb/internal/compiler"
	"panedb/internal/handover"
	"panedb/internal/operator"
	"panedb/internal/query"
	"panedb/internal/rpc"
	"panedb/internal/rpc/rpctest"
	"panedb/internal/serieskey"
	"panedb/internal/store"
	"panedb/internal/summary"
	"panedb/internal/tenant"
	"panedb/internal/topology"
)

// Options size a Cluster. The defaults are 3 nodes and 8 partitions.
type Options struct {
	NodeCount, PartitionCount int
	HasTileStores             bool
}

// Cluster is the nodes and their data. Queries may run concurrently with each
// other and with the other methods, which one goroutine at a time may call.
type Cluster struct {
	t   testing.TB
	Map *topology.Map
	// Tenant is that of Append and of the next NewConfig. It is tenant.Anonymous at first.
	Tenant tenant.ID
	// Stores has one store per partition, which its replicas share.
	Stores []*store.Store
	// These have one element per node; node i has the ID i+1.
	Services  []*summary.Service
	Engines   []*query.Engine
	Handovers []*handover.Service
	// Reference holds the saved samples.
	Reference *Reference
	// Fault and Lateness are those of the epochs that are published next.
	Fault    topology.Fault
	Lateness int64
	// MaintainedSteps and RebuiltSteps count the summary steps that queries read.
	// CachedSteps counts the maintained ones that an earlier answer supplied.
	MaintainedSteps, RebuiltSteps, CachedSteps atomic.Int64
	// ForwardedQueries counts the queries that an owner evaluated for another node.
	ForwardedQueries atomic.Int64

	published atomic.Pointer[topology.Published]
	// changedMap replaces Map once a node has withheld slots.
	changedMap atomic.Pointer[topology.Map]
	// openedNumber is the number of the newest epoch that has barriers.
	openedNumber  uint64
	rotationCount uint64
	routing       summary.Routing
	registries    prometheus.Gatherers
	configs       []summary.Config
	// storesMutex guards the elements of Stores against OpenReader.
	storesMutex      sync.RWMutex
	storeDirectories []string
	checkpoints      []checkpoint
}

// NewCluster starts an empty Cluster, whose watermark is 0, until the test ends.
func NewCluster(t testing.TB, options Options) *Cluster {
	var transports []*rpc.Transport
	var addresses []string
	for range cmp.Or(options.NodeCount, 3) {
		transport := rpctest.NewTransport(t)
		transports, addresses = append(transports, transport), append(addresses, transport.Address())
	}
	c := &Cluster{t: t, Tenant: tenant.Anonymous, Map: topology.NewStaticMap(addresses, cmp.Or(options.PartitionCount, 8), 2), Reference: NewReference()}
	count := len(c.Map.Partitions)
	c.Stores, c.storeDirectories, c.checkpoints = make([]*store.Store, count), make([]string, count), make([]checkpoint, count)
	for index := range count {
		c.openStore(index)
	}
	c.Services, c.Engines = make([]*summary.Service, len(transports)), make([]*query.Engine, len(transports))
	c.Handovers = make([]*handover.Service, len(transports))
	for node, transport := range transports {
		registry := prometheus.NewRegistry()
		config := summary.Config{
			View: c.getMember(node), Transport: transport, Partitions: c,
			Evaluator: operator.New(operator.Config{Registerer: registry}), SummaryMemory: 1 << 30,
		}
		if options.HasTileStores {
			config.Directory = t.TempDir()
		}
		t.Cleanup(config.Evaluator.Close)
		c.registries, c.configs = append(c.registries, registry), append(c.configs, config)
		c.startNode(node)
		t.Cleanup(func() { c.Services[node].Close() })
	}
	c.published.Store(&topology.Published{})
	c.Publish(0)
	return c
}

func (c *Cluster) startNode(node int) {
	c.Services[node] = summary.New(c.configs[node])
	c.Engines[node] = query.NewEngine(c.NewConfig(node))
	c.Services[node].HandleForwarded(c.Engines[node].ServeForwarded)
	c.Handovers[node] = c.newHandover(node)
}

// NewConfig returns the configuration of a node's engine. Its clock is 5 s past
// the watermark.
func (c *Cluster) NewConfig(node int) query.Config {
	return query.Config{
		Tenant:    c.Tenant,
		Epochs:    c,
		Summaries: countingSummaries{c.Services[node], c},
		Forwarder: countingForwarder{c.Services[node], c},
		Now:       func() time.Time { return time.UnixMilli(c.Epoch().Watermark + 5000) },
	}
}

// NewEngineAtLevel returns an engine whose first query runs at level or later.
func (c *Cluster) NewEngineAtLevel(level compiler.Level) *query.Engine {
	config := c.NewConfig(0)
	if err := map[compiler.Level]error{compiler.LevelSeries: operator.ErrNeedsGather, compiler.LevelRaw: operator.ErrNeedsRawSamples}[level]; err != nil {
		config.Forwarder = nil
		config.Summaries = &failingSummaries{Summaries: config.Summaries, err: err}
	}
	return query.NewEngine(config)
}

// OpenReader implements summary.Partitions.
func (c *Cluster) OpenReader(_ context.Context, partition topology.PartitionID, epoch topology.Epoch, tenantID tenant.ID) (*store.Reader, error) {
	c.storesMutex.RLock()
	defer c.storesMutex.RUnlock()
	return c.Stores[partition].OpenReader(epoch, tenantID)
}

// ReadEpoch implements query.Epochs.
func (c *Cluster) ReadEpoch(context.Context) (topology.Published, error) {
	return *c.published.Load(), nil
}

// GuessEpoch implements query.Epochs.
func (c *Cluster) GuessEpoch() topology.Published { return *c.published.Load() }

// WaitEpoch implements query.Epochs. It publishes nothing, so it waits for the
// end of ctx unless the watermark has already reached minWatermark.
func (c *Cluster) WaitEpoch(ctx context.Context, minWatermark int64) (topology.Published, error) {
	if c.Epoch().Watermark < minWatermark {
		<-ctx.Done()
		return topology.Published{}, ctx.Err()
	}
	return c.ReadEpoch(ctx)
}

// Epoch returns the newest published epoch.
func (c *Cluster) Epoch() topology.Epoch { return c.published.Load().Epoch }

// Append stores one float sample. It is visible from the next epoch on.
func (c *Cluster) Append(set labels.Labels, timestamp int64, value float64) store.Outcome {
	return c.AppendWithFlags(set, timestamp, value, 0)
}

// AppendWithFlags is Append with the flags of store.Store.Append.
func (c *Cluster) AppendWithFlags(set labels.Labels, timestamp int64, value float64, flags store.Flags) store.Outcome {
	partition, id := c.CreateSeries(c.Tenant, set)
	var outcome [1]store.Outcome
	partition.Append(timestamp, []store.SeriesID{id}, []float64{value}, outcome[:], flags)
	if outcome[0] == store.Saved {
		c.Reference.Add(set, timestamp, value, nil)
	}
	return outcome[0]
}

// AppendHistogram is Append for a native histogram.
func (c *Cluster) AppendHistogram(set labels.Labels, timestamp int64, value *histogram.FloatHistogram) store.Outcome {
	partition, id := c.CreateSeries(c.Tenant, set)
	outcome := partition.AppendHistogram(id, timestamp, value.Copy(), 0)
	if outcome == store.Saved {
		c.Reference.Add(set, timestamp, 0, value.Copy())
	}
	return outcome
}

// CreateSeries returns the store of a series and its ID there.
func (c *Cluster) CreateSeries(owner tenant.ID, set labels.Labels) (*store.Store, store.SeriesID) {
	partition := c.Stores[c.Map.PartitionOfLabels(set)]
	return partition, partition.CreateSeries(owner.AppendLabel(serieskey.Append(nil, set)))
}

// OpenEpoch applies the barriers of the next epoch. No owner learns of it, as when
// a coordinator fails before it publishes.
func (c *Cluster) OpenEpoch(watermark int64) topology.Epoch {
	c.openedNumber++
	epoch := topology.Epoch{Number: c.openedNumber, Watermark: watermark}
	for _, partition := range c.Stores {
		partition.ApplyBarrier(epoch)
	}
	return epoch
}

// Publish does what the coordinator does: it applies a barrier, lets the owners
// advance, and publishes the epoch.
func (c *Cluster) Publish(watermark int64) {
	epoch := c.OpenEpoch(watermark)
	var group sync.WaitGroup
	for _, service := range c.Services {
		group.Go(func() { service.Advance(c.t.Context(), epoch) })
	}
	group.Wait()
	for _, engine := range c.Engines {
		engine.Advance(c.t.Context(), epoch)
	}
	c.Reference.Publish(watermark)
	c.published.Store(&topology.Published{Epoch: epoch, Fault: c.Fault, Lateness: c.Lateness})
}

// Checkpoint moves the samples of every store from memory to block files.
func (c *Cluster) Checkpoint() {
	for _, partition := range c.Stores {
		_, _, err := partition.Checkpoint()()
		require.NoError(c.t, err)
	}
}

// SetMaintained makes summaries the whole plan, and lets owners keep the tiles of other
// reads. With no summaries, every read is rebuilt. It does not wait for their tiles.
func (c *Cluster) SetMaintained(retainedPanes int, summaries ...compiler.Summary) {
	var routing summary.Routing
	for node := range uint64(len(c.Services)) {
		isExcluded := c.rotationCount > 0 && len(c.Services) > 1 && node == c.rotationCount%uint64(len(c.Services))
		if len(summaries) > 0 && !isExcluded {
			routing.Owners = append(routing.Owners, topology.NodeID(node+1))
		}
	}
	c.routing = routing
	for node, service := range c.Services {
		service.SetRouting(routing)
		var plan summary.Plan
		for _, maintained := range summaries {
			if service.FindOwner(maintained) == topology.NodeID(node+1) {
				source := summary.Source{Summary: maintained, PaneWidth: topology.PaneWidth}
				plan.Placements = append(plan.Placements, summary.Placement{Source: source, RetainedPanes: retainedPanes})
			}
		}
		service.SetPlan(plan)
	}
}

// RotateOwners makes later calls of SetMaintained leave another node out of the owners.
func (c *Cluster) RotateOwners() { c.rotationCount++ }

// SumOperatorGauge returns the sum over the nodes of a gauge of their evaluators.
func (c *Cluster) SumOperatorGauge(name string) (sum float64) {
	for _, registry := range c.registries {
		families, err := registry.Gather()
		require.NoError(c.t, err)
		for _, family := range families {
			if family.GetName() == name {
				sum += family.GetMetric()[0].GetGauge().GetValue()
			}
		}
	}
	return sum
}

// WaitWarm waits until every summary of the plan is warm or demoted. It repeats the routing,
// as the placement service does, since that resumes the fills that an overload has suspended.
func (c *Cluster) WaitWarm() {
	routingTicks := time.Tick(time.Second)
	for _, service := range c.Services {
		for slices.ContainsFunc(service.ListStatuses(), func(status summary.Status) bool { return status.State == summary.StateWarming }) {
			select {
			case <-routingTicks:
				service.SetRouting(c.routing)
			case <-time.After(time.Millisecond):
			}
		}
	}
}

// ListSummaries returns the summaries that queries can read at any level. It
// skips texts that do not compile.
func ListSummaries(texts ...string) []compiler.Summary {
	var summaries []compiler.Summary
	for _, text := range texts {
		for _, level := range []compiler.Level{compiler.LevelInstance, compiler.LevelSeries} {
			if plan, err := compiler.Compile(text, compiler.Options{Tenant: tenant.Anonymous, Level: level}); err == nil {
				summaries = append(summaries, plan.ListSummaries()...)
			}
		}
	}
	return summaries
}

// Run evaluates a range query, or an instant query if request.Step is 0.
func Run(ctx context.Context, engine *query.Engine, request query.Request) (*query.Result, error) {
	if request.Step == 0 {
		return engine.Instant(ctx, request)
	}
	return engine.Range(ctx, request)
}

type countingSummaries struct {
	query.Summaries
	cluster *Cluster
}

func (s countingSummaries) Read(ctx context.Context, epoch topology.Epoch, reads []summary.Read, options summary.ReadOptions) []summary.Result {
	results := s.Summaries.Read(ctx, epoch, reads, options)
	for i, result := range results {
		if result.Err == nil {
			s.cluster.CachedSteps.Add(int64(reads[i].Steps.Count - result.Matrix.Steps.Count))
			s.cluster.RebuiltSteps.Add(int64(result.RebuiltSteps))
			s.cluster.MaintainedSteps.Add(int64(reads[i].Steps.Count - result.RebuiltSteps))
		}
	}
	return results
}

type countingForwarder struct {
	query.Forwarder
	cluster *Cluster
}

func (f countingForwarder) Forward(ctx context.Context, reads []summary.Read, request []byte) []byte {
	reply := f.Forwarder.Forward(ctx, reads, request)
	if reply != nil {
		f.cluster.ForwardedQueries.Add(1)
	}
	return reply
}

// failingSummaries fails its first call of Read with err.
type failingSummaries struct {
	query.Summaries
	err       error
	hasFailed atomic.Bool
}

func (s *failingSummaries) Read(ctx context.Context, epoch topology.Epoch, reads []summary.Read, options summary.ReadOptions) []summary.Result {
	if s.hasFailed.Swap(true) {
		return s.Summaries.Read(ctx, epoch, reads, options)
	}
	results := make([]summary.Result, len(reads))
	for i := range results {
		results[i].Err = s.err
	}
	return results
}
