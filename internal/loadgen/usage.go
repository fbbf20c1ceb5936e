package loadgen

import (
	"bytes"
	"context"
	"fmt"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"time"

	"panedb/internal/loadgen/report"
)

const metricsTimeout = 2 * time.Second

// reading is a report.Reading with what the next one needs.
type reading struct {
	report.Reading
	// These hold each server's own last figure, or -1 before its first reply.
	reportedCPUSeconds, reportedDiskBytes, reportedRuleSeconds []float64
}

func getOwnCPUSeconds() float64 {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // It fails only for invalid arguments.
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano()).Seconds()
}

// takeReading reads every server's /metrics. previous is the zero value on the first call.
func (e *environment) takeReading(ctx context.Context, previous reading) reading {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), metricsTimeout)
	defer cancel()
	count := len(e.client.urls)
	current := reading{report.Reading{
		Time: time.Now(), GeneratorCPUSeconds: getOwnCPUSeconds(),
		CPUSeconds: make([]float64, count), ResidentBytes: make([]float64, count), AnonymousBytes: make([]float64, count),
		DiskBytes: make([]float64, count), RuleSeconds: make([]float64, count),
	}, slices.Repeat([]float64{-1}, count), slices.Repeat([]float64{-1}, count), slices.Repeat([]float64{-1}, count)}
	copy(current.RuleSeconds, previous.RuleSeconds)
	copy(current.reportedRuleSeconds, previous.reportedRuleSeconds)
	copy(current.DiskBytes, previous.DiskBytes)
	copy(current.reportedDiskBytes, previous.reportedDiskBytes)
	copy(current.CPUSeconds, previous.CPUSeconds)
	copy(current.reportedCPUSeconds, previous.reportedCPUSeconds)
	var requests sync.WaitGroup
	for server := range count {
		requests.Go(func() {
			var body bytes.Buffer
			if _, _, err := e.client.sendRequest(ctx, server, http.MethodGet, "/metrics", http.Header{}, nil, &body); err != nil {
				e.recorder.addError("metrics", fmt.Errorf("resource use unknown: %w", err))
				return
			}
			current.parseMetrics(server, body.String())
		})
	}
	requests.Wait()
	e.recorder.addReading(current.Reading)
	return current
}

func (r *reading) parseMetrics(server int, exposition string) {
	ruleSeconds := 0.0
	for line := range strings.Lines(exposition) {
		name, text, _ := strings.Cut(strings.TrimSpace(line), " ")
		value, err := strconv.ParseFloat(text, 64)
		if err != nil {
			continue
		}
		switch family, _, _ := strings.Cut(name, "{"); family {
		case "panedb_rule_cost_seconds_total":
			ruleSeconds += value
		case "process_resident_memory_bytes":
			r.ResidentBytes[server] = value
		case "panedb_process_anonymous_memory_bytes", "process_resident_memory_anon_bytes":
			r.AnonymousBytes[server] = value
		case "process_cpu_seconds_total":
			accumulateCounter(&r.CPUSeconds[server], &r.reportedCPUSeconds[server], value)
		case "panedb_process_disk_written_bytes_total":
			accumulateCounter(&r.DiskBytes[server], &r.reportedDiskBytes[server], value)
		}
	}
	accumulateCounter(&r.RuleSeconds[server], &r.reportedRuleSeconds[server], ruleSeconds)
}

// accumulateCounter adds to total what a server's counter has gained since it was reported last.
func accumulateCounter(total, reported *float64, value float64) {
	if value < *reported { // The process has restarted.
		*total += value
	} else if *reported >= 0 {
		*total += value - *reported
	}
	*reported = value
}
