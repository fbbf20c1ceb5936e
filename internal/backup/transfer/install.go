package transfer

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"

	"golang.org/x/sync/errgroup"

	"panedb/internal/backup/bucket"
	"panedb/internal/backup/repository"
	"panedb/internal/disk"
	"panedb/internal/panics"
	"panedb/internal/partition"
	"panedb/internal/replica"
	"panedb/internal/topology"
)

// minFreeBytes is the space that staging leaves for the node's log.
const minFreeBytes = 256 << 20

func (s *Service) inspectPartition(ctx context.Context, id topology.PartitionID) (Reply, error) {
	if _, err := s.config.Coordinator.Host().ReadIndex(ctx, replica.PartitionGroup(id)); err != nil {
		return Reply{}, err
	}
	local, err := s.config.Partitions.Get(id)
	if err != nil {
		return Reply{}, err
	}
	return Reply{InstallState: local.GetInstallState(), DeletionVersion: local.GetDeletionVersion()}, local.Err()
}

// inheritSession lets the restore of a newer backup keep the files that both have. Only their descriptors have equal names and other contents.
func (s *Service) inheritSession(request Request) error {
	previous, own := filepath.Join(s.config.Directory, request.PreviousSession), filepath.Join(s.config.Directory, request.Session)
	if !sessionPattern.MatchString(request.PreviousSession) || strings.HasPrefix(request.PreviousSession, BackupSessionPrefix) || previous == own {
		return repository.ErrInvalid.Errorf("invalid previous session %.100q", request.PreviousSession)
	}
	entries, _ := os.ReadDir(previous) // The node may have no files of it.
	var err error
	for _, entry := range entries {
		directory := filepath.Join(previous, entry.Name())
		err = errors.Join(err, os.RemoveAll(filepath.Join(directory, partition.PreparedFileName)), os.RemoveAll(filepath.Join(directory, replica.ExportDescriptorName)), disk.SyncDirectory(directory))
	}
	if _, statErr := os.Stat(own); err == nil && len(entries) > 0 && os.IsNotExist(statErr) {
		err = errors.Join(os.Rename(previous, own), disk.SyncDirectory(s.config.Directory))
	}
	return s.newDiskError(errors.Join(err, os.RemoveAll(previous)))
}

func (s *Service) writeChunk(ctx context.Context, request Request, content []byte) error {
	path, err := s.getFilePath(request)
	if err != nil {
		return err
	} else if strings.HasPrefix(request.Session, BackupSessionPrefix) {
		return repository.ErrInvalid.Errorf("session %s is read-only", request.Session)
	}
	// A forwarded request takes no slot, since its sender holds one that this node may be waiting for.
	if !request.IsForwarded {
		release, err := s.reserveChunk(ctx, chunkCopyCount)
		if err != nil {
			return err
		}
		defer release()
	}
	if request.Signed != nil {
		buffer := AcquireBuffer()
		defer buffer.Release()
		if content, err = request.Signed.Download(ctx, buffer[:request.Chunk.Size]); errors.Is(err, bucket.ErrNotFound) {
			return repository.ErrInvalid.Errorf("%v", err)
		} else if err != nil {
			return err
		}
	}
	if !request.IsForwarded && !request.Chunk.HasContent(content) {
		return repository.ErrInvalid.Errorf("%s fails its checksum", request.Chunk.GetKey())
	}
	group := panics.Group{Group: new(errgroup.Group)}
	if peers := request.ForwardTo; len(peers) > 0 {
		request.Signed, request.ForwardTo, request.IsForwarded = nil, nil, true
		message := EncodeMessage(request, content)
		for _, peer := range peers {
			group.Go(func() error {
				_, err := s.sendMessage(ctx, peer, message)
				return err
			})
		}
	}
	return errors.Join(s.newDiskError(writeAt(path, content, request.Chunk.Offset)), group.Wait())
}

func writeAt(path string, content []byte, offset int64) error {
	if err := disk.CreateDirectory(filepath.Dir(path)); err != nil {
		return err
	} else if free, err := disk.GetFreeBytes(filepath.Dir(path)); err == nil && free < minFreeBytes {
		return fmt.Errorf("the disk of %s has %d bytes free, and a restore leaves %d", path, free, minFreeBytes)
	}
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE, disk.FileMode)
	if err != nil {
		return err
	}
	_, err = file.WriteAt(content, offset)
	return errors.Join(err, disk.SyncData(file), file.Close())
}

// prepareInstall opens the checkpoint and links a file once, since a replica that fails to do so at the install stops.
func (s *Service) prepareInstall(ctx context.Context, request Request) (lastDeletionID uint64, err error) {
	release, err := AcquireSlot(ctx, s.slots)
	if err != nil {
		return 0, err
	}
	defer release()
	directory := s.getDirectory(request.Session, request.Partition)
	_, opened, err := partition.OpenExport(request.Partition, directory)
	if errors.Is(err, os.ErrNotExist) {
		return 0, s.newLostError(err)
	} else if err != nil {
		return 0, repository.ErrInvalid.Errorf("node %d cannot open partition %d of the backup: %v", request.Node, request.Partition, err)
	}
	lastDeletionID = opened.GetLastDeletionID()
	// A killed node may have written chunks that Hash then found in the page cache.
	entries, err := os.ReadDir(directory)
	for _, entry := range entries {
		err = errors.Join(err, syncFile(filepath.Join(directory, entry.Name())))
	}
	if err = errors.Join(err, opened.Close()); err == nil {
		err = s.config.Coordinator.Host().CheckLink(replica.PartitionGroup(request.Partition), filepath.Join(directory, replica.ExportDescriptorName))
	}
	if err == nil {
		err = disk.ReplaceFile(filepath.Join(directory, partition.PreparedFileName), nil, disk.FileMode)
	}
	return lastDeletionID, s.newLinkError(err)
}

func syncFile(path string) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	return errors.Join(disk.SyncFile(file), file.Close())
}

func (s *Service) proposeInstall(ctx context.Context, request Request, command []byte) (partition.InstallState, error) {
	if !partition.IsInstallOf(command, request.Session) {
		return partition.InstallState{}, repository.ErrInvalid.Errorf("the payload is not an install command of session %s", request.Session)
	} else if _, err := os.Stat(filepath.Join(s.getDirectory(request.Session, request.Partition), partition.PreparedFileName)); err != nil {
		return partition.InstallState{}, s.newLostError(err)
	}
	result, err := s.config.Coordinator.Host().Propose(ctx, replica.PartitionGroup(request.Partition), command)
	if failure, isFailure := result.(error); isFailure {
		return partition.InstallState{}, s.newDiskError(failure)
	}
	state, _ := result.(partition.InstallState)
	return state, err
}
