package coordinator

import (
	"context"
	"errors"
	"runtime"
	"time"

	"golang.org/x/sys/unix"

	"panedb/internal/coordinator/diskspace"
	"panedb/internal/coordinator/epoch"
	"panedb/internal/disk"
	"panedb/internal/replica"
	"panedb/internal/syncutil"
	"panedb/internal/topology"
)

const usageInterval = 5 * time.Second

// usage is the last measurement of the node's partition replicas.
type usage struct {
	groups                  map[replica.GroupID]groupUsage
	diskBytes, freeBytes    int64
	requestRate, cpuPercent int64
	// sizeCutoff is that of epoch.Report.
	sizeCutoff int64
	// startedAt is the start of the measurement.
	startedAt time.Time
}

type groupUsage struct{ series, diskBytes int64 }

// CountClientRequest notes a write or a query from a client. A large cluster moves partitions
// off the nodes that receive many.
func (s *Service) CountClientRequest() { s.requestCount.Add(1) }

// MeasureSizeCutoff returns the time before which --retention-size makes samples expire, at the node's size after the call, or 0.
func (s *Service) MeasureSizeCutoff(ctx context.Context) (int64, error) {
	if s.config.RetentionBytes == 0 {
		return 0, nil
	}
	calledAt := time.Now()
	measured, err := s.usage.WaitUntil(ctx, func(measured usage) bool { return measured.startedAt.After(calledAt) })
	if err != nil || measured.sizeCutoff <= epoch.NearSizeLimit {
		return 0, err
	}
	published, err := s.ReadEpoch(ctx)
	return epoch.LimitSizeCutoff(measured.sizeCutoff, published.Watermark, published.GetLateness()), err
}

func (s *Service) runUsageMeter() {
	space := newSpaceManager(s.config, s.identity.Node)
	previousCPUTime := getCPUTime()
	for isRunning := true; isRunning; isRunning = syncutil.Sleep(s.ctx, usageInterval) {
		measured, cpuTime := s.measureUsage(s.host.Statuses(), space), getCPUTime()
		measured.cpuPercent = min(int64(100*(cpuTime-previousCPUTime)/usageInterval)/coreCount, 100)
		previousCPUTime = cpuTime
		s.usage.Set(measured)
		isWriteFailing := errors.Is(s.host.CheckStorage(), replica.ErrStorageFailed)
		s.host.SetLowOnSpace(space.MaintainReserve(diskspace.Usage{DiskBytes: measured.diskBytes, FreeBytes: measured.freeBytes}, isWriteFailing))
	}
}

func newSpaceManager(config Config, node topology.NodeID) *diskspace.Manager {
	return diskspace.NewManager(diskspace.Config{
		Directory: config.Directory, Node: node, RetentionBytes: config.RetentionBytes, EpochRetention: config.EpochRetention,
		CutoffForSize: config.Partitions.CutoffForSize, Logger: config.Logger,
	})
}

// coreCount is read before the node raises GOMAXPROCS above it.
var coreCount = int64(runtime.GOMAXPROCS(0))

func getCPUTime() time.Duration {
	var process unix.Rusage
	_ = unix.Getrusage(unix.RUSAGE_SELF, &process) // It fails only for invalid arguments.
	return time.Duration(process.Utime.Nano() + process.Stime.Nano())
}

// measureUsage leaves out of usage.groups the replicas that have not caught up.
func (s *Service) measureUsage(statuses []replica.Status, space *diskspace.Manager) usage {
	measured := usage{startedAt: time.Now(), groups: map[replica.GroupID]groupUsage{}, freeBytes: epoch.UnknownSize, requestRate: s.requestCount.Swap(0) / int64(usageInterval/time.Second)}
	replicaBytes := map[replica.GroupID]int64{}
	for _, status := range statuses {
		if status.Group == replica.MetadataGroup {
			continue
		}
		series, diskBytes := s.config.Partitions.Usage(status.Group.Partition())
		measured.diskBytes += diskBytes
		measured.groups[status.Group], replicaBytes[status.Group] = groupUsage{series: series, diskBytes: diskBytes}, diskBytes
	}
	for _, status := range statuses {
		if !status.CaughtUp {
			delete(measured.groups, status.Group)
		}
	}
	catalog := s.getCatalog()
	if version := s.announcedVersion.Get(); version == 0 || catalog.Version < version {
		catalog = nil
	}
	measured.sizeCutoff = space.ComputeSizeCutoff(catalog, replicaBytes, len(measured.groups) == len(replicaBytes))
	if freeBytes, err := disk.GetFreeBytes(s.config.Directory); err == nil {
		measured.freeBytes = freeBytes
	}
	return measured
}
