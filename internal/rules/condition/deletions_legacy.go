package condition

import (
	"slices"

	"panedb/internal/operator/inputs"
	"panedb/internal/topology"
)

// Before topology.ClusterVersion3 no deletion is logged, so one shows only as a change of all series of a metric.

// followsLegacyState reports the first read after a saved state that has no epoch. Any earlier deletion can be newer than that state.
func (r *Reader) followsLegacyState(request *Request) bool {
	return request.HeldEpoch.Number == 0 && request.HeldCount == 0 && r.environment.Config.Cluster.Map().ClusterVersion < topology.ClusterVersion3
}

// mayFollowDeletion is Update.MayFollowDeletion. A node of release 0.4.0 reports the unsettled times as changed at every epoch.
func (c *preparedCondition) mayFollowDeletion(since topology.Epoch, changes map[changeKey]metricChanges) bool {
	return slices.ContainsFunc(c.selectors, func(member selector) bool {
		all := changes[changeKey{since, member.metricName}].all
		return !all.IsEmpty() && all != inputs.GetUnlistedRange(since, 0)
	})
}
