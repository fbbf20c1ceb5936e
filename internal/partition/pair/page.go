package pair

import (
	"iter"
	"math"
	"math/bits"
	"slices"
)

const electionPageLength = 128

// electionPage holds the elections of electionPageLength series IDs. It is sparse, so that
// a long-lived series does not retain memory for the expired series around it.
type electionPage struct {
	// oldestTime is a lower bound of each election's getNewestTime. mayHavePending is false only if no marker is pending and no value held.
	oldestTime     int64
	mayHavePending bool
	// usedBits has a bit for each position with an election. series holds those, by ascending position.
	usedBits positionBits
	series   []election
	// evicted is kept until newestEvictedTime, its last sample or scrape deadline, leaves the lateness window; see eviction.go.
	evicted           pageSenders
	newestEvictedTime int64
	pauses            pauseList
}

// positionBits is a set of positions in a page.
type positionBits [electionPageLength / 64]uint64

func (b *positionBits) has(position uint64) bool { return b[position/64]&(1<<(position%64)) != 0 }
func (b *positionBits) set(position uint64)      { b[position/64] |= 1 << (position % 64) }
func (b *positionBits) clear(position uint64)    { b[position/64] &^= 1 << (position % 64) }

// findIndex returns the index in series that the election at position has, or would have.
func (p *electionPage) findIndex(position uint64) (index int, isUsed bool) {
	for _, word := range p.usedBits[:position/64] {
		index += bits.OnesCount64(word)
	}
	word, bit := p.usedBits[position/64], uint64(1)<<(position%64)
	return index + bits.OnesCount64(word&(bit-1)), word&bit != 0
}

// findElection returns the election at position, or nil. p can be nil.
func (p *electionPage) findElection(position uint64) *election {
	if p == nil {
		return nil
	}
	if index, isUsed := p.findIndex(position); isUsed {
		return &p.series[index]
	}
	return nil
}

// getOrCreateElection returns a pointer that is valid until the page gains or loses an election.
// A new election must get a sample that is not older than timestamp.
func (p *electionPage) getOrCreateElection(position uint64, timestamp int64) *election {
	index, isUsed := p.findIndex(position)
	if !isUsed {
		if len(p.series) == 0 || timestamp < p.oldestTime {
			p.oldestTime = timestamp
		}
		p.usedBits.set(position)
		if count := len(p.series); count == cap(p.series) {
			// The growth of slices.Insert would exceed electionPageLength.
			p.series = append(make([]election, 0, min(max(2*count, 1), electionPageLength)), p.series...)
		}
		p.series = slices.Insert(p.series, index, election{})
	}
	return &p.series[index]
}

// iterateElections yields each election with its position.
func (p *electionPage) iterateElections() iter.Seq2[uint64, *election] {
	return func(yield func(uint64, *election) bool) {
		index := 0
		for wordIndex, word := range p.usedBits {
			for ; word != 0; word &= word - 1 {
				if !yield(uint64(64*wordIndex+bits.TrailingZeros64(word)), &p.series[index]) {
					return
				}
				index++
			}
		}
	}
}

// expireElections removes the elections that have no sample in the lateness window of watermark, and await none.
// It first passes each to visit.
func (p *electionPage) expireElections(watermark, lateness int64, visit func(position uint64, series *election)) {
	p.expirePauses(watermark - lateness)
	if p.newestEvictedTime < watermark-lateness {
		p.evicted = nil
	}
	if p.oldestTime < watermark-lateness {
		p.removeElections(func(position uint64, series *election) bool {
			isExpired := series.getNewestTime() < watermark-lateness && series.held.timestamp == 0 && !series.awaitsScrape(watermark)
			if isExpired {
				visit(position, series)
			}
			return isExpired
		})
	}
}

func (p *electionPage) removeElections(isRemoved func(position uint64, series *election) bool) {
	p.oldestTime = math.MaxInt64
	keptBits, keptCount := p.usedBits, 0
	for position, series := range p.iterateElections() {
		if isRemoved(position, series) {
			keptBits.clear(position)
		} else {
			p.oldestTime, p.series[keptCount] = min(p.oldestTime, series.getNewestTime()), *series
			keptCount++
		}
	}
	if keptCount < len(p.series) {
		p.usedBits, p.series = keptBits, append([]election(nil), p.series[:keptCount]...)
	}
}

// getNewestTime returns the timestamp of the newest sample of any sender.
func (e *election) getNewestTime() int64 {
	newestTime := int64(noTime)
	for _, sender := range e.listSenders() {
		newestTime = max(newestTime, sender.getNewestTime())
	}
	return newestTime
}
