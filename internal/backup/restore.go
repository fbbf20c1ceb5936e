package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"panedb/internal/api"
	"panedb/internal/ingest/batch"
	"panedb/internal/topology"
)

// progressWidth is the range of the newest samples, which are restored last and
// give a new cluster its first watermark. Until then no sample is late.
const progressWidth = int64(time.Minute / time.Millisecond)

// Verify checks the manifest and the checksum of every file of a backup.
func Verify(ctx context.Context, directory string, progress *Progress) (Manifest, error) {
	manifest, err := readManifest(directory)
	if err != nil {
		return manifest, err
	}
	_, size := manifest.SumFiles()
	progress.StartStage("verifying", size)
	for _, file := range manifest.Files {
		err := readPages(directory, file, func(page []byte) error {
			progress.Done.Add(4 + int64(len(page)))
			return ctx.Err()
		})
		if err != nil {
			return manifest, err
		}
	}
	return manifest, nil
}

// Restore verifies a backup, saves its samples in a cluster, and waits until they
// can be queried. If the cluster refuses some, it saves the others and returns
// ErrSamplesRefused. After any other error it can be run again.
func Restore(ctx context.Context, client api.Client, directory string, progress *Progress) (Manifest, error) {
	s := &session{client, directory, progress}
	epoch, err := s.openEpoch(ctx, 0)
	if err != nil {
		return Manifest{}, err
	}
	manifest, err := Verify(ctx, directory, progress)
	if err != nil {
		return manifest, err
	}
	maxProgress, err := findMaxProgress(directory, manifest, epoch.Lateness)
	if err != nil {
		return manifest, err
	}
	oldestTime, newestTime, err := findRestorableRange(directory, manifest.Files, maxProgress)
	if err != nil || oldestTime == math.MaxInt64 {
		return manifest, err
	}
	newestTime = max(newestTime, oldestTime)
	historyEnd, err := findHistoryEnd(directory, manifest)
	if err != nil {
		return manifest, err
	}
	// A backup of an earlier release states no settings. Its labels stay, since the cluster may store the same series.
	labelSettings := cmp.Or(manifest.LabelSettings, epoch.LabelSettings)
	recordedFiles := slices.DeleteFunc(slices.Clone(manifest.Files), func(file File) bool { return file.Name != recordedFileName })
	var refusal error
	for _, stage := range []struct {
		name             string
		files            []File
		minTime, maxTime int64
		isProgress       bool
	}{
		{"restoring", manifest.Files, math.MinInt64, newestTime - progressWidth, false},
		{"restoring the samples of fast producers", manifest.Files, newestTime + 1, math.MaxInt64, false},
		{"restoring the newest samples", manifest.Files, newestTime - progressWidth + 1, newestTime, true},
		// The cluster has skipped the points of its unstored steps, and may since have stored those steps without their inputs.
		{"restoring the newest points of recording rules", recordedFiles, math.MinInt64, math.MaxInt64, false},
	} {
		options := restoreOptions{minTime: stage.minTime, maxTime: stage.maxTime, isProgress: stage.isProgress, historyEnd: historyEnd, labelSettings: labelSettings}
		stageRefusal, err := s.sendRange(ctx, stage.name, stage.files, options)
		if refusal = cmp.Or(refusal, stageRefusal); err != nil {
			return manifest, err
		}
	}
	if refusal == nil {
		if err = s.finishRestore(ctx, manifest, oldestTime, newestTime); !errors.Is(err, ErrSamplesRefused) {
			return manifest, err
		}
		refusal = err
	}
	return manifest, fmt.Errorf("the cluster refused some samples and saved the others; for example: %w", refusal)
}

// findMaxProgress returns the newest timestamp that may move the watermark. A fast producer must not
// take it so far that the others cannot resume where the backup ends.
func findMaxProgress(directory string, manifest Manifest, lateness int64) (int64, error) {
	maxProgress := manifest.Watermark + max(lateness, topology.MaxLateness)/2
	if manifest.GetNewestTime()-manifest.Watermark <= batch.MaxClockLead+progressWidth {
		return maxProgress, nil
	}
	// No fast clock explains this lead, so the source's watermark was behind, and does not show where its senders were.
	resumeTime, err := findResumeTime(directory, manifest.Files, manifest.Watermark-lateness, lateness)
	// An idle watermark stops half a lateness window after the pane of the newest progress.
	return max(maxProgress, min(resumeTime, manifest.GetNewestTime())+max(lateness/2-topology.PaneWidth, 0)), err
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

// finishRestore waits for the watermark, and checks that the oldest samples have not expired.
func (s *session) finishRestore(ctx context.Context, manifest Manifest, oldestTime, newestTime int64) error {
	epoch, err := s.waitForWatermark(ctx, newestTime)
	if err != nil {
		return err
	}
	// The restore itself takes the watermark past that of the backup, so that under an equal
	// retention a few minutes expire, as they have in the source.
	lead := min(max(epoch.Watermark-manifest.Watermark, 0), batch.MaxClockLead+epoch.Lateness)
	return s.checkRetention(ctx, epoch, oldestTime+lead)
}

// sendRange restores the samples that options select. refusal is one ErrSamplesRefused, or nil.
func (s *session) sendRange(ctx context.Context, stage string, files []File, options restoreOptions) (refusal, err error) {
	files = slices.DeleteFunc(slices.Clone(files), func(file File) bool { return file.NewestTime < options.minTime || file.MinTime > options.maxTime })
	if len(files) == 0 {
		return nil, nil
	}
	_, size := Manifest{Files: files}.SumFiles()
	s.progress.StartStage(stage, size)
	for _, options.isUnstored = range []bool{true, false} {
		fileRefusal, err := s.sendPages(ctx, options, func(send func([]byte) error) (err error) {
			for index := 0; index < len(files) && err == nil; index++ {
				if (files[index].Name == recordedFileName) != options.isUnstored {
					continue
				}
				err = readPages(s.directory, files[index], func(page []byte) error {
					defer s.progress.Done.Add(4 + int64(len(page)))
					return send(page)
				})
			}
			return err
		})
		if refusal = cmp.Or(refusal, fileRefusal); err != nil {
			return refusal, err
		}
	}
	return refusal, nil
}
