package loadgen

import (
	"cmp"
	"container/heap"
	"context"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/prometheus/model/labels"

	"panedb/internal/loadgen/fleet"
	"panedb/internal/loadgen/otlp"
	"panedb/internal/loadgen/report"
)

const (
	// Prometheus's defaults: max_samples_per_send and batch_send_deadline.
	batchSamples  = 2000
	batchDeadline = 5000
	bulkSamples   = 10_000
	// bulkWeight is how many of --write-concurrency one bulk request counts as.
	bulkWeight = 8
	// batchQueues is the number of send queues over which a batching sender hashes its series.
	batchQueues = 8
	resendDelay = 1500
	// catchUpLead and liveLead bound how far, in due time, the sender runs ahead of its oldest
	// unanswered request, behind the clock and at the clock. They keep a backlog in time order.
	catchUpLead = 20_000
	liveLead    = 120_000
	// clockSlack is how far a sender may trail the clock and still count as live.
	clockSlack      = 2000
	lateConcurrency = 64
	requestQueue    = 1 << 16
	minRequestQueue = 1 << 10
	// seriesPerServer is the size of the Prometheus servers that a pausing sender simulates.
	seriesPerServer = 500_000
	replicaLabel    = "prometheus_replica"
)

// writeRequest is one request before it is encoded.
type writeRequest struct {
	segments    []fleet.Segment
	sampleCount int
	// firstDue is when its first segment was due, and scheduled is when the request was complete.
	firstDue, scheduled int64
	kind                deliveryKind
	// queueKey is equal in all on-time requests that hold a given series.
	queueKey int
}

type delivery struct {
	due    int64
	target *fleet.Target
	number int64
	kind   deliveryKind
}

type deliveryHeap []delivery

func (h deliveryHeap) Len() int           { return len(h) }
func (h deliveryHeap) Less(i, j int) bool { return h[i].due < h[j].due }
func (h deliveryHeap) Swap(i, j int)      { h[i], h[j] = h[j], h[i] }
func (h *deliveryHeap) Push(x any)        { *h = append(*h, x.(delivery)) }
func (h *deliveryHeap) Pop() any {
	last := (*h)[len(*h)-1]
	*h = (*h)[:len(*h)-1]
	return last
}

// cycleEntry is a scrape that recurs in every cycle of Fleet.Interval, at offset.
type cycleEntry struct {
	target *fleet.Target
	offset int64
}

// sender sends the scrapes of some targets in due order. History and live traffic take the same
// path: history is a backlog.
type sender struct {
	*environment
	encoder     *fleet.Encoder
	otlpEncoder *otlp.Encoder
	requests    *sendLedger
	// isPausing marks the sender that the pause scenario stops. It has many queues with one worker
	// each, as Prometheus's shards do, so a series never has two on-time requests in flight.
	isPausing    bool
	onTimeQueues []chan writeRequest
	// Late requests have their own workers, as they come from other senders than on-time ones.
	lateQueue chan writeRequest
	// bulkSlots bounds the bulk requests in flight.
	bulkSlots    chan struct{}
	burstSamples atomic.Int64
	workers      sync.WaitGroup

	// The remaining fields belong to the goroutine in dispatchDeliveries.
	cycle      []cycleEntry // By offset.
	nextEntry  int
	cycleStart int64
	delayed    deliveryHeap
	released   []writeRequest // Of the burst, until sendBurst takes them.
	// batches has batchQueues elements for each simulated Prometheus server.
	batches []writeRequest
}

// newSenders returns the senders of each replica: two with Config.Pairs, else one.
func newSenders(e *environment) []*sender {
	if !e.config.Pairs {
		return newReplicaSenders(e)
	}
	return append(newReplicaSenders(e, labels.Label{Name: replicaLabel, Value: "a"}), newReplicaSenders(e, labels.Label{Name: replicaLabel, Value: "b"})...)
}

