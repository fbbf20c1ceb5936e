package rules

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

	"panedb/internal/partition"
	"panedb/internal/rules/rewrite"
	"panedb/internal/summary"
	"panedb/internal/topology"
	"panedb/internal/wire"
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

// retainedSamples holds deleted series in label order, which the steps of a rule through a time still read.
type retainedSamples struct {
	through int64
	series  []summary.Series
	// provisionalID identifies their record if that is provisional, and is 0 otherwise.
	provisionalID uint64
}

func encodeRetainedSeries(series []summary.Series) []byte {
	if len(series) == 0 {
		return nil
	}
	var encoder wire.Encoder
	encoder.Count(len(series))
	for _, member := range series {
		encoder.Labels(member.Labels)
		encoder.Count(len(member.Timestamps))
		var previous int64
		for _, timestamp := range member.Timestamps {
			encoder.Varint(timestamp - previous)
			previous = timestamp
		}
		encoder.Float64s(member.Values)
		partition.EncodeHistograms(&encoder, member.Histograms)
	}
	return encoder.Bytes
}

func decodeRetainedSeries(encoded []byte) ([]summary.Series, error) {
	if len(encoded) == 0 {
		return nil, nil
	}
	decoder := wire.NewDecoder(encoded)
	series := make([]summary.Series, decoder.Count())
	for i := range series {
		member := summary.Series{Labels: decoder.Labels(), Timestamps: make([]int64, decoder.Count())}
		var timestamp int64
		for index := range member.Timestamps {
			timestamp += decoder.Varint()
			member.Timestamps[index] = timestamp
		}
		member.Values = make([]float64, len(member.Timestamps))
		decoder.Float64s(member.Values)
		member.Histograms = partition.DecodeHistograms(decoder, len(member.Values))
		series[i] = member
	}
	return series, decoder.Finish()
}

// listRetainedSamples returns those that the rule's step at a time reads, the oldest deletion first.
func (r *rule) listRetainedSamples(time int64) (retained []retainedSamples) {
	for _, candidate := range r.retained {
		if time <= candidate.through {
			retained = append(retained, candidate)
		}
	}
	return retained
}

// mergeRetainedSamples adds the selected samples of retained to series. At equal timestamps, a sample that was written after the deletion has precedence.
// It skips the records that are still provisional in s, whose samples would hide the points that s computes.
func (s *ruleSet) mergeRetainedSamples(retained []retainedSamples, selection summary.Selection, series []summary.Series) []summary.Series {
	for _, deleted := range slices.Backward(retained) {
		if s.provisionalRecords[deleted.provisionalID] {
			continue
		}
		selected := sliceSeries(filterSeries(deleted.series, selection.MatcherSets), max(selection.MinTime, minTime)-1, selection.MaxTime)
		series = mergeStoredSeries(series, selected)
	}
	return series
}

// formatGatheringQuery returns the text of tree with every selector made a view.
func formatGatheringQuery(tree parser.Expr) string {
	return rewrite.AddMatcherWhere(tree, stepMatcher, func([]*labels.Matcher) bool { return true }).String()
}

// runRetainingTask is runTasks for the steps of request, split where the retained samples that they read change.
func (s *Service) runRetainingTask(ctx context.Context, published topology.Published, request *pointRequest, whole *task) {
	current := getScope(ctx)
	whole.parts = nil
	for remaining := whole.steps; remaining.Count > 0 && !slices.ContainsFunc(whole.parts, part.endsTask); {
		next, count := *whole, remaining.Count
		current.retained = request.rule.listRetainedSamples(remaining.Start)
		for _, retained := range current.retained {
			count = min(count, remaining.CountThrough(retained.through))
		}
		if len(current.retained) > 0 {
			next.text, next.isOneOff = formatGatheringQuery(cmp.Or(request.restriction, request.rule.tree)), true
		}
		next.steps, remaining = remaining.Slice(0, count), remaining.Slice(count, remaining.Count)
		runTasks(withScope(ctx, current), s.engine, published, &next)
		whole.parts = append(whole.parts, next.parts...)
	}
}

