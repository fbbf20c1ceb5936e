package backup

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"math"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"

	"github.com/prometheus/common/model"
	"github.com/zeebo/xxh3"

	"panedb/internal/api"
	"panedb/internal/backup/bucket"
	"panedb/internal/backup/repository"
	"panedb/internal/panics"
	"panedb/internal/rules/recording"
	"panedb/internal/rules/ruleeval"
	"panedb/internal/tenant"
	"panedb/internal/topology"
)

// RestoreOptions configure a restore or a verification.
type RestoreOptions struct {
	TargetOptions
	// BackupID is empty for the newest complete backup.
	BackupID string
	// AbandonedID, unless it is empty, is the backup whose unfinished restore ends, with what it has saved.
	AbandonedID string
}

// Restore saves a backup in a cluster, and waits until it can be queried. With client.Tenant it restores only that tenant.
// If the cluster refuses some samples, it saves the others and returns ErrSamplesRefused. After any other error it can be run again, and continues.
func Restore(ctx context.Context, client api.Client, options RestoreOptions, progress *Progress) (result Result, err error) {
	s, err := openTarget(ctx, client, options.TargetOptions, progress)
	if err != nil {
		return result, err
	}
	epoch, err := s.openEpoch(ctx, map[string]int64{"min_watermark": 0})
	if err != nil {
		return result, err
	}
	checkNewest := func(ids []string) error { return s.checkNewestBackup(ctx, ids, epoch.ClusterID) }
	hasBackup, err := s.visitBackup(ctx, options.BackupID, checkNewest, func(ctx context.Context, backup *repository.Manifest) (err error) {
		result, err = s.repeatRestore(ctx, epoch, func(epoch epochInfo) (Result, error) { return s.restoreBackup(ctx, epoch, backup, options.AbandonedID) })
		return err
	})
	if err != nil {
		releaseAlerts(ctx, s.downloadingRuns)
	} else if !hasBackup {
		return s.repeatRestore(ctx, epoch, func(epoch epochInfo) (Result, error) { return s.restoreLegacyBackup(ctx, epoch, options) })
	}
	return result, err
}

// repeatRestore calls run again after each errSamplesLost, and after the first errClaimEnded.
func (s *session) repeatRestore(ctx context.Context, epoch epochInfo, run func(epochInfo) (Result, error)) (Result, error) {
	for hasClaimEnded := false; ; {
		result, err := run(epoch)
		if !errors.Is(err, errSamplesLost) && (hasClaimEnded || !errors.Is(err, errClaimEnded)) {
			return result, err
		}
		hasClaimEnded = errors.Is(err, errClaimEnded)
		if epoch, err = s.waitForEpoch(ctx, map[string]int64{"min_watermark": 0}); err != nil {
			return result, err
		}
	}
}

// Verify reads every chunk of a backup, and checks its checksum. It fails if the backup lacks tenantName, unless that is empty.
func Verify(ctx context.Context, options RestoreOptions, tenantName string, progress *Progress) (result Result, err error) {
	s, err := openTarget(ctx, api.Client{}, options.TargetOptions, progress)
	if err != nil {
		return result, err
	}
	hasBackup, err := s.visitBackup(ctx, options.BackupID, func([]string) error { return nil }, func(ctx context.Context, backup *repository.Manifest) error {
		if tenantName != "" && !slices.ContainsFunc(backup.Tenants, func(listed repository.Tenant) bool { return listed.Name == tenantName }) {
			return fmt.Errorf("backup %s has no tenant %q", backup.ID, tenantName)
		}
		result = describeBackup(backup)
		result.TransferredBytes = result.Size
		s.startByteStage("verifying", result.Size)
		group, ctx := panics.NewGroup(ctx)
		group.SetLimit(cap(s.relaySlots))
		for _, file := range backup.ListFiles() {
			for _, chunk := range file.ListChunks() {
				group.Go(func() error {
					defer progress.Done.Add(chunk.Size)
					return s.visitChunk(ctx, chunk, func([]byte) error { return nil })
				})
			}
		}
		return group.Wait()
	})
	if err == nil && !hasBackup {
		_, result, err = verifyLegacyBackup(ctx, options, tenantName, progress)
	}
	return result, err
}

