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

// serverReading is the state of one server process. A server that gave no reply uses no memory.
type serverReading struct {
	// cpuSeconds accumulates across restarts, from the first reply. reportedCPUSeconds is the
	// server's own last figure, or negative before the first reply.
	cpuSeconds, reportedCPUSeconds float64
	residentBytes, anonymousBytes  float64
}

// reading is the cumulative resource use at one time.
type reading struct {
	time          time.Time
	ownCPUSeconds float64
	servers       []serverReading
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
	current := reading{time.Now(), getOwnCPUSeconds(), slices.Clone(previous.servers)}
	if current.servers == nil {
		current.servers = slices.Repeat([]serverReading{{reportedCPUSeconds: -1}}, len(e.client.urls))
	}
	var requests sync.WaitGroup
	for index := range current.servers {
		requests.Go(func() {
			var body bytes.Buffer
			if _, _, err := e.client.sendRequest(ctx, index, http.MethodGet, "/metrics", http.Header{}, nil, &body); err != nil {
				e.recorder.addError("metrics", fmt.Errorf("resource use unknown: %w", err))
				body.Reset()
			}
			current.servers[index].update(body.String())
		})
	}
	requests.Wait()
	return current
}

func (s *serverReading) update(exposition string) {
	s.residentBytes, s.anonymousBytes = 0, 0
	for line := range strings.Lines(exposition) {
		name, text, _ := strings.Cut(strings.TrimSpace(line), " ")
		value, err := strconv.ParseFloat(text, 64)
		if err != nil {
			continue
		}
		switch name {
		case "process_resident_memory_bytes":
			s.residentBytes = value
		case "panedb_process_anonymous_memory_bytes", "process_resident_memory_anon_bytes":
			s.anonymousBytes = value
		case "process_cpu_seconds_total":
			if value < s.reportedCPUSeconds { // The process has restarted.
				s.reportedCPUSeconds = 0
			}
			if s.reportedCPUSeconds >= 0 {
				s.cpuSeconds += value - s.reportedCPUSeconds
			}
			s.reportedCPUSeconds = value
		}
	}
}

// extendUsage makes usage cover first to last, keeping the memory peaks that it has.
func extendUsage(usage *report.Usage, urls []string, first, last reading) {
	usage.Seconds = max(last.time.Sub(first.time).Seconds(), 1e-9)
	usage.GeneratorCores = (last.ownCPUSeconds - first.ownCPUSeconds) / usage.Seconds
	if usage.Servers == nil {
		usage.Servers = make([]report.Server, len(urls))
	}
	for i, server := range last.servers {
		usage.Servers[i] = report.Server{
			URL: urls[i], Cores: (server.cpuSeconds - first.servers[i].cpuSeconds) / usage.Seconds,
			ResidentBytes:  max(usage.Servers[i].ResidentBytes, server.residentBytes),
			AnonymousBytes: max(usage.Servers[i].AnonymousBytes, server.anonymousBytes),
		}
	}
}
