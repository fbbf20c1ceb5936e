package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"math"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"panedb/internal/disk"
	"panedb/internal/ingest/batch"
	"panedb/internal/partition"
	"panedb/internal/rules/recording"
	"panedb/internal/rules/ruleeval"
	"panedb/internal/tenant"
	"panedb/internal/topology"
)

// resumedBatchBytes is the size of the files after which a restore by samples notes its progress.
const resumedBatchBytes = 16 << 20

// errIncomplete starts the error of a restore that has sent everything.
var errIncomplete = errors.New("the restore has ended, but the cluster lacks a part of the backup")

// sampleRun restores the pages of one tenant through the write path, and the state of its rules.
type sampleRun struct {
	session
	manifest pageSet
	// installed holds the partitions that have the backup's checkpoints, and so no page in manifest. minWatermark is theirs, or 0.
	installed    map[int]bool
	minWatermark int64
	// The restore covers the samples from oldestTime on. It moves the watermark to newestTime, which is at most maxProgress.
	oldestTime, newestTime, maxProgress int64
	// progressLimit bounds both: it is the highest watermark that the senders of the source allowed.
	progressLimit int64

	epoch   epochInfo
	plan    recording.ImportPlan
	request recording.Restore
	options restoreOptions
	// hasBegun and isAdopted are set by beginRestore.
	hasBegun, isAdopted bool
	// prematureNames is the run's part of recording.ImportPlan.PrematureNames after beginRestore.
	prematureNames []string
	// isRerun reports that an earlier run of the unfinished restore has saved samples.
	isRerun bool
	// stateFiles is the result of selectStateFiles.
	stateFiles []File
	// sharedSeries is set by sendSeries.
	sharedSeries sharedSeries
	// sourceID, sourceReplicaLabels and omission are those of repository.Manifest and repository.Tenant.
	sourceID            string
	sourceReplicaLabels []string
	omission            string
	// workDirectory is that of withWorkDirectory.
	workDirectory string
	// refusal is one ErrSamplesRefused, or a refusal of metadata, or nil.
	refusal error
}

func (s *session) newSampleRun(tenantName string, restoreID int64, directory string, pages pageSet) *sampleRun {
	run := &sampleRun{session: s.withTenant(tenantName), manifest: pages, options: restoreOptions{restoreID: restoreID}, oldestTime: math.MaxInt64, newestTime: math.MinInt64, progressLimit: math.MaxInt64}
	run.directory = directory
	return run
}

// withTenant sends no header for tenant.Anonymous, since the cluster may ignore it.
func (s *session) withTenant(name string) session {
	changed := *s
	if changed.client.Tenant = name; name == tenant.Anonymous.String() {
		changed.client.Tenant = ""
	}
	return changed
}

func (s *session) getTenantName() string { return cmp.Or(s.client.Tenant, tenant.Anonymous.String()) }

// restoreSamples saves the samples of runs, and waits until they can be queried. If the cluster then lacks a part, it returns errIncomplete with each cause.
func restoreSamples(ctx context.Context, claim *claimHolder, workDirectory string, runs []*sampleRun) (warning string, err error) {
	// No run sends before all are checked, and none moves the watermark before all have sent.
	var manifests []pageSet
	for _, run := range runs {
		run.workDirectory, run.isRerun = workDirectory, claim.HasWritten
		if err := run.checkSamples(ctx); err != nil {
			return "", err
		}
		manifests = append(manifests, run.manifest)
	}
	maxProgress, err := findMaxProgress(runs[0].directory, runs[0].epoch.Lateness, manifests...)
	for _, run := range runs {
		if err == nil {
			err = run.setTimeRange(maxProgress)
		}
	}
	if err == nil {
		err = claim.announceWrite(ctx)
	}
	for _, run := range runs {
		if err == nil {
			err = run.announceSamples(ctx)
		}
	}
	if err != nil {
		return "", err
	}
	runs = slices.DeleteFunc(slices.Clone(runs), func(run *sampleRun) bool { return !run.hasBegun && run.refusal == nil })
	if err := sendPendingDeletions(ctx, runs); err != nil {
		return "", err
	}
	for _, run := range runs {
		if err := run.sendSeries(ctx); err != nil {
			return "", err
		}
	}
	if err := claim.checkRecoveries(ctx); err != nil { // The leases still hold the rules.
		return "", err
	}
	warning, err = finishRuns(ctx, runs)
	if err == nil || errors.Is(err, errIncomplete) {
		err = cmp.Or(claim.checkRecoveries(ctx), claim.confirmOrphanedDeletions(ctx, workDirectory), err)
	}
	return warning, err
}

