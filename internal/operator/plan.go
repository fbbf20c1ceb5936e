package operator

import (
	"cmp"
	"math"
	"slices"
	"time"

	"panedb/internal/matrix"
	"panedb/internal/store/runs"
)

// partitionPlan is the series of one family in one partition, and then their units.
type partitionPlan struct {
	family         *family
	partitionIndex int
	// ids holds the selected series until they are split into units. A cached family has none.
	ids   runs.List
	units []unit
}

// selectSeries returns a plan for every family in every partition that it reads.
func (c *call) selectSeries() ([]partitionPlan, error) {
	var plans []partitionPlan
	for _, f := range c.families {
		f.sortJobs()
		if f.mode == recurringMode {
			f.state = c.cache.acquireState(f.stateKey, f.program)
		}
		for i := range c.partitions {
			if f.readsPartition(c.partitions[i].ID) && (f.mode != correctionMode || c.changes[i].affects(f.program.bases)) {
				plans = append(plans, partitionPlan{family: f, partitionIndex: i})
			}
		}
	}
	return plans, c.task.Run(c.ctx, len(plans), func(index int) {
		plan := &plans[index]
		switch f, partition := plan.family, &c.partitions[plan.partitionIndex]; {
		case f.mode == correctionMode:
			plan.units = c.planCorrections(f, plan.partitionIndex)
		case f.state != nil:
			plan.units = c.planCachedShards(f, partition)
		default:
			plan.ids = f.program.bases.selectSeries(partition.Reader, f.ages.getSampleRange(f.allSteps))
			f.sharedWork.addSelection(len(f.program.bases.bases), plan.ids.Count(), selectionWeight)
		}
	})
}

func (c *call) planCachedShards(f *family, partition *Partition) []unit {
	cached := f.state.getLayout(partition.ID)
	cached.mutex.Lock()
	defer cached.mutex.Unlock()
	var oldBytes int64
	if cached.selections != nil {
		oldBytes = cached.measureBytes()
	}
	addedCount := cached.updateShards(partition.Reader, f.program.bases, f.newSharder(1), f.ages.getSampleRange(f.allSteps))
	c.cache.checkReader(partition.Reader)
	f.sharedWork.addSelection(len(f.program.bases.bases), len(cached.members), cachedRunWeight)
	f.sharedWork.addSelection(0, addedCount, f.jobs[0].shardKey.getWeight())
	c.cache.account.Add(cached.measureBytes() - oldBytes)
	return f.newUnits(partition, cached.shards, cached.recordStep(min(f.allSteps.End(), partition.Reader.Epoch().Watermark)))
}

func (f *family) newUnits(partition *Partition, shards []*shard, isRepeated bool) []unit {
	units := make([]unit, len(shards))
	for i, shard := range shards {
		units[i] = unit{family: f, partition: partition, shard: shard, steps: f.allSteps, isRepeated: isRepeated}
	}
	return units
}

// estimateCost predicts the CPU time of plans.
func (c *call) estimateCost(plans []partitionPlan) (total time.Duration) {
	stored := timeRange{math.MaxInt64, math.MaxInt64}
	for _, partition := range c.partitions {
		stored.minTime = min(stored.minTime, partition.Reader.GetOldestTime())
	}
	for _, plan := range plans {
		plan.family.seriesCount += plan.ids.Count()
		for _, u := range plan.units {
			plan.family.seriesCount += len(u.shard.ids)
		}
	}
	for _, f := range c.families {
		total += f.predictCost(f.allSteps, f.seriesCount, stored)
	}
	return total
}

// predictCost counts the most expensive job of f in full, and the points of the
// others, which share its scans.
func (f *family) predictCost(steps matrix.Steps, seriesCount int, stored timeRange) time.Duration {
	largest := slices.MaxFunc(f.jobs, func(a, b *job) int { return cmp.Compare(a.scanWeight, b.scanWeight) })
	counter := largest.predictWork(steps, seriesCount, f.state != nil, stored)
	counter.addPoints((len(f.jobs)-1)*seriesCount*steps.Count, 1)
	return counter.toCounts().GetCost()
}

// listUnits splits the selected series into shards, and returns the units of all plans.
func (c *call) listUnits(plans []partitionPlan) (units []unit, err error) {
	var unsplit []*partitionPlan
	for i := range plans {
		if len(plans[i].ids) > 0 {
			unsplit = append(unsplit, &plans[i])
		}
	}
	err = c.task.Run(c.ctx, len(unsplit), func(index int) {
		plan := unsplit[index]
		f, partition := plan.family, &c.partitions[plan.partitionIndex]
		plan.units = f.newUnits(partition, f.newSharder(f.allSteps.Count).splitSeries(partition.Reader, plan.ids.Expand()), false)
	})
	for _, plan := range plans {
		units = append(units, plan.units...)
	}
	return units, err
}
