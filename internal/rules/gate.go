package rules

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync/atomic"
	"time"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql/parser"
	"github.com/zeebo/xxh3"

	"panedb/internal/cell"
	"panedb/internal/matrix"
	"panedb/internal/rules/rewrite"
	"panedb/internal/store"
	"panedb/internal/summary"
	"panedb/internal/topology"
)

const (
	// producerSetLifetime is how long, in milliseconds of event time, the producers of a
	// selector are current.
	producerSetLifetime = 600_000
	// Without a fault, a set with under 1/staleSetDivisor of its producers behind stays in use for staleSetLifetime more.
	// Most of them would have to end, and not be replaced, before those were a majority.
	staleSetLifetime, staleSetDivisor = 3000_000, 20
	// Listing up to maxRelistedSeries costs no more than compiling a matcher for the new producers.
	maxRelistedSeries = 1000
	// A step that is over maxCachedAge milliseconds old scans whole windows. Rules that wait so long advance
	// to multiples of oldStepAlignment, so that one scan serves many steps and rules.
	maxCachedAge, oldStepAlignment = 12 * topology.PaneWidth, 8 * topology.PaneWidth
	// A fault that is too short to count as an outage can delay the samples up to faultMargin after it.
	// A sender's timeout and backoff are over retryPeriod later.
	faultMargin       = 30 * time.Second
	retryPeriod       = time.Minute
	maxReportInterval = 10 * time.Second
)

// gate decides through which time the samples that a rule reads are complete enough for
// its steps, each of which is applied once. Only the evaluator uses it, except for recordFault.
type gate struct {
	service    *Service
	lag        *lagReport
	reportedAt time.Time
	// sets and limits are keyed by the text of a selector. limits belongs to lag.
	sets   map[string]*producerSet
	limits map[string]sourceLimit
	// faultEnd is the time through which steps may be affected by a fault that this node has seen.
	faultEnd atomic.Int64
}

// producerSet holds the sorted hashes of the producers that one selector reads.
type producerSet struct {
	hashes              []uint64
	listedAt, expiresAt int64
	seriesCount         int
	// checkedAt is the last watermark for which the newer producers that were behind have been added.
	checkedAt int64
}

// sourceLimit describes the producers of one selector that are behind and still sending.
type sourceLimit struct {
	// behind holds indexes into lagReport.sending, in order.
	behind        []int32
	producerCount int
	// through is the last time at which neither most producers nor an awaited one are behind.
	through int64
}

// recordFault records that senders may have been unable to write until now.
func (g *gate) recordFault() { g.faultEnd.Store(g.service.getClock().Add(faultMargin).UnixMilli()) }

// recordError ignores a query that was slow, refused or at an expired epoch, which has stopped no sender.
func (g *gate) recordError(err error) {
	if errors.Is(err, summary.ErrIncomplete) && !errors.Is(err, store.ErrEpochUnavailable) {
		g.recordFault()
	}
}

func (g *gate) isInRetryPeriod() bool {
	return g.reportedAt.Add(-retryPeriod).UnixMilli() < g.faultEnd.Load()
}

// mayBeInterrupted reports that the first missing sample of a producer may still be retried after a fault.
func (g *gate) mayBeInterrupted(producer *sendingProducer) bool {
	return producer.CompleteThrough < g.faultEnd.Load() && g.isInRetryPeriod()
}

// needsReport doubles the interval between the reports of one pane, which are large while rules wait.
func (g *gate) needsReport(published topology.Published) bool {
	if g.lag == nil || g.lag.epoch.Watermark != published.Watermark {
		return true
	}
	return len(g.lag.sending) > 0 && g.lag.epoch.Number != published.Number &&
		g.service.getClock().Sub(g.reportedAt) >= min(g.reportedAt.Sub(g.service.publications.getReceiveTime(published.Watermark)), maxReportInterval)
}

