package ruleset

import (
	"cmp"
	"math"
	"path/filepath"
	"slices"
	"strconv"
	"time"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"

	"panedb/internal/cell"
	"panedb/internal/topology"
)

// A reload changes no step through its watermark, and interrupts no series or alert that continues.

// prepareToReplace sets the IDs and times of the rules of d. A rule that continues one of previous
// keeps its own. Any other of previous ends at the watermark, and stays in the document for as long as its
// points may have to be stored, or its alerts resolved.
func (d *Document) prepareToReplace(previous *Set, published topology.Published, now time.Time, isStored func(ended *Rule) bool) error {
	watermark := published.Watermark
	watermark = max(watermark, previous.Start.GetAdoptedWatermark()) // The cluster has none during its restore.
	if d.OffsetsSince = previous.OffsetsSince; d.OffsetsSince == nil {
		if d.OffsetsSince = new(int64); previous.findRuleWithIgnoredOffset() != nil {
			*d.OffsetsSince = watermark
		}
	}
	for i := range d.Rules {
		d.Rules[i].ID, d.Rules[i].LaterRules, d.Rules[i].Revisions = "", nil, nil
	}
	if err := d.setLaterRules(true); err != nil {
		return err
	}
	continued := make([]*Rule, len(d.Rules))
	matchRecordingRules(previous, d.Rules, continued)
	matchAlertRules(previous, d.Rules, continued)
	ids := assignIDs(previous, d.Rules, continued)
	isKept, isRecorded := map[*Rule]bool{}, map[string]bool{}
	for i, id := range ids {
		definition := &d.Rules[i]
		isRecorded[definition.Name] = isRecorded[definition.Name] || definition.IsRecording
		definition.ID = id
		if replaced := previous.AlertsByID[id]; replaced != nil && replaced.Until == 0 {
			continued[i] = replaced
		} else if replaced != nil {
			isKept[replaced] = true // The new rule takes over its undelivered ends.
		}
		definition.LoadedAt, definition.LoadWatermark = now.UnixMilli(), 0
		switch unchanged := continued[i]; {
		case unchanged != nil:
			definition.Since, definition.LoadedAt, isKept[unchanged] = unchanged.Since, unchanged.LoadedAt, true
			definition.LoadWatermark = unchanged.LoadWatermark
			if !definition.IsRecording {
				definition.inheritRevisions(&unchanged.Definition, published)
			}
		case !definition.IsRecording:
			definition.Since = max(0, watermark-definition.QueryOffset.Milliseconds())
			if removed := previous.AlertsByID[id]; removed != nil && removed.Until > published.GetSettledTime() {
				definition.resumeRemovedRule(removed.Definition, published)
			}
		case previous.Recordings[definition.Name] != nil:
			replaced := previous.Recordings[definition.Name]
			if definition.Since = replaced.getEvaluatedTime(watermark); definition.Since < watermark {
				definition.LoadWatermark = watermark
			}
			for _, member := range replaced.Rules { // LoadedAt orders the loads of a name, whatever the clocks.
				definition.LoadedAt = max(definition.LoadedAt, member.LoadedAt+1)
			}
		case slices.ContainsFunc(previous.AllRules, func(reader *Rule) bool { return reader.canSelectName(definition.Name) }):
			definition.Since = watermark // Earlier points would change the points or the alerts of other rules.
		default:
			definition.Since = max(0, watermark-InitialHistory)
		}
	}
	for _, member := range previous.AllRules {
		ended := member.Definition
		if ended.IsRecording && member.successor == nil {
			// A rule that is added again before the stale markers of the removed one succeeds it.
			evaluated := previous.Recordings[ended.Name].getEvaluatedTime(watermark)
			if ended.Until == 0 || isRecorded[ended.Name] && member.Recorded.EndTime > evaluated {
				ended.Until = max(ended.Until, evaluated)
			}
		}
		ended.Until = cmp.Or(ended.Until, watermark)
		if !ended.IsRecording {
			ended.ID = member.RuleID
		} else {
			ended.ID = ""
		}
		// An alert rule without a step can have taken over undelivered ends. A recording rule
		// without one has decided, by its query offset, which samples of its predecessor were visible.
		hasState := ended.Until > ended.Since || !ended.IsRecording && ended.Until != 0 ||
			ended.Until != 0 && ended.Until == ended.Since && previous.Recordings[ended.Name].getMaxDelay() > 0
		if !isKept[member] && hasState && (ended.Until > watermark-EndedRuleLifetime || ended.IsRecording && !isStored(member)) {
			d.Rules = append(d.Rules, ended)
		}
	}
	return nil
}

