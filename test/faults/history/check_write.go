package history

import (
	"net/http"
	"regexp"
	"strconv"
	"strings"
)

// scrapeState is what the record has shown about one scrape.
type scrapeState struct {
	variants [variantCount]variantState
	// samples is indexed by metric and shard. It is nil until an answer covers the scrape.
	samples []sampleState
}

// variantState holds the first time of each outcome for all samples of the scrape, or 0.
type variantState struct {
	sentAt, savedAt, refusedAt int64
	isVisible                  bool
}

func (c *Checker) getScrape(scrape Scrape) *scrapeState {
	state := c.scrapes[scrape]
	if state == nil {
		state = &scrapeState{}
		c.scrapes[scrape] = state
	}
	return state
}

var refusalPattern = regexp.MustCompile(`([a-z-]+): (\d+) refused`)

// IsAccepted reports whether the reply says that every sample is saved.
func (r *Reply) IsAccepted() bool {
	if r.Format == OTLP {
		return r.Status == http.StatusOK && !r.HasRefusals()
	}
	return r.Status == http.StatusNoContent
}

// HasRefusals reports whether the reply says that some samples are refused.
func (r *Reply) HasRefusals() bool {
	if r.Format == OTLP {
		return r.Status == http.StatusOK && strings.Contains(r.Body, "rejectedDataPoints")
	}
	return r.Status == http.StatusBadRequest
}

func (c *Checker) checkReply(reply *Reply) {
	c.Report.Writes[reply.Status]++
	sampleCount := 0
	for _, scrape := range reply.Scrapes {
		sampleCount += c.layout.CountSamples(scrape)
	}
	switch {
	case reply.Status == 0:
	case reply.IsAccepted():
		c.checkWrittenHeader(reply, sampleCount)
		for _, scrape := range reply.Scrapes {
			c.checkAccepted(scrape, reply.Variant)
		}
	case reply.HasRefusals():
		c.checkRefusals(reply, sampleCount)
		c.refusingReplies = append(c.refusingReplies, reply)
	case reply.Status == http.StatusServiceUnavailable:
		if reply.RetryAfter == "" || reply.Written == "" {
			c.reportViolation(RuleProtocol, "a 503 lacks Retry-After or the Written header")
		}
	default:
		c.reportViolation(RuleProtocol, "write status %d, expected 204, 400 or 503, or 200 or 503 for OTLP", reply.Status)
	}
}

func (c *Checker) checkWrittenHeader(reply *Reply, expected int) {
	floatCount, floatError := strconv.Atoi(reply.Written)
	histogramCount, histogramError := strconv.Atoi(reply.HistogramsWritten)
	if floatError != nil || histogramError != nil || floatCount+histogramCount != expected {
		c.reportViolation(RuleProtocol, "the Written headers are %q and %q, expected a sum of %d", reply.Written, reply.HistogramsWritten, expected)
	}
}

func (c *Checker) checkAccepted(scrape Scrape, variant Variant) {
	state, timestamp := &c.getScrape(scrape).variants[variant], c.layout.GetTimestamp(scrape)
	lateness := c.serviceWatermarks[scrape.Host/HostsPerService].getValueBefore(state.sentAt) - timestamp
	if lateness > maxLateness {
		c.reportViolation(RuleWriteOutcome, "%+v was first sent %d ms behind the watermark, and accepted", scrape, lateness)
	}
	if state.savedAt == 0 {
		c.Report.AcknowledgedSamples += c.layout.CountSamples(scrape)
		if lateness >= 0 {
			c.Report.LateSamples += c.layout.CountSamples(scrape)
		}
	}
	c.markSaved(scrape, variant)
}

// markSaved notes that a variant is saved, which excludes the other one.
func (c *Checker) markSaved(scrape Scrape, variant Variant) {
	state := &c.getScrape(scrape).variants[variant]
	if state.sentAt == 0 || state.refusedAt != 0 {
		c.reportViolation(RuleWriteOutcome, "the reply implies that variant %d of %+v is saved, but its history is %+v", variant, scrape, *state)
	}
	setOnce(&state.savedAt, c.event.Time)
	c.markRefused(scrape, 1-variant)
}

