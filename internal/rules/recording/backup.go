package recording

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"

	"panedb/internal/budget"
	"panedb/internal/errid"
	"panedb/internal/rules/rewrite"
	"panedb/internal/rules/ruleeval"
	"panedb/internal/rules/ruleset"
	"panedb/internal/summary"
	"panedb/internal/tenant"
	"panedb/internal/topology"
)

// ErrPointsOmitted reports recorded names whose unstored points no query can compute within its limits, or only with the share of a pending deletion.
var ErrPointsOmitted = errors.New("the final values of the newest points of some recording rules are omitted")

// BackupState is what determines the recorded points of an epoch, besides its samples. Backups hold it as JSON.
type BackupState struct {
	ruleset.RecordingRules
	// Namespaces holds the groups of the ruler API, which no file has.
	Namespaces ruleset.Namespaces              `json:"namespaces,omitempty"`
	Names      map[string]ruleset.RestoredName `json:"names,omitempty"`
	// Deletions holds the pending ones, by ascending ID. DeletedPoints selects the recorded points that they remove.
	Deletions     []Deletion    `json:"deletions,omitempty"`
	DeletedPoints []SampleRange `json:"deletedPoints,omitempty"`
	Steps         RecordedSteps `json:"steps,omitempty"`
	// DeletionResults holds the applied deletions whose clients have had no 204 yet.
	DeletionResults []DeletionResult `json:"deletionResults,omitempty"`
	// ImportedTimes is the document importedTimesKey.
	ImportedTimes map[string]int64 `json:"importedTimes,omitempty"`
}

// OpenBackup returns an epoch that holds every sample acknowledged before the call, and its state.
func (s *Service) OpenBackup(ctx context.Context) (topology.Published, BackupState, error) {
	published, states, err := s.OpenTenantBackups(ctx, func() []*Service { return []*Service{s} })
	return published, states[s.Config.Tenant], err
}

// OpenTenantBackups is OpenBackup for the tenants of listServices, at one epoch.
func (s *Service) OpenTenantBackups(ctx context.Context, listServices func() []*Service) (topology.Published, map[tenant.ID]BackupState, error) {
	getSets := func() map[*Service]*ruleset.Set {
		sets := map[*Service]*ruleset.Set{}
		for _, service := range listServices() {
			sets[service] = service.GetRuleSet()
		}
		return sets
	}
	states := map[tenant.ID]BackupState{}
	// A deletion that has failed to end is saved as pending, so that it blocks no backup.
	hasFailed := false
	mustAdvance := func(pending Deletion) bool { return pending.isInTransit() && (!pending.HasBegun || !hasFailed) }
	for {
		sets := getSets()
		deletions, published, err := s.deletions.syncValue(ctx)
		if err == nil && (s.needsRepair(deletions) || slices.ContainsFunc(deletions.Pending, mustAdvance)) {
			advanceCtx, cancel := context.WithTimeout(ctx, deletionTimeout/3)
			_, err = s.advanceDeletions(advanceCtx, mustAdvance)
			if cancel(); err != nil && !hasFailed {
				hasFailed, err = true, nil
			}
		} else if err == nil && maps.Equal(getSets(), sets) {
			for service, set := range sets {
				if id := service.Config.Tenant; err == nil {
					states[id], err = service.describeEpoch(ctx, published, set, deletions)
				}
			}
			return published, states, err
		}
		if err != nil {
			return published, nil, err
		}
	}
}

func (s *Service) describeEpoch(ctx context.Context, published topology.Published, set *ruleset.Set, deletions *deletionState) (BackupState, error) {
	state := BackupState{Namespaces: set.Namespaces, ImportedTimes: *s.importedTimes.getValue()}
	state.Deletions, state.DeletionResults = deletions.listPending(s.Config.Tenant), deletions.listResults(s.Config.Tenant, s.getNow())
	if published.Watermark == 0 || len(set.Recordings) == 0 {
		return state, nil
	}
	for _, pending := range state.Deletions {
		reach, err := s.findReach(ctx, published, pending)
		if err != nil {
			return state, err
		}
		for _, matchers := range reach.pointSelectors {
			state.DeletedPoints = append(state.DeletedPoints, SampleRange{
				Selectors: []string{ruleset.FormatSelector(matchers)}, MinTime: max(pending.MinTime, pending.PendingFrom), MaxTime: min(pending.MaxTime, pending.Watermark),
			})
		}
	}
	markers, err := s.readMarkers(ctx, published)
	if err != nil || hasLegacyDeletions(set, markers, 0) {
		return state, err
	}
	state.RecordingRules, state.Names = set.GetRecordingRules(), map[string]ruleset.RestoredName{}
	for name, recorded := range set.Recordings {
		boundary, err := s.getOldestBoundary(ctx, published, recorded)
		if err != nil {
			return state, err
		}
		restored := ruleset.RestoredName{Boundary: boundary, IrregularTime: markers.irregularTimes[name], FailedSteps: map[string][]int64{}}
		for _, member := range recorded.Rules {
			failed := markers.failedSteps[member.PointsKey]
			if start, _ := slices.BinarySearch(failed, boundary-member.StepInterval-topology.LookbackDelta); start < len(failed) {
				restored.FailedSteps[member.PointsKey] = failed[start:]
			}
		}
		state.Names[name] = restored
	}
	state.Steps, err = s.listRecordedSteps(ctx, published, set, markers, state.Names)
	return state, err
}

