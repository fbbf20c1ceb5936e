package recording

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"regexp"
	"slices"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql/parser"

	"panedb/internal/compiler"
	"panedb/internal/rules/rewrite"
	"panedb/internal/rules/ruleeval"
	"panedb/internal/rules/ruleset"
	"panedb/internal/summary"
	"panedb/internal/topology"
)

// A step that precedes a deletion must keep the share of the deleted samples, and still follow late ones. So the
// deletion's record retains those samples until the steps are stored, and only those steps read them. Partitions
// cannot merge them, so the steps gather all their inputs. A rule beyond the limits below is frozen instead.
//
//	inputs = count (labels count timestampDelta:varint* value:8* histograms)*

const (
	// maxGatheredSeries bounds the stored series that the selectors of one rule match.
	maxGatheredSeries = 5000
	// maxGatheredBytes and Config.MemoryLimit/storeMemoryDivisor bound the inputs of all rules for which one deletion retains samples.
	maxGatheredBytes = 32 << 20
	// maxRetainedBytes bounds the encoded samples of one deletion.
	maxRetainedBytes = 384 << 10
	// expiryCheckInterval is the event time, in milliseconds, between two searches for retained samples that no step needs.
	expiryCheckInterval = 60_000
)

// errRetentionFull reports that retained samples would take over half of maxDeletionsBytes.
var errRetentionFull = errors.New("the deletions document has no room for retained samples")

// otherInputsPattern matches the parts of a formatted expression that read samples outside the windows of its selectors.
var otherInputsPattern = regexp.MustCompile(` @ |\binfo\(`)

// mergeRetainedSamples adds the selected samples of retained to series. At equal timestamps, a sample that was written after the deletion has precedence.
// It skips the records that are still provisional in s, whose samples would hide the points that s computes.
func mergeRetainedSamples(s *ruleset.Set, retained []ruleset.RetainedSamples, selection summary.Selection, series []summary.Series) []summary.Series {
	for _, deleted := range slices.Backward(retained) {
		if s.ProvisionalRecords[deleted.ProvisionalID] {
			continue
		}
		selected := ruleeval.SliceSeries(ruleeval.FilterSeries(deleted.Series, selection.MatcherSets), max(selection.MinTime, ruleset.MinTime)-1, selection.MaxTime)
		series = ruleeval.MergeStoredSeries(series, selected)
	}
	return series
}

// formatGatheringQuery returns the text of tree with every selector made a view.
func formatGatheringQuery(tree parser.Expr) string {
	return compiler.FormatExpression(rewrite.AddMatcherWhere(tree, ruleset.StepMatcher, func([]*labels.Matcher) bool { return true }))
}

// runRetainingTask is RunTasks for the steps of request, split where the retained samples that they read change.
func (s *Service) runRetainingTask(ctx context.Context, published topology.Published, request *pointRequest, whole *ruleeval.Task) {
	current := ruleeval.GetScope(ctx)
	whole.Parts = nil
	for remaining := whole.Steps; remaining.Count > 0 && !slices.ContainsFunc(whole.Parts, ruleeval.Part.EndsTask); {
		next, count := *whole, remaining.Count
		current.Retained = request.rule.ListRetainedSamples(remaining.Start)
		for _, retained := range current.Retained {
			count = min(count, remaining.CountThrough(retained.Through))
		}
		if len(current.Retained) > 0 {
			next.Text, next.IsOneOff = formatGatheringQuery(cmp.Or(request.restriction, request.rule.Tree)), true
		}
		next.Steps, remaining = remaining.Slice(0, count), remaining.Slice(count, remaining.Count)
		ruleeval.RunTasks(ruleeval.WithScope(ctx, current), s.Engine, published, &next)
		whole.Parts = append(whole.Parts, next.Parts...)
	}
}

// retainInputs sets retained and retainedTimes for the readers that are within the limits, and frozenReaders to the others.
func (d *deletion) retainInputs(ctx context.Context) error {
	d.retained, d.retainedTimes, d.frozenReaders = nil, map[string]int64{}, map[string][]*ruleset.Rule{}
	remainingBytes := min(d.Config.MemoryLimit/storeMemoryDivisor, maxGatheredBytes)
	for _, name := range slices.Sorted(maps.Keys(d.readers)) {
		for _, member := range d.readers[name] {
			var gatheredBytes int64
			err := runWithTimeout(ctx, func(ctx context.Context) (err error) {
				gatheredBytes, err = d.retainInputsOfRule(ctx, member, remainingBytes)
				return err
			})
			if err != nil && !isOverQueryLimit(err) {
				return fmt.Errorf("read the deleted samples that %s reads: %w", name, err)
			} else if remainingBytes -= gatheredBytes; gatheredBytes == 0 {
				d.frozenReaders[name] = append(d.frozenReaders[name], member)
			}
		}
	}
	return nil
}

