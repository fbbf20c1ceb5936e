package epoch

import (
	"panedb/internal/coordinator/metadata"
	"panedb/internal/topology"
)

// A member's downtime is committed with each epoch, so that Config.ReplaceAfter spans terms. It is a duration,
// not a time: while there is no coordinator, as when all nodes are stopped, it must not grow.

func (d *Driver) measureDowntimes(now int64) metadata.Downtimes {
	if d.catalog.GetClusterVersion() < topology.ClusterVersion3 {
		return nil
	}
	downtimes := metadata.Downtimes{}
	for _, member := range d.memberList {
		if member.isDead(now) {
			downtimes[member.id] = member.getSilence(now)
		}
	}
	return downtimes
}

func (d *Driver) restoreDowntimes(downtimes metadata.Downtimes, now int64) {
	for id, downtime := range downtimes {
		if member := d.members[id]; member != nil && member.isDead(now) {
			member.unansweredSince = now - downtime
		}
	}
}
