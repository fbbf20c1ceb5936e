package rules

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"

	"panedb/internal/budget"
	"panedb/internal/errid"
	"panedb/internal/summary"
	"panedb/internal/topology"
)

// ErrPointsOmitted reports recorded names whose unstored points no query can compute within its limits.
var ErrPointsOmitted = errors.New("the newest points of some recording rules are omitted, and queries of them fail too")

const startDocumentKey = "rules-start"

// startDocument bounds the Since of all rules, present and future, in a cluster that began with an import or a restore.
type startDocument struct {
	RecordingSince int64 `json:"recordingSince"`
	AlertSince     int64 `json:"alertSince"`
}

// applyStart applies an encoded startDocument, which may be empty, to the rules of d.
func (d *document) applyStart(encoded []byte) error {
	if len(encoded) == 0 {
		return nil
	}
	var start startDocument
	err := json.Unmarshal(encoded, &start)
	for i := range d.Rules {
		if definition := &d.Rules[i]; definition.IsRecording {
			// The imported points end one query offset before the imported samples.
			definition.Since = max(definition.Since, start.RecordingSince-max(0, definition.QueryOffset.Milliseconds()))
		} else {
			definition.Since = max(definition.Since, start.AlertSince-definition.QueryOffset.Milliseconds())
		}
	}
	return err
}

// SkipHistory precedes each write of imported samples. In a cluster without a watermark, it starts the alert
// rules now, and the recording rules after historyEnd or, while that is 0 for unknown, as if they were loaded now.
// A historyEnd that is ahead of the clock counts as now.
func (s *Service) SkipHistory(ctx context.Context, historyEnd int64) error {
	published, err := s.config.Cluster.WaitPublished(ctx, 0)
	if err != nil || published.Watermark != 0 || s.config.Cluster.Map().ClusterVersion < topology.ClusterVersion2 {
		return err
	}
	s.reloadMutex.Lock()
	defer s.reloadMutex.Unlock()
	var current startDocument
	if encoded, _ := s.config.Cluster.GetDocument(startDocumentKey); json.Unmarshal(encoded, &current) == nil && (historyEnd == 0 || historyEnd == current.RecordingSince) {
		return nil
	}
	now := s.getClock().UnixMilli()
	encoded, _ := json.Marshal(startDocument{min(cmp.Or(historyEnd, now-initialHistory), now), now}) // Integers always marshal.
	return s.config.Cluster.PutDocument(ctx, startDocumentKey, encoded)
}

// IsStateMetric reports whether a metric holds the progress of a cluster's rules, which means nothing to another cluster, or later.
func IsStateMetric(name string) bool {
	return slices.Contains([]string{BoundaryMetric, sizeMetric, failedMetric, checkedMetric, stateMetric, evaluatedMetric, deliveredMetric, deferredMetric}, name)
}

// NewComputedFilter returns a function that reports whether the rules have yet to store the step of a series at a time.
func (s *Service) NewComputedFilter(ctx context.Context, series labels.Labels) (isComputed func(time int64) bool, err error) {
	ranges := map[*rule]timeRange{}
	published, err := s.config.Cluster.WaitPublished(ctx, 0)
	if recorded := s.getRuleSet().recordings[series.Get(model.MetricNameLabel)]; err == nil && recorded != nil {
		for _, member := range recorded.rules {
			unstored := timeRange{member.Since, cmp.Or(member.Until, allTimes.through)}
			if published.Watermark != 0 {
				if unstored.after, err = s.getBoundary(ctx, published, member); err != nil {
					return nil, err
				}
			}
			if unstored.after != 0 && member.hasRecorded(series) {
				ranges[member] = unstored
			}
		}
	}
	return func(time int64) bool {
		for member, unstored := range ranges {
			if time > unstored.after && time <= unstored.through && !member.isFrozen(series, time) {
				return true
			}
		}
		return false
	}, err
}

// VisitUnstoredPoints calls visit with the recorded samples that a query at an epoch sees and the store lacks.
// The calls for one series are in time order. After ErrPointsOmitted it has visited all other names.
// If visit refuses its samples with budget.ErrExhausted, it gets them again in shorter ranges of time.
func (s *Service) VisitUnstoredPoints(ctx context.Context, published topology.Published, visit func([]summary.Series) error) error {
	set := s.getRuleSet()
	var omitted []string
	for i := 0; published.Watermark != 0 && i < len(set.recordedNames); i++ {
		name := set.recordedNames[i]
		if err := s.visitPointsOfName(ctx, published, set, set.recordings[name], visit); isOverQueryLimit(err) {
			omitted = append(omitted, name+": "+err.Error())
		} else if err != nil {
			return err
		}
	}
	if len(omitted) > 0 {
		return fmt.Errorf("%w: %.2000s", ErrPointsOmitted, strings.Join(omitted, "; "))
	}
	return nil
}

func isOverQueryLimit(err error) bool {
	_, kind := errid.From(err)
	return err != nil && kind == errid.Limit
}

// getOldestBoundary returns the time after which a name has unstored points.
func (s *Service) getOldestBoundary(ctx context.Context, published topology.Published, recorded *recording) (int64, error) {
	oldest := published.Watermark
	for _, member := range recorded.rules {
		boundary, err := s.getBoundary(ctx, published, member)
		if err != nil {
			return 0, err
		}
		oldest = min(oldest, boundary)
	}
	return oldest, nil
}

func (s *Service) visitPointsOfName(ctx context.Context, published topology.Published, set *ruleSet, recorded *recording, visit func([]summary.Series) error) error {
	after, err := s.getOldestBoundary(ctx, published, recorded)
	for length := int64(maxStoreRange); err == nil && after < published.Watermark; {
		selection := summary.Selection{MatcherSets: [][]*labels.Matcher{{newNameMatcher(recorded.name)}}, MinTime: after + 1, MaxTime: after + length}
		var points []summary.Series
		if points, err = s.readUnstoredPoints(ctx, published, set, selection); err == nil && len(points) > 0 {
			err = visit(points)
		}
		if errors.Is(err, budget.ErrExhausted) && length > topology.PaneWidth {
			length, err = length/2, nil
		} else {
			after += length
		}
	}
	return err
}
