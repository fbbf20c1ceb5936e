package guards

import (
	"crypto/x509"
	"encoding/pem"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os/exec"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/crypto/bcrypt"

	"panedb/test/harness"
)

// writeCertificate writes httptest's self-signed certificate for 127.0.0.1 and its key.
func writeCertificate(t *testing.T) (certificatePath, keyPath string) {
	server := httptest.NewTLSServer(http.NotFoundHandler())
	defer server.Close()
	key, err := x509.MarshalPKCS8PrivateKey(server.TLS.Certificates[0].PrivateKey)
	require.NoError(t, err)
	return harness.WriteFile(t, "server.crt", string(pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: server.Certificate().Raw}))),
		harness.WriteFile(t, "server.key", string(pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: key})))
}

func TestWebConfigurationRequiresTLSAndPassword(t *testing.T) {
	t.Parallel()
	certificatePath, keyPath := writeCertificate(t)
	hash, err := bcrypt.GenerateFromPassword([]byte("password"), bcrypt.MinCost)
	require.NoError(t, err)
	webConfig := fmt.Sprintf("tls_server_config: {cert_file: %q, key_file: %q}\nbasic_auth_users: {grafana: %q}\n", certificatePath, keyPath, hash)
	address, tokenPath := harness.FormatAddress(harness.ReservePorts(t)), harness.WriteFile(t, "read", readToken)
	harness.StartProgram(t, harness.Executable, "serve", "--partitions=2", "--listen="+address,
		"--web-config-file="+harness.WriteFile(t, "web.yaml", webConfig), "--read-token-file="+tokenPath)

	runStatus := func(scheme, httpConfig string, arguments ...string) error {
		arguments = append(arguments, "--url="+scheme+address, "--http-config-file="+harness.WriteFile(t, "client.yaml", httpConfig))
		if output, err := exec.Command(harness.Executable, append([]string{"status"}, arguments...)...).CombinedOutput(); err != nil {
			return fmt.Errorf("%w: %s", err, output)
		}
		return nil
	}
	trust := fmt.Sprintf("tls_config: {ca_file: %q}\n", certificatePath)
	const user = "basic_auth: {username: grafana, password: password}\n"
	token := "--token-file=" + tokenPath
	harness.WaitUntil(t, func() error { return runStatus("https://", trust+user, token) })

	require.ErrorContains(t, runStatus("http://", user, token), "400 Bad Request")
	require.ErrorContains(t, runStatus("https://", user, token), "certificate signed by unknown authority")
	require.ErrorContains(t, runStatus("https://", trust, token), "401 Unauthorized")
	require.ErrorContains(t, runStatus("https://", trust+"basic_auth: {username: grafana, password: wrong}\n", token), "401 Unauthorized")
	require.ErrorContains(t, runStatus("https://", trust+user), "--read-token-file")
}
