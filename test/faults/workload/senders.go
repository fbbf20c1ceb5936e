package workload

import (
	"bytes"
	"context"
	"net/http"
	"strconv"
	"sync"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/prompb"

	"panedb/test/faults/history"
)

const (
	// fleetHistorySpan is how long before the start of the senders the fleet has samples.
	fleetHistorySpan = 30 * time.Second
	// queueLength bounds a queue. Scrapes that do not fit wait, and keep their timestamps.
	queueLength = 1 << 16
	// flushDelay is how long a sender waits for more samples to fill a block.
	flushDelay = 200 * time.Millisecond
	// maxReturnDelay leaves 15 s of the promised 90 s to detect that an outage has ended.
	maxReturnDelay = 75 * time.Second
	// minOutageDuration is the time without any acknowledgement that counts as an outage.
	minOutageDuration = 45 * time.Second
	// longBackoff is the wait from which a second fault could delay a block beyond those 90 s.
	longBackoff = 20 * time.Second
)

// senderSettings describes how a program delivers its samples.
type senderSettings struct {
	// The series are split over queueCount queues, each of which workerCount workers drain.
	queueCount, workerCount int
	maxBlockLength          int
	minBackoff, maxBackoff  time.Duration
}

// getSettings returns the default backoffs of vmagent or Prometheus. The blocks are as much smaller
// as the fleet is, so that a backlog takes many and a scrape can span two.
func getSettings(sender history.Sender) senderSettings {
	switch sender {
	case history.Parallel:
		return senderSettings{1, 8, 10, time.Second, time.Minute}
	case history.Sharded:
		return senderSettings{2, 1, history.MaxBlockLength, 30 * time.Millisecond, 5 * time.Second}
	}
	return senderSettings{1, 1, history.MaxBlockLength, 30 * time.Millisecond, 5 * time.Second}
}

// outageDetector finds the outages of the cluster from the writes that it acknowledges.
type outageDetector struct {
	mutex          sync.Mutex
	acknowledgedAt time.Time
	// returnAt is when the Returning sender may send again after the last outage.
	returnAt time.Time
}

func (d *outageDetector) addAcknowledgement() {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if gap := time.Since(d.acknowledgedAt); gap >= minOutageDuration && !d.acknowledgedAt.IsZero() {
		d.returnAt = time.Now().Add(min(gap/3, maxReturnDelay))
	}
	d.acknowledgedAt = time.Now()
}

func (d *outageDetector) canReturn() bool {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return d.acknowledgedAt.IsZero() || (time.Since(d.acknowledgedAt) < minOutageDuration && time.Now().After(d.returnAt))
}

// getLag returns by how much the Delayed sender delays a sample that is offset after the start of
// the senders. It falls behind at a third of the normal rate, keeps its lag for a minute, and then
// catches up at four times the rate. The largest lag alternates between 2 and 8 minutes.
func getLag(offset time.Duration) time.Duration {
	const currentDuration, steadyDuration = 20 * time.Second, time.Minute
	for cycle := 0; ; cycle++ {
		maxLag := [...]time.Duration{2 * time.Minute, 8 * time.Minute}[cycle%2]
		cycleDuration := currentDuration + maxLag/2 + steadyDuration + maxLag*4/3
		if offset < cycleDuration {
			return max(0, min(2*(offset-currentDuration), maxLag, (cycleDuration-offset)*3/4))
		}
		offset -= cycleDuration
	}
}

// runSender scrapes and sends one replica's samples until ctx ends.
func (w *Workload) runSender(ctx context.Context, sender history.Sender, replica int) {
	var workers sync.WaitGroup
	defer workers.Wait()
	settings := getSettings(sender)
	queues := make([]sampleQueue, settings.queueCount)
	for index := range queues {
		queues[index].samples = make(chan history.FleetSample, queueLength)
		for worker := range settings.workerCount {
			workers.Go(func() { w.runWorker(ctx, &queues[index], settings, int(sender)+replica+index+worker) })
		}
	}
	for slot := 0; Sleep(ctx, time.Until(time.UnixMilli(w.fleet.Origin+int64(slot)*history.SlotWidth))); slot++ {
		for _, sample := range w.fleet.ListSamples(sender, replica, slot) {
			for time.Now().Before(w.getSendTime(sample)) && Sleep(ctx, min(time.Until(w.getSendTime(sample)), time.Second)) {
			}
			if ctx.Err() != nil {
				return
			}
			queues[(sample.Host+sample.Metric)%len(queues)].samples <- sample
		}
	}
}

