package coordinator

import (
	"math"
	"os"
	"path/filepath"
	"time"

	"panedb/internal/coordinator/epoch"
	"panedb/internal/coordinator/metadata"
	"panedb/internal/disk"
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
	// sizeBaseFileName holds sizeLimiter.baseReplicaCount.
	sizeBaseFileName = "size-limit-base"
)

// sizeLimiter derives a node's epoch.Report.SizeCutoff. Expiry cannot be undone, so the limit is
// raised in proportion to the replicas that the node holds in place of another member.
type sizeLimiter struct {
	// baseReplicaCount is the node's lowest own replica count since baseObservedAt.
	baseReplicaCount float64
	baseObservedAt   time.Time
	// savedCount is the baseReplicaCount in the file at path.
	savedCount float64
	path       string
}

// loadSizeLimiter continues with the base of the previous run, if it has saved one. Its timeout starts again.
func loadSizeLimiter(directory string, now time.Time) *sizeLimiter {
	l := &sizeLimiter{path: filepath.Join(directory, sizeBaseFileName)}
	data, _ := os.ReadFile(l.path) // Without the file, scaleLimit estimates the base.
	if count, err := metadata.Decode[float64](data); err == nil {
		l.baseReplicaCount, l.savedCount, l.baseObservedAt = count, count, now
	}
	return l
}

func (l *sizeLimiter) saveBase() error {
	if l.savedCount == l.baseReplicaCount {
		return nil
	}
	err := disk.ReplaceFile(l.path, metadata.Encode(l.baseReplicaCount), disk.FileMode)
	if err == nil {
		l.savedCount = l.baseReplicaCount
	}
	return err
}

// scaleLimit returns the limit for the heldCount replicas on the disk of self, which include those that are moving.
func (l *sizeLimiter) scaleLimit(limit int64, heldCount int, catalog *metadata.Catalog, self topology.NodeID, now time.Time) int64 {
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
	return int64(min(float64(limit)*max(float64(heldCount)/max(l.baseReplicaCount, 1), 1), math.MaxInt64/100))
}

// computeSizeCutoff returns the SizeCutoff of a node whose heldCount replicas have diskBytes.
// isComplete is false while a replica may lack files.
func (s *Service) computeSizeCutoff(limiter *sizeLimiter, diskBytes int64, heldCount int, isComplete bool) int64 {
	if s.config.RetentionBytes == 0 {
		return 0
	}
	catalog := s.getCatalog()
	if version := s.announcedVersion.get(); version == 0 || catalog.Version < version {
		return epoch.NearSizeLimit // The node starts with a catalog that may be from before any move.
	}
	limit := limiter.scaleLimit(s.config.RetentionBytes, heldCount, catalog, s.identity.Node, time.Now())
	if err := limiter.saveBase(); err != nil {
		s.logger.Warn("cannot save the replica count to which --retention-size applies", "err", err)
	}
	switch {
	case diskBytes > limit:
		return max(s.config.Partitions.CutoffForSize(limit-limit/sizeMarginDivisor), epoch.NearSizeLimit)
	case diskBytes > s.config.RetentionBytes/100*nearSizeLimitPercent || !isComplete:
		return epoch.NearSizeLimit
	}
	return 0
}