// Listed is one backup of a target. Err is set if its manifest is damaged.
type Listed struct {
	Result
	ClusterID string
	Err       error
	// restoredBackups is that of repository.Manifest. legacyID is set for a backup of an earlier release.
	restoredBackups []string
	legacyID        string
}

// List returns the backups of a target, oldest first.
func List(ctx context.Context, options TargetOptions, progress *Progress) (backups []Listed, err error) {
	s, err := openTarget(ctx, api.Client{}, options, progress)
	if err != nil {
		return nil, err
	}
	ids, err := s.repository.ListBackups(ctx)
	if err != nil {
		return nil, err
	}
	return s.listBackups(ctx, ids)
}

// maxPrunedBackups bounds how often a command continues with a newer backup. One that is slower than the source's pruning would never end.
const maxPrunedBackups = 5

// visitBackup keeps a backup from being pruned during visit, unless the target is read-only. An empty
// id selects the newest, and then its successor if that is pruned, unless checkNewest fails for the IDs of all backups.
func (s *targetSession) visitBackup(ctx context.Context, id string, checkNewest func(ids []string) error, visit func(context.Context, *repository.Manifest) error) (hasBackup bool, err error) {
	s.progress.StartStage("listing the target", 1)
	isNewest := id == ""
	if strings.HasPrefix(id, legacyIDPrefix) {
		return false, nil
	} else if isNewest {
		ids, err := s.repository.ListBackups(ctx)
		if err != nil || len(ids) == 0 {
			return false, err
		} else if err := checkNewest(ids); err != nil {
			return true, err
		}
		id = ids[len(ids)-1]
	}
	// A restore that loses its lock continues, and fails only if it misses a chunk.
	if lock, err := s.repository.LockForRestore(ctx, id); err == nil {
		defer lock.Release()
	} else if !errors.Is(err, bucket.ErrRefused) {
		return true, err
	}
	backup, err := s.repository.ReadManifest(ctx, id)
	if err == nil {
		err = s.repository.CheckChunks(ctx, backup)
	}
	if err == nil {
		err = visit(ctx, backup)
	}
	// Pruning can precede the lock, and a read-only target gives none. A restore reads all chunks before it saves a sample.
	if errors.Is(err, ErrInvalid) || errors.Is(err, bucket.ErrNotFound) {
		if ids, _ := s.repository.ListBackups(ctx); len(ids) > 0 && !slices.Contains(ids, id) {
			if backup != nil {
				s.prunedCount++
			}
			if isNewest && s.prunedCount <= maxPrunedBackups {
				return s.visitBackup(ctx, "", checkNewest, visit)
			} else if backup != nil {
				return true, fmt.Errorf("backup %s was pruned while it was read; allow this command to write its lock to the target, or keep more backups: %w", id, err)
			}
		}
	}
	if errors.Is(err, ErrInvalid) {
		err = fmt.Errorf("backup %s: %w; --backup selects another, and `panedb backup --list` prints them", id, err)
	}
	return true, err
}

func hashRestoreID(texts ...string) int64 {
	return int64(xxh3.HashString(fmt.Sprintf("%q", texts)) | 1)
}

