// Package loadgen drives a synthetic fleet and its queries against Prometheus-compatible servers.
//
// A run loads history in time order, catches up with the clock, then adds open-loop dashboard and
// alert queries. It measures latency, freshness and resource use, and verifies sampled answers
// against Prometheus's engine. Samples (package fleet), queries (package querymix) and send times
// (schedule) are functions of the seed, so shards of one run share nothing but a start time.
package loadgen

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"panedb/internal/loadgen/fleet"
	"panedb/internal/loadgen/querymix"
	"panedb/internal/loadgen/report"
	"panedb/internal/syncutil"
)

const (
	unlimitedDuration = 100 * 365 * 24 * time.Hour
	pollInterval      = 20 * time.Millisecond
	ledgerInterval    = 250 * time.Millisecond
	caughtUpBacklog   = time.Second
	// caughtUpWatermarkAge is a pane plus the time that its publication may take.
	caughtUpWatermarkAge = 25 * time.Second
	watermarkTimeout     = 5 * time.Minute
)

// The phases of a steady run, in order. Queries in flight complete during PhaseDrain.
const (
	PhaseLoad       = "load"
	PhaseWritesOnly = "writes-only"
	PhaseWarmup     = "warm-up"
	PhaseMeasured   = "measured"
	PhaseDrain      = "drain"
)

// environment is the state that the goroutines of a run share.
type environment struct {
	config     *Config
	fleet      *fleet.Fleet
	schedule   *schedule
	ledger     *ledger
	client     *client
	recorder   *recorder
	levels     *levelTracker
	shapeTimer *shapeTimer   // Nil unless shapes are timed.
	pages      *pageReceiver // Nil without Config.AlertmanagerListen.
	// liveFrom is the earliest scheduled time of a write whose latency is recorded; 0 while history loads.
	liveFrom atomic.Int64
	// watermark is the highest that any answer has stated.
	watermark atomic.Int64
	// abort ends the run with an error.
	abort func(error)
}

// run belongs to the goroutine that called Run.
type run struct {
	*environment
	mix        *querymix.Mix
	senders    []*sender
	verifier   *verifier
	goroutines sync.WaitGroup
	// lastReading ends the previous progress interval, and measuredStart begins the measured time.
	lastReading   reading
	measuredStart *reading
	measuredUsage report.Usage
	results       map[string]float64
}

// Run executes the workload and returns its report. If ctx ends first, the report covers the run so
// far. The error does not reflect wrong answers; see Report.Err.
func Run(ctx context.Context, config Config) (*report.Report, error) {
	if err := config.validate(); err != nil {
		return nil, err
	}
	f, mix, err := config.Build(cmp.Or(config.StartTime.ToTime(), time.Now()))
	if err != nil {
		return nil, err
	}
	return runWorkload(ctx, config, f, mix, nil)
}

func runWorkload(ctx context.Context, config Config, f *fleet.Fleet, mix *querymix.Mix, timer *shapeTimer) (*report.Report, error) {
	config.StartTime = cmp.Or(config.StartTime, Timestamp(time.Now().UnixMilli()))
	if config.Shard.Count > f.MachineCount {
		return nil, fmt.Errorf("--shard %d/%d has more shards than the fleet's %d machines", config.Shard.Index, config.Shard.Count, f.MachineCount)
	}
	config.applyWorkload(mix)
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var abortOnce sync.Once
	var abortErr error
	e := &environment{
		config: &config, fleet: f, schedule: newSchedule(&config, f), client: newClient(&config), recorder: newRecorder(config.Logger),
		ledger: newLedger(config.Shard.Count), levels: newLevelTracker(), shapeTimer: timer,
		abort: func(err error) { abortOnce.Do(func() { abortErr = err; cancel() }) },
	}
	if config.KeepTimeline {
		e.recorder.timeline = report.NewTimeline(e.client.urls)
	}
	v, err := newVerifier(e, mix.RecordingRules)
	if err != nil {
		return nil, err
	}
	r := &run{environment: e, mix: mix, senders: newSenders(e), verifier: v, results: map[string]float64{}}
	phases, err := r.listPhases()
	if err != nil {
		return nil, err
	}
	if config.AlertmanagerListen != "" && config.Tenants == 0 { // The probe rules read the series of no tenant.
		e.pages = newPageReceiver(e.recorder)
		if err := e.pages.listenForPages(ctx, config.AlertmanagerListen, &r.goroutines); err != nil {
			return nil, err
		}
	}
	r.executePhases(ctx, phases)
	cancel()
	r.goroutines.Wait()
	e.client.http.CloseIdleConnections()
	if abortErr != nil {
		return nil, abortErr
	}
	return r.buildReport(), nil
}

