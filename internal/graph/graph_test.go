package graph_test

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"panedb/internal/changelist"
	"panedb/internal/graph"
	"panedb/internal/longtest"
	"panedb/internal/matrix"
	"panedb/internal/query"
	"panedb/internal/query/querytest"
	"panedb/internal/tenant"
)

const joinQuery = `sum by (node) (usage * on (namespace, pod) group_left (node) topk by (namespace, pod) (1, max by (namespace, pod, node) (+info)))`

var queries = []string{
	joinQuery,
	`sum(+usage)`, `avg by (namespace) (+usage)`, `count without (pod) (+usage)`, `group by (node) (+info)`,
	`min by (namespace) (+usage)`, `max(+usage)`, `quantile by (namespace) (0.9, usage)`, `quantile(0.2, usage)`, `quantile(1, usage)`, `quantile(0, usage)`,
	`topk(5, sum by (pod) (+usage))`, `bottomk(3, +usage)`, `topk by (namespace) (2, +quota)`, `sort_desc(topk(200, +usage) * 2)`,
	`sum by (pod) (+usage) / sum by (pod) (+quota) > 6`,
	`topk(3, usage / on (namespace) group_left max by (namespace) (+quota))`,
	`sum by (node) (info < on (pod) group_right (node) usage)`,
	`count by (__name__) (+usage > +quota)`, `sum(+usage >= bool +quota)`,
	`sum(usage and on (namespace) (+quota > 3))`, `sum(usage unless on (pod) info)`, `count by (__name__) (+usage > 4 or quota)`,
	`sum(+usage > 7.99) or vector(0)`,
	`sum by (digit) (label_replace(+usage, "digit", "$1", "pod", ".*(.)"))`, `count(label_replace(+info, "node", "", "", ""))`,
	`max(time() - clamp_max(-(+usage), scalar(count(+info)) - 1000))`,
	`histogram_quantile(0.9, sum by (le, namespace) (+buckets))`, `topk(3, histogram_quantile(0.5, buckets))`,
	`topk(3, avg_over_time((+usage)[3m:30s]))`, `sum(last_over_time((+usage)[30s:30s]))`, `max(deriv((+usage)[70s:45s] offset 1m))`,
	`sum(sum_over_time((+usage)[1m:15s]))`, `stddev(max by (namespace) (+usage))`, `max(count_over_time((+usage)[15s:1m]))`,
	`scalar(+usage > 7.99)`,
	`sum by (pod) (usage and on (container) label_replace(vector(1), "container", "1", "", ""))`,
	`label_replace(label_replace(+usage, "__match__", "1", "pod", "pod-..+") unless on (__match__) label_replace(vector(1), "__match__", "1", "", ""), "__match__", "", "", "")`,
	`usage * on (pod) group_left (node) info`, `info * on (pod) max by (pod) (+usage)`, `info > on (pod) group_left (node) min by (pod) (+usage)`,
	`sum by (pod) (usage * on (pod) group_left (node) info and on (node) label_replace(vector(1), "node", "spare", "", ""))`,
	// These fail at some steps, or at all.
	`label_replace(label_replace(+usage > 7.5, "__name__", "n$1", "container", "(.)"), "container", "", "", "") * on (pod) group_left info`,
	`count((+usage > 7.5) > on (pod) group_left (container) info)`, `sum(info * on (pod) (+usage > 7.97))`, `sum(label_replace(+usage, "container", "", "", ""))`,
}

func isSameBits(a, b float64) bool { return math.Float64bits(a) == math.Float64bits(b) }

// checkAnswer may be called on any goroutine.
func checkAnswer(t *testing.T, request query.Request, reference *query.Engine, engines ...*query.Engine) {
	expected, expectedErr := querytest.Run(t.Context(), reference, request)
	for _, engine := range engines {
		actual, err := querytest.Run(t.Context(), engine, request)
		if !assert.Equal(t, fmt.Sprint(expectedErr), fmt.Sprint(err), request) || err != nil {
			continue
		}
		isEqual := slices.EqualFunc(expected.Matrix.Labels, actual.Matrix.Labels, labels.Equal) && slices.EqualFunc(expected.Matrix.Values, actual.Matrix.Values, isSameBits)
		assert.True(t, isEqual && expected.Matrix.Steps == actual.Matrix.Steps, "%+v", request)
		assert.Equal(t, expected.Infos, actual.Infos, request)
	}
}

