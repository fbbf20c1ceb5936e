package coordinator

import (
	"math"
	"time"

	"panedb/internal/coordinator/epoch"
	"panedb/internal/coordinator/metadata"
	"panedb/internal/topology"
)

const (
	// surplusReplicaTimeout is how long replicas that a node has gained do not count toward
	// Config.RetentionBytes. It allows for a node to be replaced, and for replicas to move back.
	surplusReplicaTimeout = time.Hour
	// nearSizeLimitPercent of the limit leaves a node no room for older samples. The expiry of whole
	// blocks alone frees up to a quarter of the limit.
	nearSizeLimitPercent = 70
	// Expiry aims 1/sizeMarginDivisor below the limit, because the bytes that a cutoff frees are an estimate.
	sizeMarginDivisor = 20
)

// sizeLimiter derives a node's epoch.Report.SizeCutoff. Expiry cannot be undone, so the limit is
// raised in proportion to the replicas that the node holds in place of another member.
type sizeLimiter struct {
	// baseReplicaCount is the node's lowest own replica count since baseObservedAt.
	baseReplicaCount float64
	baseObservedAt   time.Time
}

// scaleLimit returns the limit for the replicas that catalog assigns to self.
func (l *sizeLimiter) scaleLimit(limit int64, catalog *metadata.Catalog, self topology.NodeID, now time.Time) int64 {
	replicaCounts, totalCount := map[topology.NodeID]int{}, 0
	for _, group := range catalog.Groups[1:] {
		totalCount += len(group.Desired)
		for _, id := range group.Desired {
			replicaCounts[id]++
		}
	}
	// A node that has just started does not know whether a member was missing before.
	isMemberMissing, holderCount := l.baseObservedAt.IsZero(), 0
	for _, node := range catalog.Nodes {
		if node.State != metadata.Lost && (replicaCounts[node.ID] > 0 || !node.Role.IsDedicated()) {
			isMemberMissing, holderCount = isMemberMissing || !node.Alive, holderCount+1
		}
	}
	ownCount := float64(replicaCounts[self])
	if isMemberMissing {
		ownCount = min(ownCount, float64(totalCount)/float64(max(holderCount, 1)))
	}
	if ownCount <= l.baseReplicaCount || now.Sub(l.baseObservedAt) > surplusReplicaTimeout {
		l.baseReplicaCount, l.baseObservedAt = ownCount, now
	}
	// A replica that is moving away is on disk until the move ends.
	heldCount := 0
	for _, group := range catalog.Groups[1:] {
		if group.HasMember(self) {
			heldCount++
		}
	}
	return int64(min(float64(limit)*max(float64(heldCount)/max(l.baseReplicaCount, 1), 1), math.MaxInt64/100))
}

// computeSizeCutoff returns the SizeCutoff of a node whose files have diskBytes. isComplete is
// false while a replica may lack files.
func (s *Service) computeSizeCutoff(limiter *sizeLimiter, diskBytes int64, isComplete bool) int64 {
	if s.config.RetentionBytes == 0 {
		return 0
	}
	limit := limiter.scaleLimit(s.config.RetentionBytes, s.getCatalog(), s.identity.Node, time.Now())
	switch {
	case diskBytes > limit:
		return max(s.config.Partitions.CutoffForSize(limit-limit/sizeMarginDivisor), epoch.NearSizeLimit)
	case diskBytes > s.config.RetentionBytes/100*nearSizeLimitPercent || !isComplete:
		return epoch.NearSizeLimit
	}
	return 0
}
