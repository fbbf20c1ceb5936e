package gate

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/zeebo/xxh3"

	"panedb/internal/rules/ruleset"
	"panedb/internal/topology"
)

// MinLastStepAge is how long, in milliseconds, alertRule.lastSteps keeps an alert although no producer is
// that far behind. Another node can report a producer as further behind than this one does.
const MinLastStepAge = 900_000

const (
	// jobHashBits is the number of low bits of a producer's hash that come from its job.
	jobHashBits = 20
	// MaxDetectionLag is how far, in milliseconds, steps can pass a producer before a report shows that it is behind.
	MaxDetectionLag = 2 * topology.PaneWidth
	// maxRecoveryTime is how long after a fault, in milliseconds of event time, a producer's lag is attributed to it.
	maxRecoveryTime = topology.MaxLateness
	// maxDrainCredit is how far, in milliseconds, a backlog can lose on the clock and still count as draining.
	maxDrainCredit = 30_000
)

// ProducerKey is the labels of a producer. In a row of a result, either may be empty.
type ProducerKey struct{ job, instance string }

func GetProducerKey(set labels.Labels) ProducerKey {
	return ProducerKey{set.Get(model.JobLabel), set.Get(model.InstanceLabel)}
}

// ProducerID identifies a ProducerKey.
type ProducerID uint64

func (k ProducerKey) GetID() ProducerID {
	return ProducerID(xxh3.HashStringSeed(k.instance, xxh3.HashString(k.job)))
}

// getHash orders the producers of one instance together.
func (k ProducerKey) getHash() uint64 {
	return xxh3.HashString(k.instance)<<jobHashBits | xxh3.HashString(k.job)>>(64-jobHashBits)
}

// ProducerLimits bounds the steps that apply to the alerts with one producer's labels.
// Later steps are deferred for those alerts alone.
type ProducerLimits struct {
	// A missing row counts through completeThrough: after it, the samples may just be late.
	CompleteThrough int64
	// A present row counts through DecidedThrough, which follows the watermark while the
	// producer is silent, and never returns over a step that may have run.
	DecidedThrough int64
	Instance       string
	// IsShared reports that the alerts can also have the samples of other producers.
	IsShared bool
}

// GetReplayStart returns the time after which a rule that is at appliedAt can have missed rows of the producer.
// That includes the steps of a silence, as far as alertRule.lastSteps tells which rows they had.
func (l ProducerLimits) GetReplayStart(appliedAt int64) int64 {
	return min(l.DecidedThrough, max(l.CompleteThrough, appliedAt-MinLastStepAge))
}

var noLimits = ProducerLimits{CompleteThrough: math.MaxInt64, DecidedThrough: math.MaxInt64}