// TestRandomHistory compares maintained answers with the ordinary evaluator's, through
// churn, late samples, changes of settled steps, skipped refreshes and evictions.
func TestRandomHistory(t *testing.T) {
	longtest.Skip(t)
	for seed := range uint64(2) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			const paneCount, smallLimit = 124, 2 << 20
			random := rand.New(rand.NewPCG(seed, 1))
			f := newFleet(random, []int{700, 300}[seed%2], paneCount)
			reference, ample, limited := f.newEngine(0, 0), f.newEngine(math.MaxInt64, 0), f.newEngine(smallLimit, 0)
			f.publishEpoch(90, 0, 1)
			for f.epoch.Watermark < (paneCount-4)*pane && !t.Failed() {
				maxAge := 40
				if random.IntN(15) == 0 {
					maxAge, f.changes = 80, f.changes.Add(changelist.NewUnknownChange(f.epoch.Number+1))
				}
				f.publishEpoch([]int{0, 1, 1, 3}[random.IntN(4)], []int{0, 5, 40, 40, 1000}[random.IntN(5)], maxAge)
				ample.Advance(t.Context(), f.epoch)
				limited.Advance(t.Context(), f.epoch)
				require.LessOrEqual(t, limited.GetGraphSize().Bytes, int64(smallLimit))
				var group sync.WaitGroup
				for _, text := range queries {
					request := f.newRequest(text, 60, []int64{0, 0, pane, pane, 4 * pane}[random.IntN(5)])
					if request.Step == 0 && random.IntN(2) == 0 {
						request.Time = new(f.epoch.Watermark - random.Int64N(60_000))
					}
					group.Go(func() { checkAnswer(t, request, reference, ample, limited) })
				}
				group.Wait()
			}
			require.Zero(t, reference.GetGraphSize())
			require.Greater(t, ample.GetGraphSize().AnswerCount, len(queries))
			require.Positive(t, limited.GetGraphSize().AnswerCount)
		})
	}
}

func refreshPanel(t testing.TB, f *fleet, engine *query.Engine, text string, paneCount int64) {
	_, err := engine.Range(t.Context(), f.newRequest(text, paneCount, pane))
	require.NoError(t, err)
}

func TestRefreshReadsOnlyChanges(t *testing.T) {
	f := newFleet(rand.New(rand.NewPCG(1, 2)), 2000, 120)
	engine := f.newEngine(math.MaxInt64, 0)
	f.publishEpoch(100, 0, 1)
	refreshPanel(t, f, engine, joinQuery, 80)
	refreshPanel(t, f, engine, joinQuery, 80)
	for range 3 {
		const changeCount, tailLength = 3, 44
		f.publishEpoch(1, changeCount, 40)
		f.readPointCount.Store(0)
		engine.Advance(t.Context(), f.epoch)
		require.InDelta(t, len(f.metrics["usage"])+len(f.metrics["info"]), f.readPointCount.Swap(0), changeCount*tailLength)
		refreshPanel(t, f, engine, joinQuery, 80)
		require.Zero(t, f.readPointCount.Load(), "Advance has prepared the answer")

		f.publishEpoch(0, changeCount, 40)
		refreshPanel(t, f, engine, joinQuery, 80)
		require.LessOrEqual(t, f.readPointCount.Load(), int64(changeCount*tailLength))
	}
}

func TestRangeOverTheMemoryLimitIsMaintainedInSlices(t *testing.T) {
	f := newFleet(rand.New(rand.NewPCG(1, 6)), 2000, 260)
	reference := f.newEngine(0, 0)
	f.limits.MaxMemoryBytes = 5 << 20 // The inputs have 8 MB.
	maintaining, rebuilding := f.newEngine(math.MaxInt64, 0), f.newEngine(0, 0)
	f.publishEpoch(250, 0, 1)
	for range 2 {
		checkAnswer(t, f.newRequest(joinQuery, 240, pane), reference, maintaining, rebuilding)
		f.publishEpoch(1, 3, 40)
	}
	f.readPointCount.Store(0)
	refreshPanel(t, f, maintaining, joinQuery, 240)
	require.Less(t, f.readPointCount.Load(), int64(10_000))
	checkAnswer(t, f.newRequest(joinQuery, 240, pane), reference, maintaining)
}

