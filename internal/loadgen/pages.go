package loadgen

import (
	"context"
	"encoding/json"
	"fmt"
	"maps"
	"net"
	"net/http"
	"sync"
	"time"

	"github.com/prometheus/common/model"

	"panedb/internal/loadgen/querymix"
	"panedb/internal/loadgen/report"
)

const (
	// trueStartAnnotation holds the step of a page that panedb sent late, and so with another startsAt.
	trueStartAnnotation = "panedb_starts_at"
	// maxPageAge, in milliseconds, bounds the memory of a run that has no end.
	maxPageAge = 3_600_000
)

// stepPages holds the pages of the alerts that began to fire at one step.
type stepPages struct {
	// unpublishedAt is when the last poll was sent whose watermark was before the step.
	unpublishedAt time.Time
	received      map[model.Fingerprint]bool
	hasProbe      bool
}

// pageReceiver acts as the servers' Alertmanager, and times the first notification of each firing.
type pageReceiver struct {
	recorder *recorder

	mutex     sync.Mutex
	watermark int64
	// steps begins after the first watermark that was polled.
	steps map[int64]*stepPages
}

func newPageReceiver(r *recorder) *pageReceiver {
	return &pageReceiver{recorder: r, steps: map[int64]*stepPages{}}
}

// listenForPages serves address until ctx ends.
func (p *pageReceiver) listenForPages(ctx context.Context, address string, goroutines *sync.WaitGroup) error {
	listener, err := net.Listen("tcp", address)
	if err != nil {
		return fmt.Errorf("--alertmanager-listen: %w", err)
	}
	server := &http.Server{Handler: p, ReadTimeout: time.Minute}
	context.AfterFunc(ctx, func() { _ = server.Close() })
	goroutines.Go(func() {
		_ = server.Serve(listener) // After an early failure, the probes count as missing.
		p.mutex.Lock()
		defer p.mutex.Unlock()
		p.closeStepsBefore(p.watermark)
		clear(p.steps)
	})
	return nil
}

// observeWatermark takes the watermark of a poll, and the time at which the poll was sent.
func (p *pageReceiver) observeWatermark(watermark int64, sent time.Time) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if next := p.steps[p.watermark+paneWidth]; next != nil {
		for step := p.watermark + 2*paneWidth; step <= watermark; step += paneWidth {
			p.getStep(step).unpublishedAt = next.unpublishedAt
		}
	}
	p.watermark = max(p.watermark, watermark)
	p.getStep(p.watermark + paneWidth).unpublishedAt = sent
	p.closeStepsBefore(watermark - maxPageAge)
}

// getStep creates the entry if needed. It requires p.mutex.
func (p *pageReceiver) getStep(step int64) *stepPages {
	if p.steps[step] == nil {
		p.steps[step] = &stepPages{received: map[model.Fingerprint]bool{}}
	}
	return p.steps[step]
}

// closeStepsBefore removes steps. A probe that has not arrived counts with its age. It requires p.mutex.
func (p *pageReceiver) closeStepsBefore(end int64) {
	maps.DeleteFunc(p.steps, func(step int64, pages *stepPages) bool {
		if step < end && !pages.hasProbe {
			p.recordDelays(step, pages)
			p.recorder.record(time.UnixMilli(step), func(m report.Measurements) { m.Counters[report.MissingPages]++ })
		}
		return step < end
	})
}

func (p *pageReceiver) recordDelays(step int64, pages *stepPages) {
	p.recorder.record(time.UnixMilli(step), func(m report.Measurements) {
		m.GetHistogram(report.PublicationToPage).Observe(time.Since(pages.unpublishedAt))
		m.GetHistogram(report.StepToPage).Observe(time.Since(time.UnixMilli(step)))
	})
}

func (p *pageReceiver) ServeHTTP(response http.ResponseWriter, request *http.Request) {
	var alerts []model.Alert
	if err := json.NewDecoder(http.MaxBytesReader(response, request.Body, maxResponseBytes)).Decode(&alerts); err != nil {
		http.Error(response, err.Error(), http.StatusBadRequest)
		return
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for _, alert := range alerts {
		p.receiveAlert(alert)
	}
}

// receiveAlert requires p.mutex.
func (p *pageReceiver) receiveAlert(alert model.Alert) {
	if trueStart, err := time.Parse(time.RFC3339Nano, string(alert.Annotations[trueStartAnnotation])); err == nil {
		alert.StartsAt = trueStart
	}
	step := alert.StartsAt.UnixMilli() / paneWidth * paneWidth
	if next := p.steps[p.watermark+paneWidth]; next != nil && step > p.watermark { // The page precedes the poll that shows its step.
		p.getStep(step).unpublishedAt = next.unpublishedAt
	}
	if pages := p.steps[step]; pages != nil && !pages.received[alert.Fingerprint()] {
		pages.received[alert.Fingerprint()] = true
		pages.hasProbe = pages.hasProbe || alert.Name() == querymix.PageProbeAlert
		p.recordDelays(step, pages)
	}
}
