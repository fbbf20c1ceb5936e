package epoch

import (
	"slices"
	"time"

	"panedb/internal/topology"
	"panedb/internal/watermark"
)

// UnknownSize is a count of series or bytes that has not been measured.
const UnknownSize = -1

// MaxReportAge is how long a node stays in Health.Nodes after its last report.
const MaxReportAge = maxReportAge * time.Millisecond

// Health is the Driver's soft state, for status pages.
type Health struct {
	Clock int64
	// Round is the newest that has started.
	Round uint64
	// ServesEpoch is set if the published epoch is fresh enough for queries.
	ServesEpoch     bool
	SilentProducers int
	WatermarkWait   watermark.Wait
	// Nodes has the nodes that have reported recently.
	Nodes  map[topology.NodeID]NodeHealth
	Groups []GroupHealth // indexed by group ID
}

// NodeHealth is the soft state of a node.
type NodeHealth struct {
	Condition
	Slow bool
	// IsIsolated is set if the node has faulty links into several zones.
	IsIsolated bool
	ClockSkew  int64 // the node's clock minus the cluster clock
	// ReportedRound is the round that its last report answers.
	ReportedRound uint64
}

// GroupHealth is the soft state of a group.
type GroupHealth struct {
	Leader topology.NodeID
	// IsServing is set if the group commits new entries.
	IsServing bool
	// Behind lists the members that the leader does not count on.
	Behind            []topology.NodeID
	WaitingFor        []topology.NodeID
	Series, DiskBytes int64
}

// GetHealth returns a copy of the soft state.
func (d *Driver) GetHealth(now int64) Health {
	health := Health{Clock: d.getClock(now), Round: d.round, ServesEpoch: d.hasPublished && now-d.publishedOpenedAt <= MaxAge, Nodes: map[topology.NodeID]NodeHealth{}}
	for _, member := range d.memberList {
		if member.hasRecentReport(now) {
			health.Nodes[member.id] = NodeHealth{
				Condition: member.report.Condition, Slow: member.isSlow, IsIsolated: d.isolatedNodes[member.id], ClockSkew: member.clockOffset - d.clockOffset, ReportedRound: member.report.Round,
			}
		}
	}
	for index, group := range d.groups {
		described := GroupHealth{Leader: d.getLeader(index, now), Series: UnknownSize, DiskBytes: UnknownSize}
		if described.Leader != 0 {
			described.Behind, described.Series, described.DiskBytes = slices.Clone(group.behind), group.series, group.diskBytes
			described.IsServing = d.isGroupServing(index, now)
		}
		if now-group.waitingAt <= maxReportAge {
			described.WaitingFor = group.waitingFor
		}
		health.Groups = append(health.Groups, described)
	}
	health.Groups[0].IsServing, health.SilentProducers = health.ServesEpoch, d.silentCount
	health.WatermarkWait = d.machine.GetWait()
	return health
}
