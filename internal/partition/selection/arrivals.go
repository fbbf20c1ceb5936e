package selection

import (
	"math"
	"slices"
	"unsafe"

	"panedb/internal/store"
	"panedb/internal/store/runs"
	"panedb/internal/wire"
)

// These constants are part of the meaning of the log.
const (
	// Below maxPromptAge, by the clock of the log, the timestamp of a sample excludes it from each deletion whose first reply has preceded it.
	maxPromptAge = MinReplyDelay - MaxClockSkew - maxClockAge
	// maxArrivalRuns bounds ArrivalLog.runs. A quarter is evicted at a time.
	maxArrivalRuns = 8 << 10
	// An element of ArrivalLog.evicted starts each evictedInterval, and there are at most maxEvictedRanges.
	evictedInterval, maxEvictedRanges = 10_000, savepointLifetime / evictedInterval
)

// ArrivalLog has the clock at which the samples of at least maxPromptAge were saved or resent, for savepointLifetime.
// It is replicated state, and needs topology.ClusterVersion8.
type ArrivalLog struct {
	isEnabled bool
	// runs and evicted ascend by clock.
	runs    []arrivalRun
	evicted []evictedRange
	// partialIDs holds the last deletions that have spared samples because of evicted.
	partialIDs []uint64
}

type arrivalRun struct {
	clock, timestamp int64
	ids              runs.Run
}

// evictedRange summarizes the evicted runs through clock that follow the previous range.
type evictedRange struct{ clock, minTime int64 }

// maxPartialIDs bounds ArrivalLog.partialIDs. It exceeds the deletions that one command begins for a tenant.
const maxPartialIDs = 2048

// Enable follows each barrier of topology.ClusterVersion8.
func (l *ArrivalLog) Enable() { l.isEnabled = true }

// IsEnabled reports that the log has had a barrier of topology.ClusterVersion8.
func (l *ArrivalLog) IsEnabled() bool { return l.isEnabled }

// GetSizeBytes returns the memory of the runs.
func (l *ArrivalLog) GetSizeBytes() int { return cap(l.runs) * int(unsafe.Sizeof(arrivalRun{})) }

// IsPartial reports that the deletion id may have spared samples from before its call, since their arrival is no longer known.
func (l *ArrivalLog) IsPartial(id uint64) bool { return slices.Contains(l.partialIDs, id) }

func (l *ArrivalLog) addPartialID(id uint64) {
	l.partialIDs = append(l.partialIDs[max(len(l.partialIDs)+1-maxPartialIDs, 0):], id)
}

func (l *ArrivalLog) addWrite(write Write, clock int64) {
	if !l.isEnabled {
		return
	}
	for index, timestamp := range write.Timestamps {
		if timestamp > clock-maxPromptAge || write.Outcomes[index] != store.Saved && write.Outcomes[index] != store.Duplicate {
			continue
		}
		id, last := write.IDs[index], len(l.runs)-1
		if last >= 0 && l.runs[last].ids.End == id && l.runs[last].timestamp == timestamp && l.runs[last].clock == clock {
			l.runs[last].ids.End++
			continue
		} else if len(l.runs) == maxArrivalRuns {
			l.evictRuns(maxArrivalRuns / 4)
		}
		l.runs = append(l.runs, arrivalRun{clock, timestamp, runs.Run{Start: id, End: id + 1}})
	}
}

func (l *ArrivalLog) evictRuns(count int) {
	for _, run := range l.runs[:count] {
		if last := len(l.evicted) - 1; last >= 0 && run.clock/evictedInterval == l.evicted[last].clock/evictedInterval {
			l.evicted[last] = evictedRange{run.clock, min(l.evicted[last].minTime, run.timestamp)}
		} else if l.evicted = append(l.evicted, evictedRange{run.clock, run.timestamp}); len(l.evicted) > maxEvictedRanges {
			l.evicted[1].minTime = min(l.evicted[0].minTime, l.evicted[1].minTime)
			l.evicted = slices.Delete(l.evicted, 0, 1)
		}
	}
	if l.runs = slices.Delete(l.runs, 0, count); len(l.runs) == 0 {
		l.runs = nil
	}
}

// applyClock takes the clock of the log after a barrier. That is lower than before if a leader's was wrong.
func (l *ArrivalLog) applyClock(clock int64) {
	for index := len(l.runs) - 1; index >= 0 && l.runs[index].clock > clock; index-- {
		l.runs[index].clock = clock
	}
	for index := len(l.evicted) - 1; index >= 0 && l.evicted[index].clock > clock; index-- {
		l.evicted[index].clock = clock
	}
	expiredCount := 0
	for expiredCount < len(l.runs) && l.runs[expiredCount].clock <= clock-savepointLifetime {
		expiredCount++
	}
	if expiredCount > 0 {
		l.evictRuns(expiredCount)
	}
}

// findLaterSamples returns the samples of selected that have arrived after clock. The result lacks none before minUnknownTime.
func (l *ArrivalLog) findLaterSamples(selected store.SampleRange, clock int64) (later store.SampleSet, minUnknownTime int64) {
	later, minUnknownTime = store.SampleSet{}, math.MaxInt64
	for _, run := range l.runs {
		if run.clock > clock && run.timestamp >= selected.MinTime && run.timestamp <= selected.MaxTime {
			later[run.timestamp] = append(later[run.timestamp], run.ids)
		}
	}
	for timestamp, unordered := range later {
		if later[timestamp] = runs.Intersect(runs.Normalize(unordered), selected.IDs); len(later[timestamp]) == 0 {
			delete(later, timestamp)
		}
	}
	for _, evicted := range l.evicted {
		if evicted.clock > clock {
			minUnknownTime = min(minUnknownTime, evicted.minTime)
		}
	}
	return later, minUnknownTime
}

// Encode appends, with each clock and timestamp of a run as the difference to that of the previous one:
//
//	count (clock:varint timestamp:varint firstID idCount)* count (clock:varint minTime:varint)* count partialID*
func (l *ArrivalLog) Encode(encoder *wire.Encoder) {
	var previous arrivalRun
	wire.EncodeList(encoder, l.runs, func(encoder *wire.Encoder, run arrivalRun) {
		encoder.Varint(run.clock - previous.clock)
		encoder.Varint(run.timestamp - previous.timestamp)
		encoder.Uvarint(run.ids.Start)
		encoder.Uvarint(run.ids.End - run.ids.Start)
		previous = run
	})
	wire.EncodeList(encoder, l.evicted, func(encoder *wire.Encoder, evicted evictedRange) {
		encoder.Varint(evicted.clock)
		encoder.Varint(evicted.minTime)
	})
	wire.EncodeList(encoder, l.partialIDs, (*wire.Encoder).Uvarint)
}

// Decode is the inverse of Encode, which is called only if IsEnabled.
func (l *ArrivalLog) Decode(decoder *wire.Decoder) {
	var previous arrivalRun
	l.isEnabled = true
	l.runs = wire.DecodeList(decoder, func(decoder *wire.Decoder) arrivalRun {
		previous = arrivalRun{previous.clock + decoder.Varint(), previous.timestamp + decoder.Varint(), runs.Run{Start: decoder.Uvarint()}}
		previous.ids.End = previous.ids.Start + decoder.Uvarint()
		return previous
	})
	l.evicted = wire.DecodeList(decoder, func(decoder *wire.Decoder) evictedRange { return evictedRange{decoder.Varint(), decoder.Varint()} })
	l.partialIDs = wire.DecodeList(decoder, (*wire.Decoder).Uvarint)
}
