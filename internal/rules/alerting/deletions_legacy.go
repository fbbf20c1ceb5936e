package alerting

import "panedb/internal/topology"

// keepStepsBeforeDeletion precedes the patches of read. Before topology.ClusterVersion3, nothing says which series a
// deletion has removed. So all confirmed steps of the rule become final, as every step was in release 0.4.0.
func (a *application) keepStepsBeforeDeletion(read *segmentRead) {
	state, isLegacy := a.state, a.Config.Cluster.Map().ClusterVersion < topology.ClusterVersion3
	if read.rows.MayFollowDeletion && (isLegacy || read.hasLegacyEpoch) {
		progress := state.progress
		if read.epoch.Number == 0 { // The saved state does not say which steps were awaited.
			progress = a.tracker.Update(read.overdue.Inputs, a.moment, progress).GetProgress()
		}
		state.mutex.Lock()
		state.timeline.FinalizeConfirmedSteps(progress.AwaitedAfter)
		state.mutex.Unlock()
	}
	read.hasLegacyEpoch = isLegacy
}
