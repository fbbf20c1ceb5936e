package transfer

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"os"
	"strings"
	"syscall"

	"github.com/zeebo/xxh3"

	"panedb/internal/backup/repository"
	"panedb/internal/replica"
	"panedb/internal/tenant"
	"panedb/internal/topology"
)

const hashBufferBytes = 256 << 10

func formatContentID(checksum xxh3.Uint128) string { return fmt.Sprintf("%x", checksum.Bytes()) }

func (s *Service) pinCheckpoint(ctx context.Context, request Request) (pinned repository.Partition, err error) {
	host, group, directory := s.config.Coordinator.Host(), replica.PartitionGroup(request.Partition), s.getDirectory(request.Session, request.Partition)
	local, err := s.config.Partitions.Get(request.Partition)
	if err != nil {
		return pinned, err
	} else if err := local.WaitBarrier(ctx, request.Epoch); err != nil {
		return pinned, err
	} else if err := host.WaitCheckpoint(ctx, group); err != nil {
		return pinned, err
	}
	export, err := host.ExportCheckpoint(group, directory)
	if err != nil {
		return pinned, s.newLinkError(err)
	}
	pinned.Node, pinned.LastBarrier, pinned.SampleCount = request.Node, local.LastBarrier(), s.config.Partitions.Load(request.Partition).BlockSamples
	for _, file := range export.ListFiles() {
		pinned.Files = append(pinned.Files, repository.File{Name: file.Name, Size: file.Size, ContentID: formatContentID(file.Checksum)})
	}
	// A snapshot that has replaced the replica since its barrier can be older than that.
	if err := local.Err(); err != nil {
		return pinned, ErrFilesLost.Errorf("%v", err)
	}
	reader, err := s.config.Partitions.OpenReader(ctx, request.Partition, pinned.LastBarrier, tenant.Anonymous)
	if err != nil {
		return pinned, err
	}
	defer reader.Close()
	if pinned.Extent = reader.GetExtent(); s.config.Coordinator.Map().ClusterVersion >= topology.ClusterVersion6 {
		pinned.Resumption = local.GetResumption()
	}
	return pinned, nil
}

func (s *Service) newDiskError(err error) error {
	if err == nil {
		return nil
	}
	return ErrNodeDisk.Errorf("node %d: %v", s.config.Coordinator.LocalNode(), err)
}

// newLinkError is newDiskError, unless err reports a hard link that no retry can create.
func (s *Service) newLinkError(err error) error {
	if _, isLink := errors.AsType[*os.LinkError](err); isLink && (errors.Is(err, syscall.EXDEV) || errors.Is(err, syscall.EPERM) || errors.Is(err, errors.ErrUnsupported)) {
		return ErrLinksUnsupported.Errorf("node %d needs hard links between %s and the rest of its data directory: %v", s.config.Coordinator.LocalNode(), s.config.Directory, err)
	}
	return s.newDiskError(err)
}

func (s *Service) newLostError(err error) error {
	return ErrFilesLost.Errorf("node %d: %v", s.config.Coordinator.LocalNode(), err)
}

func (s *Service) hashFile(ctx context.Context, request Request) (checksums []repository.Checksum, err error) {
	path, err := s.getFilePath(request)
	if err != nil {
		return nil, err
	}
	file, err := os.Open(path)
	if os.IsNotExist(err) && !strings.HasPrefix(request.Session, BackupSessionPrefix) {
		return nil, nil
	} else if err != nil {
		return nil, s.newLostError(err)
	}
	defer file.Close()
	release, err := AcquireSlot(ctx, s.slots)
	if err != nil {
		return nil, err
	}
	defer release()
	fileHash, buffer := xxh3.New(), make([]byte, hashBufferBytes)
	for ctx.Err() == nil {
		chunkHash := sha256.New()
		size, err := io.CopyBuffer(io.MultiWriter(chunkHash, fileHash), io.LimitReader(file, repository.ChunkBytes), buffer)
		if err != nil {
			return nil, s.newLostError(err)
		} else if size == 0 {
			break
		}
		checksums = append(checksums, repository.Checksum(chunkHash.Sum(nil)))
	}
	if ctx.Err() == nil && request.File.ContentID != "" && request.File.ContentID != formatContentID(fileHash.Sum128()) {
		err := fmt.Errorf("%s fails its checksum", path)
		s.config.Coordinator.Host().ReportCorruption(replica.PartitionGroup(request.Partition), err)
		return nil, s.newLostError(err)
	}
	return checksums, ctx.Err()
}

// readChunk returns the message of the reply.
func (s *Service) readChunk(ctx context.Context, request Request) ([]byte, error) {
	path, err := s.getFilePath(request)
	if err != nil {
		return nil, err
	}
	release, err := s.reserveChunk(ctx, 1)
	if err != nil {
		return nil, err
	}
	defer release()
	file, err := os.Open(path)
	if err != nil {
		return nil, s.newLostError(err)
	}
	defer file.Close()
	// The HTTP transport can read a body after its request has ended, so the buffer is not pooled.
	header := EncodeMessage(Reply{}, nil)
	message := append(make([]byte, 0, len(header)+int(request.Chunk.Size)), header...)
	content := message[len(header):cap(message)]
	if _, err := file.ReadAt(content, request.Chunk.Offset); err != nil {
		return nil, s.newLostError(err)
	}
	evictOldPages(file, request.Chunk)
	if request.Signed == nil {
		return message[:cap(message)], nil
	} else if !request.Chunk.HasContent(content) {
		return nil, s.newLostError(fmt.Errorf("%s has changed at offset %d", path, request.Chunk.Offset))
	}
	return header, request.Signed.Upload(ctx, content)
}
