package backup

import (
	"os"
	"path/filepath"
	"testing"

	"panedb/internal/rules/ruleset"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"
)

func TestEachNameOfAVersion1BackupEndsAtItsOwnBoundary(t *testing.T) {
	const watermark, boundary, minute = 1799477745000, 1799477100000, 60_000
	// The newest file of a backup of release 0.1.0 with one recording rule.
	files := []File{{Name: "version1-boundary.pages", NewestTime: watermark, SHA256: "3e46c4aa79282f9cad7cbc247691f767d280447f3b3fb23cc598eda36a4bf582"}}
	for backupWatermark, expected := range map[int64]int64{watermark: boundary, watermark + 6*minute: watermark - 9*minute} {
		historyEnd, names, err := findLegacyBoundaries("testdata", pageSet{Watermark: backupWatermark, Files: files})
		require.NoError(t, err)
		require.Equal(t, backupWatermark-15*minute, historyEnd, "a name without a boundary has no stored point")
		require.Len(t, names, 1)
		for _, restored := range names {
			require.Equal(t, expected, restored.Boundary)
		}
	}
}

// Release 0.2.0 has pages of version 1, and the unstored points.
func TestNamesOfABackupWithUnstoredPointsEndAtItsWatermark(t *testing.T) {
	const watermark = 1799477745000
	writer := newFileWriter(t.TempDir(), 0)
	require.NoError(t, os.CopyFS(writer.directory, os.DirFS("testdata")))
	writer.info.Name = recordedFileName
	pages := pageSplitter{emit: writer.addPage}
	require.NoError(t, pages.addSeries(Series{Labels: labels.FromStrings("__name__", "total"), Timestamps: []int64{watermark}, Values: []float64{1}}))
	require.NoError(t, pages.flush())
	files, err := writer.finish()
	require.NoError(t, err)
	files = append(files, File{Name: "version1-boundary.pages", NewestTime: watermark, SHA256: "3e46c4aa79282f9cad7cbc247691f767d280447f3b3fb23cc598eda36a4bf582"})
	historyEnd, names, err := findLegacyBoundaries(writer.directory, pageSet{Watermark: watermark, Files: files})
	require.NoError(t, err)
	require.EqualValues(t, watermark, historyEnd)
	require.Equal(t, map[string]ruleset.RestoredName{"total": {Boundary: watermark}}, names)

	files[0].Name = "samples.pages"
	require.NoError(t, os.Rename(filepath.Join(writer.directory, recordedFileName), filepath.Join(writer.directory, files[0].Name)))
	historyEnd, _, err = findLegacyBoundaries(writer.directory, pageSet{Watermark: watermark, Files: files[:1]})
	require.NoError(t, err)
	require.EqualValues(t, watermark, historyEnd, "a backup with current pages has all unstored points")
}
