package partition

import (
	"bytes"
	"slices"

	"github.com/prometheus/prometheus/model/labels"

	"panedb/internal/replica"
	"panedb/internal/store/runs"
	"panedb/internal/wire"
)

// EncodeDeletion returns the command that deletes the samples from minTime to maxTime,
// inclusive, of the series that match any of matcherSets. Its result is nil or an error.
func EncodeDeletion(matcherSets [][]*labels.Matcher, minTime, maxTime int64) []byte {
	encoder := appendCommandHeader(nil, kindDeletion)
	encoder.Count(len(matcherSets))
	for _, matchers := range matcherSets {
		encoder.Matchers(matchers)
	}
	encoder.Varint(minTime)
	encoder.Varint(maxTime)
	return encoder.Bytes
}

func decodeDeletion(decoder *wire.Decoder) (matcherSets [][]*labels.Matcher, minTime, maxTime int64) {
	matcherSets = make([][]*labels.Matcher, decoder.Count())
	for index := range matcherSets {
		matcherSets[index] = decoder.Matchers()
	}
	return matcherSets, decoder.Varint(), decoder.Varint()
}

// applyDeletion reports whether a series matched. It leaves the error of a malformed command in decoder.
func (r *Replica) applyDeletion(decoder *wire.Decoder) (hasMatches bool) {
	matcherSets, minTime, maxTime := decodeDeletion(decoder)
	return decoder.Finish() == nil && r.deleteSamples(matcherSets, minTime, maxTime)
}

func (r *Replica) deleteSamples(matcherSets [][]*labels.Matcher, minTime, maxTime int64) (hasMatches bool) {
	if hasMatches = r.store.DeleteSeries(matcherSets, minTime, maxTime); hasMatches {
		ids := r.store.MatchSeries(matcherSets)
		r.pairs.DeleteHeldValues(ids, minTime, maxTime)
		r.observeDeletion(ids, maxTime)
	}
	return hasMatches
}

// observeDeletion must follow every deletion of samples of ids, none of which is after maxTime.
func (r *Replica) observeDeletion(ids runs.List, maxTime int64) {
	if r.pairs.ObserveDeletion(maxTime); r.hasVersion3 {
		r.deltas.RemoveDeleted(ids, r.store)
	}
}

// CheckDeletionCapacity returns an error if command is a deletion that must wait for earlier ones to be compacted.
// An empty batch of deletions stands for the one that its sender is about to commit.
func (r *Replica) CheckDeletionCapacity(command []byte) error {
	if len(command) < commandHeaderLength || command[1] != kindDeletion && command[1] != kindDeletionBegin && command[1] != kindDeletionBatch || !r.store.HasTooManyDeletions() {
		return nil
	} else if command[1] == kindDeletionBatch && !bytes.Equal(command, EncodeDeletionBatch(nil)) { // A committed deletion must select without delay.
		return nil
	} else if command[1] == kindDeletionBegin && slices.Contains(r.store.ListPendingDeletions(), wire.NewDecoder(command[commandHeaderLength:]).Uvarint()) {
		return nil
	}
	return replica.ErrOverloaded.Errorf("partition %d has had too many deletions of series that are still written within --epoch-retention; "+
		"retry later, or put several match[] in one call", r.id)
}
