package loadgen

import (
	"sync"
	"time"

	"panedb/internal/loadgen/querymix"
	"panedb/internal/loadgen/report"
)

// The other service levels, as 99th percentiles.
const (
	firstSeenTarget      = 500 * time.Millisecond
	firstSeenFleetTarget = 2 * time.Second
	writeTarget          = 100 * time.Millisecond
)

const (
	// recoveryWindowSeconds is how long the service levels must hold to end a cold start or an incident.
	recoveryWindowSeconds = 30
	// maxTrackedSeconds bounds the memory of a run that has no end.
	maxTrackedSeconds = 6 * 3600
)

func getLatencyTarget(class querymix.Class, isFirstSeen bool) time.Duration {
	switch {
	case !isFirstSeen:
		return report.RepeatedQueryTarget
	case class == querymix.Fleet || class == querymix.Alert || class == querymix.Global:
		return firstSeenFleetTarget
	}
	return firstSeenTarget
}

type levelCounts struct{ total, slow int }

// levelTracker counts, by the Unix second in which they were scheduled, the requests that exceeded
// their latency target and the missed queries.
type levelTracker struct {
	mutex  sync.Mutex
	counts map[int64]map[string]levelCounts
	misses map[int64]int
}

func newLevelTracker() *levelTracker {
	return &levelTracker{counts: map[int64]map[string]levelCounts{}, misses: map[int64]int{}}
}

// observe counts a request under the name of its latency histogram.
func (t *levelTracker) observe(scheduled time.Time, name string, isSlow bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	second := scheduled.Unix()
	if t.counts[second] == nil {
		if len(t.counts) == maxTrackedSeconds {
			return
		}
		t.counts[second] = map[string]levelCounts{}
	}
	counts := t.counts[second][name]
	counts.total++
	if isSlow {
		counts.slow++
	}
	t.counts[second][name] = counts
}

func (t *levelTracker) addMiss(scheduled time.Time) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.misses[scheduled.Unix()]++
}

// isWindowHealthy reports whether the window that starts at the second first has requests, no miss,
// and at most 1% slow requests of each name. It requires t.mutex.
func (t *levelTracker) isWindowHealthy(first int64) bool {
	sums := map[string]levelCounts{}
	for second := first; second < first+recoveryWindowSeconds; second++ {
		if t.misses[second] > 0 {
			return false
		}
		for name, counts := range t.counts[second] {
			sums[name] = levelCounts{sums[name].total + counts.total, sums[name].slow + counts.slow}
		}
	}
	for _, sum := range sums {
		if 100*sum.slow > sum.total {
			return false
		}
	}
	return len(sums) > 0
}

// measureRecovery returns the misses since start, and the time from start to the first healthy
// window or, under another name, to end if there is none.
func (t *levelTracker) measureRecovery(event string, start, end time.Time) map[string]float64 {
	if !end.After(start) {
		return nil
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	missCount := 0
	for second, count := range t.misses {
		if second >= start.Unix() {
			missCount += count
		}
	}
	for second := start.Unix(); second+recoveryWindowSeconds <= end.Unix(); second++ {
		if t.isWindowHealthy(second) {
			return map[string]float64{event + ".misses": float64(missCount), event + ".recovery_seconds": float64(second - start.Unix())}
		}
	}
	return map[string]float64{event + ".misses": float64(missCount), event + ".not_recovered_after_seconds": end.Sub(start).Seconds()}
}
