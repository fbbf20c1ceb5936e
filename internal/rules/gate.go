package rules

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql/parser"
	"github.com/zeebo/xxh3"

	"panedb/internal/cell"
	"panedb/internal/matrix"
	"panedb/internal/rules/rewrite"
	"panedb/internal/topology"
)

const (
	// producerSetLifetime is how long, in milliseconds of event time, the producers of a
	// selector are current.
	producerSetLifetime = 600_000
	// Without a fault, a set with under 1/staleSetDivisor of its producers behind stays in use for staleSetLifetime more.
	// Most of them would have to end, and not be replaced, before those were a majority.
	staleSetLifetime, staleSetDivisor = 3000_000, 20
	// Listing up to maxRelistedSeries costs no more than compiling one matcher for the unlisted producers.
	maxRelistedSeries = 1000
	// A step that is over maxCachedAge milliseconds old scans whole windows. Rules that wait so long advance
	// to multiples of oldStepAlignment, so that one scan serves many steps and rules.
	maxCachedAge, oldStepAlignment = 12 * topology.PaneWidth, 8 * topology.PaneWidth
	// A minority under 1/minorityDivisor of a selector's producers holds no step: a large fleet always has one.
	minorityDivisor = 10

	maxReportInterval = 10 * time.Second
)

// gate decides through which time the samples that a rule reads are complete enough for
// its steps, each of which is applied once. Only the evaluator uses it, except for recordFault.
type gate struct {
	service *Service
	lag     *lagReport
	// sets and limits are keyed by the text of a selector. limits belongs to lag.
	sets   map[string]*producerSet
	limits map[string]sourceLimit
	// getToleratedLags returns the result of listToleratedLags for lag.
	getToleratedLags func() map[string]int64
	faults           faultState
	// releasedThrough is the last time at which the watermark and the faults have allowed a step.
	releasedThrough int64
}

// producerSet holds the sorted hashes of the producers that one selector reads.
type producerSet struct {
	hashes              []uint64
	listedAt, expiresAt int64
	seriesCount         int
	// checked is the last epoch for which the unlisted producers that were behind have been looked up.
	checked topology.Epoch
	// precedesRetries reports that it was listed while the senders' retries could still bring further producers.
	precedesRetries bool
}

// sourceLimit describes the producers of one selector that are behind and still sending.
type sourceLimit struct {
	// behind holds indexes into lagReport.sending, in order.
	behind        []int32
	producerCount int
	// majorityThrough is the last time at which most producers are not behind. At through, no awaited one is either.
	majorityThrough, through int64
	// delayed is like behind, for the producers that a fault has delayed. It includes those without a series of the selector
	// while they are draining a backlog, which can hold their first. Those that hold no further step are left out.
	delayed []int32
	// minority, if not nil, is the producer with which those that are recently behind reach 1/minorityDivisor of all.
	minority *sendingProducer
}

// needsReport doubles the interval between the reports of one pane, which are large while rules wait.
func (g *gate) needsReport(published topology.Published) bool {
	if g.lag == nil || g.lag.epoch.Watermark != published.Watermark {
		return true
	}
	return (len(g.lag.sending) > 0 || g.faults.isRetrying()) && g.lag.epoch.Number != published.Number &&
		g.service.getClock().Sub(g.lag.receivedAt) >= min(g.lag.receivedAt.Sub(g.service.publications.getReceiveTime(published.Watermark)), maxReportInterval)
}

func (g *gate) observeEpoch(published topology.Published) {
	g.faults.observeEpoch(published, g.service.config.Cluster.Map(), g.service.getClock())
}

// update reads the progress of the producers of some rules at an epoch.
func (g *gate) update(ctx context.Context, published topology.Published, states []*alertRule) error {
	g.observeEpoch(published)
	if g.needsReport(published) {
		behind, err := g.service.config.Producers.ListBehind(ctx, published)
		if err != nil {
			return err
		}
		if isRecovering(behind) && (g.lag == nil || !g.lag.isRecovering) {
			g.recordFault()
		}
		now := g.service.getClock()
		g.lag, g.limits = newLagReport(published.Epoch, now, behind, g.lag, g.releasedThrough, g.faults.getRecentFault(now)), map[string]sourceLimit{}
		g.getToleratedLags = sync.OnceValue(g.listToleratedLags)
		maps.DeleteFunc(g.sets, func(_ string, set *producerSet) bool { return set.expiresAt+staleSetLifetime <= published.Watermark })
	}
	retriedThrough, _ := g.faults.getLimit(published)
	g.releasedThrough = max(g.releasedThrough, min(published.Watermark, retriedThrough))
	if len(g.lag.sending) == 0 {
		return nil
	}
	outdated, selectors := map[string]*task{}, map[string][]*labels.Matcher{}
	for _, state := range states {
		for source, matchers := range state.rule.clientSources {
			if set := g.sets[source]; set != nil && set.precedesRetries && !g.faults.isRetrying() {
				delete(g.sets, source)
				delete(g.limits, source)
			}
			if _, isKnown := g.limits[source]; isKnown || outdated[source] != nil {
				continue
			} else if set := g.sets[source]; set != nil && g.isConclusive(set, matchers, g.getToleratedLags()[source]) {
				g.limits[source] = g.computeLimit(set, matchers)
			} else {
				selectors[source] = matchers
				outdated[source] = &task{text: "count by (job, instance) (" + g.selectUnlisted(source, matchers) + ")", steps: g.listProducerSteps(state.rule, source), isOneOff: true}
			}
		}
	}
	runTasks(withScope(ctx, scope{ignoresRules: true}), g.service.engine, published, slices.Collect(maps.Values(outdated))...)
	for source, evaluated := range outdated {
		if err := evaluated.getError(); isTransient(err) {
			return err
		}
		g.sets[source] = g.extendSet(source, evaluated)
		g.limits[source] = g.computeLimit(g.sets[source], selectors[source])
	}
	return nil
}

