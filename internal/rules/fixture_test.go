package rules

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"panedb/internal/budget"
	"panedb/internal/compiler"
	"panedb/internal/ingest"
	"panedb/internal/partition"
	"panedb/internal/query"
	"panedb/internal/query/querytest"
	"panedb/internal/serieskey"
	"panedb/internal/store"
	"panedb/internal/summary"
	"panedb/internal/topology"
)

const (
	pane      = topology.PaneWidth
	startTime = int64(1_700_000_040_000) // a multiple of one minute
)

// fixture is real stores and a real read path. The test publishes the epochs and
// runs the loops of each Service itself, so everything is deterministic.
type fixture struct {
	*querytest.Cluster
	t         testing.TB
	path      string
	documents sync.Map
	table     partition.AlertTable
	// isUnavailable makes every summary read fail.
	isUnavailable  atomic.Bool
	memoryLimit    int64
	externalLabels map[string]string
	// behind is the result of ListBehind.
	behind    []BehindProducer
	hasDeltas atomic.Bool
	// freezesReaders makes tryDeletion retain no samples, as if every rule had too many inputs.
	freezesReaders bool
	// isCutOff makes the nodes lose contact with the coordinator.
	isCutOff atomic.Bool
	// clock is the time of the nodes in Unix milliseconds. It follows the watermark.
	clock atomic.Int64

	// storeMutex guards the stores' writes and outcomes.
	storeMutex sync.Mutex
	outcomes   map[store.Outcome]int
	// deletionCount counts the write fences and the deletions that match a series, in all partitions together.
	deletionCount atomic.Uint64

	*receiver
	// otherAlertmanagerURLs follow that of receiver in the nodes' configuration.
	otherAlertmanagerURLs []string
	budget                *budget.Budget
}

// receiver is an Alertmanager.
type receiver struct {
	alertmanagerURL string
	received        chan postableAlert
	// getStatus, if set, decides on a request by its body. Only status 200 accepts the alerts.
	getStatus atomic.Pointer[func(body []byte) int]
}

func newReceiver(t testing.TB) *receiver {
	created := &receiver{received: make(chan postableAlert, 20_000)}
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		body, err := io.ReadAll(r.Body)
		if err != nil {
			return // The sender has stopped.
		}
		if getStatus := created.getStatus.Load(); getStatus != nil {
			if status := (*getStatus)(body); status != http.StatusOK {
				w.WriteHeader(status)
				return
			}
		}
		var alerts []postableAlert
		assert.NoError(t, json.Unmarshal(body, &alerts))
		for _, alert := range alerts {
			created.received <- alert
		}
	}))
	t.Cleanup(server.Close)
	created.alertmanagerURL = server.URL
	return created
}

func (r *receiver) setStatus(status int) {
	r.getStatus.Store(new(func([]byte) int { return status }))
}

// takeReceived returns the accepted alerts, except the node's own, by labels and then in order of arrival.
func (r *receiver) takeReceived() (sent []postableAlert) {
	for len(r.received) > 0 {
		if alert := <-r.received; alert.Labels.Get("alertname") != IncompleteAlertName {
			sent = append(sent, alert)
		}
	}
	slices.SortStableFunc(sent, func(a, b postableAlert) int { return labels.Compare(a.Labels, b.Labels) })
	return sent
}

func newFixture(t testing.TB, ruleFile string) *fixture {
	f := &fixture{
		Cluster:     querytest.NewCluster(t, querytest.Options{NodeCount: 1, PartitionCount: 4}),
		memoryLimit: 4 << 30,
		t:           t, path: filepath.Join(t.TempDir(), "rules.yaml"), outcomes: map[store.Outcome]int{}, receiver: newReceiver(t),
	}
	f.writeRules(ruleFile)
	f.clock.Store(startTime)
	return f
}

// deleteSeries deletes all samples so far of the series that match any of selectors.
func (f *fixture) deleteSeries(selectors ...string) {
	matcherSets, err := compiler.Parser().ParseMetricSelectors(selectors)
	require.NoError(f.t, err)
	f.storeMutex.Lock()
	defer f.storeMutex.Unlock()
	for _, target := range f.Stores {
		if target.DeleteSeries(matcherSets, 0, f.Epoch().Watermark) {
			f.deletionCount.Add(1)
		}
	}
}

func (f *fixture) writeRules(content string) {
	require.NoError(f.t, os.WriteFile(f.path, []byte(content), 0o600))
}

func (f *fixture) LocalNode() topology.NodeID                  { return 1 }
func (f *fixture) Map() *topology.Map                          { return f.Cluster.Map }
func (f *fixture) Leader(topology.PartitionID) topology.NodeID { return 1 }

func (f *fixture) ListBehind(context.Context, topology.Published) ([]BehindProducer, error) {
	return slices.Clone(f.behind), nil
}

func (f *fixture) GuessEpoch() topology.Published {
	if f.isCutOff.Load() {
		return topology.Published{}
	}
	return topology.Published{Epoch: topology.Epoch{Number: 1}}
}

