package operator

import (
	"math/bits"
	"slices"

	"github.com/prometheus/client_golang/prometheus"

	"panedb/internal/matrix"
	"panedb/internal/operator/local"
	"panedb/internal/operator/vector"
	"panedb/internal/operator/window"
	"panedb/internal/sliceutil"
	"panedb/internal/store"
)

// sourceScan is the result of scanning one source in one shard. Its rows are the
// series of all its selectors.
type sourceScan struct {
	ids []store.SeriesID
	// rowsByPosition maps the position in the shard of each of ids to its row.
	rowsByPosition []int32
	// positions is the inverse, unless ids is the whole shard.
	positions []int32
	// histogramIDs lists, ascending, the series that have native histograms.
	histogramIDs []store.SeriesID
	err          error
	rollupFit    *window.RollupFit

	idBuffer     []store.SeriesID
	selectedBits []uint64
}

// columnScan is one window function over the rows of a sourceScan.
type columnScan struct {
	kernel      window.Kernel
	points      vector.Points
	residuals   window.Residuals
	isUnrounded bool
	// isNeeded is empty if every row is needed. Other rows have undefined points.
	isNeeded []bool
	// neededShare is about the fraction of the rows that are needed.
	neededShare float64
	// isBatchExtrapolated says that the rows of the current batch lack only their resets.
	isBatchExtrapolated bool
}

// scanner evaluates the leaves of a program over one shard, at one epoch.
type scanner struct {
	sources []sourceScan
	columns []columnScan

	series    window.Series
	condenser window.Condenser
	kernels   []*window.Kernel
	// needed holds the columns of the current source that any job reads, and active those being evaluated.
	// unserved holds those that no lookahead serves.
	needed, active, unserved []*columnScan
	nextRow                  int
	current                  *sourceScan
	indexes                  []int32

	work      *workCounter
	progress  *rowProgress
	counters  *[scanCauseCount]prometheus.Counter
	lookahead lookaheadScanner
}

func (s *scanner) scanSources(b *binder, p *stage, reader *store.Reader, steps matrix.Steps, arena *vector.Arena) {
	s.work, s.lookahead.work, s.progress = b.work, b.work, &b.progress
	s.sources, s.columns = sliceutil.Resize(s.sources, len(p.sources)), sliceutil.Resize(s.columns, len(p.columns))
	for i := range p.sources {
		s.current = &s.sources[i]
		s.current.rollupFit = p.sources[i].rollupFit
		s.current.collectRows(b, p.sources[i].selectors)
		s.needed = s.needed[:0]
		for _, index := range p.sources[i].columns {
			if s.columns[index].prepare(b, &p.columns[index], s.current, steps, arena) {
				s.needed = append(s.needed, &s.columns[index])
			}
		}
		s.current.err = s.evaluateSource(reader, p.sources[i].key, steps)
		slices.Sort(s.current.histogramIDs)
	}
}

func (c *columnScan) getSampleRange(steps matrix.Steps) local.TimeRange {
	minTime, maxTime := c.kernel.GetSpec().GetSampleRange(steps)
	return local.TimeRange{MinTime: minTime, MaxTime: maxTime}
}

// evaluateSource evaluates the needed columns with each key from a lookahead, and
// scans the columns and the rows that none serves. It empties s.needed.
func (s *scanner) evaluateSource(reader *store.Reader, source sourceKey, steps matrix.Steps) error {
	allRows := window.RowRange{To: len(s.current.ids)}
	var cause scanCause
	s.unserved, s.lookahead.positions = s.unserved[:0], s.current.positions
	for len(s.needed) > 0 {
		key := s.needed[0].kernel.GetSpec().GetLookaheadKey()
		hasKey := func(c *columnScan) bool { return c.kernel.GetSpec().GetLookaheadKey() == key }
		s.active = slices.DeleteFunc(append(s.active[:0], s.needed...), func(c *columnScan) bool { return !hasKey(c) })
		s.needed = slices.DeleteFunc(s.needed, hasKey)
		missing, err := s.lookahead.evaluateColumns(reader, source, s.current.ids, s.active, steps)
		if len(missing) == 1 && missing[0] == allRows {
			s.unserved, missing, cause = append(s.unserved, s.active...), nil, s.lookahead.cause
		}
		for i := 0; i < len(missing) && err == nil; i++ {
			s.counters[causeRows].Add(float64(missing[i].To - missing[i].From))
			err = s.scanRows(reader, steps, missing[i])
		}
		if err != nil {
			return err
		}
	}
	if len(s.unserved) == 0 {
		return nil
	}
	s.counters[cause].Add(float64(allRows.To))
	s.active = append(s.active[:0], s.unserved...)
	return s.scanRows(reader, steps, allRows)
}

