package coordinator

import (
	"maps"
	"slices"
	"time"

	"panedb/internal/replica"
	"panedb/internal/syncutil"
)

const usageInterval = 5 * time.Second

// usage is the last measurement of the node's partition replicas.
type usage struct {
	groups    map[replica.GroupID]groupUsage
	diskBytes int64
	// sizeCutoff is the retention cutoff that meets Config.RetentionBytes, or 0 if it is met.
	sizeCutoff int64
}

type groupUsage struct{ series, diskBytes int64 }

func (s *Service) runUsageMeter() {
	for isRunning := true; isRunning; isRunning = syncutil.Sleep(s.ctx, usageInterval) {
		measured := usage{groups: map[replica.GroupID]groupUsage{}}
		for _, status := range s.host.Statuses() {
			if status.Group != replica.MetadataGroup {
				series, diskBytes := s.config.Partitions.Usage(status.Group.Partition())
				measured.groups[status.Group] = groupUsage{series: series, diskBytes: diskBytes}
				measured.diskBytes += diskBytes
			}
		}
		if limit := s.config.RetentionBytes; limit > 0 && measured.diskBytes > limit {
			measured.sizeCutoff = s.computeSizeCutoff(measured, float64(limit)/float64(measured.diskBytes))
		}
		s.usage.set(measured)
	}
}

// computeSizeCutoff asks each replica which cutoff shrinks it to fraction of its size, and returns
// the median by bytes. The maximum would let one small replica, whose single file holds all its
// history, delete the whole cluster's.
func (s *Service) computeSizeCutoff(measured usage, fraction float64) int64 {
	bytesByCutoff := map[int64]int64{}
	for group, size := range measured.groups {
		cutoff := s.config.Partitions.CutoffForSize(group.Partition(), int64(float64(size.diskBytes)*fraction))
		bytesByCutoff[max(cutoff, 0)] += size.diskBytes
	}
	remainingBytes := measured.diskBytes / 2
	for _, cutoff := range slices.Sorted(maps.Keys(bytesByCutoff)) {
		if remainingBytes -= bytesByCutoff[cutoff]; remainingBytes < 0 {
			return cutoff
		}
	}
	return 0
}
