package node

import (
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"panedb/internal/api"
)

func TestDeletionIsForwardedOverTLSWithTheCallersCredentials(t *testing.T) {
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		assert.Equal(t, []string{"load", "Basic user", "token"}, []string{r.FormValue("match[]"), r.Header.Get("Authorization"), r.Header.Get(api.TokenHeader)})
		w.WriteHeader(http.StatusNoContent)
	}))
	server.TLS = &tls.Config{ClientAuth: tls.RequireAnyClientCert}
	server.StartTLS()
	defer server.Close()
	key, err := x509.MarshalPKCS8PrivateKey(server.TLS.Certificates[0].PrivateKey)
	require.NoError(t, err)
	directory := t.TempDir()
	for name, content := range map[string][]byte{
		"server.crt": pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: server.Certificate().Raw}),
		"server.key": pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: key}),
		"web.yaml":   []byte("tls_server_config: {cert_file: server.crt, key_file: server.key}"),
	} {
		require.NoError(t, os.WriteFile(filepath.Join(directory, name), content, 0o600))
	}
	config := Config{WebConfigFile: filepath.Join(directory, "web.yaml")}
	_, port, _ := net.SplitHostPort(server.Listener.Addr().String())
	// The certificate is for 127.0.0.1 and example.com.
	send := func(calledName, host string) error {
		request := httptest.NewRequest(http.MethodPut, "https://"+calledName+"/delete_series?match[]=load", nil)
		request.Header = http.Header{"Authorization": {"Basic user"}, api.TokenHeader: {"token"}}
		require.NoError(t, request.ParseForm())
		return config.sendDeletion(request, net.JoinHostPort(host, port))
	}
	require.NoError(t, send("other.test", "127.0.0.1"))
	require.NoError(t, send("example.com", "localhost"))
	require.ErrorContains(t, send("other.test", "localhost"), "certificate is valid for")
}
