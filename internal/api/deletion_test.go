package api

import (
	"context"
	"net/http"
	"os"
	"path/filepath"
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"

	"panedb/internal/query"
	"panedb/internal/secretfile"
	"panedb/internal/tenant"
)

// unconfirmedTenants is that of a node that reaches no coordinator.
type unconfirmedTenants struct{ fixedTenants }

func (u *unconfirmedTenants) IsEnabled(context.Context) (bool, error) {
	return u.isEnabled, errTokenReplaced.Errorf("any error with status 503")
}

// The handler keeps the time of the failed attempt.
func TestDeletionOfAnUnconfirmedTenantReachesItsHandler(t *testing.T) {
	path := filepath.Join(t.TempDir(), "token")
	require.NoError(t, os.WriteFile(path, []byte("admin"), 0o600))
	token, err := secretfile.Open(path)
	require.NoError(t, err)
	for isEnabled, expected := range map[bool]tenant.ID{false: tenant.Anonymous, true: tenant.MustParse("team")} {
		server := newTestServer(query.NewEngine(query.Config{}), Tokens{Admin: token})
		server.SetTenants(&unconfirmedTenants{fixedTenants{isEnabled: isEnabled}})
		var callers []tenant.ID
		server.HandleDeletion(func(ctx context.Context, _ [][]*labels.Matcher, _, _ int64, _ bool) error {
			callers = append(callers, tenant.FromContext(ctx))
			return tenant.ConfirmAccess(ctx)
		}, func(_ *http.Request, err error) error { return err })
		for _, sent := range []string{"wrong", "admin"} {
			require.Equal(t, http.StatusServiceUnavailable, sendRequest(server, newTenantRequest(DeletionPath+"?match[]=m", "team", sent)).Code)
		}
		require.Equal(t, []tenant.ID{expected}, callers)
	}
}
