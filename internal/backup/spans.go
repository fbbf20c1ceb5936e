package backup

import (
	"context"
	"slices"

	"github.com/prometheus/prometheus/model/value"

	"panedb/internal/partition"
	"panedb/internal/partition/pair"
	"panedb/internal/topology"
	"panedb/internal/wire"
)

// findOverlapStart precedes the first sample of a run. It returns the oldest time at which the cluster has, or can get, samples of senders.
func (r *sampleRun) findOverlapStart(ctx context.Context) (int64, error) {
	epoch, err := r.waitForEpoch(ctx, map[string]int64{"min_watermark": 0})
	if err != nil {
		return 0, err
	}
	extent, err := r.fetchExtent(ctx, epoch)
	return min(extent.OldestTime, r.manifest.Watermark-epoch.Lateness), err
}

// sendSpans follows the restore of files. If senders have written to the cluster, it sends the partition.Spans of the samples from minTime on.
func (r *sampleRun) sendSpans(ctx context.Context, files []File, minTime int64) error {
	// The slice before minTime gives the intervals.
	files = slices.DeleteFunc(slices.Clone(files), func(file File) bool { return file.isRecorded() || file.NewestTime < minTime-sliceWidth })
	if len(files) == 0 {
		return nil
	} else if epoch, plan, err := r.fetchPlan(ctx); err != nil || plan.SkipsHistory || epoch.ClusterVersion < topology.ClusterVersion6 {
		return err
	}
	_, size := sumFiles(files)
	r.progress.StartStage("comparing stale markers", size)
	_, err := r.sendPages(ctx, r.options, func(send func([]byte) error) error {
		pages := spanSplitter{emit: send, tails: map[uint64]spanTail{}}
		for _, file := range files {
			if err := readSeries(r.directory, file, pages.addSeries); err != nil {
				return err
			}
			r.progress.Done.Add(file.Size)
		}
		return pages.flush()
	})
	return err
}

// spanSplitter turns series, whose parts come in time order, into state pages of partition.Spans.
type spanSplitter struct {
	emit func(page []byte) error
	// tails is keyed by the hash of the labels.
	tails map[uint64]spanTail
	body  wire.Encoder
	// sampleCount, of body, bounds the stored samples that a partition scans for one command.
	sampleCount int
}

// spanTail holds the last samples of a series, which the spans of its next part begin with.
type spanTail struct {
	timestamps [pair.MinSpanSamples - 1]int64
	isMarker   [pair.MinSpanSamples - 1]bool
	count      uint8
}

func (s *spanSplitter) addSeries(series Series) error {
	if !isRestorable(series) {
		return nil
	}
	hash := series.Labels.Hash()
	tail := s.tails[hash]
	timestamps, isMarker := slices.Concat(tail.timestamps[:tail.count], series.Timestamps), slices.Clone(tail.isMarker[:tail.count])
	for index, sample := range series.Values {
		if len(series.Histograms) > 0 && series.Histograms[index] != nil {
			sample = series.Histograms[index].Sum
		}
		isMarker = append(isMarker, value.IsStaleNaN(sample))
	}
	start := max(len(timestamps)-len(tail.timestamps), 0)
	copy(tail.timestamps[:], timestamps[start:])
	tail.count = uint8(copy(tail.isMarker[:], isMarker[start:]))
	if s.tails[hash] = tail; len(timestamps) < pair.MinSpanSamples {
		return nil
	}
	s.body.Labels(series.Labels)
	s.body.Blob(partition.EncodeSpans(pair.NewSpans(timestamps, func(index int) bool { return isMarker[index] })))
	if s.sampleCount += len(timestamps); s.sampleCount >= targetPageSamples || len(s.body.Bytes) >= targetStatePageBytes {
		return s.flush()
	}
	return nil
}

func (s *spanSplitter) flush() error {
	if len(s.body.Bytes) == 0 {
		return nil
	}
	page := encodeStatePage(s.body.Bytes)
	s.body.Bytes, s.sampleCount = s.body.Bytes[:0], 0
	return s.emit(page)
}
