package recording

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/singleflight"

	"panedb/internal/cell"
	"panedb/internal/matrix"
	"panedb/internal/panics"
	"panedb/internal/query"
	"panedb/internal/rules/rewrite"
	"panedb/internal/rules/ruleeval"
	"panedb/internal/rules/ruleset"
	"panedb/internal/topology"
	"panedb/internal/work"
)

// Each node asks for the checks of clients' queries once per epoch. Those for failures are range queries, which their home nodes maintain like panels.

const (
	maxConcurrentChecks = 16
	// prefetchPeriod is how long after a client's query, in milliseconds of event time, its checks precede each publication.
	prefetchPeriod = 75_000
	// maxPrefetchWait bounds the delay of a publication by those checks.
	maxPrefetchWait = 200 * time.Millisecond
	// checkSpanUnit rounds the range of a check, in milliseconds, so that it is the same request at every pane.
	checkSpanUnit = 4 * storeInterval
)

type sharedChecks struct {
	flights singleflight.Group
	// lastUses maps a *rewrite.Rule to the last watermark at which a client's query expanded it.
	lastUses sync.Map
	// historyUsedAt is the last watermark at which such a query needed Service.getHistory.
	historyUsedAt atomic.Int64
	prefetches    chan prefetchRequest
}

type prefetchRequest struct {
	epoch topology.Epoch
	done  chan struct{}
}

// clientEngine evaluates each query of a batch as that of a client.
type clientEngine struct{ ruleeval.Engine }

// RangeBatch implements Engine.
func (e clientEngine) RangeBatch(ctx context.Context, published topology.Published, queries []query.BatchQuery) []query.BatchResult {
	current, results := ruleeval.GetScope(ctx), make([]query.BatchResult, len(queries))
	current.IsBatch = false
	for i, batched := range queries {
		if ruleset.RangeDependencePattern.MatchString(batched.Query) { // Only a batch evaluates each step as an instant query.
			results[i] = e.Engine.RangeBatch(ctx, published, queries[i:i+1])[0]
			continue
		}
		request := query.Request{Query: batched.Query, Start: batched.Steps.Start, End: batched.Steps.End(), Step: batched.Steps.Interval}
		request.At, request.IsShared = &published, true
		if batched.Steps.Count > 1 && request.End+request.Step > published.Watermark {
			request.End = request.Start + cell.AlignDown(request.End-request.Start, checkSpanUnit) + checkSpanUnit
		}
		result, err := e.Range(ruleeval.WithScope(ctx, current), request)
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
	ctx, cancel := context.WithTimeout(work.WithMeter(work.WithOrigin(s.Context, work.Origin{}), &s.metrics.checkWork), ruleeval.EvaluationTimeout)
	defer cancel()
	err = panics.Catch(func() error {
		found, err := s.evaluateChecks(ctx, clientEngine{s.Engine}, published, []check{requested})
		if err == nil {
			times = found[0]
		}
		return err
	})
	return times, err
}

func (c *sharedChecks) recordUses(uses []rewrite.Use, needsHistory bool, watermark int64) {
	if needsHistory {
		c.historyUsedAt.Store(watermark)
	}
	for _, use := range uses {
		if previous, _ := c.lastUses.Load(use.Rule); previous != watermark {
			c.lastUses.Store(use.Rule, watermark)
		}
	}
}

// listRecentUses also forgets the other rules.
func (c *sharedChecks) listRecentUses(set *ruleset.Set, watermark int64) (uses []rewrite.Use) {
	for key, usedAt := range c.lastUses.Range {
		used := key.(*rewrite.Rule)
		if usedAt.(int64)+prefetchPeriod >= watermark && used.Index < len(set.AllRules) && set.AllRules[used.Index].Recorded == used {
			uses = append(uses, rewrite.Use{Rule: used})
		} else {
			c.lastUses.Delete(key)
		}
	}
	return uses
}

// Advance reads what Rewrite will need at an epoch that is about to be published, so that no query waits for it.
func (v Views) Advance(ctx context.Context, epoch topology.Epoch) {
	s, done := v.service, make(chan struct{})
	select {
	case s.sharedChecks.prefetches <- prefetchRequest{epoch, done}:
	default: // The service is not running, or is busy with an earlier epoch.
		return
	}
	select {
	case <-done:
	case <-ctx.Done():
	case <-time.After(maxPrefetchWait):
	}
}

func (s *Service) runCheckPrefetcher(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case request := <-s.sharedChecks.prefetches:
			s.prefetchSharedChecks(ctx, topology.Published{Epoch: request.epoch, Lateness: s.Config.Cluster.GuessEpoch().Lateness})
			close(request.done)
		}
	}
}

// prefetchSharedChecks ignores errors: the next query repeats the read and reports them.
func (s *Service) prefetchSharedChecks(ctx context.Context, published topology.Published) {
	set := s.GetRuleSet()
	uses := s.sharedChecks.listRecentUses(set, published.Watermark)
	if len(uses) == 0 {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, ruleeval.EvaluationTimeout)
	defer cancel()
	var reads sync.WaitGroup
	defer reads.Wait()
	if s.sharedChecks.historyUsedAt.Load()+prefetchPeriod >= published.Watermark {
		reads.Go(func() { _, _ = s.getHistory(ctx, published) })
	}
	if markers, err := s.getMarkers(ctx, published); err == nil {
		checks := listChecks(set, markers, published, uses, matrix.Steps{}, ruleeval.Scope{})
		// As a batch, the searches of all names with one range share a fan-out.
		searches := slices.DeleteFunc(slices.Clone(checks), func(listed check) bool { return listed.rule != nil })
		reads.Go(func() {
			_, _ = s.runChecks(ruleeval.WithScope(work.WithMeter(ctx, &s.metrics.checkWork), ruleeval.Scope{IsBatch: true}), published, searches...)
		})
		_, _ = s.runChecks(ctx, published, slices.DeleteFunc(checks, func(listed check) bool { return listed.rule == nil })...)
	}
}
