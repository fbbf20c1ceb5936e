package alerting

import (
	"context"
	"sync"
	"time"

	"panedb/internal/syncutil"
)

const (
	fenceCheckInterval = 500 * time.Millisecond
	// maxPauseDuration is the longest stop of the process during which the node is presumed to have kept its rules.
	maxPauseDuration = 5 * time.Second
)

// fence retires the state of an alert rule as soon as another node may be evaluating
// it. A retired state sends nothing, not even what it has queued. If the rule is this
// node's again later, it is restored from the saved state like any other that moves.
type fence struct {
	mutex sync.Mutex
	// checkedAt is zero unless the checks run periodically.
	checkedAt time.Time
}

func (s *Service) runFence(ctx context.Context) {
	s.fence.mutex.Lock()
	s.fence.checkedAt = time.Now()
	s.fence.mutex.Unlock()
	for syncutil.Sleep(ctx, getTimeToTick(fenceCheckInterval)) {
		s.checkFence()
	}
}

func (s *Service) checkFence() {
	s.fence.mutex.Lock()
	defer s.fence.mutex.Unlock()
	isCutOff := s.Config.Cluster.GuessEpoch().Number == 0
	if !s.fence.checkedAt.IsZero() {
		if time.Since(s.fence.checkedAt) > maxPauseDuration {
			isCutOff = true
			s.progress.restart(s.GetClock())
		}
		s.fence.checkedAt = time.Now()
	}
	states, owners := *s.alertRules.Load(), s.GetAssignment()
	assigned := owners.AlertRules[s.Config.Cluster.LocalNode()]
	for id, state := range states {
		if isCutOff || assigned[id] == nil {
			state.isRetired.Store(true)
		}
	}
}

// getTimeToTick returns the time until the next multiple of interval, so that one wake-up of the process serves the loops of all tenants.
func getTimeToTick(interval time.Duration) time.Duration {
	return interval - time.Duration(time.Now().UnixNano())%interval
}
