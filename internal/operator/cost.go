package operator

import (
	"math"
	"sync"

	"panedb/internal/cell"
	"panedb/internal/matrix"
	"panedb/internal/operator/local"
	"panedb/internal/operator/window"
	"panedb/internal/work"
)

// This file is the cost model. An evaluation applies it to what it has read, and an
// estimate to a number of series. BenchmarkPartition compares both with the CPU time.

// The weights of label work, in work.SeriesBound per series or row.
const (
	selectionWeight      = 0.05 // listing a series and assigning it to a shard
	labelTableWeight     = 0.1  // decoding its label numbers
	labelColumnWeight    = 0.03 // matching or hashing one label, by its number
	storedLabelsWeight   = 0.2  // collecting and hashing a few labels from their columns
	labelValueWeight     = 1    // reading one distinct value of a label
	lateChangeWeight     = 0.4  // listing a late change
	runWeight            = 0.2  // checking a run of consecutive IDs of a selection
	newGroupWeight       = 1    // copying the labels of a group to a dictionary
	singleLabelSetWeight = 4    // reading all labels of one series by itself
	labelSetWeight       = 0.7  // reading, transforming and hashing all its labels
)

// rollupWeight is for reading one rollup, in work.SeriesScanned.
const rollupWeight = 0.7

// cachedSearchWeight is for updating a cached selection, in work.IndexSearches.
const cachedSearchWeight = 0.2

// The weights of fixed costs, in work.OperatorCalls. One job in one shard is 1.
const (
	shapeWeight = 0.3
	unitWeight  = 10
	// storeCallWeight is for the first cache misses of a scan, or of reading labels.
	storeCallWeight = 15
	jobWeight       = 20
)

// The weights of points, in work.SeriesSteps.
const (
	// boundsWeight is for locating one window of a batch.
	boundsWeight = 4
	// A lookahead takes replayWeight for a point, and replayRunWeight for each window of a run.
	replayWeight, replayRunWeight = 1, 40
	// recordingWeight is for thinning and packing one scanned sample.
	recordingWeight = 1
	// unroundedWeight is for adding a point with its rounding error.
	unroundedWeight = 25
	// comparisonWeight is for comparing a point at two epochs.
	comparisonWeight = 1
	// subqueryWeight is for computing and aggregating a point of a subquery.
	subqueryWeight = 4
)

// correctionWeight is the cost of correcting a series over that of computing the same steps:
// it is evaluated at two epochs, and each changed point is added to two tables.
const correctionWeight = 3

var nodeWeights = [...]float64{local.LeafNode: 0, local.RelabelNode: 0, local.FunctionNode: 5, local.ScalarNode: 1, local.BinaryNode: 2, local.AggregateNode: 1.5, local.SubqueryNode: 0}

// getMergeWeight returns the weight of adding a point to the cells of a summary.
func getMergeWeight(merge cell.Merge, stepCount int) float64 {
	switch {
	case merge == cell.Rows:
		return 0.5
	case merge == cell.Sum && stepCount > maxFixedStepCount:
		return 0.5
	case merge == cell.Sum:
		return 2
	}
	return 1.5 + 8/float64(stepCount)
}

// The work of adding windows to sketches, and of rates of native histograms.
var (
	sketchCost        = window.Cost{PerStep: 70, PerWindowSample: 30}
	histogramRateCost = window.Cost{PerStep: 500, PerSample: 60}
)

// workCounter is work.Counts with fractions, since shared work is divided among jobs.
type workCounter [len(work.Counts{})]float64

func (c *workCounter) addScaled(other *workCounter, factor float64) {
	for kind := range c {
		c[kind] += other[kind] * factor
	}
}

func (c *workCounter) toCounts() (counts work.Counts) {
	for kind, count := range c {
		counts[kind] = int64(count + 0.5)
	}
	return counts
}

// roundWork carries its rounding error to the next call, so that small shares add up to their total.
func (c *call) roundWork(counter workCounter) work.Counts {
	c.roundingError.addScaled(&counter, 1)
	counts := c.roundingError.toCounts()
	for kind, count := range counts {
		c.roundingError[kind] -= float64(count)
	}
	return counts
}

// sharedCounter is a workCounter for concurrent units.
type sharedCounter struct {
	mutex sync.Mutex
	work  workCounter
}

func (c *sharedCounter) add(other *workCounter) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.work.addScaled(other, 1)
}

func (c *sharedCounter) addSelection(searchCount float64, seriesCount int, weight float64) {
	c.add(&workCounter{work.IndexSearches: searchCount, work.SeriesBound: float64(seriesCount) * weight})
}

// getKeyWeight returns the weight of assigning a series to a shard by k, which may be nil.
func getKeyWeight(k *local.ShardKey) float64 {
	switch {
	case k == nil:
		return selectionWeight
	case k.IsListed:
		return selectionWeight + float64(len(k.Names))*(labelTableWeight+labelColumnWeight)
	}
	return 2 * labelSetWeight
}

func (c *workCounter) addLabelWork(rowCount int, weight float64) {
	c[work.SeriesBound] += float64(rowCount) * weight
}

func (c *workCounter) addPoints(pointCount int, weight float64) {
	c[work.SeriesSteps] += float64(pointCount) * weight
}

func (c *workCounter) addScan(size window.ScanSize) {
	if size.SeriesCount+size.RollupCount > 0 {
		c[work.OperatorCalls] += storeCallWeight
	}
	c[work.SeriesScanned] += float64(size.SeriesCount) + rollupWeight*float64(size.RollupCount)
	c[work.BatchesScanned] += float64(size.BatchCount)
	c[work.SamplesDecoded] += float64(size.SampleCount + 2*size.TimestampCount)
}

