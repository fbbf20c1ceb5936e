// Package workload sends writes and queries to the nodes of a cluster, and records
// them for the checker of package history. It knows nothing about faults.
package workload

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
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
	// OmitsWitnesses sends no witnessed sample. The watermark then depends on the fleet alone.
	OmitsWitnesses bool
	// Senders names the senders of the fleet. Empty means all.
	Senders []string
	// FleetScale gives each sender that many times 6 hosts. 0 means 1.
	FleetScale int
	// HasBursts adds concurrent writes to one node and few partitions, which the node combines.
	HasBursts bool
	// HasMarker adds the tenant's marker, and reads the routes that could show another's.
	HasMarker bool
	// GetURLs returns the client addresses of the current nodes.
	GetURLs func() []string
	// HasRules is set if the cluster has loaded the file of history.FormatRuleFile.
	HasRules bool
	// ReceiverAddress, if set, is where the workload listens as the cluster's Alertmanager.
	ReceiverAddress string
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

	config       Config
	layout       history.Layout
	client       *http.Client
	stopReceiver func() error
	// watermark is that of a recent answer.
	watermark atomic.Int64

	fleet          history.Fleet
	fleetStartTime time.Time
	outages        outageDetector
	// longBackoffCount is the number of workers in a backoff of at least longBackoff.
	longBackoffCount atomic.Int64
	// isDraining ends the lag of the Delayed sender.
	isDraining atomic.Bool
	// firstSlot is the first that the witnessed series have a schedule for.
	firstSlot int
	// fleetReadThrough is the end of the final read of the fleet, or 0.
	fleetReadThrough int64
}

// Run is Open, Drive and Close.
func Run(ctx context.Context, config Config, injectFaults func(*Workload)) (history.Report, error) {
	w, err := Open(config)
	if err != nil {
		return history.Report{}, err
	}
	w.Drive(ctx, injectFaults)
	report, err := w.Close()
	return report, errors.Join(err, ctx.Err())
}

// Open creates the record and starts the receiver of the tenant history.Anonymous.
func Open(config Config) (*Workload, error) {
	now := time.Now()
	return openWithLayout(config, history.Layout{
		Run:        fmt.Sprintf("faults-%d-%d", config.Seed, now.Unix()),
		Origin:     alignToPane(now.Add(-historySpan).UnixMilli()),
		ShardCount: config.ShardCount,
	})
}

func openWithLayout(config Config, layout history.Layout) (*Workload, error) {
	w := &Workload{config: config, layout: layout, client: &http.Client{Timeout: requestTimeout, Transport: &http.Transport{MaxIdleConnsPerHost: 64}}}
	if config.HasRules {
		w.layout.RecordedSince = time.Now().Add(-recordedSpan).UnixMilli()
	}
	senders, err := history.ParseSenders(config.Senders)
	if err != nil {
		return nil, err
	}
	w.fleet = history.Fleet{Run: w.layout.Run, Senders: senders, Scale: max(config.FleetScale, 1), HasReceiver: config.ReceiverAddress != "", Tenant: layout.Tenant}
	if w.Recorder, err = history.NewRecorder(config.RecordPath, w.layout, config.Log); err != nil {
		return nil, err
	}
	if w.stopReceiver, err = w.startReceiver(); err != nil {
		_, closeError := w.Recorder.Close()
		return nil, errors.Join(err, closeError)
	}
	return w, nil
}

// Close completes the record, and returns the checker's report.
func (w *Workload) Close() (history.Report, error) {
	defer w.client.CloseIdleConnections()
	receiverError := w.stopReceiver()
	report, err := w.Recorder.Close()
	return report, errors.Join(receiverError, err)
}