// LagReport is the producers that are behind at one epoch. It is immutable.
type LagReport struct {
	epoch topology.Epoch
	// receivedAt is a local time.
	receivedAt time.Time
	// Sending holds those that are not silent, the furthest behind first.
	Sending []SendingProducer
	Limits  map[ProducerID]ProducerLimits
	// isRecovering reports that any producer is, silent or not.
	isRecovering bool
	// followsFault reports that there was a recent fault.
	followsFault bool
	// isRetrying is that of the RecentFault.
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

type SendingProducer struct {
	BehindProducer
	Hash uint64
	// isAwaited reports that an outage has delayed the producer, and that no silence has ended the wait for it.
	isAwaited bool
	// isInterrupted and isDraining are those of its lagSpan.
	isInterrupted, IsDraining bool
}

// isSelectable reports whether the matchers on job and instance allow the producer.
func (p *SendingProducer) isSelectable(matchers []*labels.Matcher) bool {
	return ruleset.CanSelectLabel(matchers, model.JobLabel, p.Job) && ruleset.CanSelectLabel(matchers, model.InstanceLabel, p.Instance)
}

func isRecovering(behind []BehindProducer) bool {
	return slices.ContainsFunc(behind, func(producer BehindProducer) bool { return producer.IsRecovering })
}

// NewLagReport continues previous, which may be nil. No step after releasedThrough has run.
func NewLagReport(epoch topology.Epoch, now time.Time, behind []BehindProducer, previous *LagReport, releasedThrough int64, fault RecentFault) *LagReport {
	report, isListed := &LagReport{
		epoch: epoch, receivedAt: now, Limits: map[ProducerID]ProducerLimits{}, spans: map[uint64]lagSpan{},
		isRecovering: isRecovering(behind), followsFault: fault != RecentFault{}, isRetrying: fault.isRetrying,
	}, map[uint64]bool{}
	slices.SortFunc(behind, func(a, b BehindProducer) int { return cmp.Compare(a.CompleteThrough, b.CompleteThrough) })
	for _, producer := range behind {
		key := ProducerKey{producer.Job, producer.Instance}
		hash := key.getHash()
		if _, found := report.spans[hash]; !found { // One producer can be in several partitions.
			report.spans[hash] = report.extendSpan(previous, hash, producer.CompleteThrough, fault)
		}
		if !producer.IsSilent && !isListed[hash] {
			span := report.spans[hash]
			report.Sending = append(report.Sending, SendingProducer{BehindProducer: producer, Hash: hash, isInterrupted: span.isInterrupted, IsDraining: span.isDraining})
			isListed[hash] = true
		}
		// A row without a job belongs to all producers of its instance.
		for _, key := range []ProducerKey{key, {instance: key.instance}} {
			id := key.GetID()
			limits := report.GetLimits(id)
			limits.CompleteThrough, limits.DecidedThrough = min(limits.CompleteThrough, producer.CompleteThrough), min(limits.DecidedThrough, epoch.Watermark)
			if !producer.IsSilent {
				limits.DecidedThrough = min(limits.DecidedThrough, producer.CompleteThrough)
			}
			if previous != nil {
				limits.DecidedThrough = max(limits.DecidedThrough, min(previous.GetLimits(id).DecidedThrough, releasedThrough))
			}
			limits.Instance = key.instance
			limits.IsShared = limits.IsShared || key.job != producer.Job || key.instance == ""
			report.Limits[id] = limits
		}
	}
	for i := range report.Sending {
		producer := &report.Sending[i]
		decidedThrough := report.Limits[ProducerKey{producer.Job, producer.Instance}.GetID()].DecidedThrough
		producer.isAwaited = producer.IsRecovering && decidedThrough-producer.CompleteThrough <= MaxDetectionLag
	}
	delete(report.Limits, ProducerKey{}.GetID())
	return report
}

// extendSpan returns the span of a producer in r. previous may be nil.
func (r *LagReport) extendSpan(previous *LagReport, hash uint64, completeThrough int64, fault RecentFault) lagSpan {
	span := lagSpan{start: completeThrough, drainCredit: maxDrainCredit}
	if previous == nil {
		span.start = max(completeThrough, fault.delayed.After+1) // The first report cannot exclude the fault as the cause.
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
	watermark, isDelayed := r.epoch.Watermark, fault.delayed.After < span.start && span.start <= fault.delayed.Through
	if isDelayed && fault.maxLag != 0 {
		span.interruptedUntil, span.maxLag = watermark+maxRecoveryTime, max(span.maxLag, fault.maxLag)
	}
	isExplained := watermark < span.interruptedUntil && watermark-completeThrough <= span.maxLag
	span.isInterrupted = isExplained || isDelayed && fault.maxLag == 0
	span.isDraining = isExplained && span.drainCredit > 0
	return span
}

// DefersSteps reports whether any producer has a step through appliedAt after its limits.
func (r *LagReport) DefersSteps(appliedAt int64) bool {
	for _, limits := range r.Limits {
		if limits.CompleteThrough < appliedAt {
			return true
		}
	}
	return false
}

func (r *LagReport) GetLimits(id ProducerID) ProducerLimits {
	if limits, found := r.Limits[id]; found {
		return limits
	}
	return noLimits
}
