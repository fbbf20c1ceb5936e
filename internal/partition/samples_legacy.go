package partition

import "panedb/internal/store"

// malformedKey creates no series, so its samples get store.Retry.
var malformedKey = []byte{0xff}

// replaceOverflowingIDs makes the series whose reference would exceed 32 bits refer to malformedKey. Release
// 0.4.0 truncates such a reference, and would save the sample in the series of one of the keys.
func (e *WriteEncoder) replaceOverflowingIDs(references []uint64) {
	keyCount := uint64(len(e.command.keys))
	for index, id := range e.ids {
		if id < store.LegacyEndID && id+keyCount >= store.LegacyEndID {
			e.ids[index], references[index] = store.NoSeries, keyCount
			e.command.keys = append(e.command.keys[:keyCount], malformedKey)
		}
	}
}