// update reads the progress of the producers of some rules at an epoch.
func (g *gate) update(ctx context.Context, published topology.Published, states []*alertRule) error {
	if g.needsReport(published) {
		behind, err := g.service.config.Producers.ListBehind(ctx, published)
		if err != nil {
			return err
		}
		g.reportedAt = g.service.getClock()
		wasRecovering := g.lag != nil && g.lag.isRecovering
		g.lag, g.limits = newLagReport(published.Epoch, behind, g.lag), map[string]sourceLimit{}
		if g.lag.isRecovering && !wasRecovering {
			g.recordFault()
		}
		maps.DeleteFunc(g.sets, func(_ string, set *producerSet) bool { return set.expiresAt+staleSetLifetime <= published.Watermark })
	}
	if len(g.lag.sending) == 0 {
		return nil
	}
	outdated := map[string]*task{}
	steps := listLookbackSteps(g.lag.sending[0].CompleteThrough-topology.LookbackDelta/2, published.Watermark)
	for _, state := range states {
		for source, matchers := range state.rule.sources {
			if _, isKnown := g.limits[source]; isKnown || outdated[source] != nil {
				continue
			} else if set := g.sets[source]; set != nil && g.isConclusive(set, matchers) {
				g.limits[source] = g.computeLimit(set)
			} else {
				outdated[source] = &task{text: "count by (job, instance) (" + g.selectUnlisted(source, matchers) + ")", steps: steps, isOneOff: true}
			}
		}
	}
	runTasks(withScope(ctx, scope{ignoresRules: true}), g.service.engine, published, slices.Collect(maps.Values(outdated))...)
	for source, evaluated := range outdated {
		if err := evaluated.getError(); isTransient(err) {
			return err
		}
		g.sets[source] = g.extendSet(source, evaluated)
		g.limits[source] = g.computeLimit(g.sets[source])
	}
	return nil
}

// selectUnlisted restricts source to the producers that are behind and newer than its set. If they are
// too many, it discards the set.
func (g *gate) selectUnlisted(source string, matchers []*labels.Matcher) string {
	var instances []string
	for _, producer := range g.lag.sending {
		if set := g.sets[source]; set != nil && set.isOlderThan(producer.FirstSeen) && !set.contains(producer.hash) {
			instances = append(instances, producer.Instance)
		}
	}
	// A small set is cheap to list, which also drops the producers that have ended.
	if len(instances) == 0 || len(instances) > maxMatcherValues || g.sets[source].seriesCount <= maxRelistedSeries || g.sets[source].expiresAt <= g.lag.epoch.Watermark {
		delete(g.sets, source)
		return source
	}
	restricted := append(slices.Clone(matchers), rewrite.NewSetMatcher(labels.MatchRegexp, model.InstanceLabel, instances))
	return (&parser.VectorSelector{LabelMatchers: restricted}).String()
}

// extendSet adds the producers that have a series at the watermark, or had one and are behind.
func (g *gate) extendSet(source string, evaluated *task) *producerSet {
	now := g.lag.epoch.Watermark
	set := cmp.Or(g.sets[source], &producerSet{listedAt: now, expiresAt: now + producerSetLifetime - int64(xxh3.HashString(source)%(producerSetLifetime/2))})
	set.checkedAt = now
	evaluated.visitPoints(func(result *matrix.Matrix, row int, time int64, count float64) {
		if time == now {
			set.seriesCount += int(count)
		}
		if key := getProducerKey(result.Labels[row]); time == now || key == (producerKey{}) || g.lag.getLimits(key.getID()).completeThrough < now {
			set.hashes = append(set.hashes, key.getHash())
		}
	})
	slices.Sort(set.hashes)
	set.hashes = slices.Clone(slices.Compact(set.hashes))
	if len(set.hashes) == 0 {
		set.expiresAt = now // Its first series may come from any producer, and the query is cheap.
	}
	return set
}

func (s *producerSet) contains(hash uint64) bool {
	_, found := slices.BinarySearch(s.hashes, hash)
	return found
}

// isOlderThan reports whether a producer that was first seen at a time can be missing from the set.
func (s *producerSet) isOlderThan(firstSeen int64) bool {
	return firstSeen >= s.listedAt-topology.PaneWidth
}

