package condition

import (
	"context"
	"maps"
	"math"
	"slices"

	"github.com/prometheus/prometheus/model/labels"

	"panedb/internal/compiler"
	"panedb/internal/matrix"
	"panedb/internal/operator/inputs"
	"panedb/internal/rules/ruleset"
	"panedb/internal/topology"
	"panedb/internal/work"
)

// revision is held steps that must be evaluated again, for the rows in scope.
type revision struct {
	steps matrix.Steps
	scope *compiler.KeySet
}

// changeKey identifies an inputs.ChangeRequest.
type changeKey struct {
	since      topology.Epoch
	metricName string
}

// metricChanges is an inputs.MetricChanges.
type metricChanges struct {
	all      inputs.TimeRange
	byLabels *labelIndex[inputs.TimeRange]
}

func (r *Request) needsRevisions(published topology.Published) bool {
	return r.HeldCount > 0 && r.HeldEpoch != published.Epoch
}

// listRevisions returns the revisions of each of requests, and sets MayFollowDeletion in updates.
func (r *Reader) listRevisions(ctx context.Context, published topology.Published, requests []Request, updates []Update) ([][]revision, error) {
	current, conditions, revisions := r.getCatalog(), make([]*preparedCondition, len(requests)), make([][]revision, len(requests))
	names, since := map[changeKey][]string{}, make([]topology.Epoch, len(requests))
	for i, request := range requests {
		since[i] = request.HeldEpoch
		switch {
		case r.followsLegacyState(&request):
			conditions[i], since[i] = current.getCondition(request.Rule), topology.Epoch{Number: 1, Watermark: published.Watermark}
		case !request.needsRevisions(published):
		case request.HeldEpoch.Number == 0 || request.HeldEpoch.Number >= published.Number:
			revisions[i] = []revision{{steps: request.Steps.Slice(0, request.HeldCount)}}
		default:
			conditions[i] = current.getCondition(request.Rule)
		}
		if conditions[i] != nil {
			for _, member := range conditions[i].selectors {
				key := changeKey{since[i], member.metricName}
				names[key] = member.addMatcherNames(append(names[key], conditions[i].scopeNames...))
			}
		}
	}
	changes, err := r.listChanges(ctx, published, current, names)
	for i := 0; err == nil && i < len(requests); i++ {
		if conditions[i] != nil {
			if requests[i].needsRevisions(published) {
				revisions[i] = conditions[i].planRevisions(&requests[i], published, changes)
			}
			updates[i].MayFollowDeletion = conditions[i].mayFollowDeletion(since[i], changes)
		}
	}
	return revisions, err
}

// listChanges returns the changes of each key, by its label names.
func (r *Reader) listChanges(ctx context.Context, published topology.Published, current *catalog, names map[changeKey][]string) (map[changeKey]metricChanges, error) {
	keys := slices.Collect(maps.Keys(names))
	requests := make([]inputs.ChangeRequest, len(keys))
	for i, key := range keys {
		requests[i] = inputs.ChangeRequest{Since: key.since, MetricName: key.metricName, Projection: inputs.Projection{Names: names[key]}, MinTime: math.MinInt64}
		if current.set.Recordings[key.metricName] != nil { // Storing a settled point changes no result.
			requests[i].MinTime = key.since.Watermark - published.GetLateness()
		}
	}
	replies, err := r.environment.Config.Summaries.ListChanges(work.WithMeter(ctx, &r.ChangeWork), published.Epoch, r.environment.Config.Tenant, requests)
	changes := make(map[changeKey]metricChanges, len(replies))
	for i, reply := range replies {
		changes[keys[i]] = metricChanges{reply.All, newLabelIndex(reply.ByLabels)}
	}
	return changes, err
}

