package recording

import (
	"context"
	"slices"
	"time"

	"github.com/prometheus/common/model"

	"panedb/internal/compiler"
	"panedb/internal/matrix"
	"panedb/internal/rules/ruleeval"
	"panedb/internal/rules/ruleset"
	"panedb/internal/summary"
	"panedb/internal/topology"
)

// Queries show the steps after the watermark of a pending deletion with its samples, and the cluster stores them without. A backup must
// have the latter, since a target with other samples cannot compute them again. Its preview reads raw samples without the selected ones.

// maxPreviewDuration bounds the previews of one backup of a tenant. They gather raw inputs, and the backup's epoch must outlast them.
const maxPreviewDuration = time.Minute

// deletionPreview holds the pending deletions that have begun, by ascending ID.
type deletionPreview []Deletion

type previewKey struct{}

func getPreview(ctx context.Context) deletionPreview {
	preview, _ := ctx.Value(previewKey{}).(deletionPreview)
	return preview
}

// newPreviewContext returns a context for readPreviewedPoints.
func (s *Service) newPreviewContext(ctx context.Context) (context.Context, context.CancelFunc) {
	preview := deletionPreview(slices.DeleteFunc(s.deletions.getValue().listPending(s.Config.Tenant), func(pending Deletion) bool { return !pending.HasBegun }))
	return context.WithTimeout(context.WithValue(ctx, previewKey{}, preview), maxPreviewDuration)
}

// readPreviewedPoints is readUnstoredPoints for one name, as if the pending deletions had ended. If that exceeds
// the limits of a query, or the time of previewCtx, and before topology.ClusterVersion7, it returns the points that queries show, and hasDeletedShare.
func (s *Service) readPreviewedPoints(ctx, previewCtx context.Context, published topology.Published, set *ruleset.Set, recorded *ruleset.Recording, selection summary.Selection) (points []summary.Series, hasDeletedShare bool, err error) {
	preview := getPreview(previewCtx)
	hasDeletedShare = slices.ContainsFunc(recorded.Rules, func(member *ruleset.Rule) bool { return preview.findHiddenID(member, selection.MaxTime) != 0 })
	if hasDeletedShare {
		if err = previewCtx.Err(); err == nil && s.Config.Cluster.Map().ClusterVersion >= topology.ClusterVersion7 {
			if points, err = s.readUnstoredPoints(previewCtx, published, set, selection); err == nil {
				return points, false, nil
			}
		}
		s.Config.Logger.Warn("The backup has recorded points with the share of a pending deletion", "name", recorded.Name, "err", err)
	}
	points, err = s.readUnstoredPoints(ctx, published, set, selection)
	return points, hasDeletedShare && len(points) > 0, err
}

// findHiddenID returns the last deletion that a step of a rule is stored without, among those that it can read, or 0.
func (p deletionPreview) findHiddenID(member *ruleset.Rule, stepTime int64) uint64 {
	for _, pending := range slices.Backward(p) {
		if pending.Watermark >= stepTime {
			continue
		}
		matcherSets, _ := compiler.Parser().ParseMetricSelectors(pending.Selectors) // They were parsed before the commit.
		if _, isRead := findReadAge([]*ruleset.Rule{member}, matcherSets); isRead {
			return pending.ID
		}
	}
	return 0
}

// countEqualSteps returns how many of steps, from the first on, precede the same deletions.
func (p deletionPreview) countEqualSteps(steps matrix.Steps) int {
	count := steps.Count
	for _, pending := range p {
		if pending.Watermark >= steps.Start {
			count = min(count, steps.CountThrough(pending.Watermark))
		}
	}
	return count
}

// omitHiddenPoints returns series without the recorded points that the deletions through lastID remove when they end.
func (p deletionPreview) omitHiddenPoints(set *ruleset.Set, series []summary.Series, lastID uint64) []summary.Series {
	for _, pending := range p {
		if pending.ID > lastID {
			break
		}
		matcherSets, _ := compiler.Parser().ParseMetricSelectors(pending.Selectors) // They were parsed before the commit.
		var kept []summary.Series
		for index, member := range series {
			whole := series[index : index+1]
			if set.Recordings[member.Labels.Get(model.MetricNameLabel)] != nil && ruleset.MatchesAny(matcherSets, member.Labels.Get) {
				whole = omitTimes(whole, ruleset.TimeRange{After: max(pending.MinTime, pending.PendingFrom, ruleset.MinTime) - 1, Through: min(pending.MaxTime, pending.Watermark)})
			}
			kept = append(kept, whole...)
		}
		series = kept
	}
	return series
}

func omitTimes(series []summary.Series, omitted ruleset.TimeRange) []summary.Series {
	return ruleeval.MergeSeries(ruleeval.SliceSeries(series, ruleset.MinTime, omitted.After), ruleeval.SliceSeries(series, max(omitted.After, omitted.Through), ruleset.AllTimes.Through))
}
