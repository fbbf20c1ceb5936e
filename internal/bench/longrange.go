package bench

import (
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"net/http"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"panedb/internal/loadgen"
	"panedb/internal/loadgen/fleet"
	"panedb/internal/loadgen/report"
)

// LongRange is the workload of single requests over weeks of history with daily churn.
const LongRange = "long-range"

const (
	// One write request holds scrapesPerRound scrapes of targetsPerRequest targets. A round begins
	// when the previous one is acknowledged, so no sample is later than a round.
	scrapesPerRound   = 30
	targetsPerRequest = 8
	// requestIdleInterval ends the CPU time of a request, which includes the work that it leaves behind.
	requestIdleInterval = 20 * time.Millisecond

	firstLoad    = "first load"
	repeatedLoad = "repeat"
	restartLoad  = "after a restart"
)

// LongRangeSettings are the settings of LongRange, which reads only Seed, Cores and MemoryGib of the others.
type LongRangeSettings struct {
	ActiveSeries int    `default:"30000" json:",omitempty" help:"Active series of --workload long-range, rounded down to a multiple of 300."`
	Days         int    `default:"30" json:",omitempty" help:"Days of history of --workload long-range."`
	Requests     string `placeholder:"REGEXP" json:",omitempty" help:"Send only the requests of --workload long-range whose names match."`
}

// applyLongRange validates the settings of LongRange, or clears them for another workload.
func (c *Config) applyLongRange() error {
	if c.Workload != LongRange {
		c.LongRangeSettings = LongRangeSettings{}
		return nil
	}
	c.RecordingRules = false
	if c.ActiveSeries < fleet.LongRangeSeriesPerHost || c.Days < 2 {
		return fmt.Errorf("--active-series %d must be at least %d, and --days %d at least 2", c.ActiveSeries, fleet.LongRangeSeriesPerHost, c.Days)
	}
	if _, err := regexp.Compile(c.Requests); err != nil {
		return fmt.Errorf("--requests: %w", err)
	}
	return nil
}

func (i *instance) listLongRangeFlags() []string {
	retention := fmt.Sprintf("=%dd", i.config.Days+2)
	switch {
	case i.config.Workload != LongRange:
		return nil
	case i.server.name == Panedb:
		return []string{"--retention" + retention, fmt.Sprintf("--max-lateness=%dm", scrapesPerRound)}
	case strings.HasPrefix(i.server.name, Prometheus):
		return []string{"--storage.tsdb.retention.time" + retention}
	}
	return []string{"-retentionPeriod" + retention}
}

// longRangeMeasurement takes one instance through the stages of LongRange.
type longRangeMeasurement struct {
	*measurement
	longRangeData
	requests    []timedRequest
	sampleCount atomic.Int64
	// checkedDigests holds, by request name, the digest of the last answer that was checked.
	checkedDigests map[string][sha256.Size]byte
}

func (m *measurement) measureLongRange(ctx context.Context) error {
	f, err := fleet.New(fleet.Config{Seed: m.config.Seed, Hosts: m.config.ActiveSeries / fleet.LongRangeSeriesPerHost, IsLongRange: true})
	if err != nil {
		return err
	}
	// The samples continue for tail after the requests' end, so that every server considers it complete.
	const tail = 5 * time.Minute
	history, end := time.Duration(m.config.Days)*day, time.Now().Add(-2*tail).Truncate(time.Hour)
	l := &longRangeMeasurement{
		measurement: m, checkedDigests: map[string][sha256.Size]byte{},
		longRangeData: longRangeData{f, end.Add(2*tail-history).UnixMilli() / f.Interval, end.Add(tail).UnixMilli() / f.Interval, end},
	}
	selection := regexp.MustCompile(m.config.Requests) // applyLongRange has compiled it.
	l.requests = slices.DeleteFunc(listLongRangeRequests(f, history), func(r timedRequest) bool { return !selection.MatchString(r.name) })
	m.result.Report = report.New(report.Workload{Name: LongRange, Seed: f.Seed, Hosts: f.Hosts, Series: f.SeriesCount(), History: history.String()})
	if err := l.measureHistory(ctx); err != nil {
		return err
	}
	l.measureLoads(ctx, firstLoad, repeatedLoad)
	if err := l.measureCleanRestart(ctx); err != nil {
		return err
	}
	l.measureLoads(ctx, restartLoad)
	return nil
}

