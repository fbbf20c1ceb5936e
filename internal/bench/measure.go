package bench

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"time"

	"panedb/internal/loadgen"
	"panedb/internal/loadgen/report"
)

const (
	memoryInterval = 250 * time.Millisecond
	gibibyte       = 1 << 30
)

// measurement takes one instance through the stages and collects its result.
type measurement struct {
	*instance
	result Result
	// lastSampleTime is when the live writes ended.
	lastSampleTime time.Time
}

func measureServer(ctx context.Context, config *Config, s server) (_ Result, err error) {
	i, err := newInstance(config, s)
	if err != nil {
		return Result{}, err
	}
	defer func() { err = errors.Join(err, i.close()) }()
	m := &measurement{instance: i, result: Result{Name: s.name, Time: time.Now(), Settings: config.Settings, RecordingRules: s.setRules != nil}}
	stages := []func(context.Context) error{i.start, m.measureWorkload, m.measureRequests, m.measureRestart, m.measureDisk, m.measureCreation}
	if config.Workload == LongRange {
		stages = append(stages[:1], m.measureLongRange)
	}
	for _, stage := range stages {
		if err := errors.Join(stage(ctx), ctx.Err()); err != nil {
			return Result{}, err
		}
	}
	m.result.Commands = i.commands
	return m.result, nil
}

// addRow records row, as a failure if err is not nil.
func (m *measurement) addRow(row Row, err error) {
	if err != nil {
		row.Value, row.Failure = 0, err.Error()
	}
	m.result.Rows = append(m.result.Rows, row)
	fmt.Fprintln(m.config.Progress, time.Now().Format(time.TimeOnly), m.server.name, row.Name+":", formatValue(row), row.Failure)
}

// measureWorkload runs the load generator. Recording rules run only while queries do.
func (m *measurement) measureWorkload(ctx context.Context) error {
	config := m.config.buildLoadConfig()
	if err := m.writeRuleFile(config.Workload); err != nil {
		return err
	}
	ctx, fail := context.WithCancelCause(ctx)
	defer fail(nil)
	var watcher sync.WaitGroup
	var peak peakMemory
	watcher.Go(func() { fail(m.watchServer(ctx, &peak)) })

	starts := map[string]usage{}
	config.Targets, config.UseRecordings = []string{m.getURL()}, m.result.RecordingRules && !m.config.hasOwnRules()
	if m.server.name != Panedb {
		config.CheckCores = 0 // Recorded series and MetricsQL give other values than the checker's.
	}
	config.Logger = slog.New(slog.NewTextHandler(m.config.Progress, nil))
	var live liveIngest
	config.OnProgress = func(interval report.Span) {
		if interval.Name == loadgen.PhaseWritesOnly {
			live.addInterval(m.readUsage(), interval.Counters[report.Samples])
		}
		fmt.Fprintln(m.config.Progress, interval.End.Format(time.TimeOnly), m.server.name, interval.FormatLine())
	}
	config.OnPhase = func(name string) {
		if starts[name] = m.readUsage(); name == loadgen.PhaseWritesOnly {
			live = liveIngest{settledAt: starts[name].time.Add(m.config.Settle), previous: starts[name]}
		}
		peak.setEnabled(name == loadgen.PhaseWarmup || name == loadgen.PhaseMeasured)
		if m.result.RecordingRules && (name == loadgen.PhaseWarmup || name == loadgen.PhaseDrain) {
			if err := m.server.setRules(m.instance, name == loadgen.PhaseWarmup); err != nil {
				fail(err)
			}
		}
	}
	result, err := loadgen.Run(ctx, config)
	err = errors.Join(err, context.Cause(ctx))
	fail(nil)
	watcher.Wait()
	if err == nil {
		m.result.Report, m.lastSampleTime = result, starts[loadgen.PhaseDrain].time
		m.addWorkloadRows(starts, peak.usage, live)
	}
	return err
}

func (m *measurement) writeRuleFile(workload loadgen.Workload) error {
	_, mix, err := workload.Build(time.Now())
	if err != nil {
		return err
	}
	files, err := mix.MarshalFiles()
	if err != nil {
		return err
	}
	content := files["recording.yaml"]
	if m.config.hasOwnRules() {
		content = files["alerts.yaml"]
	}
	return os.WriteFile(filepath.Join(m.directory, ruleFile), content, 0o644)
}

// liveIngest sums the progress intervals that start at or after settledAt.
type liveIngest struct {
	settledAt               time.Time
	previous                usage
	sampleCount, cpuSeconds float64
}

