package operator

import (
	"cmp"
	"context"
	"math/bits"
	"slices"
	"sync"
	"time"

	"panedb/internal/budget"
	"panedb/internal/cell"
	"panedb/internal/matrix"
	"panedb/internal/operator/local"
	"panedb/internal/operator/window"
	"panedb/internal/store"
	"panedb/internal/topology"
	"panedb/internal/work"
)

const (
	// maxCachedStepCount is the most steps for which cached shards, which are sized
	// for one step, are used. It covers the panes that late samples can change.
	maxCachedStepCount = 48
	// maxSeparateSelections is the most selectors of one metric in a call that keep
	// shards of their own. More share the shards of the whole metric.
	maxSeparateSelections = 4
)

// call is the state of one EvaluateRequests.
type call struct {
	*Evaluator
	ctx          context.Context
	task         guardedTask
	tableAccount *budget.Account
	partitions   []Partition

	jobs []*job
	// progress is set while units run. totalWeight is the sum of their weights.
	progress      *work.Progress
	totalWeight   float64
	families      []*family
	familiesByKey map[familyKey]*family
	// widestSelectors lets a request share the scan of one whose series include its own.
	widestSelectors map[familyKey][]local.BaseSet
	// changes is parallel to partitions, if any request has correction steps.
	changes      []partitionChanges
	knownChanges sync.Map // from lateChangeKey to a memoized Reader.ListLateChanges
	keyedSeries  sync.Map // from keyedSeriesKey to a memoized searchInstances
	// roundingError is the work that roundWork has left for its next result.
	roundingError workCounter
	// sharedWork is divided equally among the requests.
	sharedWork sharedCounter
}

type familyMode uint8

const (
	rebuildMode    familyMode = iota // nothing cached
	recurringMode                    // cached shards
	correctionMode                   // the series with late samples, at two epochs
)

type familyKey struct {
	stateKey
	mode familyMode
	// steps is only the grid for corrections: an offset and an interval.
	steps matrix.Steps
	// mayReportStale is Request.MayReportStale of a correction.
	mayReportStale bool
	// keys identifies Request.Keys.
	keys local.Identity
	// hasSubquery keeps the small shards of subqueries from other jobs.
	hasSubquery bool
}

// family is the jobs that are evaluated together, shard by shard.
type family struct {
	familyKey
	program *program
	jobs    []*job
	// allSteps includes the steps of every job.
	allSteps matrix.Steps
	ages     local.AgeRange
	// subqueryRoots has the roots of the jobs with a subquery.
	subqueryRoots []*local.Node
	// passPointCount bounds series times steps of one pass.
	passPointCount int
	state          *familyState // nil unless mode is recurringMode and the cache has room
	// sharedWork, that of selections, is divided equally among the jobs.
	sharedWork sharedCounter
	// isRecurring is false if all jobs only use the state that other requests have left.
	isRecurring bool
	// isStale says that the jobs of a correction report their steps instead of running.
	isStale       bool
	profileLabels context.Context
}

// unit is the evaluation of one shard.
type unit struct {
	family    *family
	partition *Partition
	shard     *shard
	steps     matrix.Steps
	// lifetime is that of the cohort, or nil.
	lifetime *local.TimeRange
	// changes is parallel to shard.ids in a per-series correction, else nil.
	changes []store.LateChange
	// isRepeated says that a recent pane close of the family read the partition on this node too.
	isRepeated bool
	selectors  indexedSelectors
}

// getWeight returns the relative cost of some steps of u.
func (u *unit) getWeight(steps matrix.Steps) float64 {
	return float64(len(u.shard.ids)*steps.Count) * u.family.jobs[0].scanWeight / float64(u.family.jobs[0].steps.Count)
}

// addStepJobs adds a job for the steps of each request, and returns their expressions, with nil for a failure.
func (c *call) addStepJobs(requests []Request, results []Result) []*expression {
	c.familiesByKey, c.widestSelectors = map[familyKey]*family{}, map[familyKey][]local.BaseSet{}
	expressions, isAdded := make([]*expression, len(requests)), make([]bool, len(requests))
	for i := range requests {
		expressions[i], results[i].Err = c.getExpression(requests[i].Summary)
		if results[i].Err != nil || requests[i].Steps.Count == 0 || requests[i].Groups != nil {
			continue
		}
		var key familyKey
		key, isAdded[i] = c.findCachedFamily(expressions[i], requests[i])
		if isAdded[i] {
			c.addJob(newJob(c, expressions[i], &requests[i], &results[i], requests[i].Steps), expressions[i].Widest, key)
		} else {
			c.addSelectors(expressions[i], &requests[i])
		}
	}
	for i, x := range expressions {
		if x != nil && !isAdded[i] {
			c.addStepJob(x, &requests[i], &results[i])
		}
	}
	return expressions
}

