package rules

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"maps"
	"slices"
	"strconv"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql/parser"
	"github.com/zeebo/xxh3"

	"panedb/internal/cell"
	"panedb/internal/compiler"
	"panedb/internal/errid"
	"panedb/internal/matrix"
	"panedb/internal/summary"
	"panedb/internal/topology"
	"panedb/internal/work"
)

// Storing a point keeps it, but cannot keep it absent. So a deletion also freezes the series and steps that
// it has stored: they have their stored samples, and no computed one.

const (
	deletionsDocumentKey = "rules-deletions"
	// From maxDeletionsBytes on, a deletion that freezes a step is refused until earlier ones are stored.
	maxDeletionsBytes = 2 << 20
)

var errDeletionsPending = errid.Define("deletions-pending", errid.Unavailable)

// deletionRecord is an element of the deletions document, a JSON array.
type deletionRecord struct {
	// Epoch is the first that has the stored samples of the frozen steps. Earlier ones ignore the record.
	Epoch uint64 `json:"epoch"`
	// Selectors and MinTime are those of the deletion. Selectors is empty unless a rule has a DeletedThrough.
	Selectors []string `json:"selectors,omitempty"`
	MinTime   int64    `json:"minTime"`
	// Pairs holds the pairSet of the deleted inputs.
	Pairs       []byte `json:"pairs,omitempty"`
	IsTruncated bool   `json:"isTruncated,omitempty"`
	// Inputs holds the deleted samples that the rules with a RetainedThrough read, as encodeRetainedSeries writes them.
	Inputs []byte `json:"inputs,omitempty"`
	// IsProvisional marks a record whose deletion has hidden nothing yet. Only an evaluation that spans its replacement reads its Inputs.
	IsProvisional bool `json:"isProvisional,omitempty"`
	// Rules is keyed by rule.getFrozenKey.
	Rules map[string]frozenSteps `json:"rules"`
}

// frozenSteps says which computed samples of one rule a deletion hides or preserves.
type frozenSteps struct {
	// The series that can read a deleted one are frozen in (After, Through], and all series at FailedSteps.
	After       int64   `json:"after"`
	Through     int64   `json:"through"`
	FailedSteps []int64 `json:"failedSteps,omitempty"`
	// The rule's own series that the deletion selects have no sample from MinTime to DeletedThrough.
	DeletedThrough int64 `json:"deletedThrough,omitempty"`
	// VisibleThrough is the rule's last evaluated time at a deletion with a DeletedThrough. Retained steps of its readers can read the stale markers through it.
	VisibleThrough int64 `json:"visibleThrough,omitempty"`
	// The steps through RetainedThrough read the Inputs of the record.
	RetainedThrough int64 `json:"retainedThrough,omitempty"`
}

func (f frozenSteps) getLastTime() int64 { return max(f.Through, f.DeletedThrough, f.RetainedThrough) }

func hasDeletedPoints(rules map[string]frozenSteps) bool {
	return slices.ContainsFunc(slices.Collect(maps.Values(rules)), func(steps frozenSteps) bool { return steps.DeletedThrough != 0 })
}

// frozenRange is the decoded form of frozenSteps and their deletionRecord.
type frozenRange struct {
	frozenSteps
	epochNumber uint64
	matcherSets [][]*labels.Matcher
	minTime     int64
	pairs       pairSet
}

// listSeriesSelectors returns the selectors of the rule's expression, restricted to the rows with some labels.
func (r *rule) listSeriesSelectors(recorded labels.Labels) (selectors [][]*labels.Matcher, canRecord bool) {
	var restrictions []*labels.Matcher
	recorded.Range(func(label labels.Label) {
		restrictions = append(restrictions, labels.MustNewMatcher(labels.MatchEqual, label.Name, label.Value))
	})
	if restricted := r.recorded.Restrict(restrictions); restricted != nil {
		return parser.ExtractSelectors(restricted), true
	}
	return nil, false
}

