package graph

import (
	"maps"
	"slices"
	"sync"

	"panedb/internal/labelset"
	"panedb/internal/matrix"
	"panedb/internal/summary"
)

// source is a copy of the recent steps of one finalized summary, wherever that is
// placed. Its rows keep their numbers until a compaction replaces the whole source.
type source struct {
	numbering uint64

	// rows is modified with the mutex held.
	rows *labelset.List

	mutex sync.Mutex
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
	epoch uint64
	summary.Validity
}

func newSource() *source {
	s := &source{numbering: lastNumbering.Add(1), steps: map[int64]*sourceStep{}, latest: emptyColumn, rows: new(labelset.List)}
	s.rows.Share()
	return s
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

// insertRows sets the elements of rows with the given indexes.
func (s *source) insertRows(points *matrix.Matrix, indexes, rows []int32) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.rows.Update(func(writer *labelset.Writer) {
		writer.Reserve(len(rows) - writer.CountSets())
		for _, index := range indexes {
			rows[index] = writer.Insert(points.GetSet(int(index)))
		}
	})
	if points.Numbering == 0 {
		return
	}
	known := s.getTranslation(points.Numbering)
	for _, index := range indexes {
		number := points.Numbers[index]
		known.rows = padTo(known.rows, int(number)+1, noRow)
		known.rows[number] = rows[index]
	}
}

// dropSteps removes the steps that expire before watermark.
func (s *source) dropSteps(watermark int64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	maps.DeleteFunc(s.steps, func(_ int64, step *sourceStep) bool { return step.expiry < watermark })
}

// getRowView requires the mutex.
func (s *source) getRowView() rowView {
	rows := s.rows.GetPrefix()
	return rowView{rows, s.numbering, rows.RowCount()}
}

func (s *source) measureBytes() int64 {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	// Each row also has a point of the oldest step.
	bytes := s.rows.GetBytes() + 8*int64(s.rows.GetView().RowCount())
	for _, known := range s.translations {
		bytes += 4 * int64(cap(known.rows))
	}
	for _, step := range s.steps {
		bytes += stepOverheadBytes + step.bytes
	}
	return bytes
}