func (c *call) evaluate(requests []Request, results []Result) error {
	expressions := c.addStepJobs(requests, results)
	plans := c.listPlans(c.families)
	if err := c.measurePlans(plans); err != nil {
		return err
	}
	cost := c.estimateCost(plans, requests)
	ticket, err := c.config.Queue.Admit(c.ctx, cost)
	if err != nil {
		return err
	}
	defer ticket.Release()
	c.task.SetTag(ticket.GetTag(), cost)

	if err := c.readLateChanges(requests, expressions); err != nil {
		return err
	}
	stepFamilyCount := len(c.families)
	for i, x := range expressions {
		if x != nil {
			c.addCorrectionJobs(x, &requests[i], &results[i])
		}
	}
	if err := c.failJobsWithDuplicates(); err != nil {
		return err
	}
	if err := c.runPlans(append(plans, c.listPlans(c.families[stepFamilyCount:])...)); err != nil {
		return err
	}
	c.reportResults(requests, results)
	return nil
}

func (c *call) runPlans(plans []partitionPlan) error {
	units, err := c.listUnits(plans)
	if err != nil {
		return err
	}
	units = c.dropExpensiveCorrections(units)
	for i := range units {
		c.totalWeight += units[i].getWeight(units[i].steps)
	}
	err = work.RunWithProgress(c.ctx, min(c.config.Workers, len(units)), func(ctx context.Context, progress *work.Progress) error {
		defer func(parent context.Context) { c.ctx = parent }(c.ctx)
		c.ctx, c.progress = ctx, progress
		return c.task.Run(ctx, len(units), func(index int) {
			c.runLabeled(units[index].family, func() { c.runUnit(&units[index]) })
		})
	})
	if err != nil {
		return err
	}
	return c.task.Run(c.ctx, len(c.jobs), func(index int) { c.runLabeled(c.jobs[index].family, c.jobs[index].mergeTables) })
}

func (c *call) reportResults(requests []Request, results []Result) {
	for _, partition := range c.partitions {
		c.cache.checkReader(partition.Reader)
	}
	for _, j := range c.jobs {
		j.report()
		if !j.isCorrection {
			c.seriesSteps.Add(float64(j.seriesCount * j.steps.Count))
		}
	}
	for i := range results {
		var share workCounter
		share.addScaled(&c.sharedWork.work, 1/float64(len(results)))
		if requests[i].CorrectionSteps.Count > 0 {
			results[i].CorrectionWork.Add(c.roundWork(share))
		} else {
			results[i].Work.Add(c.roundWork(share))
		}
	}
}

func (c *call) releaseResources() {
	for _, f := range c.families {
		if f.state != nil {
			c.cache.releaseState(f.state, f.program)
		}
	}
	for _, j := range c.jobs {
		j.memory.Close()
		j.labelMemory.Close()
	}
}

// isRebuild reports whether r is evaluated without cached shards.
func (r *Request) isRebuild(x *expression) bool {
	return !r.Recurring || r.Steps.Count > maxCachedStepCount || x.HasSubquery
}

// newSharingKey is equal for the requests that could be one family.
func (c *call) newSharingKey(x *expression, request *Request) familyKey {
	key := familyKey{stateKey: stateKey{tenant: request.Summary.Tenant, bases: x.Metrics.ID, shardKey: x.ShardKey.GetID()}, steps: request.Steps, keys: request.Keys.GetID()}
	if key.steps.Count == 1 {
		key.steps.Interval = 0 // Summaries with different pane widths share the step.
	}
	oldestAge := local.EmptyAges.Include(x.Leaves).MaxAge
	if !request.isRebuild(x) && len(c.partitions) > 0 {
		key.mode = recurringMode
		// A short delay does not count, or a window near a bound would alternate between two classes.
		if delay := c.partitions[0].Reader.Epoch().Watermark - request.Steps.Start; delay > window.MaxShortWidth/4 {
			oldestAge += delay
		}
	}
	key.ageClass = bits.Len64(uint64(max(oldestAge, 0) / window.MaxShortWidth))
	return key
}

// findCachedFamily returns the key of a family whose bindings serve a request that is not
// recurring, such as one that differs from a rule only in a threshold. Older steps would add
// ended series to its shards.
func (c *call) findCachedFamily(x *expression, request Request) (key familyKey, found bool) {
	if request.Recurring || x.HasSubquery || request.Keys != nil || request.Steps.Count > maxCachedStepCount || len(c.partitions) == 0 ||
		request.Steps.Start < c.partitions[0].Reader.Epoch().Watermark-maxLookaheadDelay {
		return familyKey{}, false
	}
	request.Recurring = true
	key = c.newSharingKey(x, &request)
	key.bases = x.Widest.ID
	return key, c.cache.canShareBindings(key.stateKey, x.Root.Shape)
}

