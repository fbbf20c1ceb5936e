package store

import "panedb/internal/store/source"

// maxProducerIDGap is the greatest distance between IDs that GroupByProducer brings
// together. Series that were created further apart rarely have the same timestamps.
const maxProducerIDGap = 1 << 16

// GroupByProducer returns ascending ids in the order that scans fastest, which may be
// ids itself. A sender that hashes series over several queues creates those of one
// scrape in interleaved parts; this makes them consecutive, and so one batch.
func (r *Reader) GroupByProducer(ids []SeriesID) (grouped []SeriesID) {
	grouped = ids
	defer r.guardFaults().finish(nil)
	// A part is consecutive ids of one producer. next links the parts of a producer.
	type part struct {
		start, next int32
		isFirst     bool
	}
	var parts []part
	// A collision in recent only leaves two parts of a producer apart.
	var recent [256]struct {
		producer    ProducerID
		lastID      SeriesID
		partPlusOne int32
	}
	isInterleaved, producers := false, make([]ProducerID, min(len(ids), source.LocatedLength))
	for index, id := range ids {
		if index%source.LocatedLength == 0 {
			r.view.findProducers(ids[index:min(index+source.LocatedLength, len(ids))], producers)
		}
		producer := producers[index%source.LocatedLength]
		entry := &recent[uint8(producer)]
		isKnown := entry.partPlusOne > 0 && entry.producer == producer && id-entry.lastID <= maxProducerIDGap
		entry.producer, entry.lastID = producer, id
		if isKnown && int(entry.partPlusOne) == len(parts) {
			continue
		}
		if isKnown {
			parts[entry.partPlusOne-1].next, isInterleaved = int32(len(parts)), true
		}
		parts = append(parts, part{start: int32(index), isFirst: !isKnown})
		entry.partPlusOne = int32(len(parts))
	}
	if !isInterleaved {
		return ids
	}
	grouped = make([]SeriesID, 0, len(ids))
	parts = append(parts, part{start: int32(len(ids))})
	for first := range parts {
		for index, isValid := int32(first), parts[first].isFirst; isValid; index, isValid = parts[index].next, parts[index].next > 0 {
			grouped = append(grouped, ids[parts[index].start:parts[index+1].start]...)
		}
	}
	return grouped
}