func (l *longRangeMeasurement) measureHistory(ctx context.Context) error {
	before := l.readUsage()
	if err := l.writeHistory(ctx); err != nil {
		return fmt.Errorf("load the history: %w", err)
	}
	l.addRow(Row{Name: "History load, s", Value: time.Since(before.time).Seconds()}, nil)
	err := l.waitForHistory(ctx)
	l.waitUntilIdle(ctx, 30*time.Minute)
	after := l.readUsage()
	l.addRow(Row{Name: "Samples per CPU-second, history", Value: divide(float64(l.sampleCount.Load()), after.cpuSeconds-before.cpuSeconds), HigherIsBetter: true}, nil)
	l.addRow(Row{Name: "Anonymous memory after the history, GiB", Value: after.anonymousBytes / gibibyte}, nil)
	return err
}

func (l *longRangeMeasurement) writeHistory(ctx context.Context) error {
	ctx, fail := context.WithCancelCause(ctx)
	watched := make(chan struct{})
	go func() { fail(l.watchServer(ctx, &peakMemory{})); close(watched) }()
	defer func() { fail(nil); <-watched }()
	encoder, writeBody := fleet.NewEncoder(l.fleet, 0), loadgen.NewWriter(l.getURL())
	for first := l.firstScrape; first <= l.lastScrape; first += scrapesPerRound {
		var round errgroup.Group
		round.SetLimit(creationConcurrency)
		for targets := range slices.Chunk(l.fleet.Targets, targetsPerRequest) {
			round.Go(func() error {
				segments := make([]fleet.Segment, len(targets))
				for index := range targets {
					segments[index] = fleet.Segment{Target: &targets[index], Number: first, ScrapeCount: int(min(scrapesPerRound, l.lastScrape-first+1))}
				}
				_, body, sampleCount := encoder.EncodeRequest(nil, segments)
				l.sampleCount.Add(int64(sampleCount))
				return writeBody(ctx, body)
			})
		}
		if err := round.Wait(); err != nil {
			return errors.Join(context.Cause(ctx), err)
		}
	}
	return nil
}

// waitForHistory returns once a query shows the samples at l.end.
func (l *longRangeMeasurement) waitForHistory(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, startTimeout)
	defer cancel()
	for {
		_, err := l.fetchAnswer(ctx, timedRequest{text: `count(node_memory_MemFree_bytes)`, step: time.Minute})
		if err == nil {
			return nil
		}
		select {
		case <-l.main.exited:
			return l.describeExit()
		case <-ctx.Done():
			return fmt.Errorf("wait for the samples at %s: %w", l.end, err)
		case <-time.After(requestIdleInterval):
		}
	}
}

// fetchAnswer returns the body of the reply, and an error unless it has data.
func (l *longRangeMeasurement) fetchAnswer(ctx context.Context, request timedRequest) ([]byte, error) {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	if strings.HasPrefix(l.server.name, VictoriaMetrics) {
		request.text = rewriteForVictoriaMetrics(request.text)
	}
	var body bytes.Buffer
	if err := l.sendRequest(ctx, http.MethodGet, request.buildPath(l.getRequestEnd(request)), nil, nil, &body); err != nil {
		return nil, err
	}
	prefix := replyPrefix{body.Bytes()[:min(body.Len(), replyPrefixBytes)]}
	return body.Bytes(), prefix.checkNotEmpty()
}

func formatRequestRow(request, load, unit string) string { return request + ", " + load + ", " + unit }

