package watermark

// assumeCatchUp stands in for the state that checkpoints lack before cluster version 4. A producer that has a
// backlog outside the lateness window, or one from an outage, gets the whole timeout.
func (p *producer) assumeCatchUp() {
	lag := p.lastHeard - p.newest.timestamp
	p.catchUp = catchUp{position: p.newest.timestamp, lag: lag, usualLag: lag}
	if lag > lagTolerance && (p.recoveryEnd != 0 || (p.hasBacklog() && lag > laggingWindow-lagTolerance)) {
		p.catchUp.start(0, catchUpTimeout)
		p.catchUp.end = p.newest.timestamp
	}
	if p.isAwaited {
		p.catchUp.faultTime = 1
	}
}
