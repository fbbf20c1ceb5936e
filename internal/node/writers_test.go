package node

import (
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/crypto/bcrypt"

	"panedb/internal/api"
	"panedb/internal/ingest"
)

func TestOnlyCredentialsOfAuthorizedWritesAreKnown(t *testing.T) {
	for _, header := range []string{"Authorization", api.TokenHeader} {
		newRequest := func(value string) *http.Request {
			request := httptest.NewRequest(http.MethodPost, "/", nil)
			request.Header.Set(header, value)
			return request
		}
		var writers knownWriters
		require.False(t, writers.contains(newRequest("right")))
		writers.wrapHandler(func(http.ResponseWriter, *http.Request) {}).ServeHTTP(nil, newRequest("right"))
		require.True(t, writers.contains(newRequest("right")))
		require.False(t, writers.contains(newRequest("wrong")))
		require.False(t, writers.contains(newRequest("")))
	}
}

func TestRejectedCredentialsAreNoLongerKnown(t *testing.T) {
	var writers knownWriters
	var isTokenValid bool
	server := &http.Server{Handler: http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if !isTokenValid {
			w.Header().Set("WWW-Authenticate", "Basic")
			w.WriteHeader(http.StatusServiceUnavailable)
			return
		}
		writers.wrapHandler(func(w http.ResponseWriter, _ *http.Request) { w.WriteHeader(http.StatusServiceUnavailable) }).ServeHTTP(w, r)
	})}
	replaceRateLimitStatus(server, nil, writers.remove)
	server.BaseContext(nil)
	request := httptest.NewRequest(http.MethodPost, ingest.RemoteWritePath, nil)
	request.Header.Set(api.TokenHeader, "token")
	for _, isTokenValid = range []bool{true, false, true} {
		server.Handler.ServeHTTP(httptest.NewRecorder(), request)
		require.Equal(t, isTokenValid, writers.contains(request))
	}
}

func TestRefusedWriteWithAValidPasswordNeedsNoEarlierWrite(t *testing.T) {
	hash, err := bcrypt.GenerateFromPassword([]byte("right"), bcrypt.MinCost)
	require.NoError(t, err)
	var writers knownWriters
	users, start := map[string]string{"sender": string(hash)}, time.Unix(1_800_000_000, 0)
	for _, step := range []struct {
		user, password string
		elapsed        time.Duration
		isWriter       bool
	}{{"sender", "wrong", 0, false}, {"sender", "right", 0, false}, {"other", "right", time.Second, false}, {"sender", "right", time.Second, true}} {
		request := httptest.NewRequest(http.MethodPost, ingest.RemoteWritePath, nil)
		request.SetBasicAuth(step.user, step.password)
		require.Equal(t, step.isWriter, writers.checkPassword(request, users, start.Add(step.elapsed)), "%+v", step)
		require.Equal(t, step.isWriter, writers.contains(request), "%+v", step)
	}
	require.True(t, writers.checkPassword(httptest.NewRequest(http.MethodPost, ingest.RemoteWritePath, nil), nil, start), "the listener has no users")
}
