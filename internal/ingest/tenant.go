package ingest

import (
	"context"
	"iter"
	"slices"

	"panedb/internal/tenant"
	"panedb/internal/tenant/runtimeconfig"
)

// Tenants is the part of tenancy.Service that a Service uses.
type Tenants interface {
	// RegisterTenant must succeed before anything of a tenant is saved.
	RegisterTenant(context.Context, tenant.ID) error
	HasTenants() bool
	GetLimits(tenant.ID) *runtimeconfig.Limits
	AdmitSamples(id tenant.ID, timestamps iter.Seq[int64], isForced bool) (chargedCount int, isAdmitted bool)
	IsOverRate(tenant.ID) bool
	RecordRateRefusal(tenant.ID)
	SettleCharge(id tenant.ID, chargedCount int, isRefunded bool)
	CountRemoteSeries(tenant.ID) int
	RecordWrite(id tenant.ID, savedCount, refusedCount, droppedCount int)
}

// getTenant returns the tenant of ctx. Only the node's own writes have none, and are those of tenant.Anonymous.
func getTenant(ctx context.Context) tenant.ID {
	if tenant.ListFromContext(ctx) == nil {
		return tenant.Anonymous
	}
	return tenant.FromContext(ctx)
}

// startTenantRequest is startRequest for the series and the metadata of the tenant of ctx.
func (s *Service) startTenantRequest(ctx context.Context) (*request, error) {
	id := getTenant(ctx)
	err := id.Validate()
	if err == nil && s.config.Tenants != nil {
		err = s.config.Tenants.RegisterTenant(ctx, id)
	}
	if err != nil {
		return nil, err
	}
	r, err := s.startRequest()
	if err == nil {
		r.batch.SetTenant(id)
		if tenants := s.config.Tenants; tenants != nil && tenants.IsOverRate(id) {
			r.reservation.rateError = newRateError(id, tenants.GetLimits(id))
		}
	}
	return r, err
}

func newRateError(id tenant.ID, limits *runtimeconfig.Limits) error {
	return ErrRateLimited.Errorf("tenant %q is over its ingestion_rate of %g samples per second, with an ingestion_burst_size of %g (--runtime-config); sending the samples again is safe",
		id, limits.IngestionRate, limits.GetBurstSize())
}

// getStoredKey returns the key under which the store has the series with a client's valid key.
func (r *request) getStoredKey(key []byte) []byte {
	return r.batch.GetTenant().AppendLabel(slices.Clip(key))
}
