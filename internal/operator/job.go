package operator

import (
	"cmp"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"unsafe"

	"github.com/prometheus/prometheus/model/labels"

	"panedb/internal/budget"
	"panedb/internal/cell"
	"panedb/internal/exactsum"
	"panedb/internal/matrix"
	"panedb/internal/topology"
	"panedb/internal/work"
)

// smallTableBytes is the size up to which each worker has a table of its own.
const smallTableBytes = 4 << 20

// job is the new steps, or one part of the corrections, of one request.
type job struct {
	*expression
	call         *call
	family       *family
	request      *Request
	result       *Result
	steps        matrix.Steps
	isCorrection bool
	// correctionIndex is the element of Result.Corrections that a correction fills.
	correctionIndex int
	// selectedGroups is nil unless the request is restricted to some groups.
	selectedGroups map[labels.Labels]bool

	// Indexes into the program of the job's family.
	rootIndex, rowsIndex, groupsIndex int
	selectorIndexes                   []int

	// added receives the contributions at the call's epoch, and removed those of
	// a correction at the previous epoch.
	added, removed sink

	err atomic.Pointer[error]
	// memory holds the bytes of all accumulators, and labelMemory those that the job has added to dictionaries.
	memory, labelMemory *budget.Reservation
	// scanWeight is the cost of one of its series in a scan of its own. It sets the job's share of a common scan.
	scanWeight float64
	// countMutex guards work and seriesCount while units run.
	countMutex  sync.Mutex
	work        workCounter
	seriesCount int
	// scale is the exactsum.Scale of accumulator.sums. The first nonzero point sets it.
	scale atomic.Int32
}

func newJob(c *call, x *expression, request *Request, result *Result, steps matrix.Steps) *job {
	j := &job{expression: x, call: c, request: request, result: result, steps: steps, memory: c.tableAccount.NewReservation(), labelMemory: c.tableAccount.NewReservation()}
	if request.Groups != nil {
		j.selectedGroups = make(map[labels.Labels]bool, len(request.Groups))
		for _, group := range request.Groups {
			j.selectedGroups[group] = true
		}
	}
	return j
}

func (r *Request) readsPartition(id topology.PartitionID) bool {
	return r.Partitions == nil || slices.Contains(r.Partitions, id)
}

func (j *job) fail(err error) { j.err.CompareAndSwap(nil, &err) }

func (j *job) hasFailed() bool { return j.err.Load() != nil }

// accumulator is a table that one unit at a time adds to.
type accumulator struct {
	table *cell.Table
	// tableGroups maps a number in the dictionary to a group of table, plus one.
	// 0 is a group not yet created, and -1 is one that the request excludes.
	tableGroups []int32
	// sums holds, by number in the dictionary and step, what table does not have yet.
	sums []exactsum.Fixed
	// lastWorker probably has the cells in its CPU cache.
	lastWorker *worker
	// measuredBytes is the part of job.memory that belongs to this accumulator.
	measuredBytes int64
	growth        cell.GrowthCounter
	// uncheckedCells counts the cells that createGroup has added since its last check of the memory.
	uncheckedCells int
}

// hasShortRows reports whether appending a row takes less time than merging it would.
func (j *job) hasShortRows() bool {
	return j.Spec.Merge == cell.Rows && j.steps.Count <= maxFixedStepCount
}

func (j *job) newAccumulator(w *worker) *accumulator {
	table := cell.NewNumberedTable(j.Spec, j.steps, j.getDictionary())
	if j.hasShortRows() {
		table.ReserveGroups(j.countGroups())
	}
	return &accumulator{table: table, lastWorker: w}
}

// sink holds the accumulators of a job: about one per worker while they are small.
type sink struct {
	mutex sync.Mutex
	idle  []*accumulator
	// count includes the accumulators in use. released wakes the units that wait for one.
	count    int
	released sync.Cond
	shared   sharedTable
}

// getAccumulatorLimit keeps a family of many large tables from holding a copy of
// each per worker. Its workers are mostly at different jobs, so they rarely wait.
func (j *job) getAccumulatorLimit() int {
	// Merging these tables hashes the labels of each group, which costs more than waiting for one table.
	const maxMergedGroupCount = 8192
	if merge := j.Spec.Merge; (merge == cell.Count || merge == cell.Min || merge == cell.Max) && j.countGroups() > maxMergedGroupCount {
		return 1
	}
	if j.hasShortRows() {
		return 1
	}
	if workers := j.call.config.Workers; j.memory.GetBytes() > smallTableBytes && j.Spec.Merge != cell.Sketch {
		return max(2*workers/len(j.family.jobs), 2)
	}
	return math.MaxInt
}

// prefersPrivateTables reports whether moving the cells between CPU caches for each shard would
// cost more than one merge. With more groups than a shard has series, few cells move twice.
func (j *job) prefersPrivateTables() bool {
	return j.Spec.Merge == cell.Sum && !j.isCorrection && j.countGroups() <= maxShardSeries && j.memory.GetBytes() <= smallTableBytes
}

