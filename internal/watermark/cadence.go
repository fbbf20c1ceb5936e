package watermark

// One scrape can have many timestamps, so they do not show how often a producer writes, nor how much. This file measures both
// while there is no fault. A burst is the writes between two pauses of over overdueAfter.

// cadence is in checkpoints from cluster version 7 on.
type cadence struct {
	// usualPause is the longest time between two writes that has recently occurred twice, and longestPause the longest of all.
	usualPause, longestPause int32
	// The counts of samples in the current burst, and in the last one that no fault has met.
	burstSize, usualBurstSize uint32
}

// recordWrite takes the cluster clock's time since the producer's previous write.
func (c *cadence) recordWrite(write Write, pause int64, followsFault bool) {
	if !followsFault && 0 < pause && pause <= maxInterval {
		decay := int32(pause / delayDecayDivisor)
		c.usualPause, c.longestPause = max(min(int32(pause), c.longestPause), c.usualPause-decay), max(int32(pause), c.longestPause-decay)
	}
	if pause > overdueAfter {
		if !followsFault {
			c.usualBurstSize = c.burstSize
		}
		c.burstSize = 0
	}
	c.burstSize += write.Samples
}

// getUsualPause returns the longest time that usually passes without a write.
func (p *producer) getUsualPause() int64 { return max(p.getPeriod(), int64(p.cadence.usualPause)) }

// isBackoff reports whether a silence after a fault may have been the backoff of the sender. One that is as long as the
// usual pause was none if the sender had delivered its last bursts, to within an eighth.
func (p *producer) isBackoff(silence int64) bool {
	const burstCount = 3
	c := &p.cadence
	if silence <= p.getPeriod()+overdueAfter || silence > p.getUsualPause()+overdueAfter {
		return silence > p.getPeriod()+overdueAfter
	}
	start, savedCount := p.newest.timestamp-burstCount*int64(c.usualPause)+overdueAfter, int64(0)
	for index := len(p.unsettled); index >= -1 && p.getScrape(index).timestamp > start; index-- {
		savedCount += int64(p.getScrape(index).samples)
	}
	return c.usualBurstSize == 0 || 8*savedCount < 7*burstCount*int64(c.usualBurstSize)
}
