package summary

import (
	"context"
	"errors"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"panedb/internal/budget"
	"panedb/internal/cell"
	"panedb/internal/compiler"
	"panedb/internal/fanout"
	"panedb/internal/matrix"
	"panedb/internal/syncutil"
	"panedb/internal/tilestore"
	"panedb/internal/topology"
)

const (
	// maxDispatchInterval bounds the delay of work that becomes due without an event, as at the end of an overload.
	maxDispatchInterval = time.Second
	// idleTimeout is the longest that unread tiles outside the plan stay.
	idleTimeout = 15 * time.Minute
	// useTime is how long after its last read a summary that has repeated is live without being in the plan.
	useTime = 40 * time.Second
	// supersededTime is how long a tile set stays readable after another has absorbed it.
	supersededTime = 10 * time.Second
	// demotionTime is how long no tile of a summary is computed after a failure.
	demotionTime = 2 * time.Minute
)

// owner holds the tiles of this node.
type owner struct {
	service *Service
	fills   batcher[*fillRequest]
	backlog backlog
	// loadLocks serialize the loads from the tile store, by the hash of a family or a Shard.
	loadLocks [16]*semaphore.Weighted
	// wake asks for a call of dispatch.
	wake chan struct{}
	// isLoaded is closed once the tile store may be read.
	isLoaded chan struct{}
	// liveAccount holds the bytes of the tiles that the plan or a read needs, and cacheAccount those of all others.
	liveAccount, cacheAccount *budget.Account

	// mutex guards the fields below and the mutable ones of every entry and tileSet.
	mutex   sync.Mutex
	entries map[Key]*entry
	// families lists the entries by ascending sequence.
	families map[family][]*entry
	sequence uint64
	// tailEpochs has the newest epoch of the tails that this process has saved or loaded.
	tailEpochs map[tilestore.Grid]uint64
	// planned is in the order of the Plan.
	planned      []*entry
	coresPerByte float64
	// newestEpoch is the newest known epoch, and publishedEpoch the newest that queries are known to get.
	newestEpoch, publishedEpoch topology.Epoch
	// mainEpoch is the number of the last target of laneMain or, while no set is current, that of the second newest epoch.
	mainEpoch     uint64
	isLaneBusy    [laneCount]bool
	isFillingPlan bool
	// dispatched is closed and replaced by each dispatch.
	dispatched chan struct{}
}

// entry is one Source on its owner.
type entry struct {
	*descriptor
	cell.Grid
	sequence uint64
	// sets usually has one element. Each scan adds one, which is absorbed once it has caught up.
	sets      []*tileSet
	isRemoved atomic.Bool
	// retainedPanes is 0 unless the entry is in the plan.
	retainedPanes int
	// hasRepeated reports that a read has repeated at a later epoch, or has needed a later pane. isInUse
	// then keeps the entry live, memory permitting, until useTime after its last read.
	hasRepeated, isInUse bool
	// isRestored reports tiles from a snapshot that no read has used yet.
	isRestored bool
	// hasSearchedStore reports that the missing panes of the plan were not in the tile store.
	hasSearchedStore bool
	// tier is that of the most expensive read that has computed tiles.
	tier costTier
	// failure stops scans until demotionTime after failedAt.
	failure  error
	failedAt time.Time
	// maxAge is the history that reads have asked for, in milliseconds, most recently at maxAgeAt.
	maxAge           int64
	maxAgeAt, readAt time.Time
	// minTime is the newest Validity.MinTime.
	minTime int64
	costs   Costs
}

// tileSet is a cell.History that moves from epoch to epoch: by itself if its entry
// is live, and otherwise when a read waits for it.
type tileSet struct {
	*entry
	history *cell.History
	views   viewCache

	// epoch and panes are those of history, or those that it is being filled with.
	epoch      topology.Epoch
	panes      []matrix.Steps
	validity   Validity
	bytes      int64
	groupCount int
	// firstEpoch is the number of the epoch at which the set was created.
	firstEpoch uint64
	// At most one of these operations is running.
	isFilling, isMerging bool
	transition           *transition
	supersededAt         time.Time
	// waiters counts the reads that use the set or wait for it.
	waiters map[readEpoch]int
	// failedEpoch is the number of the newest known epoch at the last failure.
	failedEpoch uint64
	next        *setEvent
}

