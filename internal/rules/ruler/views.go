package ruler

import (
	"context"

	"github.com/prometheus/prometheus/model/labels"

	"panedb/internal/matrix"
	"panedb/internal/query"
	"panedb/internal/summary"
	"panedb/internal/tenant"
	"panedb/internal/topology"
)

// GetSources returns what the queries of a tenant read. The result stays valid when the tenant gets its first rules.
func (r *Ruler) GetSources(id tenant.ID) query.TenantSources {
	if id == tenant.Anonymous {
		return query.TenantSources{Summaries: r.anonymous.GetCatalog(), Views: r.anonymous.GetViews(), DescribeCoverage: r.anonymous.DescribeCoverage}
	}
	views := tenantViews{r, id}
	return query.TenantSources{Summaries: tenantCatalog{r.config.Summaries, views}, Views: views, DescribeCoverage: views.describeCoverage}
}

// Advance starts the reads of all alert rules, and the query.Advancer of each tenant other than tenant.Anonymous. No epoch waits for those.
func (r *Ruler) Advance(ctx context.Context, epoch topology.Epoch) {
	ctx, cancel := context.WithCancel(ctx)
	cancel()
	for _, m := range r.listRunning() {
		if m.PrefetchAlerts(epoch); m != r.anonymous {
			m.GetViews().Advance(ctx, epoch)
		}
	}
}

// tenantViews is the views of a tenant's rules. While it has no rule set, no selector is a view.
type tenantViews struct {
	ruler *Ruler
	id    tenant.ID
}

var _ interface {
	query.Views
	query.Rewriter
	query.Condenser
	query.Copier
	query.Synchronizer
	query.Approximator
} = tenantViews{}

func (v tenantViews) Version() uint64 {
	if m := v.ruler.findMember(v.id); m != nil {
		return m.GetViews().Version()
	}
	return 0
}

func (v tenantViews) IsView(matchers []*labels.Matcher) bool {
	m := v.ruler.findMember(v.id)
	return m != nil && m.GetViews().IsView(matchers)
}

func (v tenantViews) IsApproximate(text string) bool {
	m := v.ruler.findMember(v.id)
	return m != nil && m.GetViews().IsApproximate(text)
}

func (v tenantViews) WaitForEpoch(ctx context.Context) error {
	if m := v.ruler.findMember(v.id); m != nil {
		return m.GetViews().WaitForEpoch(ctx)
	}
	return nil
}

func (v tenantViews) ReadSamples(ctx context.Context, published topology.Published, selection summary.Selection) ([]summary.Series, error) {
	if m := v.ruler.findMember(v.id); m != nil {
		return m.GetViews().ReadSamples(ctx, published, selection)
	}
	return v.ruler.config.Summaries.ReadSamples(ctx, published.Epoch, selection)
}

func (v tenantViews) ReadCondensed(ctx context.Context, published topology.Published, request query.CondensedRead) (*query.Condensed, error) {
	if m := v.ruler.findMember(v.id); m != nil {
		return m.GetViews().ReadCondensed(ctx, published, request)
	}
	return nil, nil
}

func (v tenantViews) Rewrite(ctx context.Context, published topology.Published, text string, steps matrix.Steps) ([]query.Segment, error) {
	if m := v.ruler.findMember(v.id); m != nil {
		return m.GetViews().Rewrite(ctx, published, text, steps)
	}
	return nil, nil
}

func (v tenantViews) ListCopiedSelectors(read query.CopiedSelector) []query.CopiedSelector {
	if m := v.ruler.findMember(v.id); m != nil {
		return m.GetViews().ListCopiedSelectors(read)
	}
	return nil
}

func (v tenantViews) ListStoredSeries(ctx context.Context, epoch topology.Epoch, selection summary.Selection) ([]labels.Labels, error) {
	return v.ruler.config.Summaries.ListSeries(ctx, epoch, selection)
}

func (v tenantViews) describeCoverage(ctx context.Context, published topology.Published, text string, steps matrix.Steps) (warnings, infos []string, err error) {
	if m := v.ruler.findMember(v.id); m != nil {
		return m.DescribeCoverage(ctx, published, text, steps)
	}
	return nil, nil, nil
}

// tenantCatalog is the recording.Catalog of a tenant, once that has a rule set.
type tenantCatalog struct {
	query.Summaries
	views tenantViews
}

func (c tenantCatalog) getCatalog() query.Summaries {
	if m := c.views.ruler.findMember(c.views.id); m != nil {
		return m.GetCatalog()
	}
	return c.Summaries
}

func (c tenantCatalog) ListSeries(ctx context.Context, epoch topology.Epoch, selection summary.Selection) ([]labels.Labels, error) {
	return c.getCatalog().ListSeries(ctx, epoch, selection)
}

func (c tenantCatalog) ListLabelNames(ctx context.Context, epoch topology.Epoch, selection summary.Selection) ([]string, error) {
	return c.getCatalog().ListLabelNames(ctx, epoch, selection)
}

func (c tenantCatalog) ListLabelValues(ctx context.Context, epoch topology.Epoch, name string, selection summary.Selection) ([]string, error) {
	return c.getCatalog().ListLabelValues(ctx, epoch, name, selection)
}