func (f *fixture) Publish(watermark int64) {
	f.storeMutex.Lock()
	defer f.storeMutex.Unlock()
	f.Cluster.Publish(watermark)
	f.clock.Store(max(f.clock.Load(), watermark))
}

func (f *fixture) advanceClock(duration time.Duration) time.Time {
	return time.UnixMilli(f.clock.Add(duration.Milliseconds()))
}

func (f *fixture) WaitEpoch(ctx context.Context, _ int64) (topology.Published, error) {
	f.Publish(f.Epoch().Watermark)
	return f.ReadEpoch(ctx)
}

func (f *fixture) WaitPublished(ctx context.Context, _ uint64) (topology.Published, error) {
	return f.ReadEpoch(ctx)
}

func (f *fixture) SyncDocuments(ctx context.Context) (topology.Published, error) {
	return f.WaitEpoch(ctx, 0)
}

func (f *fixture) PutDocument(_ context.Context, key string, value []byte) error {
	f.documents.Store(key, value)
	return nil
}

func (f *fixture) ReplaceDocument(ctx context.Context, key string, previous, value []byte) (isReplaced bool, err error) {
	if current, _ := f.GetDocument(key); !bytes.Equal(current, previous) {
		return false, nil
	}
	return true, f.PutDocument(ctx, key, value)
}

func (f *fixture) GetDocument(key string) ([]byte, <-chan struct{}) {
	value, _ := f.documents.LoadOrStore(key, []byte(nil))
	return value.([]byte), nil
}

// ApplyCommand implements StateTable.
func (f *fixture) ApplyCommand(_ context.Context, _ string, command []byte) (isConflict bool, err error) {
	result, err := f.table.ApplyCommand(command)
	return result != nil, err
}

// ReadPage implements StateTable.
func (f *fixture) ReadPage(_ context.Context, ruleID, afterKey string) (partition.AlertPage, error) {
	return f.table.ReadPage(ruleID, afterKey), nil
}

// CountLocalBytes implements StateTable.
func (f *fixture) CountLocalBytes() int64 { return 0 }

// GetDeletionCounts implements Appender.
func (f *fixture) GetDeletionCounts() ingest.DeletionCounts {
	return ingest.DeletionCounts{0: f.deletionCount.Load()}
}

// FenceWrites implements Appender.
func (f *fixture) FenceWrites(context.Context) error {
	f.deletionCount.Add(1)
	return nil
}

// Append implements Appender.
func (f *fixture) Append(_ context.Context, samples []ingest.Sample, options ingest.AppendOptions) error {
	f.storeMutex.Lock()
	defer f.storeMutex.Unlock()
	if options.DeletionCounts != nil && options.DeletionCounts[0] != f.deletionCount.Load() {
		return ingest.ErrOutdated
	}
	for _, sample := range samples {
		target := f.Stores[f.Cluster.Map.PartitionOfLabels(sample.Labels)]
		id, outcome := target.CreateSeries(serieskey.Append(nil, sample.Labels)), make([]store.Outcome, 1)
		if sample.Histogram != nil {
			outcome[0] = target.AppendHistogram(id, sample.Timestamp, sample.Histogram.Copy(), store.BypassLateness)
		} else {
			target.Append(sample.Timestamp, []store.SeriesID{id}, []float64{sample.Value}, outcome, store.BypassLateness)
		}
		f.outcomes[outcome[0]]++
	}
	return nil
}

// write saves a raw sample of one host.
func (f *fixture) write(metric, instance string, timestamp int64, value float64) {
	require.Equal(f.t, store.Saved, f.Cluster.Append(labels.FromStrings("__name__", metric, "instance", instance), timestamp, value))
}

// writeHosts saves a raw sample of each of the hosts 0 to hostCount-1.
func (f *fixture) writeHosts(metric string, hostCount int, timestamp int64, value float64) {
	for host := range hostCount {
		f.write(metric, strconv.Itoa(host), timestamp, value)
	}
}

type switchedSummaries struct {
	query.Summaries
	isUnavailable *atomic.Bool
}

func (s switchedSummaries) Read(ctx context.Context, epoch topology.Epoch, reads []summary.Read, options summary.ReadOptions) []summary.Result {
	results := s.Summaries.Read(ctx, epoch, reads, options)
	for i := 0; s.isUnavailable.Load() && i < len(results); i++ {
		results[i] = summary.Result{Err: summary.ErrIncomplete.Errorf("partition 3 has no replica")}
	}
	return results
}

// testNode is one process of a node. A new one starts with nothing in memory.
type testNode struct {
	*Service
	*fixture
	queries *query.Engine
}

func (f *fixture) startNode() *testNode { return f.startNodeWith(f.t.TempDir(), f.path) }

