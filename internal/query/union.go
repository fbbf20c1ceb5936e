package query

import (
	"context"
	"slices"
	"strings"
	"sync"

	"github.com/prometheus/prometheus/model/labels"
	"golang.org/x/sync/errgroup"

	"panedb/internal/matrix"
	"panedb/internal/query/restrict"
	"panedb/internal/summary"
	"panedb/internal/tenant"
	"panedb/internal/topology"
)

// TenantIDLabel tells the series of several tenants apart in one read. A stored label of that name then
// appears with originalPrefix, as in Mimir. So does one that has the prefix already, so no two names merge.
const (
	TenantIDLabel  = "__tenant_id__"
	originalPrefix = "original_"
)

// isRenamed reports whether name is TenantIDLabel after any number of originalPrefix.
func isRenamed(name string) bool {
	prefixes, hasSuffix := strings.CutSuffix(name, TenantIDLabel)
	return hasSuffix && strings.Count(prefixes, originalPrefix)*len(originalPrefix) == len(prefixes)
}

// getShownName returns the name of a stored label in a read of several tenants.
func getShownName(stored string) string {
	if isRenamed(stored) {
		return originalPrefix + stored
	}
	return stored
}

// getStoredName is the inverse of getShownName.
func getStoredName(shown string) string {
	if isRenamed(shown) {
		return strings.TrimPrefix(shown, originalPrefix)
	}
	return shown
}

// maxConcurrentMembers bounds the tenants that one read of a union reads at a time.
const maxConcurrentMembers = 4

// tenantUnion implements Views for a read of several tenants, or of the union of a filter's selectors. Every
// selector is a view, so no summary spans tenants, and the final operators run over raw samples.
type tenantUnion struct {
	ids     []tenant.ID
	members []*Engine
	// filter restricts the samples of queries. It does not apply to unionSummaries, through which a query lists the rules' markers.
	filter restrict.Filter
}

// showsTenants reports whether the series have TenantIDLabel.
func (u *tenantUnion) showsTenants() bool { return len(u.ids) > 1 }

func (u *tenantUnion) IsView([]*labels.Matcher) bool { return true }

func (u *tenantUnion) Version() (sum uint64) {
	for _, member := range u.members {
		sum += member.getViewsVersion()
	}
	return sum
}

// WaitForEpoch implements Synchronizer.
func (u *tenantUnion) WaitForEpoch(ctx context.Context) error {
	for _, member := range u.members {
		if views, canWait := member.config.Views.(Synchronizer); canWait {
			if err := views.WaitForEpoch(ctx); err != nil {
				return err
			}
		}
	}
	return nil
}

// IsApproximate implements Approximator.
func (u *tenantUnion) IsApproximate(text string) bool {
	return slices.ContainsFunc(u.members, func(member *Engine) bool {
		views, canApproximate := member.config.Views.(Approximator)
		return canApproximate && views.IsApproximate(text)
	})
}

func (u *tenantUnion) describeCoverage(ctx context.Context, published topology.Published, text string, steps matrix.Steps) (warnings, infos []string, err error) {
	for _, member := range u.members {
		if member.config.DescribeCoverage != nil {
			memberWarnings, memberInfos, err := member.config.DescribeCoverage(ctx, published, text, steps)
			if err != nil {
				return nil, nil, err
			}
			warnings, infos = append(warnings, memberWarnings...), append(infos, memberInfos...)
		}
	}
	return warnings, infos, nil
}

// translateMatchers returns the matchers for the stored series of member. It reports false if they exclude member.
func (u *tenantUnion) translateMatchers(member *Engine, matchers []*labels.Matcher) (translated []*labels.Matcher, isSelected bool) {
	if !u.showsTenants() {
		return matchers, true
	}
	for _, matcher := range matchers {
		if matcher.Name != TenantIDLabel {
			renamed := *matcher
			renamed.Name = getStoredName(matcher.Name)
			translated = append(translated, &renamed)
		} else if !matcher.Matches(member.config.Tenant.String()) {
			return nil, false
		}
	}
	if translated == nil {
		translated = []*labels.Matcher{hasMetricName}
	}
	return translated, true
}

var hasMetricName = labels.MustNewMatcher(labels.MatchNotEqual, "__name__", "")

func (u *tenantUnion) addTenantID(member *Engine, set labels.Labels) labels.Labels {
	if !u.showsTenants() {
		return set
	}
	builder := labels.NewBuilder(set)
	var renamed []labels.Label
	set.Range(func(label labels.Label) {
		if isRenamed(label.Name) {
			builder.Del(label.Name)
			renamed = append(renamed, label)
		}
	})
	for _, label := range renamed {
		builder.Set(getShownName(label.Name), label.Value)
	}
	return builder.Set(TenantIDLabel, member.config.Tenant.String()).Labels()
}

