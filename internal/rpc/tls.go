package rpc

import (
	"crypto/ed25519"
	"crypto/hkdf"
	"crypto/rand"
	"crypto/sha256"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"errors"
	"fmt"
	"math/big"
	"runtime"
	"time"

	"golang.org/x/sys/cpu"
)

// The protocols of the peer port, with their versions. ALPN selects one.
const (
	frameProtocol = "panedb/3"
	relayProtocol = "panedb-relay/1"
)

// MinClusterKeyLength is the length in bytes of the shortest accepted key.
const MinClusterKeyLength = 16

var (
	errWrongClusterKey = errors.New("the peer has a different cluster key")
	errOtherCluster    = errors.New("the peer belongs to another cluster")
)

// ErrOtherArchitecture is the cause of an ErrUnreachable if the peer computes other floating-point results.
var ErrOtherArchitecture = errors.New("all nodes of a cluster must have the same processor architecture, or their answers would differ")

// getArchitecture names the floating-point behavior of this process. The math package has its
// own code for each architecture, and on amd64 also for processors with fused multiply-add.
func getArchitecture() string {
	if runtime.GOARCH == "amd64" && (!cpu.X86.HasAVX || !cpu.X86.HasFMA) {
		return "amd64 without FMA"
	}
	return runtime.GOARCH
}

type tlsConfigs struct{ server, client, relayClient *tls.Config }

func newTLSConfigs(base *tls.Config) tlsConfigs {
	withProtocols := func(protocols ...string) *tls.Config {
		config := base.Clone()
		config.NextProtos = protocols
		return config
	}
	return tlsConfigs{server: withProtocols(frameProtocol, relayProtocol), client: withProtocols(frameProtocol), relayClient: withProtocols(relayProtocol)}
}

// newTLSConfig derives one Ed25519 key pair from the cluster key. Each end of a
// connection proves in the handshake that it has the private key, and names its architecture
// and, unless it is "", its clusterID.
func newTLSConfig(clusterKey, architecture, clusterID string) (*tls.Config, error) {
	if len(clusterKey) < MinClusterKeyLength {
		return nil, fmt.Errorf("the cluster key has %d bytes, at least %d are required", len(clusterKey), MinClusterKeyLength)
	}
	seed, err := hkdf.Key(sha256.New, []byte(clusterKey), nil, "panedb peer certificate", ed25519.SeedSize)
	if err != nil {
		return nil, err
	}
	privateKey := ed25519.NewKeyFromSeed(seed)
	publicKey := privateKey.Public().(ed25519.PublicKey)
	template := &x509.Certificate{SerialNumber: big.NewInt(1), Subject: pkix.Name{CommonName: architecture, SerialNumber: clusterID}, NotAfter: time.Date(9999, 1, 1, 0, 0, 0, 0, time.UTC)}
	certificate, err := x509.CreateCertificate(rand.Reader, template, template, publicKey, privateKey)
	if err != nil {
		return nil, err
	}
	return &tls.Config{
		MinVersion:   tls.VersionTLS13,
		Certificates: []tls.Certificate{{Certificate: [][]byte{certificate}, PrivateKey: privateKey}},
		ClientAuth:   tls.RequireAnyClientCert,
		// VerifyConnection pins the public key, which replaces chain verification.
		InsecureSkipVerify: true,
		VerifyConnection: func(state tls.ConnectionState) error {
			if len(state.PeerCertificates) == 0 || !publicKey.Equal(state.PeerCertificates[0].PublicKey) {
				return errWrongClusterKey
			}
			if other := state.PeerCertificates[0].Subject.CommonName; other != architecture {
				return fmt.Errorf("%w: this node has %s and the peer has %s", ErrOtherArchitecture, architecture, other)
			}
			if other := state.PeerCertificates[0].Subject.SerialNumber; other != clusterID && other != "" && clusterID != "" {
				return fmt.Errorf("%w: this node is a member of %s and the peer of %s", errOtherCluster, clusterID, other)
			}
			return nil
		},
		SessionTicketsDisabled:      true,
		DynamicRecordSizingDisabled: true,
	}, nil
}