func (f *fixture) startNodeWith(directory string, patterns ...string) *testNode {
	config := f.NewConfig(0)
	service, err := New(Config{
		Patterns: patterns, AlertmanagerURLs: append([]string{f.alertmanagerURL}, f.otherAlertmanagerURLs...), Budget: f.budget,
		ExternalURL: "http://panedb.test", Directory: directory, MemoryLimit: f.memoryLimit,
		HasDeltas: f.hasDeltas.Load, ExternalLabels: f.externalLabels, Cluster: f, Producers: f, StateTable: f, Summaries: switchedSummaries{config.Summaries, &f.isUnavailable},
	})
	require.NoError(f.t, err)
	f.t.Cleanup(func() { require.NoError(f.t, service.Close()) })
	config.Summaries, config.Views, config.HasDeltas = service.GetCatalog(), service.GetViews(), f.hasDeltas.Load
	node := &testNode{Service: service, fixture: f, queries: query.NewEngine(config)}
	service.engine, service.appender, service.minFiringTime = node.queries, f, 0
	service.getClock = func() time.Time { return f.advanceClock(0) }
	service.getClusterTime = service.getClock
	service.tasks.Go(func() { service.runOutputWriter(service.ctx) })
	service.publishAtStart(f.t.Context())
	return node
}

func (f *fixture) getPublished() topology.Published {
	published, err := f.ReadEpoch(f.t.Context())
	require.NoError(f.t, err)
	return published
}

// advance publishes a watermark, evaluates the rules, and saves their output.
func (n *testNode) advance(watermark int64) {
	ctx := n.ctx
	n.Publish(watermark)
	// Rules that wait for each other's state need several epochs.
	sumEvaluationTimes := func() (sum int64) {
		for _, state := range *n.alertRules.Load() {
			sum += state.evaluatedAt
		}
		return sum
	}
	for previous := int64(-1); previous != sumEvaluationTimes() && ctx.Err() == nil; n.Publish(watermark) {
		previous = sumEvaluationTimes()
		n.evaluator.evaluateEpoch(ctx, n.getPublished())
		n.evaluator.backgroundRuns.Wait()
		for n.outputQueue.count.Load() > 0 && ctx.Err() == nil {
			n.evaluator.flushOutputs(ctx)
		}
	}
	n.probeRecordings(ctx, n.getPublished())
	n.storeFinalPoints(ctx, n.getPublished())
	n.Publish(watermark)
}

// dispatch returns what the dispatcher sends, except the node's own alert.
func (n *testNode) dispatch() (sent []postableAlert) {
	n.dispatchAlerts(n.getClock())
	n.waitForEmptyQueues()
	return n.takeReceived()
}

// waitForEmptyQueues waits for the first Alertmanager.
func (n *testNode) waitForEmptyQueues() { n.waitForSender(n.alertmanagerURL) }

func (n *testNode) getSender(url string) *sender {
	return n.getSenders()[strings.TrimSuffix(url, "/")+alertsPath]
}

func (n *testNode) waitForSender(url string) {
	for n.getSender(url).countQueued(n.listDispatchedRules()) > 0 && n.ctx.Err() == nil {
		time.Sleep(100 * time.Microsecond)
	}
}

// dispatchChanges is dispatch without the resends that are due, as describeSent prints it.
func (n *testNode) dispatchChanges() []string {
	for _, state := range *n.alertRules.Load() {
		state.resendAt = n.getClock().Add(resendInterval)
	}
	return describeSent(n.dispatch())
}

// describeSent prints each alert as its instance, and its start and end in panes after startTime.
func describeSent(alerts []postableAlert) (lines []string) {
	for _, alert := range alerts {
		line := fmt.Sprintf("%s from %d", alert.Labels.Get("instance"), (alert.StartsAt.UnixMilli()-startTime)/pane)
		if alert.EndsAt.Before(time.Now()) {
			line += fmt.Sprintf(" to %d", (alert.EndsAt.UnixMilli()-startTime)/pane)
		}
		lines = append(lines, line)
	}
	return lines
}

func (n *testNode) listAlerts() (alerts []Alert) {
	for _, state := range *n.alertRules.Load() {
		alerts = append(alerts, n.describeRule(state).Alerts...)
	}
	return alerts
}

func (n *testNode) describeRule(state *alertRule) Evaluation {
	memory := n.statusMemory.NewReservation()
	defer memory.Close()
	return state.describe(n.newExpander(n.t.Context()), memory, false, n.getClock(), "")
}

// getEvaluation returns what the API says about the rule with a name.
func (n *testNode) getEvaluation(name string) (evaluation Evaluation) {
	n.visitHealth(func(definition *rule, current health) {
		if definition.Name == name {
			evaluation = current.describe(n.getClock(), n.progress.describeStall(n.getClock()))
		}
	})
	return evaluation
}

// queryRange returns the printed result of a range query from startTime to the watermark.
func (n *testNode) queryRange(text string) string {
	result, err := n.queries.Range(n.t.Context(), query.Request{Query: text, Start: startTime, End: n.Epoch().Watermark, Step: pane})
	require.NoError(n.t, err)
	return querytest.ConvertResult(result).String()
}

// queryInstant returns the values at the watermark by label set.
func (n *testNode) queryInstant(text string) map[string]float64 {
	result, err := n.queries.Instant(n.t.Context(), query.Request{Query: text})
	require.NoError(n.t, err)
	values := map[string]float64{}
	for row, set := range result.Matrix.Labels {
		values[set.String()] = result.Matrix.Values[row]
	}
	return values
}
