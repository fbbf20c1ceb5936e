package operator

import (
	"slices"
	"sync"
	"time"

	"panedb/internal/operator/local"
	"panedb/internal/store"
	"panedb/internal/store/runs"
)

const (
	// The shards are searched for ended series each time that 1/reviewDivisor of all
	// have ended. A shard is replaced once 1/compactionDivisor of its own have.
	reviewDivisor, compactionDivisor = 16, 4
	// smallShardSeries is the size up to which two shards are merged whatever their ratio.
	smallShardSeries = 64
	// selectionMargin, in milliseconds, keeps a call at a slightly older epoch from
	// selecting series again that a newer one has dropped.
	selectionMargin = 30_000
)

// layout is the cached shards of one family in one partition. They hold every selected
// series, and some that have ended. New series form new shards, and small shards are
// merged, so the rows that are bound again are proportional to the series that change.
type layout struct {
	// lastUsed is guarded by familyState.mutex, and the other fields by mutex.
	lastUsed time.Time

	mutex     sync.Mutex
	selection selection
	// assigned is the last list that updateShards has received.
	assigned runs.List
	// accountedBytes is the last result of measureBytes that the cache has counted.
	accountedBytes int64
	// shards is replaced, never modified, because running calls read it.
	shards []*shard
	// ended is the series of the shards that assigned lacks.
	ended runs.List
	// reviewedEndedCount is the number of ended series that the last review left.
	reviewedEndedCount int
	newestEpochNumber  uint64
	// recentAges bounds the watermark minus the timestamps that calls have read since the
	// watermark rotatedAt, and in the period before. Selecting both keeps calls with
	// different windows from changing the selections back and forth.
	recentAges [2]local.AgeRange
	rotatedAt  int64
	// lastSteps holds the two latest distinct times that were evaluated, the latest first.
	// recentCallCount counts the calls since lastSteps changed.
	lastSteps       [2]int64
	recentCallCount int
}

// recordStep reports whether a slightly earlier step was evaluated before, or several calls share
// this one. That is not so for a hedged request, or for a summary whose panes outlast a lookahead.
func (l *layout) recordStep(step int64) bool {
	const minSharingCallCount = 3
	if step > l.lastSteps[0] {
		l.lastSteps, l.recentCallCount = [2]int64{step, l.lastSteps[0]}, 0
	}
	l.recentCallCount++
	return l.recentCallCount >= minSharingCallCount || l.lastSteps[0]-l.lastSteps[1] <= lookaheadIdleTimeout.Milliseconds()
}

// isWarm reports whether two earlier calls, the last of them recent, have probably left lookaheads for step.
func (l *layout) isWarm(step int64) bool {
	return l.lastSteps[1] != 0 && step-l.lastSteps[0] <= lookaheadIdleTimeout.Milliseconds()
}

// updateSelections returns at least the series of bases with samples in the range.
func (l *layout) updateSelections(reader *store.Reader, bases local.BaseSet, samples local.TimeRange) runs.List {
	watermark := reader.Epoch().Watermark
	if l.selection.parts == nil {
		l.recentAges, l.rotatedAt = [2]local.AgeRange{local.EmptyAges, local.EmptyAges}, watermark
	} else if watermark-l.rotatedAt > idleTimeout.Milliseconds() {
		l.recentAges, l.rotatedAt = [2]local.AgeRange{local.EmptyAges, l.recentAges[0]}, watermark
	}
	l.recentAges[0] = l.recentAges[0].Unite(local.AgeRange{MinAge: watermark - samples.MaxTime, MaxAge: watermark - samples.MinTime})
	ages := l.recentAges[0].Unite(l.recentAges[1])
	return l.selection.updateSeries(reader, bases, local.TimeRange{MinTime: watermark - ages.MaxAge - selectionMargin, MaxTime: watermark - ages.MinAge})
}

// updateShards makes the shards hold all of selected, a result of updateSelections for
// reader. It returns the number of new series.
func (l *layout) updateShards(reader *store.Reader, s sharder, selected runs.List) int {
	l.newestEpochNumber = max(l.newestEpochNumber, reader.Epoch().Number)
	if runs.Equal(selected, l.assigned) {
		return 0
	}
	added := runs.Subtract(runs.Subtract(selected, l.assigned), l.ended)
	l.assigned, l.ended = selected, runs.Unite([]runs.List{runs.Subtract(l.ended, selected), runs.Subtract(l.assigned, selected)})
	// An older epoch lacks the newest series, which have not ended.
	endedCount := l.ended.Count()
	isReviewDue := reader.Epoch().Number == l.newestEpochNumber && endedCount-l.reviewedEndedCount > (selected.Count()+endedCount)/reviewDivisor
	if len(added) == 0 && !isReviewDue {
		return 0
	}
	edit := layoutEdit{sharder: s, shards: slices.Clone(l.shards)}
	if isReviewDue {
		l.ended = runs.Subtract(l.ended, edit.dropEndedSeries(l.ended))
		l.reviewedEndedCount = l.ended.Count()
	}
	if len(added) > 0 {
		edit.addSeries(reader, added.Expand())
	}
	edit.mergeShards()
	for _, edited := range edit.shards {
		if edited.isUnpublished() {
			edited.epochNumber = l.newestEpochNumber
		}
	}
	l.shards = edit.shards
	return added.Count()
}

