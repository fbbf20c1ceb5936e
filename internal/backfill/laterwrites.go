package backfill

import (
	"cmp"
	"errors"
	"log/slog"
	"maps"
	"path/filepath"
	"slices"

	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/tsdb/chunks"
	"github.com/prometheus/prometheus/tsdb/record"
	"github.com/prometheus/prometheus/tsdb/tombstones"
	"github.com/prometheus/prometheus/tsdb/wlog"

	"panedb/internal/backup"
)

// Prometheus's library applies a tombstone to all samples of its range, also to the out-of-order ones that were written after it.
// The write-ahead log has a copy of each of those, and so the order of the two.

type loggedSample struct {
	value     float64
	histogram *histogram.FloatHistogram
}

// laterWrites collects the samples that a write-ahead log has after the last tombstone that covers them.
type laterWrites struct {
	decoder record.Decoder
	deleted map[chunks.HeadSeriesRef]tombstones.Intervals
	samples map[chunks.HeadSeriesRef]map[int64]loggedSample
}

// readLaterWrites returns those samples of a data directory that its out-of-order log still has. The others are in blocks, with their own tombstones.
func readLaterWrites(directory string) (all []backup.Series, _ error) {
	writes := laterWrites{
		decoder: record.NewDecoder(nil, slog.New(slog.DiscardHandler)),
		deleted: map[chunks.HeadSeriesRef]tombstones.Intervals{}, samples: map[chunks.HeadSeriesRef]map[int64]loggedSample{},
	}
	logDirectory, uncompacted := filepath.Join(directory, walDirectoryName), map[chunks.HeadSeriesRef][]int64{}
	err := visitRecords(logDirectory, writes.addRecord)
	if err == nil && len(writes.samples) > 0 {
		err = visitRecords(filepath.Join(directory, wlog.WblDirName), func(encoded []byte) error {
			return writes.visitSamples(encoded, func(reference chunks.HeadSeriesRef, timestamp int64, _ loggedSample) {
				if _, isLater := writes.samples[reference][timestamp]; isLater {
					uncompacted[reference] = append(uncompacted[reference], timestamp)
				}
			})
		})
	}
	seriesLabels := map[chunks.HeadSeriesRef]labels.Labels{}
	if err == nil && len(uncompacted) > 0 {
		err = visitRecords(logDirectory, func(encoded []byte) error {
			if writes.decoder.Type(encoded) != record.Series {
				return nil
			}
			created, err := writes.decoder.Series(encoded, nil)
			for _, series := range created {
				if len(uncompacted[series.Ref]) > 0 {
					seriesLabels[series.Ref] = series.Labels
				}
			}
			return err
		})
	}
	for _, reference := range slices.Sorted(maps.Keys(seriesLabels)) {
		series := backup.Series{Labels: seriesLabels[reference], Timestamps: slices.Compact(slices.Sorted(slices.Values(uncompacted[reference])))}
		for _, timestamp := range series.Timestamps {
			sample := writes.samples[reference][timestamp]
			series.Values, series.Histograms = append(series.Values, sample.value), append(series.Histograms, sample.histogram)
		}
		if cmp.Or(series.Histograms...) == nil {
			series.Histograms = nil
		}
		all = append(all, series)
	}
	return all, err
}

func (w *laterWrites) addRecord(encoded []byte) error {
	if w.decoder.Type(encoded) != record.Tombstones {
		if len(w.deleted) == 0 {
			return nil
		}
		return w.visitSamples(encoded, w.addSample)
	}
	stones, err := w.decoder.Tombstones(encoded, nil)
	for _, stone := range stones {
		reference := chunks.HeadSeriesRef(stone.Ref)
		for _, interval := range stone.Intervals {
			w.deleted[reference] = w.deleted[reference].Add(interval)
			maps.DeleteFunc(w.samples[reference], func(timestamp int64, _ loggedSample) bool { return interval.InBounds(timestamp) })
		}
	}
	return err
}

// visitSamples ignores a record of another kind.
func (w *laterWrites) visitSamples(encoded []byte, visit func(chunks.HeadSeriesRef, int64, loggedSample)) error {
	switch w.decoder.Type(encoded) {
	case record.Samples, record.SamplesV2:
		samples, err := w.decoder.Samples(encoded, nil)
		for _, sample := range samples {
			visit(sample.Ref, sample.T, loggedSample{value: sample.V})
		}
		return err
	case record.HistogramSamples, record.CustomBucketsHistogramSamples, record.HistogramSamplesV2:
		samples, err := w.decoder.HistogramSamples(encoded, nil)
		for _, sample := range samples {
			visit(sample.Ref, sample.T, loggedSample{histogram: clearChunkHint(sample.H.ToFloat(nil))})
		}
		return err
	case record.FloatHistogramSamples, record.CustomBucketsFloatHistogramSamples, record.FloatHistogramSamplesV2:
		samples, err := w.decoder.FloatHistogramSamples(encoded, nil)
		for _, sample := range samples {
			visit(sample.Ref, sample.T, loggedSample{histogram: clearChunkHint(sample.FH)})
		}
		return err
	}
	return nil
}

// addSample keeps the first value of a timestamp, as Prometheus does.
func (w *laterWrites) addSample(reference chunks.HeadSeriesRef, timestamp int64, sample loggedSample) {
	_, isKnown := w.samples[reference][timestamp]
	if isKnown || !slices.ContainsFunc(w.deleted[reference], func(interval tombstones.Interval) bool { return interval.InBounds(timestamp) }) {
		return
	} else if w.samples[reference] == nil {
		w.samples[reference] = map[int64]loggedSample{}
	}
	w.samples[reference][timestamp] = sample
}

// visitRecords calls visit for those of the newest checkpoint of a log, and of the segments after it.
func visitRecords(logDirectory string, visit func(encoded []byte) error) error {
	ranges := []wlog.SegmentRange{{Dir: logDirectory, First: -1, Last: -1}}
	if checkpoint, index, err := wlog.LastCheckpoint(logDirectory); err == nil {
		ranges = []wlog.SegmentRange{{Dir: checkpoint, First: -1, Last: -1}, {Dir: logDirectory, First: index + 1, Last: -1}}
	} else if !errors.Is(err, record.ErrNotFound) {
		return err
	}
	segments, err := wlog.NewSegmentsRangeReader(ranges...)
	if err != nil {
		return err
	}
	defer segments.Close()
	reader := wlog.NewReader(segments)
	for reader.Next() {
		if err := visit(reader.Record()); err != nil {
			return err
		}
	}
	return reader.Err()
}
