package history

import (
	"fmt"
	"math"
	"net/http"
	"slices"
)

// sampleState is what answers have shown about one sample. Epoch 0 means never.
type sampleState struct {
	lastAbsentEpoch, firstPresentEpoch int64
	variant                            Variant
}

type visibleSample struct {
	Sample
	variant Variant
}

func (c *Checker) checkAnswer(answer *Answer) {
	c.Report.Queries[answer.Status]++
	if answer.Status == 0 || answer.Status == http.StatusServiceUnavailable {
		return
	}
	parsed, err := parseAnswer(answer)
	if err != nil {
		c.reportViolation(RuleProtocol, "%v", err)
		return
	}
	if answer.Query.Backup == 0 {
		c.checkCoverage(parsed)
	}
	c.checkBytes(parsed)
	switch {
	case answer.Query.Kind == Series:
		c.checkSeries(parsed)
	case answer.Query.Kind == Bare:
		c.checkBareExpression(parsed)
	case c.checkWitnesses(parsed):
		window := Expressions[answer.Query.Expression].Window
		c.checkExpression(parsed, func(time int64) bool { return time-window >= parsed.steps[0]-WitnessWidth })
	}
}

// answerKey identifies the answers that must have the same data.
type answerKey struct {
	query Query
	epoch int64
}

func (c *Checker) checkBytes(answer *parsedAnswer) {
	key := answerKey{answer.Query, answer.epoch}
	if known, found := c.dataHashes[key]; found {
		if c.Report.ComparedAnswers++; known != answer.dataHash {
			c.reportViolation(RuleSameBytes, "another answer of this query and epoch had other data")
		}
	} else if len(c.dataHashes) >= maxDataHashes {
		clear(c.dataHashes)
	}
	c.dataHashes[key] = answer.dataHash
}

func (c *Checker) checkCoverage(answer *parsedAnswer) {
	epoch, watermark := c.epochs.getValueBefore(answer.SentAt), c.watermarks.getValueBefore(answer.SentAt)
	if answer.epoch < epoch || answer.watermark < watermark {
		c.reportViolation(RuleMonotonic, "an earlier answer had epoch %d and watermark %d", epoch, watermark)
	}
	if known, found := c.watermarkByEpoch[answer.epoch]; found && known != answer.watermark {
		c.reportViolation(RuleOneSet, "another answer of this epoch had watermark %d", known)
	}
	if answer.watermark < answer.Query.MinWatermark || answer.watermark > c.event.Time/1000+maxClockSkew {
		c.reportViolation(RuleProtocol, "the watermark is before min_watermark or ahead of the clock")
	}
	requestedTime := answer.SentAt/1000 - maxClockSkew
	if answer.Query.End != 0 {
		requestedTime = min(requestedTime, answer.Query.End)
	}
	if age := requestedTime - answer.watermark; answer.watermark != 0 && answer.Query.Kind != Series && age > maxWatermarkAge && (answer.Query.Start == 0 || !answer.hasWarning) {
		c.reportViolation(RuleProtocol, "the watermark is %d ms old, expected a refused instant query or a range query with a warning", age)
	}
	c.watermarkByEpoch[answer.epoch] = answer.watermark
	c.Report.Epochs = len(c.watermarkByEpoch)
	c.epochs.addValue(c.event.Time, answer.epoch)
	c.watermarks.addValue(c.event.Time, answer.watermark)
	for service, end := getBounds(answer.Query.Service, ServiceCount); service < end && len(answer.witnesses) > 0; service++ {
		c.serviceWatermarks[service].addValue(c.event.Time, answer.watermark)
	}
}

// checkWitnesses decodes the sample set of an answer, and reports whether that was possible.
func (c *Checker) checkWitnesses(answer *parsedAnswer) bool {
	for metric, name := range answer.Query.listMetrics() {
		for service, serviceEnd := getBounds(answer.Query.Service, ServiceCount); service < serviceEnd; service++ {
			for shard, shardEnd := getBounds(answer.Query.Shard, c.layout.ShardCount); shard < shardEnd; shard++ {
				labels := fmt.Sprintf(`{%s=%q, service="%d", shard="%d"}`, partLabel, name, service, shard)
				for _, time := range answer.steps {
					c.checkWitness(answer, point{labels, time}, Sample{Scrape{Host: service * HostsPerService}, metric, shard})
				}
			}
		}
	}
	for key := range answer.witnesses {
		c.reportViolation(RuleCountedOnce, "point %v belongs to no selected series", key)
	}
	return !c.flagged[RuleCountedOnce]
}

