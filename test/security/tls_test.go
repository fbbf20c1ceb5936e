package security

import (
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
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

// tlsNode requires the certificate of writeCertificate from its clients.
type tlsNode struct {
	url, webConfigPath, webConfigFormat string
	clientConfig                        *tls.Config
}

func startTLSNode(t *testing.T) tlsNode {
	certificatePath, keyPath := writeCertificate(t)
	certificate, err := tls.LoadX509KeyPair(certificatePath, keyPath)
	require.NoError(t, err)
	address := harness.FormatAddress(harness.ReservePorts(t))
	node := tlsNode{
		url:             "https://" + address + "/-/healthy",
		webConfigFormat: fmt.Sprintf("tls_server_config: {cert_file: %q, key_file: %q, client_auth_type: RequireAnyClientCert, client_allowed_sans: [%%s]}\n", certificatePath, keyPath),
		clientConfig:    &tls.Config{Certificates: []tls.Certificate{certificate}, RootCAs: x509.NewCertPool(), ClientSessionCache: tls.NewLRUClientSessionCache(1)},
	}
	node.clientConfig.RootCAs.AddCert(certificate.Leaf)
	node.webConfigPath = harness.WriteFile(t, "web.yaml", fmt.Sprintf(node.webConfigFormat, "example.com"))
	harness.StartProgram(t, harness.Executable, "serve", "--partitions=2", "--listen="+address, "--web-config-file="+node.webConfigPath)
	harness.WaitUntil(t, func() error {
		_, err := node.getHealth(node.newClient(t))
		return err
	})
	return node
}

// newClient returns a client that offers HTTP/2, and resumes the session of the earlier ones.
func (n tlsNode) newClient(t *testing.T) *http.Client {
	client := &http.Client{Transport: &http.Transport{TLSClientConfig: n.clientConfig.Clone(), ForceAttemptHTTP2: true}, Timeout: harness.Timeout}
	t.Cleanup(client.CloseIdleConnections)
	return client
}

// healthReply describes the connection that carried a response.
type healthReply struct {
	protocol  string
	didResume bool
}

func (n tlsNode) getHealth(client *http.Client) (healthReply, error) {
	response, err := client.Get(n.url)
	if err != nil {
		return healthReply{}, err
	}
	defer response.Body.Close()
	_, err = io.Copy(io.Discard, response.Body)
	return healthReply{response.Proto, response.TLS.DidResume}, err
}

func TestRemovedClientLosesItsConnectionAndItsSession(t *testing.T) {
	t.Parallel()
	node := startTLSNode(t)
	connected := node.newClient(t)
	response, err := node.getHealth(connected)
	require.NoError(t, err)
	require.True(t, response.didResume)
	require.NoError(t, os.WriteFile(node.webConfigPath, fmt.Appendf(nil, node.webConfigFormat, "other"), 0o600))
	for _, client := range []*http.Client{node.newClient(t), connected} {
		_, err = node.getHealth(client)
		require.Error(t, err)
	}
}

func TestOpenConnectionFollowsTheCurrentCertificatePolicy(t *testing.T) {
	t.Parallel()
	node := startTLSNode(t)
	certificatePath, keyPath := writeCertificate(t)
	writePolicy := func(policy string) {
		require.NoError(t, os.WriteFile(node.webConfigPath, fmt.Appendf(nil, "tls_server_config: {cert_file: %q, key_file: %q, %s}\n", certificatePath, keyPath, policy), 0o600))
	}
	// The certificate of the clients is valid only for servers, so no client_ca_file verifies it.
	verification := fmt.Sprintf("client_ca_file: %q, client_auth_type: ", certificatePath)
	for _, policies := range [][2]string{
		{"client_auth_type: NoClientCert", "client_auth_type: RequireAnyClientCert"},
		{"client_auth_type: NoClientCert", verification + "RequireAndVerifyClientCert"},
		{"client_auth_type: RequireAnyClientCert", verification + "RequireAndVerifyClientCert"},
		{"client_auth_type: RequireAnyClientCert", verification + "VerifyClientCertIfGiven"},
	} {
		writePolicy(policies[0])
		node.clientConfig.ClientSessionCache = nil
		client := node.newClient(t)
		_, err := node.getHealth(client)
		require.NoError(t, err, policies)
		client.Transport.(*http.Transport).TLSClientConfig.RootCAs = x509.NewCertPool() // The client cannot reconnect.
		writePolicy(policies[1])
		_, err = node.getHealth(client)
		require.Error(t, err, policies)
	}
}

func TestConnectionCarriesOneRequestAtATime(t *testing.T) {
	t.Parallel()
	node := startTLSNode(t)
	response, err := node.getHealth(node.newClient(t))
	require.NoError(t, err)
	require.Equal(t, "HTTP/1.1", response.protocol)
}