// readMembers returns the results of read, in no order, for each member that selection does not
// exclude. Together they take at most selection.MaxBytes by measureBytes.
func readMembers[T any](ctx context.Context, u *tenantUnion, selection summary.Selection, measureBytes func(T) int64,
	read func(context.Context, *Engine, summary.Selection) ([]T, error),
) (results []T, err error) {
	var mutex sync.Mutex
	var totalBytes int64
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(maxConcurrentMembers)
	for _, member := range u.members {
		part := selection
		part.Tenant, part.MatcherSets = member.config.Tenant, nil
		part.Limit = 0 // The added label changes the sort order.
		for _, matchers := range selection.MatcherSets {
			if translated, isSelected := u.translateMatchers(member, matchers); isSelected {
				part.MatcherSets = append(part.MatcherSets, translated)
			}
		}
		if len(selection.MatcherSets) > 0 && part.MatcherSets == nil {
			continue
		}
		group.Go(func() error {
			elements, err := read(ctx, member, part)
			mutex.Lock()
			defer mutex.Unlock()
			for _, element := range elements {
				totalBytes += measureBytes(element)
			}
			if results = append(results, elements...); err == nil && selection.MaxBytes > 0 && totalBytes > selection.MaxBytes {
				return member.config.Limits.newMemoryError()
			}
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return nil, err
	}
	return results, nil
}

func (u *tenantUnion) ReadSamples(ctx context.Context, published topology.Published, selection summary.Selection) (_ []summary.Series, err error) {
	if selection.MatcherSets, err = u.filter.Intersect(selection.MatcherSets); err != nil {
		return nil, err
	}
	measureBytes := func(series summary.Series) int64 {
		return int64(series.Labels.ByteSize()) + pointBytes*int64(len(series.Timestamps))
	}
	samples, err := readMembers(ctx, u, selection, measureBytes, func(ctx context.Context, member *Engine, part summary.Selection) (samples []summary.Series, err error) {
		if views := member.config.Views; views != nil && slices.ContainsFunc(part.MatcherSets, views.IsView) {
			samples, err = views.ReadSamples(ctx, published, part)
		} else {
			samples, err = member.config.Summaries.ReadSamples(ctx, published.Epoch, part)
		}
		samples = slices.Clone(samples)
		for i := range samples {
			samples[i].Labels = u.addTenantID(member, samples[i].Labels)
		}
		return samples, err
	})
	slices.SortFunc(samples, func(a, b summary.Series) int { return labels.Compare(a.Labels, b.Labels) })
	return samples, err
}

// checkCounterInput is Engine.CheckCounterInput for each selected member.
func (u *tenantUnion) checkCounterInput(ctx context.Context, epoch topology.Epoch, function string, read CopiedSelector) error {
	selectors, err := u.filter.Intersect(restrict.Filter{read.Matchers})
	if err != nil {
		return err
	}
	for _, member := range u.members {
		for _, selector := range selectors {
			if matchers, isSelected := u.translateMatchers(member, selector); isSelected {
				if err := member.CheckCounterInput(ctx, epoch, function, CopiedSelector{matchers, read.MinTime, read.MaxTime}); err != nil {
					return err
				}
			}
		}
	}
	return nil
}

// unionSummaries answers the label and series calls of a tenantUnion.
type unionSummaries struct {
	Summaries
	union *tenantUnion
}

func (s unionSummaries) ListSeries(ctx context.Context, epoch topology.Epoch, selection summary.Selection) ([]labels.Labels, error) {
	measureBytes := func(set labels.Labels) int64 { return int64(set.ByteSize()) }
	series, err := readMembers(ctx, s.union, selection, measureBytes, func(ctx context.Context, member *Engine, part summary.Selection) ([]labels.Labels, error) {
		stored, err := member.config.Summaries.ListSeries(ctx, epoch, part)
		series := make([]labels.Labels, len(stored))
		for i, set := range stored {
			series[i] = s.union.addTenantID(member, set)
		}
		return series, err
	})
	slices.SortFunc(series, labels.Compare)
	return series, err
}

func (s unionSummaries) ListLabelNames(ctx context.Context, epoch topology.Epoch, selection summary.Selection) ([]string, error) {
	return s.listTexts(ctx, selection, func(ctx context.Context, member *Engine, part summary.Selection) ([]string, error) {
		stored, err := member.config.Summaries.ListLabelNames(ctx, epoch, part)
		if len(stored) == 0 {
			return nil, err
		}
		names := []string{TenantIDLabel}
		for _, name := range stored {
			names = append(names, getShownName(name))
		}
		return names, err
	})
}

func (s unionSummaries) ListLabelValues(ctx context.Context, epoch topology.Epoch, name string, selection summary.Selection) ([]string, error) {
	return s.listTexts(ctx, selection, func(ctx context.Context, member *Engine, part summary.Selection) ([]string, error) {
		if name == TenantIDLabel {
			part.Limit = 1
			if names, err := member.config.Summaries.ListLabelNames(ctx, epoch, part); len(names) == 0 {
				return nil, err
			}
			return []string{member.config.Tenant.String()}, nil
		}
		return member.config.Summaries.ListLabelValues(ctx, epoch, getStoredName(name), part)
	})
}

func (s unionSummaries) listTexts(ctx context.Context, selection summary.Selection, read func(context.Context, *Engine, summary.Selection) ([]string, error)) ([]string, error) {
	texts, err := readMembers(ctx, s.union, selection, func(text string) int64 { return int64(len(text)) }, read)
	slices.Sort(texts)
	return slices.Compact(texts), err
}
