package epoch

import (
	"slices"

	"panedb/internal/topology"
)

const (
	// shedInterval, in milliseconds, separates two changes of a shed level. It spans two pane closes.
	shedInterval = 30_000
	// A node sheds leaders above minShedCPUPercent and shedCPUFactor times the median of its role, and
	// summaries only above saturatedCPUPercent. It takes work back below the median or idleCPUPercent.
	minShedCPUPercent = 30
	idleCPUPercent    = 15
	shedCPUFactor     = 1.3
	// A cluster of up to maxSaturatedMembers is saturated if, without one node, the others would exceed saturatedCPUPercent.
	maxSaturatedMembers = 10
	saturatedCPUPercent = 66
)

// adjustShedLevels samples the members' CPU use and, once per shedInterval, returns the levels that
// change. It compares measured use, so it covers slow machines and expensive summaries alike.
func (d *Driver) adjustShedLevels(now int64) map[topology.NodeID]topology.ShedLevel {
	var measured []*member
	for _, member := range d.memberList {
		if member.hasRecentReport(now) && len(member.report.UnreadyGroups) == 0 {
			member.cpuPercentSum += member.report.CPUPercent
			member.cpuSampleCount++
			measured = append(measured, member)
		}
	}
	if now < max(d.shedAdjustedAt, d.startedAt)+shedInterval {
		return nil
	}
	d.shedAdjustedAt = now
	percentsByRole := map[topology.Role][]int64{}
	for _, member := range measured {
		percentsByRole[member.role] = append(percentsByRole[member.role], member.cpuPercentSum/member.cpuSampleCount)
	}
	for _, percents := range percentsByRole {
		slices.Sort(percents)
	}
	changes := map[topology.NodeID]topology.ShedLevel{}
	for _, member := range measured {
		percents, level := percentsByRole[member.role], d.catalog.Nodes[member.id].ShedLevel
		if next := chooseShedLevel(level, member.cpuPercentSum/member.cpuSampleCount, percents[(len(percents)-1)/2]); next != level {
			changes[member.id] = next
		}
		member.cpuPercentSum, member.cpuSampleCount = 0, 0
	}
	return changes
}

func chooseShedLevel(level topology.ShedLevel, cpuPercent, medianPercent int64) topology.ShedLevel {
	isOverused := cpuPercent > minShedCPUPercent && float64(cpuPercent) > shedCPUFactor*float64(medianPercent)
	switch {
	case isOverused && (level+1 < topology.MaxShedLevel || cpuPercent > saturatedCPUPercent):
		return min(level+1, topology.MaxShedLevel)
	case cpuPercent <= max(medianPercent, idleCPUPercent):
		return max(level-1, 0)
	}
	return level
}

// observeCPU detects a small cluster whose other nodes could not take over the work of one. Its
// slow nodes are merely the busiest, and moving their leaderships would overload the rest.
func (d *Driver) observeCPU(now int64) {
	var totalPercent, nodeCount int64
	for _, member := range d.memberList {
		if member.hasRecentReport(now) {
			totalPercent += member.report.CPUPercent
			nodeCount++
		}
	}
	if nodeCount > 1 && len(d.memberList) <= maxSaturatedMembers && totalPercent > saturatedCPUPercent*(nodeCount-1) {
		d.saturatedUntil = now + busyTime
	}
}
