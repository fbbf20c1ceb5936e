package backup

import (
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"

	"panedb/internal/rules"
)

func TestHistoryOfAVersion1BackupEndsAtItsNewestBoundary(t *testing.T) {
	const watermark, boundary, minute = 1799477745000, 1799477100000, 60_000
	// The newest file of a backup of release 0.1.0 with one recording rule.
	files := []File{{Name: "version1-boundary.pages", NewestTime: watermark, SHA256: "3e46c4aa79282f9cad7cbc247691f767d280447f3b3fb23cc598eda36a4bf582"}}
	for backupWatermark, expected := range map[int64]int64{watermark: boundary, watermark + 6*minute: watermark - 9*minute} {
		historyEnd, err := findHistoryEnd("testdata", Manifest{Watermark: backupWatermark, Files: files})
		require.NoError(t, err)
		require.Equal(t, expected, historyEnd)
	}

	historyEnd, err := findHistoryEnd("testdata", Manifest{Watermark: watermark, Files: []File{files[0], {Name: recordedFileName}}})
	require.NoError(t, err)
	require.EqualValues(t, watermark, historyEnd, "release b936e8a has pages of version 1, and the unstored points")

	writer := newFileWriter(t.TempDir(), 0)
	pages := pageSplitter{emit: writer.addPage}
	require.NoError(t, pages.addSeries(Series{Labels: labels.FromStrings("__name__", rules.BoundaryMetric), Timestamps: []int64{boundary}, Values: []float64{1}}))
	require.NoError(t, pages.flush())
	files, err = writer.finish()
	require.NoError(t, err)
	historyEnd, err = findHistoryEnd(writer.directory, Manifest{Watermark: watermark, Files: files})
	require.NoError(t, err)
	require.EqualValues(t, watermark, historyEnd, "a backup with current pages has the unstored points")
}