// newReplicaSenders divides this shard's targets between a sender that pauses and one that does not. It
// omits a sender that has no target.
func newReplicaSenders(e *environment, externalLabels ...labels.Label) (senders []*sender) {
	encoder, otlpEncoder := fleet.NewEncoder(e.fleet, batchQueues, externalLabels...), otlp.NewEncoder(e.fleet, labels.New(externalLabels...))
	for _, isPausing := range []bool{false, true} {
		s := &sender{environment: e, encoder: encoder, otlpEncoder: otlpEncoder, isPausing: isPausing, cycleStart: e.schedule.historyStart / e.fleet.Interval * e.fleet.Interval}
		seriesCount := s.buildCycle()
		if seriesCount == 0 {
			continue
		}
		queueCount, serverCount := 1, 1
		if isPausing {
			queueCount, serverCount = e.config.WriteConcurrency, 1+seriesCount/seriesPerServer
		}
		for range queueCount {
			s.onTimeQueues = append(s.onTimeQueues, make(chan writeRequest, max(requestQueue/queueCount, minRequestQueue)))
		}
		s.lateQueue, s.batches = make(chan writeRequest, requestQueue), make([]writeRequest, cmp.Or(e.config.Tenants, serverCount)*batchQueues)
		s.bulkSlots = make(chan struct{}, max(1, e.config.WriteConcurrency/bulkWeight))
		s.requests = e.ledger.addSender(e.schedule.historyStart)
		senders = append(senders, s)
	}
	return senders
}

func (s *sender) buildCycle() (seriesCount int) {
	for index := range s.fleet.Targets {
		target := &s.fleet.Targets[index]
		if !s.config.Shard.owns(target.Sender) || s.schedule.isPausing(target) != s.isPausing {
			continue
		}
		seriesCount += target.SeriesCount()
		for offset := target.Phase; offset < s.fleet.Interval; offset += target.Interval {
			s.cycle = append(s.cycle, cycleEntry{target, offset})
		}
	}
	slices.SortFunc(s.cycle, func(a, b cycleEntry) int { return cmp.Compare(a.offset, b.offset) })
	return seriesCount
}

// sendAll sends until ctx ends.
func (s *sender) sendAll(ctx context.Context) {
	for _, queue := range s.onTimeQueues {
		s.startWorkers(ctx, s.config.WriteConcurrency/len(s.onTimeQueues), queue)
	}
	s.startWorkers(ctx, lateConcurrency, s.lateQueue)
	s.dispatchDeliveries(ctx)
	s.workers.Wait()
}

func (s *sender) startWorkers(ctx context.Context, count int, queue <-chan writeRequest) {
	for range count {
		s.workers.Go(func() { s.sendRequests(ctx, queue) })
	}
}

// sendBurst gives the released requests a queue and workers of their own, so that only the servers
// can make the other senders wait for them.
func (s *sender) sendBurst(ctx context.Context) {
	queue := make(chan writeRequest, len(s.released))
	for _, request := range s.released {
		queue <- request
	}
	s.requests.beginBurst(s.released[0].firstDue, len(s.released))
	s.released = nil
	s.startWorkers(ctx, s.config.WriteConcurrency, queue)
}

func (s *sender) getNextScrapeTime() int64 {
	return s.cycleStart + s.cycle[s.nextEntry].offset + scrapeDuration
}

func (s *sender) getNextEventTime() int64 {
	next := s.getNextScrapeTime()
	if len(s.delayed) > 0 {
		next = min(next, s.delayed[0].due)
	}
	for i := range s.batches {
		if len(s.batches[i].segments) > 0 {
			next = min(next, s.batches[i].firstDue+batchDeadline)
		}
	}
	return next
}

func (s *sender) dispatchDeliveries(ctx context.Context) {
	for {
		now := s.getNextEventTime()
		s.requests.setCursor(now - 1)
		if !sleepUntil(ctx, time.UnixMilli(s.schedule.getReleaseTime(now, s.isPausing))) || !s.waitForLead(ctx, now) {
			return
		}
		for s.getNextScrapeTime() <= now {
			s.scheduleNextScrape()
		}
		for len(s.delayed) > 0 && s.delayed[0].due <= now {
			s.dispatchDelivery(ctx, heap.Pop(&s.delayed).(delivery))
		}
		if len(s.released) > 0 {
			s.sendBurst(ctx)
		}
		for queue := range s.batches {
			if batch := &s.batches[queue]; len(batch.segments) > 0 && batch.firstDue+batchDeadline <= now {
				s.flushBatch(ctx, batch, now)
			}
		}
	}
}

