package ingest

import (
	"context"
	"maps"
	"slices"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/zeebo/xxh3"

	"panedb/internal/errid"
	"panedb/internal/ingest/batch"
	"panedb/internal/serieskey"
	"panedb/internal/topology"
)

// maxCachedDeltaMarkers bounds the marker samples that a node remembers having saved.
const maxCachedDeltaMarkers = 1 << 15

// listDeltaMarkers returns the markers that the rows of OTLP deltas lack, by their key in
// Service.deltaMarkers; see topology.DeltaMarkerMetric.
func (r *request) listDeltaMarkers(deltaRows []int) map[uint64]Sample {
	unsaved, labelLimits := map[uint64]Sample{}, r.service.config.Limits.getLabelLimits()
	for _, index := range deltaRows {
		row := &r.batch.Rows[index]
		key := r.batch.GetKey(row)
		name, job := serieskey.FindValue(key, model.MetricNameLabel), serieskey.FindValue(key, model.JobLabel)
		hash := xxh3.HashSeed(name, xxh3.HashSeed(job, uint64(row.Timestamp/topology.DeltaMarkerInterval)))
		if listed, isListed := unsaved[hash]; isListed && listed.Timestamp <= row.Timestamp {
			continue
		}
		if savedTime, isSaved := r.service.deltaMarkers.Get(hash); isSaved && savedTime <= row.Timestamp {
			continue
		}
		if _, err := labelLimits.ValidateKey(key); err != nil {
			continue
		}
		unsaved[hash] = Sample{Timestamp: row.Timestamp, Value: 1, Labels: labels.FromStrings(
			model.MetricNameLabel, topology.DeltaMarkerMetric, model.InstanceLabel, topology.DeltaMarkerInstance,
			topology.DeltaMarkerNameLabel, string(name), topology.DeltaMarkerJobLabel, string(job),
		).WithoutEmpty()}
	}
	return unsaved
}

// saveDeltaMarkers follows the saving of the deltas. If the series limits have admitted those, they
// bound the markers too.
func (r *request) saveDeltaMarkers(ctx context.Context, markers map[uint64]Sample) error {
	if len(markers) == 0 {
		return nil
	}
	options := AppendOptions{Recorded: true, BypassSeriesLimits: r.batch.Refusals.Counts[batch.TooManySeries] == 0}
	if err := r.service.Append(ctx, slices.Collect(maps.Values(markers)), options); err != nil {
		// A refusal, such as for a time beyond retention, cannot be resolved by resending the deltas.
		if _, kind := errid.From(err); kind == errid.Invalid {
			return nil
		}
		return err
	}
	for hash, marker := range markers {
		r.service.deltaMarkers.Add(hash, marker.Timestamp)
	}
	return nil
}

// announceDeltas precedes the saving of samples, which may be markers from a backup.
func (s *Service) announceDeltas(ctx context.Context, samples []Sample) error {
	isMarker := func(sample Sample) bool {
		return sample.Labels.Get(model.MetricNameLabel) == topology.DeltaMarkerMetric
	}
	if s.config.AnnounceDeltas == nil || !slices.ContainsFunc(samples, isMarker) {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, s.config.Limits.Timeout)
	defer cancel()
	if err := s.config.AnnounceDeltas(ctx); err != nil {
		return ErrUnavailable.Errorf("the cluster has not recorded that it holds OTLP deltas: %v", err)
	}
	return nil
}
