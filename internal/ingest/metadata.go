package ingest

import (
	"context"
	"errors"
	"maps"
	"strings"
	"sync"
	"sync/atomic"
	"time"
	"unicode/utf8"

	"github.com/prometheus/prometheus/model/metadata"
	"github.com/zeebo/xxh3"

	"panedb/internal/ingest/batch"
	"panedb/internal/partition"
	"panedb/internal/replica"
	"panedb/internal/tenant"
	"panedb/internal/topology"
	"panedb/internal/wire"
)

// The messages of readMetadataMethod:
//
//	request  = version:byte length family
//	response = version:byte metadata        see package partition
const readMetadataMethod = "ingest.read-metadata"

// The response of metadataGenerationsMethod, which needs topology.ClusterVersion3, is: version:byte generation:4*.
const metadataGenerationsMethod = "ingest.metadata-generations"

const (
	maxMetadataTextBytes    = 4 << 10 // longer texts are truncated
	maxMetadataCommandBytes = 4 << 20
	metadataCacheEntries    = 1 << 17
	metadataCacheLifetime   = 10 * time.Minute
	// generationsInterval is how often a node without a replica of the metadata asks for its generations, while it receives metadata.
	generationsInterval = 5 * time.Second
	// metadataTimeout bounds one read, and one write that accompanies samples.
	metadataTimeout = 2 * time.Second
)

// metadataCache holds the hashes of the entries that this node has saved recently. A hash includes the
// generation of its family from before the saving, so an entry that was evicted since is saved again.
type metadataCache struct {
	mutex     sync.Mutex
	saved     map[uint64]struct{}
	clearedAt time.Time

	fetchMutex         sync.Mutex
	fetchedAt          time.Time
	fetchedGenerations atomic.Pointer[partition.MetadataGenerations]
}

func hashMetadata(entry *batch.Metadata, generations *partition.MetadataGenerations, seed uint64) uint64 {
	hash := seed
	if generations != nil {
		hash += uint64(generations.GetGeneration(entry.Family)) << 32
	}
	for _, text := range [...]string{entry.Family, string(entry.Type), entry.Help, entry.Unit} {
		hash = xxh3.HashStringSeed(text, hash)
	}
	return hash
}

// selectUnsaved returns clones of the entries that are not in the cache, and their hashes. rest does not fit the command.
func (c *metadataCache) selectUnsaved(id tenant.ID, entries []batch.Metadata, generations *partition.MetadataGenerations, recoveryGeneration uint64,
) (unsaved []partition.MetricMetadata, hashes map[uint64]struct{}, rest []batch.Metadata) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if time.Since(c.clearedAt) > metadataCacheLifetime || len(c.saved) > metadataCacheEntries {
		c.saved, c.clearedAt = map[uint64]struct{}{}, time.Now()
	}
	size, seed := 0, recoveryGeneration+id.Hash()
	copyText := func(text string) string {
		text = strings.Clone(batch.TruncateText(text, maxMetadataTextBytes))
		size += len(text) + 32
		return text
	}
	for ; len(entries) > 0 && size < maxMetadataCommandBytes; entries = entries[1:] {
		entry := &entries[0]
		hash := hashMetadata(entry, generations, seed)
		if _, isSaved := c.saved[hash]; isSaved {
			continue
		}
		if hashes == nil {
			hashes = map[uint64]struct{}{}
		}
		if _, isSelected := hashes[hash]; !isSelected {
			hashes[hash] = struct{}{}
			unsaved = append(unsaved, partition.MetricMetadata{
				Family:   id.QualifyName(copyText(entry.Family)),
				Metadata: metadata.Metadata{Type: entry.Type, Help: copyText(entry.Help), Unit: copyText(entry.Unit)},
			})
		}
	}
	return unsaved, hashes, entries
}

func (c *metadataCache) addSaved(hashes map[uint64]struct{}) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	maps.Copy(c.saved, hashes)
}

