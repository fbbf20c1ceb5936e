package summary

import (
	"slices"
	"time"

	"panedb/internal/cell"
	"panedb/internal/compiler"
	"panedb/internal/matrix"
	"panedb/internal/syncutil"
	"panedb/internal/topology"
	"panedb/internal/wire"
)

// snapshot is consecutive panes of a tile set at one epoch.
//
//	snapshot = summary epoch uvarint(change epoch) varint(min time) varint(max age) varint(fill cost) byte(tier) table
type snapshot struct {
	summary  compiler.Summary
	epoch    topology.Epoch
	validity Validity
	maxAge   int64
	fillCost time.Duration
	tier     costTier
	table    *cell.Table
}

// encodeHeader appends all but the table.
func (s snapshot) encodeHeader(encoder *wire.Encoder) {
	s.summary.Encode(encoder)
	topology.EncodeEpoch(encoder, s.epoch)
	encoder.Uvarint(s.validity.getLastEpoch())
	encoder.Varint(s.validity.MinTime)
	encoder.Varint(s.maxAge)
	encoder.Varint(int64(s.fillCost))
	encoder.Byte(byte(s.tier))
}

func decodeSnapshot(decoder *wire.Decoder) snapshot {
	s := snapshot{
		summary: compiler.DecodeSummary(decoder), epoch: topology.DecodeEpoch(decoder), validity: newCoarseValidity(decoder.Uvarint(), decoder.Varint()),
		maxAge: decoder.Varint(), fillCost: time.Duration(decoder.Varint()), tier: min(costTier(decoder.Byte()), tierCount-1), table: cell.DecodeTable(decoder),
	}
	if s.table == nil || s.table.Steps().Count == 0 || s.epoch.Number == 0 {
		decoder.Failf("the snapshot of epoch %d has no panes", s.epoch.Number)
	}
	return s
}

// exportedSet is the published state of a tile set, from which snapshots are taken without o.mutex.
type exportedSet struct {
	// header has no table.
	header  snapshot
	history *cell.History
	// newestRun is the last run of panes.
	newestRun matrix.Steps
}

// exportSet returns the set of e with the longest newest run of panes, or nil.
func (o *owner) exportSet(e *entry) (longest *exportedSet) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	for _, t := range e.sets {
		if t.isFilling || t.isSuperseded() || len(t.panes) == 0 {
			continue
		}
		if run := t.panes[len(t.panes)-1]; longest == nil || run.Count > longest.newestRun.Count {
			header := snapshot{summary: e.summary, epoch: t.epoch, validity: t.validity, maxAge: max(e.maxAge, e.getRetainedAge()), fillCost: e.costs.Fills, tier: e.tier}
			longest = &exportedSet{header, t.history, run}
		}
	}
	return longest
}

// encodeTail returns a snapshot of the unsettled panes of e and its header, or nil if no set holds them.
func (o *owner) encodeTail(e *entry) (header snapshot, payload []byte) {
	// An advance can drop the oldest pane during an encoding, and is published soon after.
	const maxAttempts, retryDelay = 3, 20 * time.Millisecond
	for range maxAttempts {
		set := o.exportSet(e)
		if set == nil {
			break
		}
		run := set.newestRun
		run = run.Slice(max(run.CountThrough(getSettledTime(set.header.epoch, e.descriptor))-minStoredPanes, 0), run.Count)
		var encoder wire.Encoder
		set.header.encodeHeader(&encoder)
		if set.history.EncodePanes(&encoder, set.header.epoch.Number, run) {
			return set.header, encoder.Bytes
		}
		time.Sleep(retryDelay)
	}
	return snapshot{}, nil
}

// restoreSet adds a set at the epoch of the first of snapshots, with the panes of all. It replaces the idle
// sets of the entry, unless those are live, and advances from its first read on. It returns the added bytes.
func (o *owner) restoreSet(snapshots ...snapshot) int64 {
	newest := snapshots[0]
	d, grid := o.service.getDescriptor(newest.summary), cell.GetGrid(newest.table.Steps())
	history := grid.NewHistory(newest.table.Spec(), int(newest.maxAge/grid.PaneWidth), newest.epoch)
	for _, part := range snapshots {
		history.Load(part.table, newest.epoch.Number)
	}
	o.mutex.Lock()
	defer o.mutex.Unlock()
	e := o.addEntry(d, grid)
	if e.isLive() && !e.isFilling() && len(e.sets) > 0 {
		return 0
	}
	for _, t := range slices.Backward(e.sets) {
		if !t.isPinned() {
			t.remove()
		}
	}
	t := e.addSet(history)
	t.setValidity(newest.validity)
	e.isRestored, e.tier, e.costs.Fills = true, max(e.tier, newest.tier), max(e.costs.Fills, newest.fillCost)
	t.publishState(nil)
	o.markAge(e, newest.maxAge-grid.PaneWidth, time.Now())
	syncutil.Signal(o.wake)
	return t.bytes
}

// activateRestoredSets makes all restored sets of some metrics live, so that they catch up in one scan. It requires o.mutex.
func (o *owner) activateRestoredSets(scanKey string) {
	for _, e := range o.entries {
		if e.isRestored && e.scanKey == scanKey {
			e.isRestored, e.hasRepeated, e.isInUse, e.readAt = false, true, true, time.Now()
		}
	}
}
