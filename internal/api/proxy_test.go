package api

import (
	"bytes"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"panedb/internal/secretfile"
)

func TestProxiedRequestNeedsTheTokensOfBothNodes(t *testing.T) {
	path := filepath.Join(t.TempDir(), "token")
	require.NoError(t, os.WriteFile(path, []byte("secret"), 0o600))
	token, err := secretfile.Open(path)
	require.NoError(t, err)
	open, protected := newTestServer(nil, Tokens{}), newTestServer(nil, Tokens{Write: token})
	for _, server := range []*Server{open, protected} {
		server.Handle(Write, "POST /echo", http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			body, _ := io.ReadAll(r.Body)
			w.Header().Set("Echo", r.URL.RawQuery+" "+r.RemoteAddr)
			w.WriteHeader(http.StatusAccepted)
			_, _ = w.Write(bytes.Repeat(body, 2))
		}))
	}
	for name, test := range map[string]struct {
		proxy, target *Server
		token, body   string
		isAnswered    bool
	}{
		"valid token":          {protected, protected, "secret", "text", true},
		"denied by the proxy":  {protected, open, "wrong", "text", false},
		"denied by the target": {open, protected, "wrong", "text", false},
		"large response":       {open, open, "", strings.Repeat("x", maxProxiedBytes/2), false},
	} {
		request, response := httptest.NewRequest(http.MethodPost, "/echo?a=%2F", strings.NewReader(test.body)), httptest.NewRecorder()
		request.Header.Set(TokenHeader, test.token)
		require.Equal(t, test.isAnswered, test.proxy.ProxyRequest(Write, response, request, test.target.ServeProxied), name)
		if !test.isAnswered {
			require.Zero(t, response.Body.Len(), name)
			continue
		}
		require.Equal(t, []any{http.StatusAccepted, "a=%2F " + request.RemoteAddr, "texttext"}, []any{response.Code, response.Header().Get("Echo"), response.Body.String()})
	}
}
