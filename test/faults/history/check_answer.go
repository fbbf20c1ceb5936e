package history

import (
	"encoding/json"
	"fmt"
	"math"
	"net/http"
	"slices"
	"strconv"

	"github.com/prometheus/common/model"
)

// sampleState is what answers have shown about one sample. Epoch 0 means never.
type sampleState struct {
	lastAbsentEpoch, firstPresentEpoch int64
	variant                            Variant
}

// point identifies one value of an answer. Its labels are printed in sorted order.
type point struct {
	labels string
	time   int64
}

// parsedAnswer is a successful Answer.
type parsedAnswer struct {
	*Answer
	epoch, watermark int64
	steps            []int64
	hasWarning       bool
	// witnesses and results hold the points of the witnesses and of the expression.
	witnesses, results map[point]float64
	// visible holds the decoded samples, in time order within each series.
	visible []visibleSample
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
	c.checkCoverage(parsed)
	if c.checkWitnesses(parsed) {
		c.checkExpression(parsed)
	}
}

func parseAnswer(answer *Answer) (*parsedAnswer, error) {
	var body struct {
		Data struct {
			Result []struct {
				Metric model.Metric
				Value  *model.SamplePair
				Values []model.SamplePair
			}
		}
		Coverage struct {
			Epoch, Watermark int64
			QuantileError    float64
		}
		Warnings []string
	}
	if err := json.Unmarshal([]byte(answer.Body), &body); err != nil || answer.Status != http.StatusOK {
		return nil, fmt.Errorf("query status %d, expected JSON with 200, or 503: %.400s", answer.Status, answer.Body)
	}
	coverage := body.Coverage
	if answer.Epoch != strconv.FormatInt(coverage.Epoch, 10) || answer.Watermark != strconv.FormatInt(coverage.Watermark, 10) {
		return nil, fmt.Errorf("coverage %+v differs from the headers", coverage)
	}
	if coverage.QuantileError != 0 {
		return nil, fmt.Errorf("coverage.quantileError is %v for an exact query", coverage.QuantileError)
	}
	parsed := &parsedAnswer{
		Answer: answer, epoch: coverage.Epoch, watermark: coverage.Watermark, steps: answer.Query.listSteps(coverage.Watermark),
		witnesses: map[point]float64{}, results: map[point]float64{}, hasWarning: len(body.Warnings) > 0,
	}
	for _, row := range body.Data.Result {
		points := parsed.witnesses
		if row.Metric[partLabel] == expressionPart {
			points = parsed.results
			delete(row.Metric, partLabel)
		}
		if row.Value != nil {
			row.Values = append(row.Values, *row.Value)
		}
		labels := row.Metric.String()
		for _, pair := range row.Values {
			key := point{labels, int64(pair.Timestamp)}
			_, isRepeated := points[key]
			if _, isStep := slices.BinarySearch(parsed.steps, key.time); isRepeated || !isStep {
				return nil, fmt.Errorf("point %v is repeated, off the steps or past the watermark", key)
			}
			points[key] = float64(pair.Value)
		}
	}
	return parsed, nil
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
	if age := requestedTime - answer.watermark; answer.watermark != 0 && age > maxWatermarkAge && (answer.Query.Start == 0 || !answer.hasWarning) {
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
	for metric, name := range metricNames {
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
	remainder := uint64(value)
	for sample := first; sample.Host < first.Host+HostsPerService; sample.Host++ {
		lastSlot := c.layout.findLastSlot(sample.Host, key.time)
		for sample.Slot = max(0, lastSlot-slotsPerWitness+1); sample.Slot <= lastSlot; sample.Slot++ {
			digit := remainder >> sample.getShift() % (1 << digitBits)
			remainder -= digit << sample.getShift()
			digits := sample.listDigits()
			if variant := slices.Index(digits[:], digit); variant >= 0 {
				c.checkPresent(answer, sample, Variant(variant))
			} else if digit == 0 {
				c.checkAbsent(answer, sample)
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
	c.Report.CheckedSamples++
	scrape := c.getScrape(sample.Scrape)
	if scrape.samples == nil {
		scrape.samples = make([]sampleState, c.layout.CountSamples())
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
	answer.visible = append(answer.visible, visibleSample{sample, variant})
}

func (c *Checker) checkAbsent(answer *parsedAnswer, sample Sample) {
	scrape, state := c.getSample(sample)
	cutoff := answer.SentAt
	if answer.Query.MinWatermark == 0 {
		cutoff -= visibilityDelay * 1000
	}
	for _, sent := range scrape.variants {
		if sent.savedAt != 0 && sent.savedAt < cutoff {
			c.reportViolation(RuleLost, "%+v with timestamp %d is absent, but was acknowledged at %s", sample, c.layout.GetTimestamp(sample.Scrape), formatTime(sent.savedAt))
		}
	}
	if state.firstPresentEpoch != 0 && state.firstPresentEpoch <= answer.epoch {
		c.reportViolation(RuleOneSet, "%+v with timestamp %d is absent, but was visible in epoch %d", sample, c.layout.GetTimestamp(sample.Scrape), state.firstPresentEpoch)
	}
	state.lastAbsentEpoch = max(state.lastAbsentEpoch, answer.epoch)
}