func (s *sink) acquireAccumulator(j *job, w *worker) *accumulator {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for len(s.idle) == 0 && s.count >= j.getAccumulatorLimit() {
		if s.released.L == nil {
			s.released.L = &s.mutex
		}
		s.released.Wait()
	}
	last := len(s.idle) - 1
	index := slices.IndexFunc(s.idle, func(a *accumulator) bool { return a.lastWorker == w })
	if last < 0 || index < 0 && s.count < j.call.config.Workers && j.prefersPrivateTables() {
		s.count++
		return j.newAccumulator(w)
	}
	if index < 0 {
		index = last
	}
	a := s.idle[index]
	s.idle[index], a.lastWorker = s.idle[last], w
	s.idle = s.idle[:last]
	return a
}

// releaseAccumulator must be deferred: after a panic, other units still wait for a.
func (s *sink) releaseAccumulator(a *accumulator) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.idle = append(s.idle, a)
	s.released.Signal()
}

// checkMemory accounts for the growth of an accumulator.
func (j *job) checkMemory(a *accumulator) error {
	growth := int64(a.table.Bytes()+4*cap(a.tableGroups)+int(unsafe.Sizeof(exactsum.Fixed{}))*cap(a.sums)) - a.measuredBytes
	if growth <= 0 {
		return nil
	}
	a.measuredBytes += growth
	// Accumulators may hold the same groups, but never the same rows.
	resultBytes, jobBytes := a.measuredBytes, j.memory.GetBytes()+growth
	if j.Spec.Merge == cell.Rows {
		resultBytes = jobBytes
	}
	if limit := j.request.MaxBytes; limit > 0 && resultBytes > limit {
		return ErrMemoryLimit.Errorf("the result of %s needs more than the limit of %d bytes (--query-max-memory); select fewer series or steps, or aggregate them", j.Summary, limit)
	}
	return j.reserveMemory(j.memory, growth)
}

// reserveLabels accounts for the growth of a dictionary. The size of a cell.History includes that of its advance.
func (j *job) reserveLabels(growth int64) error {
	if growth <= 0 || work.GetOrigin(j.call.ctx).IsAdvance {
		return nil
	}
	return j.reserveMemory(j.labelMemory, growth)
}

func (j *job) reserveMemory(memory *budget.Reservation, growth int64) error {
	err := memory.Grow(growth)
	// A retry cannot help a job that would not fit a mostly idle node.
	if limit := j.call.config.Budget.GetLimit(); err != nil && j.memory.GetBytes()+j.labelMemory.GetBytes()+growth > limit/4 {
		return ErrMemoryLimit.Errorf("the result of %s does not fit the node's memory budget of %d bytes (--memory-limit); select fewer series or steps, or aggregate them", j.Summary, limit)
	}
	return err
}

// checkGrowth is checkMemory after a cell may have gained bucketCount buckets.
func (j *job) checkGrowth(a *accumulator, bucketCount int) error {
	if !a.growth.AddBuckets(bucketCount) {
		return nil
	}
	return j.checkMemory(a)
}

// mergeAccumulators leaves one accumulator, which it creates if necessary.
func (s *sink) mergeAccumulators(j *job) {
	if s.shared.accumulator != nil {
		s.idle, s.shared.accumulator = append(s.idle, s.shared.accumulator), nil
	}
	if len(s.idle) == 0 {
		s.idle = append(s.idle, s.acquireAccumulator(j, nil))
	}
	slices.SortFunc(s.idle, func(a, b *accumulator) int { return cmp.Compare(b.table.GroupCount(), a.table.GroupCount()) })
	for _, other := range s.idle[1:] {
		s.idle[0].mergeFixedSums(other)
	}
	s.idle[0].flushFixedSums(j)
	// The number of accumulators depends on the load, so only the largest counts.
	j.work.addTable(s.idle[0].table)
	if j.usesFixedSums() {
		if err := j.checkMemory(s.idle[0]); err != nil {
			j.fail(err)
		}
	}
	for _, other := range s.idle[1:] {
		s.idle[0].table = cell.MergeTables(s.idle[0].table, other.table)
	}
	clear(s.idle[1:])
	s.idle = s.idle[:1]
}

// mergeTables runs after the last unit.
func (j *job) mergeTables() {
	if j.hasFailed() || j.isCorrection && len(j.added.idle)+len(j.removed.idle) == 0 {
		return
	}
	j.added.mergeAccumulators(j)
	if j.isCorrection {
		j.removed.mergeAccumulators(j)
	}
}

// report fills the job's part of its Result.
func (j *job) report() {
	r := j.result
	j.work.addScaled(&j.family.sharedWork.work, 1/float64(len(j.family.jobs)))
	j.work[work.OperatorCalls] += jobWeight
	if err := j.err.Load(); err != nil && r.Err == nil {
		r.Err = *err
	}
	if j.isCorrection {
		r.CorrectionWork.Add(j.call.roundWork(j.work))
	} else {
		r.Work, r.SeriesCount = j.call.roundWork(j.work), j.seriesCount
	}
	switch {
	case r.Err != nil:
		r.Table, r.Corrections = nil, cell.Corrections{}
	case !j.isCorrection:
		r.Table = j.added.idle[0].table
	case j.family.isStale && r.StaleSteps.Count == 0:
		r.StaleSteps = j.steps
	case j.family.isStale:
		r.StaleSteps = r.StaleSteps.Unite(j.steps)
	case len(j.added.idle) > 0:
		r.Corrections[j.correctionIndex] = cell.Correction{Removed: j.removed.idle[0].table, Added: j.added.idle[0].table}
	}
}