// scanRows evaluates the active columns from all samples of some rows of the current source.
func (s *scanner) scanRows(reader *store.Reader, steps matrix.Steps, rows window.RowRange) error {
	samples := local.EmptyRange
	for _, c := range s.active {
		samples = samples.Unite(c.getSampleRange(steps))
		c.kernel.ForgetTokens()
	}
	s.nextRow = rows.From
	var size window.ScanSize
	condensedCount, err := s.condenseRows(reader, steps, rows, samples, &size)
	if err != nil {
		return err
	}
	rows.From += condensedCount
	err = reader.ScanFloatBatches(s.current.ids[rows.From:rows.To], samples.MinTime, samples.MaxTime, getFloatStride(samples, steps), func(first int, batch *store.Samples, hasHistograms bool) {
		if size.AddBatch(batch); hasHistograms {
			s.current.histogramIDs = append(s.current.histogramIDs, s.current.ids[rows.From+first])
		} else {
			s.visitBatch(rows.From+first, batch)
		}
	})
	s.work.addScan(size)
	samples = local.GetStoredRange(reader, samples)
	for _, c := range s.active {
		spec := c.kernel.GetSpec()
		s.work.addKernel(spec.Function.GetCost(), spec.Width, steps.Count, size, samples, c.neededShare)
	}
	s.skipRows(rows.To)
	return err
}

// condenseRows evaluates the first count of rows from rollups, as far as that is faster.
func (s *scanner) condenseRows(reader *store.Reader, steps matrix.Steps, rows window.RowRange, samples local.TimeRange, size *window.ScanSize) (count int, err error) {
	s.kernels = s.kernels[:0]
	for _, c := range s.active {
		if _, isFaster := c.kernel.GetSpec().PredictEdgeLength(steps, samples.GetLength()); !isFaster {
			return 0, nil
		}
		s.kernels, c.isBatchExtrapolated = append(s.kernels, &c.kernel), false
	}
	count, err = s.condenser.ScanSeries(reader, s.current.ids[rows.From:rows.To], samples.MinTime, samples.MaxTime, s.kernels, s.current.rollupFit, size, func(row int, series *window.Series) {
		s.skipRows(rows.From + row)
		s.nextRow = rows.From + row + 1
		s.evaluateRow(rows.From+row, series)
	})
	for _, kernel := range s.kernels {
		kernel.ForgetTokens()
	}
	return count, err
}

// getFloatStride returns the windows of steps within samples, or the zero value if
// decoding the floats between them is faster than skipping them.
func getFloatStride(samples local.TimeRange, steps matrix.Steps) store.Stride {
	const minGap, minGapRatio = 15 * 60_000, 3
	width := samples.GetLength() - (steps.End() - steps.Start)
	if steps.Count == 1 || steps.Interval-width < max(minGap, minGapRatio*width) {
		return store.Stride{}
	}
	return store.Stride{Width: width, Interval: steps.Interval}
}

// collectRows sets ids to the series of any of the selectors.
func (s *sourceScan) collectRows(b *binder, selectors []int) {
	s.histogramIDs, s.err, s.idBuffer, s.positions = s.histogramIDs[:0], nil, s.idBuffer[:0], s.positions[:0]
	if slices.ContainsFunc(selectors, func(selector int) bool { return b.getBinding(selector).rowCount == len(b.ids) }) {
		s.ids, s.rowsByPosition = b.ids, appendSequence(s.rowsByPosition[:0], len(b.ids))
		return
	}
	s.rowsByPosition = sliceutil.Resize(s.rowsByPosition, len(b.ids))
	s.selectedBits = sliceutil.Resize(s.selectedBits, len(b.ids)/64+1)
	clear(s.selectedBits)
	for _, selector := range selectors {
		for _, position := range b.getBinding(selector).indexes {
			s.selectedBits[position>>6] |= 1 << (position & 63)
		}
	}
	ids := s.idBuffer
	for index, word := range s.selectedBits {
		for ; word != 0; word &= word - 1 {
			position := 64*index + bits.TrailingZeros64(word)
			s.rowsByPosition[position] = int32(len(ids))
			ids, s.positions = append(ids, b.ids[position]), append(s.positions, int32(position))
		}
	}
	s.ids, s.idBuffer = ids, ids
}

var sequence = func() (numbers [maxShardSeries]int32) {
	for i := range numbers {
		numbers[i] = int32(i)
	}
	return numbers
}()

// appendSequence appends the numbers from 0 to count-1.
func appendSequence(numbers []int32, count int) []int32 {
	numbers = append(numbers, sequence[:min(count, len(sequence))]...)
	for number := len(sequence); number < count; number++ {
		numbers = append(numbers, int32(number))
	}
	return numbers
}

