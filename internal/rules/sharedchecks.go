package rules

import (
	"context"
	"fmt"
	"sync"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/singleflight"

	"panedb/internal/matrix"
	"panedb/internal/panics"
	"panedb/internal/query"
	"panedb/internal/rules/rewrite"
	"panedb/internal/topology"
	"panedb/internal/work"
)

// The checks of clients' queries run once per node and epoch, as range queries that are maintained like panels.

const (
	maxConcurrentChecks = 16
	// prefetchEpochCount is the number of epochs after a query whose checks start at their publication.
	prefetchEpochCount = 4
)

type sharedChecks struct {
	flights singleflight.Group
	// lastUses maps a *rewrite.Rule to the number of the last epoch at which a client's query expanded it.
	lastUses sync.Map
}

// clientEngine evaluates each query of a batch as that of a client.
type clientEngine struct{ Engine }

// RangeBatch implements Engine.
func (e clientEngine) RangeBatch(ctx context.Context, published topology.Published, queries []query.BatchQuery) []query.BatchResult {
	current, results := getScope(ctx), make([]query.BatchResult, len(queries))
	current.isBatch = false
	for i, batched := range queries {
		request := query.Request{Query: batched.Query, Start: batched.Steps.Start, End: batched.Steps.End(), Step: batched.Steps.Interval}
		request.At = &published
		result, err := e.Range(withScope(ctx, current), request)
		results[i].Err = err
		if err == nil {
			results[i].Matrix = result.Matrix
		}
	}
	return results
}

// evaluateSharedChecks is evaluateChecks for a client's query. The evaluations outlive ctx, since others may wait for them.
func (s *Service) evaluateSharedChecks(ctx context.Context, published topology.Published, checks []check) ([][]int64, error) {
	times := make([][]int64, len(checks))
	var group errgroup.Group
	group.SetLimit(maxConcurrentChecks)
	for i, requested := range checks {
		group.Go(func() error {
			key := fmt.Sprintf("%p %v %d %s", requested.rule, requested.steps, requested.epochNumber, requested.name)
			select {
			case result := <-s.sharedChecks.flights.DoChan(key, func() (any, error) { return s.evaluateSharedCheck(published, requested) }):
				times[i] = result.Val.([]int64)
				return result.Err
			case <-ctx.Done():
				return ctx.Err()
			}
		})
	}
	return times, group.Wait()
}

func (s *Service) evaluateSharedCheck(published topology.Published, requested check) (times []int64, err error) {
	ctx, cancel := context.WithTimeout(work.WithMeter(work.WithOrigin(s.ctx, work.Origin{}), &s.metrics.checkWork), evaluationTimeout)
	defer cancel()
	err = panics.Catch(func() error {
		found, err := s.evaluateChecks(ctx, clientEngine{s.engine}, published, []check{requested})
		if err == nil {
			times = found[0]
		}
		return err
	})
	return times, err
}

func (c *sharedChecks) recordUses(uses []rewrite.Use, epochNumber uint64) {
	for _, use := range uses {
		if previous, _ := c.lastUses.Load(use.Rule); previous != epochNumber {
			c.lastUses.Store(use.Rule, epochNumber)
		}
	}
}

// runCheckPrefetcher takes the checks of frequently read names out of the latency of their queries.
func (s *Service) runCheckPrefetcher(ctx context.Context) {
	s.visitEpochs(ctx, func(published topology.Published) {
		set := s.getRuleSet()
		var uses []rewrite.Use
		for key, usedAt := range s.sharedChecks.lastUses.Range {
			used := key.(*rewrite.Rule)
			if usedAt.(uint64)+prefetchEpochCount >= published.Number && used.Index < len(set.allRules) && set.allRules[used.Index].recorded == used {
				uses = append(uses, rewrite.Use{Rule: used})
			} else {
				s.sharedChecks.lastUses.Delete(key)
			}
		}
		if len(uses) == 0 {
			return
		}
		// After an error, the next query repeats the read and reports it.
		if markers, err := s.getMarkers(ctx, published); err == nil {
			_, _ = s.runChecks(ctx, published, listChecks(set, markers, published, uses, matrix.Steps{}, scope{})...)
		}
	})
}