// checkWitness consumes one point of a witness. first names its metric, shard and first host.
func (c *Checker) checkWitness(answer *parsedAnswer, key point, first Sample) {
	value, isPresent := answer.witnesses[key]
	delete(answer.witnesses, key)
	if isPresent && (value < 1 || value >= 1<<53 || value != math.Trunc(value)) {
		c.reportViolation(RuleCountedOnce, "point %v is %v, which is no sum of samples", key, value)
		return
	}
	checkPresent, checkAbsent := (*Checker).checkPresent, (*Checker).checkAbsent
	if answer.Query.Backup != 0 {
		checkPresent, checkAbsent = (*Checker).checkRestored, (*Checker).checkNotRestored
	}
	remainder := uint64(value)
	for sample := first; sample.Host < first.Host+HostsPerService; sample.Host++ {
		lastSlot := c.layout.findLastSlot(sample.Host, key.time)
		for sample.Slot = max(0, lastSlot-slotsPerWitness+1); sample.Slot <= lastSlot; sample.Slot++ {
			c.Report.CheckedSamples++
			digit := remainder >> c.layout.getShift(sample) % (1 << digitBits)
			remainder -= digit << c.layout.getShift(sample)
			digits := c.layout.listDigits(sample)
			if variant := slices.Index(digits[:], digit); variant >= 0 {
				checkPresent(c, answer, sample, Variant(variant))
				answer.visible = append(answer.visible, visibleSample{sample, Variant(variant)})
			} else if digit == 0 {
				checkAbsent(c, answer, sample)
			} else {
				c.reportViolation(RuleCountedOnce, "point %v is octal %o, with digit %d for %+v", key, uint64(value), digit, sample)
			}
		}
	}
	if remainder != 0 {
		c.reportViolation(RuleCountedOnce, "point %v is octal %o, of which %o belongs to no sample", key, uint64(value), remainder)
	}
}

func (c *Checker) getSample(sample Sample) (*scrapeState, *sampleState) {
	scrape := c.getScrape(sample.Scrape)
	if scrape.samples == nil {
		scrape.samples = make([]sampleState, c.layout.CountSamples(sample.Scrape))
	}
	return scrape, &scrape.samples[sample.Metric*c.layout.ShardCount+sample.Shard]
}

func (c *Checker) checkPresent(answer *parsedAnswer, sample Sample, variant Variant) {
	scrape, state := c.getSample(sample)
	sent := &scrape.variants[variant]
	if sent.sentAt == 0 || sent.refusedAt != 0 {
		c.reportViolation(RuleNotSaved, "variant %d of %+v is visible, but its history is %+v", variant, sample, *sent)
	}
	if state.lastAbsentEpoch >= answer.epoch || (state.firstPresentEpoch != 0 && state.variant != variant) {
		c.reportViolation(RuleOneSet, "variant %d of %+v is visible, but other answers showed %+v", variant, sample, *state)
	}
	if state.firstPresentEpoch == 0 || answer.epoch < state.firstPresentEpoch {
		state.firstPresentEpoch, state.variant = answer.epoch, variant
	}
	sent.isVisible = true
}

func (c *Checker) checkAbsent(answer *parsedAnswer, sample Sample) {
	scrape, state := c.getSample(sample)
	for _, sent := range scrape.variants {
		if sent.isDue(answer.Answer) {
			c.reportViolation(RuleLost, "%+v with timestamp %d is absent, but was acknowledged at %s", sample, c.layout.GetTimestamp(sample.Scrape), formatTime(sent.savedAt))
		}
	}
	if state.firstPresentEpoch != 0 && state.firstPresentEpoch <= answer.epoch {
		c.reportViolation(RuleOneSet, "%+v with timestamp %d is absent, but was visible in epoch %d", sample, c.layout.GetTimestamp(sample.Scrape), state.firstPresentEpoch)
	}
	state.lastAbsentEpoch = max(state.lastAbsentEpoch, answer.epoch)
}

// isDue reports whether the variant was acknowledged so early that answer must hold it.
func (v variantState) isDue(answer *Answer) bool {
	cutoff := answer.SentAt
	if answer.Query.MinWatermark == 0 {
		cutoff -= visibilityDelay * 1000
	}
	return v.savedAt != 0 && v.savedAt < cutoff
}
