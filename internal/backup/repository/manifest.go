package repository

import (
	"bytes"
	"cmp"
	"context"
	"crypto/rand"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"panedb/internal/backup/bucket"
	"panedb/internal/store"
	"panedb/internal/topology"
	"panedb/internal/watermark"
)

const (
	// manifestVersion 1 is that of a directory of pages, from before topology.ClusterVersion5.
	manifestVersion = 2
	// generationsVersion is that of a manifest with File.Generations. An earlier release must not prune beside it.
	generationsVersion = 3
)

// Manifest describes a complete backup. Times are Unix milliseconds.
type Manifest struct {
	// ID is a sequence number, CreatedAt in seconds, and its milliseconds with a random suffix.
	ID        string `json:"id"`
	CreatedAt int64  `json:"createdAt"`

	ClusterID      string                  `json:"clusterId"`
	ClusterVersion topology.ClusterVersion `json:"clusterVersion"`
	PartitionLabel string                  `json:"partitionLabel"`
	// RestoredBackups holds the IDs of the backups that the cluster had restored whole, and their own RestoredBackups.
	RestoredBackups []string `json:"restoredBackups,omitempty"`
	// LabelSettings is the ingest.Service.HashLabelSettings of the source.
	LabelSettings int64 `json:"labelSettings"`
	// ReplicaLabels are those of the source.
	ReplicaLabels []string `json:"replicaLabels,omitempty"`
	// HasPartialDeletion is set if a deletion has run between the checkpoints.
	HasPartialDeletion bool `json:"hasPartialDeletion,omitempty"`

	// Every checkpoint has the samples of this epoch, and may have later ones.
	Epoch     uint64 `json:"epoch"`
	Watermark int64  `json:"watermark"`
	Lateness  int64  `json:"lateness"`

	Partitions []Partition `json:"partitions"`
	// Tenants starts with tenant.Anonymous.
	Tenants []Tenant `json:"tenants"`
	// Documents holds the replicated documents that describe the data, by key.
	Documents map[string][]byte `json:"documents,omitempty"`

	// Fingerprints holds the results of ChunkSet.GetFingerprint, except 0, at which chunks were intact.
	Fingerprints []uint64 `json:"fingerprints,omitempty"`
	// ScrubRound is one more than that of the cluster's previous backup. It selects the chunks that were read despite a known fingerprint.
	ScrubRound uint64 `json:"scrubRound,omitempty"`
}

// Partition is the checkpoint of one replica.
type Partition struct {
	// Node has the replica. The next backup prefers it, since the files of the others differ.
	Node  topology.NodeID `json:"node"`
	Files []File          `json:"files"`
	// LastBarrier is at least that of the checkpoint.
	LastBarrier topology.Epoch `json:"lastBarrier"`
	Extent      store.Extent   `json:"extent"`
	// SampleCount includes the deleted and the expired samples that are still in a file.
	SampleCount int64 `json:"sampleCount"`
	// Resumption is set from topology.ClusterVersion6 on.
	Resumption watermark.Resumption `json:"resumption,omitzero"`
}

// Tenant is what a tenant has at the epoch besides the content of the partitions.
type Tenant struct {
	Name string `json:"name"`
	// Rules is a recording.BackupState.
	Rules json.RawMessage `json:"rules,omitempty"`
	// Definitions is the current rules of the rule files, as a list of ruleset.Definition. Rules has those of the ruler API.
	Definitions json.RawMessage `json:"definitions,omitempty"`
	// Recorded has pages of the recorded points that were not stored.
	Recorded *File `json:"recorded,omitempty"`
	// Omission, unless it is empty, says which of those points Recorded lacks.
	Omission string `json:"omission,omitempty"`
	// ImportSources holds the names of the sources of its imports, by the labels that their series have got.
	ImportSources map[string]string `json:"importSources,omitempty"`
}

// ListFiles returns every file of the backup.
func (m *Manifest) ListFiles() (files []File) {
	for _, partition := range m.Partitions {
		files = append(files, partition.Files...)
	}
	for _, tenant := range m.Tenants {
		if tenant.Recorded != nil {
			files = append(files, *tenant.Recorded)
		}
	}
	return files
}

// SumSizes returns the bytes of files.
func SumSizes(files []File) (size int64) {
	for _, file := range files {
		size += file.Size
	}
	return size
}

// CountSamples returns the sum of Partition.SampleCount.
func (m *Manifest) CountSamples() (count int64) {
	for _, partition := range m.Partitions {
		count += partition.SampleCount
	}
	return count
}

