package gate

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
	"panedb/internal/compiler"
	"panedb/internal/matrix"
	"panedb/internal/rules/rewrite"
	"panedb/internal/rules/ruleeval"
	"panedb/internal/rules/ruleset"
	"panedb/internal/topology"
)

const (
	// MaxFilterBytes bounds the instance matchers in one query. Beyond it, deferred steps read all rows.
	MaxFilterBytes = compiler.MaxPatternSize / 4
	// MaxMatcherValues is the size up to which a matcher is looked up in the index, not tried on each value.
	MaxMatcherValues = 200
)

const (
	// ProducerSetLifetime is how long, in milliseconds of event time, the producers of a
	// selector are current.
	ProducerSetLifetime = 600_000
	// Without a fault, a set with under 1/staleSetDivisor of its producers behind stays in use for staleSetLifetime more.
	// Most of them would have to end, and not be replaced, before those were a majority.
	staleSetLifetime, staleSetDivisor = 3000_000, 20
	// Listing up to MaxRelistedSeries costs no more than compiling one matcher for the unlisted producers.
	MaxRelistedSeries = 1000
	// A step that is over maxCachedAge milliseconds old scans whole windows. Rules that wait so long advance
	// to multiples of oldStepAlignment, so that one scan serves many steps and rules.
	maxCachedAge, oldStepAlignment = 12 * topology.PaneWidth, 8 * topology.PaneWidth
	// A minority under 1/minorityDivisor of a selector's producers holds no step: a large fleet always has one.
	minorityDivisor = 10

	maxReportInterval = 10 * time.Second
)

// Gate decides through which time the samples that a rule reads are complete enough for
// its steps, each of which is applied once. Only the evaluator uses it, except for RecordFault.
type Gate struct {
	env       *ruleeval.Environment
	producers Producers
	// getReceiveTime returns when this node received a watermark. It is nil in a gate for one epoch.
	getReceiveTime func(watermark int64) time.Time
	// listRules returns the alert rules of this node.
	listRules func() []*ruleset.Rule
	Lag       *LagReport
	// Sets and limits are keyed by the text of a selector. limits belongs to lag.
	Sets   map[string]*ProducerSet
	limits map[string]sourceLimit
	// getToleratedLags returns the result of listToleratedLags for lag.
	getToleratedLags func() map[string]int64
	Faults           FaultState
	// releasedThrough is the last time at which the watermark and the faults have allowed a step.
	releasedThrough int64
}

// New returns the gate of the alert rules that listRules returns.
func New(env *ruleeval.Environment, producers Producers, getReceiveTime func(watermark int64) time.Time, listRules func() []*ruleset.Rule) *Gate {
	return &Gate{env: env, producers: producers, getReceiveTime: getReceiveTime, listRules: listRules, Sets: map[string]*ProducerSet{}}
}

// ProducerSet holds the sorted hashes of the producers that one selector reads.
type ProducerSet struct {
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
	// behind holds indexes into LagReport.Sending, in order.
	behind        []int32
	producerCount int
	// majorityThrough is the last time at which most producers are not behind. At through, no awaited one is either.
	majorityThrough, through int64
	// delayed is like behind, for the producers that a fault has delayed. It includes those without a series of the selector
	// while they are draining a backlog, which can hold their first. Those that hold no further step are left out.
	delayed []int32
	// minority, if not nil, is the producer with which those that are recently behind reach 1/minorityDivisor of all.
	minority *SendingProducer
}

// needsReport doubles the interval between the reports of one pane, which are large while rules wait.
func (g *Gate) needsReport(published topology.Published) bool {
	if g.Lag == nil || g.Lag.epoch.Watermark != published.Watermark {
		return true
	}
	return (len(g.Lag.Sending) > 0 || g.Faults.isRetrying()) && g.Lag.epoch.Number != published.Number &&
		g.env.GetClock().Sub(g.Lag.receivedAt) >= min(g.Lag.receivedAt.Sub(g.getReceiveTime(published.Watermark)), maxReportInterval)
}

func (g *Gate) ObserveEpoch(published topology.Published) {
	g.Faults.observeEpoch(published, g.env.Config.Cluster.Map(), g.env.GetClock())
}

