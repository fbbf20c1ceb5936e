package pair

import (
	"cmp"
	"maps"
	"math"

	"github.com/prometheus/prometheus/model/histogram"

	"panedb/internal/partition/delta"
	"panedb/internal/store"
	"panedb/internal/store/runs"
	"panedb/internal/store/sparse"
	"panedb/internal/topology"
	"panedb/internal/watermark"
)

// SenderID is a hash of the replica labels of a sample, or 0 if it had none.
type SenderID = uint32

// SeveralSenders stands for two or more senders of one series, whose IDs are not known.
const SeveralSenders SenderID = math.MaxUint32

// Durations in milliseconds.
const (
	// unknownIntervalTimeout is how long an election waits for the second scrape of a sender.
	unknownIntervalTimeout = 65 * 60_000
	// newSeriesWindow is how long the new series of a producer prefer one sender.
	newSeriesWindow = 60_000
)

// Sample is one sample of a write.
type Sample struct {
	Series    store.SeriesID
	Sender    SenderID
	Producer  store.ProducerID
	Timestamp int64
	Value     float64
	Histogram *histogram.FloatHistogram // nil for a float
	// Delta is 0 unless the sample is an OTLP delta. Elect may give it an interval.
	Delta         delta.Tag
	ReplicaDeltas topology.ReplicaDeltas
	IsMarker      bool
	// DeltaCheck is read only by Elect, so a checkpoint of held deltas omits it.
	DeltaCheck delta.Check
}

// Verdict is the decision on a Sample.
type Verdict byte

// The verdicts.
const (
	Saved Verdict = iota
	Deduplicated
	Ambiguous // a delta that needs a topology.ReplicaDeltas
	Contested // see ResolveContest
)

// preferredSender is the sender that first created a series of a producer at timestamp.
type preferredSender struct {
	timestamp int64
	sender    SenderID
}

// Tracker holds the elections of a partition. Its decisions depend only on the sequence of
// calls. It is not safe for concurrent use. All methods but the codecs need the exported fields.
type Tracker struct {
	Store  *store.Store
	Deltas *delta.Table
	// HasVersion3 and HasVersion6 select the rules of those cluster versions.
	HasVersion3, HasVersion6 bool

	isStarted           bool
	watermark, lateness int64
	// preferred makes series that start together, such as a histogram's buckets,
	// elect one sender even if the parts of two senders' scrapes interleave.
	preferred   map[store.ProducerID]preferredSender
	legacyPages sparse.Table[legacyPage]
	pages       sparse.Table[electionPage] // by SeriesID / electionPageLength
	// Idle elections are evicted once electionCount exceeds evictionThreshold.
	electionCount, evictionThreshold int
	// generation counts the minutes of the cluster clock that have had a barrier, modulo 256.
	generation       uint8
	generationMinute int64
	markers          markerQueue
	writers          writerTable
	past             PastSenders
	// maxDeletedTime bounds each election.newest whose value a deletion may have removed.
	maxDeletedTime int64

	// archived has the senders of the imported and restored series that have no election, until newestArchivedTime is old.
	archived           sparse.Table[pageSenders]
	newestArchivedTime int64
	heldHistograms     map[store.SeriesID]*histogram.FloatHistogram
	heldDeltas         map[store.SeriesID][]Sample // see independent.go
	heldDeltaCount     int
	heldBytes          int // of the histograms of both
	pauseCount         int
	refutedMarkers     map[int64][]runs.Run // series by timestamp
	// These are empty after TakeDueSamples and TakeDueDeltas.
	dueMarkers     []Sample
	released       []releasedValue
	releasedDeltas []Sample
}

// ObserveDeletion follows a deletion of samples up to maxTime.
func (t *Tracker) ObserveDeletion(maxTime int64) {
	for _, page := range t.pages.All {
		for index := 0; index < len(page.series); index++ {
			if newest := page.series[index].newest; newest <= maxTime {
				t.maxDeletedTime = max(t.maxDeletedTime, newest)
			}
		}
	}
}

