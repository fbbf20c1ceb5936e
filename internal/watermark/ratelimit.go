package watermark

// A tenant's own ingestion_rate must delay no other tenant. In a cluster that has been current, no pane waits for the
// producers of a tenant that is over its rate, and they hold the watermark only for what a fault has delayed.

// MarkRateLimited replaces the set of those producers. isLimited takes one series of a producer, and must not call the
// Tracker; nil stands for no producer. The rate does not apply to samples up to exemptThrough, which a fault has delayed.
func (t *Tracker) MarkRateLimited(isLimited func(series uint64) bool, exemptThrough int64) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if isLimited == nil && !t.hasRateLimited {
		return
	}
	t.hasRateLimited, t.exemptThrough = isLimited != nil, exemptThrough
	for index := range t.producers {
		t.producers[index].isRateLimited = isLimited != nil && isLimited(t.producers[index].series)
	}
}

// isHeldBackByRate reports whether only its tenant's rate delays the producer's missing samples.
func (t *Tracker) isHeldBackByRate(p *producer, request Request) bool {
	hasFault := request.FaultEnd != 0 || len(t.faultHolds) > 0 || request.Clock-t.clock > maxBarrierGap
	return p.isRateLimited && request.LiveWatermark != 0 && !hasFault && p.settled.timestamp >= t.exemptThrough
}
