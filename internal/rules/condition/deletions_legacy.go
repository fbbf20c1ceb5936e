package condition

import (
	"slices"

	"panedb/internal/operator/inputs"
	"panedb/internal/topology"
)

// Before topology.ClusterVersion3 no deletion is logged, so one shows only as a change of all series of a metric.

// mayFollowDeletion is Update.MayFollowDeletion. A node of release 7a90b46 reports the unsettled times as changed at every epoch.
func (c *preparedCondition) mayFollowDeletion(since topology.Epoch, changes map[changeKey]metricChanges) bool {
	return slices.ContainsFunc(c.selectors, func(member selector) bool {
		all := changes[changeKey{since, member.metricName}].all
		return !all.IsEmpty() && all != inputs.GetUnlistedRange(since, 0)
	})
}