// getFrozenKey is equal for rules that differ only in their query offset. They have equal points, so a deletion applies the latest of their times to all.
func (r *rule) getFrozenKey() string { return r.pointsKey + "@" + strconv.FormatInt(r.LoadedAt, 10) }

func decodeDeletions(encoded []byte) (records []deletionRecord, err error) {
	if len(encoded) > 0 {
		err = json.Unmarshal(encoded, &records)
	}
	return records, err
}

// applyDeletions sets rule.frozen and rule.retained from the encoded document, before the set is shared.
func (s *ruleSet) applyDeletions(encoded []byte) error {
	records, err := decodeDeletions(encoded)
	members := map[string][]*rule{}
	for _, member := range s.allRules {
		members[member.getFrozenKey()] = append(members[member.getFrozenKey()], member)
	}
	s.retainingDeletionCount, s.provisionalRecords = countRetainingDeletions(records), map[uint64]bool{}
	for _, record := range records {
		s.deletionEpoch = max(s.deletionEpoch, record.Epoch)
		inputs, err := decodeRetainedSeries(record.Inputs)
		if err != nil {
			return err
		}
		var provisionalID uint64
		if record.IsProvisional {
			provisionalID = xxh3.HashSeed(record.Inputs, record.Epoch)
			s.provisionalRecords[provisionalID] = true
		}
		shared := frozenRange{epochNumber: record.Epoch, minTime: record.MinTime, pairs: decodePairSet(record.Pairs, record.IsTruncated)}
		if shared.matcherSets, err = compiler.Parser().ParseMetricSelectors(record.Selectors); err != nil {
			return err
		}
		for key, steps := range record.Rules {
			shared.frozenSteps = steps
			for _, member := range members[key] {
				member.frozen, member.frozenThrough = append(member.frozen, shared), max(member.frozenThrough, steps.getLastTime())
				if steps.RetainedThrough != 0 {
					member.retained = append(member.retained, retainedSamples{steps.RetainedThrough, inputs, provisionalID})
				}
			}
		}
	}
	return err
}

// newRecord returns the record of the deletion's last pass.
func (d *deletion) newRecord() (deletionRecord, error) {
	record := deletionRecord{MinTime: d.deleted.MinTime, Inputs: encodeRetainedSeries(d.retained), Rules: maps.Clone(d.frozen)}
	for key, through := range d.retainedTimes {
		steps := record.Rules[key]
		steps.RetainedThrough = through
		record.Rules[key] = steps
	}
	if slices.ContainsFunc(slices.Collect(maps.Values(d.frozen)), func(steps frozenSteps) bool { return steps.After < steps.Through }) {
		record.Pairs, record.IsTruncated = d.pairs.encodeMasks(), d.pairs.isTruncated
	}
	if !hasDeletedPoints(record.Rules) {
		return record, nil
	}
	for _, matchers := range d.deleted.MatcherSets {
		record.Selectors = append(record.Selectors, formatSelector(matchers))
	}
	_, err := compiler.Parser().ParseMetricSelectors(record.Selectors) // No node could read the rule set with such a record.
	return record, err
}

// newProvisionalRecord returns a record with only the Inputs and each RetainedThrough of r.
func (r *deletionRecord) newProvisionalRecord() deletionRecord {
	provisional := deletionRecord{MinTime: r.MinTime, Inputs: r.Inputs, IsProvisional: true, Rules: map[string]frozenSteps{}}
	for key, steps := range r.Rules {
		if steps.RetainedThrough != 0 {
			provisional.Rules[key] = frozenSteps{RetainedThrough: steps.RetainedThrough}
		}
	}
	return provisional
}

