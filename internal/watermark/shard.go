package watermark

import "cmp"

// olderWrites describes writes to scrapes before a producer's newest. It is empty if oldest is 0.
type olderWrites struct {
	oldest, newest int64
	// isUnexpected reports that one of them filled no open gap of a backlog.
	isUnexpected bool
}

// laggingShard follows a queue of a sender that delivers its backlog in order, while another queue is
// current. Gaps do not show it once they have timed out, or if the size of a whole scrape is unknown.
type laggingShard struct {
	// written holds the writes to older scrapes since the last barrier, and previous those of the last barrier that had any.
	written, previous olderWrites
	// A lag is the serving time less previous.oldest. minLag was reached at the serving time gainedAt.
	firstLag, minLag, gainedAt int64
	// isBackfill reports that the writes began over laggingWindow before the newest scrape. They then delay no alert.
	isBackfill bool
}

func (p *producer) recordShardWrite(timestamp int64) {
	if p.laggingShard == nil {
		p.laggingShard = &laggingShard{}
	}
	written := &p.laggingShard.written
	written.oldest, written.newest = min(cmp.Or(written.oldest, timestamp), timestamp), max(written.newest, timestamp)
	written.isUnexpected = written.isUnexpected || timestamp < p.settled.timestamp+sameScrapeSpan || timestamp > p.backlogEnd
}

// followLaggingShard is called at each barrier. It returns the timestamp through which a lagging queue has delivered, or
// Unbounded. Only consecutive writes that gain on the clock count, unlike late scrapes or an exporter's old timestamps.
func (p *producer) followLaggingShard(servingTime int64) (completeThrough int64) {
	shard, maxGap := p.laggingShard, p.getPeriod()*3/2
	if shard == nil {
		return Unbounded
	}
	written, lag := shard.written, servingTime-shard.written.oldest
	switch {
	case written.oldest == 0:
		if shard.previous.newest+maxGap >= p.newest.timestamp || servingTime-shard.gainedAt >= p.getPeriod()+2*batchDeadline {
			p.laggingShard = nil
			return Unbounded
		}
	case written.oldest > shard.previous.newest+maxGap || servingTime-shard.gainedAt >= p.getPeriod()+2*batchDeadline:
		*shard = laggingShard{previous: written, firstLag: lag, minLag: lag, gainedAt: servingTime, isBackfill: written.oldest < p.newest.timestamp-laggingWindow}
	default:
		shard.written, shard.previous = olderWrites{}, written
		if lag < shard.minLag {
			shard.minLag, shard.gainedAt = lag, servingTime
		}
	}
	// The gaps of a backlog are more exact, while they are open.
	isUnreported := shard.previous.isUnexpected || !p.hasBacklog() && p.hasGap()
	if shard.isBackfill || !isUnreported || shard.firstLag-shard.minLag <= maxExporterTimestampAge {
		return Unbounded
	}
	return shard.previous.oldest - 1
}
