// Package querylog tells which queries run, and which have cost the most.
//
// A node records the queries that it receives, with the work that all nodes did for
// them. Nothing is durable, and the memory is bounded whatever clients send.
package querylog

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"panedb/internal/errid"
	"panedb/internal/query"
	"panedb/internal/tenant"
	"panedb/internal/topology"
	"panedb/internal/work"
)

// ErrCanceled answers a query that an administrator has canceled.
var ErrCanceled = errid.Define("query-canceled", errid.Execution)

// DefaultSlowThreshold is the default of --slow-query-threshold.
const DefaultSlowThreshold = 5 * time.Second

const (
	// Totals cover the current period and the one before it.
	periodDuration = 5 * time.Minute
	// A period that reaches maxTotalCount texts drops the cheaper half.
	maxTotalCount = 4096
	maxTextBytes  = 2048

	maxLogLinesPerSecond = 10
	// minTracedDuration is the latency goal of a repeated query.
	minTracedDuration = 25 * time.Millisecond
)

// ActiveQuery is a running query.
type ActiveQuery struct {
	// Node and ID identify it to Service.Cancel.
	Node        topology.NodeID  `json:"node"`
	ID          uint32           `json:"id"`
	Query       string           `json:"query"`
	Client      string           `json:"client"`
	Seconds     float64          `json:"seconds"`
	CostSeconds float64          `json:"costSeconds"`
	Work        map[string]int64 `json:"work"`
}

// TracedQuery is a finished query that took minTracedDuration or longer.
type TracedQuery struct {
	Query   string    `json:"query"`
	End     time.Time `json:"end"`
	Seconds float64   `json:"seconds"`
	// StageSeconds omits printing, and the final operators that are not maintained.
	StageSeconds map[string]float64 `json:"stageSeconds"`
	Work         map[string]int64   `json:"work"`
}

// Total adds up the finished requests of one query text.
type Total struct {
	Query        string           `json:"query"`
	RequestCount int              `json:"requestCount"`
	FailureCount int              `json:"failureCount"`
	MaxSeconds   float64          `json:"maxSeconds"`
	CostSeconds  float64          `json:"costSeconds"`
	Work         map[string]int64 `json:"work"`
}

// total is a Total that takes no allocation to update.
type total struct {
	requestCount, failureCount int
	maxDuration                time.Duration
	counts                     work.Counts
}

// queryKey is a query of the tenants in a result of tenant.FormatList.
type queryKey struct{ tenants, text string }

// tracedEntry is a TracedQuery with its queryKey.tenants.
type tracedEntry struct {
	tenants string
	TracedQuery
}

// formatTenants returns the queryKey.tenants of ctx, which is empty for tenant.Anonymous.
func formatTenants(ctx context.Context) string {
	if tenant.FromContext(ctx) == tenant.Anonymous {
		return ""
	}
	return tenant.FormatList(tenant.ListFromContext(ctx))
}

type runningQuery struct {
	tenants      string
	text, client string
	start        time.Time
	meter        work.Meter
	trace        query.Trace
	cancel       context.CancelCauseFunc
}

// Log holds the queries of one node. It is safe for concurrent use.
type Log struct {
	slowThreshold time.Duration
	logger        *slog.Logger
	logLimiter    *rate.Limiter

	mutex                  sync.Mutex
	lastID                 uint32
	running                map[uint32]*runningQuery
	period                 time.Time
	totals, previousTotals map[queryKey]total
	// traced has at most maxListLength elements, the newest last.
	traced []tracedEntry
}

// NewLog returns a Log that writes a line for each query that takes slowThreshold
// or longer. With a slowThreshold of 0 it writes none.
func NewLog(slowThreshold time.Duration, logger *slog.Logger) *Log {
	return &Log{
		slowThreshold: slowThreshold, logger: logger, logLimiter: rate.NewLimiter(maxLogLinesPerSecond, maxLogLinesPerSecond),
		lastID:  rand.Uint32(), // An ID from before a restart must not name another query.
		running: map[uint32]*runningQuery{},
	}
}

