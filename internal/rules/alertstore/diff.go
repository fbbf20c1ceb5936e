package alertstore

import (
	"slices"

	"github.com/zeebo/xxh3"

	"panedb/internal/partition"
	"panedb/internal/wire"
)

// Diff finds the records of one rule that differ from those in the table. The zero value is for an empty table.
type Diff struct {
	// fingerprints describes the records in the table. It is kept from one transaction to the next.
	fingerprints map[recordKey]fingerprint
	generation   uint32
	changed      []partition.AlertRecord
	scratch      wire.Encoder
}

type fingerprint struct {
	hash uint64
	// generation is that of the last pass that had the record.
	generation uint32
}

// markRecord reports whether the table lacks the record with that hash.
func (d *Diff) markRecord(key recordKey, hash uint64) (isChanged bool) {
	if d.fingerprints == nil {
		d.fingerprints = map[recordKey]fingerprint{}
	}
	previous, found := d.fingerprints[key]
	d.fingerprints[key] = fingerprint{hash, d.generation}
	return !found || previous.hash != hash
}

// putRecord adds a record whose value can change in any way.
func (d *Diff) putRecord(key recordKey, encode func(*wire.Encoder)) {
	d.scratch.Bytes = d.scratch.Bytes[:0]
	if encode(&d.scratch); d.markRecord(key, xxh3.Hash(d.scratch.Bytes)) {
		d.changed = append(d.changed, partition.AlertRecord{Key: key.encode(), Value: slices.Clone(d.scratch.Bytes)})
	}
}

// putLazyRecord adds a record whose value changes only together with hash, and encodes it only then.
func (d *Diff) putLazyRecord(key recordKey, hash uint64, encode func(*wire.Encoder)) {
	if d.markRecord(key, hash) {
		d.scratch.Bytes = d.scratch.Bytes[:0]
		encode(&d.scratch)
		d.changed = append(d.changed, partition.AlertRecord{Key: key.encode(), Value: slices.Clone(d.scratch.Bytes)})
	}
}

// FinishPass returns the records that PutState has changed, and the deletions of those that it has not put.
func (d *Diff) FinishPass() (changed []partition.AlertRecord) {
	for key, recorded := range d.fingerprints {
		if recorded.generation != d.generation {
			d.changed = append(d.changed, partition.AlertRecord{Key: key.encode()})
			delete(d.fingerprints, key)
		}
	}
	changed, d.changed, d.scratch.Bytes, d.generation = d.changed, nil, nil, d.generation+1
	return changed
}
