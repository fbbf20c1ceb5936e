package harness

import (
	"errors"
	"maps"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"go.yaml.in/yaml/v3"

	"panedb/internal/localcluster"
	"panedb/internal/tenant"
	"panedb/internal/tenant/tenanttest"
)

// RunForNamedTenant is tenanttest.RunForNamedTenant with the same binary of panedb.
func RunForNamedTenant(t *testing.T, runPattern, skipPattern string) {
	tenanttest.RunForNamedTenant(t, runPattern, skipPattern, "PANEDB_BINARY="+Executable)
}

// TenantTransport sends the requests that name no tenant for tenanttest.GetTenant.
type TenantTransport struct{}

// RoundTrip implements http.RoundTripper.
func (TenantTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	if id := tenanttest.GetTenant(); id != tenant.Anonymous && request.Header.Get(tenant.Header) == "" {
		request = request.Clone(request.Context())
		request.Header.Set(tenant.Header, id.String())
	}
	return http.DefaultTransport.RoundTrip(request)
}

// AddTenantFlag returns the arguments of a command. An import without --tenant gets that of tenanttest.GetTenant.
func AddTenantFlag(arguments []string) []string {
	if id := tenanttest.GetTenant(); id != tenant.Anonymous && arguments[0] == "import" && !slices.Contains(arguments, "--tenant") {
		return append(slices.Clip(arguments), "--tenant", id.String())
	}
	return arguments
}

// separateTenantRules removes the option "rules" if tenanttest.GetTenant is a named tenant, which has no rule files.
func separateTenantRules(options map[string]any) (remaining map[string]any, ruleFiles []string) {
	if tenanttest.GetTenant() == tenant.Anonymous {
		return options, nil
	}
	remaining = maps.Clone(options)
	delete(remaining, "rules")
	ruleFiles, _ = options["rules"].([]string)
	return remaining, ruleFiles
}

// postRuleFiles sends the groups of each file to the ruler API, with the file's name as their namespace.
func postRuleFiles(t testing.TB, cluster *localcluster.Cluster, paths []string) {
	for _, path := range paths {
		content, err := os.ReadFile(path)
		require.NoError(t, err)
		var file struct{ Groups []map[string]any }
		require.NoError(t, yaml.Unmarshal(content, &file))
		for _, group := range file.Groups {
			body, err := yaml.Marshal(group)
			require.NoError(t, err)
			WaitUntil(t, func() error {
				reply, err := Send(http.MethodPost, cluster.URLs()[0]+"/prometheus/config/v1/rules/"+filepath.Base(path), string(body), "Authorization", "Bearer "+cluster.AdminToken)
				if err == nil && reply.Status != http.StatusAccepted {
					err = errors.New(reply.Body)
				}
				return err
			})
		}
	}
}
