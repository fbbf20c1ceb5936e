package loadgen

import (
	"context"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"sync"
	"time"

	"github.com/klauspost/compress/snappy"
	"github.com/prometheus/prometheus/prompb"
	"github.com/prometheus/prometheus/promql"

	"panedb/internal/loadgen/checker"
	"panedb/internal/loadgen/report"
	"panedb/internal/syncutil"
)

const (
	// paneWidth is panedb's default, in milliseconds.
	paneWidth         = 15_000
	watermarkInterval = 250 * time.Millisecond
	heartbeatInterval = 2 * time.Second
	// lateProbeAge is twice the largest healthy watermark age, so that a probe is always late.
	lateProbeAge          = time.Minute
	lateProbePollInterval = 100 * time.Millisecond
	lateProbeTimeout      = time.Minute
	// Each of lateProbeCount probes pauses for up to lateProbeMaxPause. One probe with shorter
	// pauses would count a long stall once, and so hide it from the quantiles.
	lateProbeCount    = 8
	lateProbeMaxPause = 24 * time.Second
)

// progressMetrics name the fields of a shard's progress.
var progressMetrics = []string{"loadgen_settled_ms", "loadgen_refused_first_ms", "loadgen_refused_last_ms"}

// writeOwnSamples writes one sample per metric name, as this shard's own producer.
func (e *environment) writeOwnSamples(ctx context.Context, timestamp int64, names []string, values ...int64) error {
	var request prompb.WriteRequest
	for i, name := range names {
		request.Timeseries = append(request.Timeseries, prompb.TimeSeries{
			Labels: []prompb.Label{
				{Name: "__name__", Value: name}, {Name: "instance", Value: strconv.Itoa(e.config.Shard.Index)},
				{Name: "job", Value: "loadgen"}, {Name: "run", Value: strconv.FormatInt(int64(e.config.StartTime), 10)},
			},
			Samples: []prompb.Sample{{Timestamp: timestamp, Value: float64(values[i])}},
		})
	}
	encoded, err := request.Marshal()
	if err == nil {
		_, err = e.writeWithRetries(ctx, remoteWriteProtocol, snappy.Encode(nil, encoded))
	}
	return err
}

func (e *environment) queryRows(ctx context.Context, request queryRequest) (promql.Matrix, error) {
	response, err := e.runQuery(ctx, request, time.Now(), true)
	if err != nil {
		return nil, err
	}
	return checker.DecodeRows(response.body)
}

// exchangeProgress publishes this shard's progress as samples and reads that of the others, so
// shards need no channel besides the servers. The samples also keep the producer of the late probes
// from counting as lagging.
func (e *environment) exchangeProgress(ctx context.Context) {
	for syncutil.Sleep(ctx, heartbeatInterval) {
		own := e.ledger.getProgress()
		err := e.writeOwnSamples(ctx, time.Now().UnixMilli(), progressMetrics, own.settled, own.refused.first, own.refused.last)
		if err == nil && e.config.Shard.Count > 1 {
			err = e.readShardProgress(ctx)
		}
		if err != nil && ctx.Err() == nil {
			e.recorder.addError("progress", fmt.Errorf("progress exchange failed: %w", err))
		}
	}
}

func (e *environment) readShardProgress(ctx context.Context) error {
	instant := time.Now().UnixMilli()
	text := fmt.Sprintf(`{__name__=~"loadgen_.+_ms",job="loadgen",run="%d"}`, e.config.StartTime)
	rows, err := e.queryRows(ctx, queryRequest{text: text, start: instant, end: instant})
	fields := make([][3]int64, e.config.Shard.Count)
	for _, row := range rows {
		shard, err := strconv.Atoi(row.Metric.Get("instance"))
		field := slices.Index(progressMetrics, row.Metric.Get("__name__"))
		if err == nil && shard >= 0 && shard < len(fields) && field >= 0 && len(row.Floats) == 1 {
			fields[shard][field] = int64(row.Floats[0].F)
		}
	}
	for shard, f := range fields {
		if shard != e.config.Shard.Index && f[0] != 0 {
			e.ledger.observeProgress(shard, progress{f[0], timeRange{f[1], f[2]}}, e.getObservationRetention())
		}
	}
	return err
}

// getObservationRetention covers the oldest request whose answer can still await its check.
func (e *environment) getObservationRetention() time.Duration {
	return e.config.Visibility + e.config.QueryTimeout + 5*time.Minute
}

// probeWatermark sends a range query, which is answered even when the watermark is far behind.
func (e *environment) probeWatermark(ctx context.Context) (queryResponse, error) {
	step := time.Now().UnixMilli() / paneWidth * paneWidth
	return e.runQuery(ctx, queryRequest{"vector(1)", step, step, paneWidth}, time.Now(), true)
}

