package backups

import (
	"strings"
	"testing"

	"panedb/test/harness"
)

func TestBackupsAndImportsOfANamedTenant(t *testing.T) {
	t.Parallel()
	harness.RunForNamedTenant(t, "Restor|Import|Replacement|NewCluster", strings.Join([]string{
		"InS3|RandomHistories|SourcesOfImports|LaterRestoredTenant|ImportAfterARestoreRefusesNoBacklog", // These name their tenants.
		"ReplacesAnother",    // It kills the command before a named tenant has begun.
		"ExportedRules",      // It needs rule files.
		"OtherReplicaLabels", // The target gets the tenant's rule, and computes its points under its own replica labels.
	}, "|"))
}
