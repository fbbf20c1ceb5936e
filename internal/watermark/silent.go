package watermark

import (
	"cmp"
	"maps"
	"slices"
)

const (
	// silentRetention is how long a producer stays listed after it was last heard, in milliseconds.
	silentRetention = 24 * 3_600_000
	// maxSilentProducers bounds the list of one partition when pods end without stale markers.
	maxSilentProducers = 4096
)

// silentProducer is what remains of a producer that left the lagging window without signing off.
type silentProducer struct {
	newest, lastHeard int64
	series            uint64
	interval          int32
	isRefused         bool
}

// silentSet is keyed by producer ID. The zero value is empty.
type silentSet map[uint64]silentProducer

// add first evicts the least recently heard eighth of a full set.
func (s *silentSet) add(id uint64, entry silentProducer) {
	if *s == nil {
		*s = silentSet{}
	}
	set := *s
	if _, exists := set[id]; !exists && len(set) >= maxSilentProducers {
		ids := slices.SortedFunc(maps.Keys(set), func(a, b uint64) int {
			return cmp.Or(cmp.Compare(set[a].lastHeard, set[b].lastHeard), cmp.Compare(a, b))
		})
		for _, evicted := range ids[:len(ids)/8] {
			delete(set, evicted)
		}
	}
	set[id] = entry
}

func (s *silentSet) expire(clock int64) {
	maps.DeleteFunc(*s, func(_ uint64, entry silentProducer) bool { return clock-entry.lastHeard > silentRetention })
}
