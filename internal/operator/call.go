package operator

import (
	"cmp"
	"context"
	"slices"

	"panedb/internal/budget"
	"panedb/internal/cell"
	"panedb/internal/matrix"
	"panedb/internal/store"
	"panedb/internal/topology"
)

// maxCachedStepCount is the most steps for which cached shards, which are sized
// for one step, are used.
const maxCachedStepCount = 16

// call is the state of one EvaluateRequests.
type call struct {
	*Evaluator
	ctx          context.Context
	task         guardedTask
	tableAccount *budget.Account
	partitions   []Partition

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
	// mayReportStale is Request.MayReportStale of a correction.
	mayReportStale bool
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
	// seriesCount is the number of selected series in all partitions.
	seriesCount int
	// isStale says that the jobs of a correction report their steps instead of running.
	isStale bool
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
	plans, err := c.selectSeries()
	if err != nil {
		return err
	}
	plans = c.dropExpensiveCorrections(plans)
	cost := c.estimateCost(plans)
	ticket, err := c.config.Queue.Admit(c.ctx, cost)
	if err != nil {
		return err
	}
	defer ticket.Release()
	c.task.SetTag(ticket.GetTag(), cost)
	units, err := c.listUnits(plans)
	if err != nil {
		return err
	}
	if err := c.task.Run(c.ctx, len(units), func(index int) { c.runUnit(&units[index]) }); err != nil {
		return err
	}
	if err := c.task.Run(c.ctx, len(c.jobs), func(index int) { c.jobs[index].mergeTables() }); err != nil {
		return err
	}
	for _, partition := range c.partitions {
		c.cache.checkReader(partition.Reader)
	}
	for _, j := range c.jobs {
		j.report()
		if !j.isCorrection {
			c.seriesSteps.Add(float64(j.seriesCount * j.steps.Count))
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
		j.memory.Close()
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
			c.addJob(j, x.metrics, familyKey{mode: correctionMode, steps: grid, mayReportStale: request.MayReportStale})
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
		f.allSteps = f.allSteps.Unite(j.steps)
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
	const sampledSeriesCount = 100
	leaves := j.predictLeaves(j.steps, sampledSeriesCount, key.mode == recurringMode, unboundedRange)
	j.family, j.scanWeight = f, float64(leaves.toCounts().GetCost())/float64(len(j.selectorIndexes))
	f.jobs, c.jobs = append(f.jobs, j), append(c.jobs, j)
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
