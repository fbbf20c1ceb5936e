package partition

import (
	"github.com/prometheus/prometheus/model/labels"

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

// applyDeletion reports whether a series matched. It leaves the error of a malformed command in decoder.
func (r *Replica) applyDeletion(decoder *wire.Decoder) (hasMatches bool) {
	matcherSets := make([][]*labels.Matcher, decoder.Count())
	for index := range matcherSets {
		matcherSets[index] = decoder.Matchers()
	}
	minTime, maxTime := decoder.Varint(), decoder.Varint()
	return decoder.Finish() == nil && r.store.DeleteSeries(matcherSets, minTime, maxTime)
}