func TestRowsOfOneNewStepCannotExceedTheMemoryLimit(t *testing.T) {
	const paneCount, text = 260, `sum by (pod) (+usage)`
	f := newFleet(rand.New(rand.NewPCG(1, 9)), 500, paneCount)
	for pod := range 10_000 {
		added := &series{labels: labels.FromStrings("__name__", "usage", "pod", fmt.Sprintf("sudden-%05d", pod)), points: slices.Repeat([]float64{matrix.Absent}, paneCount)}
		added.points[251], added.number = 1, int32(len(f.metrics["usage"]))
		f.metrics["usage"] = append(f.metrics["usage"], added)
	}
	f.limits.MaxMemoryBytes = 16 << 20 // The last result would have 20 MB.
	engine := f.newEngine(math.MaxInt64, 0)
	f.publishEpoch(250, 0, 1)
	refreshPanel(t, f, engine, text, 240)
	refreshPanel(t, f, engine, text, 240)
	require.Equal(t, 1, engine.GetGraphSize().AnswerCount)
	f.publishEpoch(2, 0, 1)
	_, err := engine.Range(t.Context(), f.newRequest(text, 240, pane))
	require.ErrorIs(t, err, query.ErrMemoryLimit)
	require.Less(t, engine.GetGraphSize().Bytes, f.limits.MaxMemoryBytes)
}

func TestAnswersShareNodesAndExpire(t *testing.T) {
	f := newFleet(rand.New(rand.NewPCG(1, 3)), 500, 120)
	engine, expensive := f.newEngine(math.MaxInt64, 1e-12), f.newEngine(math.MaxInt64, 1)
	f.publishEpoch(50, 0, 1)
	for range 2 {
		for _, text := range []string{`topk(3, sum by (pod) (+usage))`, `max(sum(+usage) by (pod))`} {
			refreshPanel(t, f, engine, text, 20)
			refreshPanel(t, f, expensive, text, 20)
		}
		f.publishEpoch(1, 0, 1)
	}
	engine.Advance(t.Context(), f.epoch)
	expensive.Advance(t.Context(), f.epoch)
	size := engine.GetGraphSize()
	require.Equal(t, graph.Size{AnswerCount: 2, NodeCount: 4, Bytes: size.Bytes}, size)
	require.Zero(t, expensive.GetGraphSize())

	f.publishEpoch(10, 0, 1)
	engine.Advance(t.Context(), f.epoch)
	require.Zero(t, engine.GetGraphSize())
}

func TestNodesReturnWhenMemoryIsCheaper(t *testing.T) {
	f := newFleet(rand.New(rand.NewPCG(1, 8)), 500, 140)
	prices := &placement{f, math.MaxInt64, 1e-7}
	engine := query.NewEngine(query.Config{Tenant: tenant.Anonymous, Epochs: f, Summaries: prices, Now: func() time.Time { return time.UnixMilli(f.epoch.Watermark) }})
	f.publishEpoch(100, 0, 1)
	for _, expectedNodeCount := range []int{0, 2} {
		for range 12 {
			checkAnswer(t, f.newRequest(`sum(+usage)`, 80, pane), f.newEngine(0, 0), engine)
			f.publishEpoch(1, 2, 40)
			engine.Advance(t.Context(), f.epoch)
		}
		size := engine.GetGraphSize()
		require.Equal(t, graph.Size{AnswerCount: 1, NodeCount: expectedNodeCount, Bytes: size.Bytes}, size)
		prices.coresPerByte = 1e-12
	}
}

func TestEndedRowsLeaveMemory(t *testing.T) {
	f := newFleet(rand.New(rand.NewPCG(1, 4)), 1500, 140)
	for _, members := range f.metrics {
		for _, member := range members {
			if len(member.labels.Get("pod")) > len("pod-99") {
				matrix.FillAbsent(member.points[75:])
			}
		}
	}
	reference, engine := f.newEngine(0, 0), f.newEngine(math.MaxInt64, 0)
	var peakBytes int64
	for f.publishEpoch(70, 0, 1); f.epoch.Watermark < 135*pane; f.publishEpoch(3, 2, 40) {
		engine.Advance(t.Context(), f.epoch)
		checkAnswer(t, f.newRequest(joinQuery, 60, pane), reference, engine)
		peakBytes = max(peakBytes, engine.GetGraphSize().Bytes)
	}
	require.Less(t, engine.GetGraphSize().Bytes, peakBytes/6)
}
