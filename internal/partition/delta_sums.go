package partition

import (
	"math"
	"slices"

	"github.com/prometheus/prometheus/model/histogram"

	"panedb/internal/exactsum"
	"panedb/internal/partition/delta"
	"panedb/internal/store"
)

// A series has room for only one sample in each millisecond, but merged streams can have thousands of deltas there. So a write
// with mergesStreams saves the new ones among many nearby deltas as one sample. Their identities stay apart; see delta.Table.AddSum.

const (
	// sumWidth, in milliseconds, divides a second, so that no sum has deltas of two steps of a query.
	sumWidth = delta.MaxShift / 2
	// maxSeparateDeltas of one sumKey in a write are saved as samples of their own.
	maxSeparateDeltas = 4
	// maxPairSumDeltas bounds a sum that has a sender, since each delta of another replica is compared with all of its deltas.
	maxPairSumDeltas = 4096
	// maxSumBuckets bounds a sum of several histograms from topology.ClusterVersion8 on. A node of 128 MiB accepts as many in one.
	maxSumBuckets = 4096
)

// sumKey is equal for the deltas that can be added up.
type sumKey struct {
	id                  store.SeriesID
	interval            int64 // the end, in units of sumWidth
	zeroThreshold       float64
	isHistogram, isLate bool
}

// pendingSum holds the deltas of a sample that is not appended yet.
type pendingSum struct {
	key     sumKey
	indexes []int
	// identities has that of each of indexes, and repeats the indexes of their further copies in the write.
	identities map[uint64]int
	repeats    []int
	buckets    map[bucketKey]struct{}
}

type bucketKey struct {
	schema, index int32
	isNegative    bool
}

// addBuckets reports whether the sum has room for sample. If not, it has none for any other.
func (s *pendingSum) addBuckets(sample *histogram.FloatHistogram) (hasRoom bool) {
	for side, spans := range [...][]histogram.Span{sample.PositiveSpans, sample.NegativeSpans} {
		key := bucketKey{schema: sample.Schema, isNegative: side == 1}
		for _, span := range spans {
			key.index += span.Offset
			for end := key.index + int32(span.Length); key.index != end && len(s.buckets) <= maxSumBuckets; key.index++ {
				s.buckets[key] = struct{}{}
			}
		}
	}
	return len(s.buckets) <= maxSumBuckets
}

// sumTable is the part of an appender for a write with mergesStreams.
type sumTable struct {
	deltaCounts map[sumKey]int
	// pending has, for each series, the sums of one sender. pendingIDs has its keys in the order of the write.
	pending    map[store.SeriesID][]*pendingSum
	pendingIDs []store.SeriesID
}

func (a *appender) getSumKey(index int) sumKey {
	end := a.write.timestamps[index]
	key := sumKey{id: a.write.references[index], interval: (end + sumWidth - 1) / sumWidth, isLate: end < a.replica.GetOldestAcceptedTime()}
	if key.isHistogram = a.write.isHistogram(index); key.isHistogram {
		key.zeroThreshold = a.write.histograms[index].ZeroThreshold
	}
	return key
}

func (a *appender) countSummableDeltas() {
	a.sums = sumTable{deltaCounts: map[sumKey]int{}, pending: map[store.SeriesID][]*pendingSum{}}
	for index, tag := range a.write.deltas {
		if tag != 0 {
			a.sums.deltaCounts[a.getSumKey(index)]++
		}
	}
}

// addToSum reports whether the delta at index has become a part of a pendingSum. The caller must then skip it.
func (a *appender) addToSum(index int) (isAdded bool) {
	write, key := a.write, a.getSumKey(index)
	total, added := write.values[index], write.newDeltaRecord(index)
	if key.isHistogram {
		total = write.histograms[index].Sum
	}
	if a.sums.deltaCounts[key] <= maxSeparateDeltas || math.IsNaN(total) || math.IsInf(total, 0) ||
		!key.isLate && delta.Find(a.replica.deltas.ListRecords(key.id, added.Timestamp), &added) != nil {
		return false
	}
	a.outcomes[index] = summed
	var last *pendingSum
	for _, sum := range a.sums.pending[key.id] {
		if sum.key != key {
			continue
		} else if first, isRepeated := sum.identities[added.GetIdentity()]; !isRepeated {
			last = sum
			continue
		} else if write.values[first] == write.values[index] && (!key.isHistogram || write.histograms[first].Equals(write.histograms[index])) {
			sum.repeats = append(sum.repeats, index)
		} else {
			a.outcomes[index] = store.Conflict
		}
		return true
	}
	isBounded := key.isHistogram && a.replica.hasVersion8
	if last == nil || isBounded && !last.addBuckets(write.histograms[index]) {
		if last != nil {
			last.buckets = nil
		}
		last = &pendingSum{key: key, identities: map[uint64]int{}}
		a.sums.pending[key.id], a.sums.pendingIDs = append(a.sums.pending[key.id], last), append(a.sums.pendingIDs, key.id)
		if isBounded {
			last.buckets = map[bucketKey]struct{}{}
			last.addBuckets(write.histograms[index])
		}
	}
	last.identities[added.GetIdentity()], last.indexes = index, append(last.indexes, index)
	return true
}

