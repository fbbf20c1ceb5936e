package alerting

import (
	"errors"
	"math"

	"panedb/internal/rules/ruleeval"
)

// A step that reads a part of a backup has no meaningful result. Its alerts wait, but no wait holds a step that settles, or
// the recomputation of a confirmed one. Those steps count as failed, and are read again if the restore ends before they settle.

var errBackupIncomplete = errors.New("the step reads a backup that is being restored")

// observeRestores sets the restores of moment for the evaluator's epoch.
func (e *evaluator) observeRestores() {
	moment := &e.moment
	moment.SettledTime = e.published.GetSettledTime()
	var running map[int64]ruleeval.RunningRestore
	if e.listRestores != nil {
		running = e.listRestores()
	}
	if len(running) > 0 {
		for id := range running {
			if _, isKnown := moment.Restores[id]; !isKnown {
				moment.RestoresSince = e.published.Watermark
			}
		}
		for id, restore := range moment.Restores {
			if _, isRunning := running[id]; !isRunning {
				running[id] = restore
			}
		}
		e.restoredEpoch, moment.Restores = math.MaxUint64, running
	} else if e.restoredEpoch == math.MaxUint64 {
		e.restoredEpoch = e.published.Number + 2 // The next epoch may have been opened before the restore's last write.
	} else if e.published.Number >= e.restoredEpoch {
		moment.Restores = nil
	}
}

// failRestoredSteps fails the steps that can read a backup that is being restored, through the later of two times. It requires the mutex.
func (r *alertRule) failRestoredSteps(settledTime, restoresSince int64) {
	for _, next := range r.segments {
		steps := next.listSteps(r.timeline.GetSettledTime(), min(max(settledTime, restoresSince), next.readThrough, next.inputs.GetLastRestoredStep()))
		if steps.Count == 0 {
			continue
		}
		if r.timeline.ResetSteps(steps.Start, steps.End(), errBackupIncomplete); steps.End() > settledTime {
			next.epoch.Number = 0 // The next batch reads them again, even if no sample has changed.
		}
	}
}
