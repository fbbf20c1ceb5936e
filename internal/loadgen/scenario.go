package loadgen

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"panedb/internal/loadgen/querymix"
	"panedb/internal/loadgen/report"
)

// catchUpTimeout ends the wait for senders whose backlog does not shrink.
const catchUpTimeout = 5 * time.Minute

// phase is a part of the measured time. It lasts for duration and until its action, if any, returns.
type phase struct {
	name     string
	duration time.Duration
	action   func(context.Context) map[string]float64
}

// listPhases returns the phases of the configured scenario. The scenario starts with the second.
func (r *run) listPhases() ([]phase, error) {
	length := r.config.PhaseDuration
	phases := []phase{{name: "baseline", duration: length}}
	switch r.config.Scenario {
	case "steady":
		if r.config.Duration == 0 {
			return []phase{{name: PhaseMeasured, duration: unlimitedDuration}}, nil
		}
		return []phase{{name: PhaseMeasured, duration: r.config.Duration}}, nil
	case "stall":
		for _, fraction := range stallFractions {
			name := "stall of one producer"
			if fraction > 0 {
				name = fmt.Sprintf("stall of %.0f%%", 100*fraction)
			}
			phases = append(phases, phase{name: name, duration: length})
		}
		return append(phases, phase{name: "recovery", duration: length}), nil
	case "late-burst":
		if r.schedule.burstFraction > 0.5 || length.Milliseconds()+burstAge > maxLateness {
			return nil, fmt.Errorf("--late-samples %d is %.0f%% of the samples of --phase-duration %s; the limits are 50%% and 9m",
				r.config.LateSamples, 100*r.schedule.burstFraction, length)
		}
		return append(phases, phase{"withholding", length + burstAge*time.Millisecond, nil}, phase{"late burst", length, r.measureBurst}), nil
	case "outage":
		return append(phases, phase{"outage", length, nil}, phase{"backlog", min(length, time.Minute), r.measureBacklog}), nil
	case "pause":
		return append(phases, phase{"pause", r.config.PauseDuration, nil}, phase{"backlog", length, r.measureCatchUp}), nil
	case "overload":
		return append(phases, phase{"overload", length, nil}, phase{"after overload", length, nil}), nil
	case "incident":
		return append(phases, phase{"incident", length, nil}, phase{"after incident", length, nil}), nil
	}
	return nil, fmt.Errorf("unknown --scenario %q", r.config.Scenario)
}

// measureBurst times the burst. Epochs are cluster-wide, so an answer that shows a probe written
// after the burst's last acknowledgement holds the whole burst.
func (r *run) measureBurst(ctx context.Context) map[string]float64 {
	s, release := r.senders[0], r.schedule.getBurstTime()
	if !waitUntil(ctx, func() bool { return s.requests.isBurstAnswered(release) }) {
		return nil
	}
	acknowledged := time.Now()
	r.recorder.record(acknowledged, func(m report.Measurements) { m.Counters[report.BurstSamples] = s.burstSamples.Load() })
	results := map[string]float64{"late_burst.release_to_last_acknowledgement_seconds": acknowledged.Sub(time.UnixMilli(release)).Seconds()}
	if _, err := r.measureCorrection(ctx, "loadgen_burst_probe"); err == nil {
		results["late_burst.last_acknowledgement_to_corrected_seconds"] = time.Since(acknowledged).Seconds()
		results["late_burst.release_to_corrected_seconds"] = time.Since(time.UnixMilli(release)).Seconds()
	}
	return results
}

func (r *run) measureBacklog(ctx context.Context) map[string]float64 {
	outageEnd := time.UnixMilli(r.schedule.scenarioStart.Load()).Add(r.config.PhaseDuration)
	if !waitUntil(ctx, r.isCaughtUp) {
		return nil
	}
	return map[string]float64{"outage.catch_up_seconds": time.Since(outageEnd).Seconds()}
}

func (r *run) measureCatchUp(ctx context.Context) map[string]float64 {
	pauseEnd := time.UnixMilli(r.schedule.getPauseEnd())
	ctx, cancel := context.WithTimeout(ctx, max(catchUpTimeout, 2*r.config.PauseDuration))
	defer cancel()
	if waitUntil(ctx, r.isCaughtUp) {
		return map[string]float64{"pause.catch_up_seconds": time.Since(pauseEnd).Seconds()}
	}
	return map[string]float64{"pause.not_caught_up_after_seconds": time.Since(pauseEnd).Seconds(), "pause.final_backlog_seconds": r.getBacklog().Seconds()}
}

// sendExpensiveQueries sends this shard's part of the overload, open-loop, and returns once it is answered.
func (e *environment) sendExpensiveQueries(ctx context.Context) {
	var queries sync.WaitGroup
	defer queries.Wait()
	var inFlight atomic.Int64
	start := time.UnixMilli(e.schedule.scenarioStart.Load())
	for number := e.config.Shard.Index; ; number += e.config.Shard.Count {
		elapsed := time.Duration((float64(number) + 0.5) / e.config.ExpensiveRate * float64(time.Second))
		scheduled := start.Add(elapsed)
		if elapsed >= e.config.PhaseDuration || !sleepUntil(ctx, scheduled) {
			return
		}
		queries.Go(func() {
			request := buildRequest(querymix.BuildExpensivePanel(uint64(e.config.StartTime), number), scheduled)
			_, err := e.runLimitedQuery(ctx, &inFlight, request, scheduled, false)
			latency, name := time.Since(scheduled), report.ExpensiveAnswered
			if _, isRefused := errors.AsType[*statusError](err); isRefused {
				name = report.ExpensiveRefused
			} else if err != nil {
				name = report.ExpensiveUnanswered
			}
			if err != nil && ctx.Err() == nil {
				e.recorder.addError(name, fmt.Errorf("%s: %w", name, err))
			}
			e.recorder.record(scheduled, func(m report.Measurements) { m.GetHistogram(name).Observe(latency) })
		})
	}
}