// addRecording counts scans whose samples go into a lookahead.
func (c *workCounter) addRecording(size window.ScanSize) {
	c.addScan(size)
	c[work.SamplesAggregated] += recordingWeight * float64(size.SampleCount)
}

func (c *workCounter) addReplay(rowCount, runCount, windowCount int) {
	c.addPoints(rowCount*windowCount, replayWeight)
	c.addPoints(runCount*windowCount, replayRunWeight)
}

// addKernel counts a function over a share of the series of a scan of the range samples.
func (c *workCounter) addKernel(cost window.Cost, width int64, stepCount int, size window.ScanSize, samples local.TimeRange, share float64) {
	windowsPerSample := float64(stepCount) * min(float64(width)/float64(samples.GetLength()), 1)
	c.addPoints(size.BatchCount*stepCount, boundsWeight*share)
	c.addPoints(size.SeriesCount*stepCount, cost.PerStep*share)
	c[work.SamplesAggregated] += float64(size.SampleCount) * (cost.PerSample + cost.PerWindowSample*windowsPerSample) * share
}

func (c *workCounter) addTable(table *cell.Table) {
	c[work.GroupsCreated] += float64(table.GroupCount())
	c[work.CellsMerged] += float64(table.GroupCount() * table.Steps().Count)
}

// An estimate assumes this interval between samples, in milliseconds, and this many series in a batch.
const assumedScrapeInterval, assumedBatchLength = 20_000, 6

// predictScan returns the size of a scan of seriesCount series over a time range.
func predictScan(seriesCount int, samples local.TimeRange) window.ScanSize {
	length, batchCount := int(samples.GetLength()/assumedScrapeInterval)+1, (seriesCount+assumedBatchLength-1)/assumedBatchLength
	return window.ScanSize{SeriesCount: seriesCount, SampleCount: seriesCount * length, BatchCount: batchCount, TimestampCount: batchCount * length}
}

// predictLeaves returns the work of the scans and window functions of x, with
// seriesCount series in each leaf. stored bounds the timestamps that exist.
func (x *expression) predictLeaves(steps matrix.Steps, seriesCount int, isCached bool, stored local.TimeRange) (c workCounter) {
	for _, leaf := range x.Leaves {
		samples, cost := local.EmptyAges.Include([]*local.Node{leaf}).GetSampleRange(steps).Intersect(stored), leaf.Window.Function.GetCost()
		if x.Spec.Merge == cell.Sketch {
			cost = sketchCost
		} else if isCached && leaf.Window.GetLookaheadKey().Kind != window.NoLookahead {
			c.addScan(predictScan(seriesCount, local.GetStepRange(steps)))
			c.addReplay(seriesCount, seriesCount/assumedBatchLength, steps.Count)
			continue
		} else if edgeLength, isFaster := leaf.Window.PredictEdgeLength(steps, samples.GetLength()); isFaster {
			c.addScan(window.ScanSize{RollupCount: seriesCount * int((samples.GetLength()-edgeLength)/window.RollupWidth)})
			samples.MinTime = samples.MaxTime - edgeLength
		}
		size := predictScan(seriesCount, samples)
		c.addScan(size)
		c.addKernel(cost, leaf.Window.Width, steps.Count, size, samples, 1)
	}
	return c
}

// predictWork returns the work of x over seriesCount series, counted as in
// Result.SeriesCount. It cannot know the number of groups, and leaves them out.
func (x *expression) predictWork(steps matrix.Steps, seriesCount int, isCached bool, stored local.TimeRange) workCounter {
	rowCount := (seriesCount + len(x.Selectors.Bases) - 1) / len(x.Selectors.Bases)
	c := x.predictLeaves(steps, rowCount, isCached, stored)
	x.Root.VisitNodes(func(n *local.Node) {
		c.addPoints(rowCount*steps.Count, nodeWeights[n.Kind])
		if !isCached && !n.Shape.IsPerSeries() && !n.Shape.IsOneToOne() && n.Shape != n.Inputs[0].Shape {
			c.addLabelWork(rowCount*len(n.Inputs), labelSetWeight)
		}
	})
	if x.HasSubquery {
		c.addPoints(rowCount*x.Root.CountSteps(steps, local.EmptyAges.Include(x.Leaves).GetSampleRange(steps)), subqueryWeight)
	}
	c.addPoints(rowCount*steps.Count, getMergeWeight(x.Spec.Merge, steps.Count))
	c[work.OperatorCalls] += jobWeight + float64(seriesCount*steps.Count/shardPointCount)*(unitWeight+storeCallWeight)
	if !isCached {
		c[work.IndexSearches] += float64(len(x.Widest.Bases))
		c.addLabelWork(seriesCount, selectionWeight+labelTableWeight+labelColumnWeight*float64(len(x.Summary.Grouping)))
	}
	return c
}

// EstimateWork predicts Result.Work of a request that is evaluated alone, from its
// Result.SeriesCount. For a Recurring request it predicts a later call, not the first.
// oldestTime bounds the timestamps that exist. It reads nothing.
func (e *Evaluator) EstimateWork(request Request, seriesCount int, oldestTime int64) (work.Counts, error) {
	x, err := e.getExpression(request.Summary)
	if err != nil || request.Steps.Count == 0 {
		return work.Counts{}, err
	}
	counter := x.predictWork(request.Steps, seriesCount, !request.isRebuild(x), local.TimeRange{MinTime: oldestTime, MaxTime: math.MaxInt64})
	return counter.toCounts(), nil
}
