package history

import (
	"encoding/json"
	"net/http"
	"slices"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/promql"
)

// maxTakeoverGap is the longest time between two saved samples of a series of the Pair, in milliseconds.
const maxTakeoverGap = 30_000

// Delivery is one attempt of a sender of the fleet, and its outcome.
type Delivery struct {
	URL     string
	Samples []FleetSample
	SentAt  int64
	// Status is 0 if there was no response. Body is then the error.
	Status int
	Body   string `json:",omitempty"`
	// HasDeduplicated is set if the reply counted any sample as that of a standby.
	HasDeduplicated bool `json:",omitempty"`
}

// FleetRead is the answer to a query for all raw samples of the fleet up to Through. It was sent
// after each of them had its final reply.
type FleetRead struct {
	Through int64
	Body    string
	// Backup is that of Query.
	Backup int `json:",omitempty"`
}

// Interruption is the longest time, in milliseconds, in which a node completed no write and fleet query.
type Interruption struct {
	URL             string
	Duration, Limit int64
}

// fleetState is what the record has shown about the fleet.
type fleetState struct {
	Fleet
	// finalReplyTimes holds the samples that no sender will send again, with the time of their reply.
	finalReplyTimes map[FleetSample]int64
	// mayBeHeld holds those whose first final reply counted samples as deduplicated.
	mayBeHeld map[FleetSample]bool
	// isSaved holds the samples of the final read.
	isSaved map[FleetSample]bool
	// startedAt is when the scrapes that preceded the start of the senders were all saved, in
	// milliseconds. pendingAtStart holds those that are not yet.
	startedAt      int64
	pendingAtStart map[FleetSample]bool
	// delayedThrough is the newest timestamp that the Delayed sender has tried to send.
	delayedThrough int64
}

func (c *Checker) startFleet(fleet Fleet) {
	c.fleet = fleetState{
		Fleet: fleet, finalReplyTimes: map[FleetSample]int64{},
		mayBeHeld: map[FleetSample]bool{}, isSaved: map[FleetSample]bool{}, pendingAtStart: map[FleetSample]bool{},
	}
	for _, sample := range fleet.listSamplesThrough(c.event.Time / 1000) {
		c.fleet.pendingAtStart[sample] = true
	}
}

// HasFleetStarted reports whether every producer of the fleet has been current.
func (c *Checker) HasFleetStarted() bool { return c.fleet.startedAt != 0 }

// HasDelivered reports whether each sample of the fleet up to through has its final reply.
func (c *Checker) HasDelivered(through int64) bool {
	return !slices.ContainsFunc(c.fleet.listSamplesThrough(through), func(sample FleetSample) bool { return c.fleet.finalReplyTimes[sample] == 0 })
}

func (c *Checker) checkDelivery(delivery *Delivery) {
	c.Report.Writes[delivery.Status]++
	first, last := delivery.Samples[0], delivery.Samples[len(delivery.Samples)-1]
	if last.Sender == Delayed {
		c.fleet.delayedThrough = c.fleet.GetTimestamp(last)
	}
	if delivery.Status == 0 || delivery.Status == http.StatusServiceUnavailable {
		return
	}
	if delivery.Status != http.StatusNoContent {
		c.reportViolation(RuleSenderLoss, "%s gave status %d to the %s sender, for samples from %s: %.400s",
			delivery.URL, delivery.Status, first.Sender, formatTime(c.fleet.GetTimestamp(first)*1000), delivery.Body)
	}
	if c.fleet.finalReplyTimes[first] == 0 {
		c.Report.MaxBacklogSeconds = max(c.Report.MaxBacklogSeconds, (c.event.Time/1000-c.fleet.GetTimestamp(first))/1000)
	}
	for _, sample := range delivery.Samples {
		if c.fleet.finalReplyTimes[sample] == 0 {
			c.fleet.finalReplyTimes[sample], c.fleet.mayBeHeld[sample] = c.event.Time, delivery.HasDeduplicated
		}
		delete(c.fleet.pendingAtStart, sample)
	}
	if len(c.fleet.pendingAtStart) == 0 {
		setOnce(&c.fleet.startedAt, c.event.Time/1000)
	}
}

