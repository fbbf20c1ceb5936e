package partition

import (
	"slices"
	"sync"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/metadata"

	"panedb/internal/topology"
	"panedb/internal/wire"
)

// MetadataPartition is the partition that holds all metric metadata.
const MetadataPartition topology.PartitionID = 0

// Bounds of the metadata table. Past one, the oldest entry is evicted. They
// decide the result of Apply, so they are equal on all replicas.
const (
	maxMetadataBytes     = 8 << 20
	maxVariantsPerFamily = 8 // only in commands of kindLegacyMetadata
	entryOverheadBytes   = 128
)

// MetricMetadata is one description of a metric family. Exporters of different
// versions can give one family several.
type MetricMetadata struct {
	Family string
	metadata.Metadata
}

func (m *MetricMetadata) getSize() int {
	return entryOverheadBytes + len(m.Family) + len(m.Help) + len(m.Unit)
}

// EncodeMetadataList appends entries as the metadata command holds them.
func EncodeMetadataList(encoder *wire.Encoder, entries []MetricMetadata) {
	encoder.Count(len(entries))
	for _, entry := range entries {
		encoder.Text(entry.Family)
		encoder.Text(string(entry.Type))
		encoder.Text(entry.Help)
		encoder.Text(entry.Unit)
	}
}

// DecodeMetadataList reads what EncodeMetadataList wrote.
func DecodeMetadataList(decoder *wire.Decoder) []MetricMetadata {
	var entries []MetricMetadata
	for count := decoder.Count(); count > 0 && decoder.Err() == nil; count-- {
		entries = append(entries, MetricMetadata{
			Family:   decoder.Text(),
			Metadata: metadata.Metadata{Type: model.MetricType(decoder.Text()), Help: decoder.Text(), Unit: decoder.Text()},
		})
	}
	return entries
}

// EncodeNewMetadata returns the command that adds the entries that the replica
// lacks, or nil if it has them all. The result of the command is nil.
func (r *Replica) EncodeNewMetadata(version topology.ClusterVersion, entries []MetricMetadata) []byte {
	missing := r.metadata.selectMissing(entries)
	if len(missing) == 0 {
		return nil
	}
	kind := kindMetadata2
	if version >= topology.ClusterVersion3 {
		kind = kindMetadata3
	}
	encoder := appendCommandHeader(nil, kind)
	EncodeMetadataList(encoder, missing)
	return encoder.Bytes
}

// ListMetadata returns the entries of one family, or of all if family is empty,
// oldest first.
func (r *Replica) ListMetadata(family string) []MetricMetadata {
	return r.metadata.listEntries(family)
}

// metadataTable is a bounded set of entries. The zero value is empty.
type metadataTable struct {
	mutex     sync.RWMutex
	queue     []*MetricMetadata            // oldest first
	families  map[string][]*MetricMetadata // oldest first
	members   map[MetricMetadata]bool
	sizeBytes int
}

func (t *metadataTable) hasEntry(entry MetricMetadata) bool {
	return t.members[entry]
}

func (t *metadataTable) selectMissing(entries []MetricMetadata) []MetricMetadata {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	return slices.DeleteFunc(slices.Clone(entries), t.hasEntry)
}

func (t *metadataTable) addEntries(entries []MetricMetadata, kind byte) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.families == nil {
		t.families, t.members = map[string][]*MetricMetadata{}, map[MetricMetadata]bool{}
	}
	for _, entry := range entries {
		if t.hasEntry(entry) {
			continue
		}
		if kind == kindLegacyMetadata && len(t.families[entry.Family]) == maxVariantsPerFamily {
			t.evictOldestVariant(entry.Family)
		}
		t.queue, t.members[entry] = append(t.queue, &entry), true
		t.families[entry.Family] = append(t.families[entry.Family], &entry)
		for t.sizeBytes += entry.getSize(); t.sizeBytes > maxMetadataBytes; {
			t.evictOldestVariant(t.queue[0].Family)
		}
	}
}

func (t *metadataTable) evictOldestVariant(family string) {
	variants := t.families[family]
	t.sizeBytes -= variants[0].getSize()
	delete(t.members, *variants[0])
	if index := slices.Index(t.queue, variants[0]); index == 0 {
		t.queue[0], t.queue = nil, t.queue[1:]
	} else {
		t.queue = slices.Delete(t.queue, index, index+1)
	}
	if len(variants) == 1 {
		delete(t.families, family)
	} else {
		variants[0], t.families[family] = nil, variants[1:]
	}
}

func (t *metadataTable) listEntries(family string) []MetricMetadata {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	selected := t.queue
	if family != "" {
		selected = t.families[family]
	}
	entries := make([]MetricMetadata, len(selected))
	for index, entry := range selected {
		entries[index] = *entry
	}
	return entries
}
