package backfill

import (
	"cmp"
	"io"
	"slices"
	"time"

	"github.com/prometheus/prometheus/model/textparse"
)

// OpenMetrics has one series after another, but the cluster's blocks follow the order of arrival. In
// the order of the file, every block would span all of its time, and never be merged.
const (
	textWindowWidth = int64(12 * time.Hour / time.Millisecond)
	// A run continues into later windows until it has minRunBytes, which bounds the memory of the index.
	minRunBytes = 4 << 10
	// A unit continues into later windows until it has minUnitBytes, which bounds the number of requests.
	minUnitBytes = 1 << 20
)

// textRun is consecutive lines whose samples begin in one window of time.
type textRun struct {
	textRange
	window int64
}

// textIndex divides an OpenMetrics file into runs.
type textIndex struct{ runs []textRun }

// addRange parses the next lines of the file.
func (x *textIndex) addRange(file io.ReaderAt, added textRange) error {
	previous, previousWindow, isFirst := textLine{added.firstLine - 1, added.offset}, int64(0), true
	var sharedTypeLine string
	return parseText(file, []textRange{added}, func(parser textparse.Parser, line textLine, typeLine []byte) {
		_, timestamp, _ := parser.Series()
		window := *timestamp / textWindowWidth
		if last := len(x.runs) - 1; isFirst || window < previousWindow || window > x.runs[last].window && x.runs[last].size >= minRunBytes {
			if sharedTypeLine != string(typeLine) {
				sharedTypeLine = string(typeLine)
			}
			x.runs = append(x.runs, textRun{textRange{offset: previous.end, firstLine: previous.number + 1, typeLine: sharedTypeLine}, window})
		}
		run := &x.runs[len(x.runs)-1]
		run.size, previous, previousWindow, isFirst = line.end-run.offset, line, window, false
	})
}

// groupRuns returns the runs in time order, in groups of up to about maxBytes.
func (x *textIndex) groupRuns(maxBytes int64) (groups [][]textRange) {
	slices.SortStableFunc(x.runs, func(a, b textRun) int { return cmp.Compare(a.window, b.window) })
	size := maxBytes
	for index, run := range x.runs {
		if size+run.size > maxBytes || size >= minUnitBytes && run.window != x.runs[index-1].window {
			groups, size = append(groups, nil), 0
		}
		groups[len(groups)-1], size = append(groups[len(groups)-1], run.textRange), size+run.size
	}
	return groups
}
