package watermark

import (
	"cmp"
	"flag"
	"math/rand/v2"
	"slices"

	"panedb/internal/wire"
)

const (
	second     = int64(1000)
	minute     = 60 * second
	hour       = 60 * minute
	paneWidth  = 15 * second
	lateness   = 10 * minute
	startClock = int64(1_800_000_000_000) // a pane end
	roundTime  = 250
	scrapeSize = 500
)

var checkpointVersion = flag.Int("checkpoint-version", 8, "cluster version of the checkpoints from which simulated nodes restart, from 4 on")

// sender models one producer and its remote-write queue, which retries until it is answered.
type sender struct {
	id       uint64
	interval int64
	next     int64  // timestamp of the next scrape to send
	end      int64  // if not 0, the sender has nothing after this timestamp
	skew     int64  // the producer's clock minus the true one
	maxDelay int64  // a scrape arrives in two parts, each up to this long after it was taken
	size     uint32 // of a scrape; 0 is scrapeSize
	// lateShare of the scrapes are sent with those of up to 12 minutes later.
	lateShare float64
	// moveInterval, if not 0, is the lifetime of its series. They then continue as a random one of 64 producers, without stale markers.
	moveInterval, movesAt int64
	speed                 float64
	credit                float64 // event time that the sender may still send; speed refills it
	resumeAt              int64   // the sender is silent before this clock
}

type delayedWrite struct {
	arrival int64
	write   Write
}

// fleet connects senders to four trackers and a Machine, with one round every roundTime.
type fleet struct {
	random   *rand.Rand
	clock    int64 // the true time
	senders  []*sender
	inFlight []delayedWrite
	trackers [4]Tracker
	machine  *Machine
	isDown   [4]bool
	// isOverloaded refuses the writes of queueSenders to a partition that still commits barriers.
	isOverloaded [4]bool
	queueSenders []*queueSender
	refusals     RefusalLog
	// hidesOutage makes the leader of a partition that is down report it as serving.
	hidesOutage bool
	// hasLegacyNodes is set for a cluster version below 4.
	hasLegacyNodes bool
	// checkpointVersion is otherwise the cluster version whose sections a restart keeps.
	checkpointVersion int
	// clockError is the cluster clock minus the true time.
	clockError int64
	// See Observation.
	historyEnd, minWatermark int64
	restore                  Restore

	holdCheck holdCheck

	progress    Progress
	savedCount  int
	lateCount   int
	refusedIDs  map[uint64]bool
	maxAge      int64   // of the watermark
	closeDelays []int64 // from pane end to its closing
}

func newFleet() *fleet {
	f := &fleet{random: rand.New(rand.NewPCG(1, 2)), clock: startClock, checkpointVersion: *checkpointVersion}
	f.machine = NewMachine(Config{PaneWidth: paneWidth, Lateness: lateness}, State{}, 0)
	f.resetStatistics()
	return f
}

// newLiveFleet returns a fleet in its steady state, with Prometheus's batch deadline.
func newLiveFleet(senderCount int) *fleet {
	f := newFleet()
	f.addSenders(senderCount, sender{interval: 20 * second, next: startClock, maxDelay: 5 * second, speed: 50})
	f.run(2 * minute)
	f.resetStatistics()
	return f
}

func (f *fleet) resetStatistics() {
	f.savedCount, f.lateCount, f.refusedIDs, f.maxAge, f.closeDelays = 0, 0, map[uint64]bool{}, 0, nil
}

// addSenders adds copies of template with random phases.
func (f *fleet) addSenders(count int, template sender) []*sender {
	for range count {
		added := template
		added.id, added.next = uint64(len(f.senders)), template.next+template.skew+f.random.Int64N(template.interval)
		f.senders = append(f.senders, &added)
	}
	return f.senders[len(f.senders)-count:]
}

func (f *fleet) getNow() int64 { return f.clock - startClock }

func (f *fleet) getWatermark() int64 { return f.machine.State().Watermark }

func (f *fleet) getAge() int64 { return f.clock - f.getWatermark() }

func (f *fleet) run(duration int64) {
	for range duration / roundTime {
		f.clock += roundTime
		for _, s := range f.senders {
			f.send(s)
		}
		for _, s := range f.queueSenders {
			f.sendQueue(s)
		}
		f.inFlight = slices.DeleteFunc(f.inFlight, func(delayed delayedWrite) bool {
			return delayed.arrival <= f.clock && f.save(delayed.write)
		})
		f.runRound()
	}
}

// runUntil returns how long it took for condition to hold, or timeout.
func (f *fleet) runUntil(timeout int64, condition func() bool) int64 {
	start := f.clock
	for !condition() && f.clock-start < timeout {
		f.run(roundTime)
	}
	return f.clock - start
}

// stopCluster passes time with no round, then restarts from checkpoints with a new coordinator.
func (f *fleet) stopCluster(duration int64) {
	for _, s := range f.queueSenders {
		for s.retryAt = max(s.retryAt, f.clock); s.retryAt < f.clock+duration; {
			s.retryAt += s.backoff
		}
	}
	f.clock += duration
	f.restoreTrackers()
	f.machine = NewMachine(f.machine.config, f.machine.State(), f.getNow())
}