var stateMetrics = []string{BoundaryMetric, SizeMetric, failedMetric, checkedMetric, importedMetric, ruleset.StateMetric, ruleeval.EvaluatedMetric, ruleeval.DeliveredMetric, ruleeval.DeferredMetric, ruleeval.HeldMetric}

// IsStateMetric reports whether a metric holds the progress of a cluster's rules, which means nothing to another cluster, or later.
func IsStateMetric(name string) bool {
	return slices.Contains(stateMetrics, name)
}

// NewStateMatcher selects the metrics of IsStateMetric.
func NewStateMatcher() *labels.Matcher {
	return rewrite.NewSetMatcher(labels.MatchRegexp, model.MetricNameLabel, stateMetrics)
}

// IsRuleMetric reports whether only rules write a metric. Its series end by the watermark, and no sender continues them.
func IsRuleMetric(name string) bool {
	return IsStateMetric(name) || name == PointMetric || name == ruleeval.CorrectedMetric || name == ruleset.AlertsMetric || name == ruleset.ForStateMetric
}

// VisitUnstoredPoints calls visit with the recorded samples that a query at an epoch sees and the store lacks, but see readPreviewedPoints and omitDeletedPoints.
// The calls for one series are in time order. After ErrPointsOmitted it has visited all other names.
// If visit refuses its samples with budget.ErrExhausted, it gets them again in shorter ranges of time.
func (s *Service) VisitUnstoredPoints(ctx context.Context, published topology.Published, visit func([]summary.Series) error) error {
	ending, err := s.listEndingDeletions(ctx, published)
	if err != nil {
		return err
	}
	return s.visitPointsThrough(ctx, published, published.Watermark, func(points []summary.Series) error { return visit(s.omitDeletedPoints(points, ending)) })
}

func (s *Service) visitPointsThrough(ctx context.Context, published topology.Published, through int64, visit func([]summary.Series) error) error {
	set := s.GetRuleSet()
	previewCtx, cancel := s.newPreviewContext(ctx)
	defer cancel()
	var omitted []string
	for i := 0; through != 0 && i < len(set.RecordedNames); i++ {
		name := set.RecordedNames[i]
		if hasDeletedShare, err := s.visitPointsOfName(ctx, previewCtx, published, set, set.Recordings[name], through, visit); isOverQueryLimit(err) {
			omitted = append(omitted, name+": queries of its points fail too: "+err.Error())
		} else if err != nil {
			return err
		} else if hasDeletedShare {
			omitted = append(omitted, name+": its points keep the share of a pending deletion, until a backup after the end of that")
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

// visitPointsOfName reports whether any result of readPreviewedPoints hasDeletedShare.
func (s *Service) visitPointsOfName(ctx, previewCtx context.Context, published topology.Published, set *ruleset.Set, recorded *ruleset.Recording, through int64, visit func([]summary.Series) error) (hasDeletedShare bool, _ error) {
	after, err := s.getOldestBoundary(ctx, published, recorded)
	for length := int64(maxStoreRange); err == nil && after < through; {
		selection := summary.Selection{Tenant: s.Config.Tenant, MatcherSets: [][]*labels.Matcher{{ruleset.NewNameMatcher(recorded.Name)}}, MinTime: after + 1, MaxTime: min(after+length, through)}
		var points []summary.Series
		var keepsShare bool
		if points, keepsShare, err = s.readPreviewedPoints(ctx, previewCtx, published, set, recorded, selection); err == nil && len(points) > 0 {
			var stored []summary.Series
			stored, err = s.Config.Summaries.ReadSamples(ctx, published.Epoch, selection)
			points = ruleeval.RemoveStoredSamples(points, stored)
		}
		var markers []summary.Series
		if err == nil && len(points) > 0 {
			markers, err = s.listSourceMarkers(ctx, published.Epoch, recorded.Name, points, ruleset.TimeRange{After: after, Through: selection.MaxTime})
		}
		if err == nil && len(points) > 0 {
			err = visit(append(markers, points...))
		}
		if errors.Is(err, budget.ErrExhausted) && length > topology.PaneWidth {
			length, err = length/2, nil
		} else {
			after, hasDeletedShare = after+length, hasDeletedShare || keepsShare
		}
	}
	return hasDeletedShare, err
}