func (s *targetSession) restoreBackup(ctx context.Context, epoch epochInfo, backup *repository.Manifest, abandonedID string) (result Result, err error) {
	s.downloadingRuns = nil
	selected, anonymous, states := s.client.Tenant, tenant.Anonymous.String(), ruleStates{}
	// newRun returns that of a tenant, as yet without files.
	newRun := func(name string, rules json.RawMessage, restoreID int64) *sampleRun {
		if len(rules) == 0 {
			rules = []byte("{}")
		}
		run := s.newSampleRun(name, restoreID, "", pageSet{Watermark: backup.Watermark, LabelSettings: backup.LabelSettings, Rules: rules})
		run.sourceID, run.sourceReplicaLabels = backup.ClusterID, backup.ReplicaLabels
		return run
	}
	// runs starts with that of tenant.Anonymous, and has those of the selected tenants with rules.
	runs := []*sampleRun{newRun(anonymous, nil, hashRestoreID(backup.ID, selected))}
	for _, listed := range backup.Tenants {
		if states[listed.Name], err = decodeRules(listed.Rules); err != nil {
			return result, err
		} else if run := newRun(listed.Name, listed.Rules, runs[0].options.restoreID); listed.Name == anonymous {
			runs[0] = run
		} else if len(listed.Rules) > 0 && (selected == "" || selected == listed.Name) {
			runs = append(runs, run)
		}
	}
	first := runs[0]
	senders, isExact := describeSenders(backup)
	request := claimRequest{Claim: restoreClaim{BackupID: backup.ID, Tenant: selected, LeaseIDs: []int64{first.options.restoreID}}, AbandonedID: abandonedID, Senders: senders}
	if selected == "" {
		request.Claim.LeaseIDs = append(request.Claim.LeaseIDs, hashRestoreID(backup.ID))
	}
	request.InitialDocuments = listInitialDocuments(backup, states)
	claim, err := s.startClaim(ctx, epoch, request)
	if err != nil {
		return result, err
	} else if err := s.sendImportSources(ctx, backup); err != nil {
		return result, err
	} else if first.epoch, first.plan, err = first.fetchPlan(ctx); err != nil {
		return result, err
	}
	result = describeBackup(backup)
	install := &installRun{targetSession: s, backup: backup, claim: claim, restoreID: hashRestoreID(backup.ID), isIntact: true}
	if err = install.installBackup(ctx, runs); err != nil {
		return result, err
	}
	result.TransferredBytes = install.downloadedBytes.Load()
	result.InstalledCount, result.SampleCount = len(first.installed), 0
	for id := range first.installed {
		result.SampleCount += backup.Partitions[id].SampleCount
	}
	if selected != "" && selected != anonymous {
		runs = runs[1:]
	}
	if first.epoch.Watermark == 0 && first.epoch.ClusterVersion >= topology.ClusterVersion5 {
		if err := beginRuns(ctx, runs, result.NewestTime); err != nil {
			return result, err
		}
	}
	if !claim.HasWritten && !claim.hasSentWrite && install.downloadedBytes.Load() == 0 {
		s.downloadingRuns = runs
	}
	err = withWorkDirectory(s.options.TempDirectory, first.epoch.ClusterID, first.options.restoreID, func(directory string) error {
		c := &converter{targetSession: s, backup: backup, workDirectory: directory, selectedTenant: selected, states: states, installed: first.installed}
		defer func() { result.TransferredBytes += c.downloadedBytes.Load() }()
		stopRenewals := startRenewals(ctx, func(ctx context.Context) {
			if len(claim.ReplacedIDs) > 0 || slices.ContainsFunc(runs, func(run *sampleRun) bool { return run.hasBegun }) {
				_ = first.sendUpdate(ctx, clusterUpdate{RestoreID: first.options.restoreID}) // The lease lasts for several renewals.
			}
		})
		converted, err := c.convertPartitions(ctx, install.isIntact)
		stopRenewals()
		if err != nil {
			return err
		}
		for _, name := range slices.Sorted(maps.Keys(converted)) {
			if !slices.ContainsFunc(runs, func(run *sampleRun) bool { return run.getTenantName() == name }) {
				runs = append(runs, newRun(name, nil, first.options.restoreID))
			}
		}
		if selected != "" && converted[selected] == nil && len(states[selected].Namespaces) == 0 {
			return fmt.Errorf("backup %s has no tenant %q", backup.ID, selected)
		}
		for _, run := range runs {
			if err := c.addFiles(ctx, run, converted); err != nil {
				return err
			}
			sampleCount, _ := sumFiles(run.manifest.listSampleFiles())
			if result.SampleCount += sampleCount; isExact {
				run.progressLimit = senders.getLimit(first.epoch.Lateness, 0)
			}
		}
		if s.downloadingRuns = nil; !install.isIntact {
			result.SampleCount = backup.CountSamples()
		}
		result.Warning, err = restoreSamples(ctx, claim, directory, runs)
		return err
	})
	if backup.HasPartialDeletion {
		result.Warning = strings.TrimSuffix(partialDeletionWarning+"; "+result.Warning, "; ")
	}
	return result, s.checkTenantHeader(ctx, backup, claim.finishClaim(ctx, err, append(backup.RestoredBackups, backup.ID)))
}

