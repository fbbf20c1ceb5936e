package partition

import (
	"panedb/internal/partition/delta"
	"panedb/internal/partition/pair"
	"panedb/internal/store"
)

// prepareLegacyWrite applies the rules from before topology.ClusterVersion3 that precede every append of a write.
func (a *appender) prepareLegacyWrite() {
	r, write := a.replica, a.write
	for index := 0; index < len(write.senders) && !r.pairs.IsStarted(); index++ {
		sample := pair.Sample{Producer: a.producers[index]}
		if a.write.loadSample(&sample, index); sample.Sender != 0 && sample.Series != store.NoSeries {
			a.outcomes[index] = outcomesByVerdict[r.pairs.ElectLegacy(&sample, write.kind == kindLegacyDoublingPairWrite)]
		}
	}
	for index, tag := range write.deltas {
		id, added := write.references[index], delta.Record{Timestamp: write.timestamps[index], Tag: tag, Sender: write.getSender(index)}
		if tag == 0 || id == store.NoSeries || added.Timestamp < r.GetOldestAcceptedTime() {
			continue
		}
		timestamp, placement := r.deltas.PlaceLegacy(id, added, r.store)
		if write.timestamps[index] = timestamp; placement == delta.Full {
			a.outcomes[index] = store.Conflict
		} else if placement == delta.Added {
			a.recordedIndexes = append(a.recordedIndexes, index)
		}
	}
}

func (a *appender) resolveContest(index int) {
	sample := pair.Sample{Producer: a.producers[index]}
	a.write.loadSample(&sample, index)
	a.appendFloatsBefore(index)
	a.outcomes[index] = outcomesByVerdict[a.replica.pairs.ResolveContest(&sample, a.write.kind == kindLegacyDoublingPairWrite)]
}

func (a *appender) trimLegacyDeltas() {
	for _, index := range a.recordedIndexes {
		a.replica.deltas.TrimLegacy(a.write.references[index])
	}
}
