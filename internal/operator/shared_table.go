package operator

import (
	"cmp"
	"sync"

	"panedb/internal/cell"
)

// sharedTable is an accumulator of sums that all units add to at once. A copy per
// worker of a table that outgrows the CPU caches would only cost memory and merges.
type sharedTable struct {
	// mutex is held exclusively to create groups, and shared to add to them.
	mutex       sync.RWMutex
	accumulator *accumulator
	// pageMutexes guard the cells, by page of the table.
	pageMutexes *[64]sync.Mutex
}

// usesSharedTable reports whether the rows of the current shard go to a sharedTable.
func (w *worker) usesSharedTable(j *job, rows value) bool {
	if j.Spec.Merge != cell.Sum || j.isCorrection || rows.StepCount <= 2*maxFixedStepCount || j.selectedGroups != nil || rows.hasResiduals() {
		return false
	}
	const cellBytes = 20
	return j.countGroups()*j.steps.Count*cellBytes > smallTableBytes
}

func (s *sharedTable) addRows(w *worker, j *job, rows value, firstStep int) error {
	if !s.lookUpGroups(w, j, rows) {
		if err := s.createGroups(w, j, rows); err != nil {
			return err
		}
	}
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	// Workers that waited at a page would follow each other through the next ones too.
	s.addGroups(w, rows, firstStep, (*sync.Mutex).TryLock)
	s.addGroups(w, rows, firstStep, func(mutex *sync.Mutex) bool { mutex.Lock(); return true })
	return nil
}

// addGroups adds the groups of w.groups for whose page lockPage succeeds, and removes them there.
func (s *sharedTable) addGroups(w *worker, rows value, firstStep int, lockPage func(*sync.Mutex) bool) {
	var locked *sync.Mutex
	unlockPage := func() {
		if locked != nil {
			locked.Unlock()
		}
		locked = nil
	}
	defer unlockPage()
	table := s.accumulator.table
	for group, groupRows := range w.listGroupRows(table.GroupCount()) {
		if mutex := &s.pageMutexes[table.FindPage(group)%len(s.pageMutexes)]; mutex != locked {
			unlockPage()
			if !lockPage(mutex) {
				continue
			}
			locked = mutex
		}
		table.AddGroupRows(group, groupRows, firstStep, rows.StepCount, rows.Values)
		for _, row := range groupRows {
			w.groups[row] = -1
		}
	}
}

func (s *sharedTable) lookUpGroups(w *worker, j *job, rows value) bool {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	return s.accumulator != nil && w.lookUpGroups(j, s.accumulator, rows)
}

func (s *sharedTable) createGroups(w *worker, j *job, rows value) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.accumulator == nil {
		s.accumulator, s.pageMutexes = j.newAccumulator(nil), new([64]sync.Mutex)
	}
	return cmp.Or(w.resolveGroups(j, s.accumulator, rows), j.checkMemory(s.accumulator))
}