func (r *run) executePhases(ctx context.Context, phases []phase) {
	sleepUntil(ctx, time.UnixMilli(int64(r.config.StartTime)))
	r.client.watchReadiness(ctx, &r.goroutines)
	if err := r.verifier.findRecordingRules(ctx); err != nil && !r.config.DefersRules {
		r.recorder.logger.Warn("the recording rules must be loaded before the queries start", "error", err)
	}
	r.lastReading = r.takeReading(ctx, reading{})
	r.executePhase(ctx, time.Time{}, phase{name: PhaseLoad, action: r.loadHistory})
	end := time.Now()
	if r.config.Shard.Count > 1 {
		end = time.UnixMilli(r.schedule.getShardLiveTime())
	}
	r.liveFrom.Store(end.UnixMilli())
	end = end.Add(r.config.WritesOnly)
	r.schedule.scenarioStart.Store(end.Add(r.config.Warmup + r.config.PhaseDuration).UnixMilli())
	r.executePhase(ctx, end, phase{name: PhaseWritesOnly})

	scheduling, stopScheduling := context.WithCancel(ctx)
	defer stopScheduling()
	var queries sync.WaitGroup
	queryStart := end
	queries.Go(func() { newQuerier(r.environment, r.mix, r.verifier).sendAll(ctx, scheduling, queryStart) })
	if r.config.Scenario == "overload" {
		queries.Go(func() { r.sendExpensiveQueries(ctx) })
	}
	for _, loop := range []func(context.Context){r.verifier.checkAll, r.exchangeProgress, r.pollWatermark, r.probeCorrections} {
		r.goroutines.Go(func() { loop(ctx) })
	}
	end = end.Add(r.config.Warmup)
	r.executePhase(ctx, end, phase{name: PhaseWarmup})
	measuredStart := r.lastReading
	r.measuredStart = &measuredStart
	for _, p := range phases {
		end = end.Add(p.duration)
		r.executePhase(ctx, end, p)
	}
	stopScheduling()
	queryEnd := time.Now()
	r.beginPhase(PhaseDrain) // Queries in flight still count in the span that scheduled them.
	queries.Wait()
	maps.Copy(r.results, r.levels.measureRecovery("cold_start", queryStart, queryEnd))
	if r.config.Scenario == "incident" {
		maps.Copy(r.results, r.levels.measureRecovery("incident", time.UnixMilli(r.schedule.scenarioStart.Load()), queryEnd))
	}
}

// loadHistory starts the senders and returns when they and the watermark have reached the clock.
// Shards return at their common live time, so that their phases coincide.
func (r *run) loadHistory(ctx context.Context) map[string]float64 {
	for _, s := range r.senders {
		r.goroutines.Go(func() { s.sendAll(ctx) })
	}
	r.goroutines.Go(func() { r.observeLedger(ctx) })
	if r.config.Shard.Count > 1 {
		sleepUntil(ctx, time.UnixMilli(r.schedule.getShardLiveTime()))
	} else {
		waitUntil(ctx, r.isCaughtUp)
		r.waitForWatermark(ctx)
	}
	return nil
}

// waitForWatermark returns once the watermark is current, or at once if the servers state none.
// Until then they refuse instant queries, and their panes close faster than the clock.
func (r *run) waitForWatermark(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, watermarkTimeout)
	defer cancel()
	for r.config.History > 0 && ctx.Err() == nil {
		response, err := r.probeWatermark(ctx)
		refusal, refused := errors.AsType[*statusError](err)
		unavailable := refused && refusal.status == http.StatusServiceUnavailable
		behind := response.hasWatermark && time.Since(time.UnixMilli(response.watermark)) > caughtUpWatermarkAge
		if !unavailable && !behind {
			return
		}
		syncutil.Sleep(ctx, watermarkInterval)
	}
}

func (r *run) getBacklog() (backlog time.Duration) {
	for _, s := range r.senders {
		backlog = max(backlog, s.getBacklog())
	}
	return backlog
}

func (r *run) isCaughtUp() bool { return r.getBacklog() < caughtUpBacklog }

