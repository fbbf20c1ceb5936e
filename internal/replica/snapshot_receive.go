package replica

import (
	"context"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"maps"
	"os"
	"path/filepath"
	"time"

	"github.com/zeebo/xxh3"

	"panedb/internal/disk"
	"panedb/internal/wire"
)

const (
	chunkTimeout = time.Minute
	// partialSuffix marks a file in the incoming directory that is not complete.
	partialSuffix = ".partial"
)

// incomingSnapshot is the one snapshot that a group is receiving.
type incomingSnapshot struct {
	descriptor descriptor
	installed  chan error
}

// handleInstallSnapshot receives and installs a snapshot. It succeeds too if the replica
// does not need it; the leader's next append finds out which is the case.
func (h *Host) handleInstallSnapshot(ctx context.Context, request []byte) ([]byte, error) {
	header, err := decodeSnapshotHeader(request)
	if err != nil {
		return nil, err
	}
	g := h.getGroup(header.group)
	if g == nil || header.clusterID != h.config.ClusterID {
		return nil, h.newNoReplicaError(header.group)
	}
	if g.id != MetadataGroup {
		select {
		case h.snapshots.receiveSlots <- struct{}{}:
			defer func() { <-h.snapshots.receiveSlots }()
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
	incoming := &incomingSnapshot{descriptor: header.descriptor, installed: make(chan error, 1)}
	err = ErrOverloaded.Errorf("the replica of %s on node %d cannot receive a snapshot now", g.id, h.config.Node)
	isNeeded := false
	h.update(func() {
		if g.incoming != nil || h.getStorageError() != nil {
			return
		}
		isNeeded, err = g.touch().NeedsSnapshot(header.request, header.descriptor.Position), nil
		if isNeeded {
			g.incoming = incoming
			h.goroutines.Add(1)
		}
	})
	if !isNeeded {
		return nil, err
	}
	defer h.goroutines.Done()
	defer h.update(func() { g.incoming = nil })
	return nil, g.receiveSnapshot(ctx, header, incoming)
}

func (g *group) receiveSnapshot(ctx context.Context, header *snapshotHeader, incoming *incomingSnapshot) error {
	h := g.host
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(h.ctx, cancel)()
	if err := g.stageFiles(ctx, header); err != nil {
		return err
	}
	isAccepted := false
	if !h.update(func() { isAccepted = g.touch().RestoreSnapshot(header.request, header.descriptor.Checkpoint) }) {
		return newClosedError(h.config.Node)
	}
	if !isAccepted {
		return os.RemoveAll(g.directory.getIncomingPath())
	}
	if err := <-incoming.installed; err != nil {
		return err
	}
	h.metrics.snapshotInstalls.Inc()
	g.logger.Debug("Installed a snapshot", "index", header.descriptor.Position.Index, "file_count", len(header.descriptor.files))
	return nil
}

// stageFiles makes the incoming directory a durable copy of the snapshot. A file
// is not fetched if an interrupted transfer or the current state machine has
// its contents, which are hashed once to prove it.
func (g *group) stageFiles(ctx context.Context, header *snapshotHeader) error {
	incomingPath, current := g.directory.getIncomingPath(), g.directory.getDescriptor()
	localPaths := map[fileContents]string{}
	for _, file := range current.files {
		localPaths[file.fileContents] = filepath.Join(g.directory.getStatePath(current.generation), file.name)
	}
	keptFiles := header.descriptor.indexFiles()
	maps.DeleteFunc(g.stagedFiles, func(name string, contents fileContents) bool { return keptFiles[name] != contents })
	for _, file := range header.descriptor.files {
		keptFiles[file.name+partialSuffix] = file.fileContents
	}
	if err := errors.Join(disk.CreateDirectory(incomingPath), removeUnlistedFiles(incomingPath, keptFiles)); err != nil {
		return err
	}
	directories := map[string]bool{incomingPath: true}
	for i, file := range header.descriptor.files {
		path := filepath.Join(incomingPath, file.name)
		directories[filepath.Dir(path)] = true
		if err := errors.Join(ctx.Err(), disk.CreateDirectory(filepath.Dir(path))); err != nil {
			return err
		}
		if _, err := os.Stat(path); err == nil && g.stagedFiles[file.name] == file.fileContents {
			continue
		}
		if reuseFile(path, localPaths[file.fileContents], file.fileContents) {
			_ = os.Remove(path + partialSuffix) // It rarely exists, and the next start deletes what remains.
			g.host.metrics.snapshotBytes.WithLabelValues("reused").Add(float64(file.size))
		} else if err := g.host.fetchFile(ctx, header, i, path); err != nil {
			return err
		}
		g.stagedFiles[file.name] = file.fileContents
	}
	clear(g.stagedFiles)
	for directory := range directories {
		if err := disk.SyncDirectory(directory); err != nil {
			return err
		}
	}
	return nil
}

// reuseFile reports whether path now has the expected contents without a
// transfer. Otherwise path does not exist.
func reuseFile(path, localPath string, expected fileContents) bool {
	if hasContents(path, expected) {
		return true
	}
	_ = os.Remove(path) // Link fails if the file still exists
	if localPath != "" && os.Link(localPath, path) == nil && hasContents(path, expected) {
		return true
	}
	_ = os.Remove(path)
	return false
}

// fetchFile creates a complete and durable file at path. If a chunk does not arrive, it leaves the
// earlier ones in a partial file, from which the next transfer continues.
func (h *Host) fetchFile(ctx context.Context, header *snapshotHeader, fileIndex int, path string) (err error) {
	file, err := os.OpenFile(path+partialSuffix, os.O_RDWR|os.O_CREATE, disk.FileMode)
	if err != nil {
		return err
	}
	isInterrupted := false
	defer func() {
		if err = errors.Join(err, file.Close()); err == nil {
			err = os.Rename(file.Name(), path)
		} else if !isInterrupted {
			_ = os.Remove(file.Name()) // The final checksum covers a file that remains.
		}
	}()
	expected, hasher := header.descriptor.files[fileIndex], xxh3.New()
	resumedSize, err := io.Copy(hasher, file)
	if err != nil {
		return err
	}
	for offset := resumedSize; offset < expected.size; offset += chunkBytes {
		data, err := h.fetchChunk(ctx, header, fileIndex, offset)
		if isInterrupted = err != nil; isInterrupted {
			return err
		}
		_, _ = hasher.Write(data) // cannot fail
		if _, err := file.Write(data); err != nil {
			return err
		}
		// Syncing as it goes keeps a large writeback from stalling the log's fsyncs.
		if offset%(8*chunkBytes) == 7*chunkBytes {
			if err := disk.SyncData(file); err != nil {
				return err
			}
		}
	}
	if hasher.Sum128() != expected.checksum {
		return errSnapshotCorrupt.Errorf("file %s of %s fails its checksum", expected.name, header.group)
	}
	if err := h.config.VerifyFile(file.Name()); isTransient(err) {
		return err
	} else if err != nil {
		return errSnapshotCorrupt.Errorf("file %s of %s: %w", expected.name, header.group, err)
	}
	return disk.SyncFile(file)
}

func (h *Host) fetchChunk(ctx context.Context, header *snapshotHeader, fileIndex int, offset int64) ([]byte, error) {
	size := int(min(chunkBytes, header.descriptor.files[fileIndex].size-offset))
	if err := h.snapshots.receiveLimiter.WaitN(ctx, size); err != nil {
		return nil, err
	}
	var request wire.Encoder
	request.Byte(snapshotVersion)
	request.Uint64(header.transferID)
	request.Count(fileIndex)
	request.Uvarint(uint64(offset))
	ctx, cancel := context.WithTimeout(ctx, chunkTimeout)
	defer cancel()
	chunk, err := h.config.Transport.Call(ctx, header.address, chunkMethod, request.Bytes)
	if err != nil {
		return nil, err
	}
	d := wire.NewDecoder(chunk)
	checksum, data := d.Uint32(), d.Next(size)
	if d.Finish() != nil || checksum != crc32.Checksum(data, castagnoli) {
		return nil, fmt.Errorf("the chunk at offset %d of file %d fails its checksum", offset, fileIndex)
	}
	h.metrics.snapshotBytes.WithLabelValues("received").Add(float64(size))
	return data, nil
}