// readEpoch is the epoch of a read, and its ReadOptions.MayRestart.
type readEpoch struct {
	epoch      topology.Epoch
	mayRestart bool
}

// setEvent is the end of an operation on a tileSet. err is valid once done is closed.
type setEvent struct {
	done chan struct{}
	err  error
}

func newOwner(s *Service) *owner {
	o := &owner{
		service: s, wake: make(chan struct{}, 1), isLoaded: make(chan struct{}), tailEpochs: map[tilestore.Grid]uint64{},
		entries: map[Key]*entry{}, families: map[family][]*entry{}, dispatched: make(chan struct{}),
	}
	for i := range o.loadLocks {
		o.loadLocks[i] = semaphore.NewWeighted(1)
	}
	o.fills.tasks, o.fills.run, o.fills.getConcurrency = s.tasks, o.runFills, o.getScanConcurrency
	o.liveAccount = s.config.Budget.NewAccount("live-tiles", budget.ClassWrite)
	o.cacheAccount = s.config.Budget.NewCacheAccount("cached-tiles", func(bytes int64) {
		o.mutex.Lock()
		defer o.mutex.Unlock()
		o.evictCachedSets(bytes, 0)
		o.countBytes()
	})
	return o
}

// runDispatchLoop holds the mutex for at most a quarter of the time.
func (o *owner) runDispatchLoop(ctx context.Context) {
	for {
		select {
		case <-o.wake:
		case <-time.After(maxDispatchInterval):
		case <-ctx.Done():
			return
		}
		o.mutex.Lock()
		start := time.Now()
		o.dispatch()
		o.mutex.Unlock()
		syncutil.Sleep(ctx, min(3*time.Since(start), failureDelay))
	}
}

// The rest of this file requires o.mutex.

// dispatch starts all background work that is due.
func (o *owner) dispatch() {
	o.startPlannedFills()
	o.removeExpired(time.Now())
	o.enforceBudget()
	o.startMerges()
	o.startTransitions()
	close(o.dispatched)
	o.dispatched = make(chan struct{})
}

// waitFor releases the mutex until done is closed.
func (o *owner) waitFor(ctx context.Context, done <-chan struct{}) error {
	o.mutex.Unlock()
	defer o.mutex.Lock()
	select {
	case <-done:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	case <-o.service.tasks.GetContext().Done():
		return fanout.ErrClosed
	}
}

// announceEpoch records an epoch whose barriers exist. Reads announce epochs
// too, because the coordinator skips a node that is busy or unreachable.
func (o *owner) announceEpoch(epoch topology.Epoch, isPublished bool) {
	if epoch.Number > o.newestEpoch.Number {
		if !slices.ContainsFunc(slices.Collect(o.iterateSets), o.isCurrent) {
			o.mainEpoch = epoch.Number - 1
		}
		// The coordinator opens an epoch only after it has finished the previous one.
		o.publishedEpoch, o.newestEpoch = o.newestEpoch, epoch
		syncutil.Signal(o.wake)
	}
	if epoch.Number > o.publishedEpoch.Number && (isPublished || epoch.Number < o.newestEpoch.Number) {
		o.publishedEpoch = epoch
	}
}

// getServingEpoch returns the newest epoch at which the query of a read can be answered now.
func (o *owner) getServingEpoch(read readEpoch) topology.Epoch {
	if read.mayRestart && read.epoch.Number < o.publishedEpoch.Number {
		return o.publishedEpoch
	}
	return read.epoch
}

func getOlderEpoch(a, b topology.Epoch) topology.Epoch {
	if b.Number < a.Number {
		return b
	}
	return a
}

// iterateSets is an iter.Seq of all tile sets.
func (o *owner) iterateSets(yield func(*tileSet) bool) {
	for _, e := range o.entries {
		for _, t := range e.sets {
			if !yield(t) {
				return
			}
		}
	}
}

