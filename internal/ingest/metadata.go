package ingest

import (
	"context"
	"strings"
	"sync"
	"time"

	"github.com/prometheus/prometheus/model/metadata"
	"github.com/zeebo/xxh3"

	"panedb/internal/ingest/batch"
	"panedb/internal/partition"
	"panedb/internal/replica"
	"panedb/internal/topology"
	"panedb/internal/wire"
)

// The messages of readMetadataMethod:
//
//	request  = version:byte length family
//	response = version:byte metadata        see package partition
const readMetadataMethod = "ingest.read-metadata"

const (
	maxMetadataTextBytes    = 4 << 10 // longer texts are truncated
	maxMetadataCommandBytes = 4 << 20 // the rest waits for the sender's next request
	metadataCacheEntries    = 1 << 17
	metadataCacheLifetime   = 10 * time.Minute
	// metadataTimeout bounds one read, and one write that accompanies samples.
	metadataTimeout = 2 * time.Second
	// metadataRetryDelay is how long after a failed write requests with samples
	// skip their metadata, so that one unavailable partition does not delay them all.
	metadataRetryDelay = 30 * time.Second
)

// metadataCache holds the hashes of the entries that this node has saved
// recently. It is emptied periodically, which restores evicted entries.
type metadataCache struct {
	mutex     sync.Mutex
	saved     map[uint64]struct{}
	clearedAt time.Time
	failedAt  time.Time
}

func hashMetadata(entry *batch.Metadata, recoveryGeneration uint64) uint64 {
	hash := recoveryGeneration
	for _, text := range [...]string{entry.Family, string(entry.Type), entry.Help, entry.Unit} {
		hash = xxh3.HashStringSeed(text, hash)
	}
	return hash
}

// selectUnsaved returns copies of the entries that are not in the cache, and their hashes.
func (c *metadataCache) selectUnsaved(entries []batch.Metadata, recoveryGeneration uint64) (unsaved []partition.MetricMetadata, hashes map[uint64]struct{}) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if time.Since(c.clearedAt) > metadataCacheLifetime || len(c.saved) > metadataCacheEntries {
		c.saved, c.clearedAt = map[uint64]struct{}{}, time.Now()
	}
	size := 0
	copyText := func(text string) string {
		text = strings.Clone(batch.TruncateText(text, maxMetadataTextBytes))
		size += len(text) + 32
		return text
	}
	for index := 0; index < len(entries) && size < maxMetadataCommandBytes; index++ {
		entry := &entries[index]
		hash := hashMetadata(entry, recoveryGeneration)
		if _, isSaved := c.saved[hash]; isSaved {
			continue
		}
		if hashes == nil {
			hashes = map[uint64]struct{}{}
		}
		if _, isSelected := hashes[hash]; !isSelected {
			hashes[hash] = struct{}{}
			unsaved = append(unsaved, partition.MetricMetadata{
				Family:   copyText(entry.Family),
				Metadata: metadata.Metadata{Type: entry.Type, Help: copyText(entry.Help), Unit: copyText(entry.Unit)},
			})
		}
	}
	return unsaved, hashes
}

func (c *metadataCache) recordOutcome(hashes map[uint64]struct{}, err error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if err != nil {
		c.failedAt = time.Now()
		return
	}
	for hash := range hashes {
		c.saved[hash] = struct{}{}
	}
}

func (c *metadataCache) hasFailedRecently() bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return time.Since(c.failedAt) < metadataRetryDelay
}

// saveMetadata saves the metadata of the batch that is not saved yet. A failure
// is an error only for a request with no samples: senders repeat their metadata.
func (r *request) saveMetadata(ctx context.Context) error {
	cache, hasSamples := &r.service.metadataCache, len(r.batch.Rows) > 0
	if len(r.batch.Metadata) == 0 || hasSamples && cache.hasFailedRecently() {
		return nil
	}
	unsaved, hashes := cache.selectUnsaved(r.batch.Metadata, r.cluster.RecoveryGeneration)
	if len(unsaved) == 0 {
		return nil
	}
	timeout := r.service.config.Limits.Timeout
	if hasSamples {
		timeout = min(timeout, metadataTimeout)
	}
	err := r.deliverShares(ctx, []share{{partition: partition.MetadataPartition, metadata: unsaved}}, timeout)
	if ctx.Err() == nil {
		cache.recordOutcome(hashes, err)
	}
	if hasSamples {
		return nil
	}
	return err
}

// ReadMetadata returns the descriptions of one metric family, or of all if
// family is empty, as /api/v1/metadata lists them. The map is never nil.
func (s *Service) ReadMetadata(ctx context.Context, family string) (map[string][]metadata.Metadata, error) {
	view, cluster := s.config.View, s.config.View.Map()
	err := ErrUnavailable.Errorf("no replica of partition %d is known", partition.MetadataPartition)
	if cluster == nil {
		return nil, err
	}
	candidates := append([]topology.NodeID{view.Leader(partition.MetadataPartition)}, cluster.Partitions[partition.MetadataPartition].Replicas...)
	for _, node := range candidates {
		var entries []partition.MetricMetadata
		if entries, err = s.fetchMetadata(ctx, node, family); err == nil {
			families := map[string][]metadata.Metadata{}
			for _, entry := range entries {
				families[entry.Family] = append(families[entry.Family], entry.Metadata)
			}
			return families, nil
		}
	}
	return nil, err
}

func (s *Service) fetchMetadata(ctx context.Context, node topology.NodeID, family string) ([]partition.MetricMetadata, error) {
	ctx, cancel := context.WithTimeout(ctx, metadataTimeout)
	defer cancel()
	encoder := wire.Encoder{Bytes: []byte{peerVersion}}
	encoder.Text(family)
	decoder, err := s.callPeer(ctx, node, readMetadataMethod, encoder.Bytes)
	if err != nil {
		return nil, err
	}
	entries := partition.DecodeMetadataList(decoder)
	return entries, decoder.Finish()
}

func (s *Service) handlePeerMetadataRead(ctx context.Context, request []byte) ([]byte, error) {
	decoder := wire.NewDecoder(request)
	decoder.Version(readMetadataMethod, peerVersion)
	family := decoder.Text()
	if err := decoder.Finish(); err != nil {
		return nil, err
	}
	if _, err := s.config.Host.ReadIndex(ctx, replica.PartitionGroup(partition.MetadataPartition)); err != nil {
		return nil, err
	}
	local, err := s.config.Partitions.Get(partition.MetadataPartition)
	if err != nil {
		return nil, err
	}
	encoder := wire.Encoder{Bytes: []byte{peerVersion}}
	partition.EncodeMetadataList(&encoder, local.ListMetadata(family))
	return encoder.Bytes, nil
}
