// Package tenanttest runs existing tests for another tenant than tenant.Anonymous.
package tenanttest

import (
	"cmp"
	"os"
	"os/exec"
	"testing"

	"github.com/stretchr/testify/require"

	"panedb/internal/tenant"
)

// tenantVariable is the environment variable with the result of GetTenant.
const tenantVariable = "PANEDB_TEST_TENANT"

// GetTenant returns the tenant of the requests, samples and rules for which a test names none.
func GetTenant() tenant.ID {
	return tenant.MustParse(cmp.Or(os.Getenv(tenantVariable), tenant.Anonymous.String()))
}

// RunForNamedTenant runs the test binary again with another result of GetTenant, and with the arguments of -test.run and -test.skip.
// variables are added to its environment.
func RunForNamedTenant(t *testing.T, runPattern, skipPattern string, variables ...string) {
	if GetTenant() != tenant.Anonymous {
		t.Skip("all tests of this process have a named tenant")
	}
	command := exec.CommandContext(t.Context(), os.Args[0], "-test.v", "-test.run", runPattern, "-test.skip", skipPattern)
	command.Env = append(append(os.Environ(), variables...), tenantVariable+"=named")
	output, err := command.CombinedOutput()
	require.NoError(t, err, "%s", output)
	require.Contains(t, string(output), "--- PASS")
}
