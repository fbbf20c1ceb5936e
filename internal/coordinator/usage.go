package coordinator

import (
	"maps"
	"runtime"
	"slices"
	"time"

	"golang.org/x/sys/unix"

	"panedb/internal/coordinator/epoch"
	"panedb/internal/disk"
	"panedb/internal/replica"
	"panedb/internal/syncutil"
)

const usageInterval = 5 * time.Second

// usage is the last measurement of the node's partition replicas.
type usage struct {
	groups                  map[replica.GroupID]groupUsage
	diskBytes, freeBytes    int64
	requestRate, cpuPercent int64
	// sizeCutoff is the retention cutoff that meets Config.RetentionBytes, or 0 if it is met.
	sizeCutoff int64
}

type groupUsage struct{ series, diskBytes int64 }

// CountClientRequest notes a write or a query from a client. A large cluster moves partitions
// off the nodes that receive many.
func (s *Service) CountClientRequest() { s.requestCount.Add(1) }

func (s *Service) runUsageMeter() {
	previousCPUTime := getCPUTime()
	for isRunning := true; isRunning; isRunning = syncutil.Sleep(s.ctx, usageInterval) {
		measured, cpuTime := s.measureUsage(s.host.Statuses()), getCPUTime()
		measured.cpuPercent = min(int64(100*(cpuTime-previousCPUTime)/usageInterval)/coreCount, 100)
		previousCPUTime = cpuTime
		s.usage.set(measured)
	}
}

// coreCount is read before the node raises GOMAXPROCS above it.
var coreCount = int64(runtime.GOMAXPROCS(0))

func getCPUTime() time.Duration {
	var process unix.Rusage
	_ = unix.Getrusage(unix.RUSAGE_SELF, &process) // It fails only for invalid arguments.
	return time.Duration(process.Utime.Nano() + process.Stime.Nano())
}

// measureUsage leaves out of usage.groups the replicas that have not caught up.
func (s *Service) measureUsage(statuses []replica.Status) usage {
	measured := usage{groups: map[replica.GroupID]groupUsage{}, freeBytes: epoch.UnknownSize, requestRate: s.requestCount.Swap(0) / int64(usageInterval/time.Second)}
	for _, status := range statuses {
		if status.Group == replica.MetadataGroup {
			continue
		}
		series, diskBytes := s.config.Partitions.Usage(status.Group.Partition())
		measured.diskBytes += diskBytes
		measured.groups[status.Group] = groupUsage{series: series, diskBytes: diskBytes}
	}
	if limit := s.config.RetentionBytes; limit > 0 && measured.diskBytes > limit {
		measured.sizeCutoff = s.computeSizeCutoff(measured, float64(limit)/float64(measured.diskBytes))
	}
	for _, status := range statuses {
		if !status.CaughtUp {
			delete(measured.groups, status.Group)
		}
	}
	if freeBytes, err := disk.GetFreeBytes(s.config.Directory); err == nil {
		measured.freeBytes = freeBytes
	}
	return measured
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
		remainingBytes -= bytesByCutoff[cutoff]
		if remainingBytes < 0 {
			return cutoff
		}
	}
	return 0
}
