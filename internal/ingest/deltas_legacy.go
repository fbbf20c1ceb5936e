package ingest

import (
	"context"
	"maps"
	"slices"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/zeebo/xxh3"

	"panedb/internal/errid"
	"panedb/internal/ingest/otlp"
	"panedb/internal/serieskey"
	"panedb/internal/topology"
)

const (
	// maxCachedDeltaMarkers bounds the marker samples that a node remembers having saved.
	maxCachedDeltaMarkers = 1 << 15
	// deltaMarkerCacheTime, in milliseconds, bounds the time for which a node can miss the deletion of a marker.
	deltaMarkerCacheTime = 60_000
)

type cachedDeltaMarker struct {
	timestamp, expiry  int64
	recoveryGeneration uint64
}

// listDeltaMarkers returns the markers that the saved rows of OTLP deltas lack, by their key in
// Service.deltaMarkers; see topology.DeltaMarkerMetric.
func (r *request) listDeltaMarkers(points []otlp.PointRows) map[uint64]Sample {
	unsaved := map[uint64]Sample{}
	for index := range iterateDeltaRows(points, true) {
		if r.isRowRefused[index] {
			continue
		}
		row := &r.batch.Rows[index]
		key := r.batch.GetKey(row)
		name, job := serieskey.FindValue(key, model.MetricNameLabel), serieskey.FindValue(key, model.JobLabel)
		hash := xxh3.HashSeed(name, xxh3.HashSeed(job, uint64(row.Timestamp/topology.DeltaMarkerInterval)))
		if listed, isListed := unsaved[hash]; isListed && listed.Timestamp <= row.Timestamp {
			continue
		}
		saved, isSaved := r.service.deltaMarkers.Get(hash)
		if isSaved && saved.recoveryGeneration == r.cluster.RecoveryGeneration && saved.timestamp <= row.Timestamp && r.batch.Now < saved.expiry {
			continue
		}
		unsaved[hash] = Sample{Timestamp: row.Timestamp, Value: 1, Labels: topology.NewDeltaMarker(string(name), string(job))}
	}
	return unsaved
}

func (r *request) saveDeltaMarkers(ctx context.Context, markers map[uint64]Sample) error {
	if len(markers) == 0 {
		return nil
	}
	options := AppendOptions{Recorded: true, BypassSeriesLimits: true}
	if err := r.service.Append(ctx, slices.Collect(maps.Values(markers)), options); err != nil {
		// A refusal, such as for a time beyond retention, cannot be resolved by resending the deltas.
		if _, kind := errid.From(err); kind == errid.Invalid {
			return nil
		}
		return err
	}
	for hash, marker := range markers {
		r.service.deltaMarkers.Add(hash, cachedDeltaMarker{marker.Timestamp, r.batch.Now + deltaMarkerCacheTime, r.cluster.RecoveryGeneration})
	}
	return nil
}

// excludeDeltaMarkers keeps a matcher set from selecting markers by their own labels, unless it names them.
func excludeDeltaMarkers(matcherSets [][]*labels.Matcher) [][]*labels.Matcher {
	result := slices.Clone(matcherSets)
	for index, matchers := range result {
		if !slices.ContainsFunc(matchers, func(m *labels.Matcher) bool { return m.Name == model.MetricNameLabel && m.Type == labels.MatchEqual }) {
			result[index] = append(slices.Clip(matchers), labels.MustNewMatcher(labels.MatchNotEqual, model.MetricNameLabel, topology.DeltaMarkerMetric))
		}
	}
	return result
}

// announceDeltaMarkers precedes the saving of samples, which may be markers from a backup.
func (s *Service) announceDeltaMarkers(ctx context.Context, samples []Sample) error {
	isMarker := func(sample Sample) bool {
		return sample.Labels.Get(model.MetricNameLabel) == topology.DeltaMarkerMetric
	}
	if s.config.Documents == nil || !slices.ContainsFunc(samples, isMarker) {
		return nil
	}
	if document, _ := s.config.Documents.GetDocument(topology.DeltaMarkersDocument); document != nil {
		return nil
	}
	if err := s.updateDocument(ctx, topology.DeltaMarkersDocument, func([]byte) []byte { return []byte{1} }); err != nil {
		return ErrUnavailable.Errorf("the cluster has not recorded that it holds OTLP deltas: %v", err)
	}
	return nil
}