// findSeries returns the election of a series, or nil.
func (t *Tracker) findSeries(id store.SeriesID) *election {
	return t.pages.Find(id / electionPageLength).findElection(id % electionPageLength)
}

// HasEnded reports whether a series has an election, and a stale marker after its newest saved value.
func (t *Tracker) HasEnded(id store.SeriesID) bool {
	series := t.findSeries(id)
	return series != nil && series.isEnded
}

// findLiveSender is FindSender without the senders of archives.
func (t *Tracker) findLiveSender(id store.SeriesID) SenderID {
	if series := t.findSeries(id); series != nil {
		return series.getSavedSender()
	} else if page := t.pages.Find(id / electionPageLength); page != nil {
		return page.evicted.getSender(id % electionPageLength)
	}
	return 0
}

// FindSender returns the sender of the recent samples of a series, SeveralSenders, or 0 if they have none.
func (t *Tracker) FindSender(id store.SeriesID) SenderID {
	return mergeSenders(t.findLiveSender(id), t.archived.Find(id/electionPageLength).getSender(id%electionPageLength))
}

// CountElections returns the number of elections that are not evicted.
func (t *Tracker) CountElections() int { return t.electionCount }

// suggestSender makes the sender of a new series the preferred one of its producer, unless that has one.
func (t *Tracker) suggestSender(producer store.ProducerID, sender SenderID, timestamp int64) {
	if t.preferred == nil {
		t.preferred = map[store.ProducerID]preferredSender{}
	}
	if _, hasPreference := t.preferred[producer]; !hasPreference {
		t.preferred[producer] = preferredSender{timestamp, sender}
	}
}

// Elect decides on a sample that has a sender and a series. It calls
// flush, which must append the earlier samples of the write, before it reads the store.
func (t *Tracker) Elect(sample *Sample, flush func()) Verdict {
	id := sample.Series
	page := t.pages.Find(id / electionPageLength)
	series := page.findElection(id % electionPageLength)
	if series == nil {
		if t.Store.IsRetired(id) {
			// The store answers store.Retry. Whether it still knows the producer depends on each replica's compactions.
			return Saved
		}
		page = t.pages.GetOrCreate(id / electionPageLength)
		series = t.createElection(page, sample)
	}
	if series.generation = t.generation; t.HasVersion6 {
		series.keepOlderStandby(sample.Sender, sample.Timestamp)
	}
	index := series.findSender(sample.Sender)
	if series.senders[index].getNewestTime() == noTime {
		t.writers.observeSender(id, sample.Sender, false)
	}
	hasValue := func(minTime, maxTime int64) bool {
		flush()
		return t.Store.HasValue(id, minTime, maxTime)
	}
	var verdict Verdict
	if sample.IsMarker {
		if series.isEnded && !t.isNewestStored(series) {
			flush() // A deletion may have removed the saved marker.
			series.isEnded = t.Store.HasSample(id, series.newest+1, math.MaxInt64/2)
		}
		verdict = t.electMarker(series, index, sample, hasValue)
	} else {
		series.observeLag(index, sample.Timestamp, t.watermark)
		previous := series.senders[index]
		markerTime, hasPaused := series.takeMarkerBefore(sample.Timestamp)
		if t.HasVersion6 && sample.Delta != 0 && sample.ReplicaDeltas == topology.IndependentDeltas {
			verdict = t.electIndependentDelta(series, index, sample, flush)
		} else {
			verdict = t.electValue(series, index, sample, hasValue)
		}
		if t.HasVersion3 && (len(page.pauses) > 0 && series.senders[1].id != 0 || previous.hasEnded()) {
			t.refuteMarkers(page, series, &previous, sample, flush)
		}
		if hasPaused && !t.markers.deferMarker(series, deferredMarker{id, markerTime, min(series.getPauseEnd(markerTime), sample.Timestamp-1)}) {
			t.addDueMarker(id, markerTime)
		}
	}
	if _, isPending := series.findPendingMarker(); isPending {
		t.pages.Find(id / electionPageLength).mayHavePending = true
	}
	return verdict
}

