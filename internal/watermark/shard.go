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
	// isBackfill is the result of producer.isBackfill for the first writes. They then delay no alert.
	isBackfill bool
}

// irregularSpan covers the recent event times at which a queue can have fallen behind: the producer's
// first scrape, its gaps that timed out, its backlogs, and the positions of a lagging queue.
type irregularSpan struct{ start, end int64 }

func (s *irregularSpan) extend(start, end int64) {
	if start > s.end+laggingWindow {
		s.start = start
	}
	s.start, s.end = min(s.start, start), max(s.end, end)
}

// isBackfill reports whether writes that begin at timestamp add series to scrapes that were complete. A queue
// resumes where it fell behind, and the scrape at that timestamp was smaller than the one before it.
func (p *producer) isBackfill(timestamp int64) bool {
	margin := p.getPeriod()*3/2 + maxExporterTimestampAge
	isIrregular := timestamp >= p.irregularSpan.start-margin && timestamp <= p.irregularSpan.end+margin
	return timestamp < p.newest.timestamp-laggingWindow || (!isIrregular && timestamp < p.settled.timestamp-margin)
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
	if p.hasBacklog() {
		p.irregularSpan.extend(p.settled.timestamp, p.backlogEnd)
	}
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
		*shard = laggingShard{previous: written, firstLag: lag, minLag: lag, gainedAt: servingTime, isBackfill: p.isBackfill(written.oldest)}
	default:
		shard.written, shard.previous = olderWrites{}, written
		if lag < shard.minLag {
			shard.minLag, shard.gainedAt = lag, servingTime
		}
	}
	if shard.isBackfill {
		return Unbounded
	}
	p.irregularSpan.extend(shard.previous.oldest, shard.previous.newest)
	// The gaps of a backlog are more exact, while they are open.
	isUnreported := shard.previous.isUnexpected || !p.hasBacklog() && p.hasGap()
	if !isUnreported || shard.firstLag-shard.minLag <= maxExporterTimestampAge {
		return Unbounded
	}
	return shard.previous.oldest - 1
}
