package watermark

// ApplyBarrier ends the epoch with the given number. request is that of the round that appended the
// barrier, with the epoch's watermark.
func (t *Tracker) ApplyBarrier(number uint64, request Request) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.trackFaults(request)
	if request.Watermark != t.watermark {
		t.expireProducers(request)
	}
	elapsed := max(request.Clock-t.clock, 0)
	t.clock, t.watermark = request.Clock, request.Watermark
	for index := range t.producers {
		t.updateProducer(&t.producers[index], request, elapsed)
	}
	t.isInHistory = request.LiveWatermark == 0
	t.recordEpoch(number, request)
}

func (t *Tracker) updateProducer(p *producer, request Request, elapsed int64) {
	p.dropFutureScrape(request.Clock)
	p.recordStep(t.servingTime)
	if request.LiveWatermark == 0 || t.isInHistory {
		p.settleHistory(request.Watermark, t.servingTime)
		p.resetDeadline(0, request.Clock, t.servingTime)
	} else {
		p.measureLag(request, t.longOutageAt)
		if p.isPeriodic() && p.isLagging(request.Watermark) {
			p.laggingEnd = request.Clock
		}
	}
	p.updateDelay(request, elapsed, t.servingTime, t.longOutageAt == request.Clock || request.LiveWatermark == 0)
	p.updateAges(request, elapsed, t.servingTime, t.longOutageAt)
	p.updateBacklog(request, elapsed, t.servingTime)
	hadBacklog := p.hasBacklog()
	p.closeExpiredGaps(request, t.servingTime)
	if hadBacklog && !p.hasBacklog() && p.catchUp.isConfirmed() {
		// The expired gap was its position. The next barrier would extend the backlog, but the watermark advances before it.
		p.measureLag(request, t.longOutageAt)
		p.updateBacklog(request, 0, t.servingTime)
	}
	if !p.hasDelayedSamples() || t.servingTime >= p.recoveryEnd {
		p.recoveryEnd = 0
	}
}

// expireProducers removes the producers that have left the lagging window, except those that still
// send within a wider lateness window. A slow one stays too, because its next write would make it new, with a hold.
func (t *Tracker) expireProducers(request Request) {
	t.silent.expire(request.Clock)
	for index := len(t.producers) - 1; index >= 0; index-- {
		p := &t.producers[index]
		isSending := !p.isSignedOff() && p.mayReturn(t.servingTime)
		// The samples of a delayed producer can leave the window before the next ones show its interval.
		isLearning := !p.isPeriodic() && !p.isSignedOff() && request.LiveWatermark != 0 && t.servingTime-p.newest.heardAt <= maxInterval+overdueAfter
		if p.newest.timestamp >= request.Watermark-laggingWindow || isLearning || (isSending && (p.isTracked(request) || p.recoveryEnd != 0 || p.catchUp.hasFailed(request))) {
			continue
		}
		if p.isExpected() && p.isPeriodic() {
			t.silent.add(p.id, p.summarize())
		}
		t.removeProducer(index)
	}
	t.releaseUnusedMemory()
}
