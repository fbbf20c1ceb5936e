package tenancy

import (
	"context"
	"encoding/json"
	"maps"
	"slices"

	"panedb/internal/errid"
	"panedb/internal/tenant"
)

var errTooManyTenants = errid.Define("too-many-tenants", errid.Invalid)

func decodeRegistry(document []byte) map[tenant.ID]bool {
	var ids []tenant.ID
	_ = json.Unmarshal(document, &ids) // An absent document lists none.
	isRegistered := make(map[tenant.ID]bool, len(ids))
	for _, id := range ids {
		isRegistered[id] = true
	}
	return isRegistered
}

// HasTenants reports whether any tenant but tenant.Anonymous has written.
func (s *Service) HasTenants() bool { return len(s.getState().isRegistered) > 0 }

// ListTenants returns, sorted, tenant.Anonymous and the tenants that have written or have overrides.
func (s *Service) ListTenants() []tenant.ID {
	current := s.getState()
	ids := slices.AppendSeq(slices.AppendSeq([]tenant.ID{tenant.Anonymous}, maps.Keys(current.isRegistered)), maps.Keys(current.config.Overrides))
	slices.SortFunc(ids, tenant.Compare)
	return slices.Compact(ids)
}

func (s *Service) isListed(id tenant.ID) bool {
	current := s.getState()
	return id == tenant.Anonymous || current.isRegistered[id] || current.config.Overrides[id] != nil
}

// RegisterTenant must succeed before anything of a tenant is saved. A tenant with overrides is exempt from Settings.MaxTenants.
func (s *Service) RegisterTenant(ctx context.Context, id tenant.ID) error {
	if id == tenant.Anonymous || s.getState().isRegistered[id] {
		return nil
	} else if !s.hasVersion5() {
		return errUnavailable.Errorf("tenant %q cannot be written until every node of the cluster is upgraded", id)
	}
	ctx, cancel := context.WithTimeout(ctx, documentTimeout)
	defer cancel()
	select {
	case s.registration <- struct{}{}:
		defer func() { <-s.registration }()
	case <-ctx.Done():
	}
	err := ctx.Err()
	for ; err == nil; err = ctx.Err() {
		current := s.getState()
		if current.isRegistered[id] {
			return nil
		} else if len(current.isRegistered) >= s.config.MaxTenants && current.config.Overrides[id] == nil {
			return errTooManyTenants.Errorf("tenant %q is new, and the cluster has reached --max-tenants, which is %d", id, s.config.MaxTenants)
		}
		ids := append(slices.Collect(maps.Keys(current.isRegistered)), id)
		slices.SortFunc(ids, tenant.Compare)
		document, _ := json.Marshal(ids) // Valid IDs always encode.
		if _, err = s.config.Cluster.ReplaceDocument(ctx, registryDocument, current.registry, document); err != nil {
			break
		}
	}
	return errUnavailable.Errorf("the cluster has not recorded the new tenant %q; sending the samples again is safe: %v", id, err)
}
