package loadgen

import (
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"panedb/internal/loadgen/fleet"
	"panedb/internal/loadgen/querymix"
	"panedb/internal/loadgen/report"
)

const (
	incidentFraction = 0.8
	// maxQueriesInFlight bounds memory and sockets. A query beyond it is a miss.
	maxQueriesInFlight = 20_000
)

// querier sends the mix's queries open-loop: at their scheduled times, however slow the answers are.
type querier struct {
	*environment
	mix       *querymix.Mix
	recording *querymix.Recording // Nil unless queries read recording rules.
	verifier  *verifier
	seen      map[querymix.Panel]bool
	warmupEnd time.Time
	inFlight  atomic.Int64
	queries   sync.WaitGroup
}

// refresh is one dashboard, or one alert query if index is past the dashboards.
type refresh struct {
	index  int
	offset time.Duration
}

func newQuerier(e *environment, mix *querymix.Mix, v *verifier) *querier {
	q := &querier{environment: e, mix: mix, verifier: v, seen: map[querymix.Panel]bool{}}
	if e.config.UseRecordings {
		q.recording = mix.PlanRecording()
	}
	return q
}

func (q *querier) listRefreshes() []refresh {
	count := len(q.mix.Dashboards)
	if q.config.AlertQueries {
		count += len(q.mix.Alerts)
	}
	refreshes := make([]refresh, count)
	for index := range refreshes {
		hash := fleet.Hash(fleet.Hash(q.config.Seed, 12), uint64(index))
		refreshes[index] = refresh{index, time.Duration(hash % uint64(q.config.Refresh))}
	}
	slices.SortFunc(refreshes, func(a, b refresh) int { return cmp.Compare(a.offset, b.offset) })
	return refreshes
}

// sendAll schedules queries from start until scheduling ends, and returns once they are answered
// or ctx ends. Every shard evolves the whole mix in the same way and sends its own part.
func (q *querier) sendAll(ctx, scheduling context.Context, start time.Time) {
	defer q.queries.Wait()
	q.warmupEnd = start.Add(q.config.Warmup)
	refreshes := q.listRefreshes()
	panelCount := len(q.mix.ListPanels()) - len(q.mix.Alerts)
	replacedCount, changedCount, incidentPending := 0, 0, q.config.Scenario == "incident"
	for round := start; len(refreshes) > 0; round = round.Add(q.config.Refresh) {
		for _, r := range refreshes {
			scheduled := round.Add(r.offset)
			q.mix.Time = scheduled
			for ; changedCount < int(scheduled.Sub(start).Minutes()*q.config.VariableChanges*float64(len(q.mix.Dashboards))); changedCount++ {
				q.mix.ChangeVariables()
			}
			for ; replacedCount < int(scheduled.Sub(start).Minutes()*q.config.ReplacedPanels*float64(panelCount)); replacedCount++ {
				q.mix.ReplacePanel()
			}
			if incidentPending && q.schedule.getScenarioPhase(scheduled.UnixMilli()) >= 0 {
				q.mix.ReplaceDashboards(incidentFraction)
				incidentPending = false
			}
			if !sleepUntil(scheduling, scheduled) {
				return
			}
			q.refreshPanels(ctx, r.index, scheduled)
		}
	}
}

func (q *querier) refreshPanels(ctx context.Context, index int, scheduled time.Time) {
	var panels []querymix.Panel
	if alert := index - len(q.mix.Dashboards); alert >= 0 {
		panels = q.mix.Alerts[alert : alert+1]
	} else {
		panels = q.mix.Dashboards[index].Panels
	}
	// Dashboards cycle through the classes, so a hash, not the index, gives each shard every class.
	owned := q.config.Shard.owns(int(fleet.Hash(0, uint64(index)) >> 1))
	checkedIndex := -1
	if owned && q.verifier.reserveClass(panels[0].Class) {
		checkedIndex = rand.IntN(len(panels))
	}
	for i, panel := range panels {
		firstSeen := !q.seen[panel]
		q.seen[panel] = true
		if owned {
			q.queries.Go(func() { q.sendPanel(ctx, panel, scheduled, firstSeen, i == checkedIndex) })
		}
	}
}

// buildRequest aligns a range to its step as Grafana does. Grafana does not align instant queries.
func buildRequest(panel querymix.Panel, scheduled time.Time) queryRequest {
	request := queryRequest{text: panel.Text, end: scheduled.Add(-panel.Delay).UnixMilli(), step: panel.Step.Milliseconds()}
	if request.step > 0 {
		request.end -= request.end % request.step
	}
	request.start = request.end - panel.Range.Milliseconds()
	return request
}

func (q *querier) sendPanel(ctx context.Context, panel querymix.Panel, scheduled time.Time, firstSeen, checked bool) {
	request := buildRequest(panel, scheduled)
	if q.recording != nil {
		request.text = q.recording.Rewrite(request.text)
	}
	response, err := q.runLimitedQuery(ctx, &q.inFlight, request, scheduled, checked || firstSeen && q.shapeTimer != nil)
	latency := time.Since(scheduled)
	isUnfinished := err != nil && ctx.Err() != nil
	if err != nil && !isUnfinished {
		latency = max(latency, q.config.QueryTimeout)
		q.levels.addMiss(scheduled)
		q.recorder.addError(report.MissedQueries, fmt.Errorf("query missed: %s: %w", request.text, err))
	}
	name := report.QueryLatency(string(panel.Class), firstSeen)
	q.levels.observe(scheduled, name, latency > getLatencyTarget(panel.Class, firstSeen))
	q.recorder.record(scheduled, func(m report.Measurements) {
		m.GetHistogram(name).Observe(latency)
		m.Counters[report.Queries]++
		m.Counters[report.ResponseBytes] += response.size
		if isUnfinished {
			m.Counters[report.UnfinishedQueries]++
		} else if err != nil {
			m.Counters[report.MissedQueries]++
		}
	})
	if q.shapeTimer != nil && !isUnfinished {
		q.shapeTimer.addAnswer(panel, timedAnswer{response, err, latency, firstSeen, !scheduled.Before(q.warmupEnd)})
	}
	if checked {
		q.verifier.submitAnswer(sampledAnswer{panel.Class, request, response}, err == nil)
	}
}

// runLimitedQuery is runQuery, unless inFlight has reached maxQueriesInFlight.
func (e *environment) runLimitedQuery(ctx context.Context, inFlight *atomic.Int64, request queryRequest, scheduled time.Time, keepBody bool) (queryResponse, error) {
	count := inFlight.Add(1)
	defer inFlight.Add(-1)
	if count > maxQueriesInFlight {
		return queryResponse{}, fmt.Errorf("over %d queries in flight", maxQueriesInFlight)
	}
	return e.runQuery(ctx, request, scheduled, keepBody)
}

// runQuery sends a query with the run's timeout, and verifies that its watermark is not older than
// that of any answer received before it was sent.
func (e *environment) runQuery(ctx context.Context, request queryRequest, scheduled time.Time, keepBody bool) (queryResponse, error) {
	ctx, cancel := context.WithDeadline(ctx, scheduled.Add(e.config.QueryTimeout))
	defer cancel()
	known := e.watermark.Load()
	response, err := e.client.sendQuery(ctx, request, keepBody)
	if err != nil || !response.hasWatermark {
		return response, err
	}
	if response.watermark < known {
		e.recorder.addWrongAnswer(request, response, fmt.Sprintf("an earlier answer had watermark %d", known))
	}
	for response.watermark > known && !e.watermark.CompareAndSwap(known, response.watermark) {
		known = e.watermark.Load()
	}
	return response, nil
}
