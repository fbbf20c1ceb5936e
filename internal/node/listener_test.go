package node

import (
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"net/http/httptest"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"panedb/internal/api"
)

func TestDeletionWaitsForTheStartOfItsNode(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := &Node{server: api.NewServer(api.Config{Logger: slog.New(slog.DiscardHandler)})}
		n.server.Handle(api.Public, "POST "+api.DeletionPath, http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { w.WriteHeader(http.StatusNoContent) }))
		deleteSeries := func() *httptest.ResponseRecorder {
			reply := httptest.NewRecorder()
			n.serveHTTP(reply, httptest.NewRequestWithContext(t.Context(), http.MethodPost, api.DeletionPath, nil), &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
			return reply
		}
		expectedRemedy := fmt.Sprintf("an end of at most %d.000", time.Now().Unix())
		reply := deleteSeries()
		require.Equal(t, http.StatusServiceUnavailable, reply.Code)
		require.Contains(t, reply.Body.String(), expectedRemedy)

		time.AfterFunc(10*time.Second, func() { n.started.Store(true) })
		require.Equal(t, http.StatusNoContent, deleteSeries().Code)
	})
}
