// Package watermark decides when panes close, and which producers an epoch lacks samples of.
//
// Each partition replica feeds a [Tracker] with its saved samples and barriers. Once a round, the
// coordinator sends a [Request]; each partition leader answers with a [Progress]; the reports are
// merged and given to the [Machine], which returns the next watermark.
//
// Nothing here affects the correctness of an answer: a pane that closes early turns samples into
// late ones, and a pane that closes late costs freshness. The package performs no I/O and reads no
// clock except in [MonotonicNow]. Three kinds of time appear, all in milliseconds:
//
//   - event time: sample timestamps, watermarks and the cluster clock (Unix time);
//   - monotonic time: local to one process, used only for differences;
//   - serving time: the cluster clock without its outages. It is derived from the barriers, so it is
//     equal on all replicas of a partition and survives restarts.
//
// A fault is any time in which panedb may have been unable to take a sender's samples; see fault.go.
// An outage is a fault in which a partition takes no writes. gaps.go finds the samples that are missing,
// backlog.go those that a fault may have delayed, catchup.go the producers that gain on the clock, delay.go
// the series that are always late, cadence.go the usual pauses, and hold.go the watermark that still accepts their samples.
// deadline.go bounds every hold.
//
// docs/epochs.md states the rules.
package watermark

import (
	"math"
	"time"
)

// Durations in milliseconds.
const (
	// batchDeadline is the longest time between the parts of one scrape (Prometheus's default
	// batch_send_deadline).
	batchDeadline = 5_000
	// overdueAfter is how long after its expected arrival a scrape still holds a pane open. It is
	// also the time that senders get to retry after an outage.
	overdueAfter = batchDeadline + 1_000
	// maxMedianLag is how far a producer can be behind the fleet's median and hold a pane open.
	maxMedianLag = 10_000
	// sameScrapeSpan is the span of timestamps that count as one scrape.
	sameScrapeSpan = 500
	// maxInterval is the longest gap between scrapes that is learned as an interval.
	maxInterval = 300_000
	// A producer is steady once its timestamps have followed the monotonic clock within
	// steadyMaxDrift for steadyAfter: it is sending live data, whatever the offset of its clock.
	steadyAfter    = 30_000
	steadyMaxDrift = 8_000
	// constantDelayAfter is the steady time after which a producer's delay is not taken for a backlog.
	constantDelayAfter = 3 * steadyAfter
	// silenceTimeout is the serving time after which overdue samples are no longer expected. It
	// exceeds the longest default backoff of a sender, vmagent's 60 s.
	silenceTimeout = 90_000
	// minHoldTimeout and maxHoldTimeout bound how long a silent producer's backlog is protected. The
	// maximum allows for nodes that become ready after the last partition takes writes.
	minHoldTimeout = 20_000
	maxHoldTimeout = silenceTimeout + 10_000
	// maxFaultHold is the serving time for which repeated faults protect a missing sample. It is
	// within the lateness window, so a dead producer delays the watermark by at most the outages,
	// and not at all if they are short and rare; see Tracker.isMostlyServing.
	maxFaultHold = 540_000
	// maxBackoffTime is the silence that short faults explain: three retries in a row have met one.
	maxBackoffTime = 3 * silenceTimeout
	// maxBarrierGap is the time without a barrier that counts as an outage of a partition. It exceeds
	// the coordinator's longest wait for owners; Request.ServingFor reveals shorter outages.
	maxBarrierGap = 30_000
	// outageDetectionLag is how far the watermark can advance between the start of an outage and its detection.
	outageDetectionLag = 15_000
	// laggingWindow is how far behind the watermark a silent producer still counts as lagging.
	laggingWindow = 600_000
	// lowWindow is the width of the two windows in which a producer's oldest write is remembered.
	lowWindow = 2_000
	// discoveryTime is how long a new cluster that receives history waits for its other senders.
	discoveryTime = 5_000
	// catchUpAge is the watermark age beyond which the cluster is catching up.
	catchUpAge = 60_000
)

// Unbounded is the value of a minimum over no producers.
const Unbounded = math.MaxInt64

var processStart = time.Now()

// MonotonicNow returns the milliseconds since the process started.
func MonotonicNow() int64 { return time.Since(processStart).Milliseconds() }

// floorTo returns the largest multiple of width that is at most value.
func floorTo(value, width int64) int64 {
	return value - ((value%width)+width)%width
}
