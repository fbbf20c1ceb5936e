package summary

import (
	"context"
	"slices"
	"time"

	"panedb/internal/syncutil"
	"panedb/internal/topology"
)

const (
	// warmUpTimeout is how long an expensive read waits for a warm-up. A
	// warm-up that takes longer means overload, in which a rebuild is no faster.
	warmUpTimeout = time.Minute
	// warmUpPollInterval separates a waiting read's checks of the plan.
	warmUpPollInterval = time.Second
)

// routeHistory is what a read has learned about the routes to a gap.
type routeHistory struct {
	// exhausted lists the routes whose owners have served all that they ever will.
	exhausted []instanceKey
	// isWarming reports that an owner is loading the gap.
	isWarming bool
}

// rebuildGaps returns the rebuild of each gap once all have ended, or ctx has. If the options
// allow it, it returns errReadAgain instead once summaries are warm that make them
// unnecessary.
func (s *Service) rebuildGaps(ctx context.Context, cluster *topology.Map, epoch topology.Epoch, gaps []gap, options ReadOptions) ([]*rebuild, error) {
	var awaited, warming []gap
	for i := 0; i < len(gaps) && !options.Recurring; i++ {
		missing := &gaps[i]
		missing.cost = s.predictCost(ctx, cluster, epoch, *missing)
		if !options.MayWaitForWarmUps || missing.steps.Start > epoch.Watermark {
			continue
		}
		if awaited = append(awaited, *missing); missing.routes.isWarming && s.shouldWait(epoch, *missing) {
			warming = append(warming, *missing)
		}
	}
	// A cheap gap may never get a summary, so it counts only if all are cheap.
	if slices.ContainsFunc(awaited, func(g gap) bool { return g.cost > costCheap }) {
		awaited = slices.DeleteFunc(awaited, func(g gap) bool { return g.cost == costCheap })
	}
	if len(warming) > 0 {
		return nil, s.waitWarmUps(ctx, epoch, warming)
	}
	rebuilds := s.joinRebuilds(epoch, gaps, options)
	planned, err := s.waitRebuilds(ctx, epoch, gaps, rebuilds, awaited)
	if s.leaveRebuilds(rebuilds); len(planned) > 0 {
		return nil, s.waitWarmUps(ctx, epoch, planned)
	}
	return rebuilds, err
}

func (s *Service) shouldWait(epoch topology.Epoch, missing gap) bool {
	return missing.cost == costExpensive && len(s.listPendingRoutes(epoch, missing)) > 0
}

// waitRebuilds waits for the rebuilds of gaps. If any are awaited, it ends early with
// errReadAgain once those are all warm, or with the gaps that should wait for a warm-up instead.
func (s *Service) waitRebuilds(ctx context.Context, epoch topology.Epoch, gaps []gap, rebuilds []*rebuild, awaited []gap) (planned []gap, err error) {
	var poll <-chan time.Time
	if len(awaited) > 0 {
		poll = time.Tick(warmUpPollInterval)
	}
	for index := 0; index < len(rebuilds) && len(planned) == 0; {
		select {
		case <-rebuilds[index].done:
			index++
		case <-ctx.Done():
			return nil, s.outages.explainDeadline(ctx.Err(), rebuilds[index].need.partitions)
		case <-s.tasks.ctx.Done():
			return nil, errClosed
		case <-poll:
			if !slices.ContainsFunc(awaited, func(g gap) bool { return !s.pollRoutes(ctx, epoch, g, 0) }) {
				return nil, errReadAgain
			}
			planned = s.listPlannedGaps(epoch, gaps, rebuilds)
		}
	}
	return planned, nil
}

// listPlannedGaps returns the expensive gaps whose rebuilds have not begun, and that the plan now covers.
func (s *Service) listPlannedGaps(epoch topology.Epoch, gaps []gap, rebuilds []*rebuild) (planned []gap) {
	for i, missing := range gaps {
		if !rebuilds[i].isAdmitted.Load() && s.shouldWait(epoch, missing) {
			planned = append(planned, missing)
		}
	}
	return planned
}

// listPendingRoutes returns the routes of the current plan that may yet serve a whole gap.
func (s *Service) listPendingRoutes(epoch topology.Epoch, missing gap) []route {
	return slices.DeleteFunc(s.router.findRoutes(s.config.View.Map(), missing.need, missing.steps), func(r route) bool {
		return r.isRetired || epoch.Watermark-missing.steps.Start >= int64(r.key.retainedPanes)*r.key.PaneWidth || missing.steps.Start > epoch.Watermark ||
			slices.Contains(missing.routes.exhausted, r.key) || !slices.ContainsFunc(r.owners, s.peers.isResponsive)
	})
}

// waitWarmUps waits until each gap has a warm route, or none that is pending, and
// returns errReadAgain. It follows the changes of the plan.
func (s *Service) waitWarmUps(ctx context.Context, epoch topology.Epoch, gaps []gap) error {
	ctx, cancel := context.WithTimeout(ctx, warmUpTimeout)
	defer cancel()
	runParallel(len(gaps), maxConcurrentReads, func(i int) {
		for ctx.Err() == nil && len(s.listPendingRoutes(epoch, gaps[i])) > 0 {
			nextPoll := time.Now().Add(warmUpPollInterval)
			if s.pollRoutes(ctx, epoch, gaps[i], warmUpPollInterval) {
				return
			}
			syncutil.Sleep(ctx, time.Until(nextPoll))
		}
	})
	return errReadAgain
}

// pollRoutes reports whether the warm-up of any pending route to a gap has ended. It waits
// up to timeout for the first route, which moves that to the front of its owner's queue.
func (s *Service) pollRoutes(ctx context.Context, epoch topology.Epoch, missing gap, timeout time.Duration) bool {
	for _, pending := range s.listPendingRoutes(epoch, missing) {
		// A second owner copies the cells of the first.
		owner := pending.owners[max(slices.IndexFunc(pending.owners, s.peers.isResponsive), 0)]
		request := cellRequest{key: pending.key, summary: missing.need.summary, steps: missing.steps, timeout: timeout, waitsForWarmUp: true}
		if s.readOwner(ctx, owner, request, true).hasWarmUpEnded {
			return true
		}
		timeout = 0
	}
	return false
}

// waitWarmUp reports whether the warm-up has loaded the steps of a request, or has failed.
func (o *owner) waitWarmUp(ctx context.Context, request cellRequest) (hasEnded bool) {
	ctx, cancel := context.WithTimeout(ctx, request.timeout)
	defer cancel()
	o.mutex.Lock()
	defer o.mutex.Unlock()
	for {
		summary := o.summaries[request.key]
		if summary == nil || !summary.isPendingFor(request) {
			return summary != nil
		}
		if summary.isAwaited = summary.isAwaited || request.timeout > 0; o.waitChange(ctx) != nil {
			return false
		}
	}
}

// isPendingFor reports whether the warm-up has yet to load a pane that a request reads. It requires o.mutex.
func (m *maintained) isPendingFor(request cellRequest) bool {
	if m.unloaded.Count == 0 {
		return m.isPending(request.steps.Start)
	}
	derivation, _ := derive(request.summary, m.status.Placement)
	return m.isPending(request.steps.Start - int64(max(derivation.Panes-1, 0))*m.key.PaneWidth)
}
