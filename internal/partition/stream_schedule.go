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
	// minScheduleTolerance is in milliseconds. The tolerance is otherwise 1/scheduleToleranceDivisor of the interval.
	minScheduleTolerance, scheduleToleranceDivisor = 50, 50
	// usualInterval, in milliseconds, stands in while a series has one sample.
	usualInterval = 15_000
)

// schedule describes the samples of an owner.
type schedule struct {
	lastTime, interval int64
	isAssumed          bool
}

// findSchedule takes the median gap, which outlasts missing samples and foreign ones. The store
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
	return schedule{owner.maxTime, gaps[(len(gaps)-1)/2], false}, true
}

func (s schedule) getDistance(timestamp int64) int64 {
	return max(timestamp-s.lastTime, s.lastTime-timestamp)
}

// includes reports whether timestamp is a multiple of the interval away from the last sample.
func (s schedule) includes(timestamp int64) bool {
	tolerance := max(s.interval/scheduleToleranceDivisor, minScheduleTolerance)
	return (s.getDistance(timestamp)+tolerance)%s.interval <= 2*tolerance
}

// isDistant reports whether two samples of the owner belong between its last one and timestamp.
func (s schedule) isDistant(timestamp int64) bool { return s.getDistance(timestamp) > s.interval*5/2 }

// streamCheck holds what the samples of one write are compared with.
type streamCheck struct {
	write     *writeCommand
	producers []store.ProducerID
	// samples is nil before topology.ClusterVersion8.
	samples *store.Store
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
	if c.samples == nil || owner.fingerprint&hadCollision != 0 || !owner.mayHaveStart(timestamp, c.write.mergeTags[index].getAge()) {
		return false
	}
	found, isKnown := findSchedule(c.samples, id, owner)
	isOverdue := !found.isAssumed && found.isDistant(timestamp)
	// Two streams that are half an interval apart have one schedule together, and must not alternate.
	isDue := isKnown && owner.fingerprint&hasCollision == 0 && (!isReturning || owner.minTime < owner.maxTime) &&
		found.includes(timestamp) && found.getDistance(timestamp) > found.interval/2
	return (isDue || isOverdue) && c.findNewestTime(streamKey{id, c.write.getSender(index), uint32(owner.fingerprint)}) < timestamp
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

// isForeignEnding reports whether the sample with EndingTag at index is that of another target than owner.
func (c *streamCheck) isForeignEnding(index int, owner *ownership) bool {
	timestamp := c.write.timestamps[index]
	hasCollided := owner.refusesEnding(timestamp)
	// A scrape with stale markers follows a success, which would have collided if it were another target's.
	if c.samples == nil || !hasCollided && (owner.fingerprint&hasEnded != 0 || timestamp >= owner.maxTime+topology.LookbackDelta || c.hasStaleMarkers(index)) {
		return hasCollided
	}
	found, isKnown := findSchedule(c.samples, c.write.references[index], owner)
	switch {
	case !isKnown:
		return hasCollided
	case found.includes(timestamp) && found.getDistance(timestamp) > found.interval/2:
		return false
	case found.isDistant(timestamp):
		return hasCollided && found.isAssumed || owner.hasConcurrentStream(timestamp)
	}
	return true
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
