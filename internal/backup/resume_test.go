package backup

import (
	"math"
	"strconv"
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/model/value"
	"github.com/stretchr/testify/require"

	"panedb/internal/topology"
)

func TestRestoreOfALaggingBackupFollowsItsSlowestSeries(t *testing.T) {
	const minute, watermarkMinute, staleMinute = 60_000, 100, 111
	for name, test := range map[string]struct {
		seriesMinutes  [][]int64
		expectedMinute int64
	}{
		"history alone":                     {[][]int64{{100, 110, 120, 130}}, 130},
		"staggered ends":                    {[][]int64{{100, 110, 120, 130}, {101, 121, 131}}, 131},
		"long interval":                     {[][]int64{{100, 160, 220}}, 220},
		"current sample of another series":  {[][]int64{{100, 110, 120, 130}, {900}}, 130},
		"current sample of the same series": {[][]int64{{100, 110, 120, 130, 900}}, 130},
		"faster sender":                     {[][]int64{{100, 110, 120}, {100, 110, 120, 130, 140}}, 120},
		"sender behind the watermark":       {[][]int64{{90, 91}, {90, 100, 110, 120}}, 100},
		"end before the lateness window":    {[][]int64{{88, 89}, {100, 110, 120, 130}}, 130},
		"end with a stale marker":           {[][]int64{{100, 110, staleMinute}, {100, 110, 120, 130}}, 130},
	} {
		directory, manifest := t.TempDir(), pageSet{Watermark: watermarkMinute * minute}
		writer := newFileWriter(directory, 0)
		pages := pageSplitter{emit: writer.addPage}
		for index, minutes := range test.seriesMinutes {
			for _, sampleMinute := range minutes {
				series := Series{Labels: labels.FromStrings("index", strconv.Itoa(index)), Timestamps: []int64{sampleMinute * minute}, Values: []float64{1}}
				if sampleMinute == staleMinute {
					series.Values[0] = math.Float64frombits(value.StaleNaN)
				}
				require.NoError(t, pages.addSeries(series))
				require.NoError(t, pages.flush())
			}
		}
		var err error
		manifest.Files, err = writer.finish()
		require.NoError(t, err)
		maxProgress, err := findMaxProgress(directory, topology.MaxLateness, manifest)
		require.NoError(t, err)
		_, newestTime, err := findRestorableRange(directory, manifest.Files, maxProgress)
		require.NoError(t, err)
		require.Equal(t, test.expectedMinute, newestTime/minute, name)
	}
}

func TestRecordedSeriesDoesNotLimitTheProgressOfARestore(t *testing.T) {
	directory := t.TempDir()
	var files []File
	for index, timestamp := range []int64{20, 10} {
		writer := newFileWriter(directory, 0)
		if index == 0 {
			writer.info.Name = recordedFileName
		}
		pages := pageSplitter{emit: writer.addPage}
		require.NoError(t, pages.addSeries(Series{Labels: labels.FromStrings("__name__", "recorded"), Timestamps: []int64{timestamp}, Values: []float64{1}}))
		require.NoError(t, pages.flush())
		added, err := writer.finish()
		require.NoError(t, err)
		files = append(files, added...)
	}
	resumeTime, err := findResumeTime(directory, files, 10, topology.MaxLateness)
	require.NoError(t, err)
	require.EqualValues(t, math.MaxInt64, resumeTime)
}

func TestAlertSeriesDoNotLimitTheProgressOfARestore(t *testing.T) {
	directory := t.TempDir()
	writer := newFileWriter(directory, 0)
	pages := pageSplitter{emit: writer.addPage}
	for name, timestamp := range map[string]int64{"ALERTS": 10, "ALERTS_FOR_STATE": 10, "load": 20} {
		require.NoError(t, pages.addSeries(Series{Labels: labels.FromStrings("__name__", name), Timestamps: []int64{timestamp}, Values: []float64{1}}))
		require.NoError(t, pages.flush())
	}
	files, err := writer.finish()
	require.NoError(t, err)
	resumeTime, err := findResumeTime(directory, files, 10, topology.MaxLateness)
	require.NoError(t, err)
	require.EqualValues(t, 20, resumeTime)
}