// finishRuns moves the watermark, which all tenants share, and only then checks what each of them has.
func finishRuns(ctx context.Context, runs []*sampleRun) (warning string, err error) {
	var epoch epochInfo
	for _, run := range slices.Backward(runs) { // The first, of tenant.Anonymous, tells the next run of an install that it is unfinished.
		if epoch, err = run.finishRestore(ctx); err != nil {
			return "", err
		}
	}
	if len(runs) == 0 {
		return "", nil
	}
	sizeCutoff, err := runs[0].measureSizeCutoff(ctx, epoch)
	if err != nil {
		return "", err
	}
	var omissions []error
	for _, run := range runs {
		warning = cmp.Or(warning, run.describeHiddenSamples(epoch))
		if err := run.checkExpiry(ctx, epoch, sizeCutoff); errors.Is(err, ErrSamplesRefused) {
			run.refusal = cmp.Or(run.refusal, err)
		} else if err != nil {
			return "", err
		}
		if run.refusal != nil {
			omissions = append(omissions, fmt.Errorf("tenant %q: the cluster refused some samples and saved the others; for example: %w", run.getTenantName(), run.refusal))
		}
		if run.omission != "" && !run.computesPoints() {
			omissions = append(omissions, ErrRulesOmitted.Errorf("tenant %q: the backup lacks recorded points, which only a restore into an empty cluster computes again: %s", run.getTenantName(), run.omission))
		}
		if len(run.prematureNames) > 0 {
			omissions = append(omissions, ErrRulesOmitted.Errorf("tenant %q: the cluster had stored points of %.2000s before this restore, and those whose windows reach back to %s lack the backup's samples",
				run.getTenantName(), strings.Join(run.prematureNames, ", "), formatTime(run.request.NewestTime)))
		}
		if err := run.checkGroups(ctx); errors.Is(err, ErrRulesOmitted) {
			omissions = append(omissions, err)
		} else if err != nil {
			return "", err
		}
	}
	if len(omissions) == 0 {
		return warning, nil
	}
	// The message is one line, which the command ends with the ID of the first cause.
	err = fmt.Errorf("%w: %w", errIncomplete, omissions[0])
	for _, omission := range omissions[1:] {
		err = fmt.Errorf("%w; %w", err, omission)
	}
	return warning, err
}

// checkSamples changes nothing in the cluster.
func (r *sampleRun) checkSamples(ctx context.Context) (err error) {
	if err := r.client.CheckTenant(ctx); err != nil {
		return err
	} else if !r.hasBegun {
		if r.epoch, r.plan, err = r.fetchPlan(ctx); err != nil {
			return err
		}
	}
	// A backup of an earlier release states no settings. Its labels stay, since the cluster may store the same series.
	r.options.labelSettings = cmp.Or(r.manifest.LabelSettings, r.epoch.LabelSettings)
	if r.stateFiles, err = selectStateFiles(r.manifest, r.epoch); err != nil {
		return err
	}
	refused, err := newRangeMatcher(slices.DeleteFunc(slices.Clone(r.plan.Refused), func(refused recording.SampleRange) bool {
		return r.sourceID != "" && refused.ExemptSourceID == r.sourceID
	}))
	for _, file := range r.manifest.Files {
		if err == nil && refused.overlapsFile(file) {
			err = readSeries(r.directory, file, refused.checkSeries)
		}
	}
	return err
}

// setTimeRange takes the result of findMaxProgress.
func (r *sampleRun) setTimeRange(maxProgress int64) error {
	oldestTime, newestTime, err := findRestorableRange(r.directory, r.manifest.listSampleFiles(), maxProgress)
	r.oldestTime, r.newestTime, r.maxProgress = min(r.oldestTime, oldestTime), min(max(r.newestTime, newestTime), r.progressLimit), min(max(r.maxProgress, maxProgress), r.progressLimit)
	return err
}