// getAffectedTimes returns the times of the steps at which the selector reads any time of samples.
func (s selector) getAffectedTimes(samples inputs.TimeRange) inputs.TimeRange {
	allTimes := inputs.TimeRange{MinTime: -compiler.UnboundedAge, MaxTime: compiler.UnboundedAge}
	if samples = samples.Intersect(allTimes); s.readsAlerts && !samples.IsEmpty() {
		samples.MinTime -= ruleset.MaxCorrectionDelay
	}
	switch {
	case s.HasTime && samples.Overlaps(inputs.TimeRange{MinTime: s.Time - s.MaxAge, MaxTime: s.Time - s.MinAge}):
		return allTimes
	case s.HasTime || samples.IsEmpty():
		return inputs.EmptyRange
	}
	return inputs.TimeRange{MinTime: samples.MinTime + s.MinAge, MaxTime: samples.MaxTime + s.MaxAge}
}

// A change is in the first class whose age, in milliseconds before the held watermark, covers the first step that it
// affects. Nearly all are reordered scrapes, and one old sample must not lengthen their revision.
var classAges = [...]int64{2*topology.PaneWidth - 1, topology.MaxLateness, compiler.UnboundedAge}

// changeClass is the series whose changes have about one age, and the times of the steps that they affect.
type changeClass struct {
	times  inputs.TimeRange
	series []labels.Labels
}

// planRevisions returns revisions that cover every held point that can have changed. They may overlap.
func (c *preparedCondition) planRevisions(request *Request, published topology.Published, changes map[changeKey]metricChanges) (revisions []revision) {
	held, whole := request.Steps.Slice(0, request.HeldCount), inputs.EmptyRange
	heldTimes := inputs.TimeRange{MinTime: held.Start, MaxTime: held.End()}
	getRevisedTimes := func(member selector, samples inputs.TimeRange) inputs.TimeRange {
		times := member.getAffectedTimes(samples).Intersect(heldTimes)
		if request.NeedsPreviousValues && times.SelectSteps(held).Count > 0 {
			times.MinTime -= held.Interval
		}
		return times
	}
	classes := slices.Repeat([]changeClass{{times: inputs.EmptyRange}}, len(classAges))
	for _, member := range c.selectors {
		changed := changes[changeKey{request.HeldEpoch, member.metricName}]
		// A negative offset or a fixed time reads samples that the held epoch did not show.
		for _, samples := range []inputs.TimeRange{changed.all, {MinTime: request.HeldEpoch.Watermark + 1, MaxTime: published.Watermark}} {
			whole = whole.Unite(getRevisedTimes(member, samples))
		}
		for _, change := range changed.byLabels.listMatches(member) {
			if times := getRevisedTimes(member, change.value); !times.IsEmpty() {
				index, _ := slices.BinarySearch(classAges[:], request.HeldEpoch.Watermark-times.MinTime)
				classes[index] = changeClass{classes[index].times.Unite(times), append(classes[index].series, change.labels)}
			}
		}
	}
	for _, class := range slices.Backward(classes) {
		// A step that has failed has no rows to keep.
		hasFailed := slices.ContainsFunc(request.FailedTimes, func(time int64) bool { return time >= class.times.MinTime && time <= class.times.MaxTime })
		if steps := class.times.SelectSteps(held); hasFailed || len(c.scopeNames) == 0 || request.Rule.IsSequential {
			whole = whole.Unite(class.times)
		} else if steps.Count > 0 && whole.Unite(class.times) != whole {
			revisions = append(revisions, revision{steps, chooseScope(c.scopeNames, class.series)})
		}
	}
	if steps := whole.SelectSteps(held); steps.Count > 0 {
		revisions = append(revisions, revision{steps: steps})
	}
	return revisions
}

// chooseScope returns a scope that includes series, by the one of names in which they differ most.
func chooseScope(names []string, series []labels.Labels) (scope *compiler.KeySet) {
	values := make([]string, len(series))
	for _, name := range names {
		for i, set := range series {
			values[i] = set.Get(name)
		}
		if candidate := compiler.NewKeySet(name, values); scope == nil || len(candidate.Values) >= len(scope.Values) {
			scope = candidate
		}
	}
	return scope
}
