package loadgen

import (
	"math"
	"sync"
	"sync/atomic"
	"time"

	"panedb/internal/loadgen/fleet"
)

// Times in the send path are Unix milliseconds.
const (
	// scrapeDuration separates a scrape's nominal time from its earliest send time.
	scrapeDuration = fleet.MaxJitter + 50
	// maxLateness leaves room below the server's limit of 10 minutes for catchUpLead.
	maxLateness = 570_000
	// bulkMinAge exceeds the delay of a reordered scrape, so that every scrape sent in bulk is already due.
	bulkMinAge = 70_000
	// burstAge is how long the newest withheld scrape waits, so that the watermark has passed it.
	burstAge = 30_000
)

// stallFractions lists the fraction of hosts that stall in each phase, besides host 0.
var stallFractions = []float64{0, 0.3, 0.6}

type deliveryKind uint8

const (
	onTime deliveryKind = iota // Also reordered scrapes and second copies.
	resent
	late
	burst
	bulk // Sent with the target's first scrape of the same round of bulk history.
	neverSent
)

// schedule decides when each scrape is due to be sent. Like the samples it is a pure function, so
// the checker can classify any scrape of any shard from one number per shard: the due time up to
// which everything is acknowledged.
type schedule struct {
	config *Config
	fleet  *fleet.Fleet
	// historyStart is the earliest nominal time, and lateFrom the earliest that may be sent late.
	historyStart, lateFrom int64
	burstFraction          float64
	// scenarioStart is set once, while it is still in the future.
	scenarioStart atomic.Int64
	// Scrapes before bulkEnd are sent in bulk. It grows under bulkMutex, until isBulkEndFinal.
	bulkEnd        atomic.Int64
	bulkMutex      sync.Mutex
	isBulkEndFinal bool
}

func newSchedule(config *Config, f *fleet.Fleet) *schedule {
	s := &schedule{config: config, fleet: f, historyStart: int64(config.StartTime) - config.History.Milliseconds()}
	if config.Shard.Count > 1 {
		// A shard that trails the others while loading would exceed the server's lateness limit.
		s.lateFrom = s.getShardLiveTime()
	}
	samplesPerPhase := 0.0
	for i := range f.Targets {
		samplesPerPhase += float64(f.Targets[i].SeriesCount()) * float64(config.PhaseDuration.Milliseconds()) / float64(f.Targets[i].Interval)
	}
	s.burstFraction = float64(config.LateSamples) / samplesPerPhase
	s.bulkEnd.Store(s.historyStart)
	s.scenarioStart.Store(math.MaxInt64 / 2)
	return s
}

// getShardLiveTime returns when loading at HistorySpeed reaches the clock.
func (s *schedule) getShardLiveTime() int64 {
	return int64(s.config.StartTime) + int64(float64(s.config.History.Milliseconds())/(s.config.HistorySpeed-1))
}

func (s *schedule) getBurstTime() int64 {
	return s.scenarioStart.Load() + s.config.PhaseDuration.Milliseconds() + burstAge
}

// getScenarioPhase returns the index of the scenario phase at timestamp, or -1 before the first.
func (s *schedule) getScenarioPhase(timestamp int64) int {
	elapsed := timestamp - s.scenarioStart.Load()
	if elapsed < 0 {
		return -1
	}
	return int(elapsed / s.config.PhaseDuration.Milliseconds())
}

func (s *schedule) isStalled(target *fleet.Target, phase int) bool {
	if s.config.Scenario != "stall" || phase < 0 || phase >= len(stallFractions) || target.IsExporterPart {
		return false
	}
	return target.Sender == 0 || fleet.ToUnit(fleet.Hash(fleet.Hash(s.fleet.Seed, 10), uint64(target.Sender))) < stallFractions[phase]
}

// isPausing reports whether target belongs to the half of the senders that the pause scenario stops.
func (s *schedule) isPausing(target *fleet.Target) bool {
	return s.config.Scenario == "pause" && !target.IsExporterPart && fleet.Hash(fleet.Hash(s.fleet.Seed, 14), uint64(target.Sender))%2 == 0
}

func (s *schedule) getPauseEnd() int64 {
	return s.scenarioStart.Load() + s.config.PauseDuration.Milliseconds()
}

// extendBulk adds rounds of bulk history until they cover nominal or have reached the clock. Shards
// use the time of their lockstep, so that they agree on the rounds.
func (s *schedule) extendBulk(nominal int64) {
	if !s.config.BulkHistory || nominal < s.bulkEnd.Load() {
		return
	}
	s.bulkMutex.Lock()
	defer s.bulkMutex.Unlock()
	for start := s.bulkEnd.Load(); !s.isBulkEndFinal && start <= nominal; start = s.bulkEnd.Load() {
		now, end := time.Now().UnixMilli(), start+s.config.BulkSpan.Milliseconds()
		if s.config.Shard.Count > 1 {
			now = s.getReleaseTime(start, false)
		}
		s.isBulkEndFinal = end > now-bulkMinAge
		s.bulkEnd.Store(max(start, min(end, now-bulkMinAge)))
	}
}

// countBulkScrapes returns how many scrapes target has in the round of the scrape with the given
// number, or 0 unless that is the first of them.
func (s *schedule) countBulkScrapes(target *fleet.Target, number int64) int {
	nominal, span := s.fleet.NominalTime(target, number), s.config.BulkSpan.Milliseconds()
	elapsed := (nominal - s.historyStart) % span
	if elapsed >= target.Interval {
		return 0
	}
	return int((min(span-elapsed, s.bulkEnd.Load()-nominal) + target.Interval - 1) / target.Interval)
}

// getDelivery returns when and how a scrape is first sent. due is at least its nominal time plus
// scrapeDuration.
func (s *schedule) getDelivery(target *fleet.Target, number int64) (due int64, kind deliveryKind) {
	nominal := s.fleet.NominalTime(target, number)
	phase := s.getScenarioPhase(nominal)
	if nominal < s.historyStart || s.isStalled(target, phase) {
		return 0, neverSent
	}
	due = nominal + scrapeDuration + target.SendDelay
	hash := fleet.Hash(fleet.Hash(fleet.Hash(s.fleet.Seed, 11), uint64(target.Sender)), uint64(number))
	choice, amount := fleet.ToUnit(hash), fleet.ToUnit(fleet.Hash(hash, 0))
	switch c := s.config; {
	case nominal < s.bulkEnd.Load():
		return due, bulk
	case phase == 0 && c.Scenario == "late-burst" && amount < s.burstFraction:
		return s.getBurstTime(), burst
	case choice < c.Reordered:
		return due + target.Interval + 100, onTime
	case choice < c.Reordered+c.Resent:
		return due, resent
	case choice < c.Reordered+c.Resent+c.Late && nominal >= s.lateFrom:
		return due + int64(amount*float64(maxLateness-target.SendDelay)), late
	}
	return due, onTime
}

// getReleaseTime returns the earliest clock time at which deliveries that are due at due are sent.
func (s *schedule) getReleaseTime(due int64, isPausing bool) int64 {
	release := max(due, int64(s.config.StartTime))
	if s.config.Shard.Count > 1 {
		release = max(release, int64(s.config.StartTime)+int64(float64(due-s.historyStart)/s.config.HistorySpeed))
	}
	if s.config.Scenario == "outage" && s.getScenarioPhase(due) == 0 {
		release = s.scenarioStart.Load() + s.config.PhaseDuration.Milliseconds()
	}
	if isPausing && due >= s.scenarioStart.Load() {
		release = max(release, s.getPauseEnd())
	}
	return release
}