func (t *Tracker) createElection(page *electionPage, first *Sample) *election {
	pageIndex, position := first.Series/electionPageLength, first.Series%electionPageLength
	series := page.getOrCreateElection(position, first.Timestamp)
	t.electionCount++
	t.suggestSender(first.Producer, first.Sender, first.Timestamp)
	if savedSender := mergeSenders(page.evicted.takeSender(position), t.archived.Find(pageIndex).takeSender(position)); savedSender != 0 {
		t.restoreElection(first.Series, series, savedSender, first.Sender)
	}
	return series
}

// isNewestStored is false if a deletion may have removed the value at series.newest.
func (t *Tracker) isNewestStored(series *election) bool { return series.newest > t.maxDeletedTime }

func getVerdict(isSaved bool) Verdict {
	if isSaved {
		return Saved
	}
	return Deduplicated
}

func (t *Tracker) electMarker(series *election, index int, sample *Sample, hasValue valueLookup) Verdict {
	marker := deferredMarker{sample.Series, sample.Timestamp, series.getPauseEnd(sample.Timestamp)}
	isShared := t.HasVersion3 && t.recordMarker(series, index, sample)
	isSaved := series.observeMarker(index, marker.timestamp, hasValue) && !t.markers.deferMarker(series, marker) || isShared
	if markerTime, isDue := series.takeDueMarker(t.markers.overdueTime); isDue && markerTime == marker.timestamp {
		isSaved = true
	} else if isDue {
		t.addDueMarker(marker.id, markerTime)
	}
	return getVerdict(isSaved)
}

func (t *Tracker) electValue(series *election, index int, sample *Sample, hasValue valueLookup) Verdict {
	var isForwarded bool
	switch {
	case sample.Delta == 0:
		isForwarded = series.isSentByBoth(index, sample.Timestamp)
	case !t.HasVersion3:
		isForwarded = series.inferForwarding(index, sample.Timestamp, sample.Delta, t.Deltas.ListLegacyRecords(sample.Series), hasValue)
	case sample.ReplicaDeltas != topology.IndependentDeltas:
		return t.acceptForwardedDelta(series, index, sample, hasValue)
	default:
		series.hasIntervals = series.hasIntervals || sample.Delta.GetDuration() >= 0
	}
	if sender := &series.senders[index]; series.isEmptyDelta(sample.Delta) {
		// Its gap to the previous delta is no export interval, so observeValue must see none.
		sender.lastTime = max(sender.lastTime, sample.Timestamp)
	}
	previousTime, previousNewest := series.senders[index].lastTime, series.newest
	var isSaved bool
	if isForwarded {
		isSaved = series.acceptForwardedValue(index, sample.Timestamp, t.isNewestStored(series), hasValue)
	} else {
		isPreferred := series.interval == 0 && t.preferred[sample.Producer].sender == sample.Sender
		isSaved = series.electValue(index, sample.Timestamp, sample.Delta.GetDuration(), isPreferred, t.isNewestStored(series), hasValue)
	}
	if !isSaved && !t.canHold(sample) && series.interval != 0 && sample.Timestamp > series.newest+series.getMinSpacing() {
		// The handover saves the value, and drops the next one of the elected sender instead.
		series.recordSavedValue(series.electSender(index, true), sample.Timestamp)
		isSaved = true
	}
	if t.HasVersion3 && sample.Delta == 0 {
		t.updateHeldValue(series, sample, isSaved, previousTime, previousNewest)
	}
	return getVerdict(isSaved)
}

// TakeDueSamples returns the samples that the caller must save after a write or PrepareBarrier. They have no sender.
func (t *Tracker) TakeDueSamples() (due []Sample) {
	for _, released := range t.released {
		if !t.Store.HasValue(released.Series, released.minTime, released.maxTime) {
			due = append(due, released.Sample)
		}
	}
	due, t.released, t.dueMarkers = append(due, t.dueMarkers...), nil, nil
	return due
}