// beginRestore announces a restore whose newest sample is at newestTime.
func (r *sampleRun) beginRestore(ctx context.Context, newestTime int64, restoredLabels ruleeval.RestoredLabels) (err error) {
	r.request = recording.Restore{ID: r.options.restoreID, HistoryEnd: r.manifest.Watermark, NewestTime: newestTime, SkipsHistory: r.plan.SkipsHistory, Labels: restoredLabels}
	r.request.SourceID = r.sourceID
	if len(r.manifest.Rules) > 0 {
		if r.request.Source, err = decodeRules(r.manifest.Rules); len(r.request.Source.Namespaces) > 0 && r.epoch.ClusterVersion < topology.ClusterVersion5 {
			err = fmt.Errorf("the backup has groups of the ruler API, which need cluster version %d, and the cluster is at %d; upgrade all its nodes", topology.ClusterVersion5, r.epoch.ClusterVersion)
		}
	} else {
		r.request.HistoryEnd, r.request.Source.Names, err = findLegacyBoundaries(r.directory, r.manifest)
	}
	if err == nil { // A node of an earlier release does not check it.
		err = checkDeletionSupport(r.epoch.ClusterVersion, r.request, r.keepsDeletionsPending())
	}
	if err == nil {
		r.isAdopted, err = r.sendBegin(ctx, beginRequest{Restore: &r.request})
	}
	if err == nil && !r.isAdopted && len(r.request.Source.Names) > 0 && r.sourceID != r.epoch.ClusterID { // A cluster has had the samples of its own backup.
		var plan recording.ImportPlan
		_, plan, err = r.fetchPlan(ctx)
		r.prematureNames = plan.PrematureNames[r.options.restoreID]
	}
	r.hasBegun = err == nil
	return err
}

// computesPoints reports whether the cluster computes the backup's unstored points. After an earlier run has ended
// its lease, it can have stored them, with the changes of late samples and of the restored deletions.
func (r *sampleRun) computesPoints() bool {
	return r.isAdopted || r.isRerun && r.plan.AdoptedWatermark != 0 && r.plan.AdoptedWatermark == r.request.HistoryEnd
}

// keepsDeletionsPending reports whether this run, or one that it continues, has been adopted.
func (r *sampleRun) keepsDeletionsPending() bool {
	return r.isAdopted || r.plan.Adoption.RestoreID == r.options.restoreID
}

// listSelectingPartitions returns those in which a restored deletion has made a new selection.
func (r *sampleRun) listSelectingPartitions(pending recording.Deletion, partitionCount int) (ids []int) {
	for id := range partitionCount {
		if !r.installed[id] || !pending.KeepsID {
			ids = append(ids, id)
		}
	}
	return ids
}

// announceSamples begins the run, unless it has neither samples nor groups of the ruler API.
func (r *sampleRun) announceSamples(ctx context.Context) error {
	if err := r.sendMetadata(ctx); err != nil || r.hasBegun {
		return err
	} else if state, err := decodeRules(r.manifest.Rules); err != nil || r.oldestTime == math.MaxInt64 && len(state.Namespaces) == 0 {
		return err
	}
	restoredLabels, err := r.listRestoredLabels()
	if err != nil {
		return err
	}
	return r.beginRestore(ctx, r.manifest.getNewestTime(), restoredLabels)
}

// sendMetadata saves what fits, so that a limit costs no sample. It omits all for a cluster of an earlier release, which gets it again from the senders.
func (r *sampleRun) sendMetadata(ctx context.Context) error {
	const entriesPerRequest = 200
	if r.epoch.ClusterVersion < topology.ClusterVersion5 {
		return nil
	}
	for entries := range slices.Chunk(r.manifest.Metadata, entriesPerRequest) {
		if _, err := r.sendBegin(ctx, beginRequest{Metadata: entries}); errors.Is(err, batch.MetadataLimit.ID()) {
			r.refusal = cmp.Or(r.refusal, err)
		} else if err != nil {
			return err
		}
	}
	return nil
}