// addDeletionRecord also removes the rules of other records whose steps have long been stored, and the provisional records that added replaces.
func (s *Service) addDeletionRecord(ctx context.Context, added deletionRecord) error {
	for isReplaced := false; !isReplaced; {
		published, err := s.config.Cluster.SyncDocuments(ctx)
		if err != nil {
			return err
		}
		current := s.getInstalledRuleSet()
		records, err := s.listPendingDeletions(ctx, published, current)
		if err != nil {
			return err
		}
		if !added.IsProvisional {
			records = slices.DeleteFunc(records, func(record deletionRecord) bool {
				return record.IsProvisional && bytes.Equal(record.Inputs, added.Inputs)
			})
		}
		added.Epoch = published.Number
		encoded, _ := json.Marshal(append(records, added)) // Strings, integers and their containers always marshal.
		if len(added.Inputs) > 0 && len(encoded) > maxDeletionsBytes/2 {
			return errRetentionFull
		} else if len(records) > 0 && len(added.Rules) > 0 && len(encoded) > maxDeletionsBytes {
			return errDeletionsPending.Errorf("%d deletions wait for recorded points to be stored, and their records exceed %d bytes; retry later", len(records), maxDeletionsBytes)
		}
		if isReplaced, err = s.config.Cluster.ReplaceDocument(ctx, deletionsDocumentKey, current.encodedDeletions, encoded); err != nil {
			return err
		}
	}
	return nil
}

// listPendingDeletions keeps frozen steps for one more storeInterval after they are stored, because nodes cache the boundaries.
func (s *Service) listPendingDeletions(ctx context.Context, published topology.Published, current *installedRuleSet) ([]deletionRecord, error) {
	records, decodeErr := decodeDeletions(current.encodedDeletions)
	markers, err := s.getMarkers(ctx, published)
	if err = cmp.Or(err, decodeErr); err != nil {
		return nil, err
	}
	expiredThrough := map[string]int64{}
	for _, member := range current.set.allRules {
		if member.IsRecording {
			expiredThrough[member.getFrozenKey()] = markers.getStoredTime(member.Name, published.Number) - member.interval - storeInterval
		}
	}
	for i, record := range records {
		maps.DeleteFunc(record.Rules, func(key string, steps frozenSteps) bool {
			through, isLoaded := expiredThrough[key]
			return !isLoaded || steps.getLastTime() <= through
		})
		if !slices.ContainsFunc(slices.Collect(maps.Values(record.Rules)), func(steps frozenSteps) bool { return steps.RetainedThrough != 0 }) {
			records[i].Inputs = nil
		}
	}
	return slices.DeleteFunc(records, func(record deletionRecord) bool { return len(record.Rules) == 0 }), nil
}

// applyFrozenSteps takes the computed samples of member that matchers select at times, and returns them without the frozen ones.
func (s *Service) applyFrozenSteps(ctx context.Context, published topology.Published, member *rule, matchers []*labels.Matcher, computed rulePoints, times timeRange) ([]summary.Series, error) {
	var ranges []*frozenRange
	for i := range member.frozen {
		if frozen := &member.frozen[i]; frozen.epochNumber <= published.Number && times.after < member.recorded.GetNextSampleTime(frozen.getLastTime()) {
			ranges = append(ranges, frozen)
		}
	}
	if len(ranges) == 0 {
		return computed.series, nil
	}
	series := make([]summary.Series, len(computed.series))
	for i := range series {
		series[i] = member.removeFrozenSamples(computed.series[i], ranges, true)
	}
	// The step after a frozen range ends the series that are stored in it, and that it does not continue.
	isVisited := map[int64]bool{}
	for _, frozen := range ranges {
		next := member.recorded.GetNextSampleTime(frozen.Through)
		if frozen.After >= frozen.Through || next <= times.after || next > times.through || computed.failures[next] != nil || isVisited[next] {
			continue
		}
		isVisited[next] = true
		markers, err := s.listFinalMarkers(ctx, published, member, matchers, ranges, next)
		if err != nil {
			return nil, err
		}
		series = mergeSeries(series, markers)
	}
	return slices.DeleteFunc(series, func(series summary.Series) bool { return len(series.Timestamps) == 0 }), nil
}

