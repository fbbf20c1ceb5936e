package replica

import (
	"context"
	"errors"
	"fmt"
	"hash/crc32"
	"math/rand/v2"
	"os"
	"path/filepath"
	"sync"

	"golang.org/x/time/rate"

	"panedb/internal/errid"
	"panedb/internal/replica/consensus"
	"panedb/internal/syncutil"
	"panedb/internal/wire"
)

// The leader sends the header of its checkpoint in one call, which lasts until the receiver
// has fetched the files that it lacks, chunk by chunk, and installed them.
//
//	header         | version byte | cluster ID | group | from | to | term | transfer ID u64 |
//	               | sender's address | descriptor blob |
//	chunk request  | version byte | transfer ID u64 | file index | offset |
//	chunk          | CRC-32C u32 | data |
const (
	snapshotVersion = 1
	installMethod   = "snapshot.install"
	chunkMethod     = "snapshot.chunk"
	chunkBytes      = 2 << 20

	maxConcurrentTransfers = 3 // sent, and separately received
)

// errSnapshotCorrupt tells the sender that a file did not match its checksum.
var errSnapshotCorrupt = errid.Define("snapshot-corrupt", errid.Internal)

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

type snapshotService struct {
	sendSlots, receiveSlots     chan struct{}
	sendLimiter, receiveLimiter *rate.Limiter
	// outgoing maps transfer IDs to *outgoingSnapshot.
	outgoing sync.Map
}

type outgoingSnapshot struct {
	directory string
	files     []fileDescriptor
}

type snapshotHeader struct {
	clusterID  string
	group      GroupID
	request    consensus.SnapshotRequest
	transferID uint64
	address    string
	descriptor descriptor
}

func (h *snapshotHeader) encode() []byte {
	var e wire.Encoder
	e.Byte(snapshotVersion)
	e.Text(h.clusterID)
	for _, value := range []uint64{uint64(h.group), uint64(h.request.From), uint64(h.request.To), h.request.Term} {
		e.Uvarint(value)
	}
	e.Uint64(h.transferID)
	e.Text(h.address)
	e.Blob(h.descriptor.encode())
	return e.Bytes
}

func decodeSnapshotHeader(data []byte) (*snapshotHeader, error) {
	d := wire.NewDecoder(data)
	d.Version("snapshot header", snapshotVersion)
	header := &snapshotHeader{
		clusterID:  d.Text(),
		group:      GroupID(d.Uvarint()),
		request:    consensus.SnapshotRequest{From: consensus.ReplicaID(d.Uvarint()), To: consensus.ReplicaID(d.Uvarint()), Term: d.Uvarint()},
		transferID: d.Uint64(),
		address:    d.Text(),
	}
	var err error
	header.descriptor, err = decodeDescriptor(d.Blob())
	return header, errors.Join(d.Finish(), err)
}

func (h *Host) startSnapshotService() {
	s, limit := &h.snapshots, rate.Limit(h.config.SnapshotBytesPerSecond)
	s.sendSlots, s.receiveSlots = make(chan struct{}, maxConcurrentTransfers), make(chan struct{}, maxConcurrentTransfers)
	s.sendLimiter, s.receiveLimiter = rate.NewLimiter(limit, chunkBytes), rate.NewLimiter(limit, chunkBytes)
}

func (g *group) startTransfer(request consensus.SnapshotRequest) {
	if g.transfers[request] != nil {
		return
	}
	h := g.host
	ctx, cancel := context.WithCancel(h.ctx)
	g.transfers[request] = cancel
	address := h.network.getAddress(h.network.getPeer(request.To.Node()))
	h.goroutines.Go(func() {
		defer cancel()
		err := g.sendSnapshot(ctx, request, address)
		if err != nil && ctx.Err() == nil && !errors.Is(err, ErrOverloaded) {
			g.logger.Warn("Sending a snapshot failed", "node", request.To.Node(), "err", err)
			syncutil.Sleep(h.ctx, retryInterval)
		}
		h.update(func() {
			delete(g.transfers, request)
			g.touch().FinishSnapshot(request, err == nil)
		})
	})
}

func (g *group) sendSnapshot(ctx context.Context, request consensus.SnapshotRequest, address string) error {
	h := g.host
	if g.id != MetadataGroup { // which is small, and which a joining node needs first
		select {
		case h.snapshots.sendSlots <- struct{}{}:
			defer func() { <-h.snapshots.sendSlots }()
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	header := snapshotHeader{h.config.ClusterID, g.id, request, rand.Uint64(), h.config.Transport.Address(), g.directory.pin()}
	defer g.directory.unpin()
	outgoing := &outgoingSnapshot{g.directory.getStatePath(header.descriptor.generation), header.descriptor.files}
	h.snapshots.outgoing.Store(header.transferID, outgoing)
	defer h.snapshots.outgoing.Delete(header.transferID)

	_, err := h.config.Transport.Call(ctx, address, installMethod, header.encode())
	if errors.Is(err, errSnapshotCorrupt) {
		if damage := h.findDamage(ctx, outgoing); damage != nil && g.directory.getDescriptor().generation == header.descriptor.generation {
			h.ReportCorruption(g.id, damage)
		}
	}
	return err
}

// findDamage returns the first error that proves a file of the snapshot to be damaged, or nil.
func (h *Host) findDamage(ctx context.Context, outgoing *outgoingSnapshot) error {
	for i := 0; i < len(outgoing.files) && ctx.Err() == nil; i++ {
		path := filepath.Join(outgoing.directory, outgoing.files[i].name)
		err := verifyCachedFile(path, outgoing.files[i].fileContents)
		if err == nil {
			err = h.config.VerifyFile(path)
		}
		if err != nil && !isTransient(err) {
			return err
		}
	}
	return nil
}

func (h *Host) handleChunkRequest(ctx context.Context, request []byte) ([]byte, error) {
	d := wire.NewDecoder(request)
	d.Version("snapshot chunk request", snapshotVersion)
	transferID, fileIndex, offset := d.Uint64(), d.Uvarint(), d.Uvarint()
	if err := d.Finish(); err != nil {
		return nil, err
	}
	value, _ := h.snapshots.outgoing.Load(transferID)
	outgoing, found := value.(*outgoingSnapshot)
	if !found || fileIndex >= uint64(len(outgoing.files)) || offset >= uint64(outgoing.files[fileIndex].size) {
		return nil, fmt.Errorf("snapshot transfer %x has no offset %d in file %d", transferID, offset, fileIndex)
	}
	size := int(min(chunkBytes, uint64(outgoing.files[fileIndex].size)-offset))
	if err := h.snapshots.sendLimiter.WaitN(ctx, size); err != nil {
		return nil, err
	}
	chunk, err := readChunk(filepath.Join(outgoing.directory, outgoing.files[fileIndex].name), int64(offset), size)
	if isTransient(err) {
		return nil, err
	} else if err != nil {
		return nil, errSnapshotCorrupt.Errorf("%w", err)
	}
	h.metrics.snapshotBytes.WithLabelValues("sent").Add(float64(size))
	return chunk, nil
}

func readChunk(path string, offset int64, size int) ([]byte, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	chunk := make([]byte, crc32.Size+size)
	if _, err := file.ReadAt(chunk[crc32.Size:], offset); err != nil {
		return nil, fmt.Errorf("read %d bytes at offset %d of %s: %w", size, offset, path, err)
	}
	(&wire.Encoder{Bytes: chunk[:0]}).Uint32(crc32.Checksum(chunk[crc32.Size:], castagnoli))
	return chunk, nil
}
