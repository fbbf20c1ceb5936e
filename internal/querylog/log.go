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

type runningQuery struct {
	text, client string
	start        time.Time
	meter        work.Meter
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
	totals, previousTotals map[string]total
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
	query := &runningQuery{text: text, client: client, start: time.Now()}
	if len(text) > maxTextBytes {
		query.text = strings.ToValidUTF8(text[:maxTextBytes], "") + "…"
	}
	ctx, query.cancel = context.WithCancelCause(work.WithMeter(ctx, &query.meter))
	l.mutex.Lock()
	l.lastID++
	id := l.lastID
	l.running[id] = query
	l.mutex.Unlock()
	defer func() { l.finishQuery(id, query, err) }()

	err = execute(ctx)
	if cause := context.Cause(ctx); err != nil && errors.Is(cause, ErrCanceled) {
		return cause
	}
	return err
}

func (l *Log) finishQuery(id uint32, query *runningQuery, err error) {
	query.cancel(nil)
	duration, counts := time.Since(query.start), query.meter.GetCounts()
	if l.slowThreshold > 0 && duration >= l.slowThreshold && l.logLimiter.Allow() {
		l.logger.Warn("Slow query", "query", query.text, "client", query.client, "duration", duration, "cost", counts.GetCost(), "work", counts.ToMap(), "err", err)
	}

	l.mutex.Lock()
	defer l.mutex.Unlock()
	delete(l.running, id)
	l.advancePeriod()
	sum, found := l.totals[query.text]
	if !found {
		l.trimTotals()
	}
	sum.requestCount++
	if err != nil {
		sum.failureCount++
	}
	sum.maxDuration = max(sum.maxDuration, duration)
	sum.counts.Add(counts)
	l.totals[strings.Clone(query.text)] = sum // The text is a part of the whole form.
}

// advancePeriod requires the mutex.
func (l *Log) advancePeriod() {
	period := time.Now().Truncate(periodDuration)
	switch period.Sub(l.period) {
	case 0:
	case periodDuration:
		l.period, l.previousTotals, l.totals = period, l.totals, map[string]total{}
	default:
		l.period, l.previousTotals, l.totals = period, nil, map[string]total{}
	}
}

// trimTotals requires the mutex.
func (l *Log) trimTotals() {
	if len(l.totals) < maxTotalCount {
		return
	}
	texts := slices.SortedFunc(maps.Keys(l.totals), func(a, b string) int {
		return cmp.Compare(l.totals[a].counts.GetCost(), l.totals[b].counts.GetCost())
	})
	for _, text := range texts[:len(texts)/2] {
		delete(l.totals, text)
	}
}

// cancelQuery reports whether the query was running.
func (l *Log) cancelQuery(id uint32) bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	query, found := l.running[id]
	if found {
		query.cancel(ErrCanceled.Errorf("an administrator canceled the query"))
	}
	return found
}

func (l *Log) buildReport(node topology.NodeID) Report {
	var report Report
	l.mutex.Lock()
	l.advancePeriod()
	for id, query := range l.running {
		counts := query.meter.GetCounts()
		report.Active = append(report.Active, ActiveQuery{
			node, id, query.text, query.client, time.Since(query.start).Seconds(), counts.GetCost().Seconds(), counts.ToMap(),
		})
	}
	periods := []map[string]total{maps.Clone(l.totals), l.previousTotals}
	l.mutex.Unlock()
	for _, totals := range periods {
		for text, sum := range totals {
			report.Top = append(report.Top, Total{
				text, sum.requestCount, sum.failureCount, sum.maxDuration.Seconds(), sum.counts.GetCost().Seconds(), sum.counts.ToMap(),
			})
		}
	}
	return mergeReports([]Report{report})
}
