package api

import (
	"context"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"panedb/internal/rules/ruleset"
	"panedb/internal/secretfile"
	"panedb/internal/tenant"
	"panedb/internal/tenant/runtimeconfig"
)

// emptyRuler accepts every change.
type emptyRuler struct{}

func (emptyRuler) GetNamespaces(context.Context) (ruleset.Namespaces, error) { return nil, nil }
func (emptyRuler) PutGroup(context.Context, string, []byte) error            { return nil }
func (emptyRuler) DeleteGroups(context.Context, string, string) error        { return nil }

// fixedTenants has a runtime configuration that never changes.
type fixedTenants struct {
	Tenants
	isEnabled bool
	config    runtimeconfig.Config
}

func (f *fixedTenants) IsEnabled(context.Context) (bool, error) { return f.isEnabled, nil }
func (f *fixedTenants) RecordIgnoredHeader(context.Context)     {}
func (f *fixedTenants) ConfirmConfig(context.Context) error     { return nil }
func (f *fixedTenants) RefreshConfig(context.Context) error     { return nil }
func (f *fixedTenants) GetConfig() *runtimeconfig.Config        { return &f.config }
func (f *fixedTenants) IsUnlisted(hash string) bool {
	return hash == runtimeconfig.HashToken("unlisted")
}
func (f *fixedTenants) HasTokens() bool { return len(f.config.Overrides) > 0 }

func TestTokensOfTheRulerAPI(t *testing.T) {
	openToken := func(value string) *secretfile.Secret {
		path := filepath.Join(t.TempDir(), "token")
		require.NoError(t, os.WriteFile(path, []byte(value), 0o600))
		token, err := secretfile.Open(path)
		require.NoError(t, err)
		return token
	}
	read, write, admin := openToken("read"), openToken("write"), openToken("admin")
	team, err := tenant.Parse("team")
	require.NoError(t, err)
	withTokens := &fixedTenants{isEnabled: true, config: runtimeconfig.Config{Overrides: map[tenant.ID]*runtimeconfig.Overrides{
		team:             {WriteTokens: []string{runtimeconfig.HashToken("write-team")}},
		tenant.Anonymous: {WriteTokens: []string{runtimeconfig.HashToken("write-anonymous")}},
	}}}
	allTokens, adminOnly := []string{"", "read", "write", "write-team", "write-anonymous", "admin"}, []string{"admin"}
	for name, test := range map[string]struct {
		tokens  Tokens
		tenants *fixedTenants
		// teamWriters can change the groups of team, and anonymousReaders can read those of tenant.Anonymous.
		teamWriters, anonymousReaders []string
	}{
		"no tokens":        {Tokens{Admin: admin}, &fixedTenants{isEnabled: true}, allTokens, allTokens},
		"only read token":  {Tokens{Read: read, Admin: admin}, &fixedTenants{isEnabled: true}, adminOnly, []string{"read", "admin"}},
		"only write token": {Tokens{Write: write, Admin: admin}, &fixedTenants{isEnabled: true}, []string{"write", "admin"}, allTokens},
		"ignored header":   {Tokens{read, write, admin}, &fixedTenants{}, adminOnly, []string{"read", "admin"}},
		"tenant tokens":    {Tokens{read, write, admin}, withTokens, []string{"write", "write-team", "admin"}, []string{"read", "admin"}},
	} {
		t.Run(name, func(t *testing.T) {
			server := newTestServer(nil, test.tokens)
			server.SetTenants(test.tenants)
			server.HandleRuler(emptyRuler{})
			listAcceptedTokens := func(method, tenantName string) (accepted []string) {
				for _, token := range allTokens {
					request := httptest.NewRequest(method, RulerPath+"/namespace", nil)
					request.Header.Set(TokenHeader, token)
					request.Header.Set(tenant.Header, tenantName)
					if status := sendRequest(server, request).Code; status != http.StatusUnauthorized {
						require.Less(t, status, http.StatusBadRequest)
						accepted = append(accepted, token)
					}
				}
				return accepted
			}
			for _, method := range []string{http.MethodPost, http.MethodDelete} {
				require.Equal(t, adminOnly, listAcceptedTokens(method, ""))
				require.Equal(t, adminOnly, listAcceptedTokens(method, "anonymous"))
				require.Equal(t, test.teamWriters, listAcceptedTokens(method, "team"))
			}
			require.Equal(t, test.anonymousReaders, listAcceptedTokens(http.MethodGet, ""))
			require.Subset(t, listAcceptedTokens(http.MethodGet, "team"), test.teamWriters)
		})
	}
}