func (r *run) observeLedger(ctx context.Context) {
	for syncutil.Sleep(ctx, ledgerInterval) {
		own := r.ledger.getProgress()
		r.ledger.observeProgress(r.config.Shard.Index, own, r.getObservationRetention())
		backlog := r.getBacklog().Seconds()
		r.recorder.record(time.Now(), func(m report.Measurements) {
			m.Maxima[report.BacklogSeconds] = max(m.Maxima[report.BacklogSeconds], backlog)
		})
	}
}

func (r *run) beginPhase(name string) *openSpan {
	if r.config.OnPhase != nil {
		r.config.OnPhase(name)
	}
	return r.recorder.beginSpan(name)
}

// executePhase reports progress until end has passed and the phase's action has returned.
func (r *run) executePhase(ctx context.Context, end time.Time, p phase) {
	span, first := r.beginPhase(p.name), r.lastReading
	if ctx.Err() != nil || p.name == PhaseWritesOnly && r.config.WritesOnly == 0 {
		return
	}
	done := make(chan map[string]float64)
	go func() {
		var results map[string]float64
		if p.action != nil {
			results = p.action(ctx)
		}
		sleepUntil(ctx, end)
		done <- results
	}()
	for finished := false; !finished; {
		next := time.Now().Add(r.config.Progress)
		if end.Sub(next).Abs() < r.config.Progress/4 { // Avoids a very short last interval.
			next = next.Add(r.config.Progress / 2)
		}
		select {
		case results := <-done:
			maps.Copy(r.results, results)
			finished = true
		case <-time.After(time.Until(next)):
		}
		r.reportProgress(ctx, p.name)
		span.Extend(r.client.urls, first.Reading, r.lastReading.Reading)
		span.End = r.lastReading.Time
	}
}

func (r *run) reportProgress(ctx context.Context, name string) {
	interval := report.Span{Name: name, End: time.Now(), Measurements: r.recorder.takeInterval()}
	previous := r.lastReading
	r.lastReading = r.takeReading(ctx, previous)
	interval.Extend(r.client.urls, previous.Reading, r.lastReading.Reading)
	if r.measuredStart != nil {
		r.measuredUsage.Extend(r.client.urls, r.measuredStart.Reading, r.lastReading.Reading)
	}
	if r.config.OnProgress != nil {
		r.config.OnProgress(interval)
	}
}

// buildReport is called after every goroutine has ended.
func (r *run) buildReport() *report.Report {
	c := r.config
	workload := report.Workload{
		Name: c.Name, Seed: c.Seed, Hosts: c.Hosts, Series: r.fleet.SeriesCount(), Panels: len(r.mix.ListPanels()) - len(r.mix.Alerts),
		Replicas: cmp.Or(c.Replicas, min(3, len(c.Targets))), Sender: c.Sender, Scenario: c.Scenario,
		History: c.History.String(), Warmup: c.Warmup.String(), StartTime: int64(c.StartTime), Shards: c.Shard.Count,
		Fleets: c.Fleets, Tenants: c.Tenants, HasPairs: c.Pairs, UsesOTLP: c.Protocol == OTLP, HasNativeHistograms: c.NativeHistograms,
	}
	if c.Name == Kubernetes {
		workload.PodChurn = c.PodChurn
	}
	if c.AlertQueries {
		workload.Alerts = len(r.mix.Alerts)
	}
	result, spans := report.New(workload, c.Shard.Index), r.recorder.spans
	result.Load, result.WritesOnly, result.Warmup = spans[0].Span, spans[1].Span, spans[2].Span
	result.Measured.Usage, result.Measured.End = r.measuredUsage, r.lastReading.Time
	for _, span := range spans[3 : len(spans)-1] {
		result.Measured.Merge(span.Measurements)
		if c.Scenario != "steady" {
			result.Phases = append(result.Phases, span.Span)
		}
	}
	result.Checks, result.Errors, result.Scenario = r.recorder.checks, r.recorder.examples, r.results
	result.Timeline = r.recorder.timeline
	return result
}

// sleepUntil returns false if ctx has ended.
func sleepUntil(ctx context.Context, deadline time.Time) bool {
	return syncutil.Sleep(ctx, time.Until(deadline))
}

// waitUntil polls condition. It returns false if ctx has ended.
func waitUntil(ctx context.Context, condition func() bool) bool {
	for !condition() {
		if !syncutil.Sleep(ctx, pollInterval) {
			return false
		}
	}
	return true
}