// waitForLead waits until due is within the permitted lead of the oldest unanswered request.
func (s *sender) waitForLead(ctx context.Context, due int64) bool {
	for {
		settled, _ := s.requests.getSendProgress()
		lead := due - settled
		// Senders that return from a pause do not wait for each other.
		isIndependent := time.Now().UnixMilli()-due < clockSlack || s.isPausing && due >= s.schedule.scenarioStart.Load()
		if lead <= catchUpLead || lead <= liveLead && isIndependent {
			return true
		}
		select {
		case <-s.requests.advanced:
		case <-ctx.Done():
			return false
		}
	}
}

func (s *sender) scheduleNextScrape() {
	entry := s.cycle[s.nextEntry]
	target, number := entry.target, (s.cycleStart+entry.offset)/entry.target.Interval
	s.nextEntry++
	if s.nextEntry == len(s.cycle) {
		s.nextEntry, s.cycleStart = 0, s.cycleStart+s.fleet.Interval
	}
	s.schedule.extendBulk(s.fleet.NominalTime(target, number))
	due, kind := s.schedule.getDelivery(target, number)
	if kind != neverSent && (kind != bulk || s.schedule.countBulkScrapes(target, number) > 0) {
		heap.Push(&s.delayed, delivery{due, target, number, kind})
	}
	if kind == resent {
		heap.Push(&s.delayed, delivery{due + resendDelay, target, number, onTime})
	}
}

func (s *sender) isBatched(target *fleet.Target) bool {
	if s.config.Sender == "mixed" {
		return target.IsExporterPart || fleet.Hash(s.fleet.Seed, uint64(target.Sender))%2 == 0
	}
	return s.config.Sender == "batched"
}

func (s *sender) dispatchDelivery(ctx context.Context, d delivery) {
	segment := fleet.Segment{Target: d.target, Number: d.number, Queue: fleet.WholeScrape}
	switch isLate := d.kind == late; {
	case d.kind == burst:
		s.released = append(s.released, newScrapeRequest(segment, d))
	case d.kind == bulk:
		segment.ScrapeCount = s.schedule.countBulkScrapes(d.target, d.number)
		s.addToBatch(ctx, s.findServer(d.target, true)*batchQueues, segment, d.due)
	case !isLate && s.isBatched(d.target):
		server := s.findServer(d.target, false)
		if s.config.Protocol == OTLP { // A collector batches whole scrapes.
			s.addToBatch(ctx, server*batchQueues+d.target.Index%batchQueues, segment, d.due)
			return
		}
		for segment.Queue = range batchQueues {
			s.addToBatch(ctx, server*batchQueues+segment.Queue, segment, d.due)
		}
	default:
		s.requests.beginRequest(d.due)
		s.enqueueRequest(ctx, newScrapeRequest(segment, d))
	}
}

func newScrapeRequest(segment fleet.Segment, d delivery) writeRequest {
	return writeRequest{segments: []fleet.Segment{segment}, firstDue: d.due, scheduled: d.due, kind: d.kind, queueKey: int(fleet.Hash(0, uint64(d.target.Index)) >> 1)}
}

func (s *sender) addToBatch(ctx context.Context, index int, segment fleet.Segment, due int64) {
	batch, count := &s.batches[index], s.encoder.CountSamples(segment)
	if count == 0 {
		return
	}
	limit, isBulk := batchSamples, segment.ScrapeCount > 0
	if isBulk {
		limit = bulkSamples
	}
	if len(batch.segments) > 0 && (batch.sampleCount+count > limit || isBulk != (batch.segments[0].ScrapeCount > 0)) {
		s.flushBatch(ctx, batch, due)
	}
	if len(batch.segments) == 0 {
		s.requests.beginRequest(due)
		batch.firstDue, batch.queueKey = due, index
	}
	batch.segments = append(batch.segments, segment)
	batch.sampleCount += count
}

func (s *sender) flushBatch(ctx context.Context, batch *writeRequest, now int64) {
	batch.scheduled = now
	s.enqueueRequest(ctx, *batch)
	*batch = writeRequest{segments: make([]fleet.Segment, 0, len(batch.segments)+1)}
}

