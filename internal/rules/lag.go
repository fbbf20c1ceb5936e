package rules

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/zeebo/xxh3"

	"panedb/internal/topology"
)

const (
	// jobHashBits is the number of low bits of a producer's hash that come from its job.
	jobHashBits = 20
	// maxDetectionLag is how far, in milliseconds, steps can pass a producer before a report shows that it is behind.
	maxDetectionLag = 2 * topology.PaneWidth
	// maxRecoveryTime is how long after a fault, in milliseconds of event time, a producer's lag is attributed to it.
	maxRecoveryTime = topology.MaxLateness
	// maxDrainCredit is how far, in milliseconds, a backlog can lose on the clock and still count as draining.
	maxDrainCredit = 30_000
)

// producerKey is the labels of a producer. In a row of a result, either may be empty.
type producerKey struct{ job, instance string }

func getProducerKey(set labels.Labels) producerKey {
	return producerKey{set.Get(model.JobLabel), set.Get(model.InstanceLabel)}
}

// producerID identifies a producerKey.
type producerID uint64

func (k producerKey) getID() producerID {
	return producerID(xxh3.HashStringSeed(k.instance, xxh3.HashString(k.job)))
}

// getHash orders the producers of one instance together.
func (k producerKey) getHash() uint64 {
	return xxh3.HashString(k.instance)<<jobHashBits | xxh3.HashString(k.job)>>(64-jobHashBits)
}

// producerLimits bounds the steps that apply to the alerts with one producer's labels.
// Later steps are deferred for those alerts alone.
type producerLimits struct {
	// A missing row counts through completeThrough: after it, the samples may just be late.
	completeThrough int64
	// A present row counts through decidedThrough, which follows the watermark while the
	// producer is silent, and never returns over a step that may have run.
	decidedThrough int64
	instance       string
	// isShared reports that the alerts can also have the samples of other producers.
	isShared bool
}

// getReplayStart returns the time after which a rule that is at appliedAt can have missed rows of the producer.
// That includes the steps of a silence, as far as alertRule.lastSteps tells which rows they had.
func (l producerLimits) getReplayStart(appliedAt int64) int64 {
	return min(l.decidedThrough, max(l.completeThrough, appliedAt-minLastStepAge))
}

var noLimits = producerLimits{completeThrough: math.MaxInt64, decidedThrough: math.MaxInt64}

// lagReport is the producers that are behind at one epoch. It is immutable.
type lagReport struct {
	epoch topology.Epoch
	// receivedAt is a local time.
	receivedAt time.Time
	// sending holds those that are not silent, the furthest behind first.
	sending []sendingProducer
	limits  map[producerID]producerLimits
	// isRecovering reports that any producer is, silent or not.
	isRecovering bool
	// followsFault reports that there was a recent fault.
	followsFault bool
	// isRetrying is that of the recentFault.
	isRetrying bool
	// spans is keyed by the hashes of the producers, silent or not.
	spans map[uint64]lagSpan
}

// lagSpan describes the consecutive reports in which a producer has been behind.
type lagSpan struct {
	// start is the producer's CompleteThrough in the first of them, and completeThrough in the last.
	start, completeThrough int64
	// drainCredit, from 0 to maxDrainCredit, follows the progress of completeThrough minus that of the clock.
	// After the retries 0 is final, because the timeout of each gap of a producer is progress too. But
	// the first progress while a fault is published starts it again: the sender had not returned before.
	drainCredit   int64
	hasProgressed bool
	// Until the watermark interruptedUntil, a lag of up to maxLag is attributed to a published fault.
	interruptedUntil, maxLag int64
	// isInterrupted reports that the producer fell behind during a fault of any kind, which still explains its lag.
	isInterrupted bool
	// isDraining reports that the fault was published, and that the producer's backlog is shrinking.
	isDraining bool
}

type sendingProducer struct {
	BehindProducer
	hash uint64
	// isAwaited reports that an outage has delayed the producer, and that no silence has ended the wait for it.
	isAwaited bool
	// isInterrupted and isDraining are those of its lagSpan.
	isInterrupted, isDraining bool
}

// isSelectable reports whether the matchers on job and instance allow the producer.
func (p *sendingProducer) isSelectable(matchers []*labels.Matcher) bool {
	return canSelectLabel(matchers, model.JobLabel, p.Job) && canSelectLabel(matchers, model.InstanceLabel, p.Instance)
}

func isRecovering(behind []BehindProducer) bool {
	return slices.ContainsFunc(behind, func(producer BehindProducer) bool { return producer.IsRecovering })
}

