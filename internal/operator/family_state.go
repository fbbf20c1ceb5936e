package operator

import (
	"maps"
	"slices"
	"sync"
	"time"

	"panedb/internal/cell"
	"panedb/internal/operator/dictionary"
	"panedb/internal/operator/local"
	"panedb/internal/store"
	"panedb/internal/tenant"
)

// stateKey identifies the families that can share shards.
type stateKey struct {
	tenant          tenant.ID
	bases, shardKey local.Identity
	// ageClass separates the families that read old samples, and so many ended series.
	ageClass int
}

// shapeSlot is the position of one shape in the bindings of every shard.
type shapeSlot struct {
	index int
	// userCount counts the running calls that use the index.
	userCount int
	usage
	// dictionary is set only for a groupShape or a resultShape. settledGroupCount is 0, or its size
	// after its last abrupt growth, and lastGroupCount that after the last call.
	dictionary                        *dictionary.Dictionary
	settledGroupCount, lastGroupCount int
}

// recordGroupCount follows a call. Churn adds groups gradually. A call that adds a quarter has
// bound more partitions or rows than the earlier ones, so it does not show that any group has ended.
func (s *shapeSlot) recordGroupCount() {
	count := s.dictionary.CountGroups()
	if s.settledGroupCount == 0 || count > s.lastGroupCount+s.lastGroupCount/4 {
		s.settledGroupCount = count
	}
	s.lastGroupCount = count
}

// hasManyNewGroups reports whether the dictionary has grown by half. As many groups have probably ended.
func (s *shapeSlot) hasManyNewGroups() bool {
	const minGrowth = 64
	return s.settledGroupCount > 0 && s.dictionary.CountGroups() > s.settledGroupCount+s.settledGroupCount/2+minGrowth
}

// familyState is what a family keeps between calls.
type familyState struct {
	// usage is guarded by bindingCache.mutex.
	usage

	mutex       sync.Mutex
	layouts     map[store.InstanceID]*layout
	slots       map[local.Identity]*shapeSlot
	slotCount   int
	freeIndexes []int
}

func (s *familyState) getLayout(instanceID store.InstanceID) *layout {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.layouts[instanceID] == nil {
		s.layouts[instanceID] = &layout{}
	}
	s.layouts[instanceID].lastUsed = time.Now()
	return s.layouts[instanceID]
}

// acquireSlots gives the shapes of a program their cached positions and dictionaries.
func (s *familyState) acquireSlots(p *program) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for i := range p.shapes {
		use := &p.shapes[i]
		slot := s.slots[use.ID]
		use.isNew = slot == nil
		if use.isNew {
			slot = &shapeSlot{index: s.allocateIndex()}
			s.slots[use.ID] = slot
		}
		if use.dictionary != nil && (use.isNew || slot.hasManyNewGroups()) {
			use.dictionary.ID = cell.NewNumberingID()
			slot.dictionary, slot.settledGroupCount = use.dictionary, 0
		}
		slot.userCount++
		use.slot, use.dictionary = slot.index, slot.dictionary
	}
	p.slotCount = s.slotCount
}

func (s *familyState) allocateIndex() (index int) {
	if last := len(s.freeIndexes) - 1; last >= 0 {
		index, s.freeIndexes = s.freeIndexes[last], s.freeIndexes[:last]
		return index
	}
	s.slotCount++
	return s.slotCount - 1
}

func (s *familyState) releaseSlots(p *program) {
	now := time.Now()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, use := range p.shapes {
		slot := s.slots[use.ID]
		slot.userCount--
		slot.recordUse(now)
		if use.dictionary != nil && use.dictionary == slot.dictionary {
			slot.recordGroupCount()
		}
	}
}

// removeIdleParts returns the indexes of the slots that it removes, and what remains.
func (s *familyState) removeIdleParts(now time.Time) (removedIndexes []int, dictionaries []*dictionary.Dictionary, layouts []*layout) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for id, slot := range s.slots {
		if slot.userCount == 0 && slot.isIdle(now) {
			removedIndexes = append(removedIndexes, slot.index)
			delete(s.slots, id)
		} else if slot.dictionary != nil {
			dictionaries = append(dictionaries, slot.dictionary)
		}
	}
	maps.DeleteFunc(s.layouts, func(_ store.InstanceID, l *layout) bool { return now.Sub(l.lastUsed) > idleTimeout })
	return removedIndexes, dictionaries, slices.Collect(maps.Values(s.layouts))
}

// sweep removes what has expired, and returns the size of the rest and of its lookaheads.
// Calls may be using s. An index is reused only after no shard has a binding at it.
func (s *familyState) sweep(now time.Time) (totalBytes, lookaheadBytes int64) {
	removedIndexes, dictionaries, layouts := s.removeIdleParts(now)
	for _, d := range dictionaries {
		totalBytes += d.MeasureBytes()
	}
	for _, l := range layouts {
		l.mutex.Lock()
		shards := l.shards
		totalBytes += l.measureBytes()
		l.mutex.Unlock()
		for _, shard := range shards {
			bindings, lookaheads := shard.sweep(now, removedIndexes)
			totalBytes, lookaheadBytes = totalBytes+bindings+lookaheads, lookaheadBytes+lookaheads
		}
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.freeIndexes = append(s.freeIndexes, removedIndexes...)
	return totalBytes, lookaheadBytes
}

func (s *shard) sweep(now time.Time, removedIndexes []int) (bindingBytes, lookaheadBytes int64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, index := range removedIndexes {
		if index < len(s.bindings) && s.bindings[index] != nil {
			s.bindingBytes -= s.bindings[index].measureBytes()
			s.bindings[index] = nil
		}
	}
	s.lookaheads = slices.DeleteFunc(s.lookaheads, func(cached *cachedLookahead) bool { return cached.isIdle(now) })
	for _, cached := range s.lookaheads {
		lookaheadBytes += cached.bytes
	}
	return s.bindingBytes + int64(8*len(s.bindings)), lookaheadBytes
}
