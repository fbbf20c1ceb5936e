package replica

import (
	"context"
	"crypto/rand"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"github.com/zeebo/xxh3"

	"panedb/internal/disk"
	"panedb/internal/syncutil"
)

// An exported checkpoint is a directory with the files of a Snapshot, and its descriptor without a log position or members.

// ExportDescriptorName is the file of an exported checkpoint that lists the others.
const ExportDescriptorName = descriptorFileName

const checkpointPollInterval = 10 * time.Millisecond

// Export is an exported checkpoint.
type Export struct {
	directory  string
	descriptor descriptor
}

// ExportedFile is a file of an Export.
type ExportedFile struct {
	Name string
	Size int64
	// Checksum is its XXH3-128 hash.
	Checksum xxh3.Uint128
}

// WaitCheckpoint returns once a durable checkpoint has every command that the local replica had applied before the call.
func (h *Host) WaitCheckpoint(ctx context.Context, id GroupID) error {
	var minIndex uint64
	for {
		isDurable, failure := false, error(nil)
		err := h.updateReplica(id, func(g *group) error {
			// The applied index rises only some time after an apply.
			commit, applied := g.protocol.GetIndexes()
			if minIndex == 0 {
				minIndex = commit
			}
			isDurable, failure = minIndex > 0 && g.directory.getDescriptor().Position.Index >= minIndex, g.checkpoint.err
			if !isDurable && applied >= minIndex {
				g.checkpoint.request(true)
				g.touch()
			}
			return g.failure
		})
		if err != nil || isDurable {
			return err
		} else if !syncutil.Sleep(ctx, checkpointPollInterval) {
			return ErrStorageFailed.Errorf("node %d has written no checkpoint of %s in time; its last error is %v: %w", h.config.Node, id, failure, ctx.Err())
		}
	}
}

// ExportCheckpoint creates directory, on the host's file system, with hard links to the files of the last checkpoint.
func (h *Host) ExportCheckpoint(id GroupID, directory string) (*Export, error) {
	g := h.getGroup(id)
	if g == nil {
		return nil, h.newNoReplicaError(id)
	}
	current := g.directory.pin()
	defer g.directory.unpin()
	if current.manifest == nil {
		return nil, h.newNoReplicaError(id)
	}
	source := &Export{g.directory.getStatePath(current.generation), descriptor{manifest: current.manifest, files: current.files}}
	if err := disk.CreateDirectory(directory); err != nil {
		return nil, err
	} else if err := source.LinkFiles(directory); err != nil {
		return nil, err
	}
	return &Export{directory, source.descriptor}, disk.ReplaceFile(filepath.Join(directory, ExportDescriptorName), source.descriptor.encode(), disk.FileMode)
}

// ReadExport reads the descriptor in directory, and checks that each file has its size.
func ReadExport(directory string) (*Export, error) {
	content, err := os.ReadFile(filepath.Join(directory, ExportDescriptorName))
	if err != nil {
		return nil, err
	}
	export := &Export{directory: directory}
	if export.descriptor, err = decodeDescriptor(content); err != nil {
		return nil, err
	}
	for _, file := range export.descriptor.files {
		if info, err := os.Stat(filepath.Join(directory, file.name)); err != nil {
			return nil, err
		} else if info.Size() != file.size {
			return nil, fmt.Errorf("%s has %d bytes, expected %d", filepath.Join(directory, file.name), info.Size(), file.size)
		}
	}
	return export, nil
}

// GetManifest returns the argument of the Factory.
func (e *Export) GetManifest() []byte { return e.descriptor.manifest }

// ListFiles returns every file, that of ExportDescriptorName first.
func (e *Export) ListFiles() []ExportedFile {
	encoded := e.descriptor.encode()
	files := []ExportedFile{{ExportDescriptorName, int64(len(encoded)), xxh3.Hash128(encoded)}}
	for _, file := range e.descriptor.files {
		files = append(files, ExportedFile{file.name, file.size, file.checksum})
	}
	return files
}

// LinkFiles gives directory a hard link to each file but the descriptor.
func (e *Export) LinkFiles(directory string) error {
	for _, file := range e.descriptor.files {
		path := filepath.Join(directory, file.name)
		_ = os.Remove(path) // Link fails if the file still exists.
		if err := os.Link(filepath.Join(e.directory, file.name), path); err != nil {
			return err
		}
	}
	return nil
}

// CheckLink fails if the state directory of a replica cannot have a hard link to the file at path.
func (h *Host) CheckLink(id GroupID, path string) error {
	g := h.getGroup(id)
	if g == nil {
		return nil // A replica that is added later gets a snapshot.
	}
	current := g.directory.pin()
	defer g.directory.unpin()
	// No descriptor lists the link, so a start deletes it.
	link := filepath.Join(g.directory.getStatePath(current.generation), "link-"+rand.Text())
	if err := os.Link(path, link); err != nil {
		return err
	}
	return os.RemoveAll(link)
}
