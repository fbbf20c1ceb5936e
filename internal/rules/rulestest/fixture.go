package rulestest

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"panedb/internal/budget"
	"panedb/internal/compiler"
	"panedb/internal/errid"
	"panedb/internal/ingest"
	"panedb/internal/partition"
	"panedb/internal/query"
	"panedb/internal/query/querytest"
	"panedb/internal/rules/notifier"
	"panedb/internal/rules/ruleeval"
	"panedb/internal/store"
	"panedb/internal/summary"
	"panedb/internal/tenant"
	"panedb/internal/tenant/tenanttest"
	"panedb/internal/topology"
)

const (
	Pane      = topology.PaneWidth
	StartTime = int64(1_700_000_040_000) // a multiple of one minute
)

// Fixture is real stores and a real read path, for the tenant of tenanttest.GetTenant. The test publishes the epochs and
// runs the loops of each Service itself, so everything is deterministic.
type Fixture struct {
	*querytest.Cluster
	T         testing.TB
	Path      string
	Documents sync.Map
	Table     partition.AlertTable
	// IsUnavailable makes every summary read fail.
	IsUnavailable  atomic.Bool
	MemoryLimit    int64
	ExternalLabels map[string]string
	// IsCutOff makes the nodes lose contact with the coordinator.
	IsCutOff atomic.Bool
	// Clock is the time of the nodes in Unix milliseconds. It follows the watermark.
	Clock atomic.Int64

	// storeMutex guards the stores' writes and outcomes.
	storeMutex sync.Mutex
	Outcomes   map[store.Outcome]int
	// DeletionCount counts the write fences and the deletions that match a series, in all partitions together.
	DeletionCount atomic.Uint64
	// DownPartitions miss the commands of StoreDeleter, and refuse SendSample.
	DownPartitions map[topology.PartitionID]bool
	// trackers holds the selection.Tracker of each store.
	trackers sync.Map

	*Receiver
	// OtherAlertmanagerURLs follow that of receiver in the nodes' configuration.
	OtherAlertmanagerURLs []string
	MemoryBudget          *budget.Budget
}

// Receiver is an Alertmanager.
type Receiver struct {
	AlertmanagerURL string
	Received        chan notifier.PostableAlert
	// GetStatus, if set, decides on a request by its body. Only status 200 accepts the alerts.
	GetStatus atomic.Pointer[func(body []byte) int]
}

func NewReceiver(t testing.TB) *Receiver {
	created := &Receiver{Received: make(chan notifier.PostableAlert, 20_000)}
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.Method != http.MethodPost { // It lists no alerts, and has no status.
			w.WriteHeader(http.StatusMethodNotAllowed)
			return
		}
		body, err := io.ReadAll(r.Body)
		if err != nil {
			return // The sender has stopped.
		}
		if getStatus := created.GetStatus.Load(); getStatus != nil {
			if status := (*getStatus)(body); status != http.StatusOK {
				w.WriteHeader(status)
				return
			}
		}
		var alerts []notifier.PostableAlert
		assert.NoError(t, json.Unmarshal(body, &alerts))
		for _, alert := range alerts {
			created.Received <- alert
		}
	}))
	t.Cleanup(server.Close)
	created.AlertmanagerURL = server.URL
	return created
}

func (r *Receiver) SetStatus(status int) {
	r.GetStatus.Store(new(func([]byte) int { return status }))
}

// TakeReceived returns the accepted alerts, except the node's own, by labels and then in order of arrival.
func (r *Receiver) TakeReceived() (sent []notifier.PostableAlert) {
	for len(r.Received) > 0 {
		if alert := <-r.Received; alert.Labels.Get("alertname") != ruleeval.IncompleteAlertName {
			sent = append(sent, alert)
		}
	}
	slices.SortStableFunc(sent, func(a, b notifier.PostableAlert) int { return labels.Compare(a.Labels, b.Labels) })
	return sent
}

func NewFixture(t testing.TB, ruleFile string) *Fixture {
	f := &Fixture{
		Cluster:     querytest.NewCluster(t, querytest.Options{NodeCount: 1, PartitionCount: 4}),
		MemoryLimit: 4 << 30,
		T:           t, Path: filepath.Join(t.TempDir(), "rules.yaml"), Outcomes: map[store.Outcome]int{}, Receiver: NewReceiver(t),
	}
	f.Tenant = tenanttest.GetTenant()
	f.WriteRules(ruleFile)
	f.Clock.Store(StartTime)
	return f
}

// DeleteSeries deletes all samples so far of the series that match any of selectors.
func (f *Fixture) DeleteSeries(selectors ...string) {
	matcherSets, err := compiler.Parser().ParseMetricSelectors(selectors)
	require.NoError(f.T, err)
	f.storeMutex.Lock()
	defer f.storeMutex.Unlock()
	for _, target := range f.Stores {
		if target.DeleteSeries(f.Tenant.QualifyMatchers(matcherSets), 0, f.Epoch().Watermark) {
			f.DeletionCount.Add(1)
		}
	}
}

