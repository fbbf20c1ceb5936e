package transfer

import (
	"cmp"
	"context"
	"errors"
	"io"
	"log/slog"
	"net/http"
	"path/filepath"
	"strconv"
	"time"

	"panedb/internal/backup/repository"
	"panedb/internal/budget"
	"panedb/internal/coordinator"
	"panedb/internal/partition"
	"panedb/internal/replica"
	"panedb/internal/rpc"
	"panedb/internal/syncutil"
	"panedb/internal/topology"
)

// MaxConcurrentChunks bounds the chunks and the files that a node reads or writes at a time, for all sessions.
const MaxConcurrentChunks = 8

// chunkCopyCount is the number of copies of a chunk that a request can hold: in a buffer, and in the messages to two peers.
const chunkCopyCount = 3

// minPooledBytes is the size from which a request has a chunk, and takes a slot and a Buffer.
const minPooledBytes = 256 << 10

// livenessInterval is how often a forwarded request checks that its node is alive.
const livenessInterval = 5 * time.Second

// Config holds the services of the node.
type Config struct {
	// Directory is partition.Installer.Directory.
	Directory   string
	Coordinator *coordinator.Service
	Transport   *rpc.Transport
	Partitions  *partition.Set
	Memory      *budget.Account
	// MemoryLimit is that of the node, or 0.
	MemoryLimit int64
	Logger      *slog.Logger
}

// Service serves the requests for one node, and forwards those for others.
type Service struct {
	config Config
	// forwardSlots are those of the requests of clients, and slots those of the operations that they start.
	forwardSlots, slots chan struct{}
}

// NewService registers the peer method on config.Transport.
func NewService(config Config) *Service {
	// Chunks take at most a tenth of the memory limit, if that allows one.
	slotCount := min(max(cmp.Or(config.MemoryLimit, 1<<40)/(20*chunkCopyCount*repository.ChunkBytes), 1), MaxConcurrentChunks)
	s := &Service{config, make(chan struct{}, 2*slotCount), make(chan struct{}, slotCount)}
	config.Transport.Handle(peerMethod, rpc.CatchPanics(s.handleMessage))
	return s
}