// addInterval takes the usage at the end of the interval.
func (l *liveIngest) addInterval(current usage, sampleCount int64) {
	if !l.previous.time.Before(l.settledAt) {
		l.sampleCount += float64(sampleCount)
		l.cpuSeconds += current.cpuSeconds - l.previous.cpuSeconds
	}
	l.previous = current
}

// peakMemory keeps the highest memory figures that it observes while enabled.
type peakMemory struct {
	mutex   sync.Mutex
	enabled bool
	usage   usage
}

func (p *peakMemory) setEnabled(enabled bool) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.enabled = enabled
}

func (p *peakMemory) observe(current usage) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.enabled {
		p.usage.residentBytes = max(p.usage.residentBytes, current.residentBytes)
		p.usage.anonymousBytes = max(p.usage.anonymousBytes, current.anonymousBytes)
	}
}

// watchServer samples memory until ctx ends. It returns an error if the server ends first.
func (m *measurement) watchServer(ctx context.Context, peak *peakMemory) error {
	for {
		select {
		case <-ctx.Done():
			return nil
		case <-m.main.exited:
			return m.describeExit()
		case <-time.After(memoryInterval):
			peak.observe(m.readUsage())
		}
	}
}

// addWorkloadRows takes the usage at the start of each phase.
func (m *measurement) addWorkloadRows(starts map[string]usage, peak usage, live liveIngest) {
	r := m.result.Report
	var all, repeated report.Histogram
	for name, histogram := range r.Measured.Latencies {
		if strings.HasPrefix(name, "query.") {
			all.Merge(histogram)
			if strings.HasSuffix(name, ".repeated") {
				repeated.Merge(histogram)
			}
		}
	}
	historySeconds := starts[loadgen.PhaseWritesOnly].cpuSeconds - starts[loadgen.PhaseLoad].cpuSeconds
	for _, row := range []Row{
		{Name: "Cores at full query load", Value: starts[loadgen.PhaseDrain].getCoresSince(starts[loadgen.PhaseMeasured])},
		{Name: "Queries missed, %", Value: 100 * divide(float64(r.Measured.Counters[report.MissedQueries]), float64(all.Count))},
		{Name: "Query p50, ms", Value: all.Quantile(0.5)},
		{Name: "Query p99, ms", Value: all.Quantile(0.99)},
		{Name: "Repeated query p99, ms", Value: repeated.Quantile(0.99)},
		{Name: "Write acknowledgement p99, ms", Value: r.Measured.Latencies[report.WriteLatency].Quantile(0.99)},
		{Name: "Write requests refused", Value: m.sumCounter(report.RefusedRequests)},
		{Name: "Peak resident memory under queries, GiB", Value: peak.residentBytes / gibibyte},
		{Name: "Peak anonymous memory under queries, GiB", Value: peak.anonymousBytes / gibibyte},
		{Name: "Samples per CPU-second, history", Value: divide(float64(r.Load.Counters[report.Samples]), historySeconds), HigherIsBetter: true},
		{Name: "Samples per CPU-second, live", Value: divide(live.sampleCount, live.cpuSeconds), HigherIsBetter: true},
		{Name: "History load, s", Value: r.Load.Seconds},
	} {
		m.addRow(row, nil)
	}
}

// sumCounter returns the total of a counter over all phases.
func (m *measurement) sumCounter(name string) (total float64) {
	r := m.result.Report
	for _, span := range []report.Span{r.Load, r.WritesOnly, r.Warmup, r.Measured} {
		total += float64(span.Counters[name])
	}
	return total
}

// divide returns 0 for a denominator of 0, since JSON has no infinity.
func divide(numerator, denominator float64) float64 {
	if denominator == 0 {
		return 0
	}
	return numerator / denominator
}

func (m *measurement) measureRestart(ctx context.Context) error {
	start := time.Now()
	m.main.stop(stopTimeout)
	if err := m.start(ctx); err != nil {
		return err
	}
	m.addRow(Row{Name: "Restart, SIGTERM to ready, s", Value: time.Since(start).Seconds()}, nil)
	return nil
}

func (m *measurement) measureDisk(ctx context.Context) error {
	m.waitUntilIdle(ctx, time.Minute)
	disk, err := m.server.measureDisk(ctx, m.instance, max(m.sumCounter(report.Samples), 1))
	m.addRow(Row{Name: "Disk bytes per sample, compacted", Value: disk.samples}, err)
	m.addRow(Row{Name: "Disk bytes per sample, with the index", Value: disk.samples + disk.index}, err)
	return nil
}