// sendPendingDeletions sends those of all adopted runs by ascending ID, since a partition begins them only in that order.
func sendPendingDeletions(ctx context.Context, runs []*sampleRun) error {
	senders := map[uint64]func() error{}
	for _, run := range runs {
		isPending, err := run.confirmAbandonedDeletions(ctx)
		if err != nil {
			return err
		}
		for index := 0; run.keepsDeletionsPending() && index < len(run.request.Source.Deletions); index++ {
			if !isPending[index] {
				senders[run.request.Source.Deletions[index].ID] = func() error { return run.sendPendingDeletion(ctx, index) }
			}
		}
	}
	for _, id := range slices.Sorted(maps.Keys(senders)) {
		if err := senders[id](); err != nil {
			return err
		}
	}
	return nil
}

// sendPendingDeletion makes a deletion pending when the cluster has exactly the samples that it selects, unless an earlier run has.
func (r *sampleRun) sendPendingDeletion(ctx context.Context, index int) error {
	var lastID uint64
	if r.plan.Adoption.RestoreID == r.options.restoreID {
		lastID = r.plan.Adoption.LastDeletionID
	}
	deletion, files := r.request.Source.Deletions[index], r.getPendingFiles(index)
	deletion.KeepsID = len(r.installed) > 0
	deletion.IsPartlyInstalled = deletion.KeepsID && len(r.installed) < r.epoch.PartitionCount
	deletion.NewestTime = pageSet{Files: files, Watermark: min(deletion.Watermark, deletion.MaxTime)}.getNewestTime()
	deletion.UnconfirmedBy = r.options.restoreID
	if deletion.ID < lastID { // An interrupted run can have left lastID unconfirmed.
		return nil
	} else if deletion.ID > lastID {
		if err := r.sendFiles(ctx, "restoring a pending deletion", files); err != nil {
			return err
		} else if _, err := r.sendBegin(ctx, beginRequest{Deletion: &deletion}); err != nil {
			return err
		}
	}
	return r.confirmDeletion(ctx, files)
}

// sendSeries restores the samples that no pending deletion selects, and their sender state.
func (r *sampleRun) sendSeries(ctx context.Context) error {
	files, omitted := r.manifest.Files, r.request.Source.DeletedPoints
	if r.computesPoints() {
		files = slices.DeleteFunc(slices.Clone(files), File.isRecorded)
	}
	// The installed partitions have those points until their deletion ends, and must not get them again afterwards.
	if r.isAdopted && len(r.installed) < r.epoch.PartitionCount {
		omitted = nil
	}
	overlapStart, err := r.findOverlapStart(ctx)
	if err != nil {
		return err
	} else if r.sharedSeries, err = findSharedSeries(r.directory, files); err != nil {
		return err
	} else if err := r.sendSenderStates(ctx, partition.Identities); err != nil {
		return err
	} else if err := r.sendSenderStates(ctx, partition.AllOwnerships); err != nil {
		return err
	} else if err := r.sendUnsentFiles(ctx, files, omitted); err != nil {
		return err
	} else if err := r.sendClientSamples(ctx); err != nil {
		return err
	} else if err := r.sendSharedPoints(ctx, files, omitted); err != nil {
		return err
	} else if err := r.sendSpans(ctx, files, overlapStart); err != nil {
		return err
	}
	return r.sendSenderStates(ctx, partition.Elections)
}

// sendUnsentFiles omits the files that an interrupted run has saved, unless the cluster may have lost samples since.
func (r *sampleRun) sendUnsentFiles(ctx context.Context, files []File, omitted []recording.SampleRange) error {
	if len(files) == 0 {
		return nil
	}
	historyID, err := r.fetchHistoryID(ctx)
	if err != nil {
		return err
	}
	_, size := sumFiles(files)
	r.progress.StartStage("restoring", size)
	for len(files) > 0 {
		count, batchBytes := 0, int64(0)
		for ; count < len(files) && batchBytes < resumedBatchBytes; count++ {
			batchBytes += files[count].Size
		}
		markerPath := filepath.Join(r.workDirectory, "sent-"+hashJSON([]any{historyID, files[:count], omitted}))
		if _, err := os.Stat(markerPath); err == nil {
			r.progress.Done.Add(batchBytes)
		} else if err := r.sendFilesExcept(ctx, files[:count], omitted); err != nil {
			return err
		} else if r.refusal == nil { // The next run must report a refusal too.
			_ = os.WriteFile(markerPath, nil, disk.PrivateFileMode) // Without it, that run sends the files again.
		}
		files = files[count:]
	}
	return nil
}

