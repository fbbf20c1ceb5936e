package backup

import (
	"cmp"
	"context"
	"math"
	"slices"

	"panedb/internal/rules/recording"
)

// A client can write a series that a rule records too. The backup then has its samples in the ordinary files, and the unstored points between
// them in recordedFileName. A partition would take whichever comes second for another source. So the client's samples go first, and
// are compared with the cluster's own like any others. The points of such a shared series follow without that comparison.

// sharedSeries holds hashes of labels.
type sharedSeries map[uint64]bool

func (s sharedSeries) contains(series Series) bool { return s[series.Labels.Hash()] }

// findSharedSeries returns the series of files that have a sample between two of their unstored points.
func findSharedSeries(directory string, files []File) (sharedSeries, error) {
	index := slices.IndexFunc(files, File.isRecorded)
	if index < 0 {
		return nil, nil
	}
	type pointRange struct{ minTime, maxTime int64 }
	ranges, oldestTime := map[uint64]pointRange{}, int64(math.MaxInt64)
	err := readSeries(directory, files[index], func(series Series) error {
		hash, next := series.Labels.Hash(), pointRange{slices.Min(series.Timestamps), slices.Max(series.Timestamps)}
		if earlier, found := ranges[hash]; found {
			next = pointRange{min(next.minTime, earlier.minTime), max(next.maxTime, earlier.maxTime)}
		}
		ranges[hash], oldestTime = next, min(oldestTime, next.minTime)
		return nil
	})
	shared := sharedSeries{}
	for _, file := range files {
		if err != nil || file.isRecorded() || file.NewestTime <= oldestTime {
			continue
		}
		err = readSeries(directory, file, func(series Series) error {
			hash := series.Labels.Hash()
			if points, found := ranges[hash]; found && slices.ContainsFunc(series.Timestamps, func(time int64) bool { return points.minTime < time && time < points.maxTime }) {
				shared[hash] = true
			}
			return nil
		})
	}
	return shared, err
}

// sendSharedPoints follows the other samples of files, and omits those in omittedRanges.
func (r *sampleRun) sendSharedPoints(ctx context.Context, files []File, omittedRanges []recording.SampleRange) error {
	omitted, err := newRangeMatcher(omittedRanges)
	if err != nil || len(r.sharedSeries) == 0 {
		return err
	}
	// With mayInterleave alone, a series whose client has a replica label is still compared. isFromClient also exempts
	// the points from the restored deletions, but those that they remove are in omittedRanges.
	options := restoreOptions{labelSettings: r.epoch.LabelSettings, restoreID: r.options.restoreID, isUnstored: true, mayInterleave: true, isFromClient: true}
	refusal, err := r.sendPages(ctx, options, func(send func([]byte) error) error {
		return readPages(r.directory, files[slices.IndexFunc(files, File.isRecorded)], func(page []byte) error {
			return omitted.filterPage(page, selectSeries(r.sharedSeries.contains, send))
		})
	})
	r.refusal = cmp.Or(r.refusal, refusal)
	return err
}
