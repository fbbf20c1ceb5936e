package watermark

import (
	"cmp"
	"math"
	"slices"
	"sync"
)

// Write describes samples of one producer, with one timestamp, that a partition has saved.
// Duplicates, refused samples and recorded points are not reported.
type Write struct {
	Producer     uint64 // hash of (job, instance)
	Series       uint32 // ID of any one of the series written, from which the labels can be read
	Timestamp    int64
	Samples      uint32 // stale markers included
	StaleMarkers uint32
}

// LaggingProducer is a producer whose next sample was expected at or before the watermark.
type LaggingProducer struct {
	Series uint32 `json:"-"`
	// Job and Instance are filled in by the partition, from the labels of Series.
	Job      string `json:"job"`
	Instance string `json:"instance"`
	Newest   int64  `json:"newestTimestamp"`
	Interval int64  `json:"intervalMilliseconds"`
}

// Tracker records the progress of one partition's producers. The zero value is ready for use, and
// all methods are safe for concurrent use. Arrival times are local, so two replicas' trackers
// differ slightly; apply must never branch on a Tracker.
type Tracker struct {
	mutex     sync.Mutex
	producers []producer
	indexes   map[uint64]int // into producers
}

// neverHeard is the arrival time of producers restored from a checkpoint.
const neverHeard = math.MinInt64 / 4

type producer struct {
	id     uint64
	series uint32

	// Event times.
	newest        int64 // timestamp of the newest scrape
	previous      int64 // timestamp of the scrape before it
	anchor        int64 // the scrape from which drift is measured
	low, priorLow int64 // oldest timestamps saved in the current and the prior window

	// Monotonic times.
	scrapeArrival int64 // first write of the newest scrape
	lastArrival   int64
	anchorArrival int64
	lowArrival    int64 // start of the current window of low

	arrivalGap      int32  // between the first writes of the last two scrapes
	interval        int32  // 0 until learned
	lastGap         int32  // newest - previous, or 0 if over maxInterval
	samples         uint32 // in the newest scrape
	staleMarkers    uint32 // in the newest scrape
	expectedSamples uint32 // in the previous scrape
}

// Observe records writes that arrived at monotonic time now (see MonotonicNow). One call per log
// entry is enough. A producer's writes may be split and in any order.
func (t *Tracker) Observe(now int64, writes []Write) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, write := range writes {
		if write.Samples == 0 {
			continue
		}
		if index, found := t.indexes[write.Producer]; found {
			t.producers[index].observe(now, write)
		} else {
			t.addProducer(newProducer(now, write))
		}
	}
}

func (t *Tracker) addProducer(p producer) {
	if t.indexes == nil {
		t.indexes = map[uint64]int{}
	}
	t.indexes[p.id] = len(t.producers)
	t.producers = append(t.producers, p)
}

// Expire forgets the producers that have no sample at or after cutoff. Call it at each barrier,
// with the start of the lateness window.
func (t *Tracker) Expire(cutoff int64) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for index := len(t.producers) - 1; index >= 0; index-- {
		if t.producers[index].newest < cutoff {
			expiredID, lastIndex := t.producers[index].id, len(t.producers)-1
			t.producers[index] = t.producers[lastIndex]
			t.indexes[t.producers[index].id] = index
			delete(t.indexes, expiredID)
			t.producers = t.producers[:lastIndex]
		}
	}
}

// Progress reports on all producers at monotonic time now.
func (t *Tracker) Progress(request Request, now int64) Progress {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	builder := newProgressBuilder(request)
	for i := range t.producers {
		if p := &t.producers[i]; p.isTracked(request) {
			builder.addProducer(p, now)
		}
	}
	return builder.progress
}

// ListLagging returns up to limit lagging producers, the furthest behind first.
func (t *Tracker) ListLagging(request Request, limit int) []LaggingProducer {
	t.mutex.Lock()
	var lagging []LaggingProducer
	for i := range t.producers {
		if p := &t.producers[i]; p.isTracked(request) && p.isLagging(request.Watermark) {
			lagging = append(lagging, LaggingProducer{Series: p.series, Newest: p.newest, Interval: int64(p.interval)})
		}
	}
	t.mutex.Unlock()
	return TruncateLagging(lagging, limit)
}

// TruncateLagging sorts lagging in place, the furthest behind first, and keeps up to limit entries.
func TruncateLagging(lagging []LaggingProducer, limit int) []LaggingProducer {
	slices.SortFunc(lagging, func(a, b LaggingProducer) int {
		return cmp.Or(cmp.Compare(a.Newest, b.Newest), cmp.Compare(a.Job, b.Job),
			cmp.Compare(a.Instance, b.Instance), cmp.Compare(a.Series, b.Series))
	})
	return lagging[:min(max(limit, 0), len(lagging))]
}

