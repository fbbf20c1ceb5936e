package partition

import (
	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/metadata"
	"github.com/zeebo/xxh3"

	"panedb/internal/tenant"
	"panedb/internal/topology"
	"panedb/internal/wire"
)

// MetadataPartition is the partition that holds all metric metadata.
const MetadataPartition topology.PartitionID = 0

const entryOverheadBytes = 128

// MetricMetadata is one description of a metric family. Exporters of different
// versions can give one family several.
type MetricMetadata struct {
	// Family is a result of tenant.ID.QualifyName.
	Family string
	metadata.Metadata
}

// GetSize returns the memory that is counted for the entry.
func (m *MetricMetadata) GetSize() int {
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
	if version >= topology.ClusterVersion7 {
		kind = kindMetadata7
	} else if version >= topology.ClusterVersion3 {
		kind = kindMetadata3
	}
	encoder := appendCommandHeader(nil, kind)
	EncodeMetadataList(encoder, missing)
	return encoder.Bytes
}

// ListMetadata returns the entries of one family, or all of its tenant if its name is empty,
// oldest first.
func (r *Replica) ListMetadata(family string) []MetricMetadata {
	return r.metadata.listEntries(family)
}

// MetadataGenerations has a number for each group of families, which changes when an entry
// of one is evicted. The numbers differ between replicas, and after a restart.
type MetadataGenerations [256]uint32

func getFamilyGroup(family string) byte {
	_, name := tenant.SplitName(family)
	return byte(xxh3.HashString(name))
}

// GetGeneration returns the number of a family.
func (g *MetadataGenerations) GetGeneration(family string) uint32 { return g[getFamilyGroup(family)] }

// GetMetadataGenerations returns those of the local replica, which the caller must not modify, or nil if there is none.
func (s *Set) GetMetadataGenerations() *MetadataGenerations {
	if local := s.findReplica(MetadataPartition); local != nil {
		return local.metadata.anonymous.generations.Load()
	}
	return nil
}
