package graph

import (
	"maps"
	"slices"
	"sync"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/zeebo/xxh3"

	"panedb/internal/matrix"
	"panedb/internal/operator/vector"
)

// source is a copy of the recent steps of one finalized summary, wherever that is
// placed. Its rows keep their numbers until compactRows replaces the whole source.
type source struct {
	numbering uint64

	mutex sync.Mutex
	rows  vector.StoredRows
	index vector.LabelIndex
	// translations holds the most recently used ones, the newest first.
	translations []*translation
	steps        map[int64]*sourceStep
	// latest is the column that the next new one probably resembles.
	latest  *column
	fetches []*fetch
}

// sourceStep holds a column at two epochs, the newer first, because queries still read
// the published epoch while the graph advances to the next.
type sourceStep struct {
	versions [2]columnVersion
	expiry   int64
	bytes    int64
}

type columnVersion struct {
	// column is nil if there is no such version.
	column *column
	stamp  *readStamp
}

// readStamp describes the summary.Result that a column came from.
type readStamp struct {
	epoch, generation uint64
	minTime           int64
}

func newSource() *source {
	return &source{numbering: lastNumbering.Add(1), steps: map[int64]*sourceStep{}, latest: emptyColumn}
}

// findVersion returns the newest version up to epoch. It requires the mutex.
func (s *source) findVersion(time int64, epoch uint64) columnVersion {
	if step := s.steps[time]; step != nil {
		for _, version := range step.versions {
			if version.column != nil && version.stamp.epoch <= epoch {
				return version
			}
		}
	}
	return columnVersion{}
}

// storeVersion returns version, or the equal one that a concurrent refresh has stored. It requires the mutex.
func (s *source) storeVersion(request stepRequest, time int64, version columnVersion) columnVersion {
	expiry, isKept := request.getExpiry(time)
	step := s.steps[time]
	switch {
	case !isKept:
		return version
	case step == nil:
		step = &sourceStep{versions: [2]columnVersion{version}}
		s.steps[time] = step
	case step.versions[0].stamp.epoch == version.stamp.epoch:
		version = step.versions[0]
	case step.versions[0].stamp.epoch < version.stamp.epoch:
		step.versions = [2]columnVersion{version, step.versions[0]}
	}
	step.expiry = max(step.expiry, expiry)
	if previous := s.steps[time-request.Interval]; previous == nil || previous.versions[0].column != version.column {
		step.bytes = max(step.bytes, version.column.measureBytes())
	}
	return version
}

// translation maps the Numbers of one matrix.Matrix.Numbering to rows, or to noRow.
type translation struct {
	numbering uint64
	rows      []int32
}

// getTranslation requires the mutex.
func (s *source) getTranslation(numbering uint64) *translation {
	const maxTranslationCount = 4 // Each pane width of a summary has its own numbering.
	index := slices.IndexFunc(s.translations, func(known *translation) bool { return known.numbering == numbering })
	if index < 0 {
		index = min(len(s.translations), maxTranslationCount-1)
		s.translations = append(s.translations[:index], &translation{numbering: numbering})
	}
	found := s.translations[index]
	copy(s.translations[1:], s.translations[:index])
	s.translations[0] = found
	return found
}

// findRows returns the source row of each row of points, and appends the new ones.
func (s *source) findRows(points *matrix.Matrix) []int32 {
	rows, unknown := s.translateRows(points)
	// Rows that end together share pages, which are empty at later steps.
	if points.Steps.Count > 1 {
		unknown = sortByLastPoint(points, unknown)
	}
	for batch := range slices.Chunk(unknown, maxBindCount) {
		s.insertRows(points, batch, rows)
	}
	return rows
}

// translateRows is findRows for the rows with known Numbers. It also returns the indexes of the others.
func (s *source) translateRows(points *matrix.Matrix) (rows, unknown []int32) {
	rows = make([]int32, points.RowCount())
	s.mutex.Lock()
	defer s.mutex.Unlock()
	var known []int32
	if points.Numbering != 0 {
		known = s.getTranslation(points.Numbering).rows
	}
	for i := range rows {
		if known != nil && int(points.Numbers[i]) < len(known) && known[points.Numbers[i]] != noRow {
			rows[i] = known[points.Numbers[i]]
		} else {
			unknown = append(unknown, int32(i))
		}
	}
	s.index.Reserve(len(unknown) - len(s.rows))
	return rows, unknown
}

