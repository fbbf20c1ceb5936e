package ingest

import (
	"log/slog"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"golang.org/x/time/rate"

	"panedb/internal/errid"
	"panedb/internal/ingest/batch"
)

// protocol is the value of the protocol label.
type protocol string

const (
	protocolRemoteWrite1 protocol = "remote_write_1"
	protocolRemoteWrite2 protocol = "remote_write_2"
	protocolOTLP         protocol = "otlp"
	protocolText         protocol = "text"
	protocolJSON         protocol = "json"
)

// logInterval is the shortest time between two log records of one kind.
const logInterval = 30 * time.Second

// telemetry holds the metrics and the rate-limited log of the write path.
type telemetry struct {
	logger                              *slog.Logger
	failureLog, refusalLog, exemplarLog rate.Sometimes

	duration       *prometheus.HistogramVec
	failures       *prometheus.CounterVec
	refusedSamples *prometheus.CounterVec
	savedSamples   prometheus.Counter
	deduplicated   prometheus.Counter
	retries        prometheus.Counter

	droppedExemplars, droppedStartTimestamps prometheus.Counter
}

func newTelemetry(logger *slog.Logger, registerer prometheus.Registerer, inFlightBytes *atomic.Int64) *telemetry {
	factory := promauto.With(registerer)
	factory.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "panedb_ingest_in_flight_bytes", Help: "Memory reserved by the writes in progress.",
	}, func() float64 { return float64(inFlightBytes.Load()) })
	t := &telemetry{
		logger:      logger,
		failureLog:  rate.Sometimes{Interval: logInterval},
		refusalLog:  rate.Sometimes{Interval: logInterval},
		exemplarLog: rate.Sometimes{Interval: time.Hour},
		duration: factory.NewHistogramVec(prometheus.HistogramOpts{
			Name: "panedb_ingest_request_duration_seconds", Help: "Time from the start of a write request to its reply.",
			Buckets: prometheus.DefBuckets,
		}, []string{"protocol"}),
		failures: factory.NewCounterVec(prometheus.CounterOpts{
			Name: "panedb_ingest_failed_requests_total", Help: "Write requests that failed as a whole, by error ID.",
		}, []string{"id"}),
		refusedSamples: factory.NewCounterVec(prometheus.CounterOpts{
			Name: "panedb_ingest_refused_samples_total", Help: "Samples that were refused for good, by error ID.",
		}, []string{"id"}),
		savedSamples: factory.NewCounter(prometheus.CounterOpts{
			Name: "panedb_ingest_samples_total", Help: "Samples that this node received and confirmed as saved, duplicates included.",
		}),
		deduplicated: factory.NewCounter(prometheus.CounterOpts{
			Name: "panedb_ingest_deduplicated_samples_total", Help: "Samples of standby senders that this node received and did not save.",
		}),
		droppedExemplars: factory.NewCounter(prometheus.CounterOpts{
			Name: "panedb_ingest_dropped_exemplars_total", Help: "Exemplars that this node received. None is stored.",
		}),
		droppedStartTimestamps: factory.NewCounter(prometheus.CounterOpts{
			Name: "panedb_ingest_dropped_start_timestamps_total", Help: "Start timestamps that this node received. None is stored.",
		}),
		retries: factory.NewCounter(prometheus.CounterOpts{
			Name: "panedb_ingest_failed_attempts_total", Help: "Failed attempts to deliver samples to the leader of a partition.",
		}),
	}
	for reason := range batch.ReasonCount {
		t.refusedSamples.WithLabelValues(string(reason.ID()))
	}
	return t
}

func (t *telemetry) recordRequest(protocol protocol, outcome *writeOutcome, start time.Time, client string) {
	t.duration.WithLabelValues(string(protocol)).Observe(time.Since(start).Seconds())
	t.savedSamples.Add(float64(outcome.savedFloats + outcome.savedHistograms - outcome.deduplicatedCount))
	t.deduplicated.Add(float64(outcome.deduplicatedCount))
	if outcome.err != nil {
		id, _ := errid.From(outcome.err)
		t.failures.WithLabelValues(string(id)).Inc()
		t.failureLog.Do(func() {
			t.logger.Warn("A write failed; panedb_ingest_failed_requests_total counts all failures",
				"client", client, "protocol", protocol, "err", outcome.err)
		})
		return
	}
	t.droppedExemplars.Add(float64(outcome.dropped.Exemplars))
	t.droppedStartTimestamps.Add(float64(outcome.dropped.StartTimestamps))
	if outcome.dropped.Exemplars > 0 {
		t.exemplarLog.Do(func() {
			t.logger.Warn("Exemplars are not stored; panedb_ingest_dropped_exemplars_total counts all", "client", client, "protocol", protocol)
		})
	}
	if outcome.refusals.GetTotal() == 0 {
		return
	}
	for reason, count := range outcome.refusals.Counts {
		t.refusedSamples.WithLabelValues(string(batch.Reason(reason).ID())).Add(float64(count))
	}
	t.refusalLog.Do(func() {
		t.logger.Warn("Samples were refused; panedb_ingest_refused_samples_total counts all refusals",
			"client", client, "protocol", protocol, "err", outcome.refusals.Err())
	})
}