// beginRuns precedes the download in an empty cluster, as an install does. Senders can return meanwhile, and the rules must then wait.
func beginRuns(ctx context.Context, runs []*sampleRun, newestTime int64) error {
	runs = slices.DeleteFunc(slices.Clone(runs), func(run *sampleRun) bool { return run.hasBegun })
	for _, run := range runs {
		if err := run.checkSamples(ctx); err != nil {
			return err
		}
	}
	for _, run := range runs {
		if !run.plan.SkipsHistory {
			continue
		} else if err := run.beginRestore(ctx, newestTime, nil); err != nil {
			return err
		}
	}
	return nil
}

// releaseAlerts follows the failure of runs that have saved no sample. Their leases then select no series, and hold only the storing of points.
// After an error here, the leases expire.
func releaseAlerts(ctx context.Context, runs []*sampleRun) {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout/10)
	defer cancel()
	for _, run := range runs {
		if run.hasBegun {
			lease := recording.Restore{ID: run.request.ID, NewestTime: run.request.NewestTime, Labels: ruleeval.RestoredLabels{model.MetricNameLabel: {}}}
			_, _ = run.sendBegin(ctx, beginRequest{Restore: &lease})
		}
	}
}

// sendImportSources fails if an import into the cluster has given the series of another source the same labels.
func (s *targetSession) sendImportSources(ctx context.Context, backup *repository.Manifest) error {
	for _, listed := range backup.Tenants {
		if len(listed.ImportSources) == 0 || s.client.Tenant != "" && s.client.Tenant != listed.Name {
			continue
		}
		own := s.withTenant(listed.Name)
		if err := own.client.CheckTenant(ctx); err != nil {
			return err
		} else if _, err := own.sendBegin(ctx, beginRequest{Sources: listed.ImportSources}); err != nil {
			return err
		}
	}
	return nil
}

// addFiles gives run the converted pages of its tenant and, unless the cluster has adopted its rules, its unstored recorded points.
func (c *converter) addFiles(ctx context.Context, run *sampleRun, converted convertedPartition) error {
	run.directory = c.workDirectory
	for _, listed := range c.backup.Tenants {
		if listed.Name != run.getTenantName() {
			continue
		} else if run.omission = listed.Omission; listed.Recorded == nil || run.isAdopted {
			continue
		}
		owner, err := tenant.Parse(listed.Name)
		if err != nil {
			return ErrInvalid.Errorf("%w", err)
		}
		file, err := c.downloadRecorded(ctx, owner, *listed.Recorded)
		if run.manifest.Files = []File{file}; err != nil {
			return err
		}
	}
	run.manifest.addPages(cmp.Or(converted[run.getTenantName()], new(pageSet)))
	return nil
}

