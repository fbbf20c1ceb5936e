package rules

import (
	"cmp"
	"math"
	"slices"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/zeebo/xxh3"

	"panedb/internal/topology"
)

// jobHashBits is the number of low bits of a producer's hash that come from its job.
const jobHashBits = 20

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
	// producer is silent, and never decreases.
	decidedThrough int64
	firstSeen      int64
	instance       string
}

var noLimits = producerLimits{completeThrough: math.MaxInt64, decidedThrough: math.MaxInt64}

// lagReport is the producers that are behind at one epoch. It is immutable.
type lagReport struct {
	epoch topology.Epoch
	// sending holds those that are not silent, the furthest behind first.
	sending []sendingProducer
	limits  map[producerID]producerLimits
	// isRecovering reports that any producer is, silent or not.
	isRecovering bool
}

type sendingProducer struct {
	BehindProducer
	hash uint64
	// isAwaited reports that an outage has delayed the producer, and that no silence has ended the wait for it.
	isAwaited bool
}

// isSelectable reports whether the matchers on job and instance allow the producer.
func (p *sendingProducer) isSelectable(matchers []*labels.Matcher) bool {
	return canSelectLabel(matchers, model.JobLabel, p.Job) && canSelectLabel(matchers, model.InstanceLabel, p.Instance)
}

// newLagReport continues previous, which may be nil.
func newLagReport(epoch topology.Epoch, behind []BehindProducer, previous *lagReport) *lagReport {
	report, isListed := &lagReport{epoch: epoch, limits: map[producerID]producerLimits{}}, map[uint64]bool{}
	slices.SortFunc(behind, func(a, b BehindProducer) int { return cmp.Compare(a.CompleteThrough, b.CompleteThrough) })
	for _, producer := range behind {
		key := producerKey{producer.Job, producer.Instance}
		report.isRecovering = report.isRecovering || producer.IsRecovering
		if !producer.IsSilent && !isListed[key.getHash()] { // One producer can be in several partitions.
			report.sending, isListed[key.getHash()] = append(report.sending, sendingProducer{BehindProducer: producer, hash: key.getHash()}), true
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
				limits.decidedThrough = max(limits.decidedThrough, min(previous.getLimits(id).decidedThrough, previous.epoch.Watermark))
			}
			limits.firstSeen, limits.instance = max(limits.firstSeen, producer.FirstSeen), key.instance
			report.limits[id] = limits
		}
	}
	for i := range report.sending {
		producer := &report.sending[i]
		decidedThrough := report.limits[producerKey{producer.Job, producer.Instance}.getID()].decidedThrough
		producer.isAwaited = producer.IsRecovering && decidedThrough-producer.CompleteThrough <= maxBriefLag
	}
	delete(report.limits, producerKey{}.getID())
	return report
}

func (r *lagReport) getLimits(id producerID) producerLimits {
	if limits, found := r.limits[id]; found {
		return limits
	}
	return noLimits
}
