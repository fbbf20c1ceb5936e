package node

import (
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/url"
	"os"
	"path/filepath"
	"strings"

	"github.com/prometheus/exporter-toolkit/web"

	"panedb/internal/api"
	"panedb/internal/rules/recording"
)

// Before topology.ClusterVersion3 no deletion can be pending. Release 0.4.0 keeps the recorded points in
// another way, and offers that only on its client listener. So the call is repeated there, with the caller's credentials.

// forwardDeletion takes the error of a deletion on this node, and returns the error for its caller.
func (n *Node) forwardDeletion(r *http.Request, refusal error) error {
	if !errors.Is(refusal, recording.ErrUpgradeInProgress) {
		return refusal
	}
	for _, member := range n.coordinator.ListNodesOfVersion2() {
		if isLoopback(member.ClientAddress) && !isLoopback(member.PeerAddress) {
			continue // That address would be one of this machine.
		}
		if err := n.config.sendDeletion(r, member.ClientAddress); err != nil {
			return recording.ErrDeletionPending.Errorf("the cluster is being upgraded, and node %d of the earlier release has not confirmed the deletion; repeat the call, or send it to that node: %v", member.ID, err)
		}
		return nil
	}
	return refusal
}

func isLoopback(address string) bool {
	host, _, _ := net.SplitHostPort(address)
	return host == "localhost" || net.ParseIP(host).IsLoopback()
}

func (c Config) sendDeletion(r *http.Request, address string) (err error) {
	target, transport := url.URL{Scheme: "http", Host: address, Path: r.URL.Path}, &http.Transport{DisableKeepAlives: true}
	if r.TLS != nil {
		target.Scheme = "https"
		if transport.TLSClientConfig, err = c.newClientTLSConfig(target.Hostname(), r.TLS.ServerName); err != nil {
			return err
		}
	}
	request, err := http.NewRequestWithContext(r.Context(), http.MethodPost, target.String(), strings.NewReader(r.Form.Encode()))
	if err != nil {
		return err
	}
	request.Header = http.Header{"Content-Type": {"application/x-www-form-urlencoded"}, "Authorization": r.Header["Authorization"], api.TokenHeader: r.Header[api.TokenHeader]}
	response, err := transport.RoundTrip(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if response.StatusCode == http.StatusNoContent {
		return nil
	}
	body, _ := io.ReadAll(io.LimitReader(response.Body, 2000)) // The status alone is an error.
	return fmt.Errorf("status %s: %s", response.Status, body)
}

// newClientTLSConfig presents the certificate of this node's client listener, and trusts it, the system's authorities and the
// listener's client authorities. If that certificate has calledName and not host, the nodes share a name, which is then verified.
func (c Config) newClientTLSConfig(host, calledName string) (*tls.Config, error) {
	clients, err := c.readAllowedClients()
	if err != nil {
		return nil, err
	}
	clients.TLS.SetDirectory(filepath.Dir(c.WebConfigFile))
	listener, err := web.ConfigToTLSConfig(&clients.TLS)
	if err != nil {
		return nil, err
	}
	own, err := listener.GetCertificate(nil)
	if err != nil {
		return nil, err
	}
	config := &tls.Config{Certificates: []tls.Certificate{*own}, MinVersion: listener.MinVersion}
	if own.Leaf.VerifyHostname(host) != nil && own.Leaf.VerifyHostname(calledName) == nil {
		config.ServerName = calledName
	}
	if config.RootCAs, err = x509.SystemCertPool(); err != nil {
		return nil, err
	}
	config.RootCAs.AddCert(own.Leaf)
	authorities := []byte(clients.TLS.ClientCAsText)
	if clients.TLS.ClientCAs != "" {
		authorities, err = os.ReadFile(clients.TLS.ClientCAs)
	}
	config.RootCAs.AppendCertsFromPEM(authorities)
	return config, err
}
