package graph_test

import (
	"context"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"github.com/prometheus/prometheus/model/labels"

	"panedb/internal/changelist"
	"panedb/internal/compiler"
	"panedb/internal/matrix"
	"panedb/internal/query"
	"panedb/internal/summary"
	"panedb/internal/tenant"
	"panedb/internal/topology"
)

const pane = topology.PaneWidth

// fleet is a source of epochs and summaries whose points the test sets directly. Each
// summary must be the bare name of a metric: queries write "+name" to prevent push-down.
type fleet struct {
	query.Summaries // Its other methods are never called.
	random          *rand.Rand
	epoch           topology.Epoch
	limits          query.Limits
	changes         changelist.List
	// metrics holds the series of each name, in label order.
	metrics        map[string][]*series
	readPointCount atomic.Int64
	// readsAllowed, unless it is nil, blocks reads until it is closed.
	readsAllowed chan struct{}
}

type series struct {
	labels labels.Labels
	// points is indexed by pane.
	points       []float64
	changedEpoch uint64
	number       int32
}

func (s *series) hasPoint(steps matrix.Steps) bool {
	for step := range steps.Count {
		if !matrix.IsAbsent(s.points[steps.Time(step)/pane]) {
			return true
		}
	}
	return false
}

// newFleet returns podCount pods, of which a third start and a third end within paneCount panes.
func newFleet(random *rand.Rand, podCount, paneCount int) *fleet {
	f := &fleet{random: random, metrics: map[string][]*series{}}
	for pod := range podCount {
		from, to := max(random.IntN(3*paneCount)-2*paneCount, 0), min(random.IntN(3*paneCount), paneCount)
		addSeries := func(name string, from, to int, getPoint func() float64, pairs ...string) {
			pairs = append(pairs, "__name__", name, "pod", fmt.Sprint("pod-", pod), "namespace", fmt.Sprint("namespace-", int(math.Log2(float64(pod+1)))))
			added := &series{labels: labels.FromStrings(pairs...), points: slices.Repeat([]float64{matrix.Absent}, paneCount)}
			for index := from; index < to; index++ {
				added.points[index] = getPoint()
			}
			added.number = int32(len(f.metrics[name]))
			f.metrics[name] = append(f.metrics[name], added)
		}
		for container := range 1 + pod%2 {
			addSeries("usage", from, to, f.generatePoint, "container", fmt.Sprint(container))
			addSeries("quota", from, to, func() float64 { return float64(pod % 5) }, "container", fmt.Sprint(container))
		}
		moved := min(from+random.IntN(8*paneCount), to)
		addSeries("info", from, moved, func() float64 { return 1 }, "node", fmt.Sprint("node-", pod%(7+podCount/30)))
		addSeries("info", moved, to, func() float64 { return 1 }, "node", "spare")
		for index, bound := range []string{"1", "1.0", "2", "+Inf"} {
			if pod%8 == 0 {
				addSeries("buckets", from, to, func() float64 { return float64(2*index) + 1.01*random.Float64() }, "le", bound)
			}
		}
	}
	for _, members := range f.metrics {
		slices.SortFunc(members, func(a, b *series) int { return labels.Compare(a.labels, b.labels) })
	}
	return f
}

func (f *fleet) generatePoint() float64 {
	if special := []float64{math.NaN(), math.Inf(1), math.Copysign(0, -1), 1e100}; f.random.IntN(3000) == 0 {
		return special[f.random.IntN(len(special))]
	}
	return max(10*f.random.Float64()-2, 0)
}

// publishEpoch closes paneCount panes, and changes changeCount series within maxAge panes.
func (f *fleet) publishEpoch(paneCount, changeCount, maxAge int) {
	newest := int(f.epoch.Watermark / pane)
	f.epoch = topology.Epoch{Number: f.epoch.Number + 1, Watermark: f.epoch.Watermark + int64(paneCount)*pane}
	for range changeCount {
		name := []string{"usage", "usage", "usage", "quota", "info", "buckets"}[f.random.IntN(6)]
		changed := f.metrics[name][f.random.IntN(len(f.metrics[name]))]
		changed.changedEpoch = f.epoch.Number
		from, isRemoved := max(newest-f.random.IntN(maxAge), 0), name == "info" || f.random.IntN(4) == 0
		for index := from; index <= min(from+20, newest); index++ {
			changed.points[index] = f.generatePoint()
			if isRemoved {
				changed.points[index] = matrix.Absent
			}
		}
	}
}

func (f *fleet) readPoints(read summary.Read, steps matrix.Steps, isSelected func(*series) bool) *matrix.Matrix {
	selected := slices.DeleteFunc(slices.Clone(f.metrics[read.Summary.Local]), func(member *series) bool { return steps.Count == 0 || !isSelected(member) })
	if read.Output.IsUnordered {
		slices.Reverse(selected)
	}
	result := matrix.New(steps, make([]labels.Labels, len(selected)))
	result.Numbering = f.epoch.Number / 4 % 7 // With 0, the rows have only labels.
	for row, member := range selected {
		result.Numbers = append(result.Numbers, member.number^int32(result.Numbering))
		result.Labels[row] = member.labels
		for step := range steps.Count {
			result.Values[row*steps.Count+step] = member.points[steps.Time(step)/pane]
		}
	}
	return result
}

func (f *fleet) Read(_ context.Context, _ topology.Epoch, reads []summary.Read, _ summary.ReadOptions) (results []summary.Result) {
	if f.readsAllowed != nil {
		<-f.readsAllowed
	}
	for _, read := range reads {
		name, steps := read.Summary.Local, read.Steps
		results = append(results, summary.Result{
			Matrix:   f.readPoints(read, steps.Slice(read.Held.Count, steps.Count), func(member *series) bool { return member.hasPoint(steps.Slice(read.Held.Count, steps.Count)) }),
			Changed:  f.readPoints(read, steps.Slice(0, read.Held.Count), func(member *series) bool { return member.changedEpoch > read.Held.Epoch }),
			Validity: summary.Validity{IsKnown: true, Changes: f.changes},
		})
		f.readPointCount.Add(int64(len(f.metrics[name])*(steps.Count-read.Held.Count) + len(results[len(results)-1].Changed.Values)))
	}
	return results
}

func (f *fleet) GuessEpoch() topology.Published { return topology.Published{Epoch: f.epoch} }

func (f *fleet) ReadEpoch(context.Context) (topology.Published, error) {
	return topology.Published{Epoch: f.epoch}, nil
}

func (f *fleet) WaitEpoch(ctx context.Context, _ int64) (topology.Published, error) {
	return f.ReadEpoch(ctx)
}

// placement gives one engine a memory limit and a price.
type placement struct {
	*fleet
	limit        int64
	coresPerByte float64
}

func (placement) LocateTiles(compiler.Summary) summary.TileLocation { return summary.TileLocation{} }

func (p placement) ShareMemory(int64) (int64, float64) { return p.limit, p.coresPerByte }

func (f *fleet) newEngine(limit int64, coresPerByte float64) *query.Engine {
	return query.NewEngine(query.Config{
		Tenant: tenant.Anonymous, Epochs: f, Limits: f.limits, Summaries: placement{f, limit, coresPerByte}, Forwarder: localForwarder{},
		Now: func() time.Time { return time.UnixMilli(f.epoch.Watermark) },
	})
}

// newRequest returns an instant query if step is 0.
func (f *fleet) newRequest(text string, paneCount, step int64) query.Request {
	end := f.epoch.Watermark - f.epoch.Watermark%max(step, 1)
	return query.Request{Query: text, Start: end - paneCount*pane, End: end, Step: step}
}
