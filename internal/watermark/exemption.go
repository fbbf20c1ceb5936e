package watermark

import (
	"slices"

	"panedb/internal/wire"
)

// This file is the Tracker's side of extension.go: which producers may use the extension of the
// lateness window, and which keep the watermark waiting instead.

const (
	// maxExcludedProducers bounds the size of a barrier. Further producers are exempt.
	maxExcludedProducers = 1 << 15
	// maxOrdinaryGap is the longest gap that is taken for ordinary late scrapes.
	maxOrdinaryGap = 45_000
)

// Exemptions is the set of producers that may use the extension. It lists the others, because a delayed
// sender also has producers that began meanwhile. The zero value contains all.
type Exemptions struct{ excluded []uint64 } // sorted

// Contains reports whether a producer is exempt.
func (e Exemptions) Contains(producer uint64) bool {
	_, isExcluded := slices.BinarySearch(e.excluded, producer)
	return !isExcluded
}

// Encode appends the excluded producers: count id*.
func (e Exemptions) Encode(encoder *wire.Encoder) {
	encoder.Count(len(e.excluded))
	for _, id := range e.excluded {
		encoder.Uint64(id)
	}
}

// DecodeExemptions reads an Exemptions.
func DecodeExemptions(decoder *wire.Decoder) (decoded Exemptions) {
	for range decoder.Count() {
		decoded.excluded = append(decoded.excluded, decoder.Uint64())
	}
	return decoded
}

// ListExemptions excludes the producers that were known before the extension, are current, and lack
// nothing in it. The result differs between replicas, so the leader's goes into the barrier.
func (t *Tracker) ListExemptions(request Request, now int64) (listed Exemptions) {
	if request.Extension.Length == 0 || request.Extension.IsUnrestricted {
		return listed
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for index := 0; index < len(t.producers) && len(listed.excluded) < maxExcludedProducers; index++ {
		p := &t.producers[index]
		isCurrent := p.newest.timestamp >= request.Watermark-request.getConfiguredLateness()/2
		if isCurrent && p.firstSeen <= request.Watermark-request.Lateness && p.getHold(request, now, t.servingTime, maxHoldTimeout) >= request.Watermark {
			listed.excluded = append(listed.excluded, p.id)
		}
	}
	slices.Sort(listed.excluded)
	return listed
}

// includeSilentHolds adds the holds of the silent producers that stopped when a node did.
func (t *Tracker) includeSilentHolds(progress *Progress, request Request) {
	if request.MemberLoss == (MemberLoss{}) {
		return
	}
	for _, entry := range t.silent {
		if request.MemberLoss.hasStopped(entry) && entry.newest >= request.Watermark-request.Lateness {
			progress.includeHold(request, 0, Unbounded, request.getRefusalLimit(entry.newest))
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