func (s *sender) enqueueRequest(ctx context.Context, request writeRequest) {
	queue := s.onTimeQueues[request.queueKey%len(s.onTimeQueues)]
	if request.kind == late {
		queue = s.lateQueue
	}
	select {
	case queue <- request:
	case <-ctx.Done():
	}
}

// encodeBuffers is shared by the workers, so that the few buffers in use stay in cache.
var encodeBuffers = sync.Pool{New: func() any { return new([]byte) }}

func (s *sender) sendRequests(ctx context.Context, queue <-chan writeRequest) {
	for {
		select {
		case request := <-queue:
			s.sendRequest(ctx, request)
		case <-ctx.Done():
			s.recordQueued(queue)
			return
		}
	}
}

// recordQueued empties queue at the end of the run.
func (s *sender) recordQueued(queue <-chan writeRequest) {
	for {
		select {
		case request := <-queue:
			s.recordUnfinished(request)
		default:
			return
		}
	}
}

func (s *sender) recordUnfinished(request writeRequest) {
	s.recorder.record(time.UnixMilli(request.scheduled), func(m report.Measurements) { m.Counters[report.UnfinishedWrites]++ })
	s.recordLatency(request, 0)
}

// recordLatency records the time since a live request was scheduled, or minimum if that is more.
func (s *sender) recordLatency(request writeRequest, minimum time.Duration) {
	if liveFrom := s.liveFrom.Load(); liveFrom != 0 && request.scheduled >= liveFrom && request.kind != burst {
		scheduled := time.UnixMilli(request.scheduled)
		latency := max(time.Since(scheduled), minimum)
		name := report.WriteLatency
		if s.isPausing {
			name = report.PausedWriteLatency
		}
		s.levels.observe(scheduled, name, latency > writeTarget)
		s.recorder.record(scheduled, func(m report.Measurements) { m.GetHistogram(name).Observe(latency) })
	}
}

func (s *sender) sendRequest(ctx context.Context, request writeRequest) {
	if request.segments[0].ScrapeCount > 0 {
		s.bulkSlots <- struct{}{} // Every holder returns when ctx ends.
		defer func() { <-s.bulkSlots }()
	}
	buffer := encodeBuffers.Get().(*[]byte)
	protocol, encodeRequest := remoteWriteProtocol, s.encoder.EncodeRequest
	if s.config.Protocol == OTLP && request.segments[0].ScrapeCount == 0 {
		protocol, encodeRequest = otlpProtocol, s.otlpEncoder.EncodeRequest
	}
	var body []byte
	*buffer, body, request.sampleCount = encodeRequest(*buffer, request.segments)
	retried, err := s.writeWithRetries(ctx, s.withTenant(protocol, request.segments[0].Target), body)
	if ctx.Err() != nil {
		s.recordUnfinished(request)
		return
	}
	if err != nil {
		s.ledger.markRefused(s.fleet, request.segments)
		s.recorder.addError(report.RefusedRequests, fmt.Errorf("write refused: %w", err))
	} else if !retried { // After a failed attempt the transport may still be reading body.
		encodeBuffers.Put(buffer)
	}
	if request.kind != burst {
		s.requests.endRequest(request.firstDue)
	}
	s.recordRequest(request, len(body), err == nil)
}

func (s *sender) recordRequest(request writeRequest, byteCount int, acknowledged bool) {
	if request.kind == burst {
		if acknowledged {
			s.burstSamples.Add(int64(request.sampleCount))
		}
		s.requests.endBurstRequest()
	}
	s.recorder.record(time.Now(), func(m report.Measurements) {
		m.Counters[report.WriteRequests]++
		if acknowledged {
			m.Counters[report.Samples] += int64(request.sampleCount)
			m.Counters[report.WriteBytes] += int64(byteCount)
		} else {
			m.Counters[report.RefusedRequests]++
		}
	})
	if acknowledged {
		s.recordLatency(request, 0)
	} else {
		s.recordLatency(request, s.config.WriteTimeout)
	}
}

// getBacklog returns how far the sender is behind the clock, beyond the time that batches wait.
func (s *sender) getBacklog() time.Duration {
	settled, cursor := s.requests.getSendProgress()
	if s.config.Sender != "per-host" || s.config.BulkHistory {
		settled += batchDeadline
	}
	return max(0, time.Since(time.UnixMilli(min(cursor, settled))))
}