// measureLoads sends each request once for each of loads.
func (l *longRangeMeasurement) measureLoads(ctx context.Context, loads ...string) {
	for _, request := range l.requests {
		for _, load := range loads {
			before := l.readUsage()
			body, err := l.fetchAnswer(ctx, request)
			elapsed := time.Since(before.time)
			l.waitForIdleInterval(ctx, min(idleInterval, requestIdleInterval), 30*time.Second)
			cpuSeconds := l.readUsage().cpuSeconds - before.cpuSeconds
			if body != nil && !strings.HasPrefix(l.server.name, VictoriaMetrics) { // MetricsQL gives other values.
				err = errors.Join(err, l.recordCheck(ctx, request, body))
			}
			l.addRow(Row{Name: formatRequestRow(request.name, load, "ms"), Value: elapsed.Seconds() * 1000}, err)
			l.addRow(Row{Name: formatRequestRow(request.name, load, "CPU-ms"), Value: cpuSeconds * 1000}, err)
		}
	}
}

// recordCheck returns an error if body is a wrong answer.
func (l *longRangeMeasurement) recordCheck(ctx context.Context, request timedRequest, body []byte) error {
	var reply struct{ Data json.RawMessage }
	_ = json.Unmarshal(body, &reply) // checkAnswer reports a malformed body.
	digest, r := sha256.Sum256(reply.Data), l.result.Report
	if l.checkedDigests[request.name] == digest {
		r.Checks[checkedAnswers]++
		return nil
	}
	result, err := l.checkAnswer(ctx, request, body)
	if err != nil {
		r.Checks[skippedAnswers]++
		r.Errors = append(r.Errors, fmt.Sprintf("%s was not checked: %v", request.name, err))
		return nil
	}
	r.Checks[checkedAnswers]++
	r.Checks[checkedPoints] += result.StrictPoints
	if result.Mismatch != "" {
		r.Checks[report.WrongAnswers]++
		return fmt.Errorf("WRONG ANSWER: %s", result.Mismatch)
	}
	l.checkedDigests[request.name] = digest
	return nil
}

func (l *longRangeMeasurement) measureCleanRestart(ctx context.Context) error {
	start := time.Now()
	l.main.stop(stopTimeout)
	if !l.main.command.ProcessState.Success() {
		return l.describeExit()
	}
	l.addRow(Row{Name: "Clean stop, s", Value: time.Since(start).Seconds()}, nil)
	const rusageBlockBytes = 512
	writtenBytes := l.main.command.ProcessState.SysUsage().(*syscall.Rusage).Oublock * rusageBlockBytes
	sampleCount := float64(l.sampleCount.Load())
	byteCount, fileCount, err := measureDirectory(filepath.Join(l.directory, "data"))
	l.addRow(Row{Name: "Disk bytes per sample after a clean stop", Value: byteCount / sampleCount}, err)
	l.addRow(Row{Name: "Files after a clean stop", Value: fileCount}, err)
	l.addRow(Row{Name: "Bytes written per sample", Value: float64(writtenBytes) / sampleCount}, nil)

	start = time.Now()
	if err := l.start(ctx); err != nil {
		return err
	}
	l.addRow(Row{Name: "Start to ready, s", Value: time.Since(start).Seconds()}, nil)
	err = l.waitForHistory(ctx)
	l.addRow(Row{Name: "Start to the first answer, s", Value: time.Since(start).Seconds()}, err)
	l.waitUntilIdle(ctx, time.Minute)
	started := l.readUsage()
	l.addRow(Row{Name: "Start, CPU-seconds", Value: started.cpuSeconds}, nil)
	l.addRow(Row{Name: "Start, MB read without mapped files", Value: started.readBytes / 1e6}, nil)
	return err
}

func measureDirectory(directory string) (byteCount, fileCount float64, err error) {
	err = filepath.Walk(directory, func(_ string, info fs.FileInfo, err error) error {
		if err == nil && info.Mode().IsRegular() {
			byteCount, fileCount = byteCount+float64(info.Size()), fileCount+1
		}
		return err
	})
	return byteCount, fileCount, err
}
