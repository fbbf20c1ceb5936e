package alerting

import "panedb/internal/topology"

// keepStepsBeforeDeletion precedes the patches of read. Before topology.ClusterVersion3, nothing says which series a
// deletion has removed. So all confirmed steps of the rule become final, as every step was in release 7a90b46.
func (a *application) keepStepsBeforeDeletion(read *segmentRead) {
	state, isLegacy := a.state, a.Config.Cluster.Map().ClusterVersion < topology.ClusterVersion3
	if read.rows.MayFollowDeletion && (isLegacy || read.hasLegacyEpoch) {
		state.mutex.Lock()
		state.timeline.FinalizeConfirmedSteps(state.progress.AwaitedAfter)
		state.mutex.Unlock()
	}
	read.hasLegacyEpoch = isLegacy
}
