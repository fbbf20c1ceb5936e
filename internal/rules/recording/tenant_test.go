package recording

import (
	"testing"

	"panedb/internal/tenant/tenanttest"
)

func TestRecordingRulesOfANamedTenant(t *testing.T) {
	t.Parallel()
	// TestDeletionsOfANamedTenant runs the first five patterns, and a cluster of version 1 had no tenants.
	tenanttest.RunForNamedTenant(t, ".", "Delet|Call|Repetition|ForcedRecovery|Expired|WaitsForTheUpgrade")
}
