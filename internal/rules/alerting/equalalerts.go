package alerting

import (
	"context"
	"slices"

	"panedb/internal/ingest"
	"panedb/internal/rules/alertseries"
	"panedb/internal/rules/alertstore"
	"panedb/internal/rules/ruleeval"
	"panedb/internal/rules/timeline"
	"panedb/internal/serieskey"
	"panedb/internal/topology"
)

// Rules of one name can have equal alerts, which are one series of ALERTS. It has a value at each step at which any
// of them is active. So a value replaces the stale marker of another rule, and no correction replaces its value.

// rulePoint is a point of one rule.
type rulePoint struct {
	state *alertRule
	alertstore.Point
}

// namesakes holds, for each of this node's rules that shares its name with another, the other rules.
type namesakes map[*alertRule][]*alertRule

func (s *Service) listNamesakes() namesakes {
	byName, listed := map[string][]*alertRule{}, namesakes{}
	for _, state := range *s.alertRules.Load() {
		state.mutex.Lock()
		byName[state.rule.Name] = append(byName[state.rule.Name], state)
		state.mutex.Unlock()
	}
	for _, states := range byName {
		for i := 0; len(states) > 1 && i < len(states); i++ {
			listed[states[i]] = slices.Concat(states[:i], states[i+1:])
		}
	}
	return listed
}

// addEqualPoints returns points with those of the equal alerts that other rules have active. The inactive ones are last.
func (n namesakes) addEqualPoints(points []rulePoint) []alertstore.Point {
	var active, equal, inactive []alertstore.Point
	for _, point := range points {
		if point.State == timeline.Inactive {
			inactive = append(inactive, point.Point)
		} else {
			active = append(active, point.Point)
		}
		for _, other := range n[point.state] {
			other.mutex.Lock()
			equal = append(equal, other.convertPoints(other.timeline.ListActivePoint(point.Key, point.Time))...)
			other.mutex.Unlock()
		}
	}
	return slices.Concat(active, equal, inactive)
}

// replaceHidingEnds returns batch with the value of an equal alert in place of each end that lies between two steps of that
// alert's rule. Its stale markers would hide that alert until the next step. It modifies no output of batch.
func (n namesakes) replaceHidingEnds(batch stateBatch) stateBatch {
	batch = slices.Clone(batch)
	for i := range batch {
		output, isCloned := &batch[i], false
		for index := 0; len(n[output.state]) > 0 && index < len(output.Points); index++ {
			ended := output.Points[index]
			if ended.State != timeline.Inactive || ended.Previous == timeline.Inactive {
				continue
			}
			for _, other := range n[output.state] {
				if continued := other.listPointBetweenSteps(ended.Key, ended.Time); len(continued) > 0 {
					if !isCloned {
						output.Points, isCloned = slices.Clone(output.Points), true
					}
					continued[0].Previous = ended.Previous
					output.Points[index] = continued[0]
					break
				}
			}
		}
	}
	return batch
}

// listPointBetweenSteps returns the point of an alert at a time that is no step of the rule, if the alert was active before it, and the rule has a later step.
func (r *alertRule) listPointBetweenSteps(key serieskey.Hash, time int64) []alertstore.Point {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if stepTime, version := ruleeval.FindNextStep(r.rule, time-1); version == nil || stepTime == time {
		return nil
	}
	return r.convertPoints(r.timeline.ListLastActivePoint(key, time))
}

// listExposedPoints returns the active points of batch that the stale marker of another rule may hide. Without
// a refusal, that marker is a correction, which follows a sample that equals the point's.
func (n namesakes) listExposedPoints(batch stateBatch, hasRefusal bool) (points []rulePoint) {
	for _, output := range batch {
		var correctedThrough int64
		for _, other := range n[output.state] {
			other.mutex.Lock()
			correctedThrough = max(correctedThrough, other.timeline.GetContradictedTime())
			other.mutex.Unlock()
		}
		for i := 0; len(n[output.state]) > 0 && i < len(output.Points); i++ {
			if point := output.Points[i]; point.State != timeline.Inactive && (hasRefusal || point.Time <= correctedThrough) {
				points = append(points, rulePoint{output.state, point})
			}
		}
	}
	return points
}

// markHiddenSteps marks as corrected, in batch, the steps of those of points that a stale marker hides. It fails only when ctx ends.
func (s *Service) markHiddenSteps(ctx context.Context, batch stateBatch, points []rulePoint) (hasMarked bool, err error) {
	hiddenTimes := map[*alertRule][]int64{}
	for chunk := range slices.Chunk(points, maxCorrectedPoints) {
		plain, lastTime := make([]alertstore.Point, len(chunk)), int64(0)
		for i, point := range chunk {
			plain[i], lastTime = point.Point, max(lastTime, point.Time)
		}
		err = s.readAtNewEpoch(ctx, lastTime, func(published topology.Published) error {
			indexes, err := alertseries.ListHiddenPoints(ctx, s.Environment, published, plain)
			for _, index := range indexes {
				hiddenTimes[chunk[index].state] = append(hiddenTimes[chunk[index].state], chunk[index].Time)
			}
			return err
		})
		if err != nil {
			return false, err
		}
	}
	for state, times := range hiddenTimes {
		var markers []ingest.Sample
		state.mutex.Lock()
		for _, time := range slices.Compact(slices.Sorted(slices.Values(times))) {
			markers = append(markers, ruleeval.NewMarker(ruleeval.CorrectedMetric, state.rule.RuleID, time, 1))
		}
		state.mutex.Unlock()
		output := &batch[slices.IndexFunc(batch, func(output ruleOutput) bool { return output.state == state })]
		output.Markers = slices.Concat(output.Markers, markers)
	}
	return len(hiddenTimes) > 0, nil
}
