package node

import (
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/stretchr/testify/require"

	"panedb/internal/api"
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
