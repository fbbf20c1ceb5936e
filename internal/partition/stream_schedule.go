package partition

import (
	"slices"

	"panedb/internal/store"
	"panedb/internal/topology"
)

// Removed labels can change while a stream goes on, as when its gateway restarts or its target fails, and a start time does not
// show that. But such a stream keeps its schedule, and a concurrent one has another. So from topology.ClusterVersion8 on, a sample
// with another hash continues the stream of an ownership if it comes when the owner's own is due, or once the owner is overdue.

const (
	// The tolerance of a schedule is 1/scheduleToleranceDivisor of its interval, within these bounds in milliseconds.
	scheduleToleranceDivisor, minScheduleTolerance, maxScheduleTolerance = 50, 50, 300
	// usualInterval, in milliseconds, stands in while a series has one sample.
	usualInterval = 15_000
	// deliveryDelay, in milliseconds, is how long a sender may keep a sample for its batch.
	deliveryDelay = 10_000
)

// schedule describes the samples of an owner.
type schedule struct {
	lastTime, interval int64
	isAssumed          bool
}

// findSchedule takes the gap at two thirds by length, which outlasts some missing samples and a foreign one. The store
// lacks those of the current write, so isKnown can be false for an owner with several samples.
func findSchedule(samples *store.Store, id store.SeriesID, owner *ownership) (_ schedule, isKnown bool) {
	timestamps := samples.ListTimestamps(id, owner.maxTime-topology.LookbackDelta, owner.maxTime)
	if len(timestamps) < 2 {
		return schedule{owner.maxTime, usualInterval, true}, owner.minTime == owner.maxTime
	}
	gaps := make([]int64, len(timestamps)-1)
	for index := range gaps {
		gaps[index] = timestamps[index+1] - timestamps[index]
	}
	slices.Sort(gaps)
	return schedule{owner.maxTime, gaps[len(gaps)*2/3], false}, true
}

func (s schedule) getDistance(timestamp int64) int64 {
	return max(timestamp-s.lastTime, s.lastTime-timestamp)
}

// includes reports whether timestamp is a multiple of the interval away from the last sample, and not that sample.
func (s schedule) includes(timestamp int64) bool {
	tolerance, distance := min(max(s.interval/scheduleToleranceDivisor, minScheduleTolerance), maxScheduleTolerance), s.getDistance(timestamp)
	return distance > s.interval/2 && (distance+tolerance)%s.interval <= 2*tolerance
}

// isDistant reports whether two samples of the owner belong between its last one and timestamp.
func (s schedule) isDistant(timestamp int64) bool { return s.getDistance(timestamp) > s.interval*5/2 }

// streamCheck holds what the samples of one write are compared with.
type streamCheck struct {
	write     *writeCommand
	producers []store.ProducerID
	// samples is nil before topology.ClusterVersion8.
	samples *store.Store
	// servedTime is that of the Replica.
	servedTime int64
	// newestTimes has the last timestamp of each stream in write. It is built on demand, and so is markedScrapes.
	newestTimes   map[streamKey]int64
	markedScrapes map[scrapeKey]bool
}

type scrapeKey struct {
	producer  store.ProducerID
	sender    SenderID
	timestamp int64
}

type streamKey struct {
	id     store.SeriesID
	sender SenderID
	hash   uint32
}

// continuesStream reports whether the sample at index, which follows the last one of owner and has another hash,
// takes the series over. isReturning is set if its stream has an earlier ownership.
func (c *streamCheck) continuesStream(index int, owner *ownership, isReturning bool) bool {
	id, timestamp := c.write.references[index], c.write.timestamps[index]
	// The pods of one replica overlap in a rollout, so their collision does not outlast the owner.
	differsInPod := c.write.getSender(index) != 0 && (c.write.mergeTags[index].getHash()-uint32(owner.fingerprint))%(1<<PodHashShift) == 0
	if c.samples == nil || owner.fingerprint&hadCollision != 0 && !differsInPod || !owner.hasStart(c.write.mergeTags[index], timestamp) {
		return false
	}
	found, isKnown := findSchedule(c.samples, id, owner)
	isOverdue := !found.isAssumed && found.isDistant(timestamp)
	// After a fault, the retries of two streams that have collided arrive in any order. The owner must have missed a sample that it could deliver.
	if owner.fingerprint&hadCollision != 0 && c.servedTime != 0 {
		isOverdue = isOverdue && c.servedTime > owner.maxTime+found.interval+deliveryDelay
	}
	// Two streams that are half an interval apart have one schedule together, and must not alternate.
	hasCollided := owner.fingerprint&(hasCollision|hadCollision) != 0
	isDue := isKnown && !hasCollided && (!isReturning || owner.minTime < owner.maxTime) && found.includes(timestamp)
	// The replacement of a scraping replica has another schedule, and its samples have no start that could show it.
	_, hasStart := owner.getStart()
	isReplacement := differsInPod && !hasStart && !isReturning && !found.isAssumed && !hasCollided
	return (isDue || isOverdue || isReplacement) && c.findNewestTime(streamKey{id, c.write.getSender(index), uint32(owner.fingerprint)}) < timestamp
}

