package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"

	"github.com/zeebo/xxh3"

	"panedb/internal/api"
	"panedb/internal/ingest/batch"
	"panedb/internal/partition"
	"panedb/internal/rules/recording"
	"panedb/internal/topology"
)

// Verify checks the manifest and the checksum of every file of a backup.
func Verify(ctx context.Context, directory string, progress *Progress) (Manifest, error) {
	manifest, err := readManifest(directory)
	if err != nil {
		return manifest, err
	}
	_, size := manifest.SumFiles()
	progress.StartStage("verifying", size)
	for _, file := range manifest.listAllFiles() {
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

// restoreRun is the state of one Restore.
type restoreRun struct {
	session
	manifest Manifest
	request  recording.Restore
	options  restoreOptions
	// stateFiles is the result of selectStateFiles.
	stateFiles []File
	// refusal is one ErrSamplesRefused, or nil.
	refusal error
}

// Restore verifies a backup, saves its samples in a cluster, and waits until they
// can be queried. If the cluster refuses some, it saves the others and returns
// ErrSamplesRefused. After any other error it can be run again.
func Restore(ctx context.Context, client api.Client, directory string, progress *Progress) (_ Manifest, err error) {
	r := &restoreRun{session: session{client, directory, progress}}
	if _, err = r.openEpoch(ctx, map[string]int64{"min_watermark": 0}); err == nil {
		r.manifest, err = Verify(ctx, directory, progress)
	}
	if err == nil {
		err = r.restoreSamples(ctx)
	}
	if err = cmp.Or(err, r.refusal); errors.Is(err, ErrSamplesRefused) {
		err = fmt.Errorf("the cluster refused some samples and saved the others; for example: %w", cmp.Or(r.refusal, err))
	}
	return r.manifest, err
}

func (r *restoreRun) restoreSamples(ctx context.Context) error {
	epoch, plan, err := r.fetchPlan(ctx)
	if err != nil {
		return err
	}
	maxProgress, err := findMaxProgress(r.directory, r.manifest, epoch.Lateness)
	if err != nil {
		return err
	}
	oldestTime, newestTime, err := findRestorableRange(r.directory, r.manifest.listSampleFiles(), maxProgress)
	if err != nil || oldestTime == math.MaxInt64 {
		return err
	}
	// A backup of an earlier release states no settings. Its labels stay, since the cluster may store the same series.
	r.options = restoreOptions{labelSettings: cmp.Or(r.manifest.LabelSettings, epoch.LabelSettings), restoreID: int64(xxh3.HashString(r.manifest.FilesSHA256) | 1)}
	if r.stateFiles, err = selectStateFiles(r.manifest, epoch); err != nil {
		return err
	}
	isAdopted, err := r.beginRestore(ctx, plan)
	if err == nil && plan.Adoption.RestoreID == r.options.restoreID {
		err = r.sendPendingDeletions(ctx, plan.Adoption.LastDeletionID)
	} else if err == nil && isAdopted {
		err = r.sendPendingDeletions(ctx, 0)
	}
	if err == nil {
		err = r.sendSeries(ctx, isAdopted)
	}
	if err != nil {
		return err
	}
	return r.finishRestore(ctx, oldestTime, max(newestTime, oldestTime), maxProgress)
}

func (r *restoreRun) beginRestore(ctx context.Context, plan recording.ImportPlan) (isAdopted bool, err error) {
	refused, err := newRangeMatcher(plan.Refused)
	for _, file := range r.manifest.Files {
		if err == nil && refused.overlapsFile(file) {
			err = readSeries(r.directory, file, refused.checkSeries)
		}
	}
	if err != nil {
		return false, err
	}
	r.request = recording.Restore{ID: r.options.restoreID, HistoryEnd: r.manifest.Watermark, NewestTime: r.manifest.GetNewestTime(), SkipsHistory: plan.SkipsHistory}
	if len(r.manifest.Rules) > 0 {
		r.request.Source, err = r.manifest.decodeRules()
	} else {
		r.request.HistoryEnd, r.request.Source.Names, err = findLegacyBoundaries(r.directory, r.manifest)
	}
	if err != nil {
		return false, err
	}
	return r.sendBegin(ctx, beginRequest{Restore: &r.request})
}

// sendPendingDeletions makes each deletion after lastID pending when the cluster has exactly the samples that it selects.
func (r *restoreRun) sendPendingDeletions(ctx context.Context, lastID uint64) error {
	for index, files := range r.manifest.PendingFiles {
		deletion := r.request.Source.Deletions[index]
		deletion.NewestTime = Manifest{Files: files, Watermark: min(deletion.Watermark, deletion.MaxTime)}.GetNewestTime()
		deletion.UnconfirmedBy = r.options.restoreID
		if deletion.ID > lastID {
			if err := r.sendFiles(ctx, "restoring a pending deletion", files, nil); err != nil {
				return err
			} else if _, err := r.sendBegin(ctx, beginRequest{Deletion: &deletion}); err != nil {
				return err
			}
		}
		if deletion.ID < lastID { // An interrupted run can have left lastID unconfirmed.
			continue
		} else if err := r.confirmDeletion(ctx, files); err != nil {
			return err
		}
	}
	return nil
}

// sendSeries restores the samples that no pending deletion selects, and their sender state.
func (r *restoreRun) sendSeries(ctx context.Context, isAdopted bool) error {
	files, omitted := r.manifest.Files, r.request.Source.DeletedPoints
	if isAdopted {
		files, omitted = slices.DeleteFunc(slices.Clone(files), func(file File) bool { return file.Name == recordedFileName }), nil
	}
	if err := r.sendSenderStates(ctx, partition.Identities); err != nil {
		return err
	} else if err := r.sendFiles(ctx, "restoring", files, omitted); err != nil {
		return err
	}
	return r.sendSenderStates(ctx, partition.Elections)
}

// sendFiles restores the samples of files that are in none of omittedRanges.
func (r *restoreRun) sendFiles(ctx context.Context, stage string, files []File, omittedRanges []recording.SampleRange) error {
	omitted, err := newRangeMatcher(omittedRanges)
	if err != nil {
		return err
	}
	_, size := Manifest{Files: files}.SumFiles()
	r.progress.StartStage(stage, size)
	options := r.options
	for _, options.isUnstored = range []bool{true, false} {
		refusal, err := r.sendPages(ctx, options, func(send func([]byte) error) (err error) {
			for _, file := range files {
				if err != nil || (file.Name == recordedFileName) != options.isUnstored {
					continue
				}
				err = readPages(r.directory, file, func(page []byte) error {
					defer r.progress.Done.Add(4 + int64(len(page)))
					if omitted.overlapsFile(file) {
						return omitted.filterPage(page, send)
					}
					return send(page)
				})
			}
			return err
		})
		if r.refusal = cmp.Or(r.refusal, refusal); err != nil {
			return err
		}
	}
	return nil
}

// finishRestore waits for the watermark, and checks that the oldest samples have not expired.
func (r *restoreRun) finishRestore(ctx context.Context, oldestTime, newestTime, maxProgress int64) error {
	epoch, err := r.sendFinish(ctx, r.options, newestTime)
	if err != nil {
		return err
	}
	if end := min(r.request.NewestTime, epoch.Clock-maxWatermarkAge); end > max(maxProgress, epoch.Watermark) {
		r.manifest.Warning = fmt.Sprintf("the samples after %s are saved, but queries omit them while the watermark waits for the senders that were behind in the backup; "+
			"if those will not continue, POST /api/v1/admin/watermark?time=%s", formatTime(epoch.Watermark), formatTime(end+topology.PaneWidth))
	}
	// The restore itself takes the watermark past that of the backup, so that under an equal
	// retention a few minutes expire, as they have in the source.
	lead := min(max(epoch.Watermark-r.manifest.Watermark, 0), batch.MaxClockLead+epoch.Lateness)
	return r.checkRetention(ctx, epoch, oldestTime+lead)
}
