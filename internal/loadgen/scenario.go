package loadgen

import (
	"context"
	"fmt"
	"time"

	"panedb/internal/loadgen/querymix"
	"panedb/internal/loadgen/report"
)

// repeatedQueryTarget is the service level, in milliseconds, that ends an incident.
const repeatedQueryTarget = 25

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
	case "incident":
		return append(phases, phase{"incident", length, nil}, phase{"after incident", length, nil}), nil
	}
	return nil, fmt.Errorf("unknown --scenario %q", r.config.Scenario)
}

// measureBurst times the burst. Epochs are cluster-wide, so an answer that shows a probe written
// after the burst's last acknowledgement holds the whole burst.
func (r *run) measureBurst(ctx context.Context) map[string]float64 {
	release := r.schedule.getBurstTime()
	if !waitUntil(ctx, func() bool { return r.ledger.isBurstAnswered(release) }) {
		return nil
	}
	acknowledged := time.Now()
	r.recorder.record(acknowledged, func(m report.Measurements) { m.Counters[report.BurstSamples] = r.sender.burstSamples.Load() })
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

// trackIncident keeps the time from the incident to the end of the last progress interval in which
// a panel class missed its target.
func (r *run) trackIncident(interval report.Span) {
	const name = "incident.recovery_seconds"
	elapsed := interval.End.Sub(time.UnixMilli(r.schedule.scenarioStart.Load())).Seconds()
	if r.config.Scenario != "incident" || elapsed <= 0 {
		return
	}
	recovery := r.results[name]
	for _, class := range []querymix.Class{querymix.Host, querymix.Service, querymix.Fleet} {
		if interval.Latencies[report.QueryLatency(string(class), false)].Quantile(0.99) > repeatedQueryTarget {
			recovery = elapsed
		}
	}
	r.results[name] = recovery
}