// prepare allocates the points of a column, and reports whether any row is needed.
func (c *columnScan) prepare(b *binder, spec *column, source *sourceScan, steps matrix.Steps, arena *vector.Arena) bool {
	largest, total := 0, 0
	for _, selector := range spec.selectors {
		rowCount := b.getBinding(selector).rowCount
		largest, total = max(largest, rowCount), total+rowCount
	}
	if largest == 0 {
		return false
	}
	c.isNeeded, c.neededShare = c.isNeeded[:0], min(float64(total)/float64(len(source.ids)), 1)
	if largest < len(source.ids) {
		c.isNeeded = sliceutil.Resize(c.isNeeded, len(source.ids))
		clear(c.isNeeded)
		for _, selector := range spec.selectors {
			for _, position := range b.getBinding(selector).indexes {
				c.isNeeded[source.rowsByPosition[position]] = true
			}
		}
	}
	c.kernel.Reset(spec.spec, steps)
	b.attachKernel(&c.kernel)
	c.points = vector.Points{Values: arena.Allocate(len(source.ids) * steps.Count), StepCount: steps.Count}
	c.isUnrounded, c.residuals = spec.isUnrounded, window.Residuals{}
	if c.isUnrounded {
		c.residuals.Low = arena.Allocate(len(c.points.Values))
	}
	return true
}

// skipRows marks the rows from nextRow up to row as having no samples.
func (s *scanner) skipRows(row int) {
	for _, c := range s.active {
		from, to := s.nextRow*c.points.StepCount, row*c.points.StepCount
		matrix.FillAbsent(c.points.Values[from:to])
		if c.isUnrounded {
			matrix.FillAbsent(c.residuals.Low[from:to])
		}
	}
}

func (s *scanner) visitBatch(firstRow int, batch *store.Samples) {
	if firstRow > s.nextRow {
		s.skipRows(firstRow)
	}
	s.nextRow = firstRow + batch.SeriesCount
	for _, c := range s.active {
		c.extrapolateBatch(firstRow, batch)
	}
	for index := range batch.SeriesCount {
		s.series.Reset(batch.Timestamps, batch.GetValues(index), batch.Token, batch.MayHaveNaN)
		s.evaluateRow(firstRow+index, &s.series)
	}
}

// extrapolateBatch evaluates a rate over all series of a batch at once, if that pays,
// and sets isBatchExtrapolated.
func (c *columnScan) extrapolateBatch(firstRow int, batch *store.Samples) {
	c.isBatchExtrapolated = c.points.StepCount > 1 && !batch.MayHaveNaN && c.kernel.GetSpec().Function.IsExtrapolated() &&
		(len(c.isNeeded) == 0 || !slices.Contains(c.isNeeded[firstRow:][:batch.SeriesCount], false))
	if c.isBatchExtrapolated {
		c.kernel.ExtrapolateBatch(batch.Timestamps, batch.Values, batch.Token, c.points.Values[firstRow*c.points.StepCount:])
	}
}

// evaluateRow sets one row of the active columns from series.
func (s *scanner) evaluateRow(row int, series *window.Series) {
	s.progress.row, s.progress.rowCount = row, len(s.current.ids)
	for _, c := range s.active {
		switch {
		case c.isBatchExtrapolated:
			c.kernel.RepairResets(series, c.points.Row(row))
		case len(c.isNeeded) > 0 && !c.isNeeded[row]:
		case c.isUnrounded:
			c.kernel.EvaluateUnrounded(series, c.points.Row(row), &c.residuals, row*c.points.StepCount)
		case c.points.StepCount == 1:
			c.points.Values[row] = c.kernel.EvaluateStep(series)
		default:
			c.kernel.Evaluate(series, c.points.Row(row))
		}
	}
}

func newHistogramError() error {
	return ErrNeedsRawSamples.Errorf("the expression reads native histograms")
}

// readLeaf returns the rows of a leaf from its column.
func (s *scanner) readLeaf(b *binder, p *stage, leaf *programNode, stepCount int, arena *vector.Arena) (value, error) {
	bound, c := b.getBinding(leaf.shapeIndex), &s.columns[leaf.columnIndex]
	if bound.rowCount == 0 {
		return value{Points: vector.Points{StepCount: stepCount}}, nil
	}
	source := &s.sources[p.columns[leaf.columnIndex].sourceIndex]
	if source.err != nil {
		return value{}, source.err
	}
	for row := 0; len(source.histogramIDs) > 0 && row < bound.rowCount; row++ {
		if _, found := slices.BinarySearch(source.histogramIDs, b.ids[bound.getPosition(row)]); found {
			return value{}, newHistogramError()
		}
	}
	var rows []int32
	if bound.rowCount < len(source.ids) {
		s.indexes = sliceutil.Resize(s.indexes, bound.rowCount)
		rows = s.indexes
		for i, position := range bound.indexes {
			rows[i] = source.rowsByPosition[position]
		}
	}
	result := value{Points: vector.GatherRows(c.points, rows, arena), isShared: rows == nil}
	if leaf.IsUnrounded {
		low := vector.GatherRows(vector.Points{Values: c.residuals.Low, StepCount: stepCount}, rows, arena)
		result.residuals = &window.Residuals{Low: low.Values, Terms: c.residuals.Terms}
	}
	return result, nil
}