// producerSets holds the set of each selector of a rule, or nil where that is unknown.
type producerSets []*producerSet

func (g *gate) listSets(reader *rule) (sets producerSets) {
	for source := range reader.sources {
		sets = append(sets, g.sets[source])
	}
	return sets
}

// mayReadInstance is false only if no set can have a producer with the instance of the producer with that hash.
func (s producerSets) mayReadInstance(hash uint64, firstSeen int64) bool {
	prefix := hash >> jobHashBits
	return slices.ContainsFunc(s, func(set *producerSet) bool {
		if set == nil || set.isOlderThan(firstSeen) {
			return true
		}
		index, _ := slices.BinarySearch(set.hashes, prefix<<jobHashBits)
		return index < len(set.hashes) && set.hashes[index]>>jobHashBits == prefix
	})
}

// isConclusive reports whether the producers that are newer than set cannot change its limit.
func (g *gate) isConclusive(set *producerSet, matchers []*labels.Matcher) bool {
	behindCount, newCount := 0, 0
	for _, producer := range g.lag.sending {
		switch {
		case set.contains(producer.hash):
			behindCount++
		case !set.isOlderThan(producer.FirstSeen), !producer.isSelectable(matchers):
		case producer.isAwaited || g.mayBeInterrupted(&producer):
			return set.checkedAt == g.lag.epoch.Watermark
		default:
			newCount++
		}
	}
	if set.expiresAt <= g.lag.epoch.Watermark && set.listedAt < g.lag.epoch.Watermark {
		return !g.isInRetryPeriod() && len(set.hashes) > maxMatcherValues && staleSetDivisor*(behindCount+newCount) <= len(set.hashes)
	}
	return newCount == 0 || 2*behindCount+newCount <= len(set.hashes) || set.checkedAt == g.lag.epoch.Watermark
}

func (g *gate) computeLimit(set *producerSet) sourceLimit {
	limit := sourceLimit{producerCount: len(set.hashes), through: g.lag.epoch.Watermark}
	for i, producer := range g.lag.sending {
		if !set.contains(producer.hash) {
			continue
		}
		limit.behind = append(limit.behind, int32(i))
		if producer.isAwaited || 2*len(limit.behind) > limit.producerCount {
			limit.through = min(limit.through, producer.CompleteThrough)
			break
		}
	}
	return limit
}

// getLimit returns the last time at which a rule may be evaluated, and the cause if that
// is before the watermark. It requires an update with that rule.
func (g *gate) getLimit(state *alertRule) (through int64, cause string) {
	through = g.lag.epoch.Watermark
	for source := range state.rule.sources {
		limit := g.limits[source]
		for rank, index := range limit.behind {
			// A producer that was current at the rule's last step, and fell behind during a fault, holds it alone.
			producer := &g.lag.sending[index]
			isInterrupted := state.evaluatedAt <= producer.CompleteThrough && g.mayBeInterrupted(producer)
			if producer.CompleteThrough >= through {
				break
			} else if isInterrupted || state.rule.waitsForAllProducers() || producer.CompleteThrough == limit.through {
				through = producer.CompleteThrough
				cause = fmt.Sprintf("the rule waits for the samples of %s after %s, from at least %d of its %d producers, such as job=%q, instance=%q%s",
					source, formatTime(through), rank+1, limit.producerCount, producer.Job, producer.Instance, describeDelayCause(producer, isInterrupted))
			}
		}
	}
	if through < g.lag.epoch.Watermark-maxCachedAge {
		through = cell.AlignDown(through, oldStepAlignment)
	}
	return through, cause
}

func describeDelayCause(producer *sendingProducer, isInterrupted bool) string {
	switch {
	case producer.isAwaited:
		return ", which an outage has delayed"
	case isInterrupted:
		return ", which fell behind during a fault"
	}
	return ""
}

func formatTime(milliseconds int64) string {
	return time.UnixMilli(milliseconds).UTC().Format(time.RFC3339)
}
