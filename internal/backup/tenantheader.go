package backup

import (
	"context"
	"errors"
	"fmt"

	"panedb/internal/api"
	"panedb/internal/backup/repository"
	"panedb/internal/errid"
	"panedb/internal/tenant"
	"panedb/internal/topology"
)

// ErrTenantHeaderApplies reports that clients of a backup's source do not reach their history in the restored cluster.
var ErrTenantHeaderApplies = errid.Define("restore-applies-tenant-header", errid.Invalid)

// checkTenantHeader follows a restore with that result, and returns it with any ErrTenantHeaderApplies.
func (s *session) checkTenantHeader(ctx context.Context, backup *repository.Manifest, result error) error {
	if backup.Documents[topology.TenantHeaderIgnoredDocument] == nil || result != nil && !errors.Is(result, errIncomplete) {
		return result
	}
	var isIgnored bool
	err := s.retry(ctx, func(ctx context.Context) error {
		err := s.withTenant("header-check").client.CheckTenant(ctx)
		if isIgnored = errors.Is(err, api.ErrTenantIgnored); isIgnored {
			return nil
		}
		return err
	})
	if isIgnored {
		return result
	} else if err == nil {
		err = ErrTenantHeaderApplies.Errorf("the backup's source ignored the header %s of its clients, and this cluster applies it; "+
			"their history and the rule files belong to the tenant %s, so remove the header from them", tenant.Header, tenant.Anonymous)
	}
	if result != nil {
		return fmt.Errorf("%w; %w", result, err)
	}
	return err
}
