// Package workload sends writes and queries to the nodes of a cluster, and records
// them for the checker of package history. It knows nothing about faults.
package workload

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"panedb/test/faults/history"
)

const (
	// historySpan is the age of the first sample. It is over the lateness limit, so that
	// even a short run has samples that are too late.
	historySpan = 14 * time.Minute
	// recordedSpan is within the 10 minutes before its loading for which a recording rule has points.
	recordedSpan = 9*time.Minute + 30*time.Second
	// ConvergenceTimeout bounds each wait for a cluster that has no fault.
	ConvergenceTimeout = 3 * time.Minute
	// requestTimeout is how long a client waits for a node that may be paused.
	requestTimeout = 15 * time.Second
)

// Config describes a workload.
type Config struct {
	Seed uint64
	// ShardCount scales the load: there are 120 series, and 24 samples a second, per shard.
	ShardCount int
	// GetURLs returns the client addresses of the current nodes.
	GetURLs func() []string
	// HasRules is set if the cluster has loaded history.RuleFile.
	HasRules bool
	// AdminToken, if set, makes the workload change the cluster's placement mode at random times.
	AdminToken string
	// RecordPath is the file that receives the record.
	RecordPath string
	// Log receives notes and violations as they occur.
	Log io.Writer
}

// Workload is a running set of writers and readers.
type Workload struct {
	// Recorder also takes the notes and failures of a fault injector.
	Recorder *history.Recorder

	config Config
	layout history.Layout
	client *http.Client
	// watermark is that of a recent answer.
	watermark atomic.Int64
}

// Run loads history, and keeps writing and querying while injectFaults runs. That function returns
// with all faults healed. Run then requires that every write completes, and that every node
// returns every acknowledged sample.
func Run(ctx context.Context, config Config, injectFaults func(*history.Recorder)) (history.Report, error) {
	now := time.Now()
	w := &Workload{
		config: config,
		layout: history.Layout{
			Run:        fmt.Sprintf("faults-%d-%d", config.Seed, now.Unix()),
			Origin:     alignToPane(now.Add(-historySpan).UnixMilli()),
			ShardCount: config.ShardCount,
		},
		client: &http.Client{Timeout: requestTimeout, Transport: &http.Transport{MaxIdleConnsPerHost: 64}},
	}
	if config.HasRules {
		w.layout.RecordedSince = now.Add(-recordedSpan).UnixMilli()
	}
	defer w.client.CloseIdleConnections()
	var err error
	if w.Recorder, err = history.NewRecorder(config.RecordPath, w.layout, config.Log); err != nil {
		return history.Report{}, err
	}
	w.runPhases(ctx, injectFaults)
	report, err := w.Recorder.Close()
	return report, errors.Join(err, ctx.Err())
}

func (w *Workload) runPhases(ctx context.Context, injectFaults func(*history.Recorder)) {
	requests, abortRequests := context.WithCancel(ctx)
	defer abortRequests()
	load, stopLoad := context.WithCancel(ctx)
	defer stopLoad()

	var clients sync.WaitGroup
	historyLoaded := make(chan struct{})
	clients.Go(func() { w.runWriters(load, requests, historyLoaded) })
	if w.config.AdminToken != "" {
		clients.Go(func() { w.flipPlacement(load) })
	}
	for index := range readerCount {
		clients.Go(func() { w.runReader(load, index) })
	}
	select {
	case <-historyLoaded:
		w.waitFreshWatermark(ctx)
		w.Recorder.RecordNote("history is loaded")
		injectFaults(w.Recorder)
		w.Recorder.RecordNote("the faults have ended")
		w.waitFreshWatermark(ctx)
	case <-time.After(ConvergenceTimeout):
		w.Recorder.RecordFailure("history was not accepted within %s", ConvergenceTimeout)
	case <-ctx.Done():
	}

	stopLoad()
	timer := time.AfterFunc(ConvergenceTimeout, abortRequests)
	clients.Wait()
	if !timer.Stop() {
		w.Recorder.RecordFailure("writes were still refused %s after the faults", ConvergenceTimeout)
	}
	w.readEverything(ctx)
}

func (w *Workload) pickURL(random *rand.Rand) string {
	urls := w.config.GetURLs()
	return urls[random.IntN(len(urls))]
}

// post returns the status, header and body of a response, or status 0 and the error's text.
func (w *Workload) post(ctx context.Context, address, contentType string, body io.Reader) (int, http.Header, string) {
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, address, body)
	if err != nil {
		return 0, nil, err.Error()
	}
	request.Header.Set("Content-Type", contentType)
	response, err := w.client.Do(request)
	if err != nil {
		return 0, nil, err.Error()
	}
	defer response.Body.Close()
	content, err := io.ReadAll(response.Body)
	if err != nil {
		return 0, nil, err.Error()
	}
	return response.StatusCode, response.Header, string(content)
}

func alignToPane(time int64) int64 { return time - time%history.WitnessWidth }

// Sleep waits for duration, and reports whether ctx is still active.
func Sleep(ctx context.Context, duration time.Duration) bool {
	select {
	case <-ctx.Done():
	case <-time.After(duration):
	}
	return ctx.Err() == nil
}
