package ingest

import (
	"slices"

	"panedb/internal/partition"
)

// The shares that several requests have for one partition are sent, resolved, logged and applied as one
// share, in the order of their arrival. Its reply has the outcome of each sample, so each request gets the
// reply that it would have got by itself. A share with keys stays by itself: only such a share can exceed a
// limit on series, after which nothing of it is proposed.

// maxCombinedRequestBytes is the memory of the largest request whose shares are combined. With
// maxRoundBytes, it keeps a command under replica.MaxCommandBytes.
const maxCombinedRequestBytes = 4 << 20

// shareClass is equal for shares that can be combined, if their conditions are equal too.
type shareClass uint64

const classSeparate shareClass = 0

func (r *request) classifyShare(share *share) shareClass {
	if !r.usesRounds() || len(share.rowIndexes) == 0 || r.batch.GetUsedBytes() > maxCombinedRequestBytes {
		return classSeparate
	}
	class := shareClass(share.samples.GetClass())
	if class != classSeparate && len(share.samples.Deltas) > 0 { // partition.Replica.CheckDeltaCapacity admits a whole write for its first tenant.
		class ^= shareClass(r.batch.GetTenant().Hash()) << 32
	}
	return class
}

// member is the share of one request within a share that is sent.
type member struct {
	share       *share // nil once it has its reply
	sampleCount int
}

// countCombinableShares returns the number of leading shares that can be sent as one: at least 1.
func countCombinableShares(shares []*share) int {
	first := shares[0]
	count := slices.IndexFunc(shares, func(other *share) bool {
		return other.partition != first.partition || other.class != first.class || other.condition != first.condition ||
			other.class == classSeparate || len(other.samples.Keys) > 0
	})
	if count < 0 {
		return len(shares)
	}
	return max(count, 1)
}

// combineShares sets s to the concatenation of shares. It appends their samples to columns.
func (s *share) combineShares(shares []*share, columns *partition.Samples) {
	first := shares[0]
	*s = share{
		partition: first.partition, samples: first.samples, metadata: first.metadata, command: first.command,
		condition: first.condition, registrationCount: first.registrationCount, members: s.members[:0],
	}
	for _, share := range shares {
		s.members = append(s.members, member{share, len(share.rowIndexes)})
	}
	if len(shares) > 1 {
		s.samples = columns.AppendParts(len(shares), func(index int) *partition.Samples { return &shares[index].samples })
	}
}

// splitReply sets the reply of each member that has none, and passes its share to finish.
func (s *share) splitReply(finish func(*share)) {
	start := 0
	for index := range s.members {
		part := &s.members[index]
		if target := part.share; target != nil {
			if part.share, target.reply = nil, s.reply; len(s.members) > 1 {
				target.narrowReply(start)
			}
			finish(target)
		}
		start += part.sampleCount
	}
}

// narrowReply reduces the reply to a combined share to that of s, whose samples begin at start.
func (s *share) narrowReply(start int) {
	switch reply, end := &s.reply, start+len(s.rowIndexes); {
	case reply.kind == replyApplied && len(reply.result.Outcomes) > 0:
		reply.result = reply.result.SelectPart(start, &s.samples)
	case reply.kind == replyNewSeries:
		var own []int
		for _, index := range reply.indexes {
			if index >= start && index < end {
				own = append(own, index-start)
			}
		}
		reply.indexes = own
	}
}
