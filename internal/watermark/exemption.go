package watermark

import (
	"slices"

	"panedb/internal/wire"
)

// This file is the Tracker's side of extension.go: which producers may use the extension of the
// lateness window, and which keep the watermark waiting instead.

const (
	// maxListedExemptions bounds the size of a barrier. A longer list is replaced by all producers.
	maxListedExemptions = 1 << 15
	// maxOrdinaryGap is the longest gap that is taken for ordinary late scrapes.
	maxOrdinaryGap = 45_000
)

// Exemptions is the set of producers that may use the extension. The zero value is empty.
type Exemptions struct {
	producers  []uint64 // sorted
	isInverted bool     // the set is that of all other producers
}

// Contains reports whether a producer is exempt.
func (e Exemptions) Contains(producer uint64) bool {
	_, isListed := slices.BinarySearch(e.producers, producer)
	return isListed != e.isInverted
}

// Encode appends the set: isInverted count id*.
func (e Exemptions) Encode(encoder *wire.Encoder) {
	encoder.Bool(e.isInverted)
	encoder.Count(len(e.producers))
	for _, id := range e.producers {
		encoder.Uint64(id)
	}
}

// DecodeExemptions reads an Exemptions.
func DecodeExemptions(decoder *wire.Decoder) Exemptions {
	decoded := Exemptions{isInverted: decoder.Bool()}
	for range decoder.Count() {
		decoded.producers = append(decoded.producers, decoder.Uint64())
	}
	return decoded
}

// ListExemptions returns the producers whose holds the watermark of request has passed. Once it has
// passed a faultHold, they include those whose schedule is unknown. The result differs between
// replicas, so the leader's goes into the barrier.
func (t *Tracker) ListExemptions(request Request, now int64) Exemptions {
	if request.Extension.Length == 0 || request.Extension.IsUnrestricted {
		return Exemptions{isInverted: request.Extension.IsUnrestricted}
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	listed := Exemptions{isInverted: slices.ContainsFunc(t.faultHolds, func(hold faultHold) bool {
		return request.getRefusalLimit(hold.floor) < request.Watermark
	})}
	for index := range t.producers {
		p := &t.producers[index]
		isExempt := p.getHold(request, now, t.servingTime, maxHoldTimeout) < request.Watermark || (listed.isInverted && !(p.isPeriodic() && p.isExpected()))
		if isExempt != listed.isInverted {
			listed.producers = append(listed.producers, p.id)
		}
	}
	if !listed.isInverted {
		t.visitSilentHolds(request, func(id uint64, _ int64) { listed.producers = append(listed.producers, id) })
	}
	if len(listed.producers) > maxListedExemptions {
		return Exemptions{isInverted: true}
	}
	slices.Sort(listed.producers)
	return listed
}

// visitSilentHolds visits the silent producers that stopped when a node did.
func (t *Tracker) visitSilentHolds(request Request, visit func(id uint64, hold int64)) {
	if request.MemberLoss == (MemberLoss{}) {
		return
	}
	for id, entry := range t.silent {
		if request.MemberLoss.hasStopped(entry) && entry.newest >= request.Watermark-request.Lateness {
			visit(id, request.getRefusalLimit(entry.newest))
		}
	}
}

// hasStopped reports whether a producer's next write may have gone to a node that was lost.
func (l MemberLoss) hasStopped(p silentProducer) bool {
	return p.lastHeard <= l.End && p.lastHeard+int64(p.interval)+outageDetectionLag >= l.Start && l != MemberLoss{}
}

func (p *producer) isStoppedBy(loss MemberLoss) bool {
	return loss.hasStopped(p.summarize()) && p.isPeriodic() && p.isExpected()
}

// hasOnlyLateScrapes reports whether the producer has delivered most of the scrapes after its oldest
// gap. An exporter with late scrapes looks the same, and must not become exempt, so the watermark waits.
func (p *producer) hasOnlyLateScrapes(request Request) bool {
	span := request.getConfiguredLateness() / 2
	end := p.settled.timestamp + span
	if len(p.unsettled) == 0 || p.unsettled[0].timestamp-p.settled.timestamp > maxOrdinaryGap || p.newest.timestamp < end {
		return false
	}
	var delivered int64
	for _, s := range p.unsettled {
		if s.timestamp <= end && s.samples >= p.settled.samples-p.settled.staleMarkers {
			delivered += p.getPeriod()
		}
	}
	return 2*delivered > span
}

// lateSample is the oldest sample behind the watermark that a partition has saved since savedAt, a serving time.
type lateSample struct{ timestamp, savedAt int64 }

// recordLateSample is called for a saved sample at or before the watermark. One in the extension proves
// that the backlog is still arriving, at whatever rate, and more time for it no longer delays the watermark.
func (t *Tracker) recordLateSample(p *producer, timestamp int64) {
	if t.extensionEnd != 0 && timestamp < t.extensionEnd && timestamp > p.settled.timestamp && timestamp <= p.backlogEnd {
		p.updateScrapes(func(s *scrape) { s.awaitedSince = t.servingTime })
		p.heardAt = t.servingTime
	}
	if oldest := t.getOldestLateSample(); oldest == 0 || timestamp <= oldest {
		t.oldestLate = lateSample{timestamp: timestamp, savedAt: t.servingTime}
	}
}

func (t *Tracker) getOldestLateSample() int64 {
	if t.servingTime-t.oldestLate.savedAt > maxRoundGap {
		return 0
	}
	return t.oldestLate.timestamp
}