// listProducerSteps returns the steps at which the producers of source are listed. Those of a recorded
// name stay within the lateness window, because its older samples include the stored points of its rules.
func (g *gate) listProducerSteps(reader *rule, source string) matrix.Steps {
	after := g.lag.sending[0].CompleteThrough - topology.LookbackDelta/2
	if reader.sources[source] == nil {
		after = max(after, g.lag.epoch.Watermark-topology.MaxLateness)
	}
	return listLookbackSteps(after, g.lag.epoch.Watermark)
}

// listUnlisted returns the producers that are behind and may have gained a series of the selector since set was checked.
func (g *gate) listUnlisted(set *producerSet, matchers []*labels.Matcher) (unlisted []*sendingProducer) {
	for i := range g.lag.sending {
		if producer := &g.lag.sending[i]; !set.contains(producer.hash) && producer.isSelectable(matchers) {
			unlisted = append(unlisted, producer)
		}
	}
	return unlisted
}

// selectUnlisted restricts source to the result of listUnlisted. If listing all producers is cheaper, it discards the set.
func (g *gate) selectUnlisted(source string, matchers []*labels.Matcher) string {
	var instances []string
	if set := g.sets[source]; set != nil {
		for _, producer := range g.listUnlisted(set, matchers) {
			instances = append(instances, producer.Instance)
		}
	}
	// A small set is cheap to list, which also drops the producers that have ended.
	instances = slices.Compact(slices.Sorted(slices.Values(instances)))
	chunks := slices.Collect(slices.Chunk(instances, maxMatcherValues))
	if len(chunks) == 0 || g.sets[source].seriesCount <= len(chunks)*maxRelistedSeries || g.sets[source].expiresAt <= g.lag.epoch.Watermark ||
		len(strings.Join(instances, "|")) > maxFilterBytes {
		delete(g.sets, source)
		return source
	}
	var selectors []string
	for _, chunk := range chunks {
		restricted := append(slices.Clone(matchers), rewrite.NewSetMatcher(labels.MatchRegexp, model.InstanceLabel, chunk))
		selectors = append(selectors, (&parser.VectorSelector{LabelMatchers: restricted}).String())
	}
	return strings.Join(selectors, " or ")
}

