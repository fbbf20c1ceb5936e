package ruleset

import (
	"cmp"
	"math"
	"time"

	"panedb/internal/cell"
	"panedb/internal/matrix"
	"panedb/internal/topology"
)

// At a step that is HistoryAge older than its rule, a rule may have maxHistoryAlerts,
// or twice the alerts that it has. While a history load has filled only part of a
// window, a rate is too low, and a rule on it can hold for every host.
const HistoryAge = 2 * time.Minute

var AllTimes = TimeRange{MinTime, -MinTime}

// MinTime is before every sample, and far from overflowing.
const MinTime = -1 << 60

// TimeRange is the times in (after, through].
type TimeRange struct{ After, Through int64 }

// GetHistoryEnd returns the time through which the steps of an alert rule belong to a history load.
func (r *Rule) GetHistoryEnd() int64 { return r.LoadedAt - HistoryAge.Milliseconds() }

// GetReportedTime returns the time that Prometheus would report for the step at stepTime. It adds the smallest
// QueryOffset since the revision of that step, so no reload moves the time into the future, or an end before its start.
func (r *Rule) GetReportedTime(stepTime int64) time.Time {
	offset, isSinceStep := r.QueryOffset, false
	for _, revision := range r.CompiledRevisions {
		if isSinceStep = isSinceStep || stepTime <= revision.GetStepEnd(); isSinceStep {
			offset = min(offset, revision.QueryOffset)
		}
	}
	return time.UnixMilli(stepTime).Add(offset).UTC()
}

// ListEvaluatedSteps returns the rule's steps in (after, through].
func (r *Rule) ListEvaluatedSteps(after, through int64) matrix.Steps {
	return ListSteps(max(after, r.Since), min(through, cmp.Or(r.Until, through)), r.StepInterval)
}

// ClampToLastStep limits a time to Until, unless the rule has no sample after it.
func (r *Rule) ClampToLastStep(time int64) int64 {
	if r.Until != 0 && time < r.Recorded.EndTime {
		return min(time, r.Until)
	}
	return time
}

// ListSteps returns the multiples of interval in (after, through].
func ListSteps(after, through, interval int64) matrix.Steps {
	first, last := cell.AlignDown(after, interval)+interval, cell.AlignDown(through, interval)
	return matrix.Steps{Start: first, Interval: interval, Count: int(max(0, (last-first)/interval+1))}
}

// GetLastVisibleTime returns the time through which a recording rule has been evaluated at an epoch.
func (r *Rule) GetLastVisibleTime(published topology.Published) int64 {
	return r.GetVisibleTime(published.Watermark, math.MaxInt64)
}
