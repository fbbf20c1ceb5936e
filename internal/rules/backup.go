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
	"panedb/internal/cell"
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

// SkipHistory precedes each write of imported samples, the newest of which is at newestTime. historyEnd is the time through
// which their source has evaluated its rules, or 0 while that is unknown. A historyEnd that is ahead of the clock counts as now.
func (s *Service) SkipHistory(ctx context.Context, historyEnd, newestTime int64) error {
	published, err := s.config.Cluster.WaitPublished(ctx, 0)
	if err != nil {
		return err
	}
	s.reloadMutex.Lock()
	defer s.reloadMutex.Unlock()
	for {
		previous, _ := s.config.Cluster.GetDocument(startDocumentKey)
		var current startDocument
		_ = json.Unmarshal(previous, &current) // It stays zero if there is no document.
		next, err := s.findStart(ctx, published, current, historyEnd, newestTime)
		if err != nil || next == current {
			return err
		}
		encoded, _ := json.Marshal(next) // Integers always marshal.
		if isReplaced, err := s.config.Cluster.ReplaceDocument(ctx, startDocumentKey, previous, encoded); err != nil || isReplaced {
			return err
		} else if published, err = s.config.Cluster.SyncDocuments(ctx); err != nil {
			return err
		}
	}
}

// findStart, in a cluster without a watermark, starts the alert rules now, and the recording rules after historyEnd or as if
// they were loaded now. A later import moves that start past its own samples, as far as those precede the first import.
func (s *Service) findStart(ctx context.Context, published topology.Published, current startDocument, historyEnd, newestTime int64) (startDocument, error) {
	if now := s.getClusterTime().UnixMilli(); published.Watermark == 0 {
		if current != (startDocument{}) && (historyEnd == 0 || historyEnd == current.RecordingSince) {
			return current, nil
		}
		return startDocument{min(cmp.Or(historyEnd, now-initialHistory), now), now}, nil
	}
	// The alignment bounds the number of changes, each of which makes every node compile the rules.
	since := min(cmp.Or(historyEnd, cell.AlignDown(newestTime-1, storeInterval)+storeInterval), current.AlertSince)
	if current == (startDocument{}) || since <= current.RecordingSince || historyEnd == 0 && newestTime <= current.RecordingSince {
		return current, nil
	}
	for _, recorded := range s.getRuleSet().recordings {
		if boundary, err := s.getOldestBoundary(ctx, published, recorded); err != nil {
			return current, err
		} else if boundary < since {
			return startDocument{since, current.AlertSince}, nil
		}
	}
	return current, nil
}

// IsStateMetric reports whether a metric holds the progress of a cluster's rules, which means nothing to another cluster, or later.
func IsStateMetric(name string) bool {
	return slices.Contains([]string{BoundaryMetric, sizeMetric, failedMetric, checkedMetric, stateMetric, evaluatedMetric, deliveredMetric, deferredMetric}, name)
}

// IsAlertMetric reports whether alert rules write a metric. Its series end at the watermark, and no sender continues them.
func IsAlertMetric(name string) bool { return name == alertsMetric || name == forStateMetric }

// RefreshBoundaries makes NewComputedFilter see the boundaries of a new epoch. Cached markers can be a pane old.
func (s *Service) RefreshBoundaries(ctx context.Context) error {
	published, err := s.config.Cluster.WaitEpoch(ctx, 0)
	if err == nil && published.Watermark != 0 && len(s.getRuleSet().recordings) > 0 {
		_, err = s.readMarkers(ctx, published)
	}
	return err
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
		if err := s.visitPointsOfName(ctx, published, set, set.recordings[name], minTime, visit); isOverQueryLimit(err) {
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

func (s *Service) visitPointsOfName(ctx context.Context, published topology.Published, set *ruleSet, recorded *recording, after int64, visit func([]summary.Series) error) error {
	boundary, err := s.getOldestBoundary(ctx, published, recorded)
	after = max(after, boundary)
	for length := int64(maxStoreRange); err == nil && after < published.Watermark; {
		selection := summary.Selection{MatcherSets: [][]*labels.Matcher{{newNameMatcher(recorded.name)}}, MinTime: after + 1, MaxTime: after + length}
		var points []summary.Series
		if points, err = s.readUnstoredPoints(ctx, published, set, selection); err == nil && len(points) > 0 {
			var stored []summary.Series
			stored, err = s.config.Summaries.ReadSamples(ctx, published.Epoch, selection)
			points = removeStoredSamples(points, stored)
		}
		if err == nil && len(points) > 0 {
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