// extendSet adds the producers that have a series at the watermark, or had one and are behind.
func (g *gate) extendSet(source string, evaluated *task) *producerSet {
	now := g.lag.epoch.Watermark
	set := cmp.Or(g.sets[source], &producerSet{listedAt: now, expiresAt: now + producerSetLifetime - int64(xxh3.HashString(source)%(producerSetLifetime/2))})
	set.checked, set.precedesRetries = g.lag.epoch, set.precedesRetries || set.listedAt == now && g.faults.isRetrying()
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
	for source := range reader.clientSources {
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

// listToleratedLags returns, for each selector, the lag of a minority for which none of the node's rules waits.
func (g *gate) listToleratedLags() map[string]int64 {
	lags := map[string]int64{}
	for _, state := range *g.service.alertRules.Load() {
		tolerated := state.rule.getToleratedLag()
		if state.rule.waitsForAllProducers() {
			tolerated = 0
		} else if state.rule.defersExactly() {
			tolerated = math.MaxInt64
		}
		for source := range state.rule.clientSources {
			if least, found := lags[source]; !found || tolerated < least {
				lags[source] = tolerated
			}
		}
	}
	return lags
}

// isConclusive reports whether the producers that set may lack cannot change its limit.
func (g *gate) isConclusive(set *producerSet, matchers []*labels.Matcher, toleratedLag int64) bool {
	watermark, behind := g.lag.epoch.Watermark, g.listUnlisted(set, matchers)
	unlistedCount, isChecked := len(behind), set.checked.Watermark == watermark
	if slices.ContainsFunc(behind, func(producer *sendingProducer) bool { return producer.isAwaited || producer.isInterrupted }) {
		return isChecked
	}
	for i := range g.lag.sending {
		if set.contains(g.lag.sending[i].hash) {
			behind = append(behind, &g.lag.sending[i])
		}
	}
	behindCount := len(behind)
	if set.expiresAt <= watermark && set.listedAt < watermark {
		return !g.lag.followsFault && len(set.hashes) > maxMatcherValues && staleSetDivisor*behindCount <= len(set.hashes)
	}
	lateCount := len(slices.DeleteFunc(behind, func(producer *sendingProducer) bool { return watermark-producer.CompleteThrough <= toleratedLag }))
	return unlistedCount == 0 || isChecked || 2*behindCount <= len(set.hashes) && minorityDivisor*lateCount < len(set.hashes)
}

func (g *gate) computeLimit(set *producerSet, matchers []*labels.Matcher) sourceLimit {
	limit := sourceLimit{producerCount: len(set.hashes), majorityThrough: g.lag.epoch.Watermark, through: g.lag.epoch.Watermark}
	var last *sendingProducer
	recentCount := 0
	for i := range g.lag.sending {
		producer := &g.lag.sending[i]
		isRead := set.contains(producer.hash)
		if isRead && 2*len(limit.behind) <= limit.producerCount {
			if limit.behind = append(limit.behind, int32(i)); 2*len(limit.behind) > limit.producerCount {
				limit.majorityThrough = producer.CompleteThrough
			}
		}
		if isRead && limit.minority == nil && g.lag.epoch.Watermark-producer.CompleteThrough <= retryTimeout {
			if recentCount++; minorityDivisor*recentCount >= limit.producerCount {
				limit.minority = producer
			}
		}
		isRedundant := last != nil && producer.Instance != "" && last.CompleteThrough/1000 == producer.CompleteThrough/1000
		if isRead && producer.isAwaited && producer.CompleteThrough < limit.through {
			limit.through, isRedundant = producer.CompleteThrough, false
		}
		if !isRedundant && (isRead && (producer.isAwaited || producer.isInterrupted) || producer.isDraining && producer.isSelectable(matchers)) {
			limit.delayed, last = append(limit.delayed, int32(i)), producer
		}
	}
	limit.through = min(limit.through, limit.majorityThrough)
	return limit
}

// getLimit returns the last time at which a rule may be evaluated, and the cause if that
// is before the watermark. It requires an update with that rule, at published.
func (g *gate) getLimit(state *alertRule, published topology.Published) (through int64, cause string) {
	through = g.lag.epoch.Watermark
	if limit, faultCause := g.faults.getLimit(published); limit < through && len(state.rule.sources) > 0 {
		through, cause = limit, faultCause
	}
	defersExactly := sync.OnceValue(state.rule.defersExactly)
	for source := range state.rule.clientSources {
		limit, isRecorded := g.limits[source], state.rule.sources[source] == nil
		if limit.producerCount == 0 && isRecorded {
			continue // No client sends the recorded name, so no backlog is expected to hold it.
		}
		for rank, index := range limit.behind {
			if producer := &g.lag.sending[index]; producer.CompleteThrough >= through {
				break
			} else if state.rule.waitsForAllProducers() || producer.CompleteThrough == limit.majorityThrough {
				through = producer.CompleteThrough
				cause = fmt.Sprintf("the rule waits for the samples of %s after %s, from at least %d of its %d producers, such as job=%q, instance=%q",
					source, formatTime(through), rank+1, limit.producerCount, producer.Job, producer.Instance)
			}
		}
		if producer := limit.minority; producer != nil && producer.CompleteThrough < through && !defersExactly() {
			if tolerated := producer.CompleteThrough + state.rule.getToleratedLag(); tolerated < through {
				through = tolerated
				cause = fmt.Sprintf("the rule waits for the samples of %s after %s, from a minority of its %d producers, such as job=%q, instance=%q",
					source, formatTime(producer.CompleteThrough), limit.producerCount, producer.Job, producer.Instance)
			}
		}
		for _, index := range limit.delayed {
			// A step that has passed a producer ends the wait for it, so that its late scrapes do not renew that.
			if producer := &g.lag.sending[index]; producer.CompleteThrough >= through {
				break
			} else if producer.Instance != "" && defersExactly() {
				continue
			} else if producer.CompleteThrough == limit.through || state.evaluatedAt <= producer.CompleteThrough {
				through = producer.CompleteThrough
				cause = fmt.Sprintf("the rule waits for the samples of %s after %s, from job=%q, instance=%q, which a fault has delayed",
					source, formatTime(through), producer.Job, producer.Instance)
			}
		}
	}
	if through < g.lag.epoch.Watermark-maxCachedAge {
		through = cell.AlignDown(through, oldStepAlignment)
	}
	return through, cause
}

func formatTime(milliseconds int64) string {
	return time.UnixMilli(milliseconds).UTC().Format(time.RFC3339)
}
