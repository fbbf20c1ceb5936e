package ingest

import (
	"panedb/internal/errid"
	"panedb/internal/partition"
	"panedb/internal/sliceutil"
	"panedb/internal/topology"
	"panedb/internal/wire"
)

// The encoding of a shareReply. Unmarked integers are uvarints.
//
//	reply        = kind:byte [failed | applied | newSeries | overLimit | outdated | registered]
//	failed       = errorID errorText leaderHint
//	applied      = level:byte [watermark:varint lateness:varint deduplicated counts counts counts [counts counts refused [outcomes]]]
//	counts       = total histograms firstIndex                          conflict, too late, retry, collision, ambiguous
//	refused      = count indexDelta*
//	outcomes     = (delta:varint runLength)*                            equal outcomes
//	newSeries    = 0 0 count indexDelta*                                release 0.4.0 sends two varints that nothing reads
//	overLimit    = length explanation count indexDelta*
//	outdated     = deletionCount                                        only for a share with a condition
//	registered   = count indexDelta*

// The levels of a replyApplied.
const (
	levelAllSaved byte = iota
	levelCounts
	levelIndexes  // from topology.ClusterVersion3 on
	levelOutcomes // in the response to a messageStep
)

func getReplyLevel(result *partition.WriteResult) byte {
	switch none := (partition.SampleCount{}); {
	case len(result.Outcomes) > 0:
		return levelOutcomes
	case len(result.Refused) > 0 || result.Collision != none || result.Ambiguous != none:
		return levelIndexes
	case result.Deduplicated != 0 || result.Watermark|result.Lateness != 0 || result.Conflict != none || result.TooLate != none || result.Retry != none:
		return levelCounts
	}
	return levelAllSaved
}

func listSampleCounts(result *partition.WriteResult, level byte) []*partition.SampleCount {
	counts := []*partition.SampleCount{&result.Conflict, &result.TooLate, &result.Retry, &result.Collision, &result.Ambiguous}
	if level < levelIndexes {
		return counts[:3]
	}
	return counts
}

func encodeReply(encoder *wire.Encoder, reply *shareReply) {
	encoder.Byte(byte(reply.kind))
	switch reply.kind {
	case replyInFlight, replyDeferred:
	case replyFailed:
		id, _ := errid.From(reply.err)
		encoder.Text(string(id))
		encoder.Text(reply.err.Error())
		encoder.Uvarint(uint64(reply.leaderHint))
	case replyApplied:
		level := getReplyLevel(&reply.result)
		encoder.Byte(level)
		if level >= levelCounts {
			encoder.Varint(reply.result.Watermark)
			encoder.Varint(reply.result.Lateness)
			encoder.Count(reply.result.Deduplicated)
			for _, count := range listSampleCounts(&reply.result, level) {
				encoder.Count(count.Total)
				encoder.Count(count.Histograms)
				encoder.Count(count.FirstIndex)
			}
		}
		if level >= levelIndexes {
			encodeIndexes(encoder, reply.result.Refused)
		}
		reply.result.EncodeOutcomes(encoder)
	case replyNewSeries:
		encoder.Varint(0)
		encoder.Varint(0)
		encodeIndexes(encoder, reply.indexes)
	case replyOutdated:
		encoder.Uvarint(reply.deletionCount)
	case replyRegistered:
		encodeIndexes(encoder, reply.indexes)
	case replyOverLimit:
		encoder.Text(reply.explanation)
		encodeIndexes(encoder, reply.indexes)
	}
}

func encodeIndexes(encoder *wire.Encoder, indexes []int) {
	encoder.Count(len(indexes))
	previous := 0
	for _, index := range indexes {
		encoder.Count(index - previous)
		previous = index
	}
}

// decodeReply checks that every index is below sampleCount.
func decodeReply(decoder *wire.Decoder, sampleCount int) shareReply {
	decodeIndex := func(base int) int {
		delta := decoder.Uvarint()
		if delta >= uint64(sampleCount-base) {
			decoder.Failf("index %d+%d in a share of %d samples", base, delta, sampleCount)
			return base
		}
		return base + int(delta)
	}
	decodeIndexes := func() []int {
		indexes, previous := sliceutil.Resize[int](nil, decoder.Count()), 0
		for position := range indexes {
			previous = decodeIndex(previous)
			indexes[position] = previous
		}
		return indexes
	}
	reply := shareReply{kind: replyKind(decoder.Byte())}
	switch reply.kind {
	case replyInFlight, replyDeferred:
	case replyFailed:
		reply.err = errid.ID(decoder.Text()).WithText(decoder.Text())
		reply.leaderHint = topology.NodeID(decoder.Uvarint())
	case replyApplied:
		level := decoder.Byte()
		if level >= levelCounts {
			reply.result = partition.WriteResult{Watermark: decoder.Varint(), Lateness: decoder.Varint(), Deduplicated: int(decoder.Uvarint())}
			for _, count := range listSampleCounts(&reply.result, level) {
				*count = partition.SampleCount{Total: int(decoder.Uvarint()), Histograms: int(decoder.Uvarint()), FirstIndex: decodeIndex(0)}
			}
		}
		if level >= levelIndexes {
			reply.result.Refused = decodeIndexes()
		}
		if level >= levelOutcomes {
			reply.result.DecodeOutcomes(decoder, sampleCount)
		}
	case replyNewSeries:
		_, _ = decoder.Varint(), decoder.Varint()
		reply.indexes = decodeIndexes()
	case replyOutdated:
		reply.deletionCount = decoder.Uvarint()
	case replyRegistered:
		reply.indexes = decodeIndexes()
	case replyOverLimit:
		reply.explanation, reply.indexes = decoder.Text(), decodeIndexes()
	default:
		decoder.Failf("unknown reply kind %d", reply.kind)
	}
	return reply
}
