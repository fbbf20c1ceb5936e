package store

import (
	"math"
	"sort"
	"time"

	"panedb/internal/changelist"
	"panedb/internal/topology"
)

// maxBarrierCount bounds the history, and so the manifest, when epochs are opened
// much faster than usual.
const maxBarrierCount = 8192

// barrier is the state of the Store at the end of an epoch.
type barrier struct {
	number    uint64
	watermark int64
	// cutoff is the oldest visible timestamp.
	cutoff int64
	// seriesCount is the first ID created after the barrier.
	seriesCount SeriesID
	// appliedAt is local: it decides only when a read becomes an error.
	appliedAt time.Time
}

// epochHistory holds the barriers of the readable epochs. Its slice is only
// appended to and trimmed at the front, so a copy is a snapshot, except of changes.
type epochHistory struct {
	barriers []barrier
	// expiredNumber is the number of the newest barrier that was dropped.
	expiredNumber uint64
	changes       changelist.Index
	// lowestCutoff is that of any of barriers.
	lowestCutoff int64
}

// noBarrier stands for the start of the log.
var noBarrier = barrier{cutoff: math.MinInt64}

func (h *epochHistory) getLast() *barrier {
	if len(h.barriers) == 0 {
		return &noBarrier
	}
	return &h.barriers[len(h.barriers)-1]
}

// getOldestCutoff returns the oldest timestamp that any readable epoch shows.
func (h *epochHistory) getOldestCutoff() int64 {
	// The epochs before the first barrier of the log are readable, and their cutoff is unknown.
	if len(h.barriers) == 0 || (h.expiredNumber == 0 && h.barriers[0].number > 1) {
		return math.MinInt64
	}
	return h.lowestCutoff
}

func (h *epochHistory) updateLowestCutoff() {
	h.lowestCutoff = math.MaxInt64
	for index := range h.barriers {
		h.lowestCutoff = min(h.lowestCutoff, h.barriers[index].cutoff)
	}
}

// add appends a barrier and drops those superseded more than retention ago.
func (h *epochHistory) add(next barrier, retention time.Duration) {
	h.barriers = append(h.barriers, next)
	for len(h.barriers) > maxBarrierCount || (len(h.barriers) > 1 && next.appliedAt.Sub(h.barriers[1].appliedAt) > retention) {
		h.expiredNumber, h.barriers = h.barriers[0].number, h.barriers[1:]
	}
	h.updateLowestCutoff()
}

// find returns the barrier that ends epoch: the first with at least its number. The
// epoch's retention cutoff is between minCutoff and that barrier's, or that barrier has lowered it. The two differ only
// if the log lacks the epoch's own barrier.
func (h *epochHistory) find(epoch topology.Epoch) (found barrier, minCutoff int64, err error) {
	if epoch.Number == 0 && h.expiredNumber == 0 {
		return noBarrier, math.MinInt64, nil
	}
	if h.expiredNumber > 0 && epoch.Number < h.barriers[0].number {
		return found, 0, ErrEpochUnavailable.Errorf("epoch %d is older than the oldest readable epoch %d", epoch.Number, h.barriers[0].number)
	}
	index := sort.Search(len(h.barriers), func(index int) bool { return h.barriers[index].number >= epoch.Number })
	if index == len(h.barriers) {
		return found, 0, ErrEpochUnavailable.Errorf("epoch %d is newer than the last barrier %d", epoch.Number, h.getLast().number)
	}
	found = h.barriers[index]
	switch {
	case epoch.Watermark > found.watermark:
		return found, 0, ErrEpochUnavailable.Errorf("watermark %d of epoch %d is after watermark %d of barrier %d",
			epoch.Watermark, epoch.Number, found.watermark, found.number)
	case found.number == epoch.Number:
		return found, found.cutoff, nil
	}
	previous := barrier{cutoff: math.MinInt64}
	if index > 0 {
		previous = h.barriers[index-1]
	}
	if h.hasLoss(previous.number, found.number) {
		return found, 0, ErrEpochUnavailable.Errorf("a forced recovery may have lost samples of epoch %d; the next readable epoch is %d", epoch.Number, found.number)
	}
	return found, previous.cutoff, nil
}

// ApplyBarrier ends an epoch. It ignores an epoch that is not newer than the last.
func (s *Store) ApplyBarrier(epoch topology.Epoch) {
	last := s.epochs.getLast()
	if epoch.Number <= last.number {
		return
	}
	s.refreshWriterView()
	if skipsSeriesIDs {
		s.skipToNextWrap()
	}
	next := barrier{number: epoch.Number, watermark: epoch.Watermark, cutoff: s.writer.pendingCutoff, seriesCount: s.writer.nextID, appliedAt: time.Now()}
	if last.number > 0 {
		next.watermark = max(next.watermark, last.watermark)
	}
	s.retireExpiredSeries(next)
	s.mutex.Lock()
	s.commitChanges(next.number)
	s.epochs.add(next, s.options.EpochRetention)
	s.writer.isTrimDue = s.hasBlockToTrim()
	s.mutex.Unlock()
	s.publishLoad()
}

// LastBarrier returns the last accepted barrier, or the zero Epoch.
func (s *Store) LastBarrier() topology.Epoch {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	last := s.epochs.getLast()
	return topology.Epoch{Number: last.number, Watermark: last.watermark}
}