func (f *Fixture) WriteRules(content string) {
	require.NoError(f.T, os.WriteFile(f.Path, []byte(content), 0o600))
}

func (f *Fixture) LocalNode() topology.NodeID { return 1 }

func (f *Fixture) Map() *topology.Map { return f.Cluster.Map }

func (f *Fixture) Leader(topology.PartitionID) topology.NodeID { return 1 }

func (f *Fixture) GuessEpoch() topology.Published {
	if f.IsCutOff.Load() {
		return topology.Published{}
	}
	return topology.Published{Epoch: topology.Epoch{Number: 1}}
}

func (f *Fixture) Publish(watermark int64) {
	f.storeMutex.Lock()
	defer f.storeMutex.Unlock()
	f.Cluster.Publish(watermark)
	f.Clock.Store(max(f.Clock.Load(), watermark))
}

func (f *Fixture) AdvanceClock(duration time.Duration) time.Time {
	return time.UnixMilli(f.Clock.Add(duration.Milliseconds()))
}

func (f *Fixture) WaitEpoch(ctx context.Context, _ int64) (topology.Published, error) {
	f.Publish(f.Epoch().Watermark)
	return f.ReadEpoch(ctx)
}

func (f *Fixture) WaitPublished(ctx context.Context, _ uint64) (topology.Published, error) {
	return f.ReadEpoch(ctx)
}

func (f *Fixture) SyncDocuments(ctx context.Context) (topology.Published, error) {
	return f.WaitEpoch(ctx, 0)
}

func (f *Fixture) PutDocument(_ context.Context, key string, value []byte) error {
	f.Documents.Store(key, value)
	return nil
}

func (f *Fixture) ReplaceDocument(ctx context.Context, key string, previous, value []byte) (isReplaced bool, err error) {
	if current, _ := f.GetDocument(key); !bytes.Equal(current, previous) {
		return false, nil
	}
	return true, f.PutDocument(ctx, key, value)
}

func (f *Fixture) GetDocument(key string) ([]byte, <-chan struct{}) {
	value, _ := f.Documents.LoadOrStore(key, []byte(nil))
	return value.([]byte), nil
}

// ApplyCommand implements StateTable.
func (f *Fixture) ApplyCommand(_ context.Context, _ string, command []byte) (isConflict bool, err error) {
	result, err := f.Table.ApplyCommand(command)
	return result != nil, err
}

// ReadPage implements StateTable.
func (f *Fixture) ReadPage(_ context.Context, ruleID, afterKey string) (partition.AlertPage, error) {
	return f.Table.ReadPage(ruleID, afterKey), nil
}

// CountLocalBytes implements StateTable.
func (f *Fixture) CountLocalBytes() int64 { return 0 }

// GetDeletionCounts implements Appender.
func (f *Fixture) GetDeletionCounts() ingest.DeletionCounts {
	return ingest.DeletionCounts{0: f.DeletionCount.Load()}
}

// FenceWrites implements Appender.
func (f *Fixture) FenceWrites(context.Context) error {
	f.DeletionCount.Add(1)
	return nil
}

// Append implements Appender.
func (f *Fixture) Append(ctx context.Context, samples []ingest.Sample, options ingest.AppendOptions) error {
	f.storeMutex.Lock()
	defer f.storeMutex.Unlock()
	if options.DeletionCounts != nil && options.DeletionCounts[0] != f.DeletionCount.Load() {
		return ingest.ErrOutdated
	}
	var refusal error
	for _, sample := range samples {
		target, id := f.CreateSeries(cmp.Or(tenant.FromContext(ctx), f.Tenant), sample.Labels)
		outcome := make([]store.Outcome, 1)
		if sample.Histogram != nil {
			outcome[0] = target.AppendHistogram(id, sample.Timestamp, sample.Histogram.Copy(), store.BypassLateness)
		} else {
			target.Append(sample.Timestamp, []store.SeriesID{id}, []float64{sample.Value}, outcome, store.BypassLateness)
		}
		if f.Outcomes[outcome[0]]++; outcome[0] == store.Conflict {
			refusal = errid.ID("sample-conflict").Errorf("another value of %s is saved at %d", sample.Labels, sample.Timestamp)
		}
	}
	return refusal
}

// Write saves a raw sample of one host.
func (f *Fixture) Write(metric, instance string, timestamp int64, value float64) {
	require.Equal(f.T, store.Saved, f.Cluster.Append(labels.FromStrings("__name__", metric, "instance", instance), timestamp, value))
}

// WriteHosts saves a raw sample of each of the hosts 0 to hostCount-1.
func (f *Fixture) WriteHosts(metric string, hostCount int, timestamp int64, value float64) {
	for host := range hostCount {
		f.Write(metric, strconv.Itoa(host), timestamp, value)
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

func (f *Fixture) GetPublished() topology.Published {
	published, err := f.ReadEpoch(f.T.Context())
	require.NoError(f.T, err)
	return published
}
