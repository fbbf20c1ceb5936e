package ingest

import (
	"sync"
	"time"

	"panedb/internal/topology"
)

const (
	// correctionTarget is the time for which the corrections of one epoch should
	// occupy all evaluation workers of a node. A longer one admits a burst sooner
	// and slows queries meanwhile; journal/late-samples.md has the figures.
	correctionTarget = 300 * time.Millisecond
	// initialLateSamplesPerWorker is the limit of an epoch that follows few late samples.
	// It takes correctionTarget at 15 µs per sample, twice the cost in a Moraine burst.
	initialLateSamplesPerWorker = 20_000
	// liveLimitFactor is the multiple of the limit that the mixed and the recent
	// samples each have. Their senders' on-time samples would queue behind them.
	liveLimitFactor = 4
	// pacingPeriod, the usual time between epochs, is the time over which the limit of
	// old samples is spread. Accepting them all at once would fill every core with writes.
	pacingPeriod = 2 * time.Second
	// The limit stays within these factors below and above the initial one.
	maxLimitReduction = 32
	maxLimitIncrease  = 16
	// maxLimitGrowth bounds the limit by a multiple of the samples whose cost is known.
	maxLimitGrowth = 3
	// recentLateness is the greatest lateness of a recent sample. Those are mostly
	// reordered scrapes of live senders, and change only a few cells.
	recentLateness = topology.PaneWidth
)

// CorrectionLoad is the state of the corrections that late samples cause.
type CorrectionLoad struct {
	// BusyTime is the time that this node has spent on them since it started,
	// divided by its number of evaluation workers.
	BusyTime time.Duration
	// IsBehind reports that they have recently delayed an epoch on some node.
	IsBehind bool
}

// lateBudget limits the late samples that the leaders on a node accept in each
// epoch, to as many as it can correct within correctionTarget.
//
// The samples accepted after barrier n are corrected after barrier n+1, so their
// cost is known at barrier n+2.
type lateBudget struct {
	readLoad     func() CorrectionLoad
	initialLimit int
	now          func() time.Time

	mutex sync.Mutex
	// epoch is the newest barrier that a late sample has followed, and load was read then.
	epoch uint64
	load  CorrectionLoad
	limit int
	// accepted counts the samples after that barrier. Each class has a limit of
	// its own, so that a burst of old ones delays no live sender.
	accepted lateCounts
	// previousCount is their sum in the epoch before.
	previousCount int
	// pacedUntil is when the old samples so far are due, at one limit per pacingPeriod.
	pacedUntil time.Time
}

func newLateBudget(readLoad func() CorrectionLoad, workerCount int) *lateBudget {
	limit := initialLateSamplesPerWorker * workerCount
	return &lateBudget{readLoad: readLoad, initialLimit: limit, now: time.Now, limit: limit}
}

// lateCounts are numbers of late samples by class. The mixed ones, of any age, are
// in a write that has on-time samples too.
type lateCounts struct{ mixed, recent, old int }

// getOldThrough returns the newest timestamp of a sample that is late and not recent.
func getOldThrough(watermark int64) int64 { return watermark - recentLateness - 1 }

// countLateSamples leaves out the samples that are too late to change an answer.
func countLateSamples(timestamps []int64, watermark int64) (counts lateCounts) {
	for _, timestamp := range timestamps {
		switch {
		case timestamp > watermark || timestamp < watermark-topology.MaxLateness:
		case timestamp > getOldThrough(watermark):
			counts.recent++
		default:
			counts.old++
		}
	}
	return counts
}

// checkSamples reports whether the epoch after barrier has room for a write. If not,
// the samples at or before deferredThrough must wait. The last write of an epoch
// may exceed the limit, so that one of any size makes progress.
func (b *lateBudget) checkSamples(counts lateCounts, barrier topology.Epoch) (deferredThrough int64, hasRoom bool) {
	if counts == (lateCounts{}) {
		return 0, true
	}
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if barrier.Number > b.epoch {
		b.startEpoch(barrier.Number)
	}
	switch liveLimit := liveLimitFactor * b.limit; {
	case counts.mixed > 0 && b.accepted.mixed >= liveLimit, counts.recent > 0 && b.accepted.recent >= liveLimit:
		return barrier.Watermark, false
	case counts.old > 0 && (b.accepted.old >= b.limit || b.load.IsBehind || b.pacedUntil.Sub(b.now()) > lateRetryInterval):
		return getOldThrough(barrier.Watermark), false
	}
	return 0, true
}

// chargeSamples records a write that has passed checkSamples and will be proposed.
func (b *lateBudget) chargeSamples(counts lateCounts) {
	if counts == (lateCounts{}) {
		return
	}
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.accepted = lateCounts{b.accepted.mixed + counts.mixed, b.accepted.recent + counts.recent, b.accepted.old + counts.old}
	if now := b.now(); b.pacedUntil.Before(now) {
		b.pacedUntil = now
	}
	b.pacedUntil = b.pacedUntil.Add(pacingPeriod * time.Duration(min(counts.old, b.limit)) / time.Duration(b.limit))
}

// startEpoch scales the limit by the time spent on corrections since the last call.
func (b *lateBudget) startEpoch(number uint64) {
	load := b.readLoad()
	busyTime := (load.BusyTime - b.load.BusyTime) / time.Duration(number-b.epoch)
	scale := min(float64(correctionTarget)/float64(max(busyTime, 1)), maxLimitGrowth)
	if load.IsBehind {
		scale = min(scale, 0.5)
	}
	// The second term returns the limit to the initial one while little of it is used.
	limit := max(int(scale*float64(b.previousCount)), min(int(scale*float64(b.limit)), b.initialLimit))
	b.limit = min(max(limit, b.initialLimit/maxLimitReduction), b.initialLimit*maxLimitIncrease)
	if b.previousCount = b.accepted.mixed + b.accepted.recent + b.accepted.old; number > b.epoch+1 {
		b.previousCount = 0
	}
	b.epoch, b.load, b.accepted = number, load, lateCounts{}
}
