package placement

import (
	"cmp"
	"math"
	"math/bits"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"panedb/internal/budget"
	"panedb/internal/cell"
	"panedb/internal/compiler"
	"panedb/internal/store"
	"panedb/internal/summary"
)

const (
	// assumedInterval is the refresh interval of a read that has been seen once.
	assumedInterval = 15 * time.Second
	// A demand ends after minIdleTime, or three of its intervals, without a read. It is
	// forgotten after maxIdleTime.
	minIdleTime = 50 * time.Second
	maxIdleTime = 15 * time.Minute
	// rateHalfLife applies to the request rate.
	rateHalfLife = 5 * time.Minute
	// minRetainedPanes lets a summary serve instant queries at recent epochs.
	minRetainedPanes = 4
	maxRetainedPanes = 1 << 16
)

// grid is a cell.Grid and a number of panes.
type grid struct {
	paneWidth, phase int64
	paneCount        int
}

func (g grid) getPanes() cell.Grid { return cell.Grid{PaneWidth: g.paneWidth, Phase: g.phase} }

func (g grid) getHistory() int64 { return g.paneWidth * int64(g.paneCount) }

// covers reports whether cells on g include those on other.
func (g grid) covers(other grid) bool {
	return other.paneWidth%g.paneWidth == 0 && other.phase%g.paneWidth == g.phase && g.getHistory() >= other.getHistory()
}

// newGrid rounds the pane count up by at most 1/8, so that similar reads share a grid.
func newGrid(paneWidth, phase, history int64) grid {
	count := max(int(min((history+paneWidth-1)/paneWidth, 2*maxRetainedPanes)), minRetainedPanes)
	unit := max(1<<max(bits.Len(uint(count))-4, 0), minRetainedPanes)
	return grid{paneWidth, phase % paneWidth, (count + unit - 1) / unit * unit}
}

// findGrid returns the live panes that would serve a read, or the zero grid if none can.
func findGrid(usage summary.Usage) grid {
	if !usage.IsOwned || usage.PaneWidth == 0 {
		return grid{}
	}
	g := newGrid(usage.PaneWidth, usage.Phase, usage.MaxAge+usage.PaneWidth)
	if usage.IsIncremental {
		// The reader fetches again the unsettled panes, and those that have settled since its last read.
		g.paneCount = min(g.paneCount, int(store.SettledAge/g.paneWidth)+3)
	}
	if g.paneCount <= maxRetainedPanes {
		return g
	}
	return grid{}
}

type demandKey struct {
	fingerprint compiler.Fingerprint
	grid
	isRule bool
}

// demand is the stream of reads of one summary on one grid.
type demand struct {
	// last is the newest read.
	last summary.Usage
	grid
	readAt time.Time
	// refreshCount counts the reads that came at least a second after the last counted one, at refreshedAt.
	refreshCount int
	refreshedAt  time.Time
	// These decay together: the reads after the first, the seconds between them, and the squares of those.
	readCount, seconds, squaredSeconds float64
	// rebuildCost is the counted cost of the last read that computed all its steps, or 0.
	rebuildCost float64
}

func (d *demand) addRead(usage summary.Usage, now time.Time) {
	if interval := now.Sub(d.readAt).Seconds(); !d.readAt.IsZero() {
		decay := math.Exp2(-interval / rateHalfLife.Seconds())
		d.readCount, d.seconds, d.squaredSeconds = d.readCount*decay+1, d.seconds*decay+interval, d.squaredSeconds*decay+interval*interval
	}
	d.last, d.readAt = usage, now
	if now.Sub(d.refreshedAt) >= time.Second {
		d.refreshCount, d.refreshedAt = d.refreshCount+1, now
	}
	if usage.RebuiltSteps == usage.Steps.Count {
		d.rebuildCost = usage.Work.GetCost().Seconds()
	}
}

// getRate returns the reads per second.
func (d *demand) getRate() float64 {
	return (d.readCount + 1) / (d.seconds + assumedInterval.Seconds())
}

// needsLiveTail waits for the third refresh of a range that is longer than the live tail: the query
// engine keeps most answers from their second one, and then reads only that tail. Settled steps need no tail.
func (d *demand) needsLiveTail() bool {
	if minAge := d.last.MaxAge - (d.last.Steps.End() - d.last.Steps.Start); minAge > store.SettledAge {
		return false
	}
	return d.last.IsIncremental || d.refreshCount > 2 || d.refreshCount == 2 && d.last.MaxAge <= store.SettledAge
}

func (d *demand) isActive(now time.Time) bool {
	// Weighting intervals by their length keeps bursts of reads from shortening the mean.
	return now.Sub(d.readAt).Seconds() < max(minIdleTime.Seconds(), 3*d.squaredSeconds/max(d.seconds, 1))
}

func (d *demand) getBytes() int64 { return int64(512 + d.last.Summary.MeasureTextBytes()) }

// demandSet holds the demands of one node. It is safe for concurrent use.
type demandSet struct {
	account  *budget.Account
	maxBytes int64

	mutex   sync.Mutex
	demands map[demandKey]*demand
	// isChanged reports that a demand has repeated or resumed since the last call of listActive.
	isChanged atomic.Bool
}

func newDemandSet(memory *budget.Budget) *demandSet {
	return &demandSet{
		account: memory.NewAccount("demands", budget.ClassRead), maxBytes: min(memory.GetLimit()/128, 2*estimatorCacheBytes), demands: map[demandKey]*demand{},
	}
}

func (s *demandSet) addRead(usage summary.Usage, now time.Time) {
	s.updateDemand(usage, now, func(d *demand) { d.addRead(usage, now) })
}

// updateDemand calls update for the demand of usage, which it creates if there is memory.
func (s *demandSet) updateDemand(usage summary.Usage, now time.Time, update func(*demand)) {
	key := demandKey{usage.Summary.Fingerprint(), findGrid(usage), usage.IsRule}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	d := s.demands[key]
	if d == nil {
		d = &demand{last: usage, grid: key.grid}
		if s.account.GetUsedBytes() > s.maxBytes || s.account.Reserve(d.getBytes()) != nil {
			return
		}
		s.demands[key] = d
	}
	wasPlanned := d.isActive(now) && d.needsLiveTail()
	update(d)
	if key.paneWidth > 0 && !wasPlanned && d.needsLiveTail() {
		s.isChanged.Store(true)
	}
}

// listActive returns copies of the demands of which more reads are expected, in a fixed order.
func (s *demandSet) listActive(now time.Time) []demand {
	s.mutex.Lock()
	s.isChanged.Store(false)
	var keys []demandKey
	copies, isFull := make(map[demandKey]demand, len(s.demands)), s.account.GetUsedBytes() > s.maxBytes/2
	for key, d := range s.demands {
		if d.isActive(now) {
			keys, copies[key] = append(keys, key), *d
		} else if isFull || now.Sub(d.readAt) > maxIdleTime {
			s.account.Release(d.getBytes())
			delete(s.demands, key)
		}
	}
	s.mutex.Unlock()
	slices.SortFunc(keys, func(a, b demandKey) int {
		return cmp.Or(cmp.Compare(a.fingerprint, b.fingerprint), cmp.Compare(a.paneWidth, b.paneWidth), cmp.Compare(a.phase, b.phase), a.paneCount-b.paneCount)
	})
	active := make([]demand, len(keys))
	for i, key := range keys {
		active[i] = copies[key]
	}
	return active
}