// getEvaluatedTime returns the time after which no rule of the name has had a point at watermark. A reload replaces the later steps.
func (r *Recording) getEvaluatedTime(watermark int64) (time int64) {
	var lastUntil int64
	for _, member := range r.Rules {
		lastUntil = max(lastUntil, cmp.Or(member.Until, math.MaxInt64))
		time = max(time, min(watermark, max(member.Since, member.Until)))
	}
	// Only the rules of the last load advance the time, also after their removal.
	for _, member := range r.Rules {
		if member.successor == nil && cmp.Or(member.Until, math.MaxInt64) == lastUntil {
			time = max(time, member.applyDelay(watermark))
		}
	}
	return time
}

// getMaxDelay returns the greatest PointDelay of the current and the ended rules.
func (r *Recording) getMaxDelay() (delay int64) {
	for _, member := range r.Rules {
		delay = max(delay, member.PointDelay)
	}
	return delay
}

// getLoadWatermark returns the watermark at which a recording rule has replaced its predecessor.
func (r *Rule) getLoadWatermark() int64 { return max(r.LoadWatermark, r.Since) }

// GetVisibleTime returns the time through which the samples of a recording rule were visible at a watermark,
// after the reloads at watermarks through loadedThrough. No later reload changes the visible samples.
// Once a rule is replaced, its remaining points and its stale markers appear with the points of its successor.
func (r *Rule) GetVisibleTime(watermark, loadedThrough int64) int64 {
	switch {
	case r.getLoadWatermark() > loadedThrough:
		return min(r.applyDelay(watermark), r.Since)
	case r.successor == nil:
		return r.applyDelay(watermark)
	case r.successor.getLoadWatermark() > loadedThrough:
		return min(r.applyDelay(watermark), r.Until)
	}
	replacedAt := min(watermark, r.successor.getLoadWatermark())
	return max(min(r.applyDelay(replacedAt), r.Until), r.successor.GetVisibleTime(watermark, loadedThrough))
}

// applyDelay returns the last step that the query offset of a recording rule allows at a watermark.
func (r *Rule) applyDelay(watermark int64) int64 {
	return max(watermark-r.PointDelay, min(watermark, r.delayedAfter))
}

// matchRecordingRules sets continued for the definitions of each name whose current rules all stay,
// in their order. Otherwise they all end together, since their order decides between equal series.
func matchRecordingRules(previous *Set, definitions []Definition, continued []*Rule) {
	remaining := map[string][]*Rule{}
	for _, member := range previous.CurrentRules {
		if member.IsRecording {
			remaining[member.Name] = append(remaining[member.Name], member)
		}
	}
	for i, definition := range definitions {
		next := remaining[definition.Name]
		if definition.IsRecording && len(next) > 0 && next[0].PointsKey == definition.getPointsKey() &&
			next[0].QueryOffset == definition.QueryOffset && slices.Equal(next[0].LaterRules, definition.LaterRules) {
			continued[i], remaining[definition.Name] = next[0], next[1:]
		}
	}
	for i, definition := range definitions {
		if definition.IsRecording && len(remaining[definition.Name]) > 0 {
			continued[i] = nil
		}
	}
}

// similarities select what two alert rules of equal name and labels must also share to be one, the closest match first.
var similarities = []func(Definition) []any{
	func(d Definition) []any { return []any{d.Group, d.Expression, filepath.Base(d.File)} },
	func(d Definition) []any { return []any{d.Group, d.Expression} },
	func(d Definition) []any { return []any{d.Group, filepath.Base(d.File)} },
	func(d Definition) []any { return []any{d.Group} },
	func(d Definition) []any { return []any{d.Expression} },
}

// matchAlertRules sets continued for the alert rules among definitions.
func matchAlertRules(previous *Set, definitions []Definition, continued []*Rule) {
	isMatched := map[*Rule]bool{}
	for _, listShared := range similarities {
		getKey := func(d Definition) string { return computeDigest(d.Name, d.Labels, listShared(d)) }
		candidates := map[string][]*Rule{}
		for _, member := range previous.CurrentRules {
			if !member.IsRecording && !isMatched[member] {
				key := getKey(member.Definition)
				candidates[key] = append(candidates[key], member)
			}
		}
		for i, definition := range definitions {
			if definition.IsRecording || continued[i] != nil {
				continue
			}
			if key := getKey(definition); len(candidates[key]) > 0 {
				continued[i], candidates[key] = candidates[key][0], candidates[key][1:]
				isMatched[continued[i]] = true
			}
		}
	}
	// The ruler API moves a rule in two calls. The copy that the first has added continues the older rule that the second removes.
	originals := map[string]*Rule{}
	getKey := func(d Definition) string {
		return computeDigest(d.Name, d.Labels, d.Expression, d.For, d.KeepFiringFor)
	}
	for _, member := range previous.CurrentRules {
		if !member.IsRecording && !isMatched[member] {
			originals[getKey(member.Definition)] = member
		}
	}
	for i := 0; len(originals) > 0 && i < len(definitions); i++ {
		key := getKey(definitions[i])
		if original := originals[key]; original != nil && continued[i] != nil && !continued[i].IsRecording && original.LoadedAt < continued[i].LoadedAt {
			continued[i], originals[key] = original, nil
		}
	}
}