func newProducer(now int64, write Write) producer {
	timestamp := write.Timestamp
	return producer{
		id: write.Producer, series: write.Series,
		newest: timestamp, previous: timestamp, anchor: timestamp, low: timestamp, priorLow: timestamp,
		scrapeArrival: now, lastArrival: now, anchorArrival: now, lowArrival: now,
		samples: write.Samples, staleMarkers: write.StaleMarkers,
	}
}

func (p *producer) observe(now int64, write Write) {
	timestamp := write.Timestamp
	switch {
	case timestamp >= p.newest+sameScrapeSpan:
		p.startScrape(now, write)
	case timestamp > p.newest-sameScrapeSpan:
		p.samples += write.Samples
		p.staleMarkers += write.StaleMarkers
	case timestamp >= p.previous && timestamp < p.previous+sameScrapeSpan:
		p.expectedSamples += write.Samples
	}
	if now-p.lowArrival >= lowWindow {
		p.priorLow, p.low, p.lowArrival = p.low, timestamp, now
		if now-p.lastArrival >= lowWindow {
			p.priorLow = timestamp
		}
	}
	p.low = min(p.low, timestamp)
	p.lastArrival = now
}

func (p *producer) startScrape(now int64, write Write) {
	gap := write.Timestamp - p.newest
	if gap > maxInterval {
		p.lastGap = 0
	} else {
		// The smaller of the last two gaps, so that one missed scrape does not double the interval.
		p.interval = int32(gap)
		if p.lastGap != 0 {
			p.interval = min(p.interval, p.lastGap)
		}
		p.lastGap = int32(gap)
	}
	if drift := (write.Timestamp - p.anchor) - (now - p.anchorArrival); max(drift, -drift) > steadyMaxDrift {
		p.anchor, p.anchorArrival = write.Timestamp, now
	}
	p.arrivalGap = int32(min(now-p.scrapeArrival, maxInterval))
	p.series = write.Series
	p.previous, p.newest, p.scrapeArrival = p.newest, write.Timestamp, now
	p.expectedSamples, p.samples, p.staleMarkers = p.samples, write.Samples, write.StaleMarkers
}

// isTracked reports whether the producer has a sample within the lateness window.
func (p *producer) isTracked(request Request) bool {
	return request.Watermark == 0 || p.newest >= request.Watermark-request.Lateness
}

// isSignedOff reports whether the newest scrape holds only stale markers.
func (p *producer) isSignedOff() bool { return p.staleMarkers == p.samples }

func (p *producer) isSteady(now int64) bool {
	return p.scrapeArrival-p.anchorArrival >= steadyAfter && now-p.scrapeArrival <= int64(p.interval)+steadyMaxDrift
}

func (p *producer) isLagging(watermark int64) bool {
	return p.interval != 0 && !p.isSignedOff() && p.newest+int64(p.interval) <= watermark
}

// getFrontier returns the timestamp up to which all the producer's samples have arrived. A scrape
// is complete once it is as large as the previous one, or after batchDeadline.
func (p *producer) getFrontier(now int64) int64 {
	isComplete := (p.expectedSamples != 0 && p.samples >= p.expectedSamples) || now-p.scrapeArrival >= batchDeadline
	if !isComplete {
		return p.newest - 1
	}
	return p.newest + max(int64(p.interval)-1, 0)
}

// isOverdue reports whether the next write should have arrived. A producer that sends faster than
// the clock is expected back sooner than its interval.
func (p *producer) isOverdue(now int64) bool {
	if p.interval == 0 {
		return now-p.lastArrival >= batchDeadline
	}
	return now-p.scrapeArrival >= min(int64(p.interval), 2*int64(p.arrivalGap))+overdueAfter
}

// getHold returns the highest watermark that protects the producer's backlog, or Unbounded if it
// is not sending one.
func (p *producer) getHold(request Request, now int64) int64 {
	silence := now - p.lastArrival
	refusalLimit := p.newest + request.Lateness - request.Lateness/20
	if silence > request.ServingFor {
		// Not heard since an outage: protect it if it was current when the outage began.
		wasCurrent := p.interval != 0 && !p.isSignedOff() && p.newest >= request.LiveWatermark-catchUpAge
		if wasCurrent && request.ServingFor < maxHoldTimeout {
			return refusalLimit
		}
	}
	if p.isSteady(now) {
		return Unbounded
	}
	// Several senders can share one producer, so the watermark stays below the oldest recent write.
	// A write that is already late, or that no watermark can refuse, is not part of a backlog.
	if low := min(p.low, p.priorLow); silence < lowWindow && low > request.Watermark && low < request.Clock-request.Lateness {
		return low - 1
	}
	if p.isSignedOff() || silence >= min(max(minHoldTimeout, 2*int64(p.arrivalGap)), maxHoldTimeout) {
		return Unbounded
	}
	return refusalLimit
}
