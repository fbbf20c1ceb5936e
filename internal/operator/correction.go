package operator

import (
	"math/bits"
	"slices"
	"time"

	"panedb/internal/matrix"
	"panedb/internal/operator/local"
	"panedb/internal/store"
)

// findCorrectionSteps returns the steps of a request that late samples of its
// metrics can change.
func (c *call) findCorrectionSteps(x *expression, request *Request) matrix.Steps {
	if request.CorrectionSteps.Count == 0 {
		return matrix.Steps{}
	}
	samples := local.EmptyRange
	for i, changes := range c.changes {
		for _, leaf := range x.Leaves {
			if metric, found := changes[leaf.Shape.Name]; found && request.readsPartition(c.partitions[i].ID) {
				samples = samples.Unite(metric.samples)
			}
		}
	}
	if samples.IsEmpty() {
		return matrix.Steps{}
	}
	return local.EmptyAges.Include(x.Leaves).SelectAffected(request.CorrectionSteps, samples)
}

// planCorrections returns units for the series, or the keys, with late samples.
func (c *call) planCorrections(f *family, partitionIndex int) (units []unit) {
	partition := &c.partitions[partitionIndex]
	changes := c.changes[partitionIndex].listChanges(partition.Reader, f.program.bases)
	if f.jobs[0].ShardKey != nil {
		changes = c.selectChanges(f, partition.Reader, changes)
	}
	if len(changes) == 0 {
		return nil
	}
	steps := f.ages.SelectAffected(f.allSteps, getChangedRange(changes))
	if steps.Count == 0 {
		return nil
	}
	if f.jobs[0].ShardKey == nil { // then there is one base
		for _, class := range f.splitByStepCount(changes, steps) {
			classSteps := f.ages.SelectAffected(steps, getChangedRange(class))
			for chunk := range slices.Chunk(class, f.newSharder(f.countPoints(classSteps, f.ages.GetSampleRange(steps))).targetSize) {
				affected := f.ages.SelectAffected(steps, getChangedRange(chunk))
				units = append(units, unit{family: f, partition: partition, shard: &shard{ids: listChangedSeries(chunk)}, steps: affected, changes: chunk})
			}
		}
		return units
	}
	return f.planKeyedCorrections(partition, changes, steps)
}

// selectChanges removes, in place, the changes whose series no selector of f matches.
func (c *call) selectChanges(f *family, reader *store.Reader, changes []store.LateChange) []store.LateChange {
	w, selected := c.workers.Get().(*worker), changes[:0]
	var selectors []int
	for index := range f.program.shapes {
		if f.program.shapes[index].Kind == local.SelectShape {
			selectors = append(selectors, index)
		}
	}
	var rows sourceScan
	for chunk := range slices.Chunk(changes, maxShardSeries) {
		w.attachPrivately(f.program, reader, listChangedSeries(chunk))
		rows.collectRows(&w.binder, selectors)
		for _, change := range chunk {
			if len(rows.ids) > 0 && rows.ids[0] == change.ID {
				selected, rows.ids = append(selected, change), rows.ids[1:]
			}
		}
		f.sharedWork.add(w.binder.work)
		w.detachShard()
	}
	c.workers.Put(w)
	return selected
}

// planKeyedCorrections returns units for all series that share their key with a change.
func (f *family) planKeyedCorrections(partition *Partition, changes []store.LateChange, steps matrix.Steps) (units []unit) {
	reader, key, changedIDs := partition.Reader, f.jobs[0].ShardKey, listChangedSeries(changes)
	changedRanges := map[local.KeyHash]local.TimeRange{}
	for position, hash := range key.HashSeries(reader, changedIDs) {
		samples := getChangedRange(changes[position:][:1])
		if known, found := changedRanges[hash]; found {
			samples = samples.Unite(known)
		}
		changedRanges[hash] = samples
	}
	selected := new(selection).updateSeries(reader, f.program.bases.AddMatchers(key.NarrowSelection(reader, changedIDs)), f.ages.GetSampleRange(steps))
	candidates := &shard{ids: reader.GroupByProducer(selected.Expand())}
	candidates.keys = key.HashSeries(reader, candidates.ids)
	f.sharedWork.addSelection(float64(len(f.program.bases.Bases)), len(changedIDs)+len(candidates.ids), getKeyWeight(key))
	classes := make([]shard, bits.Len(uint(steps.Count))+1)
	for position, hash := range candidates.keys {
		if samples, found := changedRanges[hash]; found {
			classes[f.classifyChange(samples.MinTime, steps)].appendSeries(candidates, position)
		}
	}
	for class := 1; class < len(classes); class++ {
		for _, packed := range f.newSharder(f.countPoints(matrix.Steps{Start: steps.Start, Interval: steps.Interval, Count: 1 << class}, f.ages.GetSampleRange(steps))).packShards(&classes[class]) {
			samples := local.EmptyRange
			for _, hash := range slices.Compact(slices.Clone(packed.keys)) {
				samples = samples.Unite(changedRanges[hash])
			}
			units = append(units, unit{family: f, partition: partition, shard: packed, steps: f.ages.SelectAffected(steps, samples)})
		}
	}
	return units
}

// classifyChange returns the bit length of the number of steps from the first that a sample affects.
func (f *family) classifyChange(timestamp int64, steps matrix.Steps) int {
	return bits.Len(uint(steps.Count - steps.CountThrough(timestamp+f.ages.MinAge-1)))
}

// splitByStepCount groups changes by classifyChange, so that one old sample
// does not lengthen a shard of recent ones.
func (f *family) splitByStepCount(changes []store.LateChange, steps matrix.Steps) [][]store.LateChange {
	classes := make([][]store.LateChange, bits.Len(uint(steps.Count))+1)
	class := 0
	for i, change := range changes {
		if i == 0 || change.MinTime != changes[i-1].MinTime {
			class = f.classifyChange(change.MinTime, steps)
		}
		classes[class] = append(classes[class], change)
	}
	// The changes of class 0 affect no step.
	return slices.DeleteFunc(classes[1:], func(class []store.LateChange) bool { return len(class) == 0 })
}

// dropExpensiveCorrections marks as stale the families whose steps cost less to compute
// again than to correct, and returns the units of the others.
func (c *call) dropExpensiveCorrections(units []unit) []unit {
	// A cheaper correction, per partition, is not worth counting the series of its family.
	const minCost = time.Millisecond
	costs := map[*family]time.Duration{}
	for _, u := range units {
		if u.family.mayReportStale {
			costs[u.family] += correctionWeight * u.family.predictCost(u.steps, len(u.shard.ids), false, local.UnboundedRange)
		}
	}
	for f, cost := range costs {
		f.isStale = cost > minCost*time.Duration(len(c.partitions)) && cost > f.predictCost(f.allSteps, c.countFamilySeries(f), false, local.UnboundedRange)
	}
	return slices.DeleteFunc(units, func(u unit) bool { return u.family.isStale })
}

// countFamilySeries estimates the series of f from a sample of its partitions.
func (c *call) countFamilySeries(f *family) (total int) {
	var plans []partitionPlan
	for i := range c.partitions {
		if f.readsPartition(c.partitions[i].ID) {
			plans = append(plans, partitionPlan{family: f, partitionIndex: i})
		}
	}
	for chunk := range slices.Chunk(plans, samplingStride) {
		c.measureSample(chunk)
	}
	for _, plan := range plans {
		total += plan.seriesCount
	}
	return total
}