// sortByLastPoint orders rows of points by the step of their last point, the latest first.
func sortByLastPoint(points *matrix.Matrix, rows []int32) []int32 {
	if len(rows) <= pageLength {
		return rows
	}
	byAge := make([][]int32, points.Steps.Count+1)
	for _, row := range rows {
		values, age := points.Row(int(row)), 0
		for age < len(values) && !isPresent(values[len(values)-1-age]) {
			age++
		}
		byAge[age] = append(byAge[age], row)
	}
	return slices.Concat(byAge...)
}

// insertRows sets the elements of rows with the given indexes, by their labels.
func (s *source) insertRows(points *matrix.Matrix, indexes, rows []int32) {
	hashes := make([]xxh3.Uint128, len(indexes))
	var buffer []byte
	for i, index := range indexes {
		buffer = points.Labels[index].Bytes(buffer)
		hashes[i] = xxh3.Hash128(buffer)
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for i, index := range indexes {
		rows[index] = s.index.Insert(hashes[i])
		s.rows = extendTo(s.rows, int(rows[index])+1, points.Labels[index])
	}
	if points.Numbering == 0 {
		return
	}
	known := s.getTranslation(points.Numbering)
	for _, index := range indexes {
		known.rows = extendTo(known.rows, int(points.Numbers[index])+1, noRow)
		known.rows[points.Numbers[index]] = rows[index]
	}
}

// dropSteps removes the steps that expire before watermark.
func (s *source) dropSteps(watermark int64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	maps.DeleteFunc(s.steps, func(_ int64, step *sourceStep) bool { return step.expiry < watermark })
}

// minEndedRowCount keeps small sources from being renumbered.
const minEndedRowCount = 256

// compactRows returns s or, once most of its rows have ended, a source without them.
// Operators then bind all rows again, which costs no more than binding the ended ones did.
func (s *source) compactRows() *source {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	columns := []*column{s.latest}
	hasFewEndedRows := func() bool { return len(s.rows) < 2*findPresentRows(columns).countRows()+minEndedRowCount }
	if hasFewEndedRows() {
		return s
	}
	times := slices.Sorted(maps.Keys(s.steps))
	for _, time := range times {
		columns = append(columns, s.steps[time].versions[0].column)
	}
	if hasFewEndedRows() {
		return s
	}
	compacted, liveRows := newSource(), slices.Collect(findPresentRows(columns).iterateRows)
	sets := make([]labels.Labels, len(liveRows))
	for i, row := range liveRows {
		sets[i] = s.rows[row]
	}
	compacted.findRows(&matrix.Matrix{Labels: sets})
	for _, time := range times {
		step, output := s.steps[time], newColumnWriter(emptyColumn)
		for index := range countPages(len(liveRows)) {
			points := make([]float64, 0, pageLength)
			for _, oldRow := range getPageElements(liveRows, index) {
				points = append(points, step.versions[0].column.getPoint(oldRow))
			}
			output.setPoints(index, points, [2]page{compacted.latest.getPage(index)})
		}
		compacted.latest = output.finishColumn(compacted.latest)
		compacted.steps[time] = &sourceStep{[2]columnVersion{{compacted.latest, step.versions[0].stamp}}, step.expiry, min(step.bytes, compacted.latest.measureBytes())}
	}
	return compacted
}

func (s *source) measureBytes() int64 {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	const rowBytes = 16 + 8 // The labels' header, and a point of the oldest step.
	bytes := s.index.MeasureBytes()
	for _, known := range s.translations {
		bytes += 4 * int64(cap(known.rows))
	}
	if len(s.rows) > 0 {
		bytes += int64(len(s.rows)) * (rowBytes + int64(s.rows[len(s.rows)/2].ByteSize()))
	}
	for _, step := range s.steps {
		bytes += stepOverheadBytes + step.bytes
	}
	return bytes
}
