// Package transfer moves the files of checkpoints between a node's disk and the process that runs a backup or a restore.
//
// That process sends a Request through any node to the one that has the replica. With a bucket.SignedRequest,
// the node exchanges the chunk with the store itself; otherwise the chunk is the payload of the reply or the request.
// Every request can be repeated. A node keeps only directories, which survive its restart:
//
//	backup/backup-RANDOM/PARTITION/    hard links to a checkpoint that is being uploaded
//	backup/restore-ID/PARTITION/       a checkpoint that is being downloaded
package transfer

import (
	"encoding/json"
	"regexp"
	"sync"

	"panedb/internal/backup/bucket"
	"panedb/internal/backup/repository"
	"panedb/internal/errid"
	"panedb/internal/partition"
	"panedb/internal/topology"
	"panedb/internal/wire"
)

// Path is the admin endpoint. It and peerMethod need topology.ClusterVersion5. Their requests and replies are:
//
//	message = version:byte blob(JSON of a Request or a Reply) payload
const (
	Path           = "/api/v1/admin/backup/transfer"
	peerMethod     = "backup.transfer"
	messageVersion = 1
)

// DirectoryName is that of Config.Directory within the data directory.
const DirectoryName = "backup"

var (
	// ErrFilesLost reports that a node no longer has a file of a session, or has a damaged one.
	ErrFilesLost = errid.Define("backup-files-lost", errid.Invalid)
	// ErrNodeDisk reports that a node cannot write the files of a session.
	ErrNodeDisk = errid.Define("backup-node-disk", errid.Unavailable)
	// ErrLinksUnsupported reports that a node cannot link the files of a session with those of its replicas.
	ErrLinksUnsupported = errid.Define("backup-links-unsupported", errid.Invalid)
	errNodeDown         = errid.Define("backup-node-down", errid.Unavailable)
)

// Operation selects what a Request does.
type Operation string

// The operations of a backup.
const (
	// Pin takes a checkpoint after the barrier of Request.Epoch, and sets Reply.Partition without the checksums of chunks.
	Pin Operation = "pin"
	// Read uploads Request.Chunk of Request.File, or returns it unverified.
	Read Operation = "read"
)

// The operations of a restore.
const (
	// Inherit gives a session without files those of Request.PreviousSession, of which no partition may be installed.
	Inherit Operation = "inherit"
	// Write durably stages Request.Chunk of Request.File, on this node and on those of Request.ForwardTo.
	Write Operation = "write"
	// Prepare allows the install of a checkpoint whose chunks are all staged. It sets Reply.LastDeletionID.
	Prepare Operation = "prepare"
	// Install proposes the payload, a command of partition.EncodeInstall, on the leader. It sets Reply.InstallState.
	Install Operation = "install"
	// Measure sets Reply.SizeCutoff. It needs topology.ClusterVersion6.
	Measure Operation = "measure"
)

// The operations of both.
const (
	// Inspect sets Reply.InstallState and Reply.DeletionVersion, linearizably.
	Inspect Operation = "inspect"
	// Hash sets Reply.Checksums to those of the chunks that Request.File has on the disk. A ContentID must match it.
	Hash Operation = "hash"
	// Release deletes the session's files of Request.Partition.
	Release Operation = "release"
	// Renew postpones the expiry of the session.
	Renew Operation = "renew"
	// End deletes all files of the session.
	End Operation = "end"
)

// BackupSessionPrefix starts the session of a backup. That of a restore is partition.FormatStagingName.
const BackupSessionPrefix = "backup-"

var sessionPattern = regexp.MustCompile(`^(backup|restore)-[0-9A-Za-z]{1,64}$`)

// Request is one operation of a session on Node.
type Request struct {
	Operation       Operation            `json:"operation"`
	Node            topology.NodeID      `json:"node"`
	Session         string               `json:"session"`
	PreviousSession string               `json:"previousSession,omitempty"`
	Partition       topology.PartitionID `json:"partition"`
	Epoch           uint64               `json:"epoch,omitempty"`
	// File has no checksums.
	File      repository.File       `json:"file,omitzero"`
	Chunk     repository.Chunk      `json:"chunk,omitzero"`
	Signed    *bucket.SignedRequest `json:"signed,omitempty"`
	ForwardTo []topology.NodeID     `json:"forwardTo,omitempty"`
	// IsForwarded is set by the node that has verified the payload. The link between nodes is authenticated.
	IsForwarded bool `json:"isForwarded,omitempty"`
}

// Reply has the fields that the Operation names.
type Reply struct {
	Partition    repository.Partition   `json:"partition,omitzero"`
	Checksums    []repository.Checksum  `json:"checksums,omitempty"`
	InstallState partition.InstallState `json:"installState,omitzero"`
	// DeletionVersion is that of partition.Replica.GetDeletionVersion.
	DeletionVersion uint64 `json:"deletionVersion,omitempty"`
	// LastDeletionID is the greatest ID of a deletion that the checkpoint has begun, or 0 from a node of an earlier release.
	LastDeletionID uint64 `json:"lastDeletionId,omitempty"`
	// SizeCutoff is that of coordinator.Service.MeasureSizeCutoff.
	SizeCutoff int64 `json:"sizeCutoff,omitempty"`
}

const maxMessageBytes = repository.ChunkBytes + 64<<10

// Buffer has room for any message. Its user must not release it while an HTTP or RPC call that has failed may still read it.
type Buffer [maxMessageBytes]byte

var bufferPool = sync.Pool{New: func() any { return new(Buffer) }}

// AcquireBuffer returns a Buffer with undefined content.
func AcquireBuffer() *Buffer { return bufferPool.Get().(*Buffer) }

// Release lets AcquireBuffer return b.
func (b *Buffer) Release() { bufferPool.Put(b) }

// EncodeMessage returns the body of a request or a reply.
func EncodeMessage[Header Request | Reply](header Header, payload []byte) []byte {
	encoded, _ := json.Marshal(header) // Strings, integers and their containers always marshal.
	encoder := wire.Encoder{Bytes: append(make([]byte, 0, 16+len(encoded)+len(payload)), messageVersion)}
	encoder.Blob(encoded)
	return append(encoder.Bytes, payload...)
}

// DecodeMessage is the inverse of EncodeMessage. payload aliases message.
func DecodeMessage[Header Request | Reply](message []byte) (header Header, payload []byte, err error) {
	decoder := wire.NewDecoder(message)
	decoder.Version(peerMethod, messageVersion)
	encoded := decoder.Blob()
	if err = decoder.Err(); err == nil {
		err = json.Unmarshal(encoded, &header)
	}
	if err != nil {
		return header, nil, repository.ErrInvalid.Errorf("decode a message of %s: %w", Path, err)
	}
	return header, decoder.Rest(), nil
}