// AcquireSlot waits for room in slots.
func AcquireSlot(ctx context.Context, slots chan struct{}) (release func(), err error) {
	select {
	case slots <- struct{}{}:
		return func() { <-slots }, nil
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

// ServeRequest returns the body of the response of Path.
func (s *Service) ServeRequest(_ http.ResponseWriter, r *http.Request, memory *budget.Reservation) (_ []byte, err error) {
	if r.ContentLength < 0 || r.ContentLength > maxMessageBytes {
		return nil, repository.ErrInvalid.Errorf("the request has the Content-Length %d, expected 0 to %d", r.ContentLength, maxMessageBytes)
	}
	var message []byte
	if r.ContentLength < minPooledBytes {
		message = make([]byte, r.ContentLength)
	} else {
		release, slotErr := AcquireSlot(r.Context(), s.forwardSlots)
		if slotErr != nil {
			return nil, slotErr
		}
		defer release()
		if err := memory.Grow(maxMessageBytes); err != nil {
			return nil, err
		}
		buffer := AcquireBuffer()
		defer func() {
			if err == nil {
				buffer.Release()
			}
		}()
		message = buffer[:r.ContentLength]
	}
	if _, err := io.ReadFull(r.Body, message); err != nil {
		return nil, repository.ErrInvalid.Errorf("read the request: %w", err)
	}
	request, _, err := DecodeMessage[Request](message)
	if err != nil {
		return nil, err
	} else if version := s.config.Coordinator.Map().ClusterVersion; version < topology.ClusterVersion5 {
		return nil, repository.ErrInvalid.Errorf("%s needs cluster version %d, and the cluster is at %d", Path, topology.ClusterVersion5, version)
	} else if request.Operation == Read && request.Signed == nil {
		if err := memory.Grow(repository.ChunkBytes); err != nil {
			return nil, err
		}
	}
	return s.sendMessage(r.Context(), request.Node, message)
}

func (s *Service) sendMessage(ctx context.Context, node topology.NodeID, message []byte) ([]byte, error) {
	if node == s.config.Coordinator.LocalNode() {
		return s.handleMessage(ctx, message)
	}
	member, isMember := s.config.Coordinator.Map().Nodes[node]
	if !isMember {
		return nil, ErrFilesLost.Errorf("the cluster has no node %d", node)
	}
	// The connection to a paused or cut-off node stays open, and the caller could not tell that from a slow store.
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	go func() {
		for syncutil.Sleep(ctx, livenessInterval) {
			if !s.config.Coordinator.Map().Nodes[node].Alive {
				cancel(errNodeDown.Errorf("node %d is down", node))
			}
		}
	}()
	reply, err := s.config.Transport.Call(ctx, member.PeerAddress, peerMethod, message)
	if err != nil && errors.Is(context.Cause(ctx), errNodeDown) {
		err = context.Cause(ctx)
	}
	return reply, err
}

func (s *Service) handleMessage(ctx context.Context, message []byte) ([]byte, error) {
	request, payload, err := DecodeMessage[Request](message)
	if err != nil {
		return nil, err
	} else if count := len(s.config.Coordinator.Map().Partitions); !sessionPattern.MatchString(request.Session) || uint64(request.Partition) >= uint64(count) {
		return nil, repository.ErrInvalid.Errorf("invalid session %.100q or partition %d of %d", request.Session, request.Partition, count)
	}
	var reply Reply
	switch request.Operation {
	case Pin:
		reply.Partition, err = s.pinCheckpoint(ctx, request)
	case Hash:
		reply.Checksums, err = s.hashFile(ctx, request)
	case Read:
		return s.readChunk(ctx, request)
	case Inspect:
		reply, err = s.inspectPartition(ctx, request.Partition)
	case Inherit:
		err = s.inheritSession(request)
	case Write:
		err = s.writeChunk(ctx, request, payload)
	case Prepare:
		reply.LastDeletionID, err = s.prepareInstall(ctx, request)
	case Install:
		reply.InstallState, err = s.proposeInstall(ctx, request, payload)
	case Release:
		err = s.releasePartition(ctx, request.Session, request.Partition)
	case Measure:
		reply.SizeCutoff, err = s.config.Coordinator.MeasureSizeCutoff(ctx)
	case Renew:
		s.renewSession(request.Session)
	case End:
		err = s.endSession(ctx, request.Session)
	default:
		err = repository.ErrInvalid.Errorf("unknown operation %.100q", request.Operation)
	}
	return EncodeMessage(reply, nil), err
}

func (s *Service) getDirectory(session string, id topology.PartitionID) string {
	return filepath.Join(s.config.Directory, session, strconv.Itoa(int(id)))
}

func (s *Service) getFilePath(request Request) (string, error) {
	chunk := request.Chunk
	if chunk.Offset < 0 || chunk.Size < 0 || chunk.Size > repository.ChunkBytes || chunk.Offset > request.File.Size-chunk.Size {
		return "", repository.ErrInvalid.Errorf("a chunk of %d bytes at offset %d is outside a file of %d bytes", chunk.Size, chunk.Offset, request.File.Size)
	}
	return filepath.Join(s.getDirectory(request.Session, request.Partition), request.File.Name), repository.File{Name: request.File.Name}.Validate()
}

// reserveChunk takes a slot, and the memory of copyCount chunks.
func (s *Service) reserveChunk(ctx context.Context, copyCount int64) (release func(), err error) {
	releaseSlot, err := AcquireSlot(ctx, s.slots)
	if err != nil {
		return nil, err
	}
	memory := s.config.Memory.NewReservation()
	release = func() {
		memory.Close()
		releaseSlot()
	}
	if err := memory.Grow(copyCount * repository.ChunkBytes); err != nil {
		release()
		return nil, replica.ErrOverloaded.Errorf("node %d has no memory for a chunk: %v", s.config.Coordinator.LocalNode(), err)
	}
	return release, nil
}
