package index

import (
	"slices"
	"sync"

	"github.com/zeebo/xxh3"

	"panedb/internal/serieskey"
	"panedb/internal/wire"
)

// ArchiveFilter proves that no archive holds a series, without a probe of each. A new series nearly always
// has a label, such as the name of its pod, that no ended one had, and shares it with many others. So
// the archives are searched once for that label. It is safe for concurrent use.
type ArchiveFilter struct {
	// Archives ascend by MaxEndTime. They must not change after the first call.
	Archives []*Segment

	mutex sync.Mutex
	// isAbsent holds the results of searches, by the hash of an encoded label.
	isAbsent map[xxh3.Uint128]bool
	// lastAbsent is the encoded label of the last proof.
	lastAbsent []byte
	// debt is the number of probes that searches have cost beyond those that they saved. It stops the
	// searches while new series share no new label.
	debt int
}

const (
	maxFilterLabels = 1024
	// probesPerSearch is the cost of the search for a label in one archive.
	probesPerSearch = 4
	// maxWastedSearches of all archives is the limit of the debt.
	maxWastedSearches = 64
)

// MayHold is false only if no archive holds the series with key.
func (f *ArchiveFilter) MayHold(key []byte) bool {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	isLast := func(label []byte) bool { return string(label) == string(f.lastAbsent) }
	isKnown := func(label []byte) bool { return f.isAbsent[xxh3.Hash128(label)] }
	if f.findProof(key, isLast) || f.debt < maxWastedSearches*probesPerSearch*len(f.Archives) && (f.findProof(key, isKnown) || f.findProof(key, f.searchArchives)) {
		f.debt = max(f.debt-len(f.Archives), 0)
		return false
	}
	f.debt = max(f.debt-1, 0)
	return true
}

// findProof reports whether any label of key satisfies isAbsent.
func (f *ArchiveFilter) findProof(key []byte, isAbsent func(label []byte) bool) bool {
	for _, _, rest, ok := serieskey.Next(key); ok; _, _, rest, ok = serieskey.Next(key) {
		if label := key[:len(key)-len(rest)]; isAbsent(label) {
			f.lastAbsent = append(f.lastAbsent[:0], label...)
			return true
		}
		key = rest
	}
	return false
}

// searchArchives reports whether every archive lacks a label.
func (f *ArchiveFilter) searchArchives(label []byte) bool {
	hash := xxh3.Hash128(label)
	isAbsent, found := f.isAbsent[hash]
	if found {
		return isAbsent
	}
	name, value, _, _ := serieskey.Next(label)
	for _, archive := range slices.Backward(f.Archives) {
		archive.Map()
		f.debt += probesPerSearch
		if _, found = archive.findPair(wire.BorrowString(name), wire.BorrowString(value)); found {
			break
		}
	}
	if f.isAbsent == nil || len(f.isAbsent) == maxFilterLabels {
		f.isAbsent = map[xxh3.Uint128]bool{}
	}
	f.isAbsent[hash] = !found
	return !found
}
