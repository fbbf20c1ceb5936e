package api

import (
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"panedb/internal/secretfile"
)

func TestReplacedTokenIsAFaultOnlyJustAfterTheChange(t *testing.T) {
	path := filepath.Join(t.TempDir(), "token")
	require.NoError(t, os.WriteFile(path, []byte("old"), 0o600))
	token, err := secretfile.Open(path)
	require.NoError(t, err)
	server, refusalCount := newTestServer(nil, Tokens{Write: token}), 0
	server.reportRefusal = func(*http.Request) { refusalCount++ }
	server.Handle(Write, "POST /write", http.HandlerFunc(func(http.ResponseWriter, *http.Request) {}))
	write := func(token string) int {
		request := httptest.NewRequest(http.MethodPost, "/write", nil)
		request.Header.Set(TokenHeader, token)
		return sendRequest(server, request).Code
	}
	require.NoError(t, os.WriteFile(path, []byte("new"), 0o600))
	synctest.Test(t, func(t *testing.T) {
		require.Equal(t, http.StatusOK, write("new"))
		require.Equal(t, http.StatusUnauthorized, write("wrong"))
		for _, delay := range []time.Duration{tokenChangePeriod - time.Second, time.Second} {
			time.Sleep(delay)
			require.Equal(t, http.StatusServiceUnavailable, write("old"))
			require.Equal(t, 1, refusalCount)
		}
	})
}
