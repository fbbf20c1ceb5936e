package window

import (
	"slices"

	"panedb/internal/matrix"
	"panedb/internal/sliceutil"
)

// Continuation evaluates rate and increase at one step of a Lookahead, from the
// samples after those that it recorded. Its results equal those of the kernels
// over all samples, bit for bit. It reuses its buffers.
type Continuation struct {
	lookahead *Lookahead
	step      int
	columns   []continuedColumn
	// windows has, by timeline and column, the windows of the last series of that
	// timeline. endings has the recent samples that they were computed for.
	windows []continuedWindow
	endings []ending
}

type continuedColumn struct {
	kernel     *Kernel
	output     []float64
	widthIndex int
	divisor    float64
}

type continuedWindow struct {
	extension
	start windowStart
	// hasResult is set if the window has a recorded sample and one more.
	hasResult bool
}

// ending describes the samples after the recorded ones.
type ending struct {
	lastTimestamp int64
	count         int32
	isSet         bool
}

// Start selects a step of lookahead, and removes all columns.
func (c *Continuation) Start(lookahead *Lookahead, step int) {
	c.lookahead, c.step, c.columns = lookahead, step, c.columns[:0]
	c.endings = sliceutil.Resize(c.endings, len(lookahead.lastAges))
	clear(c.endings)
}

// AddColumn adds a counter rate whose width the Lookahead has. kernel has been
// reset to that function and the one step, and output has one element per row.
func (c *Continuation) AddColumn(kernel *Kernel, output []float64) {
	c.columns = append(c.columns, continuedColumn{kernel, output, slices.Index(c.lookahead.widths, kernel.spec.Width), kernel.extrapolation.divisor})
	c.windows = sliceutil.Resize(c.windows, len(c.endings)*len(c.columns))
}

// Finish drops the reference to the Lookahead.
func (c *Continuation) Finish() { c.lookahead = nil }

// Evaluate sets one row of every column. series has all samples after the recorded
// ones, through the step, and may have earlier ones. If the row is invalid, it
// sets the row to matrix.Absent and reports false.
func (c *Continuation) Evaluate(row int, series *Series) bool {
	l := c.lookahead
	recorded := l.rows[row]
	if recorded.timeline < 0 {
		for _, column := range c.columns {
			column.output[row] = matrix.Absent
		}
		return false
	}
	timestamps := series.live.timestamps
	split := len(timestamps)
	for split > 0 && timestamps[split-1] > l.ends.Start {
		split--
	}
	recent, last, hasResets := series.live.values[split:], recorded.lastValue, recorded.resetCount > 0
	for _, value := range recent {
		hasResets, last = hasResets || value < last, value
	}
	windows := c.getWindows(int(recorded.timeline), timestamps[split:])
	firstIndex := (c.step*len(l.rows) + row) * len(l.widths)
	for i := range windows {
		column, window := &c.columns[i], &windows[i]
		if !window.hasResult {
			column.output[row] = matrix.Absent
			if window.start.count == 0 && len(recent) > 1 {
				column.output[row] = column.kernel.EvaluateStep(series)
			}
			continue
		}
		var first float64
		if len(l.firstValues) > 0 {
			first = l.firstValues[firstIndex+column.widthIndex]
		} else {
			first = recorded.lastValue - float64(l.firstDeltas[firstIndex+column.widthIndex])
		}
		increase := last - first
		if hasResets {
			increase = l.addResets(increase, recorded, window.start.firstAge, recent)
		}
		if isNearZero(first, increase, window.sampled, window.toStart) {
			column.output[row] = window.extrapolateCounter(first, increase, column.divisor)
		} else {
			column.output[row] = increase * window.factor
		}
	}
	return true
}

// addResets adds, in order, the values before the resets that follow the sample of firstAge.
func (l *Lookahead) addResets(increase float64, recorded lookaheadRow, firstAge int32, recent []float64) float64 {
	for _, reset := range l.resets[recorded.firstReset:][:recorded.resetCount] {
		if reset.age < firstAge {
			increase += reset.previous
		}
	}
	previous := recorded.lastValue
	for _, value := range recent {
		if value < previous {
			increase += previous
		}
		previous = value
	}
	return increase
}

// getWindows returns, by column, the windows of a timeline followed by recent.
func (c *Continuation) getWindows(timeline int, recent []int64) []continuedWindow {
	l := c.lookahead
	windows := c.windows[timeline*len(c.columns):][:len(c.columns)]
	current := ending{l.ends.Start - int64(l.lastAges[timeline]), int32(len(recent)), true}
	if len(recent) > 0 {
		current.lastTimestamp = recent[len(recent)-1]
	}
	if c.endings[timeline] == current {
		return windows
	}
	c.endings[timeline] = current
	starts, end := l.starts[(timeline*l.ends.Count+c.step)*len(l.widths):], l.ends.Time(c.step)
	for i, column := range c.columns {
		window := continuedWindow{start: starts[column.widthIndex]}
		if gapCount := window.start.count + current.count - 1; window.start.count > 0 && gapCount > 0 {
			start, first := end-l.widths[column.widthIndex], l.ends.Start-int64(window.start.firstAge)
			window.extension, window.hasResult = newExtension(start, first, current.lastTimestamp, end, gapCount, column.divisor), true
		}
		windows[i] = window
	}
	return windows
}
