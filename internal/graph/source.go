package graph

import (
	"maps"
	"slices"
	"sync"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/zeebo/xxh3"

	"panedb/internal/operator/vector"
)

// source is a copy of the recent steps of one finalized summary, wherever that is
// placed. Its rows keep their numbers until compactRows replaces the whole source.
type source struct {
	numbering uint64

	mutex sync.Mutex
	rows  vector.StoredRows
	index vector.LabelIndex
	// successors holds, for each row, the one after it in the last complete read. Reads
	// are in label order, so this predicts nearly every row with no lookup.
	successors []int32
	steps      map[int64]*sourceStep
	// latest is the column that the next new one probably resembles.
	latest *column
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

// storeVersion requires the mutex.
func (s *source) storeVersion(request stepRequest, time int64, version columnVersion) {
	expiry, isKept := request.getExpiry(time)
	step := s.steps[time]
	switch {
	case !isKept:
		return
	case step == nil:
		step = &sourceStep{versions: [2]columnVersion{version}}
		s.steps[time] = step
	case step.versions[0].stamp.epoch < version.stamp.epoch:
		step.versions = [2]columnVersion{version, step.versions[0]}
	}
	step.expiry = max(step.expiry, expiry)
	if previous := s.steps[time-request.Interval]; previous == nil || previous.versions[0].column != version.column {
		step.bytes = max(step.bytes, version.column.measureBytes())
	}
}

// findRows returns the row of each label set, and appends the new ones. isComplete
// reports that sets has all rows of some steps.
func (s *source) findRows(sets []labels.Labels, isComplete bool) []int32 {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	rows, previous := make([]int32, len(sets)), int32(noRow)
	var buffer []byte
	for i, set := range sets {
		if previous != noRow && labels.Equal(s.rows[s.successors[previous]], set) {
			rows[i] = s.successors[previous]
		} else {
			buffer = set.Bytes(buffer)
			rows[i] = s.index.Insert(xxh3.Hash128(buffer))
			if int(rows[i]) == len(s.rows) {
				s.rows, s.successors = append(s.rows, set), append(s.successors, 0)
			}
			if previous != noRow && isComplete {
				s.successors[previous] = rows[i]
			}
		}
		previous = rows[i]
	}
	return rows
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
	hasFewEndedRows := func() bool { return len(s.rows) < 2*findPresentRows(columns, len(s.rows)).countRows()+minEndedRowCount }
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
	compacted, liveRows := newSource(), findPresentRows(columns, len(s.rows)).listRows()
	sets := make([]labels.Labels, len(liveRows))
	for i, row := range liveRows {
		sets[i] = s.rows[row]
	}
	compacted.findRows(sets, true)
	for _, time := range times {
		step, output := s.steps[time], newColumnWriter(emptyColumn)
		for newRow, oldRow := range liveRows {
			output.setPoint(int32(newRow), step.versions[0].column.getPoint(oldRow))
		}
		compacted.latest = output.finishColumn(compacted.latest)
		compacted.steps[time] = &sourceStep{[2]columnVersion{{compacted.latest, step.versions[0].stamp}}, step.expiry, min(step.bytes, compacted.latest.measureBytes())}
	}
	return compacted
}

func (s *source) measureBytes() int64 {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	const rowBytes = 16 + 4 + 8 // The labels' header, the successor and a point of the oldest step.
	bytes := s.index.MeasureBytes()
	if len(s.rows) > 0 {
		bytes += int64(len(s.rows)) * (rowBytes + int64(s.rows[len(s.rows)/2].ByteSize()))
	}
	for _, step := range s.steps {
		bytes += stepOverheadBytes + step.bytes
	}
	return bytes
}
