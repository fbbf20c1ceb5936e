package loadgen

import (
	"math"
	"sync/atomic"

	"panedb/internal/loadgen/fleet"
)

// Times in the send path are Unix milliseconds.
const (
	// scrapeDuration separates a scrape's nominal time from its earliest send time.
	scrapeDuration = fleet.MaxJitter + 50
	// exporterSendDuration is the time over which the large exporter's parts are sent.
	exporterSendDuration = 4000
	// maxLateness leaves room below the server's limit of 10 minutes for catchUpLead.
	maxLateness = 570_000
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
}

func newSchedule(config *Config, f *fleet.Fleet) *schedule {
	s := &schedule{config: config, fleet: f, historyStart: int64(config.StartTime) - config.History.Milliseconds()}
	if config.Shard.Count > 1 {
		// A shard that trails the others while loading would exceed the server's lateness limit.
		s.lateFrom = s.getShardLiveTime()
	}
	samplesPerPhase := float64(f.SeriesCount()) * float64(config.PhaseDuration.Milliseconds()) / float64(f.Interval)
	s.burstFraction = float64(config.LateSamples) / samplesPerPhase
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
	if s.config.Scenario != "stall" || phase < 0 || phase >= len(stallFractions) || target.Index >= s.fleet.Hosts {
		return false
	}
	return target.Index == 0 || fleet.ToUnit(fleet.Hash(fleet.Hash(s.fleet.Seed, 10), uint64(target.Index))) < stallFractions[phase]
}

// getDelivery returns when and how a scrape is first sent. due is at least its nominal time plus
// scrapeDuration.
func (s *schedule) getDelivery(target *fleet.Target, number int64) (due int64, kind deliveryKind) {
	nominal := s.fleet.NominalTime(target, number)
	phase := s.getScenarioPhase(nominal)
	if nominal < s.historyStart || s.isStalled(target, phase) {
		return 0, neverSent
	}
	due = nominal + scrapeDuration
	if part := target.Index - s.fleet.Hosts; part > 0 {
		due += int64(part * exporterSendDuration / (len(s.fleet.Targets) - s.fleet.Hosts))
	}
	hash := fleet.Hash(fleet.Hash(fleet.Hash(s.fleet.Seed, 11), uint64(target.Index)), uint64(number))
	choice, amount := fleet.ToUnit(hash), fleet.ToUnit(fleet.Hash(hash, 0))
	switch c := s.config; {
	case phase == 0 && c.Scenario == "late-burst" && amount < s.burstFraction:
		return s.getBurstTime(), burst
	case choice < c.Reordered:
		return due + s.fleet.Interval + 100, onTime
	case choice < c.Reordered+c.Resent:
		return due, resent
	case choice < c.Reordered+c.Resent+c.Late && nominal >= s.lateFrom:
		return due + int64(amount*(maxLateness-exporterSendDuration)), late
	}
	return due, onTime
}

// getReleaseTime returns the earliest clock time at which deliveries that are due at due are sent.
func (s *schedule) getReleaseTime(due int64) int64 {
	release := max(due, int64(s.config.StartTime))
	if s.config.Shard.Count > 1 {
		release = max(release, int64(s.config.StartTime)+int64(float64(due-s.historyStart)/s.config.HistorySpeed))
	}
	if s.config.Scenario == "outage" && s.getScenarioPhase(due) == 0 {
		release = s.scenarioStart.Load() + s.config.PhaseDuration.Milliseconds()
	}
	return release
}