// pollWatermark measures the watermark's age and the delay from each pane's end to its publication.
// It returns if the servers have no watermark.
func (e *environment) pollWatermark(ctx context.Context) {
	var previous int64
	for syncutil.Sleep(ctx, watermarkInterval) {
		response, err := e.probeWatermark(ctx)
		if err == nil && !response.hasWatermark {
			return
		}
		var body struct {
			Coverage struct {
				LaggingProducers float64 `json:"laggingProducers"`
			}
		}
		if err != nil || response.watermark == 0 || json.Unmarshal(response.body, &body) != nil {
			continue
		}
		e.recorder.record(response.ended, func(m report.Measurements) {
			m.GetHistogram(report.WatermarkAge).Observe(response.ended.Sub(time.UnixMilli(response.watermark)))
			m.Maxima[report.LaggingProducers] = max(m.Maxima[report.LaggingProducers], body.Coverage.LaggingProducers)
		})
		if e.pages != nil {
			e.pages.observeWatermark(response.watermark, response.sent)
		}
		e.recordPublications(previous, response.watermark, response.ended)
		previous = max(previous, response.watermark)
	}
	// A pane that is overdue at the end of the run counts with its age.
	e.recordPublications(previous, time.Now().UnixMilli()-paneWidth, time.Now())
}

// recordPublications records the panes that end in (after, through], unless after is 0.
func (e *environment) recordPublications(after, through int64, publishedAt time.Time) {
	for end := after + paneWidth; after != 0 && end <= through; end += paneWidth {
		paneEnd := time.UnixMilli(end)
		e.recorder.record(paneEnd, func(m report.Measurements) { m.GetHistogram(report.PanePublication).Observe(publishedAt.Sub(paneEnd)) })
	}
}

// probeCorrections measures the correction delay of late samples.
func (e *environment) probeCorrections(ctx context.Context) {
	var probes sync.WaitGroup
	for index := range lateProbeCount {
		probes.Go(func() { e.repeatLateProbe(ctx, fmt.Sprint("loadgen_late_probe_", index)) })
	}
	probes.Wait()
}

// repeatLateProbe pauses at random, which keeps it from locking on to the server's publication
// cycle. A probe that the end of the run cuts off counts with its age.
func (e *environment) repeatLateProbe(ctx context.Context, metric string) {
	for syncutil.Sleep(ctx, rand.N(lateProbeMaxPause)) {
		if delay, err := e.measureCorrection(ctx, metric); err == nil || delay > 0 {
			e.recorder.record(time.Now().Add(-delay), func(m report.Measurements) { m.GetHistogram(report.LateCorrection).Observe(delay) })
		} else if ctx.Err() == nil {
			e.recorder.addError(report.LateCorrection, fmt.Errorf("late probe refused: %w", err))
		}
	}
}

// measureCorrection writes a late sample, and returns the time from its acknowledgement until a
// repeated aggregation shows it, or lateProbeTimeout. An answer without the sample is wrong if it
// was requested Visibility after the acknowledgement.
func (e *environment) measureCorrection(ctx context.Context, metric string) (time.Duration, error) {
	timestamp := time.Now().Add(-lateProbeAge).UnixMilli()
	if watermark := e.watermark.Load(); watermark != 0 {
		timestamp = min(timestamp, watermark-1-rand.Int64N(paneWidth))
	}
	// The value exceeds that of every earlier probe, even if the watermark has stalled.
	value := time.Now().UnixMilli()
	if err := e.writeOwnSamples(ctx, timestamp, []string{metric}, value); err != nil {
		return 0, err
	}
	acknowledged := time.Now()
	paneEnd := (timestamp + paneWidth - 1) / paneWidth * paneWidth
	text := fmt.Sprintf(`max(max_over_time(%s{instance="%d",run="%d"}[1m]))`, metric, e.config.Shard.Index, e.config.StartTime)
	request := queryRequest{text, paneEnd, paneEnd, paneWidth}
	for time.Since(acknowledged) < lateProbeTimeout {
		if response, err := e.runQuery(ctx, request, time.Now(), true); err == nil {
			rows, _ := checker.DecodeRows(response.body) // A malformed body does not show the sample.
			if len(rows) == 1 && len(rows[0].Floats) == 1 && int64(rows[0].Floats[0].F) >= value {
				break
			}
			covered := !response.hasWatermark || response.watermark >= paneEnd
			if waited := response.sent.Sub(acknowledged); covered && waited > e.config.Visibility && e.config.CheckCores > 0 {
				e.recorder.addWrongAnswer(request, response, fmt.Sprintf("the sample at %d is missing %s after its acknowledgement", timestamp, waited))
				break
			}
		}
		if !syncutil.Sleep(ctx, lateProbePollInterval) {
			break
		}
	}
	return time.Since(acknowledged), ctx.Err()
}
