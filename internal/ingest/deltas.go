package ingest

import (
	"context"
	"maps"
	"slices"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/zeebo/xxh3"

	"panedb/internal/errid"
	"panedb/internal/serieskey"
	"panedb/internal/topology"
)

// maxCachedDeltaMarkers bounds the hashes of the marker samples that a node remembers having saved.
const maxCachedDeltaMarkers = 1 << 15

// saveDeltaMarkers saves the markers of the rows that hold OTLP deltas; see topology.DeltaMarkerMetric.
func (r *request) saveDeltaMarkers(ctx context.Context, deltaRows []int) error {
	unsaved := map[uint64]Sample{}
	for _, index := range deltaRows {
		row := &r.batch.Rows[index]
		key, timestamp := r.batch.GetKey(row), topology.GetDeltaMarkerTime(row.Timestamp)
		name, job := serieskey.FindValue(key, model.MetricNameLabel), serieskey.FindValue(key, model.JobLabel)
		hash := xxh3.HashSeed(name, xxh3.HashSeed(job, uint64(timestamp)))
		if _, isListed := unsaved[hash]; isListed || r.service.deltaMarkers.Contains(hash) {
			continue
		}
		unsaved[hash] = Sample{Timestamp: timestamp, Value: 1, Labels: labels.FromStrings(
			model.MetricNameLabel, topology.DeltaMarkerMetric, model.InstanceLabel, topology.DeltaMarkerInstance,
			topology.DeltaMarkerNameLabel, string(name), topology.DeltaMarkerJobLabel, string(job),
		).WithoutEmpty()}
	}
	if len(unsaved) == 0 {
		return nil
	}
	if err := r.service.Append(ctx, slices.Collect(maps.Values(unsaved)), AppendOptions{Recorded: true}); err != nil {
		// A refusal, such as for a label that is too long, cannot be resolved by resending the deltas.
		if _, kind := errid.From(err); kind == errid.Invalid {
			return nil
		}
		return err
	}
	for hash := range unsaved {
		r.service.deltaMarkers.Add(hash, struct{}{})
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
