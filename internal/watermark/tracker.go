package watermark

import (
	"cmp"
	"slices"
	"sync"
)

// Write describes samples of one producer, with one timestamp, that a partition has saved or refused
// as too late. Duplicates and recorded points are not reported.
type Write struct {
	Producer     uint64 // hash of (job, instance)
	Series       uint64 // ID of any one of the series written, from which the labels can be read
	IsRefused    bool
	Timestamp    int64
	Samples      uint32 // stale markers included
	StaleMarkers uint32
}

// LaggingProducer is a producer whose next sample was expected at or before the watermark, or that holds the watermark.
type LaggingProducer struct {
	Series uint64 `json:"-"`
	// Job and Instance are filled in by the partition, from the labels of Series.
	Job      string `json:"job"`
	Instance string `json:"instance"`
	Newest   int64  `json:"newestTimestamp"`
	Interval int64  `json:"intervalMilliseconds"`
	// LastHeard is the cluster clock at the barrier before its last write.
	LastHeard int64 `json:"lastHeard"`
	// IsRefused is set if that write was too late.
	IsRefused bool `json:"isRefused"`
	// AwaitedAfter, if not 0, is the timestamp after which an old watermark waits for its samples.
	AwaitedAfter int64 `json:"awaitedAfter,omitempty"`
}

// Tracker records the progress of one partition's producers. The zero value is ready for use, and
// all methods are safe for concurrent use. Arrival times are local, so the Progress of two replicas
// differs slightly; apply must never branch on a Tracker.
type Tracker struct {
	mutex        sync.Mutex
	replicaCount int
	trackerState
}

type trackerState struct {
	producers  []producer
	indexes    map[uint64]int // into producers
	silent     silentSet      // disjoint from producers
	entryCount uint32         // calls of Observe

	// As of the last barrier.
	clock, watermark int64
	servingTime      int64
	outageLength     int64 // of the outage in progress, or 0
	longOutageAt     int64 // cluster clock in the last outage of over maxBarrierGap
	faultHolds       []faultHold
	epochs           []epochRecord
	isListingStopped bool // see StopListingProducers; not in checkpoints
	isInHistory      bool // the cluster had never been current; not in checkpoints

	// As of the last MarkRateLimited; not in checkpoints.
	hasRateLimited bool
	exemptThrough  int64
}

// Observe records the writes of one log entry, which arrived at monotonic time now (see
// MonotonicNow). A producer's writes may be split and in any order.
func (t *Tracker) Observe(now int64, writes []Write) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.entryCount++
	for _, write := range writes {
		index, found := t.indexes[write.Producer]
		switch {
		case write.Samples == 0:
			continue
		case !found && write.IsRefused:
			t.recordSilentRefusal(write)
			continue
		case !found:
			index = t.startProducer(write, now)
		}
		p := &t.producers[index]
		pause := t.clock - p.lastHeard
		p.lastHeard, p.isRefused = t.clock, write.IsRefused
		if write.IsRefused {
			continue
		}
		p.recordDelay(write, pause, t.clock, t.servingTime, len(t.faultHolds) > 0)
		p.recordAge(write.Timestamp, pause, t.clock, t.servingTime)
		p.cadence.recordWrite(write, pause, len(t.faultHolds) > 0)
		p.resumeAfterPause(write.Timestamp, pause, t.servingTime)
		t.observeSaved(p, write, now)
	}
}

func (t *Tracker) observeSaved(p *producer, write Write, now int64) {
	if !p.isPeriodic() && isFuture(p.settled.timestamp, t.clock+maxBarrierGap) && max(write.Timestamp-t.clock, t.clock-write.Timestamp) < maxBarrierGap {
		*p = newProducer(write, now, t.servingTime) // Its first timestamp was an outlier.
		p.lastHeard, p.lastEntry = t.clock, t.entryCount
	}
	isNewScrape := p.newest.samples == 0 || write.Timestamp >= p.newest.timestamp+sameScrapeSpan
	hasRestarted := isNewScrape && p.isSignedOff() && !p.hasGap() && len(t.faultHolds) == 0
	if !t.isInHistory && write.Timestamp < p.firstSeen-maxExporterTimestampAge {
		if faultStart := t.getFaultStart(p.firstSeen); faultStart < write.Timestamp {
			p.startBacklogAt(faultStart, t.servingTime)
		}
	}
	// An older write shows that the producer goes on only as part of a backlog that is arriving.
	if write.Timestamp > p.newest.timestamp-sameScrapeSpan {
		t.confirmResumption(p, write.Timestamp)
		p.recordHeard(write.Timestamp, t.servingTime, len(t.faultHolds) > 0, t.isMostlyServing(t.clock))
		p.recordReturn(write.Timestamp, t.clock, t.servingTime)
	}
	p.observe(write, t.entryCount, now, t.servingTime)
	p.trackTrailingSender(write.Timestamp, t.watermark, now, t.entryCount)
	if hasRestarted {
		p.settled = scrape{timestamp: write.Timestamp} // No scrape is missing since it signed off.
	}
	if isNewScrape {
		p.hasArrivedLate = write.Timestamp <= t.watermark
	}
}

func (t *Tracker) recordSilentRefusal(write Write) {
	if entry, found := t.silent[write.Producer]; found {
		entry.lastHeard, entry.isRefused = t.clock, true
		t.silent[write.Producer] = entry
	}
}

