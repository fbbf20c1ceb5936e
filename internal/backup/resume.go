package backup

import (
	"math"
	"slices"
	"time"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/value"

	"panedb/internal/ingest/batch"
	"panedb/internal/rules/recording"
	"panedb/internal/topology"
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
		if recording.IsRuleMetric(series.Labels.Get(model.MetricNameLabel)) {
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
		if file.isRecorded() || file.NewestTime < minTime-sliceWidth {
			continue
		}
		if err := readSeries(directory, file, scanSeries); err != nil {
			return 0, err
		}
	}
	removeSeries := func(series Series) error {
		delete(positions, series.Labels.Hash())
		return nil
	}
	// No sender continues a recorded series.
	if index := slices.IndexFunc(files, File.isRecorded); index >= 0 {
		if err := readSeries(directory, files[index], removeSeries); err != nil {
			return 0, err
		}
	}
	for _, position := range positions {
		addCandidate(position)
	}
	return resumeTime, nil
}

// maxWatermarkAge is how far the watermark of a current cluster can be behind its clock.
const maxWatermarkAge = int64(time.Minute / time.Millisecond)

// findMaxProgress returns the newest timestamp that may move the watermark. A fast producer must not take it so far that
// the others, of any tenant, cannot resume where the backup ends. manifests has one pageSet for each tenant.
func findMaxProgress(directory string, lateness int64, manifests ...pageSet) (int64, error) {
	backupWatermark, newestTime := manifests[0].Watermark, int64(math.MinInt64)
	for _, manifest := range manifests {
		newestTime = max(newestTime, manifest.getNewestTime())
	}
	maxProgress, resumeTime := backupWatermark+max(lateness, topology.MaxLateness)/2, newestTime
	if newestTime-backupWatermark <= batch.MaxClockLead+maxWatermarkAge {
		return maxProgress, nil
	}
	// No fast clock explains this lead, so the source's watermark was behind, and does not show where its senders were.
	for _, manifest := range manifests {
		found, err := findResumeTime(directory, manifest.Files, backupWatermark-lateness, lateness)
		if err != nil {
			return 0, err
		}
		resumeTime = min(resumeTime, found)
	}
	// An idle watermark stops half a lateness window after the pane of the newest progress.
	return max(maxProgress, resumeTime+max(lateness/2-topology.PaneWidth, 0)), nil
}

// findRestorableRange returns the oldest timestamp that a restore sends, and the newest up to maxTime. The
// manifest's times include the state of the source's rules, which goes on after the last sample.
func findRestorableRange(directory string, files []File, maxTime int64) (oldestTime, newestTime int64, err error) {
	oldestTime, newestTime = math.MaxInt64, math.MinInt64
	readFile := func(file File) error {
		return readPages(directory, file, func(page []byte) error {
			return decodePage(page, func(series Series) error {
				if !isRestorable(series) {
					return nil
				}
				for _, timestamp := range series.Timestamps {
					if oldestTime = min(oldestTime, timestamp); timestamp <= maxTime {
						newestTime = max(newestTime, timestamp)
					}
				}
				return nil
			})
		})
	}
	for _, file := range files {
		if err == nil && file.MinTime < oldestTime {
			err = readFile(file)
		}
	}
	for _, file := range slices.Backward(files) {
		if err == nil && file.NewestTime > newestTime {
			err = readFile(file)
		}
	}
	return oldestTime, newestTime, err
}
