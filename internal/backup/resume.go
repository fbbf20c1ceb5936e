package backup

import (
	"math"
	"slices"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/value"

	"panedb/internal/rules"
)

// seriesPosition is how far the scan of one series has come.
type seriesPosition struct {
	timestamp int64
	// interval is the distance from the sample before timestamp, or 0 if there is none.
	interval int64
}

// findResumeTime returns the oldest timestamp from minTime on after which a sender may still have samples to send, or
// math.MaxInt64. That is where a series ends without a stale marker, or pauses for over lateness more than its interval.
func findResumeTime(directory string, files []File, minTime, lateness int64) (int64, error) {
	resumeTime, positions := int64(math.MaxInt64), map[uint64]seriesPosition{}
	addCandidate := func(position seriesPosition) {
		if position.timestamp >= minTime {
			resumeTime = min(resumeTime, position.timestamp)
		}
	}
	scanSeries := func(series Series) error {
		if !isRestorable(series) || rules.IsAlertMetric(series.Labels.Get(model.MetricNameLabel)) {
			return nil
		}
		hash := series.Labels.Hash()
		position, isLive := positions[hash]
		for index, timestamp := range series.Timestamps {
			next := seriesPosition{timestamp: timestamp}
			if isLive {
				next.interval = timestamp - position.timestamp
			}
			if position.interval > 0 && next.interval > position.interval+lateness {
				addCandidate(position)
			}
			position, isLive = next, !value.IsStaleNaN(series.Values[index])
		}
		if isLive {
			positions[hash] = position
		} else {
			delete(positions, hash)
		}
		return nil
	}
	for _, file := range files {
		// The slice before minTime gives the intervals.
		if file.Name == recordedFileName || file.NewestTime < minTime-sliceWidth {
			continue
		}
		if err := readPages(directory, file, func(page []byte) error { return decodePage(page, scanSeries) }); err != nil {
			return 0, err
		}
	}
	removeSeries := func(series Series) error {
		delete(positions, series.Labels.Hash())
		return nil
	}
	// No sender continues a recorded series.
	if index := slices.IndexFunc(files, func(file File) bool { return file.Name == recordedFileName }); index >= 0 {
		if err := readPages(directory, files[index], func(page []byte) error { return decodePage(page, removeSeries) }); err != nil {
			return 0, err
		}
	}
	for _, position := range positions {
		addCandidate(position)
	}
	return resumeTime, nil
}