// assignIDs gives an alert rule the ID of the rule that it continues, or one that no current rule of previous has.
func assignIDs(previous *Set, definitions []Definition, continued []*Rule) []string {
	ids, isTaken := make([]string, len(definitions)), map[string]bool{}
	for _, member := range previous.CurrentRules {
		isTaken[member.RuleID] = !member.IsRecording
	}
	for i := range definitions {
		if continued[i] != nil && !continued[i].IsRecording {
			ids[i] = continued[i].RuleID
		} else {
			ids[i] = takeID(&definitions[i], isTaken)
		}
	}
	return ids
}

// listIDs returns the IDs of definitions. It numbers those that have none, and the same group, name and labels.
func listIDs(definitions []Definition) []string {
	ids, isTaken := make([]string, len(definitions)), map[string]bool{}
	for i, definition := range definitions {
		ids[i], isTaken[definition.ID] = definition.ID, true
	}
	for i := range definitions {
		if ids[i] == "" {
			ids[i] = takeID(&definitions[i], isTaken)
		}
	}
	return ids
}

// takeID adds the first free ID of a definition to isTaken.
func takeID(definition *Definition, isTaken map[string]bool) string {
	identity := computeDigest(definition.IsRecording, definition.Group, definition.Name, definition.Labels)
	id := identity
	for occurrence := 1; isTaken[id]; occurrence++ {
		id = identity + "-" + strconv.Itoa(occurrence)
	}
	isTaken[id] = true
	return id
}

// isReadByRecording reports whether a current or ended recording rule can select a metric name.
func (s *Set) isReadByRecording(name string) bool {
	return slices.ContainsFunc(s.AllRules, func(reader *Rule) bool { return reader.IsRecording && reader.canSelectName(name) })
}

func (r *Rule) canSelectName(name string) bool {
	return slices.ContainsFunc(r.Selectors, func(matchers []*labels.Matcher) bool { return CanSelectLabel(matchers, model.MetricNameLabel, name) })
}

// linkSuccessors sets the successor and the end time of each ended rule of the name.
func (r *Recording) linkSuccessors() {
	for _, ended := range r.Rules {
		for _, candidate := range r.Rules {
			if best := ended.successor; candidate.canSucceed(ended) && (best == nil ||
				cmp.Or(cmp.Compare(best.getSuccessionOrder(), candidate.getSuccessionOrder()), ended.scoreSuccessor(candidate)-ended.scoreSuccessor(best)) > 0) {
				ended.successor = candidate
			}
		}
	}
	for _, ended := range r.Rules {
		if ended.Until != 0 {
			ended.Recorded.EndTime = ended.findEndTime()
		}
	}
}

// canSucceed reports whether r starts at the end of a rule, and was loaded after it. Successors form no cycle.
func (r *Rule) canSucceed(ended *Rule) bool {
	return ended.Until != 0 && r.Since == ended.Until && (r.Until == 0 || r.Until >= r.Since) &&
		(ended.Since < ended.Until || r.LoadedAt > ended.LoadedAt)
}

// getSuccessionOrder orders the rules with one Since. They are of several loads if the earlier ones have no step.
func (r *Rule) getSuccessionOrder() int64 {
	if r.Until == r.Since {
		return r.LoadedAt
	}
	return math.MaxInt64
}

// scoreSuccessor is higher for a candidate that is likelier to continue the series of r.
func (r *Rule) scoreSuccessor(candidate *Rule) (score int) {
	for _, isEqual := range []bool{labels.Equal(r.Recorded.Labels, candidate.Recorded.Labels), r.Query == candidate.Query, r.Group == candidate.Group} {
		if score *= 2; isEqual {
			score++
		}
	}
	return score
}

// findEndTime returns the time of the stale markers of an ended rule: the first step of its
// successor, whose points replace those of the series that continue, or else its own next step.
func (r *Rule) findEndTime() int64 {
	next := cmp.Or(r.successor, r)
	time := cell.AlignDown(r.Until, next.StepInterval) + next.StepInterval
	if next != r && next.Until != 0 && time > next.Until {
		return next.findEndTime()
	}
	return time
}