// endsTask reports an error that leaves the points of the task undetermined.
func (p part) endsTask() bool { return p.Err != nil && !isRuleFailure(p.Err) }

// retainInputs sets retained and retainedTimes for the readers that are within the limits, and frozenReaders to the others.
func (d *deletion) retainInputs(ctx context.Context) error {
	d.retained, d.retainedTimes, d.frozenReaders = nil, map[string]int64{}, map[string][]*rule{}
	remainingBytes := min(d.config.MemoryLimit/storeMemoryDivisor, maxGatheredBytes)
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
func (d *deletion) canGather(member *rule) bool {
	hasDeltaRisks := d.getInstalledRuleSet().hasDeltas && len(d.set.listDeltaRisks(member)) > 0
	return !hasDeltaRisks && member.lookahead == 0 && !member.isApproximate && !member.dependsOnRange && !otherInputsPattern.MatchString(member.query)
}

// retainInputsOfRule returns the size of all samples that the unstored steps of member read. If that would
// exceed maxBytes, or the rule is beyond another limit, it returns 0 and retains nothing.
func (d *deletion) retainInputsOfRule(ctx context.Context, member *rule, maxBytes int64) (gatheredBytes int64, err error) {
	if !d.canRetain || maxBytes <= 0 || !d.canGather(member) {
		return 0, nil
	}
	boundary, err := d.getBoundary(ctx, d.published, member)
	if err != nil {
		return 0, err
	}
	// Earlier steps decide the first stale markers, and other nodes can still use the previous boundary.
	selection := summary.Selection{MatcherSets: member.selectors, MinTime: boundary - member.interval - storeInterval - member.getMaxInputAge(), MaxTime: d.published.Watermark}
	limited := selection
	limited.Limit, selection.MaxBytes = maxGatheredSeries+1, maxBytes
	if listed, err := d.config.Summaries.ListSeries(ctx, d.published.Epoch, limited); err != nil || len(listed) > maxGatheredSeries {
		return 0, err
	}
	inputs, err := d.GetViews().ReadSamples(ctx, d.published, selection)
	if err != nil || estimateBytes(inputs) > maxBytes {
		return 0, err
	}
	retained := mergeStoredSeries(d.retained, sliceSeries(filterSeries(inputs, d.deleted.MatcherSets), d.deleted.MinTime-1, d.deleted.MaxTime))
	if len(encodeRetainedSeries(retained)) > maxRetainedBytes {
		return 0, nil
	}
	// The gathering query must be within the limits of a query too.
	trial := member.newTask(formatGatheringQuery(member.tree), member.listEvaluatedSteps(boundary, d.getLastAffectedTime(member)))
	trial.isOneOff = true
	runTasks(withScope(ctx, scope{retained: []retainedSamples{{}}}), d.engine, d.published, &trial)
	if index := slices.IndexFunc(trial.parts, part.endsTask); index >= 0 {
		return 0, trial.parts[index].Err
	}
	key := member.getFrozenKey()
	d.retained, d.retainedTimes[key] = retained, max(d.retainedTimes[key], d.getLastAffectedTime(member))
	return estimateBytes(inputs), nil
}

// expireRetainedSamples removes, on one node, the deleted samples whose steps are all stored. The next check repeats it after an error.
func (s *Service) expireRetainedSamples(ctx context.Context, published topology.Published) {
	current := s.getInstalledRuleSet()
	if current.set.retainingDeletionCount == 0 || published.Watermark < s.recorder.nextExpiryCheck || s.countPrecedingNodes() > 0 {
		return
	}
	s.recorder.nextExpiryCheck = published.Watermark + expiryCheckInterval
	_ = runWithTimeout(ctx, func(ctx context.Context) error {
		records, err := s.listPendingDeletions(ctx, published, current)
		if err != nil || countRetainingDeletions(records) == current.set.retainingDeletionCount {
			return err
		}
		return s.addDeletionRecord(ctx, deletionRecord{})
	})
}

func countRetainingDeletions(records []deletionRecord) (count int) {
	for _, record := range records {
		if len(record.Inputs) > 0 {
			count++
		}
	}
	return count
}