// PrepareBarrier precedes the barrier of request. It finds the samples that have become due, and forgets old elections.
func (t *Tracker) PrepareBarrier(request watermark.Request) {
	if !t.isStarted {
		return
	}
	previousOverdueTime := t.markers.overdueTime
	t.retractMarkers()
	t.sweepPastSenders(request.Watermark)
	if t.newestArchivedTime < t.getOldestTime()-maxScrapeInterval {
		t.archived.Clear()
	}
	t.advanceGeneration(request.Clock)
	t.markers.observeBarrier(request)
	t.resolveDeferredMarkers(request.Watermark - request.Lateness)
	t.resolveHeldDeltas(request.Watermark - request.Lateness)
	if request.Watermark == t.watermark && t.markers.overdueTime == previousOverdueTime {
		return
	}
	t.electionCount, t.pauseCount = 0, 0
	t.pages.DeleteFunc(func(pageIndex uint64, page *electionPage) bool {
		if page.mayHavePending {
			t.resolvePending(pageIndex, request.Watermark, request.Lateness)
		}
		page.expireElections(request.Watermark, request.Lateness, func(position uint64, series *election) {
			t.recordElection(pageIndex*electionPageLength+position, series)
		})
		t.electionCount, t.pauseCount = t.electionCount+len(page.series), t.pauseCount+len(page.pauses)
		return len(page.series)+len(page.evicted)+len(page.pauses) == 0
	})
	t.evictionThreshold = min(t.evictionThreshold, computeEvictionThreshold(t.electionCount))
}

// SetWindow gives a decoded Tracker the lateness window of the last barrier.
func (t *Tracker) SetWindow(watermark, lateness int64) { t.watermark, t.lateness = watermark, lateness }

// ApplyBarrier follows the saving of the samples that PrepareBarrier has found.
func (t *Tracker) ApplyBarrier(watermark, lateness int64) {
	if watermark != t.watermark {
		t.expireLegacyElections(watermark - lateness)
		maps.DeleteFunc(t.preferred, func(_ store.ProducerID, entry preferredSender) bool {
			return entry.timestamp < watermark-newSeriesWindow
		})
	}
	t.SetWindow(watermark, lateness)
}

// getOldestTime returns the start of the lateness window, or noTime before the first watermark.
func (t *Tracker) getOldestTime() int64 {
	if t.watermark == 0 {
		return noTime
	}
	return t.watermark - t.lateness
}

// resolvePending decides the held values and the pending markers of a page that are due, or about to be too late.
func (t *Tracker) resolvePending(pageIndex uint64, watermark, lateness int64) {
	page := t.pages.Find(pageIndex)
	page.mayHavePending = false
	for position, series := range page.iterateElections() {
		id, now := pageIndex*electionPageLength+position, t.markers.overdueTime
		markerTime, hasMarker := series.findPendingMarker()
		if heldTime := series.held.timestamp; (hasMarker && markerTime < watermark-lateness) || (heldTime != 0 && heldTime < watermark-lateness) {
			now, series.lags = watermark, [maxSenders]uint8{}
			t.resolveHeldValue(id, series, math.MaxInt64)
		}
		t.resolveHeldValue(id, series, now)
		if hasMarker {
			if markerTime, isDue := series.takeDueMarker(now); isDue {
				t.addDueMarker(id, markerTime)
				hasMarker = false
			}
		}
		page.mayHavePending = page.mayHavePending || hasMarker || series.held.timestamp != 0
	}
}

// awaitsScrape reports whether the senders may scrape less often than once per lateness window.
func (e *election) awaitsScrape(watermark int64) bool { return watermark <= e.getScrapeDeadline() }

// getScrapeDeadline returns the time up to which the series can get its next scrape.
func (e *election) getScrapeDeadline() int64 {
	if e.isEnded {
		return noTime
	}
	return e.newest + cmp.Or(3*int64(e.interval), unknownIntervalTimeout)
}
