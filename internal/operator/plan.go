package operator

import (
	"cmp"
	"math"
	"slices"
	"time"

	"panedb/internal/matrix"
	"panedb/internal/operator/local"
	"panedb/internal/store/runs"
	"panedb/internal/work"
)

// partitionPlan is the series of one family in one partition.
type partitionPlan struct {
	family         *family
	partitionIndex int
	seriesCount    int
	// ids holds the selected series of a family with cached shards.
	ids runs.List
	// isWarm says that earlier calls have left bindings and lookaheads for them.
	isWarm bool
}

// listPlans returns a plan for each of families in every partition that it reads.
func (c *call) listPlans(families []*family) (plans []partitionPlan) {
	for _, f := range families {
		f.sortJobs()
		f.passPointCount = c.getPassPointCount(f)
		if f.mode == recurringMode {
			f.state = c.cache.acquireState(f.stateKey, f.program)
		}
		for i := range c.partitions {
			if f.readsPartition(c.partitions[i].ID) && (f.mode != correctionMode || c.changes[i].affects(f.program.bases)) {
				plans = append(plans, partitionPlan{family: f, partitionIndex: i})
			}
		}
	}
	return plans
}

// samplingStride is the number of partitions for which one search of the index stands.
const samplingStride = 8

// measurePlans sets the series counts of plans. Partitions are hashed, so for a family without
// cached shards a sample of them gives the estimate, and a refused call searches only those.
func (c *call) measurePlans(plans []partitionPlan) error {
	var chunks [][]partitionPlan
	for len(plans) > 0 {
		f, count := plans[0].family, 1
		for f.state == nil && count < min(samplingStride, len(plans)) && plans[count].family == f {
			count++
		}
		chunks, plans = append(chunks, plans[:count]), plans[count:]
	}
	return c.task.Run(c.ctx, len(chunks), func(index int) {
		c.runLabeled(chunks[index][0].family, func() { c.measureSample(chunks[index]) })
	})
}

// measureSample searches plans until one has series, so it finds a metric of a single exporter.
// The others get their known counts, or else the mean.
func (c *call) measureSample(plans []partitionPlan) {
	var seriesCount, measuredCount int
	for i := range plans {
		plan := &plans[i]
		if seriesCount > 0 && c.findSelectionSize(plan.family, &c.partitions[plan.partitionIndex]) == nil {
			plan.seriesCount = seriesCount / measuredCount
			continue
		}
		c.measurePlan(plan)
		seriesCount, measuredCount = seriesCount+plan.seriesCount, measuredCount+1
	}
}

// measurePlan reads at most the index, since it precedes admission.
func (c *call) measurePlan(plan *partitionPlan) {
	f, partition := plan.family, &c.partitions[plan.partitionIndex]
	if f.state == nil {
		plan.seriesCount = c.countSeries(f, partition)
		return
	}
	bases, samples := f.program.bases, f.ages.GetSampleRange(f.allSteps)
	cached := f.state.getLayout(partition.Reader.GetInstanceID())
	cached.mutex.Lock()
	defer cached.mutex.Unlock()
	plan.ids, plan.isWarm = cached.updateSelections(partition.Reader, bases, samples), cached.isWarm(f.allSteps.End())
	plan.seriesCount = cached.selection.seriesCount
	c.cache.checkReader(partition.Reader)
	f.sharedWork.addSelection(cachedSearchWeight*float64(len(bases.Bases)), len(plan.ids), runWeight)
}

// estimateCost predicts the CPU time of plans, and of the corrections of requests.
func (c *call) estimateCost(plans []partitionPlan, requests []Request) (total time.Duration) {
	stored := local.TimeRange{MinTime: math.MaxInt64, MaxTime: math.MaxInt64}
	for _, partition := range c.partitions {
		stored.MinTime = min(stored.MinTime, partition.Reader.GetOldestTime())
	}
	for _, plan := range plans {
		total += plan.family.predictCost(plan.family.allSteps, plan.seriesCount, plan.isWarm, stored)
	}
	// Only reading the late changes would tell, and that is much of the work.
	for _, request := range requests {
		if request.CorrectionSteps.Count > 0 {
			total += work.Counts{work.IndexSearches: int64(len(c.partitions))}.GetCost()
		}
	}
	return total
}

// predictCost counts the most expensive job of f in full, and the points of the
// others, which share its scans.
func (f *family) predictCost(steps matrix.Steps, seriesCount int, isWarm bool, stored local.TimeRange) time.Duration {
	largest := slices.MaxFunc(f.jobs, func(a, b *job) int { return cmp.Compare(a.scanWeight, b.scanWeight) })
	counter := largest.predictWork(steps, seriesCount, isWarm, stored)
	counter.addPoints((len(f.jobs)-1)*seriesCount*steps.Count, getMergeWeight(largest.Spec.Merge, steps.Count))
	return counter.toCounts().GetCost()
}

// listUnits splits the series of plans into shards.
func (c *call) listUnits(plans []partitionPlan) ([]unit, error) {
	units := make([][]unit, len(plans))
	err := c.task.Run(c.ctx, len(plans), func(index int) {
		c.runLabeled(plans[index].family, func() { units[index] = c.planUnits(&plans[index]) })
	})
	return slices.Concat(units...), err
}

func (c *call) planUnits(plan *partitionPlan) []unit {
	f, partition := plan.family, &c.partitions[plan.partitionIndex]
	switch {
	case f.mode == correctionMode:
		return c.planCorrections(f, plan.partitionIndex)
	case f.state != nil:
		return c.planCachedShards(f, partition, plan)
	}
	selected := c.selectKeyedSeries(f, partition, c.selectSeries(f, partition))
	f.sharedWork.addSelection(0, selected.Count(), selectionWeight)
	return f.planCohorts(partition, selected)
}

func (c *call) planCachedShards(f *family, partition *Partition, plan *partitionPlan) []unit {
	cached := f.state.getLayout(partition.Reader.GetInstanceID())
	cached.mutex.Lock()
	defer cached.mutex.Unlock()
	addedCount := cached.updateShards(partition.Reader, f.newSharder(1), plan.ids)
	c.cache.checkReader(partition.Reader)
	f.sharedWork.addSelection(0, addedCount, getKeyWeight(f.jobs[0].ShardKey))
	bytes := cached.measureBytes()
	c.cache.account.Add(bytes - cached.accountedBytes)
	cached.accountedBytes = bytes
	return newUnits(cached.shards, unit{
		family: f, partition: partition, steps: f.allSteps,
		isRepeated: cached.recordStep(min(f.allSteps.End(), partition.Reader.Epoch().Watermark)),
		selectors:  newIndexedSelectors(f.program, partition.Reader, []runs.List{cached.assigned, cached.ended}, plan.seriesCount-addedCount),
	})
}

// newUnits returns a copy of template for each of shards.
func newUnits(shards []*shard, template unit) []unit {
	units := make([]unit, len(shards))
	for i, shard := range shards {
		units[i] = template
		units[i].shard = shard
	}
	return units
}
