package history

import "slices"

// inferSample tells from the record so far whether the epoch of an answer holds a sample.
func (c *Checker) inferSample(answer *parsedAnswer, sample Sample) (variant Variant, isPresent, isKnown bool) {
	scrape, state := c.getSample(sample)
	if state.firstPresentEpoch != 0 && state.firstPresentEpoch <= answer.epoch {
		return state.variant, true, true
	}
	mayBeSaved := false
	for variant, sent := range scrape.variants {
		if sent.isDue(answer.Answer) {
			return Variant(variant), true, true
		}
		mayBeSaved = mayBeSaved || (sent.sentAt != 0 && sent.refusedAt == 0)
	}
	return 0, false, !mayBeSaved || state.lastAbsentEpoch >= answer.epoch
}

// inferSamples sets answer.visible to the selected floats in (after, until] that its epoch is known
// to hold, and returns those of which nothing is known.
func (c *Checker) inferSamples(answer *parsedAnswer, metricCount int, after, until int64) (unknown []Sample) {
	firstService, endService := getBounds(answer.Query.Service, ServiceCount)
	for metric := range metricCount {
		for host := firstService * HostsPerService; host < endService*HostsPerService; host++ {
			for slot := max(c.layout.findLastSlot(host, after)+1, 0); slot <= c.layout.findLastSlot(host, until); slot++ {
				for shard, end := getBounds(answer.Query.Shard, c.layout.ShardCount); shard < end; shard++ {
					sample := Sample{Scrape{host, slot}, metric, shard}
					if variant, isPresent, isKnown := c.inferSample(answer, sample); isPresent {
						answer.visible = append(answer.visible, visibleSample{sample, variant})
					} else if !isKnown {
						unknown = append(unknown, sample)
					}
				}
			}
		}
	}
	return unknown
}

// checkBareExpression checks the steps whose windows hold no sample of unknown presence.
func (c *Checker) checkBareExpression(answer *parsedAnswer) {
	if len(answer.steps) == 0 {
		return
	}
	window := Expressions[answer.Query.Expression].Window
	unknown := c.inferSamples(answer, histogramMetric, answer.steps[0]-window, answer.steps[len(answer.steps)-1])
	previousCount := c.Report.RecomputedPoints
	c.checkExpression(answer, func(time int64) bool {
		return !slices.ContainsFunc(unknown, func(sample Sample) bool {
			timestamp := c.layout.GetTimestamp(sample.Scrape)
			return timestamp > time-window && timestamp <= time
		})
	})
	c.Report.BarePoints += c.Report.RecomputedPoints - previousCount
}

// checkSeries requires every series with a sample in the range, and allows any other that the epoch
// may hold: as in Prometheus, the range selects blocks and not samples.
func (c *Checker) checkSeries(answer *parsedAnswer) {
	getKey := func(sample Sample) point { return point{labels: toMetric(c.layout.GetLabels(sample)).String()} }
	unknown := c.inferSamples(answer, 1, c.layout.Origin-1, c.event.Time/1000+maxLateness)
	isRequired := map[seriesKey]bool{}
	examples := map[seriesKey]Sample{}
	for _, sample := range unknown {
		examples[sample.getSeriesKey()] = sample
	}
	for _, sample := range answer.visible {
		key, timestamp := sample.getSeriesKey(), c.layout.GetTimestamp(sample.Scrape)
		examples[key] = sample.Sample
		isRequired[key] = isRequired[key] || (timestamp >= answer.Query.Start && timestamp <= min(answer.Query.End, answer.watermark))
	}
	c.Report.ListedSeries += len(answer.results)
	for key, sample := range examples {
		if isRequired[key] && answer.results[getKey(sample)] == 0 {
			c.reportViolation(RuleLost, "series %s is not listed", getKey(sample).labels)
		}
		delete(answer.results, getKey(sample))
	}
	for key := range answer.results {
		c.reportViolation(RuleNotSaved, "series %s is listed, but has no sample", key.labels)
	}
}
