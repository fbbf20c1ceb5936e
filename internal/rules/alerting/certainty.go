package alerting

import (
	"cmp"
	"context"
	"math"
	"slices"

	"github.com/prometheus/prometheus/model/labels"

	"panedb/internal/rules/alertstore"
	"panedb/internal/rules/condition"
	"panedb/internal/rules/timeline"
	"panedb/internal/syncutil"
)

// A start that only a few series of a large group hold is released if their samples cannot disprove it. That takes a query
// as costly as the rule, so it runs only for such a start, and in a batch after the one that sends the other rules' pages.

// uncertainStarts describes the timeline.UncertainStart alerts of a rule, as of its last confirmation.
type uncertainStarts struct {
	// activeAt is their least ActiveAt. It is 0 if there are none, or if the rule cannot have certain rows.
	activeAt int64
	// heldTime is the first step at which one of them is held.
	heldTime int64
	// rows has the ActiveAt of each, by the labels of its row. It is immutable.
	rows map[labels.Labels]int64
	// checkedWatermark is that of the last epoch at which the certain rows were read.
	checkedWatermark int64
}

func (u uncertainStarts) needsCheck(watermark int64) bool {
	return u.activeAt != 0 && u.checkedWatermark < watermark
}

// observeUncertainStarts returns the first step at which one of starts is awaited, or math.MaxInt64.
func (r *groupRun) observeUncertainStarts(state *alertRule, starts []timeline.UncertainStart[*alertstore.Identity]) (firstTime int64) {
	firstTime, activeAt := int64(math.MaxInt64), int64(math.MaxInt64)
	state.uncertain.heldTime = math.MaxInt64
	for _, start := range starts {
		state.uncertain.heldTime = min(state.uncertain.heldTime, start.From)
		if activeAt = min(activeAt, start.ActiveAt); start.IsAwaited {
			firstTime = min(firstTime, start.From)
		}
	}
	state.uncertain.rows = nil
	allowsOmission := slices.ContainsFunc(starts, func(start timeline.UncertainStart[*alertstore.Identity]) bool { return start.AllowsOmission })
	canCheck := func(next *segment) bool {
		certainty := r.conditions.GetCertainty(next.definition)
		return certainty == condition.CertainByBounds || certainty == condition.CertainByOmission && allowsOmission
	}
	if len(starts) == 0 || !slices.ContainsFunc(state.segments, canCheck) {
		activeAt = 0
	} else {
		state.uncertain.rows = map[labels.Labels]int64{}
		for _, start := range starts {
			row := start.Labels.Source.Value()
			state.uncertain.rows[row] = min(cmp.Or(state.uncertain.rows[row], start.ActiveAt), start.ActiveAt)
		}
	}
	state.uncertain.activeAt = activeAt
	return firstTime
}

// readCertainRows sets those of the segments of reads without a new step.
func (r *groupRun) readCertainRows(ctx context.Context, reads []*ruleRead) {
	ctx, cancel := context.WithTimeout(ctx, slowStepDuration)
	defer cancel()
	reads = slices.DeleteFunc(slices.Clone(reads), func(read *ruleRead) bool { return read.uncertain.activeAt == 0 })
	syncutil.RunParallel(len(reads), maxParallelRules, func(index int) {
		for i := range reads[index].segments {
			next := &reads[index].segments[i]
			steps := next.request.Steps
			if steps = steps.Slice(steps.CountThrough(reads[index].uncertain.activeAt-1), steps.Count); steps.Count == 0 {
				continue
			}
			request := condition.CertaintyRequest{
				Rule: next.request.Rule, Steps: steps, HeldTime: reads[index].uncertain.heldTime, HeldRows: reads[index].uncertain.rows,
				TimedOut: next.inputs.ListTimedOutGaps(),
			}
			if next.certain, next.certainErr = r.conditions.ReadCertainRows(ctx, r.published, request); next.certainErr != nil {
				r.Config.Logger.Debug("The certain rows of a rule could not be read", "rule", request.Rule.Name, "err", next.certainErr)
			}
		}
	})
}