// Update reads the progress of the producers of some rules at an epoch.
func (g *Gate) Update(ctx context.Context, published topology.Published, readers []*ruleset.Rule) error {
	g.ObserveEpoch(published)
	if g.needsReport(published) {
		behind, err := g.producers.ListBehind(ctx, published)
		if err != nil {
			return err
		}
		if isRecovering(behind) && (g.Lag == nil || !g.Lag.isRecovering) {
			g.RecordFault()
		}
		now := g.env.GetClock()
		g.Lag, g.limits = NewLagReport(published.Epoch, now, behind, g.Lag, g.releasedThrough, g.Faults.getRecentFault(now)), map[string]sourceLimit{}
		g.getToleratedLags = sync.OnceValue(g.listToleratedLags)
		maps.DeleteFunc(g.Sets, func(_ string, set *ProducerSet) bool { return set.expiresAt+staleSetLifetime <= published.Watermark })
	}
	retriedThrough, _ := g.Faults.GetLimit(published)
	g.releasedThrough = max(g.releasedThrough, min(published.Watermark, retriedThrough))
	if len(g.Lag.Sending) == 0 {
		return nil
	}
	outdated, selectors := map[string]*ruleeval.Task{}, map[string][]*labels.Matcher{}
	for _, reader := range readers {
		for source, matchers := range reader.ClientSources {
			if set := g.Sets[source]; set != nil && set.precedesRetries && !g.Faults.isRetrying() {
				delete(g.Sets, source)
				delete(g.limits, source)
			}
			if _, isKnown := g.limits[source]; isKnown || outdated[source] != nil {
				continue
			} else if set := g.Sets[source]; set != nil && g.isConclusive(set, matchers, g.getToleratedLags()[source]) {
				g.limits[source] = g.computeLimit(set, matchers)
			} else {
				selectors[source] = matchers
				outdated[source] = &ruleeval.Task{Text: "count by (job, instance) (" + g.selectUnlisted(source, matchers) + ")", Steps: g.listProducerSteps(reader, source), IsOneOff: true}
			}
		}
	}
	ruleeval.RunTasks(ruleeval.WithScope(ctx, ruleeval.Scope{IgnoresRules: true}), g.env.Engine, published, slices.Collect(maps.Values(outdated))...)
	for source, evaluated := range outdated {
		if err := evaluated.GetError(); ruleeval.IsTransient(err) {
			return err
		}
		g.Sets[source] = g.extendSet(source, evaluated)
		g.limits[source] = g.computeLimit(g.Sets[source], selectors[source])
	}
	return nil
}

// listProducerSteps returns the steps at which the producers of source are listed. Those of a recorded
// name stay within the lateness window, because its older samples include the stored points of its rules.
func (g *Gate) listProducerSteps(reader *ruleset.Rule, source string) matrix.Steps {
	after := g.Lag.Sending[0].CompleteThrough - topology.LookbackDelta/2
	if reader.Sources[source] == nil {
		after = max(after, g.Lag.epoch.Watermark-topology.MaxLateness)
	}
	return ruleeval.ListLookbackSteps(after, g.Lag.epoch.Watermark)
}

// listUnlisted returns the producers that are behind and may have gained a series of the selector since set was checked.
func (g *Gate) listUnlisted(set *ProducerSet, matchers []*labels.Matcher) (unlisted []*SendingProducer) {
	for i := range g.Lag.Sending {
		if producer := &g.Lag.Sending[i]; !set.Contains(producer.Hash) && producer.isSelectable(matchers) {
			unlisted = append(unlisted, producer)
		}
	}
	return unlisted
}