// saveSumsOfOtherSender precedes the election of the delta at index, which reads the records of the other senders.
func (a *appender) saveSumsOfOtherSender(index int) {
	id := a.write.references[index]
	sums := a.sums.pending[id]
	if len(sums) == 0 {
		return
	}
	last := sums[len(sums)-1].indexes
	if sender := a.write.getSender(last[0]); sender != a.write.getSender(index) || sender != 0 && len(last) == maxPairSumDeltas {
		a.confirmDeltasBefore(index)
		a.saveSumsOfSeries(id)
	}
}

// saveSums follows the last confirmDeltas.
func (a *appender) saveSums() {
	for _, id := range a.sums.pendingIDs {
		a.saveSumsOfSeries(id)
	}
}

func (a *appender) saveSumsOfSeries(id store.SeriesID) {
	a.replica.store.ReleasePreloadedSamples() // They cover only the timestamps of the command.
	for _, sum := range a.sums.pending[id] {
		timestamp, outcome := a.appendSum(sum)
		for _, index := range slices.Concat(sum.indexes, sum.repeats) {
			if a.outcomes[index] = outcome; outcome == store.Saved {
				a.write.timestamps[index], outcome = timestamp, store.Duplicate
			}
		}
	}
	delete(a.sums.pending, id)
}

// appendSum leaves a sample without a record, such as a restored or expired one, to the store, which compares their values.
func (a *appender) appendSum(sum *pendingSum) (timestamp int64, outcome store.Outcome) {
	r, id, records := a.replica, sum.key.id, make([]delta.Record, len(sum.indexes))
	var floats exactsum.Sum
	var histograms exactsum.Histogram
	for position, index := range sum.indexes {
		if records[position] = a.write.newDeltaRecord(index); sum.key.isHistogram {
			histograms.Add(a.write.histograms[index])
		} else {
			floats.Add(a.write.values[index])
		}
	}
	var total *histogram.FloatHistogram
	if sum.key.isHistogram {
		var isCompatible bool
		if total, isCompatible = histograms.Divide(1); !isCompatible {
			return 0, store.Conflict
		}
	}
	appendAt := func(timestamp int64) store.Outcome {
		if total != nil {
			return r.store.AppendHistogram(id, timestamp, total, a.write.flags)
		}
		outcomes := []store.Outcome{store.Saved}
		r.store.AppendBatch([]int64{timestamp}, []store.SeriesID{id}, []float64{floats.Round()}, outcomes, a.write.flags)
		return outcomes[0]
	}
	if sum.key.isLate {
		timestamp, maxTime := delta.GetSumRange(records, delta.MaxShift)
		for outcome = appendAt(timestamp); outcome == store.Conflict && timestamp < maxTime && r.store.HasSample(id, timestamp+1, timestamp+1); {
			timestamp++
			outcome = appendAt(timestamp)
		}
		return timestamp, outcome
	}
	timestamp, isFree := r.deltas.FindFreeTimestamp(id, records)
	if !isFree {
		return 0, store.Conflict
	}
	if outcome = appendAt(timestamp); outcome == store.Saved {
		r.deltas.AddSum(id, records, timestamp, r.GetOldestAcceptedTime())
	}
	return timestamp, outcome
}

// acknowledgeSummedDelta reports whether a saved sum has the delta at index, and then sets its outcome. A restore can
// leave the records of a sum without its sample. They are then removed, so that the resend is saved.
func (a *appender) acknowledgeSummedDelta(index int) (isSaved bool) {
	r, id, added := a.replica, a.write.references[index], a.write.newDeltaRecord(index)
	record := delta.Find(r.deltas.ListRecords(id, added.Timestamp), &added)
	switch {
	case record == nil || added.Timestamp < r.GetOldestAcceptedTime() || !r.deltas.IsInSum(id, record.Timestamp):
		return false
	case record.IsRestored() && !r.store.HasSample(id, record.Timestamp, record.Timestamp):
		r.deltas.Remove(id, record.Timestamp)
		return false
	case record.Sender != added.Sender:
		a.outcomes[index] = deduplicated
	case record.Check.ConflictsWith(added.Check):
		a.outcomes[index] = store.Conflict
	default:
		a.outcomes[index] = store.Duplicate
	}
	return true
}

// acknowledgeExpiredDeltas follows findMovedDeltas. The resend of a part of an expired sum has another value than its sample.
func (a *appender) acknowledgeExpiredDeltas() {
	r, write := a.replica, a.write
	for index := range write.deltas {
		outcome, end := a.outcomes[index], write.timestamps[index]
		if (outcome == store.Conflict || outcome == store.TooLate) && end < r.GetOldestAcceptedTime() &&
			r.expiredDeltas.Contains(write.references[index], write.newDeltaRecord(index)) {
			a.outcomes[index] = store.Duplicate
		}
	}
}