// markRefused notes that a variant is not saved and never can be.
func (c *Checker) markRefused(scrape Scrape, variant Variant) {
	state := &c.getScrape(scrape).variants[variant]
	if state.savedAt != 0 || state.isVisible {
		c.reportViolation(RuleWriteOutcome, "the reply implies that variant %d of %+v is not saved, but its history is %+v", variant, scrape, *state)
	}
	setOnce(&state.refusedAt, c.event.Time)
}

// checkRefusals draws conclusions about samples only if one reason applies to all of them. The
// workload resends the scrapes of a partly refused request one by one.
func (c *Checker) checkRefusals(reply *Reply, sampleCount int) {
	counts, total := map[string]int{}, 0
	// The reply to OTLP is JSON, which escapes the line breaks between the reasons.
	for _, match := range refusalPattern.FindAllStringSubmatch(strings.ReplaceAll(reply.Body, `\n`, "\n"), -1) {
		counts[match[1]], _ = strconv.Atoi(match[2]) // The pattern matches only digits.
		total += counts[match[1]]
	}
	tooLateCount, conflictCount := counts["sample-too-late"], counts["sample-conflict"]
	if total == 0 || total != tooLateCount+conflictCount {
		c.reportViolation(RuleProtocol, "a 400 has the reasons %v, expected sample-too-late or sample-conflict", counts)
	}
	c.checkWrittenHeader(reply, sampleCount-total)

	maxTooLateCount, maxConflictCount := 0, 0
	for _, scrape := range reply.Scrapes {
		state := c.getScrape(scrape)
		isFirstRefusal := state.variants[reply.Variant].refusedAt == 0
		if c.event.Time/1000+maxClockSkew-c.layout.GetTimestamp(scrape) > maxLateness {
			maxTooLateCount += c.layout.CountSamples(scrape)
		}
		if state.variants[1-reply.Variant].sentAt != 0 {
			maxConflictCount += c.layout.CountSamples(scrape)
		}
		switch sampleCount {
		case tooLateCount:
			c.markRefused(scrape, reply.Variant)
			if isFirstRefusal {
				c.Report.TooLateSamples += c.layout.CountSamples(scrape)
			}
		case conflictCount:
			c.markSaved(scrape, 1-reply.Variant)
			c.Report.ConflictSamples += c.layout.CountSamples(scrape)
		}
	}
	if tooLateCount > maxTooLateCount || conflictCount > maxConflictCount {
		c.reportViolation(RuleWriteOutcome, "refused %v, but at most %d samples are too late and %d can conflict", counts, maxTooLateCount, maxConflictCount)
	}
}

// checkWriteCounts compares the Written headers of each reply with the final state of its samples. A
// sample that a reply refuses is never saved, so the two are equal whatever other requests shared its command.
func (c *Checker) checkWriteCounts() {
	for _, reply := range c.refusingReplies {
		floatCount, histogramCount, isKnown := c.countSavedSamples(reply.Write)
		if !isKnown {
			continue
		}
		if floatCount > 0 {
			c.Report.CountedReplies++
		}
		if reply.Written != strconv.Itoa(floatCount) || reply.HistogramsWritten != strconv.Itoa(histogramCount) {
			clear(c.flagged)
			c.reportViolation(RuleWriteCounts, "%s saved %d floats and %d histograms of %+v, sent %s, but its Written headers were %q and %q: %.400s",
				reply.URL, floatCount, histogramCount, reply.Write, formatTime(reply.SentAt), reply.Written, reply.HistogramsWritten, reply.Body)
		}
	}
	c.refusingReplies = nil
}

// countSavedSamples counts the samples of write that answers have shown in its variant. isKnown is false if
// the newest answers did not cover all of them.
func (c *Checker) countSavedSamples(write Write) (floatCount, histogramCount int, isKnown bool) {
	for _, scrape := range write.Scrapes {
		for _, sample := range c.layout.ListSamples(scrape) {
			switch _, state := c.getSample(sample); {
			case state.firstPresentEpoch == 0 && state.lastAbsentEpoch == 0:
				return 0, 0, false
			case state.firstPresentEpoch == 0 || state.variant != write.Variant:
			case sample.IsHistogram():
				histogramCount++
			default:
				floatCount++
			}
		}
	}
	return floatCount, histogramCount, true
}