// selectUnlisted restricts source to the result of listUnlisted. If listing all producers is cheaper, it discards the set.
func (g *Gate) selectUnlisted(source string, matchers []*labels.Matcher) string {
	var instances []string
	if set := g.Sets[source]; set != nil {
		for _, producer := range g.listUnlisted(set, matchers) {
			instances = append(instances, producer.Instance)
		}
	}
	// A small set is cheap to list, which also drops the producers that have ended.
	instances = slices.Compact(slices.Sorted(slices.Values(instances)))
	chunks := slices.Collect(slices.Chunk(instances, MaxMatcherValues))
	if len(chunks) == 0 || g.Sets[source].seriesCount <= len(chunks)*MaxRelistedSeries || g.Sets[source].expiresAt <= g.Lag.epoch.Watermark ||
		len(strings.Join(instances, "|")) > MaxFilterBytes {
		delete(g.Sets, source)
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
func (g *Gate) extendSet(source string, evaluated *ruleeval.Task) *ProducerSet {
	now := g.Lag.epoch.Watermark
	set := cmp.Or(g.Sets[source], &ProducerSet{listedAt: now, expiresAt: now + ProducerSetLifetime - int64(xxh3.HashString(source)%(ProducerSetLifetime/2))})
	set.checked, set.precedesRetries = g.Lag.epoch, set.precedesRetries || set.listedAt == now && g.Faults.isRetrying()
	evaluated.VisitPoints(func(result *matrix.Matrix, row int, time int64, count float64) {
		if time == now {
			set.seriesCount += int(count)
		}
		if key := GetProducerKey(result.Labels[row]); time == now || key == (ProducerKey{}) || g.Lag.GetLimits(key.GetID()).CompleteThrough < now {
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

func (s *ProducerSet) Contains(hash uint64) bool {
	_, found := slices.BinarySearch(s.hashes, hash)
	return found
}

// isOlderThan reports whether a producer that was first seen at a time can be missing from the set.
func (s *ProducerSet) isOlderThan(firstSeen int64) bool {
	return firstSeen >= s.listedAt-topology.PaneWidth
}

// ProducerSets holds the set of each selector of a rule, or nil where that is unknown.
type ProducerSets []*ProducerSet

func (g *Gate) ListSets(reader *ruleset.Rule) (sets ProducerSets) {
	for source := range reader.ClientSources {
		sets = append(sets, g.Sets[source])
	}
	return sets
}

// MayReadInstance is false only if no set can have a producer with the instance of the producer with that hash.
func (s ProducerSets) MayReadInstance(hash uint64, firstSeen int64) bool {
	prefix := hash >> jobHashBits
	return slices.ContainsFunc(s, func(set *ProducerSet) bool {
		if set == nil || set.isOlderThan(firstSeen) {
			return true
		}
		index, _ := slices.BinarySearch(set.hashes, prefix<<jobHashBits)
		return index < len(set.hashes) && set.hashes[index]>>jobHashBits == prefix
	})
}

// listToleratedLags returns, for each selector, the lag of a minority for which none of the node's rules waits.
func (g *Gate) listToleratedLags() map[string]int64 {
	lags := map[string]int64{}
	for _, reader := range g.listRules() {
		tolerated := getToleratedLag(reader)
		if reader.WaitsForAllProducers() {
			tolerated = 0
		} else if DefersExactly(reader) {
			tolerated = math.MaxInt64
		}
		for source := range reader.ClientSources {
			if least, found := lags[source]; !found || tolerated < least {
				lags[source] = tolerated
			}
		}
	}
	return lags
}

// isConclusive reports whether the producers that set may lack cannot change its limit.
func (g *Gate) isConclusive(set *ProducerSet, matchers []*labels.Matcher, toleratedLag int64) bool {
	watermark, behind := g.Lag.epoch.Watermark, g.listUnlisted(set, matchers)
	unlistedCount, isChecked := len(behind), set.checked.Watermark == watermark
	if slices.ContainsFunc(behind, func(producer *SendingProducer) bool { return producer.isAwaited || producer.isInterrupted }) {
		return isChecked
	}
	for i := range g.Lag.Sending {
		if set.Contains(g.Lag.Sending[i].Hash) {
			behind = append(behind, &g.Lag.Sending[i])
		}
	}
	behindCount := len(behind)
	if set.expiresAt <= watermark && set.listedAt < watermark {
		return !g.Lag.followsFault && len(set.hashes) > MaxMatcherValues && staleSetDivisor*behindCount <= len(set.hashes)
	}
	lateCount := len(slices.DeleteFunc(behind, func(producer *SendingProducer) bool { return watermark-producer.CompleteThrough <= toleratedLag }))
	return unlistedCount == 0 || isChecked || 2*behindCount <= len(set.hashes) && minorityDivisor*lateCount < len(set.hashes)
}

func (g *Gate) computeLimit(set *ProducerSet, matchers []*labels.Matcher) sourceLimit {
	limit := sourceLimit{producerCount: len(set.hashes), majorityThrough: g.Lag.epoch.Watermark, through: g.Lag.epoch.Watermark}
	var last *SendingProducer
	recentCount := 0
	for i := range g.Lag.Sending {
		producer := &g.Lag.Sending[i]
		isRead := set.Contains(producer.Hash)
		if isRead && 2*len(limit.behind) <= limit.producerCount {
			if limit.behind = append(limit.behind, int32(i)); 2*len(limit.behind) > limit.producerCount {
				limit.majorityThrough = producer.CompleteThrough
			}
		}
		if isRead && limit.minority == nil && g.Lag.epoch.Watermark-producer.CompleteThrough <= RetryTimeout {
			if recentCount++; minorityDivisor*recentCount >= limit.producerCount {
				limit.minority = producer
			}
		}
		isRedundant := last != nil && producer.Instance != "" && last.CompleteThrough/1000 == producer.CompleteThrough/1000
		if isRead && producer.isAwaited && producer.CompleteThrough < limit.through {
			limit.through, isRedundant = producer.CompleteThrough, false
		}
		if !isRedundant && (isRead && (producer.isAwaited || producer.isInterrupted) || producer.IsDraining && producer.isSelectable(matchers)) {
			limit.delayed, last = append(limit.delayed, int32(i)), producer
		}
	}
	limit.through = min(limit.through, limit.majorityThrough)
	return limit
}

// GetLimit returns the last time at which a rule may be evaluated, and the cause if that
// is before the watermark. It requires an update with that rule, at published.
func (g *Gate) GetLimit(reader *ruleset.Rule, evaluatedAt int64, published topology.Published) (through int64, cause string) {
	through = g.Lag.epoch.Watermark
	if limit, faultCause := g.Faults.GetLimit(published); limit < through && len(reader.Sources) > 0 {
		through, cause = limit, faultCause
	}
	defersExactly := sync.OnceValue(func() bool { return DefersExactly(reader) })
	for source := range reader.ClientSources {
		limit, isRecorded := g.limits[source], reader.Sources[source] == nil
		if limit.producerCount == 0 && isRecorded {
			continue // No client sends the recorded name, so no backlog is expected to hold it.
		}
		for rank, index := range limit.behind {
			if producer := &g.Lag.Sending[index]; producer.CompleteThrough >= through {
				break
			} else if reader.WaitsForAllProducers() || producer.CompleteThrough == limit.majorityThrough {
				through = producer.CompleteThrough
				cause = fmt.Sprintf("the rule waits for the samples of %s after %s, from at least %d of its %d producers, such as job=%q, instance=%q",
					source, formatTime(through), rank+1, limit.producerCount, producer.Job, producer.Instance)
			}
		}
		if producer := limit.minority; producer != nil && producer.CompleteThrough < through && !defersExactly() {
			if tolerated := producer.CompleteThrough + getToleratedLag(reader); tolerated < through {
				through = tolerated
				cause = fmt.Sprintf("the rule waits for the samples of %s after %s, from a minority of its %d producers, such as job=%q, instance=%q",
					source, formatTime(producer.CompleteThrough), limit.producerCount, producer.Job, producer.Instance)
			}
		}
		for _, index := range limit.delayed {
			// A step that has passed a producer ends the wait for it, so that its late scrapes do not renew that.
			if producer := &g.Lag.Sending[index]; producer.CompleteThrough >= through {
				break
			} else if producer.Instance != "" && defersExactly() {
				continue
			} else if producer.CompleteThrough == limit.through || evaluatedAt <= producer.CompleteThrough {
				through = producer.CompleteThrough
				cause = fmt.Sprintf("the rule waits for the samples of %s after %s, from job=%q, instance=%q, which a fault has delayed",
					source, formatTime(through), producer.Job, producer.Instance)
			}
		}
	}
	if through < g.Lag.epoch.Watermark-maxCachedAge {
		through = cell.AlignDown(through, oldStepAlignment)
	}
	return through, cause
}

func formatTime(milliseconds int64) string {
	return time.UnixMilli(milliseconds).UTC().Format(time.RFC3339)
}