// addEntry returns the entry of a summary on a grid, which it creates if necessary.
func (o *owner) addEntry(d *descriptor, grid cell.Grid) *entry {
	key := Key{d.fingerprint, grid}
	if o.entries[key] == nil {
		o.sequence++
		o.entries[key] = &entry{descriptor: d, Grid: grid, sequence: o.sequence, readAt: time.Now(), minTime: math.MinInt64}
		o.families[d.family] = append(o.families[d.family], o.entries[key])
	}
	return o.entries[key]
}

func (e *entry) getSource() Source { return NewSource(e.summary, e.Grid) }

func (e *entry) isLive() bool { return e.retainedPanes > 0 || e.isInUse }

// getIdleTimeout returns how long unread tiles stay: until their memory has cost as much as their scans.
func (o *owner) getIdleTimeout(e *entry) time.Duration {
	cores := o.coresPerByte * float64(e.getBytes())
	if e.costs.Fills == 0 || cores*idleTimeout.Seconds() < e.costs.Fills.Seconds() {
		return idleTimeout
	}
	return max(time.Duration(float64(e.costs.Fills)/cores), useTime)
}

// markAge records a read of e that reaches maxAge milliseconds behind the watermark. An incremental
// reader asks for its whole range again when its node fails, so a range that is cheap to keep stays.
func (o *owner) markAge(e *entry, maxAge int64, now time.Time) {
	timeout := o.getIdleTimeout(e)
	e.readAt = now
	if maxAge >= e.maxAge-e.PaneWidth || timeout < idleTimeout && now.Sub(e.maxAgeAt) > timeout {
		e.maxAge, e.maxAgeAt = maxAge+e.PaneWidth, now
	}
}

func (e *entry) getRetainedAge() int64 { return int64(e.retainedPanes) * e.PaneWidth }

func (e *entry) addSet(history *cell.History) *tileSet {
	epoch := history.Epoch()
	e.sets = append(e.sets, &tileSet{
		entry: e, history: history, views: viewCache{views: map[compiler.Fingerprint]*cachedView{}}, epoch: epoch, firstEpoch: epoch.Number,
		waiters: map[readEpoch]int{}, next: &setEvent{done: make(chan struct{})},
	})
	return e.sets[len(e.sets)-1]
}

func (t *tileSet) isBusy() bool { return t.isFilling || t.isMerging || t.transition != nil }

func (t *tileSet) isSuperseded() bool { return !t.supersededAt.IsZero() }

// publishState makes the state of the history visible to reads. No operation may be changing it.
func (t *tileSet) publishState(err error) {
	const overheadBytes = 1024
	bytes, _ := t.history.Bytes()
	t.epoch, t.panes, t.groupCount = t.history.Epoch(), t.history.ListPanes(), t.history.CountRows()
	t.bytes = int64(bytes+t.summary.MeasureTextBytes()+overheadBytes) + t.views.bytes.Load()
	t.notifyWaiters(err)
}

func (t *tileSet) notifyWaiters(err error) {
	t.next.err = err
	close(t.next.done)
	t.next = &setEvent{done: make(chan struct{})}
}

// errSetRemoved sends the reads that wait for a tile set to another source.
var errSetRemoved = errors.New("the tile set has been removed")

func (t *tileSet) remove() {
	t.sets = slices.DeleteFunc(t.sets, func(other *tileSet) bool { return other == t })
	t.notifyWaiters(errSetRemoved)
}

func (t *tileSet) isListed() bool { return slices.Contains(t.sets, t) }

// demoteEntry drops the tiles of an entry, whose reads are then rebuilt.
func (o *owner) demoteEntry(e *entry, cause error) {
	for len(e.sets) > 0 {
		e.sets[0].remove()
	}
	e.failure, e.failedAt = cause, time.Now()
	if e.retainedPanes > 0 {
		o.service.metrics.demotions.Inc()
		o.service.config.Logger.Info("Demoted a maintained summary; reads rebuild it", "summary", e.summary.String(), "err", cause)
	}
}