func (c *streamCheck) findNewestTime(key streamKey) int64 {
	if c.newestTimes == nil {
		c.newestTimes = map[streamKey]int64{}
		for index, tag := range c.write.mergeTags {
			listed := streamKey{c.write.references[index], c.write.getSender(index), tag.getHash()}
			c.newestTimes[listed] = max(c.newestTimes[listed], c.write.timestamps[index])
		}
	}
	return c.newestTimes[key]
}

// admitEnding reports whether the sample with EndingTag at index can be that of the target of owner, and records it there.
func (c *streamCheck) admitEnding(index int, owner *ownership) bool {
	timestamp := c.write.timestamps[index]
	hasCollided := owner.refusesEnding(timestamp)
	isForeign, isSuspect := hasCollided, false
	switch {
	case c.samples == nil:
	case owner.isSuspectOfEnding() || timestamp >= owner.maxTime+topology.LookbackDelta:
		isForeign = false
	// A scrape with stale markers follows a success, which would have collided if it were another target's.
	case hasCollided || owner.fingerprint&hasEnded == 0 && !c.hasStaleMarkers(index):
		switch found, isKnown := findSchedule(c.samples, c.write.references[index], owner); {
		case !isKnown:
		case found.includes(timestamp):
			isForeign = false
		case found.isDistant(timestamp):
			isForeign = hasCollided && found.isAssumed || owner.hasConcurrentStream(timestamp)
		default: // The first failure of a second target has the bytes of one after a restart of the owner's Collector.
			isForeign, isSuspect = hasCollided || found.isAssumed, timestamp > owner.maxTime
		}
	}
	if isForeign || isSuspect {
		owner.fingerprint |= hasCollision
	}
	if !isForeign && timestamp > owner.maxTime && !owner.hasConcurrentStream(timestamp) {
		owner.fingerprint |= hasEnded
	}
	return !isForeign
}

// isSuspectOfEnding is set by a failed scrape that may be another target's, until the next sample of o.
func (o ownership) isSuspectOfEnding() bool {
	return o.fingerprint&(hasEnded|hasCollision|hadCollision) == hasEnded|hasCollision
}

// judgeCollision precedes the extension of owner by its sample at index. That shows a concurrent
// stream if it follows a refusal, or if it keeps its schedule across a failure that has another.
func (c *streamCheck) judgeCollision(index int, owner *ownership) {
	if c.samples == nil || owner.fingerprint&hasCollision == 0 {
		return
	}
	if owner.isSuspectOfEnding() {
		if found, _ := findSchedule(c.samples, c.write.references[index], owner); !found.includes(c.write.timestamps[index]) {
			owner.fingerprint &^= hasCollision
			return
		}
	}
	owner.fingerprint |= hadCollision
}

// hasEndedAt reports whether a failed scrape has ended the stream of owner by the time of the sample at index.
func (c *streamCheck) hasEndedAt(index int, owner *ownership) bool {
	if c.samples == nil || !owner.isSuspectOfEnding() {
		return owner.fingerprint&hasEnded != 0
	}
	found, _ := findSchedule(c.samples, c.write.references[index], owner)
	return found.getDistance(c.write.timestamps[index]) > found.interval
}

// hasStaleMarkers reports whether the write has one in the failed scrape of the sample at index.
func (c *streamCheck) hasStaleMarkers(index int) bool {
	getKey := func(index int) scrapeKey {
		return scrapeKey{c.producers[index], c.write.getSender(index), c.write.timestamps[index]}
	}
	if c.markedScrapes == nil {
		c.markedScrapes = map[scrapeKey]bool{}
		for position, tag := range c.write.mergeTags {
			if tag == EndingTag && c.write.isStaleMarker(position) {
				c.markedScrapes[getKey(position)] = true
			}
		}
	}
	return c.markedScrapes[getKey(index)]
}
