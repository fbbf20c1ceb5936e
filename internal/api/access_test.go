package api

import (
	"context"
	"net/http"
	"net/http/httptest"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"panedb/internal/errid"
	"panedb/internal/secretfile"
	"panedb/internal/tenant"
	"panedb/internal/tenant/runtimeconfig"
)

// staleTenants has the token "old" until it reaches the cluster, which has "new".
type staleTenants struct {
	fixedTenants
	local    *runtimeconfig.Config
	isCutOff bool
}

func newTokenConfig(token string) *runtimeconfig.Config {
	hashes := []string{runtimeconfig.HashToken(token)}
	overrides := &runtimeconfig.Overrides{ReadTokens: hashes, WriteTokens: hashes}
	return &runtimeconfig.Config{Overrides: map[tenant.ID]*runtimeconfig.Overrides{tenant.Anonymous: overrides, tenant.MustParse("team"): overrides}}
}

func (s *staleTenants) GetConfig() *runtimeconfig.Config              { return s.local }
func (s *staleTenants) PublishChangedFile(context.Context) error      { return nil }
func (s *staleTenants) ConfirmConfig(ctx context.Context) (err error) { return s.RefreshConfig(ctx) }

func (s *staleTenants) RefreshConfig(context.Context) error {
	if s.isCutOff {
		return errTokenReplaced.Errorf("any error of the kind %d", errid.Unavailable)
	}
	s.local = newTokenConfig("new")
	return nil
}

func newStaleServer(t *testing.T, isCutOff bool) *Server {
	token, err := secretfile.OpenOrCreate(filepath.Join(t.TempDir(), "token"))
	require.NoError(t, err)
	server := newTestServer(nil, Tokens{Read: token, Write: token})
	server.SetTenants(&staleTenants{fixedTenants{isEnabled: true}, newTokenConfig("old"), isCutOff})
	for path, access := range map[string]Access{"/read": Read, "/write": Write} {
		server.Handle(access, "POST "+path, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if err := tenant.ConfirmAccess(r.Context()); err != nil {
				server.WriteError(w, err)
			}
		}))
	}
	return server
}

func newTenantRequest(path, tenantName, token string) *http.Request {
	request := httptest.NewRequest(http.MethodPost, path, nil)
	request.Header.Set(TokenHeader, token)
	request.Header.Set(tenant.Header, tenantName)
	return request
}

func TestOldConfigurationNeitherAcceptsNorDeniesAToken(t *testing.T) {
	for _, path := range []string{"/read", "/write"} {
		for _, name := range []string{"", "team"} {
			for token, expected := range map[string]int{"old": http.StatusUnauthorized, "new": http.StatusOK} {
				require.Equal(t, expected, sendRequest(newStaleServer(t, false), newTenantRequest(path, name, token)).Code, "%s for %q with %s", path, name, token)
				require.Equal(t, http.StatusServiceUnavailable, sendRequest(newStaleServer(t, true), newTenantRequest(path, name, token)).Code, "%s for %q with %s", path, name, token)
			}
		}
	}
}

func TestStartingNodePassesOnlyTheTokensOfTenants(t *testing.T) {
	target, starting := newStaleServer(t, false), newStaleServer(t, true)
	starting.tenants.Store(nil)
	for _, hasVersion6 := range []bool{false, true} {
		starting.CanProxyTenantTokens = func() bool { return hasVersion6 }
		for _, token := range []string{"new", "old", target.tokens.Write.GetValue()} {
			isAnswered := starting.ProxyRequest(Write, httptest.NewRecorder(), newTenantRequest("/write", "team", token), target.ServeProxied)
			require.Equal(t, hasVersion6 && token == "new", isAnswered)
		}
	}
}

func TestUnlistedTokenGivesNoAccessAndLosesNoSample(t *testing.T) {
	for path, expected := range map[string]int{"/read": http.StatusUnauthorized, "/write": http.StatusServiceUnavailable} {
		server := newStaleServer(t, false)
		server.SetTenants(&fixedTenants{isEnabled: true, config: *newTokenConfig("unlisted")})
		require.Equal(t, expected, sendRequest(server, newTenantRequest(path, "team", "unlisted")).Code, path)
	}
}

func TestHasWriteTokenNeedsNoEarlierWrite(t *testing.T) {
	server := newStaleServer(t, true)
	for token, expected := range map[string]bool{server.tokens.Write.GetValue(): true, "old": true, "wrong": false, "": false} {
		require.Equal(t, expected, server.HasWriteToken(newTenantRequest("/write", "team", token)), token)
	}
	require.False(t, newTestServer(nil, Tokens{}).HasWriteToken(newTenantRequest("/write", "", "any")))
}
