package operator

import (
	"cmp"
	"context"
	"slices"
	"time"

	"panedb/internal/cell"
	"panedb/internal/matrix"
	"panedb/internal/store"
	"panedb/internal/topology"
)

// maxCachedStepCount is the most steps for which cached shards, which are sized
// for one step, are used.
const maxCachedStepCount = 16

// call is the state of one Evaluate.
type call struct {
	*Evaluator
	ctx        context.Context
	task       guardedTask
	priority   Priority
	partitions []Partition

	jobs          []*job
	families      []*family
	familiesByKey map[familyKey]*family
	// widestSelectors lets a rebuild share the scan of one whose series include its own.
	widestSelectors map[familyKey][]baseSet
	// changes is parallel to partitions, if any request has correction steps.
	changes     []lateChanges
	lateChanges lateChangeCache
}

type familyMode uint8

const (
	rebuildMode    familyMode = iota // exact selectors, nothing cached
	recurringMode                    // whole metrics, cached shards
	correctionMode                   // the series with late samples, at two epochs
)

type familyKey struct {
	stateKey
	mode familyMode
	// steps is only the grid for corrections: an offset and an interval.
	steps matrix.Steps
}

// family is the jobs that are evaluated together, shard by shard.
type family struct {
	familyKey
	program *program
	jobs    []*job
	// allSteps includes the steps of every job.
	allSteps matrix.Steps
	ages     ageRange
	state    *familyState // nil unless mode is recurringMode and the cache has room
}

// unit is the evaluation of one shard.
type unit struct {
	family    *family
	partition *Partition
	shard     *shard
	steps     matrix.Steps
	// changes is parallel to shard.ids in a per-series correction, else nil.
	changes []store.LateChange
	// isRepeated says that a recent pane close of the family read the partition on this node too.
	isRepeated bool
}

func (c *call) evaluate(requests []Request, results []Result) error {
	if err := c.readLateChanges(requests); err != nil {
		return err
	}
	c.familiesByKey, c.widestSelectors = map[familyKey]*family{}, map[familyKey][]baseSet{}
	expressions := make([]*expression, len(requests))
	for i := range requests {
		if expressions[i], results[i].Err = c.getExpression(requests[i].Summary); results[i].Err == nil && requests[i].isRebuild() {
			c.offerSelectors(expressions[i], requests[i].Steps)
		}
	}
	for i, x := range expressions {
		if x != nil {
			c.addRequest(x, &requests[i], &results[i])
		}
	}
	units, err := c.planUnits()
	if err != nil {
		return err
	}
	if err := c.task.Run(c.ctx, len(units), func(index int) { c.runUnit(&units[index]) }); err != nil {
		return err
	}
	if err := c.task.Run(c.ctx, len(c.jobs), func(index int) { c.jobs[index].mergeTables() }); err != nil {
		return err
	}
	for _, j := range c.jobs {
		j.report()
		if !j.isCorrection {
			c.seriesSteps.Add(float64(j.seriesCount.Load() * int64(j.steps.Count)))
		}
	}
	return nil
}

func (c *call) releaseResources() {
	for _, f := range c.families {
		if f.state != nil {
			c.cache.releaseState(f.state)
		}
	}
	for _, j := range c.jobs {
		c.tableBytes.Add(-j.bytes.Load())
	}
}

// isRebuild reports whether r has steps that neither cached shards nor Groups narrow.
func (r *Request) isRebuild() bool {
	return r.Steps.Count > 0 && r.Groups == nil && (!r.Recurring || r.Steps.Count > maxCachedStepCount)
}

func newSharingKey(x *expression, steps matrix.Steps) familyKey {
	return familyKey{stateKey: stateKey{x.metrics.id, x.needsInstances}, steps: steps}
}

// offerSelectors adds the selectors of a rebuild to widestSelectors, unless others include them.
func (c *call) offerSelectors(x *expression, steps matrix.Steps) {
	key := newSharingKey(x, steps)
	if widest := c.widestSelectors[key]; !slices.ContainsFunc(widest, func(other baseSet) bool { return other.includes(x.selectors) }) {
		c.widestSelectors[key] = append(slices.DeleteFunc(widest, x.selectors.includes), x.selectors)
	}
}

func (c *call) addRequest(x *expression, request *Request, result *Result) {
	if request.Steps.Count > 0 {
		mode, bases := recurringMode, x.metrics
		if request.Groups != nil {
			mode, bases = rebuildMode, x.restrictToGroups(request.Groups, c.config.PartitionLabel)
		} else if request.isRebuild() {
			widest := c.widestSelectors[newSharingKey(x, request.Steps)]
			mode, bases = rebuildMode, widest[slices.IndexFunc(widest, func(other baseSet) bool { return other.includes(x.selectors) })]
		}
		c.addJob(newJob(c, x, request, result, request.Steps), bases, familyKey{mode: mode, steps: request.Steps})
	}
	affected := c.findCorrectionSteps(x, request)
	if affected.Count == 0 {
		return
	}
	for i, part := range cell.SplitCorrectionSteps(request.CorrectionSteps) {
		if steps := getStepRange(affected).selectSteps(part); steps.Count > 0 {
			j := newJob(c, x, request, result, steps)
			j.isCorrection, j.correctionIndex = true, i
			grid := matrix.Steps{Start: steps.Start % steps.Interval, Interval: steps.Interval}
			c.addJob(j, x.metrics, familyKey{mode: correctionMode, steps: grid})
		}
	}
}