// startReceiver returns a function that stops the receiver, and waits for its requests.
func (w *Workload) startReceiver() (stop func() error, err error) {
	server := &http.Server{Handler: http.HandlerFunc(w.receiveAlerts), ReadTimeout: requestTimeout, IdleTimeout: time.Hour}
	if w.config.ReceiverAddress != "" {
		listener, err := net.Listen("tcp", w.config.ReceiverAddress)
		if err != nil {
			return nil, err
		}
		go func() { _ = server.Serve(listener) }() // A failure shows as missed notifications.
	}
	return func() error { return server.Shutdown(context.Background()) }, nil
}

// Drive loads history, and keeps writing and querying while injectFaults runs. That function returns
// with all faults healed. Drive then requires that every write completes, and that every node
// returns every acknowledged sample.
func (w *Workload) Drive(ctx context.Context, injectFaults func(*Workload)) {
	var clients, senders sync.WaitGroup
	defer senders.Wait()
	ctx, stopSenders := context.WithCancel(ctx)
	defer stopSenders()
	requests, abortRequests := context.WithCancel(ctx)
	defer abortRequests()
	load, stopLoad := context.WithCancel(ctx)
	defer stopLoad()

	historyLoaded := make(chan struct{})
	if w.config.OmitsWitnesses {
		close(historyLoaded)
	} else {
		clients.Go(func() { w.runWriters(load, requests, historyLoaded) })
		for index := range dashboards {
			clients.Go(func() { w.runDashboard(load, index) })
		}
		for index := range periodicReaderCount {
			clients.Go(func() { w.runPeriodicReader(load, index) })
		}
	}
	if w.config.AdminToken != "" {
		clients.Go(func() { w.flipPlacement(load) })
	}
	for index := range readerCount {
		clients.Go(func() { w.runReader(load, index) })
	}
	select {
	case <-historyLoaded:
		w.startFleet(ctx, &senders)
		w.waitFreshWatermark(ctx)
		if w.config.HasBursts {
			clients.Go(func() { w.runBursts(load, requests) })
		}
		if w.config.HasMarker {
			clients.Go(func() { w.runListings(load) })
		}
		w.Recorder.RecordNote("history is loaded")
		injectFaults(w)
		w.Recorder.RecordNote("the faults have ended")
		w.isDraining.Store(true)
		w.waitFreshWatermark(ctx)
		w.finishFleet(ctx)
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
	if !w.config.OmitsWitnesses && w.readEverything(ctx, w.config.GetURLs(), time.Now().UnixMilli(), 0) && w.config.HasBursts {
		w.Recorder.Record(history.Event{EndsWrites: true})
	}
}

// waitUntil reports whether isDone returned true within ConvergenceTimeout.
func waitUntil(ctx context.Context, isDone func() bool) bool {
	for deadline := time.Now().Add(ConvergenceTimeout); !isDone(); {
		if time.Now().After(deadline) || !Sleep(ctx, retryDelay) {
			return false
		}
	}
	return true
}

// requireCondition is waitUntil, and records failure at its timeout.
func (w *Workload) requireCondition(ctx context.Context, failure string, isDone func() bool) bool {
	isMet := waitUntil(ctx, isDone)
	if !isMet && ctx.Err() == nil {
		w.Recorder.RecordFailure("%s after %s with no fault", failure, ConvergenceTimeout)
	}
	return isMet
}

func (w *Workload) pickURL(random *rand.Rand) string {
	urls := w.config.GetURLs()
	return urls[random.IntN(len(urls))]
}

// post returns the status, header and body of a response, or status 0 and the error's text.
func (w *Workload) post(ctx context.Context, address, contentType string, body io.Reader) (int, http.Header, string) {
	return w.sendRequest(ctx, http.MethodPost, address, contentType, body)
}

// sendRequest is post with any method.
func (w *Workload) sendRequest(ctx context.Context, method, address, contentType string, body io.Reader) (int, http.Header, string) {
	request, err := http.NewRequestWithContext(ctx, method, address, body)
	if err != nil {
		return 0, nil, err.Error()
	}
	request.Header.Set("Content-Type", contentType)
	if name := w.layout.Tenant.GetName(); name != "" {
		request.Header.Set("X-Scope-OrgID", name)
	}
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