func (r *sampleRun) sendFiles(ctx context.Context, stage string, files []File) error {
	_, size := sumFiles(files)
	r.progress.StartStage(stage, size)
	return r.sendFilesExcept(ctx, files, nil)
}

// sendFilesExcept restores the samples of files that are in none of omittedRanges.
func (r *sampleRun) sendFilesExcept(ctx context.Context, files []File, omittedRanges []recording.SampleRange) error {
	omitted, err := newRangeMatcher(omittedRanges)
	if err != nil {
		return err
	}
	if r.options.labelSettings == r.epoch.LabelSettings {
		return r.sendSelectedSeries(ctx, r.options, files, omitted, nil)
	}
	ruleOptions := r.options
	ruleOptions.labelSettings = r.epoch.LabelSettings
	if err := r.sendSelectedSeries(ctx, ruleOptions, files, omitted, r.isRuleOutput); err != nil {
		return err
	}
	_, size := sumFiles(files)
	r.progress.Done.Add(-size)
	return r.sendSelectedSeries(ctx, r.options, files, omitted, func(series Series) bool { return !r.isRuleOutput(series) })
}

// sendSelectedSeries is sendFilesExcept for the series for which isSelected holds, or for all if that is nil.
func (r *sampleRun) sendSelectedSeries(ctx context.Context, options restoreOptions, files []File, omitted rangeMatcher, isSelected func(Series) bool) error {
	options.mayInterleave = len(r.request.Source.Deletions) > 0 // The samples that those select have files of their own.
	for _, options.isUnstored = range []bool{true, false} {
		refusal, err := r.sendPages(ctx, options, func(send func([]byte) error) (err error) {
			if isSelected != nil {
				send = selectSeries(isSelected, send)
			}
			if options.isUnstored && len(r.sharedSeries) > 0 { // sendSharedPoints sends those.
				send = selectSeries(func(series Series) bool { return !r.sharedSeries.contains(series) }, send)
			}
			for _, file := range files {
				if err != nil || file.isRecorded() != options.isUnstored {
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

// finishRestore returns an epoch whose watermark covers the run.
func (r *sampleRun) finishRestore(ctx context.Context) (epochInfo, error) {
	if r.minWatermark != 0 {
		if err := r.sendUpdate(ctx, clusterUpdate{MinWatermark: r.minWatermark}); err != nil {
			return epochInfo{}, err
		}
	}
	newestTime := max(r.newestTime, 0)
	if r.oldestTime != math.MaxInt64 && newestTime == 0 { // All its samples are after maxProgress.
		newestTime = min(r.oldestTime, r.maxProgress)
	}
	return r.sendFinish(ctx, r.options, newestTime)
}

// describeHiddenSamples returns a warning if the watermark of epoch waits for senders before the run's last sample.
func (r *sampleRun) describeHiddenSamples(epoch epochInfo) string {
	end := min(r.request.NewestTime, epoch.Clock-maxWatermarkAge)
	if r.oldestTime == math.MaxInt64 || end <= max(r.maxProgress, epoch.Watermark) {
		return ""
	}
	return formatHiddenSamples(epoch, end)
}

// formatHiddenSamples returns the warning for saved samples from the watermark of epoch to end.
func formatHiddenSamples(epoch epochInfo, end int64) string {
	return fmt.Sprintf("the samples after %s are saved, but queries omit them while the watermark waits for the senders that were behind in the backup; "+
		"if those will not continue, POST /api/v1/admin/watermark?time=%s", formatTime(epoch.Watermark), formatTime(end+topology.PaneWidth))
}

// checkExpiry returns ErrSamplesRefused if the run's oldest samples have expired at epoch, or precede sizeCutoff.
func (r *sampleRun) checkExpiry(ctx context.Context, epoch epochInfo, sizeCutoff int64) error {
	if r.oldestTime == math.MaxInt64 {
		return nil
	}
	// The restore itself takes the watermark past that of the backup, so that under an equal
	// retention a few minutes expire, as they have in the source.
	lead := min(max(epoch.Watermark-r.manifest.Watermark, 0), batch.MaxClockLead+epoch.Lateness)
	return r.checkRetention(ctx, epoch, r.oldestTime+lead, sizeCutoff)
}