// newLagReport continues previous, which may be nil. No step after releasedThrough has run.
func newLagReport(epoch topology.Epoch, now time.Time, behind []BehindProducer, previous *lagReport, releasedThrough int64, fault recentFault) *lagReport {
	report, isListed := &lagReport{
		epoch: epoch, receivedAt: now, limits: map[producerID]producerLimits{}, spans: map[uint64]lagSpan{},
		isRecovering: isRecovering(behind), followsFault: fault != recentFault{}, isRetrying: fault.isRetrying,
	}, map[uint64]bool{}
	slices.SortFunc(behind, func(a, b BehindProducer) int { return cmp.Compare(a.CompleteThrough, b.CompleteThrough) })
	for _, producer := range behind {
		key := producerKey{producer.Job, producer.Instance}
		hash := key.getHash()
		if _, found := report.spans[hash]; !found { // One producer can be in several partitions.
			report.spans[hash] = report.extendSpan(previous, hash, producer.CompleteThrough, fault)
		}
		if !producer.IsSilent && !isListed[hash] {
			span := report.spans[hash]
			report.sending = append(report.sending, sendingProducer{BehindProducer: producer, hash: hash, isInterrupted: span.isInterrupted, isDraining: span.isDraining})
			isListed[hash] = true
		}
		// A row without a job belongs to all producers of its instance.
		for _, key := range []producerKey{key, {instance: key.instance}} {
			id := key.getID()
			limits := report.getLimits(id)
			limits.completeThrough, limits.decidedThrough = min(limits.completeThrough, producer.CompleteThrough), min(limits.decidedThrough, epoch.Watermark)
			if !producer.IsSilent {
				limits.decidedThrough = min(limits.decidedThrough, producer.CompleteThrough)
			}
			if previous != nil {
				limits.decidedThrough = max(limits.decidedThrough, min(previous.getLimits(id).decidedThrough, releasedThrough))
			}
			limits.instance = key.instance
			limits.isShared = limits.isShared || key.job != producer.Job || key.instance == ""
			report.limits[id] = limits
		}
	}
	for i := range report.sending {
		producer := &report.sending[i]
		decidedThrough := report.limits[producerKey{producer.Job, producer.Instance}.getID()].decidedThrough
		producer.isAwaited = producer.IsRecovering && decidedThrough-producer.CompleteThrough <= maxDetectionLag
	}
	delete(report.limits, producerKey{}.getID())
	return report
}

// extendSpan returns the span of a producer in r. previous may be nil.
func (r *lagReport) extendSpan(previous *lagReport, hash uint64, completeThrough int64, fault recentFault) lagSpan {
	span := lagSpan{start: completeThrough, drainCredit: maxDrainCredit}
	if previous == nil {
		span.start = max(completeThrough, fault.delayed.after+1) // The first report cannot exclude the fault as the cause.
	} else if last, found := previous.spans[hash]; found {
		gain := completeThrough - last.completeThrough - r.receivedAt.Sub(previous.receivedAt).Milliseconds()
		span = last
		span.hasProgressed = last.hasProgressed || completeThrough > last.completeThrough
		if span.hasProgressed && !last.hasProgressed && fault.maxLag != 0 {
			span.drainCredit = maxDrainCredit
		} else if last.drainCredit > 0 || fault.isRetrying || previous.isRetrying {
			span.drainCredit = max(0, min(last.drainCredit+gain, maxDrainCredit))
		}
	}
	span.completeThrough = completeThrough
	watermark, isDelayed := r.epoch.Watermark, fault.delayed.after < span.start && span.start <= fault.delayed.through
	if isDelayed && fault.maxLag != 0 {
		span.interruptedUntil, span.maxLag = watermark+maxRecoveryTime, max(span.maxLag, fault.maxLag)
	}
	isExplained := watermark < span.interruptedUntil && watermark-completeThrough <= span.maxLag
	span.isInterrupted = isExplained || isDelayed && fault.maxLag == 0
	span.isDraining = isExplained && span.drainCredit > 0
	return span
}

// defersSteps reports whether any producer has a step of a rule after its limits.
func (r *lagReport) defersSteps(state *alertRule) bool {
	for _, limits := range r.limits {
		if limits.completeThrough < state.appliedAt {
			return true
		}
	}
	return false
}

func (r *lagReport) getLimits(id producerID) producerLimits {
	if limits, found := r.limits[id]; found {
		return limits
	}
	return noLimits
}
