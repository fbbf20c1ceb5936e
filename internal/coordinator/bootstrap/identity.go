// Package bootstrap gives a data directory its node ID, by founding a cluster or joining one.
//
// A node ID belongs to one data directory permanently. Silence never grants authority: a directory
// that is empty, or names no other voter, may be older than its cluster. It serves without that cluster only if
//
//   - the configuration names no other node, in which case no node can have joined it; or
//   - every node that it knows of, also from record.go, answers, and none has a newer membership; or
//   - an operator runs `panedb init`, which holds for one start.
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

// No peer can tell a node which ID its directory has, so the identity is stored twice.
const (
	identityFileName     = "identity"
	identityCopyFileName = "identity-copy"
)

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

// loadIdentity reads the identity file, or creates it with a new token in a directory without
// replicas. It restores the file or its copy, if one is missing or corrupt, from the other.
func loadIdentity(directory string) (Identity, error) {
	path := filepath.Join(directory, identityFileName)
	identity, err := readIdentity(path)
	copied, copyError := readIdentity(filepath.Join(directory, identityCopyFileName))
	replicas, _ := os.ReadDir(ReplicaDirectory(directory))
	switch isMissing := errors.Is(err, fs.ErrNotExist); {
	case isMissing && len(replicas) == 0:
		identity = Identity{Token: rand.Text()}
		if err := disk.CreateDirectory(directory); err != nil {
			return Identity{}, err
		}
		return identity, SaveIdentity(directory, identity)
	case err == nil:
		if copyError != nil || copied.Token != identity.Token || copied.Node != identity.Node {
			_ = SaveIdentity(directory, identity) // A full disk must not prevent the start.
		}
		return identity, nil
	case copyError == nil && (copied.Node != 0 || len(replicas) == 0):
		_ = SaveIdentity(directory, copied) // If this fails, the next start reads the copy again.
		return copied, nil
	case isMissing:
		err = fmt.Errorf("%s holds replicas but no %s file", directory, identityFileName)
	default:
		err = fmt.Errorf("read %s: %w", path, err)
	}
	return Identity{}, fmt.Errorf("%w; restore the file, or empty the data directory to join as a new node", err)
}

func readIdentity(path string) (Identity, error) {
	data, err := os.ReadFile(path)
	if err != nil {
		return Identity{}, err
	}
	return metadata.Decode[Identity](data)
}

// ReplicaDirectory returns the replica host's directory within a data directory.
func ReplicaDirectory(directory string) string { return filepath.Join(directory, "replicas") }

// SaveIdentity replaces the identity file and then its copy, each atomically and durably.
func SaveIdentity(directory string, identity Identity) error {
	data := metadata.Encode(identity)
	for _, name := range []string{identityFileName, identityCopyFileName} {
		if err := disk.ReplaceFile(filepath.Join(directory, name), data, disk.PrivateFileMode); err != nil {
			return err
		}
	}
	return nil
}
