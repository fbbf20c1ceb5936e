package store

import (
	"panedb/internal/serieskey"
	"panedb/internal/store/index"
	"panedb/internal/tenant"
)

// resolveLegacyHashes sets the IDs of the pending series that a release without tenants has stored under another hash.
// Today that hash belongs to the other tenants, so the series that has it must be anonymous.
func (v *view) resolveLegacyHashes(lookup *index.Lookup, keys [][]byte) {
	remaining := lookup.Pending[:0]
	for _, position := range lookup.Pending {
		if hash, found := serieskey.FindLegacyHash(lookup.Hashes[position]); found {
			legacy := index.Lookup{Hashes: []serieskey.Hash{hash}, IDs: []SeriesID{NoSeries}, Pending: []int32{0}, VerifiesMisses: lookup.VerifiesMisses}
			v.searchParts(&legacy, keys[min(int(position), len(keys)):])
			if id := legacy.IDs[0]; id != NoSeries && v.findIndexPart(id).FindLabelValue(id, tenant.Label) == "" {
				lookup.IDs[position] = id
				continue
			}
		}
		remaining = append(remaining, position)
	}
	lookup.Pending = remaining
}