// measureBytes returns the size without bindings and lookaheads.
func (l *layout) measureBytes() int64 {
	const layoutBytes, shardBytes, runBytes, runCopyCount = 512, 128, 16, 2
	total := layoutBytes + runBytes*runCopyCount*(len(l.assigned)+len(l.ended))
	for _, s := range l.shards {
		total += shardBytes + 8*len(s.ids) + 4*len(s.keys)
	}
	return int64(total)
}

// layoutEdit builds the next list of shards of a layout.
type layoutEdit struct {
	sharder
	shards []*shard
}

// isUnpublished reports whether the running layoutEdit has created s.
func (s *shard) isUnpublished() bool { return s.epochNumber == 0 }

// dropEndedSeries replaces the shards that have many ended series, and returns those that it has dropped.
func (e *layoutEdit) dropEndedSeries(ended runs.List) runs.List {
	var dropped []runs.Run
	for index, old := range e.shards {
		endedPositions := appendPositions(nil, old.ids, ended)
		if compactionDivisor*len(endedPositions) < len(old.ids) {
			continue
		}
		compacted := &shard{hasGrowingKeys: old.hasGrowingKeys}
		for position, id := range old.ids {
			if len(endedPositions) > 0 && int(endedPositions[0]) == position {
				endedPositions, dropped = endedPositions[1:], append(dropped, runs.Run{Start: id, End: id + 1})
			} else {
				compacted.appendSeries(old, position)
			}
		}
		compacted.inheritLookaheads(old)
		e.shards[index] = compacted
	}
	e.shards = slices.DeleteFunc(e.shards, func(s *shard) bool { return len(s.ids) == 0 })
	return runs.Normalize(dropped)
}

// addSeries assigns ascending ids, none of which is in a shard.
func (e *layoutEdit) addSeries(reader *store.Reader, ids []store.SeriesID) {
	added := &shard{ids: reader.GroupByProducer(ids)}
	if e.key != nil {
		added.keys = e.key.HashSeries(reader, added.ids)
		added = e.extendShards(added)
	}
	e.shards = append(e.shards, e.packShards(added)...)
}

// findShards maps each of keys that a shard holds to the index of that shard. A search
// of all shards takes a nanosecond per series, where an index would take 16 bytes.
func (e *layoutEdit) findShards(keys []local.KeyHash) map[local.KeyHash]int {
	var filter [1 << 10]uint64
	for _, key := range keys {
		filter[key>>22] |= 1 << (key >> 16 % 64)
	}
	indexes := map[local.KeyHash]int{}
	for index, s := range e.shards {
		for position, key := range s.keys {
			if filter[key>>22]&(1<<(key>>16%64)) != 0 && (position == 0 || key != s.keys[position-1]) {
				indexes[key] = index
			}
		}
	}
	return indexes
}

// extendShards moves each series whose key a shard holds to that shard, and returns the others.
func (e *layoutEdit) extendShards(added *shard) (remaining *shard) {
	remaining = &shard{}
	indexes, additions := e.findShards(added.keys), make([]*shard, len(e.shards))
	for position, key := range added.keys {
		target := remaining
		if index, found := indexes[key]; found {
			if additions[index] == nil {
				additions[index] = &shard{}
			}
			target = additions[index]
		}
		target.appendSeries(added, position)
	}
	var shards []*shard
	for index, s := range e.shards {
		if additions[index] == nil {
			shards = append(shards, s)
		} else {
			shards = append(shards, e.splitGrownShard(concatenateShards(s, additions[index]))...)
		}
	}
	e.shards = shards
	return remaining
}

// splitGrownShard bounds the series that the next growth of a key of grown binds again.
func (e *layoutEdit) splitGrownShard(grown *shard) []*shard {
	parts := []*shard{grown}
	if len(grown.ids) > 2*maxKeyedShardSeries {
		parts = sharder{e.key, maxKeyedShardSeries}.packShards(grown)
		parts[0].inheritLookaheads(grown)
	}
	for _, part := range parts {
		part.hasGrowingKeys = true
	}
	return parts
}

func concatenateShards(first, second *shard) *shard {
	result := &shard{ids: slices.Concat(first.ids, second.ids), keys: slices.Concat(first.keys, second.keys), hasGrowingKeys: first.hasGrowingKeys || second.hasGrowingKeys}
	if len(second.ids) > len(first.ids) {
		first = second
	}
	result.inheritLookaheads(first)
	return result
}

// mergeShards merges neighbors of similar size, so a series is bound again only a logarithmic number of times.
func (e *layoutEdit) mergeShards() {
	var stacks [2][]*shard
	for _, next := range e.shards {
		stack := &stacks[0]
		if next.lacksPartitionLabel() {
			stack = &stacks[1]
		}
		for last := len(*stack) - 1; last >= 0 && e.shouldMerge((*stack)[last], next); last-- {
			next, *stack = concatenateShards((*stack)[last], next), (*stack)[:last]
		}
		*stack = append(*stack, next)
	}
	e.shards = slices.Concat(stacks[:]...)
}

func (e *layoutEdit) shouldMerge(larger, smaller *shard) bool {
	if len(larger.ids) < len(smaller.ids) {
		larger, smaller = smaller, larger
	}
	total := len(larger.ids) + len(smaller.ids)
	if total > maxKeyedShardSeries && (larger.hasGrowingKeys || smaller.hasGrowingKeys) {
		return false
	}
	return total <= e.targetSize && (total <= smallShardSeries || larger.isUnpublished() || len(larger.ids) <= 2*len(smaller.ids))
}
