package epoch

import (
	"sync/atomic"

	"panedb/internal/topology"
	"panedb/internal/wire"
)

// Leaders report topology.WatchedTimes with their barriers, and the directives return those of all partitions. They
// are not committed: a node that lacks those of an epoch, as after a change of the coordinator, searches the partitions.

// watchMessageFlag is set in the version of a message that ends with topology.WatchedTimes. It needs topology.ClusterVersion4.
const watchMessageFlag = 0x80

// keptWatchCount is the number of epochs whose topology.WatchedTimes a node keeps.
const keptWatchCount = 32

type watchState struct {
	// collected covers isCollected, by group, for the opened epoch.
	collected   topology.WatchedTimes
	isCollected map[int]bool
	// complete covers all partitions. It is immutable, or nil.
	complete *topology.WatchedTimes
}

func (d *Driver) receiveWatchedTimes(report *Report) {
	watch := &d.watch
	if report.Watched == nil || report.Watched.EpochNumber != d.opened.Number || watch.complete != nil && watch.complete.EpochNumber == d.opened.Number {
		return
	} else if watch.collected.EpochNumber != d.opened.Number {
		watch.collected, watch.isCollected = topology.WatchedTimes{}, map[int]bool{}
	}
	watch.collected.Merge(report.Watched)
	for _, group := range report.WatchedGroups {
		if group > 0 && group < len(d.groups) {
			watch.isCollected[group] = true
		}
	}
	if len(watch.isCollected) == len(d.groups)-1 {
		watch.complete = new(watch.collected)
	}
}

// WatchHistory holds the Directive.Watched of the recent epochs. The zero value is empty. It is safe for concurrent use.
type WatchHistory [keptWatchCount]atomic.Pointer[topology.WatchedTimes]

// Add ignores nil.
func (h *WatchHistory) Add(times *topology.WatchedTimes) {
	if times != nil {
		h[times.EpochNumber%keptWatchCount].Store(times)
	}
}

// Find returns nil for an unknown epoch.
func (h *WatchHistory) Find(epochNumber uint64) *topology.WatchedTimes {
	if times := h[epochNumber%keptWatchCount].Load(); times != nil && times.EpochNumber == epochNumber {
		return times
	}
	return nil
}

// encodeWatchedTimes ends the message that starts at offset with: epoch digest:8 minTime count (metric:4 time)* groups.
func encodeWatchedTimes(encoder *wire.Encoder, offset int, times *topology.WatchedTimes, groups []int) {
	if times == nil {
		return
	}
	encoder.Bytes[offset] |= watchMessageFlag
	encoder.Uvarint(times.EpochNumber)
	encoder.Uint64(times.Digest)
	encoder.Varint(times.MinTime)
	encoder.Count(len(times.NewestTimes))
	for metric, time := range times.NewestTimes {
		encoder.Uint32(metric)
		encoder.Varint(time - times.MinTime)
	}
	encodeIDs(encoder, groups)
}

// decodeWatchedTimes reads the end of message.
func decodeWatchedTimes(decoder *wire.Decoder, message []byte) (_ *topology.WatchedTimes, groups []int) {
	if len(message) == 0 || message[0]&watchMessageFlag == 0 {
		return nil, nil
	}
	times := &topology.WatchedTimes{EpochNumber: decoder.Uvarint(), Digest: decoder.Uint64(), MinTime: decoder.Varint(), NewestTimes: map[uint32]int64{}}
	for range decoder.Count() {
		times.AddSample(decoder.Uint32(), times.MinTime+decoder.Varint())
	}
	return times, decodeIDs[int](decoder)
}