// listFinalMarkers returns a stale marker at next for each series of member that is frozen before it, and ends with a stored point.
func (s *Service) listFinalMarkers(ctx context.Context, published topology.Published, member *rule, matchers []*labels.Matcher, ranges []*frozenRange, next int64) (markers []summary.Series, err error) {
	selection := summary.Selection{
		MatcherSets: [][]*labels.Matcher{append(slices.Clone(matchers), newNameMatcher(member.Name))},
		MinTime:     cell.AlignDown(member.clampToLastStep(next-1), member.interval), MaxTime: next - 1, IsForRules: work.GetOrigin(ctx).IsReserved,
	}
	if slices.ContainsFunc(ranges, func(frozen *frozenRange) bool { return len(frozen.FailedSteps) > 0 }) {
		selection.MinTime -= topology.LookbackDelta
	}
	stored, err := s.config.Summaries.ReadSamples(ctx, published.Epoch, selection)
	for _, series := range stored {
		last := len(series.Timestamps) - 1
		if last < 0 || isStaleMarker(series, last) || series.Timestamps[last] != cell.AlignDown(series.Timestamps[last], member.interval) {
			continue
		}
		selectors, _ := member.listSeriesSelectors(series.Labels)
		if slices.ContainsFunc(ranges, func(frozen *frozenRange) bool {
			return frozen.endsBefore(member, next) && frozen.pairs.canSelect(selectors)
		}) {
			markers = append(markers, member.removeFrozenSamples(summary.Series{Labels: series.Labels, Timestamps: []int64{next}, Values: []float64{matrix.Absent}}, ranges, false))
		}
	}
	return markers, err
}

func (f *frozenRange) hasDeletedTime(time int64) bool {
	return time >= f.minTime && time <= f.DeletedThrough
}

// endsBefore reports whether time is that of the first step of member after the frozen ones.
func (f *frozenRange) endsBefore(member *rule, time int64) bool {
	return f.After < f.Through && time == member.recorded.GetNextSampleTime(f.Through)
}

// removeFrozenSamples modifies no slice of series. If isComputed, it also removes
// a stale marker directly after a range, which follows from a point that is not stored. It removes one after VisibleThrough that ends only deleted points.
func (r *rule) removeFrozenSamples(series summary.Series, ranges []*frozenRange, isComputed bool) summary.Series {
	selectors, _ := r.listSeriesSelectors(series.Labels)
	for _, frozen := range ranges {
		isFrozen, isDeleted := frozen.pairs.canSelect(selectors), frozen.DeletedThrough != 0 && matchesAny(frozen.matcherSets, series.Labels.Get)
		if !isFrozen && !isDeleted && len(frozen.FailedSteps) == 0 {
			continue
		}
		kept := summary.Series{Labels: series.Labels}
		for i, time := range series.Timestamps {
			switch {
			case isFrozen && (time > frozen.After && time <= frozen.Through || isComputed && isStaleMarker(series, i) && frozen.endsBefore(r, time)):
			case isDeleted && frozen.hasDeletedTime(time):
			case isDeleted && time > frozen.VisibleThrough && isStaleMarker(series, i) && frozen.hasDeletedTime(time-r.interval) && frozen.hasDeletedTime(time-r.interval-topology.LookbackDelta):
			case containsTime(frozen.FailedSteps, time):
			default:
				appendSample(&kept, time, series.Values[i], getHistogram(series, i))
			}
		}
		series = kept
	}
	return series
}

// isFrozen reports whether a deletion hides the computed sample of a series at a time.
func (r *rule) isFrozen(series labels.Labels, time int64) bool {
	for i := 0; time <= r.frozenThrough && i < len(r.frozen); i++ {
		sample := summary.Series{Labels: series, Timestamps: []int64{time}, Values: []float64{0}}
		if len(r.removeFrozenSamples(sample, []*frozenRange{&r.frozen[i]}, false).Timestamps) == 0 {
			return true
		}
	}
	return false
}

// formatSelector returns a text that parses again.
func formatSelector(matchers []*labels.Matcher) string {
	return compiler.EscapePrinted((&parser.VectorSelector{LabelMatchers: matchers}).String())
}
