package summary

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"panedb/internal/matrix"
	"panedb/internal/topology"
)

const (
	// maxConcurrentReads bounds the owner calls of one call of Read.
	maxConcurrentReads = 16
	// A read waits for an owner that is behind, because a fleet of panels that
	// all fall back to rebuilds would starve the owner. It waits only briefly if
	// the alternative is cheap: a pinned rebuild, or a second owner.
	shortOwnerTimeout = 250 * time.Millisecond
	longOwnerTimeout  = 20 * time.Second
	// ownerSilenceTimeout is how long the only owner of an expensive summary may
	// fail its probes before a read rebuilds instead.
	ownerSilenceTimeout = 1500 * time.Millisecond
)

// Read returns one Result per Read, at epoch.
func (s *Service) Read(ctx context.Context, epoch topology.Epoch, reads []Read, options ReadOptions) []Result {
	results := make([]Result, len(reads))
	cluster := s.config.View.Map()
	if cluster == nil {
		for i := range results {
			results[i].Err = errNotJoined
		}
		return results
	}
	parts, gapsByRead := make([][]*matrix.Matrix, len(reads)), make([][]gap, len(reads))
	runParallel(len(reads), maxConcurrentReads, func(i int) {
		if reads[i].Steps.Count == 0 {
			return
		}
		whole := gap{readIndex: i, need: s.router.getNeed(cluster, reads[i].Summary), steps: reads[i].Steps, output: reads[i].Output, paneWidth: getPaneWidth(reads[i].Steps)}
		s.usage.recordRead(whole, epoch, options)
		parts[i], gapsByRead[i] = s.readMaintained(ctx, epoch, whole, reads[i].Cached, s.router.findRoutes(cluster, whole.need, whole.steps), options)
	})
	if gaps := slices.Concat(gapsByRead...); len(gaps) > 0 {
		rebuilds, err := s.rebuildGaps(ctx, cluster, epoch, gaps, options)
		if errors.Is(err, ErrReadAgain) {
			return slices.Repeat([]Result{{Err: err}}, len(reads))
		}
		for i, gap := range gaps {
			result := &results[gap.readIndex]
			if result.RebuiltSteps, result.Err = result.RebuiltSteps+gap.steps.Count, cmp.Or(result.Err, err); err == nil {
				parts[gap.readIndex], result.Err = append(parts[gap.readIndex], rebuilds[i].result), cmp.Or(result.Err, rebuilds[i].err)
			}
		}
	}
	for i := range results {
		if results[i].Err == nil {
			results[i].Matrix = matrix.Concatenate(reads[i].Steps, parts[i])
		}
		s.metrics.countRead(reads[i].Steps.Count, results[i].RebuiltSteps)
	}
	return results
}

// readMaintained reads as many steps of whole as the routes cover. Each step is
// in exactly one of the returned parts and gaps, unless the only part is the steps
// that are not cached.
func (s *Service) readMaintained(ctx context.Context, epoch topology.Epoch, whole gap, cached CachedSteps, routes []route, options ReadOptions) (parts []*matrix.Matrix, gaps []gap) {
	// No cells lie past the watermark.
	closedCount := whole.steps.CountThrough(epoch.Watermark)
	if len(routes) == 0 || closedCount == 0 {
		return nil, []gap{whole}
	}
	addGap := func(steps matrix.Steps) {
		if steps.Count > 0 {
			part := whole
			part.steps = steps
			gaps = append(gaps, part)
		}
	}
	request := cellRequest{
		summary: whole.need.summary, epoch: epoch, steps: whole.steps.Slice(0, closedCount), output: whole.output,
		maxBytes: s.getAllowance(classStandard, options.MaxBytes),
	}
	addGap(whole.steps.Slice(closedCount, whole.steps.Count))
	if len(gaps) == 0 {
		request.cached = cached
	}
	// A retired summary only stands in for a replacement that is not warm yet.
	for _, route := range routes {
		if request.steps.Count == 0 || route.isRetired && !whole.routes.isWarming {
			break
		}
		request.key = route.key
		reply := s.readRoute(ctx, route, request, whole.need.partitions != nil)
		if reply.isCacheValid {
			return []*matrix.Matrix{reply.matrix}, nil
		}
		if reply.isWarming {
			whole.routes.isWarming = true
		} else if slices.ContainsFunc(route.owners, s.peers.isResponsive) {
			whole.routes.exhausted = append(whole.routes.exhausted, route.key)
		}
		if reply.matrix != nil {
			request.cached = CachedSteps{}
			from := request.steps.CountThrough(reply.matrix.Steps.Start - 1)
			addGap(request.steps.Slice(from+reply.matrix.Steps.Count, request.steps.Count))
			parts, request.steps = append(parts, reply.matrix), request.steps.Slice(0, from)
		}
	}
	addGap(request.steps)
	return parts, gaps
}

// readRoute asks the owners of a route in turn, the local node first.
func (s *Service) readRoute(ctx context.Context, route route, request cellRequest, isPinned bool) (reply cellReply) {
	owners := s.orderOwners(route.owners, isPinned)
	for i, owner := range owners {
		hasAlternative := isPinned || i+1 < len(owners)
		if request.timeout = longOwnerTimeout; hasAlternative {
			request.timeout = shortOwnerTimeout
		}
		attempted := s.readOwner(ctx, owner, request, hasAlternative)
		if attempted.matrix != nil {
			return attempted
		}
		reply.isWarming = reply.isWarming || attempted.isWarming
		if attempted.isBehind && hasAlternative && !isPinned {
			// If the other owner cannot serve either, waiting for this one is best.
			route.owners = []topology.NodeID{owner}
		}
	}
	if len(route.owners) == 1 && len(owners) > 1 {
		return s.readRoute(ctx, route, request, isPinned)
	}
	return reply
}

// orderOwners returns the live owners: local, then responsive, then suspect.
func (s *Service) orderOwners(owners []topology.NodeID, isPinned bool) []topology.NodeID {
	var ordered, suspects []topology.NodeID
	for _, owner := range owners {
		switch {
		case s.peers.isLocal(owner):
			ordered = slices.Insert(ordered, 0, owner)
		case s.peers.isResponsive(owner):
			ordered = append(ordered, owner)
		case s.peers.isAlive(owner) && !isPinned:
			suspects = append(suspects, owner)
		}
	}
	return append(ordered, suspects...)
}

// readOwner returns an empty reply if the owner fails or stops responding.
func (s *Service) readOwner(ctx context.Context, owner topology.NodeID, request cellRequest, hasAlternative bool) cellReply {
	if s.peers.isLocal(owner) {
		return s.owner.readCells(ctx, request)
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	respondedAt := time.Now()
	s.peers.watch(ctx, owner, func(isResponsive bool) {
		if isResponsive {
			respondedAt = time.Now()
		} else if hasAlternative || !s.peers.isAlive(owner) || time.Since(respondedAt) > ownerSilenceTimeout {
			cancel()
		}
	})
	reply, err := s.readCellsRemotely(ctx, owner, request)
	if err != nil {
		s.config.Logger.Debug("reading a maintained summary failed", "owner", owner, "summary", request.key.Fingerprint, "err", err)
		return cellReply{}
	}
	return reply
}