// addSelectors adds the selectors of a request to widestSelectors, unless others include them.
func (c *call) addSelectors(x *expression, request *Request) {
	key := c.newSharingKey(x, request)
	widest := c.widestSelectors[key]
	if slices.ContainsFunc(widest, func(other local.BaseSet) bool { return other.Includes(x.Widest) }) {
		return
	}
	widest = append(slices.DeleteFunc(widest, x.Widest.Includes), x.Widest)
	if key.mode == recurringMode && len(widest) > maxSeparateSelections {
		widest = []local.BaseSet{x.Metrics}
	}
	c.widestSelectors[key] = widest
}

func (c *call) addStepJob(x *expression, request *Request, result *Result) {
	switch {
	case request.Steps.Count == 0:
	case request.Groups != nil:
		c.addJob(newJob(c, x, request, result, request.Steps), x.RestrictToGroups(request.Groups, c.config.PartitionLabel), familyKey{steps: request.Steps})
	default:
		key := c.newSharingKey(x, request)
		widest := c.widestSelectors[key]
		bases := widest[slices.IndexFunc(widest, func(other local.BaseSet) bool { return other.Includes(x.Widest) })]
		if key.mode == recurringMode {
			bases = x.keepWiderBases(bases, time.Now())
		}
		c.addJob(newJob(c, x, request, result, request.Steps), bases, key)
	}
}

// sharedBases is the series of a family that an expression has joined, and when.
type sharedBases struct {
	local.BaseSet
	joinedAt time.Time
}

// keepWiderBases returns bases, unless a recent call gave x others that they do not include. Summaries with
// wide panes skip most calls, and x would otherwise keep bindings and lookaheads in two families.
func (x *expression) keepWiderBases(bases local.BaseSet, now time.Time) local.BaseSet {
	if last := x.lastBases.Load(); last != nil && !bases.Includes(last.BaseSet) && now.Sub(last.joinedAt) < idleTimeout {
		return last.BaseSet
	}
	x.lastBases.Store(&sharedBases{bases, now})
	return bases
}

func (c *call) addCorrectionJobs(x *expression, request *Request, result *Result) {
	affected := c.findCorrectionSteps(x, request)
	if affected.Count == 0 {
		return
	}
	for i, part := range cell.SplitCorrectionSteps(request.CorrectionSteps) {
		if steps := local.GetStepRange(affected).SelectSteps(part); steps.Count > 0 {
			j := newJob(c, x, request, result, steps)
			j.isCorrection, j.correctionIndex = true, i
			grid := matrix.Steps{Start: steps.Start % steps.Interval, Interval: steps.Interval}
			c.addJob(j, x.Metrics, familyKey{mode: correctionMode, steps: grid, mayReportStale: request.MayReportStale})
		}
	}
}

func (c *call) addJob(j *job, bases local.BaseSet, key familyKey) {
	key.hasSubquery = j.HasSubquery
	key.tenant, key.bases, key.shardKey = j.request.Summary.Tenant, bases.ID, j.ShardKey.GetID()
	f := c.familiesByKey[key]
	if f == nil {
		f = &family{familyKey: key, program: newProgram(bases, key.mode == recurringMode), allSteps: j.steps, ages: local.EmptyAges}
		f.profileLabels = f.addProfileLabels(c.ctx)
		c.families, c.familiesByKey[key] = append(c.families, f), f
	}
	if f.allSteps != j.steps {
		f.allSteps = f.allSteps.Unite(j.steps)
	}
	f.ages, f.isRecurring = f.ages.Include(j.Leaves), f.isRecurring || j.request.Recurring
	// A sketch reads raw samples in a scan of its own, so it has no node.
	if j.Spec.Merge != cell.Sketch {
		j.rootIndex = f.program.addNode(&f.program.stage, j.Root)
	}
	if j.HasSubquery {
		f.subqueryRoots = append(f.subqueryRoots, j.Root)
	}
	j.rowsIndex = f.program.addShape(j.Root.Shape)
	j.groupsIndex = f.program.addShape(j.Groups)
	for _, leaf := range j.Leaves {
		j.selectorIndexes = appendDistinct(j.selectorIndexes, f.program.addShape(leaf.Shape))
	}
	const sampledSeriesCount = 100
	leaves := j.predictLeaves(j.steps, sampledSeriesCount, key.mode == recurringMode, local.UnboundedRange)
	j.family, j.scanWeight = f, float64(leaves.toCounts().GetCost())/float64(len(j.selectorIndexes))
	f.jobs, c.jobs = append(f.jobs, j), append(c.jobs, j)
}

// sortJobs makes the jobs that read one column consecutive, so that they find it in
// the CPU cache and share its conversion to fixed point.
func (f *family) sortJobs() {
	slices.SortStableFunc(f.jobs, func(a, b *job) int {
		x, y := a.Leaves[0].Window, b.Leaves[0].Window
		return cmp.Or(cmp.Compare(x.Width, y.Width), cmp.Compare(x.Function, y.Function), cmp.Compare(a.rootIndex, b.rootIndex))
	})
}

func (f *family) readsPartition(id topology.PartitionID) bool {
	return slices.ContainsFunc(f.jobs, func(j *job) bool { return j.request.readsPartition(id) })
}
