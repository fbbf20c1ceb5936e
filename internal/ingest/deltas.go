package ingest

import (
	"cmp"
	"context"
	"maps"
	"math"
	"slices"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/zeebo/xxh3"

	"panedb/internal/errid"
	"panedb/internal/ingest/otlp"
	"panedb/internal/partition"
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

// setDeltaTags must be followed by a reset of r.deltaTags before the rows change.
func (r *request) setDeltaTags(deltaRows []otlp.DeltaRow) {
	if len(deltaRows) == 0 {
		return
	}
	r.deltaTags = make([]partition.DeltaTag, len(r.batch.Rows))
	for _, delta := range deltaRows {
		r.deltaTags[delta.Index] = partition.NewDeltaTag(delta.Identity, delta.Duration)
	}
}

func (r *request) attachDeltaTags() {
	for index := range r.shares {
		share := &r.shares[index]
		share.samples.Deltas = make([]partition.DeltaTag, len(share.rowIndexes))
		for position, rowIndex := range share.rowIndexes {
			share.samples.Deltas[position] = r.deltaTags[rowIndex]
		}
	}
}

// saveSamplesAndDeltaMarkers saves markers only for the rows of deltaRows that are admitted. So each
// marker has a series of deltas, and the limits of those bound the markers too.
func (r *request) saveSamplesAndDeltaMarkers(ctx context.Context, deltaRows []otlp.DeltaRow) error {
	if len(deltaRows) == 0 {
		return r.saveSamples(ctx)
	}
	r.isRowAdmitted = make([]bool, len(r.batch.Rows))
	defer func() { r.isRowAdmitted = nil }()
	if err := r.saveSamples(ctx); err != nil {
		return err
	}
	return r.saveDeltaMarkers(ctx, r.listDeltaMarkers(slices.DeleteFunc(deltaRows, func(delta otlp.DeltaRow) bool { return !r.isRowAdmitted[delta.Index] })))
}

// listDeltaMarkers returns the markers that the rows of OTLP deltas lack, by their key in
// Service.deltaMarkers; see topology.DeltaMarkerMetric.
func (r *request) listDeltaMarkers(deltaRows []otlp.DeltaRow) map[uint64]Sample {
	unsaved := map[uint64]Sample{}
	for _, delta := range deltaRows {
		row := &r.batch.Rows[delta.Index]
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

// deleteDeltaMarkers follows a deletion that all partitions have applied, and removes the markers whose
// deltas it removed in full: those of the matcher sets that select by name and job alone.
func (r *request) deleteDeltaMarkers(ctx context.Context, matcherSets [][]*labels.Matcher, minTime, maxTime int64) error {
	var deltaSets, markerSets [][]*labels.Matcher
	for _, matchers := range matcherSets {
		if markerMatchers, isExact := topology.SelectDeltaMarkers(matchers); isExact {
			deltaSets, markerSets = append(deltaSets, matchers), append(markerSets, markerMatchers)
		}
	}
	// A marker also stands for the later deltas of its interval.
	maxMarkerTime := (min(maxTime, math.MaxInt64-1)+1)/topology.DeltaMarkerInterval*topology.DeltaMarkerInterval - 1
	if hasDeltas := r.service.config.HasDeltas; len(markerSets) == 0 || minTime > maxMarkerTime || (hasDeltas != nil && !hasDeltas()) {
		return nil
	}
	err := r.deliverDeletion(ctx, markerSets, minTime, maxMarkerTime)
	r.service.deltaMarkers.Purge()
	// Every other node purges its cache at its next write, which gets replyOutdated.
	if err = cmp.Or(err, r.fenceWrites(ctx)); err != nil {
		return err
	}
	// The deltas that have arrived since the first deletion may have lost their markers.
	return r.deliverDeletion(ctx, excludeDeltaMarkers(deltaSets), minTime, maxTime)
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