func (w *Workload) getSendTime(sample history.FleetSample) time.Time {
	timestamp := time.UnixMilli(w.fleet.GetTimestamp(sample))
	if sample.Sender != history.Delayed || w.isDraining.Load() {
		return timestamp
	}
	return timestamp.Add(getLag(timestamp.Sub(time.UnixMilli(w.fleet.Origin)) - fleetHistorySpan))
}

// sampleQueue gives consecutive samples to one worker at a time.
type sampleQueue struct {
	mutex   sync.Mutex
	samples chan history.FleetSample
}

// takeBlock returns nil if ctx ends first.
func (q *sampleQueue) takeBlock(ctx context.Context, maxLength int) (block []history.FleetSample) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	select {
	case <-ctx.Done():
		return nil
	case sample := <-q.samples:
		block = append(block, sample)
	}
	if len(q.samples) < maxLength {
		Sleep(ctx, flushDelay)
	}
	for len(block) < maxLength && len(q.samples) > 0 {
		block = append(block, <-q.samples)
	}
	return block
}

// runWorker sends to the nodes in turn, as through a load balancer without health checks. Like the
// real programs, it drops a block on any status under 500.
func (w *Workload) runWorker(ctx context.Context, queue *sampleQueue, settings senderSettings, turn int) {
	for ctx.Err() == nil {
		block := queue.takeBlock(ctx, settings.maxBlockLength*w.fleet.Scale)
		for backoff := settings.minBackoff; ctx.Err() == nil; backoff = min(2*backoff, settings.maxBackoff) {
			for block[0].Sender == history.Returning && !w.outages.canReturn() && Sleep(ctx, retryDelay) {
			}
			urls := w.config.GetURLs()
			turn++
			if status := w.deliverBlock(ctx, urls[turn%len(urls)], block); status != 0 && status < http.StatusInternalServerError {
				break
			}
			w.sleepBackoff(ctx, backoff)
		}
	}
}

func (w *Workload) sleepBackoff(ctx context.Context, backoff time.Duration) {
	if backoff >= longBackoff {
		w.longBackoffCount.Add(1)
		defer w.longBackoffCount.Add(-1)
	}
	Sleep(ctx, backoff)
}

// deliverBlock makes one attempt, and returns its status.
func (w *Workload) deliverBlock(ctx context.Context, nodeURL string, block []history.FleetSample) int {
	rows := make([]row, len(block))
	for index, sample := range block {
		builder := labels.NewBuilder(w.fleet.GetLabels(sample))
		if sample.Sender == history.Pair {
			builder.Set("prometheus_replica", strconv.Itoa(sample.Replica))
		}
		rows[index] = row{labels: prompb.FromLabels(builder.Labels(), nil), timestamp: w.fleet.GetTimestamp(sample), value: w.fleet.GetValue(sample)}
	}
	format := formats[history.RemoteWrite1]
	delivery := history.Delivery{URL: nodeURL, Samples: block, SentAt: w.Recorder.GetTime()}
	var header http.Header
	delivery.Status, header, delivery.Body = w.post(ctx, nodeURL+format.path, format.contentType, bytes.NewReader(format.encode(rows)))
	deduplicatedCount, _ := strconv.Atoi(header.Get("X-Panedb-Samples-Deduplicated")) // Most replies have no such header.
	delivery.HasDeduplicated = deduplicatedCount > 0
	w.Recorder.Record(history.Event{Delivery: &delivery})
	if delivery.Status == http.StatusNoContent {
		w.outages.addAcknowledgement()
	}
	return delivery.Status
}

// WaitSenders waits until the senders have left the long backoffs of the last fault. The cluster
// gives them 90 s to return, and a fault that failed their next attempt would exceed that.
func (w *Workload) WaitSenders(ctx context.Context) {
	w.requireCondition(ctx, "the senders have not left their backoff", func() bool {
		return w.longBackoffCount.Load() == 0 && w.outages.canReturn()
	})
}
