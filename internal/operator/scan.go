package operator

import (
	"slices"

	"panedb/internal/matrix"
	"panedb/internal/operator/vector"
	"panedb/internal/operator/window"
	"panedb/internal/sliceutil"
	"panedb/internal/store"
)

// sourceScan is the result of scanning one source in one shard. Its rows are the
// series of all its selectors.
type sourceScan struct {
	ids []store.SeriesID
	// rowsByPosition maps a position in the shard to a row. It is set only if some
	// selector has fewer series than ids.
	rowsByPosition []int32
	// histogramIDs lists, ascending, the series that have native histograms.
	histogramIDs []store.SeriesID
	err          error

	idBuffer []store.SeriesID
}

// columnScan is one window function over the rows of a sourceScan.
type columnScan struct {
	kernel      window.Kernel
	points      vector.Points
	residuals   window.Residuals
	isUnrounded bool
	// isNeeded is empty if every row is needed. Other rows have undefined points.
	isNeeded []bool
}

// scanner evaluates the leaves of a program over one shard, at one epoch.
type scanner struct {
	sources []sourceScan
	columns []columnScan

	series  window.Series
	active  []*columnScan
	nextRow int
	current *sourceScan
	indexes []int32

	lookahead lookaheadScanner
}

func (s *scanner) scanSources(b *binder, reader *store.Reader, steps matrix.Steps, arena *vector.Arena) {
	p := b.program
	s.sources, s.columns = sliceutil.Resize(s.sources, len(p.sources)), sliceutil.Resize(s.columns, len(p.columns))
	for i := range p.sources {
		s.current = &s.sources[i]
		s.current.collectRows(b, p.sources[i].selectors)
		samples := emptyRange
		s.active = s.active[:0]
		for _, index := range p.sources[i].columns {
			if s.columns[index].prepare(b, &p.columns[index], s.current, steps, arena) {
				minTime, maxTime := p.columns[index].spec.GetSampleRange(steps)
				s.active, samples = append(s.active, &s.columns[index]), samples.unite(timeRange{minTime, maxTime})
			}
		}
		if len(s.active) == 0 {
			continue
		}
		var isDone bool
		if isDone, s.current.err = s.scanWithLookahead(reader, steps, samples); !isDone {
			s.current.err = s.scanRows(reader, samples, s.visitSeries)
		}
	}
}

// scanRows scans the current source. visit must call visitSeries.
func (s *scanner) scanRows(reader *store.Reader, samples timeRange, visit func(row int, samples *store.Samples)) error {
	s.nextRow = 0
	err := reader.Scan(s.current.ids, samples.minTime, samples.maxTime, visit)
	s.skipRows(len(s.current.ids))
	return err
}

// collectRows sets ids to the series of any of the selectors.
func (s *sourceScan) collectRows(b *binder, selectors []int) {
	s.histogramIDs, s.err, s.idBuffer = s.histogramIDs[:0], nil, s.idBuffer[:0]
	if len(selectors) == 1 && b.getBinding(selectors[0]).rowCount == len(b.ids) {
		s.ids = b.ids
		return
	}
	s.rowsByPosition = sliceutil.Resize(s.rowsByPosition, len(b.ids))
	clear(s.rowsByPosition)
	selectsAll := false
	for _, selector := range selectors {
		bound := b.getBinding(selector)
		selectsAll = selectsAll || bound.rowCount == len(b.ids)
		for _, position := range bound.indexes {
			s.rowsByPosition[position] = 1
		}
	}
	for position, id := range b.ids {
		if selectsAll || s.rowsByPosition[position] != 0 {
			s.rowsByPosition[position] = int32(len(s.idBuffer))
			s.idBuffer = append(s.idBuffer, id)
		}
	}
	s.ids = s.idBuffer
}

// prepare allocates the points of a column, and reports whether any row is needed.
func (c *columnScan) prepare(b *binder, spec *column, source *sourceScan, steps matrix.Steps, arena *vector.Arena) bool {
	largest := 0
	for _, selector := range spec.selectors {
		largest = max(largest, b.getBinding(selector).rowCount)
	}
	if largest == 0 {
		return false
	}
	c.isNeeded = c.isNeeded[:0]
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

func (s *scanner) visitSeries(row int, samples *store.Samples) {
	if samples.Histograms != nil {
		s.current.histogramIDs = append(s.current.histogramIDs, s.current.ids[row])
		return
	}
	if row > s.nextRow {
		s.skipRows(row)
	}
	s.nextRow = row + 1
	s.series.Reset(samples.Timestamps, samples.Values, samples.Token, samples.MayHaveNaN)
	for _, c := range s.active {
		switch {
		case len(c.isNeeded) > 0 && !c.isNeeded[row]:
		case c.isUnrounded:
			c.kernel.EvaluateUnrounded(&s.series, c.points.Row(row), &c.residuals, row*c.points.StepCount)
		case c.points.StepCount == 1:
			c.points.Values[row] = c.kernel.EvaluateStep(&s.series)
		default:
			c.kernel.Evaluate(&s.series, c.points.Row(row))
		}
	}
}

func newHistogramError() error {
	return ErrNeedsRawSamples.Errorf("the expression reads native histograms")
}

// readLeaf returns the rows of a leaf from its column.
func (s *scanner) readLeaf(b *binder, leaf *programNode, stepCount int, arena *vector.Arena) (value, error) {
	bound, c := b.getBinding(leaf.shapeIndex), &s.columns[leaf.columnIndex]
	if bound.rowCount == 0 {
		return value{Points: vector.Points{StepCount: stepCount}}, nil
	}
	source := &s.sources[b.program.columns[leaf.columnIndex].sourceIndex]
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
	if leaf.isUnrounded {
		low := vector.GatherRows(vector.Points{Values: c.residuals.Low, StepCount: stepCount}, rows, arena)
		result.residuals = &window.Residuals{Low: low.Values, Terms: c.residuals.Terms}
	}
	return result, nil
}
