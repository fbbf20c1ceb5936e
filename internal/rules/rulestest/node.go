package rulestest

import (
	"context"
	"time"

	"github.com/stretchr/testify/require"

	"panedb/internal/query"
	"panedb/internal/query/querytest"
	"panedb/internal/rules/ruleeval"
	"panedb/internal/rules/ruleset"
	"panedb/internal/topology"
)

// MemberProxy lets a test replace the coordinator of a running node.
type MemberProxy struct{ ruleeval.Cluster }

// Services is the parts of a node that Node drives. Their packages' own tests import this one, so it cannot name their types.
type Services struct {
	Catalog        query.Summaries
	Views          query.Views
	GetBoundary    func(context.Context, topology.Published, *ruleset.Rule) (int64, error)
	EvaluateAlerts func(context.Context, topology.Published) (hasAdvanced bool)
	RecordEpoch    func(context.Context, topology.Published)
	CloseAlerts    func()
}

// Node is one process of a node. A new one starts with nothing in memory.
type Node struct {
	*ruleeval.Environment
	*Fixture
	Member       *MemberProxy
	Loader       *ruleset.Loader
	LoaderConfig ruleset.LoaderConfig
	Queries      *query.Engine
	services     Services
}

// NewNode returns a node that needs StartServices.
func (f *Fixture) NewNode(directory string, patterns ...string) *Node {
	n := &Node{Fixture: f, Member: &MemberProxy{f}}
	n.Environment = ruleeval.NewEnvironment(ruleeval.Config{
		Tenant: f.Tenant, MemoryLimit: f.MemoryLimit, Budget: f.MemoryBudget,
		Cluster: n.Member, Summaries: switchedSummaries{f.NewConfig(0).Summaries, &f.IsUnavailable},
	})
	n.GetClock = func() time.Time { return f.AdvanceClock(0) }
	n.GetClusterTime = n.GetClock
	n.LoaderConfig = ruleset.LoaderConfig{
		Patterns: patterns, AlertmanagerURLs: append([]string{f.AlertmanagerURL}, f.OtherAlertmanagerURLs...), ExternalLabels: f.ExternalLabels,
		Directory: directory, FindLastSampleTimes: n.FindLastSampleTimes, GetClusterTime: func() time.Time { return n.GetClusterTime() },
	}
	return n
}

// StartServices publishes the node's rules. The test runs the loops of the services by advance.
func (n *Node) StartServices(services Services) {
	config := n.NewConfig(0)
	config.Summaries, config.Views = services.Catalog, services.Views
	config.GetDeltaIndex = func() topology.DeltaIndex { return topology.ReadDeltaIndex(n.Fixture) }
	n.services, n.Queries, n.LoaderConfig.GetBoundary = services, query.NewEngine(config), services.GetBoundary
	n.Engine, n.Appender = n.Queries, n.Fixture
	n.T.Cleanup(n.StopNode)
	n.ReplaceLoader()
	require.NoError(n.T, n.Loader.PublishAtStart(n.T.Context()))
}

// ReplaceLoader applies the changes of LoaderConfig.
func (n *Node) ReplaceLoader() {
	n.Loader = ruleset.NewLoader(n.Store, n.LoaderConfig)
}

// Reload loads the node's rule files.
func (n *Node) Reload(ctx context.Context) error { return n.Loader.Reload(ctx) }

func (n *Node) StopNode() {
	n.Stop()
	n.Tasks.Wait()
	n.services.CloseAlerts()
}

// Advance publishes a watermark, evaluates the rules, and saves their output.
func (n *Node) Advance(watermark int64) {
	n.Publish(watermark)
	// Rules that wait for each other's state need several epochs.
	for hasAdvanced := true; hasAdvanced && n.Context.Err() == nil; n.Publish(watermark) {
		hasAdvanced = n.services.EvaluateAlerts(n.Context, n.GetPublished())
	}
	n.services.RecordEpoch(n.Context, n.GetPublished())
	n.Publish(watermark)
}

// QueryRange returns the printed result of a range query from StartTime to the watermark.
func (n *Node) QueryRange(text string) string {
	result, err := n.Queries.Range(n.T.Context(), query.Request{Query: text, Start: StartTime, End: n.Epoch().Watermark, Step: Pane})
	require.NoError(n.T, err)
	return querytest.ConvertResult(result).String()
}

// QueryInstant returns the values at the watermark by label set.
func (n *Node) QueryInstant(text string) map[string]float64 {
	result, err := n.Queries.Instant(n.T.Context(), query.Request{Query: text})
	require.NoError(n.T, err)
	values := map[string]float64{}
	for row, set := range result.Matrix.Labels {
		values[set.String()] = result.Matrix.Values[row]
	}
	return values
}

// RunLoads writes one load of host a at each step from first on, and evaluates that step.
func (n *Node) RunLoads(first int64, loads ...float64) {
	for i, load := range loads {
		n.Write("load", "a", StartTime+(first+int64(i))*Pane, load)
		n.Advance(StartTime + (first+int64(i))*Pane)
	}
}

// WriteSteps writes load for instance a at the steps from first to last, and advances the node to each.
func (n *Node) WriteSteps(first, last int64) {
	for step := first; step <= last; step++ {
		n.Write("load", "a", StartTime+step*Pane, 1)
		n.Advance(StartTime + step*Pane)
	}
}

// QueryAt returns the values at a time.
func (n *Node) QueryAt(text string, time int64) []float64 {
	result, err := n.Queries.Instant(n.T.Context(), query.Request{Query: text, Time: &time})
	require.NoError(n.T, err)
	return append([]float64{}, result.Matrix.Values...)
}

func (n *Node) ReloadRules(content string) {
	n.WriteRules(content)
	require.NoError(n.T, n.Reload(n.T.Context()))
}