// startProducer adds a new or returning producer, and returns its index.
func (t *Tracker) startProducer(write Write, now int64) int {
	p := newProducer(write, now, t.servingTime)
	p.lastEntry = t.entryCount
	if len(t.faultHolds) > 0 {
		p.resetDeadline(0, t.clock, t.servingTime)
	}
	if entry, found := t.silent[p.id]; found {
		p.interval, p.arrivalCount = entry.interval, periodicArrivalCount
		delete(t.silent, p.id)
	}
	t.addProducer(p)
	return len(t.producers) - 1
}

func (t *Tracker) addProducer(p producer) {
	if t.indexes == nil {
		t.indexes = map[uint64]int{}
	}
	t.indexes[p.id] = len(t.producers)
	t.producers = append(t.producers, p)
}

func (t *Tracker) removeProducer(index int) {
	removedID, lastIndex := t.producers[index].id, len(t.producers)-1
	t.producers[index] = t.producers[lastIndex]
	t.indexes[t.producers[index].id] = index
	delete(t.indexes, removedID)
	t.producers = slices.Delete(t.producers, lastIndex, lastIndex+1)
}

// releaseUnusedMemory follows the removal of producers. Neither a slice nor a map shrinks by itself.
func (t *Tracker) releaseUnusedMemory() {
	if cap(t.producers) <= 2*len(t.producers)+64 {
		return
	}
	remaining := t.producers
	t.producers, t.indexes = make([]producer, 0, len(remaining)), nil
	for index := range remaining {
		t.addProducer(remaining[index])
	}
}

// CountProducers returns the number of tracked producers, each of which takes about 650 bytes.
func (t *Tracker) CountProducers() int {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return len(t.producers)
}

// HasProducer reports whether a producer is tracked.
func (t *Tracker) HasProducer(id uint64) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	_, found := t.indexes[id]
	return found
}

// Progress reports on all producers at monotonic time now.
func (t *Tracker) Progress(request Request, now int64) Progress {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	progress := Progress{Silent: len(t.silent), isStalled: t.clock != 0 && request.Clock-t.clock > maxBarrierGap}
	for index := range t.producers {
		if p := &t.producers[index]; p.isTracked(request) {
			progress.addFrontier(p, request, now)
			if t.isHeldBackByRate(p, request) {
				continue
			}
			progress.addHold(p, request, now, t.servingTime, request.FaultEnd > t.clock)
			if t.mayHaveResumed(p, request.FaultEnd > t.clock) {
				progress.includeBounds(0, Unbounded, request.getRefusalLimit(p.newest.timestamp), SlowProducers{})
			}
		}
	}
	for _, hold := range t.faultHolds {
		progress.includeBounds(0, Unbounded, request.getRefusalLimit(hold.floor), SlowProducers{})
	}
	return progress
}

// ListLagging returns up to limit lagging or silent producers, the furthest behind first.
func (t *Tracker) ListLagging(request Request, limit int) []LaggingProducer {
	t.mutex.Lock()
	var lagging []LaggingProducer
	for index := range t.producers {
		p := &t.producers[index]
		if awaitedAfter := t.getAwaitedTime(p, request); awaitedAfter != 0 || p.isLagging(request.Watermark) {
			lagging = append(lagging, p.summarize().describe())
			lagging[len(lagging)-1].AwaitedAfter = awaitedAfter
		}
	}
	for _, entry := range t.silent {
		lagging = append(lagging, entry.describe())
	}
	t.mutex.Unlock()
	return TruncateLagging(lagging, limit)
}

// getAwaitedTime returns LaggingProducer.AwaitedAfter, as of the last barrier.
func (t *Tracker) getAwaitedTime(p *producer, request Request) int64 {
	if request.Clock = t.clock; !t.isInHistory {
		request.LiveWatermark = request.Watermark
	}
	if request.IsCurrent(request.Watermark) || !p.isTracked(request) || t.isHeldBackByRate(p, request) || p.getHold(request, MonotonicNow(), t.servingTime) >= request.Watermark+lagTolerance {
		return 0
	}
	if p.hasHoldingGap(request) {
		return p.settled.timestamp
	}
	return p.newest.timestamp
}

func (p *producer) summarize() silentProducer {
	return silentProducer{newest: p.newest.timestamp, lastHeard: p.lastHeard, series: p.series, interval: int32(p.getPeriod()), isRefused: p.isRefused}
}

func (s silentProducer) describe() LaggingProducer {
	return LaggingProducer{Series: s.series, Newest: s.newest, Interval: int64(s.interval), LastHeard: s.lastHeard, IsRefused: s.isRefused}
}

// TruncateLagging keeps up to limit entries of lagging, the furthest behind first. Producers that have
// stopped are soon the furthest behind, so half are those that hold the watermark, or whose last write was the most delayed.
func TruncateLagging(lagging []LaggingProducer, limit int) []LaggingProducer {
	limit = min(max(limit, 0), len(lagging))
	sortByNewest(lagging)
	slices.SortStableFunc(lagging, func(a, b LaggingProducer) int {
		return cmp.Or(cmp.Compare(b.AwaitedAfter, a.AwaitedAfter), cmp.Compare(b.LastHeard-b.Newest, a.LastHeard-a.Newest))
	})
	sortByNewest(lagging[limit/2:])
	sortByNewest(lagging[:limit])
	return lagging[:limit]
}

func sortByNewest(lagging []LaggingProducer) {
	slices.SortFunc(lagging, func(a, b LaggingProducer) int {
		return cmp.Or(cmp.Compare(a.Newest, b.Newest), cmp.Compare(a.Job, b.Job),
			cmp.Compare(a.Instance, b.Instance), cmp.Compare(a.Series, b.Series))
	})
}
