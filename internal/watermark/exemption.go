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

// hasStopped reports whether a producer's next write or retry may have gone to a node that was lost.
func (l MemberLoss) hasStopped(p silentProducer) bool {
	return p.lastHeard <= l.End && p.lastHeard+int64(p.interval)+maxHoldTimeout >= l.Start && l != MemberLoss{}
}

func (p *producer) isStoppedBy(loss MemberLoss) bool {
	return loss.hasStopped(p.summarize()) && p.isPeriodic() && p.isExpected()
}

// isCutOff is isStoppedBy once a sender with another URL would have used it. No gap times out meanwhile.
func (p *producer) isCutOff(request Request) bool {
	return p.isStoppedBy(request.MemberLoss) && request.Clock-p.lastHeard >= maxBarrierGap
}

// hasOnlyLateScrapes reports whether the producer has delivered most of the scrapes after its oldest
// gap. An exporter with late scrapes looks the same, and must not become exempt, so the watermark waits.
func (p *producer) hasOnlyLateScrapes(request Request) bool {
	span := request.getConfiguredLateness() / 2
	end := p.settled.timestamp + span
	if len(p.unsettled) == 0 || p.unsettled[0].timestamp-p.settled.timestamp > maxOrdinaryGap || p.newest.timestamp < end || p.isCutOff(request) {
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

// restartAllGapTimeouts is restartGapTimeouts without its limit.
func (p *producer) restartAllGapTimeouts(servingTime int64) {
	p.updateScrapes(func(s *scrape) { s.awaitedSince = servingTime })
}

// renewExemptBacklog is called before a write is added. Once the watermark has passed a backlog, more time
// for it delays nothing, so any part of it restarts its timeouts. p.renewalEnd keeps that from going on forever.
func (t *Tracker) renewExemptBacklog(p *producer, write Write) {
	isInGap := write.Timestamp > p.settled.timestamp && write.Timestamp < p.newest.timestamp && !p.isPartOfNewestScrape(write, t.servingTime)
	if t.extensionEnd == 0 || p.settled.timestamp >= t.extensionEnd || !isInGap {
		return
	}
	if p.renewalEnd <= p.settled.timestamp {
		p.renewalEnd = p.backlogEnd
	}
	if write.Timestamp <= p.renewalEnd {
		p.restartAllGapTimeouts(t.servingTime)
		p.heardAt = t.servingTime
	}
}

// lateSample is the oldest sample behind the watermark that a partition has saved since savedAt, a serving time.
type lateSample struct{ timestamp, savedAt int64 }

func (t *Tracker) recordLateSample(timestamp int64) {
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
