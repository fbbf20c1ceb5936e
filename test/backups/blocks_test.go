package backups

import (
	"errors"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"panedb/internal/backup/bucket"
	"panedb/internal/backup/repository"
	"panedb/internal/topology"
	"panedb/test/harness"
)

// hasLaggingWatermark reports whether a backup's watermark is over half a lateness window before its newest sample.
// A checkpoint can be later than the manifest's epoch, and so have the first watermark.
func hasLaggingWatermark(manifest *repository.Manifest) bool {
	watermarks, newestTime := []int64{manifest.Watermark}, int64(0)
	for _, saved := range manifest.Partitions {
		watermarks, newestTime = append(watermarks, saved.LastBarrier.Watermark), max(newestTime, saved.Extent.NewestTime)
	}
	return slices.ContainsFunc(watermarks, func(watermark int64) bool { return watermark != 0 && watermark < newestTime-topology.MaxLateness/2 })
}

// Each backup causes a checkpoint, and so a block. Those merge at random, so the test goes on until a backup keeps one and adds one.
func TestBackupOfSeveralBlocksUploadsOnlyTheNewOnesAndRestoresAll(t *testing.T) {
	t.Parallel()
	s, directory := newSite(t), t.TempDir()
	source := s.startCluster(3, map[string]any{"partitions": 2})
	target, err := bucket.Open(t.Context(), directory)
	require.NoError(t, err)
	isUploaded := map[string]bool{}
	var isWatermarkBehind bool
	harness.WaitUntil(t, func() error {
		s.end += 10 * minute
		s.writeHistory(source, "anonymous", 500, 10)
		uploadedBytes, ids := s.parseTransferredBytes(s.requireCommand(source, "backup", directory)), s.listBackups(source, directory)
		manifest, err := (&repository.Repository{Bucket: target}).ReadManifest(t.Context(), ids[len(ids)-1])
		require.NoError(t, err)
		isWatermarkBehind = hasLaggingWatermark(manifest)
		isBlock := func(isOld bool) func(repository.File) bool {
			return func(file repository.File) bool {
				return strings.HasSuffix(file.Name, ".block") && isUploaded[file.ListChunks()[0].GetKey()] == isOld
			}
		}
		if !slices.ContainsFunc(manifest.Partitions, func(saved repository.Partition) bool {
			return slices.ContainsFunc(saved.Files, isBlock(true)) && slices.ContainsFunc(saved.Files, isBlock(false))
		}) {
			err = errors.New("no partition has a block of an earlier backup and a new one")
		}
		var newBytes int64
		for _, file := range manifest.ListFiles() {
			for _, chunk := range file.ListChunks() {
				if !isUploaded[chunk.GetKey()] {
					isUploaded[chunk.GetKey()], newBytes = true, newBytes+chunk.Size
				}
			}
		}
		require.InEpsilon(t, newBytes, uploadedBytes, 0.06, "the command prints at least two digits")
		return err
	})
	expected := s.readAnswers(source, "anonymous")
	for _, partitionCount := range []int{2, 3} {
		restored := s.startCluster(1, map[string]any{"partitions": partitionCount})
		output := s.requireCommand(restored, "restore", directory)
		require.Equal(t, partitionCount == 2, strings.Contains(output, "Installed"))
		// The source gets its first watermark after 5 s. That can be a round of samples behind in the last backup.
		if isWatermarkBehind && strings.Contains(output, hiddenSamplesCall) {
			harness.AdvanceWatermark(t, restored, s.end)
		}
		require.Equal(t, expected, s.readAnswers(restored, "anonymous"))
	}
}
