package keeping

import (
	"testing"

	"panedb/test/harness"
)

func TestDeletionAndRetentionOfANamedTenant(t *testing.T) {
	t.Parallel()
	harness.RunForNamedTenant(t, "Deletion|Retention|Churn", "ThroughARestartedNode") // That test reloads a rule file.
}
