// Package bootstrap gives a data directory its node ID, by founding a cluster or joining one.
//
// A node ID belongs to one data directory permanently. A cluster is founded only when four fifths
// of the initial peers answer that they have no ID, and none answers that it has one. So a node that
// returns with an empty disk finds a member, or waits for one, and joins under a new ID.
package bootstrap

import (
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"panedb/internal/coordinator/metadata"
	"panedb/internal/disk"
	"panedb/internal/topology"
)

const identityFileName = "identity"

// Identity is the content of the identity file, in the envelope of metadata.Encode.
type Identity struct {
	// Token is written before the node first talks to a peer. The other fields are set once it is
	// a member.
	Token string
	Node  topology.NodeID
	// Founding is the catalog with which the cluster was founded: the metadata group's empty state.
	Founding *metadata.Catalog
	// Catalog is a recent catalog, from which a restarted node finds its peers.
	Catalog *metadata.Catalog
}

// loadIdentity reads the identity file, creating it with a new token if there is none.
func loadIdentity(directory string) (Identity, error) {
	path := filepath.Join(directory, identityFileName)
	data, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		if err := checkEmpty(directory); err != nil {
			return Identity{}, err
		}
		identity := Identity{Token: rand.Text()}
		return identity, SaveIdentity(directory, identity)
	}
	if err != nil {
		return Identity{}, err
	}
	identity, err := metadata.Decode[Identity](data)
	if err != nil {
		return Identity{}, fmt.Errorf("read %s: %w; restore the file, or empty the data directory to join as a new node", path, err)
	}
	return identity, nil
}

// ReplicaDirectory returns the replica host's directory within a data directory.
func ReplicaDirectory(directory string) string { return filepath.Join(directory, "replicas") }

// checkEmpty creates directory, and fails if it holds the replicas of an unknown node.
func checkEmpty(directory string) error {
	if entries, _ := os.ReadDir(ReplicaDirectory(directory)); len(entries) > 0 {
		return fmt.Errorf("%s holds replicas but no %s file; restore the file, or empty the data directory to join as a new node", directory, identityFileName)
	}
	return disk.CreateDirectory(directory)
}

// SaveIdentity replaces the identity file atomically and durably.
func SaveIdentity(directory string, identity Identity) error {
	return disk.ReplaceFile(filepath.Join(directory, identityFileName), metadata.Encode(identity), disk.PrivateFileMode)
}
