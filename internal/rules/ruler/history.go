package ruler

import (
	"context"

	"github.com/prometheus/prometheus/model/labels"

	"panedb/internal/ingest"
	"panedb/internal/rules/recording"
	"panedb/internal/rules/ruleset"
	"panedb/internal/summary"
	"panedb/internal/tenant"
	"panedb/internal/topology"
)

// These methods are those of recording.Service for deletions, imports, backups and restores. Only
// admin calls reach them, and a tenant needs no rule set for them, since a restore can give it one.

func (r *Ruler) getService(ctx context.Context) *recording.Service {
	return r.getMember(getTenant(ctx)).Service.Service
}

// DeleteSeries is recording.Service.DeleteSeries.
func (r *Ruler) DeleteSeries(ctx context.Context, matcherSets [][]*labels.Matcher, minTime, maxTime int64, isImmediate bool) error {
	return r.getService(ctx).DeleteSeries(ctx, matcherSets, minTime, maxTime, isImmediate)
}

// ListOperations returns those of the tenants of ctx, or of all if it has none.
func (r *Ruler) ListOperations(ctx context.Context) (all recording.Operations) {
	ids := tenant.ListFromContext(ctx)
	if ids == nil {
		ids = r.config.Tenants.ListTenants()
	}
	for _, id := range ids {
		operations := r.anonymous.ListTenantOperations(id)
		all.PendingDeletions, all.Restores = append(all.PendingDeletions, operations.PendingDeletions...), append(all.Restores, operations.Restores...)
	}
	return all
}

// GetRuleSet returns that of tenant.Anonymous.
func (r *Ruler) GetRuleSet() *ruleset.Set { return r.anonymous.GetRuleSet() }

// VisitUnstoredPoints is recording.Service.VisitUnstoredPoints.
func (r *Ruler) VisitUnstoredPoints(ctx context.Context, published topology.Published, visit func([]summary.Series) error) error {
	return r.getService(ctx).VisitUnstoredPoints(ctx, published, visit)
}

// OpenBackup is recording.Service.OpenTenantBackups, for tenant.Anonymous and all tenants with a rule set.
func (r *Ruler) OpenBackup(ctx context.Context) (topology.Published, map[tenant.ID]recording.BackupState, error) {
	return r.anonymous.OpenTenantBackups(ctx, func() (services []*recording.Service) {
		for _, id := range r.config.Tenants.ListTenants() {
			if m := r.findMember(id); m != nil {
				services = append(services, m.Service.Service)
			}
		}
		return services
	})
}

// PlanImport is recording.Service.PlanImport.
func (r *Ruler) PlanImport(ctx context.Context) (recording.ImportPlan, error) {
	return r.getService(ctx).PlanImport(ctx)
}

// BeginTenantHistory is recording.Service.BeginTenantHistory, if the cluster began with an import or a restore.
func (r *Ruler) BeginTenantHistory(ctx context.Context) error {
	if r.anonymous.GetRuleSet().Start.AlertSince == 0 { // tenant.Anonymous always runs, so skipOtherHistory has reached it.
		return nil
	}
	return r.getService(ctx).BeginTenantHistory(ctx)
}

// SkipHistory is recording.Service.SkipHistory.
func (r *Ruler) SkipHistory(ctx context.Context, historyEnd, newestTime int64) error {
	if err := r.getService(ctx).SkipHistory(ctx, historyEnd, newestTime); err != nil {
		return err
	}
	return r.skipOtherHistory(ctx, 0)
}

func (r *Ruler) skipOtherHistory(ctx context.Context, restoredEnd int64) error {
	for _, m := range r.listRunning() {
		if err := m.SkipOtherHistory(ctx, restoredEnd); err != nil {
			return err
		}
	}
	return nil
}

// AwaitBackup is recording.Service.AwaitBackup, with the SkipLostAlertSteps of all tenants that have rules. updateNamespaces covers the others.
func (r *Ruler) AwaitBackup(ctx context.Context, backup recording.AwaitedBackup) error {
	err := r.anonymous.AwaitBackup(ctx, backup)
	for _, m := range append([]*member{r.anonymous}, r.listRunning()...) {
		if err == nil {
			err = m.SkipLostAlertSteps(ctx)
		}
	}
	return err
}

// BeginRestore is recording.Service.BeginRestore. The tenant first gets the groups of the backup that it lacks.
func (r *Ruler) BeginRestore(ctx context.Context, restore recording.Restore) (isAdopted bool, err error) {
	if err = r.config.Tenants.RegisterTenant(ctx, getTenant(ctx)); err == nil && len(restore.Source.Namespaces) > 0 {
		err = r.restoreGroups(ctx, restore)
	}
	if err == nil {
		isAdopted, err = r.getService(ctx).BeginRestore(ctx, restore)
	}
	if err == nil && restore.SkipsHistory {
		err = r.skipOtherHistory(ctx, restore.HistoryEnd)
	}
	return isAdopted, err
}

// RestoreDeletion is recording.Service.RestoreDeletion.
func (r *Ruler) RestoreDeletion(ctx context.Context, restored recording.Deletion) error {
	return r.getService(ctx).RestoreDeletion(ctx, restored)
}

// ConfirmDeletion is recording.Service.ConfirmDeletion.
func (r *Ruler) ConfirmDeletion(ctx context.Context, id uint64) error {
	return r.getService(ctx).ConfirmDeletion(ctx, id)
}

// RenewRestore is recording.Service.RenewRestore, also for the tenants that have begun the restore and wait for their turn.
func (r *Ruler) RenewRestore(ctx context.Context, id int64) error {
	err := r.getService(ctx).RenewRestore(ctx, id)
	for _, m := range r.listRunning() {
		if err == nil {
			err = m.RenewRestore(ctx, id)
		}
	}
	return err
}

// FinishRestore is recording.Service.FinishRestore.
func (r *Ruler) FinishRestore(ctx context.Context, id int64) error {
	return r.getService(ctx).FinishRestore(ctx, id)
}

// MarkImportedSamples is recording.Service.MarkImportedSamples.
func (r *Ruler) MarkImportedSamples(ctx context.Context, samples []ingest.Sample) error {
	return r.getService(ctx).MarkImportedSamples(ctx, samples)
}

// OmitRecordedSamples is recording.Service.OmitRecordedSamples.
func (r *Ruler) OmitRecordedSamples(ctx context.Context, samples []ingest.Sample, comparison recording.ImportComparison) ([]ingest.Sample, int, error) {
	return r.getService(ctx).OmitRecordedSamples(ctx, samples, comparison)
}

// RefreshBoundaries is recording.Service.RefreshBoundaries.
func (r *Ruler) RefreshBoundaries(ctx context.Context) error {
	return r.getService(ctx).RefreshBoundaries(ctx)
}

// NewComputedFilter is recording.Service.NewComputedFilter.
func (r *Ruler) NewComputedFilter(ctx context.Context, series labels.Labels) (isComputed func(time int64, isStaleMarker bool) bool, err error) {
	return r.getService(ctx).NewComputedFilter(ctx, series)
}
