package api

import (
	"net/http"
	"strings"
	"time"

	"panedb/internal/errid"
	"panedb/internal/secretfile"
	"panedb/internal/tenant"
)

// TokenHeader carries a token where Authorization is in use for basic
// authentication by the web configuration.
const TokenHeader = "X-Panedb-Token"

// tokenChangePeriod is how long after a change of the write token a write with the replaced one is a fault, for
// whose retry alerts wait. No step waits longer, and a revoked client must not delay them for as long as it retries.
const tokenChangePeriod = 90 * time.Second

var (
	errUnauthorized  = errid.Define("unauthorized", errid.Denied)
	errTokenReplaced = errid.Define("write-token-replaced", errid.Unavailable)
)

// Tokens holds the secret of each role. A nil Read or Write token opens that
// role to every client. A nil Admin token matches nothing.
type Tokens struct{ Read, Write, Admin *secretfile.Secret }

// authorize checks the tokens of the cluster. With hasTenantTokens, a nil token matches nothing.
func (t Tokens) authorize(role role, r *http.Request, hasTenantTokens bool) error {
	var expected *secretfile.Secret
	switch role {
	case readRole:
		expected = t.Read
	case writeRole:
		expected = t.Write
	}
	if role == publicRole || expected == nil && role != adminRole && !hasTenantTokens {
		return nil
	}
	token := getToken(r)
	if expected.Contains(token) || t.Admin.Contains(token) {
		return nil
	}
	// Senders drop their samples after a 401, and cannot all change their token at the same time as the node.
	if role == writeRole && token != "" && expected != nil {
		if expected.Reload(); expected.Contains(token) {
			return nil
		} else if expected.HasListed(token) {
			return errTokenReplaced.Errorf("--write-token-file no longer lists this token; give the sender the new one")
		}
	}
	if hasTenantTokens && role != adminRole {
		return errUnauthorized.Errorf("this endpoint requires the %s token (--%[1]s-token-file), or, if it serves one tenant, a %[1]s token of the tenant in %s", role, tenant.Header)
	}
	return errUnauthorized.Errorf("this endpoint requires the %s token (--%[1]s-token-file), as a bearer token or a basic authentication password", role)
}

// HasAdminToken reports whether r may use the routes of Admin.
func (s *Server) HasAdminToken(r *http.Request) bool {
	return s.tokens.authorize(adminRole, r, false) == nil
}

func getToken(r *http.Request) string {
	if token := r.Header.Get(TokenHeader); token != "" {
		return token
	}
	if _, password, found := r.BasicAuth(); found {
		return password
	}
	if scheme, token, _ := strings.Cut(r.Header.Get("Authorization"), " "); strings.EqualFold(scheme, "Bearer") {
		return strings.TrimSpace(token)
	}
	return ""
}
