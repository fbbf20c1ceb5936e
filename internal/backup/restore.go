package backup

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"slices"
	"time"

	"panedb/internal/api"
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
	if _, err := s.openEpoch(ctx, 0); err != nil {
		return Manifest{}, err
	}
	manifest, err := Verify(ctx, directory, progress)
	if err != nil || len(manifest.Files) == 0 {
		return manifest, err
	}
	newestTime := manifest.Files[len(manifest.Files)-1].NewestTime
	refusal, err := s.sendRange(ctx, "restoring", manifest.Files, math.MinInt64, newestTime-progressWidth, false)
	if err != nil {
		return manifest, err
	}
	newestRefusal, err := s.sendRange(ctx, "restoring the newest samples", manifest.Files, newestTime-progressWidth+1, newestTime, true)
	if err != nil {
		return manifest, err
	}
	refusal = cmp.Or(refusal, newestRefusal)
	if refusal != nil {
		return manifest, fmt.Errorf("the cluster refused some samples and saved the others; for example: %w", refusal)
	}
	return manifest, s.waitForWatermark(ctx, newestTime)
}

// sendRange restores the samples in [minTime, maxTime]. refusal is one ErrSamplesRefused, or nil.
func (s *session) sendRange(ctx context.Context, stage string, files []File, minTime, maxTime int64, isProgress bool) (refusal, err error) {
	files = slices.DeleteFunc(slices.Clone(files), func(file File) bool { return file.NewestTime < minTime || file.MinTime > maxTime })
	_, size := Manifest{Files: files}.SumFiles()
	s.progress.StartStage(stage, size)
	return s.sendPages(ctx, minTime, maxTime, isProgress, func(send func([]byte) error) (err error) {
		for index := 0; index < len(files) && err == nil; index++ {
			err = readPages(s.directory, files[index], func(page []byte) error {
				defer s.progress.Done.Add(4 + int64(len(page)))
				return send(page)
			})
		}
		return err
	})
}
