package recording

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"reflect"
	"slices"
	"strings"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"

	"panedb/internal/budget"
	"panedb/internal/cell"
	"panedb/internal/errid"
	"panedb/internal/rules/ruleeval"
	"panedb/internal/rules/ruleset"
	"panedb/internal/summary"
	"panedb/internal/topology"
)

// ErrPointsOmitted reports recorded names whose unstored points no query can compute within its limits.
var ErrPointsOmitted = errors.New("the newest points of some recording rules are omitted, and queries of them fail too")

// SkipHistory precedes each write of imported samples, the newest of which is at newestTime. historyEnd is the time through
// which their source has evaluated its rules, or 0 while that is unknown. A historyEnd that is ahead of the clock counts as now.
func (s *Service) SkipHistory(ctx context.Context, historyEnd, newestTime int64) error {
	published, err := s.Config.Cluster.WaitPublished(ctx, 0)
	if err != nil {
		return err
	}
	s.startMutex.Lock()
	defer s.startMutex.Unlock()
	for {
		previous, _ := s.Config.Cluster.GetDocument(ruleset.StartDocumentKey)
		var current ruleset.StartDocument
		_ = json.Unmarshal(previous, &current) // It stays zero if there is no document.
		next, err := s.findStart(ctx, published, current, historyEnd, newestTime)
		if err != nil || reflect.DeepEqual(next, current) {
			return err
		}
		encoded, _ := json.Marshal(next) // Integers always marshal.
		if isReplaced, err := s.Config.Cluster.ReplaceDocument(ctx, ruleset.StartDocumentKey, previous, encoded); err != nil || isReplaced {
			return err
		} else if published, err = s.Config.Cluster.SyncDocuments(ctx); err != nil {
			return err
		}
	}
}

// findStart, in a cluster without a watermark, starts the alert rules now, and the recording rules after historyEnd or as if
// they were loaded now. A later import moves that start past its own samples, as far as those precede the first import.
func (s *Service) findStart(ctx context.Context, published topology.Published, current ruleset.StartDocument, historyEnd, newestTime int64) (ruleset.StartDocument, error) {
	if now := s.GetClusterTime().UnixMilli(); published.Watermark == 0 {
		if current.AlertSince != 0 && (historyEnd == 0 || historyEnd == current.RecordingSince) {
			return current, nil
		}
		return ruleset.StartDocument{RecordingSince: min(cmp.Or(historyEnd, now-ruleset.InitialHistory), now), AlertSince: now}, nil
	}
	// The alignment bounds the number of changes, each of which makes every node compile the rules.
	since := min(cmp.Or(historyEnd, cell.AlignDown(newestTime-1, storeInterval)+storeInterval), current.AlertSince)
	if current.AlertSince == 0 || since <= current.RecordingSince || historyEnd == 0 && newestTime <= current.RecordingSince {
		return current, nil
	}
	for _, recorded := range s.GetRuleSet().Recordings {
		if boundary, err := s.getOldestBoundary(ctx, published, recorded); err != nil {
			return current, err
		} else if boundary < since {
			return ruleset.StartDocument{RecordingSince: since, AlertSince: current.AlertSince}, nil
		}
	}
	return current, nil
}

// IsStateMetric reports whether a metric holds the progress of a cluster's rules, which means nothing to another cluster, or later.
func IsStateMetric(name string) bool {
	return slices.Contains([]string{BoundaryMetric, sizeMetric, failedMetric, checkedMetric, ruleset.StateMetric, ruleeval.EvaluatedMetric, ruleeval.DeliveredMetric, ruleeval.DeferredMetric}, name)
}

// IsAlertMetric reports whether alert rules write a metric. Its series end at the watermark, and no sender continues them.
func IsAlertMetric(name string) bool {
	return name == ruleset.AlertsMetric || name == ruleset.ForStateMetric
}

// RefreshBoundaries makes NewComputedFilter see the boundaries of a new epoch. Cached markers can be a pane old.
func (s *Service) RefreshBoundaries(ctx context.Context) error {
	published, err := s.Config.Cluster.WaitEpoch(ctx, 0)
	if err == nil && published.Watermark != 0 && len(s.GetRuleSet().Recordings) > 0 {
		_, err = s.readMarkers(ctx, published)
	}
	return err
}

// NewComputedFilter returns a function that reports whether the rules have yet to store the step of a series at a time.
func (s *Service) NewComputedFilter(ctx context.Context, series labels.Labels) (isComputed func(time int64) bool, err error) {
	ranges := map[*ruleset.Rule]ruleset.TimeRange{}
	published, err := s.Config.Cluster.WaitPublished(ctx, 0)
	if recorded := s.GetRuleSet().Recordings[series.Get(model.MetricNameLabel)]; err == nil && recorded != nil {
		for _, member := range recorded.Rules {
			unstored := ruleset.TimeRange{After: member.Since, Through: cmp.Or(member.Until, ruleset.AllTimes.Through)}
			if published.Watermark != 0 {
				if unstored.After, err = s.GetBoundary(ctx, published, member); err != nil {
					return nil, err
				}
			}
			if unstored.After != 0 && member.HasRecorded(series) {
				ranges[member] = unstored
			}
		}
	}
	return func(time int64) bool {
		for member, unstored := range ranges {
			if time > unstored.After && time <= unstored.Through && !isFrozen(member, series, time) {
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
	set := s.GetRuleSet()
	var omitted []string
	for i := 0; published.Watermark != 0 && i < len(set.RecordedNames); i++ {
		name := set.RecordedNames[i]
		if err := s.visitPointsOfName(ctx, published, set, set.Recordings[name], ruleset.MinTime, visit); isOverQueryLimit(err) {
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
func (s *Service) getOldestBoundary(ctx context.Context, published topology.Published, recorded *ruleset.Recording) (int64, error) {
	oldest := published.Watermark
	for _, member := range recorded.Rules {
		boundary, err := s.GetBoundary(ctx, published, member)
		if err != nil {
			return 0, err
		}
		oldest = min(oldest, boundary)
	}
	return oldest, nil
}

func (s *Service) visitPointsOfName(ctx context.Context, published topology.Published, set *ruleset.Set, recorded *ruleset.Recording, after int64, visit func([]summary.Series) error) error {
	boundary, err := s.getOldestBoundary(ctx, published, recorded)
	after = max(after, boundary)
	for length := int64(maxStoreRange); err == nil && after < published.Watermark; {
		selection := summary.Selection{MatcherSets: [][]*labels.Matcher{{ruleset.NewNameMatcher(recorded.Name)}}, MinTime: after + 1, MaxTime: after + length}
		var points []summary.Series
		if points, err = s.readUnstoredPoints(ctx, published, set, selection); err == nil && len(points) > 0 {
			var stored []summary.Series
			stored, err = s.Config.Summaries.ReadSamples(ctx, published.Epoch, selection)
			points = ruleeval.RemoveStoredSamples(points, stored)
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
