package rpc

import (
	"crypto/ed25519"
	"crypto/hkdf"
	"crypto/rand"
	"crypto/sha256"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"math/big"
	"time"
)

// protocolName carries the version of the frame format, by ALPN.
const protocolName = "panedb/1"

// MinClusterKeyLength is the length in bytes of the shortest accepted key.
const MinClusterKeyLength = 16

var errWrongClusterKey = errors.New("the peer has a different cluster key")

// newTLSConfig derives one Ed25519 key pair from the cluster key. Each end of a
// connection proves in the handshake that it has the private key.
func newTLSConfig(clusterKey string) (*tls.Config, error) {
	if len(clusterKey) < MinClusterKeyLength {
		return nil, fmt.Errorf("the cluster key has %d bytes, at least %d are required", len(clusterKey), MinClusterKeyLength)
	}
	seed, err := hkdf.Key(sha256.New, []byte(clusterKey), nil, "panedb peer certificate", ed25519.SeedSize)
	if err != nil {
		return nil, err
	}
	privateKey := ed25519.NewKeyFromSeed(seed)
	publicKey := privateKey.Public().(ed25519.PublicKey)
	template := &x509.Certificate{SerialNumber: big.NewInt(1), NotAfter: time.Date(9999, 1, 1, 0, 0, 0, 0, time.UTC)}
	certificate, err := x509.CreateCertificate(rand.Reader, template, template, publicKey, privateKey)
	if err != nil {
		return nil, err
	}
	return &tls.Config{
		MinVersion:   tls.VersionTLS13,
		NextProtos:   []string{protocolName},
		Certificates: []tls.Certificate{{Certificate: [][]byte{certificate}, PrivateKey: privateKey}},
		ClientAuth:   tls.RequireAnyClientCert,
		// VerifyConnection pins the public key, which replaces chain verification.
		InsecureSkipVerify: true,
		VerifyConnection: func(state tls.ConnectionState) error {
			if len(state.PeerCertificates) == 0 || !publicKey.Equal(state.PeerCertificates[0].PublicKey) {
				return errWrongClusterKey
			}
			return nil
		},
		SessionTicketsDisabled:      true,
		DynamicRecordSizingDisabled: true,
	}, nil
}