// saveMetadata saves the metadata of the batch that is not saved yet, or counts it in the refusals. That
// of a request with samples may become Service.pendingMetadata instead.
func (r *request) saveMetadata(ctx context.Context) error {
	s, hasSamples := r.service, len(r.batch.Rows) > 0
	if len(r.batch.Metadata) == 0 {
		return nil
	}
	timeout := s.config.Limits.Timeout
	if hasSamples {
		timeout = min(timeout, metadataTimeout)
	} else if err := tenant.ConfirmAccess(ctx); err != nil {
		return err
	}
	generations := s.getMetadataGenerations(ctx, r.cluster.ClusterVersion)
	for entries := r.batch.Metadata; len(entries) > 0; {
		unsaved, hashes, rest := s.metadataCache.selectUnsaved(r.batch.GetTenant(), entries, generations, r.cluster.RecoveryGeneration)
		if entries = rest; len(unsaved) == 0 || hasSamples && !s.pendingMetadata.isEmpty() && s.pendingMetadata.storeEntries(ctx, unsaved) {
			continue
		}
		switch err := r.deliverMetadata(ctx, unsaved, timeout); {
		case err == nil:
			s.metadataCache.addSaved(hashes)
		case errors.Is(err, partition.ErrMetadataFull):
			if r.batch.Refusals.Add(batch.MetadataLimit, len(unsaved)) {
				r.batch.Refusals.SetExample(batch.MetadataLimit, "%v", err)
			}
		case !hasSamples || ctx.Err() != nil || !s.pendingMetadata.storeEntries(ctx, unsaved):
			return err
		}
	}
	return nil
}

// deliverMetadata takes entries of one tenant.
func (r *request) deliverMetadata(ctx context.Context, entries []partition.MetricMetadata, timeout time.Duration) error {
	return r.deliverShares(ctx, []share{{partition: partition.MetadataPartition, metadata: entries, samples: partition.Samples{Flags: r.flags & partition.FromArchive}}}, timeout)
}

// getMetadataGenerations returns those of the local replica, or else the last that the leader has sent, or nil.
func (s *Service) getMetadataGenerations(ctx context.Context, version topology.ClusterVersion) *partition.MetadataGenerations {
	if generations := s.config.Partitions.GetMetadataGenerations(); generations != nil {
		return generations
	}
	cache := &s.metadataCache
	if version >= topology.ClusterVersion3 && cache.fetchMutex.TryLock() {
		defer cache.fetchMutex.Unlock()
		if time.Since(cache.fetchedAt) >= generationsInterval {
			s.fetchMetadataGenerations(ctx)
			cache.fetchedAt = time.Now()
		}
	}
	return cache.fetchedGenerations.Load()
}

// fetchMetadataGenerations keeps the last ones if it fails: without a leader, nothing is evicted.
func (s *Service) fetchMetadataGenerations(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, metadataTimeout)
	defer cancel()
	decoder, err := s.callPeer(ctx, s.config.View.Leader(partition.MetadataPartition), metadataGenerationsMethod, nil)
	if err != nil {
		return
	}
	generations := new(partition.MetadataGenerations)
	for index := range generations {
		generations[index] = decoder.Uint32()
	}
	if decoder.Finish() == nil {
		s.metadataCache.fetchedGenerations.Store(generations)
	}
}

func (s *Service) handlePeerMetadataGenerations(context.Context, []byte) ([]byte, error) {
	generations := s.config.Partitions.GetMetadataGenerations()
	if generations == nil {
		return nil, replica.ErrNoReplica.Errorf("this node has no open replica of partition %d", partition.MetadataPartition)
	}
	encoder := wire.Encoder{Bytes: []byte{peerVersion}}
	for _, generation := range generations {
		encoder.Uint32(generation)
	}
	return encoder.Bytes, nil
}

// ReadMetadata returns the descriptions of one metric family of the tenant of ctx, or of all
// if family is empty, as /api/v1/metadata lists them. The map is never nil.
func (s *Service) ReadMetadata(ctx context.Context, family string) (map[string][]metadata.Metadata, error) {
	view, cluster := s.config.View, s.config.View.Map()
	err := ErrUnavailable.Errorf("no replica of partition %d is known", partition.MetadataPartition)
	if cluster == nil {
		return nil, err
	} else if !utf8.ValidString(family) { // No family has such a name, but a qualified one does.
		return map[string][]metadata.Metadata{}, nil
	}
	family = getTenant(ctx).QualifyName(family)
	candidates := append([]topology.NodeID{view.Leader(partition.MetadataPartition)}, cluster.Partitions[partition.MetadataPartition].Replicas...)
	for _, node := range candidates {
		var entries []partition.MetricMetadata
		if entries, err = s.fetchMetadata(ctx, node, family); err == nil {
			families := map[string][]metadata.Metadata{}
			for _, entry := range entries {
				_, name := tenant.SplitName(entry.Family)
				families[name] = append(families[name], entry.Metadata)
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
