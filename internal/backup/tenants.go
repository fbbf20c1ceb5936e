package backup

import (
	"context"

	"github.com/prometheus/prometheus/model/labels"

	"panedb/internal/ingest"
	"panedb/internal/rules/recording"
	"panedb/internal/tenant"
)

// Tenants is implemented by *tenancy.Service.
type Tenants interface {
	ListTenants() []tenant.ID
	RegisterTenant(context.Context, tenant.ID) error
}

// tenantRules is the Rules of the tenant of each context. Only tenant.Anonymous has rules. The others
// share its start, so that a cluster that begins with their history does not evaluate that.
type tenantRules struct{ Rules }

func isAnonymous(ctx context.Context) bool {
	ids := tenant.ListFromContext(ctx)
	return len(ids) == 0 || ids[0] == tenant.Anonymous
}

func newAnonymousContext(ctx context.Context) context.Context {
	return tenant.NewContext(ctx, tenant.Anonymous)
}

func (r tenantRules) PlanImport(ctx context.Context) (recording.ImportPlan, error) {
	plan, err := r.Rules.PlanImport(newAnonymousContext(ctx))
	if !isAnonymous(ctx) {
		plan = recording.ImportPlan{SkipsHistory: plan.SkipsHistory}
	}
	return plan, err
}

func (r tenantRules) SkipHistory(ctx context.Context, historyEnd, newestTime int64) error {
	return r.Rules.SkipHistory(newAnonymousContext(ctx), historyEnd, newestTime)
}

func (r tenantRules) BeginRestore(ctx context.Context, restore recording.Restore) (isAdopted bool, err error) {
	if isAnonymous(ctx) {
		return r.Rules.BeginRestore(ctx, restore)
	} else if restore.SkipsHistory {
		err = r.SkipHistory(ctx, restore.HistoryEnd, 0)
	}
	return false, err
}

func (r tenantRules) FinishRestore(ctx context.Context, id int64) error {
	if !isAnonymous(ctx) {
		return nil
	}
	return r.Rules.FinishRestore(ctx, id)
}

func (r tenantRules) MarkImportedSamples(ctx context.Context, samples []ingest.Sample) error {
	if !isAnonymous(ctx) {
		return nil
	}
	return r.Rules.MarkImportedSamples(ctx, samples)
}

func (r tenantRules) NewComputedFilter(ctx context.Context, series labels.Labels) (func(time int64) bool, error) {
	if !isAnonymous(ctx) {
		return func(int64) bool { return false }, nil
	}
	return r.Rules.NewComputedFilter(ctx, series)
}