func (c *Checker) checkInterruption(interruption *Interruption) {
	c.Report.MaxInterruptionMilliseconds = max(c.Report.MaxInterruptionMilliseconds, interruption.Duration)
	if interruption.Duration >= interruption.Limit {
		c.reportViolation(RuleAvailability, "%s completed no write and query for %d ms, expected under %d", interruption.URL, interruption.Duration, interruption.Limit)
	}
}

// decodeFleetRead returns the points of read, or nil after a violation.
func (c *Checker) decodeFleetRead(read *FleetRead) map[point]float64 {
	var body struct{ Data struct{ Result model.Matrix } }
	if err := json.Unmarshal([]byte(read.Body), &body); err != nil {
		c.reportViolation(RuleProtocol, "decode the samples of the fleet: %v", err)
		return nil
	}
	saved := map[point]float64{}
	for _, row := range body.Data.Result {
		for _, pair := range row.Values {
			saved[point{row.Metric.String(), int64(pair.Timestamp)}] = float64(pair.Value)
		}
	}
	return saved
}

func (f Fleet) getPoint(sample FleetSample) point {
	return point{toMetric(f.GetLabels(sample)).String(), f.GetTimestamp(sample)}
}

// checkFleetRead compares the final samples with those that were sent, and recomputes the rules over them.
func (c *Checker) checkFleetRead(read *FleetRead) {
	saved := c.decodeFleetRead(read)
	if saved == nil {
		return
	}
	c.Report.FleetSamples = len(saved)
	samplesBySeries := map[FleetSample][]FleetSample{}
	for _, sample := range c.fleet.listSamplesThrough(read.Through) {
		key := c.fleet.getPoint(sample)
		first := FleetSample{Sender: sample.Sender, Host: sample.Host, Metric: sample.Metric}
		samples := samplesBySeries[first]
		if value, isSaved := saved[key]; isSaved && value == c.fleet.GetValue(sample) {
			samples = append(samples, sample)
			c.fleet.isSaved[sample] = true
			delete(saved, key)
		} else if sample.Sender != Pair {
			c.reportViolation(RuleSenderLoss, "%s lacks its sample of %s", key.labels, formatTime(key.time*1000))
		}
		samplesBySeries[first] = samples
	}
	for key, value := range saved {
		c.reportViolation(RuleNotSaved, "point %v is %v, which no sender has sent", key, value)
	}
	var series []promql.Series
	for first, samples := range samplesBySeries {
		if first.Sender == Pair {
			c.checkPairSeries(first, samples, read.Through)
		}
		next := promql.Series{Metric: c.fleet.GetLabels(first)}
		for _, sample := range samples {
			next.Floats = append(next.Floats, promql.FPoint{T: c.fleet.GetTimestamp(sample), F: c.fleet.GetValue(sample)})
		}
		series = append(series, next)
	}
	c.recomputeAlerts(series, read.Through)
}

// checkPairSeries requires at most one sample per slot, and no gap longer than a takeover.
func (c *Checker) checkPairSeries(first FleetSample, saved []FleetSample, through int64) {
	previousTime := c.fleet.Origin
	checkGap := func(time int64) {
		if time-previousTime > maxTakeoverGap {
			c.reportViolation(RuleReplicaPair, "%s has no sample for %d ms before %s", c.fleet.GetLabels(first), time-previousTime, formatTime(time*1000))
		}
		previousTime = time
	}
	for index, sample := range saved {
		checkGap(c.fleet.GetTimestamp(sample))
		if index > 0 && saved[index-1].Slot == sample.Slot {
			c.reportViolation(RuleReplicaPair, "%s has the scrapes of both replicas at %s", c.fleet.GetLabels(first), formatTime(previousTime*1000))
		}
	}
	checkGap(through)
}
