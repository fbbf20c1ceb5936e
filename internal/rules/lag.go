package rules

import (
	"cmp"
	"math"
	"slices"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/zeebo/xxh3"

	"panedb/internal/matrix"
	"panedb/internal/rules/rewrite"
	"panedb/internal/topology"
)

// maxFilteredInstances is the number of instances up to which deferred steps read only their rows.
const maxFilteredInstances = 500

// producerKey is the labels of a producer. In a row of a result, either may be empty.
type producerKey struct{ job, instance string }

func getProducerKey(set labels.Labels) producerKey {
	return producerKey{set.Get(model.JobLabel), set.Get(model.InstanceLabel)}
}

func (k producerKey) getHash() uint64 { return xxh3.HashStringSeed(k.instance, xxh3.HashString(k.job)) }

// producerLimits bounds the steps that apply to the alerts with one producer's labels.
// Later steps are deferred for those alerts alone.
type producerLimits struct {
	// A missing row counts through completeThrough: after it, the samples may just be late.
	completeThrough int64
	// A present row counts through decidedThrough, which follows the watermark while the
	// producer is silent, and never decreases.
	decidedThrough int64
}

// lagReport is the producers that are behind at one epoch. It is immutable.
type lagReport struct {
	epoch topology.Epoch
	// sending holds those that are not silent, the furthest behind first.
	sending []sendingProducer
	limits  map[producerKey]producerLimits
}

type sendingProducer struct {
	BehindProducer
	hash uint64
}

// newLagReport continues previous, which may be nil.
func newLagReport(epoch topology.Epoch, behind []BehindProducer, previous *lagReport) *lagReport {
	report, isListed := &lagReport{epoch: epoch, limits: map[producerKey]producerLimits{}}, map[uint64]bool{}
	slices.SortFunc(behind, func(a, b BehindProducer) int { return cmp.Compare(a.CompleteThrough, b.CompleteThrough) })
	for _, producer := range behind {
		key := producerKey{producer.Job, producer.Instance}
		if !producer.IsSilent && !isListed[key.getHash()] { // One producer can be in several partitions.
			report.sending, isListed[key.getHash()] = append(report.sending, sendingProducer{producer, key.getHash()}), true
		}
		// A row without a job belongs to all producers of its instance.
		for _, key := range []producerKey{key, {instance: key.instance}} {
			limits := report.getLimits(key)
			limits.completeThrough, limits.decidedThrough = min(limits.completeThrough, producer.CompleteThrough), min(limits.decidedThrough, epoch.Watermark)
			if !producer.IsSilent {
				limits.decidedThrough = min(limits.decidedThrough, producer.CompleteThrough)
			}
			if previous != nil {
				limits.decidedThrough = max(limits.decidedThrough, min(previous.getLimits(key).decidedThrough, previous.epoch.Watermark))
			}
			report.limits[key] = limits
		}
	}
	delete(report.limits, producerKey{})
	return report
}

func (r *lagReport) getLimits(key producerKey) producerLimits {
	if limits, found := r.limits[key]; found {
		return limits
	}
	return producerLimits{math.MaxInt64, math.MaxInt64}
}

func (r *lagReport) getRowLimits(row labelSet) producerLimits {
	if len(r.limits) == 0 {
		return producerLimits{math.MaxInt64, math.MaxInt64}
	}
	return r.getLimits(getProducerKey(row.Value()))
}

// deferral is steps that can now be applied to the alerts of some instances.
type deferral struct {
	after, through int64
	instances      []string
}

func (d *deferral) addSteps(instance string, after, through, interval int64) {
	if listSteps(after, through, interval).Count == 0 {
		return
	}
	if len(d.instances) == 0 {
		d.after = after
	}
	d.after, d.through = min(d.after, after), max(d.through, through)
	if len(d.instances) <= maxFilteredInstances && !slices.Contains(d.instances, instance) {
		d.instances = append(d.instances, instance)
	}
}

// listDeferredSteps returns the past steps that lag allows and the rule's last report did
// not, and a matcher for the rows that they concern, which is nil for all rows.
func (r *alertRule) listDeferredSteps(lag *lagReport) (matrix.Steps, *labels.Matcher) {
	if r.lag == nil || r.lag == lag || len(r.lag.limits) == 0 || !r.rule.hasProducerLabels {
		return matrix.Steps{}, nil
	}
	var due deferral
	for key, limits := range r.lag.limits {
		due.addSteps(key.instance, limits.decidedThrough, min(lag.getLimits(key).decidedThrough, r.appliedAt), r.rule.interval)
	}
	for _, current := range r.active {
		if current.appliedAt < r.appliedAt {
			key := getProducerKey(current.source.Value())
			due.addSteps(key.instance, current.appliedAt, min(lag.getLimits(key).completeThrough, r.appliedAt), r.rule.interval)
		}
	}
	steps := listSteps(max(due.after, r.startedAt), due.through, r.rule.interval)
	if steps.Count == 0 || len(due.instances) > maxFilteredInstances {
		return steps, nil
	}
	return steps, rewrite.NewSetMatcher(labels.MatchRegexp, model.InstanceLabel, due.instances)
}
