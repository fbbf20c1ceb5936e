package recording

import (
	"context"
	"math"
	"slices"

	"panedb/internal/cell"
	"panedb/internal/compiler"
	"panedb/internal/operator/inputs"
	"panedb/internal/rules/ruleeval"
	"panedb/internal/topology"
)

// The newest step lacks the samples of a lagging host, so it can succeed while every step fails in the end. A rule that can
// fail is therefore also probed at the oldest step that late samples have reached: at each probe while that fails, and otherwise seldom.

// lateProbeInterval is the least event time, in milliseconds, between those probes of a rule that does not fail.
const lateProbeInterval = 2 * topology.PaneWidth

// probeHistory is what the probes of one rule have found.
type probeHistory struct {
	// since is the epoch through which late samples have been probed.
	since topology.Epoch
	// failedTimes holds the steps of the lateness window whose failures have been reported.
	failedTimes []int64
	failure     ruleeval.LateFailure
}

// addLateProbes sets and returns probe.late of probes. After an error, the next call covers the same samples.
func (s *Service) addLateProbes(ctx context.Context, published topology.Published, probes []*probe) (added []*probe) {
	var requests []inputs.ChangeRequest
	indexes := map[*probe][]int{}
	for _, current := range probes {
		history := current.owner.probeHistories[current.rule.PointsKey]
		if history == nil || !canFail(current.rule) || history.failure.Until < published.Watermark && published.Watermark-history.since.Watermark < lateProbeInterval {
			continue
		}
		for _, matchers := range current.rule.Sources {
			name := compiler.FindMetricName(matchers)
			index := slices.IndexFunc(requests, func(known inputs.ChangeRequest) bool { return known.MetricName == name && known.Since == history.since })
			if index < 0 {
				index, requests = len(requests), append(requests, inputs.ChangeRequest{Since: history.since, MetricName: name, MinTime: published.GetSettledTime()})
			}
			indexes[current] = append(indexes[current], index)
		}
	}
	if len(requests) == 0 {
		return nil
	}
	changes, err := s.Config.Summaries.ListChanges(ctx, published.Epoch, s.Config.Tenant, requests)
	if err != nil {
		return nil
	}
	for current, listed := range indexes {
		oldest, rule, history := int64(math.MaxInt64), current.rule, current.owner.probeHistories[current.rule.PointsKey]
		for _, index := range listed {
			for _, times := range changes[index].ByLabels {
				oldest = min(oldest, times.MinTime)
			}
		}
		if history.since = published.Epoch; oldest >= current.count.Steps.Start {
			continue
		}
		stepTime := cell.AlignDown(max(oldest-1, rule.Since, published.GetSettledTime()), rule.StepInterval) + rule.StepInterval
		if stepTime < current.count.Steps.Start && !slices.Contains(history.failedTimes, stepTime) {
			current.late = newProbe(current.owner, rule, stepTime)
			for _, task := range append(slices.Clip(current.late.risks), &current.late.count) {
				task.IsOneOff = true
			}
			added = append(added, current.late)
		}
	}
	return added
}

// observeProbe returns the error that late samples have caused, until the rule's next step.
func (o *ownedRecording) observeProbe(finished *probe, published topology.Published) error {
	history := o.probeHistories[finished.rule.PointsKey]
	if history == nil {
		history = &probeHistory{since: published.Epoch}
		o.probeHistories[finished.rule.PointsKey] = history
	}
	history.failedTimes = slices.DeleteFunc(history.failedTimes, func(time int64) bool { return time <= published.GetSettledTime() })
	if ruleeval.IsRuleFailure(finished.getError()) {
		history.failedTimes = append(history.failedTimes, finished.count.Steps.Start)
	}
	if late := finished.late; late != nil && ruleeval.IsRuleFailure(late.getError()) {
		history.failedTimes = append(history.failedTimes, late.count.Steps.Start)
		history.failure = ruleeval.LateFailure{Err: late.getError(), StepTime: late.count.Steps.Start, Until: published.Watermark + max(finished.rule.StepInterval, topology.PaneWidth)}
	}
	return history.failure.GetError(published.Watermark)
}
