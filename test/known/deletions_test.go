package known

import (
	"bytes"
	"context"
	"math"
	"sync"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"

	"panedb/internal/compiler"
	"panedb/internal/ingest"
	"panedb/internal/query"
	"panedb/internal/query/querytest"
	"panedb/internal/rpc"
	"panedb/internal/rules"
	"panedb/internal/rules/gate"
	"panedb/internal/store"
	"panedb/internal/topology"
	"panedb/test/harness"
)

// ruleNode is a rules.Service on real stores. The test publishes the epochs, and so can act between the two stages of a deletion.
type ruleNode struct {
	topology.StaticView
	t         *testing.T
	cluster   *querytest.Cluster
	service   *rules.Service
	engine    *query.Engine
	documents sync.Map
}

func getStepTime(step int64) int64 { return 1_700_000_040_000 + step*topology.PaneWidth }

// startRuleNode records expression as r through step 8. The load of host a is 1, and that of host b is 10.
func startRuleNode(t *testing.T, expression string) *ruleNode {
	cluster := querytest.NewCluster(t, querytest.Options{NodeCount: 1, PartitionCount: 2})
	n, config := &ruleNode{StaticView: topology.StaticView{Node: 1, Cluster: cluster.Map}, t: t, cluster: cluster}, cluster.NewConfig(0)
	transport, err := rpc.Listen(rpc.Config{Address: "127.0.0.1:0", ClusterKey: "0123456789abcdef"})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, transport.Close()) })
	n.service, err = rules.New(rules.Config{
		Patterns:  []string{harness.WriteFile(t, "rules.yaml", "groups: [{name: g, rules: [{record: r, expr: '"+expression+"'}]}]")},
		Directory: t.TempDir(), MemoryLimit: 1 << 30,
		GetClusterTime: func() time.Time { return time.UnixMilli(max(getStepTime(0), cluster.Epoch().Watermark)) },
		Cluster:        n, Producers: n, Transport: transport, Summaries: config.Summaries,
	})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, n.service.Close()) })
	config.Summaries, config.Views = n.service.GetCatalog(), n.service.GetViews()
	n.engine = query.NewEngine(config)
	n.service.Start(n.engine, n, nil)
	require.NoError(t, n.service.Reload(t.Context()))
	n.writeLoad("a", 1)
	n.writeLoad("b", 10)
	cluster.Publish(getStepTime(8))
	return n
}

func (n *ruleNode) GuessEpoch() topology.Published { return n.cluster.GuessEpoch() }

func (n *ruleNode) WaitEpoch(ctx context.Context, _ int64) (topology.Published, error) {
	return n.SyncDocuments(ctx)
}

func (n *ruleNode) ReadEpoch(ctx context.Context) (topology.Published, error) {
	return n.SyncDocuments(ctx)
}

// WaitPublished returns no epoch, so the loops of the service stay idle.
func (n *ruleNode) WaitPublished(ctx context.Context, _ uint64) (topology.Published, error) {
	<-ctx.Done()
	return topology.Published{}, ctx.Err()
}

func (n *ruleNode) SyncDocuments(ctx context.Context) (topology.Published, error) {
	n.cluster.Publish(n.cluster.Epoch().Watermark)
	return n.cluster.ReadEpoch(ctx)
}

func (n *ruleNode) PutDocument(_ context.Context, key string, value []byte) error {
	n.documents.Store(key, value)
	return nil
}

func (n *ruleNode) ReplaceDocument(ctx context.Context, key string, previous, value []byte) (isReplaced bool, err error) {
	if current, _ := n.GetDocument(key); !bytes.Equal(current, previous) {
		return false, nil
	}
	return true, n.PutDocument(ctx, key, value)
}

func (n *ruleNode) GetDocument(key string) ([]byte, <-chan struct{}) {
	value, _ := n.documents.LoadOrStore(key, []byte(nil))
	return value.([]byte), nil
}

func (n *ruleNode) ListBehind(context.Context, topology.Published) ([]gate.BehindProducer, error) {
	return nil, nil
}

func (n *ruleNode) GetDeletionCounts() ingest.DeletionCounts { return nil }
func (n *ruleNode) FenceWrites(context.Context) error        { return nil }

func (n *ruleNode) Append(_ context.Context, samples []ingest.Sample, _ ingest.AppendOptions) error {
	for _, sample := range samples {
		n.cluster.AppendWithFlags(sample.Labels, sample.Timestamp, sample.Value, store.BypassLateness)
	}
	return nil
}

// writeLoad writes a sample at step 0.
func (n *ruleNode) writeLoad(instance string, value float64) {
	require.Equal(n.t, store.Saved, n.cluster.Append(labels.FromStrings("__name__", "load", "instance", instance), getStepTime(0), value))
}

// deleteSeries runs the stages of backfill.RegisterDeletion.
func (n *ruleNode) deleteSeries(selector string, runBetweenStages func()) {
	matcherSets, err := compiler.Parser().ParseMetricSelectors([]string{selector})
	require.NoError(n.t, err)
	require.NoError(n.t, n.service.KeepRecordedPoints(n.t.Context(), matcherSets, 0, math.MaxInt64))
	runBetweenStages()
	for _, target := range n.cluster.Stores {
		target.DeleteSeries(matcherSets, 0, math.MaxInt64)
	}
}

// querySum returns the sum of an expression at a step, in a new epoch, or 0 if it has no series.
func (n *ruleNode) querySum(expression string, step int64) float64 {
	n.cluster.Publish(n.cluster.Epoch().Watermark)
	result, err := n.engine.Range(n.t.Context(), query.Request{Query: "sum(" + expression + ") or vector(0)", Start: getStepTime(step), End: getStepTime(step), Step: topology.PaneWidth})
	require.NoError(n.t, err)
	return result.Matrix.Values[0]
}

func TestDeletionChangesAStepThatClosesAfterItsLastPass(t *testing.T) {
	node := startRuleNode(t, "sum(load)")
	node.deleteSeries(`load{instance="b"}`, func() {
		node.cluster.Publish(getStepTime(9))
		require.Equal(t, 11.0, node.querySum("r", 9))
	})
	require.Equal(t, 11.0, node.querySum("r", 8))
	expectBug(t, 11, 1, node.querySum("r", 9))
}

func TestSeriesThatArrivesDuringADeletionLosesItsRecordedShare(t *testing.T) {
	node := startRuleNode(t, "sum(load)")
	node.deleteSeries(`load{instance=~"b|c"}`, func() {
		node.writeLoad("c", 100)
		require.Equal(t, 111.0, node.querySum("r", 8))
	})
	expectBug(t, 111, 11, node.querySum("r", 8))
}
