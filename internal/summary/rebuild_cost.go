package summary

import (
	"context"
	"math/rand/v2"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"panedb/internal/matrix"
	"panedb/internal/operator"
	"panedb/internal/syncutil"
	"panedb/internal/topology"
)

// costLevel is the predicted CPU time of a rebuild.
type costLevel uint8

const (
	// costCheap is admitted in classCheap, so that it does not starve behind larger ones.
	costCheap costLevel = iota
	costModerate
	// costExpensive waits for a planned summary instead of rebuilding.
	costExpensive
)

const (
	cheapRebuildCPU   = 50 * time.Millisecond
	cheapRebuildBytes = 1 << 20
	// expensiveRebuildTime, on every processor of the cluster, makes a rebuild expensive.
	expensiveRebuildTime = 50 * time.Millisecond

	// The model of the CPU time per series. Only its order of magnitude matters.
	seriesCPU, stepCPU, sampleCPU = 200 * time.Nanosecond, 4 * time.Nanosecond, 2 * time.Nanosecond
	assumedScrapeInterval         = 15_000

	// costLifetime is the age at which a need's series are counted again.
	costLifetime = 10 * time.Minute
	// A count reads the indexes of countedPartitionCount local replicas.
	countedPartitionCount = 4
)

// rebuildCost is what this node knows about the cost of rebuilding one need.
type rebuildCost struct{ estimate atomic.Pointer[costEstimate] }

type costEstimate struct {
	// seriesCount is counted in the index or, after a rebuild, is the count that explains its CPU time.
	seriesCount   float64
	hasLargeTable bool
	createdAt     time.Time
}

func modelSeriesCPU(steps matrix.Steps, ages sampleAges) float64 {
	sampleCount := float64(steps.End()-steps.Start+ages.maxAge-ages.minAge) / assumedScrapeInterval
	return float64(seriesCPU) + float64(stepCPU)*float64(steps.Count) + float64(sampleCPU)*sampleCount
}

func (c *rebuildCost) recordResult(rebuilt gap, result operator.Result) {
	c.estimate.Store(&costEstimate{
		seriesCount:   float64(result.CPU) / modelSeriesCPU(rebuilt.steps, rebuilt.need.ages),
		hasLargeTable: result.Table.Bytes() > cheapRebuildBytes, createdAt: time.Now(),
	})
}

// predictCost judges a gap by the last rebuild of its need, or else by its number of
// series. The duration of a rebuild would not do: on a saturated cluster all are slow.
func (s *Service) predictCost(ctx context.Context, cluster *topology.Map, epoch topology.Epoch, missing gap) costLevel {
	estimate := missing.need.rebuildCost.estimate.Load()
	if missing.need.partitions == nil && (estimate == nil || time.Since(estimate.createdAt) > costLifetime) {
		seriesCount, isCounted := s.countSeries(ctx, cluster, epoch, missing)
		if !isCounted {
			return costModerate
		}
		estimate = &costEstimate{seriesCount: seriesCount, createdAt: time.Now()}
		missing.need.rebuildCost.estimate.Store(estimate)
		s.usage.recordSeriesCount(missing, int(seriesCount))
	}
	if estimate == nil {
		return costCheap
	}
	switch cpu := estimate.seriesCount * modelSeriesCPU(missing.steps, missing.need.ages); {
	case cpu > getExpensiveCPU(cluster):
		return costExpensive
	case cpu > float64(cheapRebuildCPU) || estimate.hasLargeTable:
		return costModerate
	}
	return costCheap
}

// getExpensiveCPU returns the CPU time, in nanoseconds, above which a rebuild is expensive.
func getExpensiveCPU(cluster *topology.Map) float64 {
	const minProcessorCount = 4
	return float64(expensiveRebuildTime) * float64(max(runtime.GOMAXPROCS(0)*len(cluster.Nodes), minProcessorCount))
}

// countSeries extrapolates the series of a gap from a few of this node's replicas.
func (s *Service) countSeries(ctx context.Context, cluster *topology.Map, epoch topology.Epoch, missing gap) (count float64, isCounted bool) {
	// With an ended context, OpenReader skips a replica that lacks the epoch instead of waiting.
	ctx, cancel := context.WithCancel(ctx)
	cancel()
	selectors, ages, local := missing.need.summary.Selectors(), missing.need.ages, s.config.View.LocalNode()
	partitionCount := 0
	for id := 0; id < len(cluster.Partitions) && partitionCount < countedPartitionCount; id++ {
		if !cluster.HasReplica(topology.PartitionID(id), local) {
			continue
		}
		reader, err := s.config.Partitions.OpenReader(ctx, topology.PartitionID(id), epoch)
		if err != nil {
			continue
		}
		for _, selector := range selectors {
			count += float64(len(reader.Select(selector.LabelMatchers, missing.steps.Start-ages.maxAge, missing.steps.End()-ages.minAge)))
		}
		reader.Close()
		partitionCount++
	}
	return count * float64(len(cluster.Partitions)) / float64(max(partitionCount, 1)), partitionCount > 0
}

const (
	// An expensive rebuild starts while fewer than maxExpensiveRebuilds others run that are
	// younger than expensiveRebuildAge. Older ones do not count, so that none blocks the rest for minutes.
	maxExpensiveRebuilds = 2
	expensiveRebuildAge  = 10 * time.Second
	// A waiter checks again after a random time of up to gatePollInterval per node.
	gatePollInterval    = 10 * time.Millisecond
	maxGatePollInterval = time.Second
)

// expensiveGate limits the expensive rebuilds of the whole cluster, so that those that
// start also finish. It needs no messages: each of them reads every node, so every
// node sees them all. Random polling keeps the nodes from starting theirs at once.
type expensiveGate struct {
	// turn has one slot, for the waiter that polls.
	turn         orderedSemaphore
	runningCount atomic.Int32
}

// addRebuild counts a rebuild until the caller calls release.
func (g *expensiveGate) addRebuild() (release func()) {
	g.runningCount.Add(1)
	remove := sync.OnceFunc(func() { g.runningCount.Add(-1) })
	timer := time.AfterFunc(expensiveRebuildAge, remove)
	return func() {
		timer.Stop()
		remove()
	}
}

// wait is addRebuild once there is room. The newest waiter goes first.
func (g *expensiveGate) wait(ctx context.Context, nodeCount int) (release func(), err error) {
	if err := g.turn.acquire(ctx, newestFirst); err != nil {
		return nil, err
	}
	defer g.turn.release()
	for g.runningCount.Load() >= maxExpensiveRebuilds {
		if !syncutil.Sleep(ctx, rand.N(min(gatePollInterval*time.Duration(max(nodeCount, 1)), maxGatePollInterval))) {
			return nil, ctx.Err()
		}
	}
	return g.addRebuild(), nil
}
