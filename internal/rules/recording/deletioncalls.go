package recording

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"sync"

	"panedb/internal/errid"
)

// A call that fails before its commit has no effect. Its node keeps the time of that call, and adds it to the
// deletionState as soon as it can, so that a repetition on any node selects the samples from before that time.

// maxCallRecords bounds each table of calls.
const maxCallRecords = 128

// failedCall is the first attempt of a deletion that is not committed.
type failedCall struct {
	StartedAt int64 `json:"startedAt"`
	ExpiresAt int64 `json:"expiresAt"`
}

// failedCallTable holds, by Deletion.getKey, the start of the failed calls that the deletionState may lack. It is safe for concurrent use.
type failedCallTable struct {
	mutex      sync.Mutex
	startTimes map[string]int64
}

// addCall returns the start of the first attempt.
func (t *failedCallTable) addCall(key string, startedAt int64) int64 {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if earlier, found := t.startTimes[key]; found {
		startedAt = min(startedAt, earlier)
	}
	t.startTimes = putNewest(t.startTimes, key, startedAt, func(time int64) int64 { return time })
	return startedAt
}

// putCall replaces an earlier call.
func (t *failedCallTable) putCall(key string, startedAt int64) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.startTimes = putNewest(t.startTimes, key, startedAt, func(time int64) int64 { return time })
}

func (t *failedCallTable) listCalls() map[string]int64 {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return maps.Clone(t.startTimes)
}

func (t *failedCallTable) removeCalls(removed map[string]int64) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	maps.DeleteFunc(t.startTimes, func(key string, startedAt int64) bool { return removed[key] == startedAt })
}

// putNewest sets table[key], and evicts the oldest record beyond maxCallRecords. table may be nil.
func putNewest[T any](table map[string]T, key string, record T, getTime func(T) int64) map[string]T {
	if table == nil {
		table = map[string]T{}
	}
	if table[key] = record; len(table) > maxCallRecords {
		delete(table, slices.MinFunc(slices.Sorted(maps.Keys(table)), func(a, b string) int { return int(getTime(table[a]) - getTime(table[b])) }))
	}
	return table
}

func (s *deletionState) findFailedCall(key string, now int64) (startedAt int64, isFound bool) {
	failed, isFound := s.FailedCalls[key]
	return failed.StartedAt, isFound && now < failed.ExpiresAt
}

// addFailedCalls skips those that a repetition on another node has, or may have, committed since.
func (s *deletionState) addFailedCalls(startTimes map[string]int64, now int64) {
	maps.DeleteFunc(s.FailedCalls, func(_ string, failed failedCall) bool { return now >= failed.ExpiresAt })
	var evictedAt int64
	if len(s.ReportTimes) >= maxCallRecords {
		evictedAt = slices.Min(slices.Collect(maps.Values(s.ReportTimes)))
	}
	for key, startedAt := range startTimes {
		if earlier, isFound := s.findFailedCall(key, now); isFound {
			startedAt = min(startedAt, earlier)
		}
		if !s.isCommitted(key, now) && startedAt > max(s.ReportTimes[key], evictedAt) {
			s.FailedCalls = putNewest(s.FailedCalls, key, failedCall{startedAt, now + resultLifetime}, func(failed failedCall) int64 { return failed.ExpiresAt })
		}
	}
}

// addFailedReports restores the results that a commit of takeResult may have removed without a reply, unless an equal call has followed.
func (s *deletionState) addFailedReports(reportTimes map[string]int64, now int64) {
	for key, reportedAt := range reportTimes {
		if s.ReportTimes[key] <= reportedAt && s.findPending(key) == nil {
			if s.Results == nil {
				s.Results = map[string]int64{}
			}
			s.Results[key] = now // This change also makes that commit fail if it is still in transit.
		}
	}
}

// updateDeletions commits the result of change, which sees this node's failed calls and reports.
func (s *Service) updateDeletions(ctx context.Context, change func(*deletionState) error) error {
	startTimes, reportTimes := s.getFailedCalls().listCalls(), s.getFailedReports().listCalls()
	err := s.deletions.updateValue(ctx, func(next *deletionState) error {
		next.addFailedReports(reportTimes, s.getNow())
		next.addFailedCalls(startTimes, s.getNow())
		return change(next)
	})
	if err == nil {
		s.getFailedCalls().removeCalls(startTimes)
		s.getFailedReports().removeCalls(reportTimes)
	}
	return err
}

func (s *Service) getFailedCalls() *failedCallTable { return &s.findOwner(Deletion{}).failedCalls }

func (s *Service) getFailedReports() *failedCallTable { return &s.findOwner(Deletion{}).failedReports }

// deletionCall is one attempt of a deletion.
type deletionCall struct {
	service   *Service
	key       string
	startedAt int64
	// waitSavepoints must precede the reply if a partition may have missed the deletion. cancel must follow it.
	waitSavepoints, cancel func()
}

func (s *Service) startCall(key string) deletionCall {
	call := deletionCall{service: s, key: key, startedAt: s.getNow(), waitSavepoints: func() {}, cancel: func() {}}
	state := s.deletions.getValue()
	_, hasFailed := state.findFailedCall(key, call.startedAt)
	if _, hasFailedHere := s.getFailedCalls().listCalls()[key]; s.hasVersion6() && !hasFailed && !hasFailedHere && !state.isCommitted(key, call.startedAt) {
		ctx, cancel := context.WithCancel(s.Context) // The savepoints also serve a client that has disconnected.
		call.waitSavepoints, call.cancel = s.Deleter.ScheduleSavepoints(ctx), cancel
	}
	return call
}

// recordFailure takes the error of a call whose commit is not confirmed, and returns the error for its client.
func (c deletionCall) recordFailure(err error) error {
	s := c.service
	if _, kind := errid.From(err); !s.hasVersion6() || kind == errid.Limit || kind == errid.Invalid || s.deletions.getValue().isCommitted(c.key, s.getNow()) {
		return err
	}
	startedAt := s.getFailedCalls().addCall(c.key, c.startedAt)
	if earlier, isFound := s.deletions.getValue().findFailedCall(c.key, s.getNow()); isFound {
		startedAt = min(startedAt, earlier)
	}
	c.waitSavepoints()
	return fmt.Errorf("%w; the deletion is not confirmed; repeat the call on this node, which keeps the time of its first attempt; "+
		"on another node, or after a restart of this one, pass an end of at most %.3f to spare the newer samples", err, float64(startedAt)/1000)
}
