package api

import (
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"panedb/internal/rpc/rawsocket"
)

func TestInterruptedResponseOfHTTP10EndsWithAnError(t *testing.T) {
	body := strings.Repeat("series\n", 100_000)
	server := httptest.NewUnstartedServer(ResetIfInterrupted(func(w http.ResponseWriter, r *http.Request) {
		if fmt.Fprint(w, body); r.URL.Path == "/interrupted" {
			panic(http.ErrAbortHandler)
		}
	}))
	server.Listener, server.Config.ConnContext = NewConnectionLimiter(rawsocket.WrapListener(server.Listener), 1<<30), WithConnection
	server.Start()
	defer server.Close()
	readResponse := func(path string) (string, error) {
		connection, err := net.Dial("tcp", server.Listener.Addr().String())
		require.NoError(t, err)
		defer connection.Close()
		fmt.Fprintf(connection, "GET %s HTTP/1.0\r\n\r\n", path)
		response, err := io.ReadAll(connection)
		return string(response), err
	}
	response, err := readResponse("/complete")
	require.NoError(t, err)
	require.True(t, strings.HasSuffix(response, "\r\n\r\n"+body))
	_, err = readResponse("/interrupted")
	require.ErrorIs(t, err, syscall.ECONNRESET)
}