// restoreTrackers replaces each tracker with its checkpoint.
func (f *fleet) restoreTrackers() {
	for i := range f.trackers {
		var longFaults, catchUps, delays, cadences, ages wire.Encoder
		f.trackers[i].EncodeWriteAges(&ages)
		f.trackers[i].EncodeCatchUps(&catchUps)
		f.trackers[i].EncodeLongFaults(&longFaults)
		f.trackers[i].EncodeUsualDelays(&delays)
		f.trackers[i].EncodeCadences(&cadences)
		f.trackers[i].Decode(encodeTracker(&f.trackers[i]))
		if !f.hasLegacyNodes {
			f.trackers[i].DecodeCatchUps(wire.NewDecoder(catchUps.Bytes))
		}
		if !f.hasLegacyNodes && f.checkpointVersion >= 6 {
			f.trackers[i].DecodeUsualDelays(wire.NewDecoder(delays.Bytes))
		}
		if !f.hasLegacyNodes && f.checkpointVersion >= 7 {
			f.trackers[i].DecodeCadences(wire.NewDecoder(cadences.Bytes))
		}
		if !f.hasLegacyNodes && f.checkpointVersion >= 8 {
			f.trackers[i].DecodeWriteAges(wire.NewDecoder(ages.Bytes))
		}
		if len(longFaults.Bytes) > 0 {
			f.trackers[i].DecodeLongFaults(wire.NewDecoder(longFaults.Bytes))
		}
	}
}

func (f *fleet) send(s *sender) {
	if f.clock < s.resumeAt || f.isDown[s.id%4] {
		return
	}
	s.credit = min(s.credit, float64(s.interval)) + s.speed*roundTime
	for ; s.next-s.skew <= f.clock && (s.end == 0 || s.next <= s.end) && s.credit >= float64(s.interval); s.next += s.interval {
		s.credit -= float64(s.interval)
		if s.moveInterval != 0 && s.next >= s.movesAt {
			s.id, s.movesAt = 1000+f.random.Uint64N(64), cmp.Or(s.movesAt, s.next-f.random.Int64N(s.moveInterval))+s.moveInterval
		}
		sentAt := s.next - s.skew
		if s.lateShare > 0 && f.random.Float64() < s.lateShare {
			delay := f.random.Int64N(12 * minute)
			sentAt += delay
			if sentAt < startClock { // History is late by the same event time.
				sentAt = f.clock + int64(float64(delay)/s.speed)
			}
		}
		for range 2 {
			arrival := sentAt + f.random.Int64N(s.maxDelay+1)
			f.inFlight = append(f.inFlight, delayedWrite{arrival, Write{Producer: s.id, Series: s.id, Timestamp: s.next, Samples: cmp.Or(s.size, scrapeSize) / 2}})
		}
	}
}

// save reports whether the write was answered.
func (f *fleet) save(write Write) bool {
	switch watermark := f.getWatermark(); {
	case f.isDown[write.Producer%4]:
		return false
	case write.Timestamp < watermark-lateness || write.Timestamp > f.clock+f.clockError+lateness:
		f.refusedIDs[write.Producer] = true
		return true
	case write.Timestamp <= watermark:
		f.lateCount++
	}
	f.savedCount++
	f.recordSavedWrite(write)
	f.trackers[write.Producer%4].Observe(f.getNow(), []Write{write})
	return true
}

func (f *fleet) runRound() {
	request := f.machine.NewRequest(f.getNow(), f.clock+f.clockError)
	f.progress = Progress{}
	for i := range f.trackers {
		if !f.isDown[i] || f.hidesOutage {
			f.progress.Merge(f.trackers[i].Progress(request, f.getNow()))
		}
	}
	f.maxAge = max(f.maxAge, f.getAge())
	state := f.machine.Observe(Observation{
		HistoryEnd: f.historyEnd, MinWatermark: f.minWatermark, Restore: f.restore, HasLegacyReports: f.hasLegacyNodes,
		Now: f.getNow(), Clock: request.Clock, Progress: f.progress, Refusals: f.refusals.Summarize(request, f.getNow()), Serving: f.hidesOutage || f.isDown == [4]bool{},
	})
	if state.Watermark < request.Watermark || state.Watermark > request.Clock || state.Watermark%paneWidth != 0 {
		panic("the watermark decreased, passed the clock or left the pane grid")
	}
	f.checkHoldEnds()
	if state.Watermark != request.Watermark {
		f.closeDelays = append(f.closeDelays, f.getAge())
	}
	if state.Watermark != request.Watermark || f.clock%(2*second) == 0 {
		request.Watermark = state.Watermark
		for i := range f.trackers {
			if !f.isDown[i] {
				f.trackers[i].ApplyBarrier(uint64(f.clock), request)
			}
		}
	}
}
