package keeping

import (
	"strings"
	"testing"

	"panedb/test/harness"
)

func TestDeletionAndRetentionOfANamedTenant(t *testing.T) {
	t.Parallel()
	harness.RunForNamedTenant(t, "Deletion|Retention|Churn", "ThroughARestartedNode") // That test reloads a rule file.
}

func TestImportAndRestoreOfANamedTenant(t *testing.T) {
	t.Parallel()
	harness.RunForNamedTenant(t, "Restor|Import|Backup|Block|Recorded", strings.Join([]string{
		"Deletion|Retention",                      // The test above runs these.
		"SecondTenant|NamesATenant|RefusedTenant", // Their blocks name their tenants.
		"SeriesOfRemoteWrite",                     // Its Prometheus names no tenant.
		"NoRuleOverItsHistory|LateSampleCorrects", // A tenant keeps a different group under the backup's name, and the restore then exits with 1.
	}, "|"))
}