// installBackup installs the checkpoints if the cluster allows it, and then makes runs cover them. The first is that of tenant.Anonymous.
// A later restore of the same backup has another ID than r, so it does not take the installed partitions for complete.
func (r *installRun) installBackup(ctx context.Context, runs []*sampleRun) (err error) {
	run, backup := runs[0], r.backup
	unfinishedIDs := run.plan.UnfinishedIDs
	isResumed := slices.Contains(unfinishedIDs, r.restoreID) || r.claim.HistoryID != "" // The claim outlasts the leases.
	// Only the samples of an earlier release's backup without a watermark show where its slowest sender continues.
	if epoch := run.epoch; r.client.Tenant != "" || epoch.ClusterVersion < max(backup.ClusterVersion, topology.ClusterVersion5) || epoch.Watermark != 0 && len(unfinishedIDs) == 0 && !isResumed ||
		epoch.PartitionCount != len(backup.Partitions) || epoch.LabelSettings != backup.LabelSettings ||
		!isResumed && backup.ClusterVersion < topology.ClusterVersion6 && findLastBarrier(backup).Watermark == 0 {
		return nil
	} else if err := r.inspectPartitions(ctx); err != nil || r.layout.PartitionLabel != backup.PartitionLabel {
		return err
	} else if err := r.checkOtherInstalls(ctx, unfinishedIDs); err != nil || run.epoch.Watermark != 0 && !isResumed {
		return err
	}
	for id, state := range r.states {
		if !isResumed && !state.IsEmpty && !r.isInstalled(id) {
			return nil
		}
	}
	if len(r.listInstalled()) > 0 {
		if r.isIntact, err = r.claim.isInstallIntact(ctx, run.epoch); err != nil {
			return err
		}
	}
	if err := r.registerTenants(ctx); err != nil {
		return err
	} else if err := r.inheritFiles(ctx, slices.Concat(unfinishedIDs, r.claim.ReplacedIDs)); err != nil {
		return err
	}
	var keptDeletions []recording.Deletion
	for index, run := range runs {
		if run.options.restoreID = r.restoreID; index > 0 {
			run.epoch, run.plan, err = run.fetchPlan(ctx)
		}
		if r.claim.HistoryID != "" && run.plan.Adoption.RestoreID == 0 && !slices.Contains(run.plan.UnfinishedIDs, r.restoreID) {
			run.plan.Adoption = recording.Adoption{RestoreID: r.restoreID, LastDeletionID: math.MaxUint64} // An earlier run has finished the tenant.
		}
		if err != nil {
			return err
		} else if err := run.beginRestore(ctx, describeBackup(backup).NewestTime, nil); err != nil {
			return err
		}
		// Only a cluster without a watermark begins an install, and such a cluster adopts any rules.
		run.isAdopted = run.isAdopted || len(r.listInstalled()) > 0 && len(run.request.Source.Definitions) > 0
		if run.keepsDeletionsPending() {
			keptDeletions = append(keptDeletions, run.request.Source.Deletions...)
		}
	}
	if err := r.installPartitions(ctx, keptDeletions); err != nil {
		return err
	}
	for _, run := range runs {
		run.coverInstalled(backup, r.listInstalled())
	}
	return nil
}

func (r *sampleRun) coverInstalled(backup *repository.Manifest, installed map[int]bool) {
	last := findLastBarrier(backup)
	r.installed, r.maxProgress = installed, last.Watermark+max(r.epoch.Lateness, topology.MaxLateness)/2
	for id := range installed {
		extent := backup.Partitions[id].Extent
		r.oldestTime, r.minWatermark = min(r.oldestTime, extent.OldestTime), last.Watermark
		// A fast producer must not take the watermark so far that the others cannot resume where the backup ends.
		if r.newestTime = max(r.newestTime, last.Watermark); extent.NewestTime <= r.maxProgress || last.Watermark == 0 {
			r.newestTime = max(r.newestTime, extent.NewestTime)
		}
	}
}

// withWorkDirectory calls run with a private directory, which stays after an error that the next run can continue from.
func withWorkDirectory(parent, clusterID string, restoreID int64, run func(directory string) error) error {
	directory := filepath.Join(cmp.Or(parent, os.TempDir()), fmt.Sprintf("panedb-restore-%x", uint64(hashRestoreID(clusterID, fmt.Sprint(restoreID, os.Getuid())))))
	if err := os.Mkdir(directory, 0o700); err != nil && !errors.Is(err, os.ErrExist) {
		return fmt.Errorf("--temp-dir: %w", err)
	} else if info, err := os.Lstat(directory); err != nil || !info.IsDir() || int(info.Sys().(*syscall.Stat_t).Uid) != os.Getuid() {
		return fmt.Errorf("%s is not a directory of this user; pass another --temp-dir", directory)
	}
	err := run(directory)
	if entries, _ := os.ReadDir(directory); err == nil || len(entries) == 0 || isRefusal(err) {
		return errors.Join(err, os.RemoveAll(directory))
	}
	return fmt.Errorf("%w; the next run continues with the files in %s", err, directory)
}