// Run calls execute with a context that counts the work of the query, and that ends
// if the query is canceled.
func (l *Log) Run(ctx context.Context, text, client string, execute func(context.Context) error) (err error) {
	running := &runningQuery{tenants: formatTenants(ctx), text: text, client: client, start: time.Now()}
	if len(text) > maxTextBytes {
		running.text = strings.ToValidUTF8(text[:maxTextBytes], "") + "…"
	}
	ctx, running.cancel = context.WithCancelCause(query.WithTrace(work.WithMeter(ctx, &running.meter), &running.trace))
	l.mutex.Lock()
	l.lastID++
	id := l.lastID
	l.running[id] = running
	l.mutex.Unlock()
	defer func() { l.finishQuery(id, running, err) }()

	err = execute(ctx)
	if cause := context.Cause(ctx); err != nil && errors.Is(cause, ErrCanceled) {
		return cause
	}
	return err
}

func (l *Log) finishQuery(id uint32, running *runningQuery, err error) {
	running.cancel(nil)
	duration, counts := time.Since(running.start), running.meter.GetCounts()
	if l.slowThreshold > 0 && duration >= l.slowThreshold && l.logLimiter.Allow() {
		l.logger.Warn("Slow query", "query", running.text, "client", running.client, "duration", duration, "cost", counts.GetCost(), "work", counts.ToMap(),
			"stages", running.trace.GetSeconds(), "err", err, "tenant", cmp.Or(running.tenants, tenant.Anonymous.String()))
	}

	l.mutex.Lock()
	defer l.mutex.Unlock()
	delete(l.running, id)
	if duration >= minTracedDuration {
		added := TracedQuery{strings.Clone(running.text), time.Now(), duration.Seconds(), running.trace.GetSeconds(), counts.ToMap()}
		l.traced = append(l.traced[max(len(l.traced)+1-maxListLength, 0):], tracedEntry{running.tenants, added})
	}
	l.advancePeriod()
	sum, found := l.totals[queryKey{running.tenants, running.text}]
	if !found {
		l.trimTotals()
	}
	sum.requestCount++
	if err != nil {
		sum.failureCount++
	}
	sum.maxDuration = max(sum.maxDuration, duration)
	sum.counts.Add(counts)
	l.totals[queryKey{running.tenants, strings.Clone(running.text)}] = sum // The text is a part of the whole form.
}

// advancePeriod requires the mutex.
func (l *Log) advancePeriod() {
	period := time.Now().Truncate(periodDuration)
	switch period.Sub(l.period) {
	case 0:
	case periodDuration:
		l.period, l.previousTotals, l.totals = period, l.totals, map[queryKey]total{}
	default:
		l.period, l.previousTotals, l.totals = period, nil, map[queryKey]total{}
	}
}

// trimTotals requires the mutex.
func (l *Log) trimTotals() {
	if len(l.totals) < maxTotalCount {
		return
	}
	keys := slices.SortedFunc(maps.Keys(l.totals), func(a, b queryKey) int {
		return cmp.Compare(l.totals[a].counts.GetCost(), l.totals[b].counts.GetCost())
	})
	for _, key := range keys[:len(keys)/2] {
		delete(l.totals, key)
	}
}

// cancelQuery reports whether the query was running.
func (l *Log) cancelQuery(id uint32) bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	running, found := l.running[id]
	if found {
		running.cancel(ErrCanceled.Errorf("an administrator canceled the query"))
	}
	return found
}

// buildReport lists the queries with that queryKey.tenants.
func (l *Log) buildReport(node topology.NodeID, tenants string) Report {
	var report Report
	l.mutex.Lock()
	l.advancePeriod()
	for id, running := range l.running {
		if running.tenants != tenants {
			continue
		}
		counts := running.meter.GetCounts()
		report.Active = append(report.Active, ActiveQuery{
			node, id, running.text, running.client, time.Since(running.start).Seconds(), counts.GetCost().Seconds(), counts.ToMap(),
		})
	}
	for _, entry := range l.traced {
		if entry.tenants == tenants {
			report.Slow = append(report.Slow, entry.TracedQuery)
		}
	}
	periods := []map[queryKey]total{maps.Clone(l.totals), l.previousTotals}
	l.mutex.Unlock()
	for _, totals := range periods {
		for key, sum := range totals {
			if key.tenants != tenants {
				continue
			}
			report.Top = append(report.Top, Total{
				key.text, sum.requestCount, sum.failureCount, sum.maxDuration.Seconds(), sum.counts.GetCost().Seconds(), sum.counts.ToMap(),
			})
		}
	}
	return mergeReports([]Report{report})
}