// canGather reports whether the samples in the windows of the rule's selectors determine its points. The deletion also removes
// the markers of deltas and the samples after the watermark, and a sketch has other values than the samples.
func (d *deletion) canGather(member *ruleset.Rule) bool {
	hasDeltaRisks := len(d.set.ListDeltaRisks(member, topology.ReadDeltaIndex(d.Config.Cluster))) > 0
	return !hasDeltaRisks && member.Lookahead == 0 && !member.IsApproximate && !member.DependsOnRange && !otherInputsPattern.MatchString(member.Query)
}

// retainInputsOfRule returns the size of all samples that the unstored steps of member read. If that would
// exceed maxBytes, or the rule is beyond another limit, it returns 0 and retains nothing.
func (d *deletion) retainInputsOfRule(ctx context.Context, member *ruleset.Rule, maxBytes int64) (gatheredBytes int64, err error) {
	if !d.canRetain || maxBytes <= 0 || !d.canGather(member) {
		return 0, nil
	}
	boundary, err := d.GetBoundary(ctx, d.published, member)
	if err != nil {
		return 0, err
	}
	// Earlier steps decide the first stale markers, and other nodes can still use the previous boundary.
	selection := summary.Selection{MatcherSets: member.Selectors, MinTime: boundary - member.StepInterval - storeInterval - member.GetMaxInputAge(), MaxTime: d.published.Watermark}
	limited := selection
	limited.Limit, selection.MaxBytes = maxGatheredSeries+1, maxBytes
	if listed, err := d.Config.Summaries.ListSeries(ctx, d.published.Epoch, limited); err != nil || len(listed) > maxGatheredSeries {
		return 0, err
	}
	inputs, err := d.GetViews().ReadSamples(ctx, d.published, selection)
	if err != nil || ruleeval.EstimateBytes(inputs) > maxBytes {
		return 0, err
	}
	retained := ruleeval.MergeStoredSeries(d.retained, ruleeval.SliceSeries(ruleeval.FilterSeries(inputs, d.deleted.MatcherSets), d.deleted.MinTime-1, d.deleted.MaxTime))
	if len(ruleset.EncodeRetainedSeries(retained)) > maxRetainedBytes {
		return 0, nil
	}
	// The gathering query must be within the limits of a query too.
	trial := ruleeval.NewTask(member, formatGatheringQuery(member.Tree), member.ListEvaluatedSteps(boundary, d.getLastAffectedTime(member)))
	trial.IsOneOff = true
	ruleeval.RunTasks(ruleeval.WithScope(ctx, ruleeval.Scope{Retained: []ruleset.RetainedSamples{{}}}), d.Engine, d.published, &trial)
	if index := slices.IndexFunc(trial.Parts, ruleeval.Part.EndsTask); index >= 0 {
		return 0, trial.Parts[index].Err
	}
	key := member.GetFrozenKey()
	d.retained, d.retainedTimes[key] = retained, max(d.retainedTimes[key], d.getLastAffectedTime(member))
	return ruleeval.EstimateBytes(inputs), nil
}

// expireRetainedSamples removes, on one node, the deleted samples whose steps are all stored. The next check repeats it after an error.
func (s *Service) expireRetainedSamples(ctx context.Context, published topology.Published) {
	current := s.GetInstalledRuleSet()
	if current.Set.RetainingDeletionCount == 0 || published.Watermark < s.recorder.nextExpiryCheck || s.CountPrecedingNodes() > 0 {
		return
	}
	s.recorder.nextExpiryCheck = published.Watermark + expiryCheckInterval
	_ = runWithTimeout(ctx, func(ctx context.Context) error {
		records, err := s.listPendingDeletions(ctx, published, current)
		if err != nil || ruleset.CountRetainingDeletions(records) == current.Set.RetainingDeletionCount {
			return err
		}
		return s.addDeletionRecord(ctx, ruleset.DeletionRecord{})
	})
}