// envelope is the content of a manifest's object. SHA256 covers Backup as compact JSON.
type envelope struct {
	Version int             `json:"version"`
	SHA256  Checksum        `json:"sha256"`
	Backup  json.RawMessage `json:"backup"`
}

func encodeManifest(manifest *Manifest) ([]byte, error) {
	body, err := json.Marshal(manifest)
	if err != nil {
		return nil, err
	}
	version := manifestVersion
	if slices.ContainsFunc(manifest.ListFiles(), func(file File) bool { return len(file.Generations) > 0 }) {
		version = generationsVersion
	}
	return json.Marshal(envelope{version, sha256.Sum256(body), body})
}

func decodeManifest(content []byte) (*Manifest, error) {
	var wrapped envelope
	var body bytes.Buffer
	if err := json.Unmarshal(bytes.TrimPrefix(content, []byte("\ufeff")), &wrapped); err != nil {
		return nil, err
	} else if wrapped.Version != manifestVersion && wrapped.Version != generationsVersion {
		return nil, fmt.Errorf("it has version %d, and this release reads up to version %d", wrapped.Version, generationsVersion)
	} else if json.Compact(&body, wrapped.Backup) != nil || sha256.Sum256(body.Bytes()) != wrapped.SHA256 {
		return nil, errors.New("it fails its checksum")
	}
	manifest := new(Manifest)
	if err := json.Unmarshal(body.Bytes(), manifest); err != nil {
		return nil, err
	}
	for _, file := range manifest.ListFiles() {
		if err := file.Validate(); err != nil {
			return nil, err
		}
	}
	return manifest, nil
}

var manifestKeyPattern = regexp.MustCompile(`^` + manifestPrefix + `[0-9]{6,18}-[0-9]{8}T[0-9]{6}Z-[a-z0-9]+\.json$`)

func getManifestKey(id string) string { return manifestPrefix + id + ".json" }

func getSequenceNumber(id string) int64 {
	text, _, _ := strings.Cut(id, "-")
	number, _ := strconv.ParseInt(text, 10, 64) // Its key matches manifestKeyPattern.
	return number
}

// ListBackups returns the IDs of the complete backups, oldest first. Only the order of concurrent ones depends on a clock.
func (r *Repository) ListBackups(ctx context.Context) (ids []string, err error) {
	objects, err := r.listObjects(ctx, manifestPrefix, manifestKeyPattern)
	for _, object := range objects {
		ids = append(ids, strings.TrimSuffix(strings.TrimPrefix(object.Key, manifestPrefix), ".json"))
	}
	slices.SortFunc(ids, compareIDs)
	return ids, err
}

func compareIDs(a, b string) int {
	return cmp.Or(cmp.Compare(getSequenceNumber(a), getSequenceNumber(b)), cmp.Compare(a, b))
}

// ReadManifest returns ErrInvalid for a damaged manifest, and bucket.ErrNotFound if there is none.
func (r *Repository) ReadManifest(ctx context.Context, id string) (*Manifest, error) {
	if !manifestKeyPattern.MatchString(getManifestKey(id)) {
		return nil, bucket.ErrNotFound.Errorf("%.100q is not the ID of a backup; `panedb backup --list` prints those", id)
	}
	content, err := r.getObject(ctx, getManifestKey(id), nil)
	if err != nil {
		return nil, err
	}
	manifest, err := decodeManifest(content)
	if err != nil {
		return nil, ErrInvalid.Errorf("%s/%s: %v", r.Bucket, getManifestKey(id), err)
	}
	manifest.ID = id
	return manifest, nil
}

// CommitBackup sets the ID of manifest, and makes the backup complete if all its chunks are stored. It sorts after the backups
// that were complete at LockForBackup, and among concurrent ones by CreatedAt. So a slow backup cannot displace one with later samples.
func (r *Repository) CommitBackup(lock *Lock, manifest *Manifest) error {
	if err := r.CheckChunks(lock.Context, manifest); err != nil {
		return err
	}
	createdAt := time.UnixMilli(manifest.CreatedAt).UTC()
	manifest.ID = fmt.Sprintf("%06d-%s-%03d%s", lock.lastSequenceNumber+1, createdAt.Format("20060102T150405Z"), createdAt.Nanosecond()/1e6, strings.ToLower(rand.Text()[:4]))
	content, err := encodeManifest(manifest)
	if err != nil {
		return err
	}
	return lock.retryWhileHeld(func(ctx context.Context) error { return r.Bucket.Put(ctx, getManifestKey(manifest.ID), content) })
}