func (c *call) addJob(j *job, bases baseSet, key familyKey) {
	key.stateKey = stateKey{bases.id, j.needsInstances}
	if key.steps.Count == 1 {
		key.steps.Interval = 0 // Summaries with different pane widths share the step.
	}
	f := c.familiesByKey[key]
	if f == nil {
		f = &family{familyKey: key, program: newProgram(bases), allSteps: j.steps, ages: emptyAges}
		c.families, c.familiesByKey[key] = append(c.families, f), f
	}
	if f.allSteps != j.steps {
		all := getStepRange(f.allSteps).unite(getStepRange(j.steps))
		f.allSteps.Start, f.allSteps.Count = all.minTime, int((all.maxTime-all.minTime)/f.allSteps.Interval)+1
	}
	f.ages = f.ages.include(j.leaves)
	// A sketch reads raw samples in a scan of its own, so it has no node.
	if j.spec.Merge != cell.Sketch {
		j.rootIndex = f.program.addNode(j.root)
	}
	j.rowsIndex = f.program.addShape(j.root.shape)
	if j.groups != nil {
		j.groupsIndex = f.program.addShape(j.groups)
	}
	for _, leaf := range j.leaves {
		j.selectorIndexes = appendDistinct(j.selectorIndexes, f.program.addShape(leaf.shape))
	}
	j.family = f
	f.jobs, c.jobs = append(f.jobs, j), append(c.jobs, j)
}

// planUnits selects the series of every family in every partition that it reads.
func (c *call) planUnits() ([]unit, error) {
	type selection struct {
		family    *family
		partition int
		units     []unit
	}
	var selections []selection
	now := time.Now()
	for _, f := range c.families {
		f.sortJobs()
		if f.mode == recurringMode {
			if f.state = c.cache.acquireState(f.stateKey); f.state != nil {
				f.state.assignSlots(f.program, now)
			}
		}
		for i := range c.partitions {
			if f.readsPartition(c.partitions[i].ID) && (f.mode != correctionMode || c.changes[i].affects(f.program.bases)) {
				selections = append(selections, selection{family: f, partition: i})
			}
		}
	}
	err := c.task.Run(c.ctx, len(selections), func(index int) {
		s, start := &selections[index], time.Now()
		if s.family.mode == correctionMode {
			s.units = c.planCorrections(s.family, s.partition)
		} else {
			s.units = c.planPartition(s.family, &c.partitions[s.partition])
		}
		share := time.Since(start) / time.Duration(len(s.family.jobs))
		for _, j := range s.family.jobs {
			j.elapsed.Add(int64(share))
		}
	})
	var units []unit
	for _, s := range selections {
		units = append(units, s.units...)
	}
	return units, err
}

// sortJobs makes the jobs that read one column consecutive, so that they find it in
// the CPU cache and share its conversion to fixed point.
func (f *family) sortJobs() {
	slices.SortStableFunc(f.jobs, func(a, b *job) int {
		x, y := a.leaves[0].window, b.leaves[0].window
		return cmp.Or(cmp.Compare(x.Width, y.Width), cmp.Compare(x.Function, y.Function), cmp.Compare(a.rootIndex, b.rootIndex))
	})
}

func (f *family) readsPartition(id topology.PartitionID) bool {
	return slices.ContainsFunc(f.jobs, func(j *job) bool { return j.request.readsPartition(id) })
}

// newSharder returns an empty sharder for evaluating stepCount steps.
func (c *call) newSharder(f *family, stepCount int) sharder {
	const minShardSeries = 8
	pointCount := shardPointCount
	if f.mode == rebuildMode {
		// All columns are computed before any is read.
		pointCount = max(2*shardPointCount/(1+max(len(f.program.columns), 1)), shardPointCount/4)
	}
	s := sharder{targetSize: min(max(pointCount/stepCount, minShardSeries), maxShardSeries)}
	if f.needsInstances {
		s.partitionLabel, s.targetSize = c.config.PartitionLabel, min(s.targetSize, maxInstanceShardSeries)
	}
	return s
}

func (c *call) planPartition(f *family, partition *Partition) []unit {
	samples, s := f.ages.getSampleRange(f.allSteps), c.newSharder(f, f.allSteps.Count)
	isRepeated := false
	if f.state != nil {
		cached := f.state.getLayout(partition.ID)
		s.shards, isRepeated = cached.updateShards(partition.Reader, f.program.bases, s, samples), cached.recordStep(min(f.allSteps.End(), partition.Reader.Epoch().Watermark))
	} else {
		s.addSeries(partition.Reader, f.program.bases.selectSeries(partition.Reader, samples))
	}
	units := make([]unit, len(s.shards))
	for i, shard := range s.shards {
		units[i] = unit{family: f, partition: partition, shard: shard, steps: f.allSteps, isRepeated: isRepeated}
	}
	return units
}
