package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"syscall"

	"github.com/zeebo/xxh3"
	"golang.org/x/sync/errgroup"

	"panedb/internal/api"
	"panedb/internal/backup/bucket"
	"panedb/internal/backup/repository"
	"panedb/internal/rules/recording"
	"panedb/internal/tenant"
	"panedb/internal/topology"
)

// RestoreOptions configure a restore or a verification.
type RestoreOptions struct {
	TargetOptions
	// BackupID is empty for the newest complete backup.
	BackupID string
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
	hasBackup, err := s.visitBackup(ctx, options.BackupID, func(ctx context.Context, backup *repository.Manifest) (err error) {
		result, err = s.restoreBackup(ctx, backup)
		return err
	})
	if err == nil && !hasBackup {
		return s.restoreLegacyBackup(ctx, epoch.ClusterID)
	}
	return result, err
}

// Verify reads every chunk of a backup, and checks its checksum.
func Verify(ctx context.Context, options RestoreOptions, progress *Progress) (result Result, err error) {
	s, err := openTarget(ctx, api.Client{}, options.TargetOptions, progress)
	if err != nil {
		return result, err
	}
	hasBackup, err := s.visitBackup(ctx, options.BackupID, func(ctx context.Context, backup *repository.Manifest) error {
		result = describeBackup(backup)
		result.TransferredBytes = result.Size
		s.startByteStage("verifying", result.Size)
		group, ctx := errgroup.WithContext(ctx)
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
		_, result, err = verifyLegacyBackup(ctx, options.Target, progress)
	}
	return result, err
}

// Listed is one backup of a target. Err is set if its manifest is damaged.
type Listed struct {
	Result
	ClusterID string
	Err       error
}

// List returns the backups of a target, oldest first.
func List(ctx context.Context, options TargetOptions, progress *Progress) (backups []Listed, err error) {
	s, err := openTarget(ctx, api.Client{}, options, progress)
	if err != nil {
		return nil, err
	}
	ids, err := s.repository.ListBackups(ctx)
	for _, id := range ids {
		switch backup, err := s.repository.ReadManifest(ctx, id); {
		case err == nil:
			backups = append(backups, Listed{Result: describeBackup(backup), ClusterID: backup.ClusterID})
		case errors.Is(err, ErrInvalid):
			backups = append(backups, Listed{Result: Result{ID: id}, Err: err})
		case !errors.Is(err, bucket.ErrNotFound):
			return nil, err
		}
	}
	return backups, err
}

// visitBackup keeps a backup from being pruned during visit, unless the target is read-only. An empty id selects the newest.
func (s *targetSession) visitBackup(ctx context.Context, id string, visit func(context.Context, *repository.Manifest) error) (hasBackup bool, err error) {
	s.progress.StartStage("listing the target", 1)
	isNewest := id == ""
	if isNewest {
		ids, err := s.repository.ListBackups(ctx)
		if err != nil || len(ids) == 0 {
			return false, err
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
	if isNewest && errors.Is(err, bucket.ErrNotFound) {
		if ids, _ := s.repository.ListBackups(ctx); len(ids) > 0 && ids[len(ids)-1] != id { // It was pruned before the lock.
			return s.visitBackup(ctx, "", visit)
		}
	}
	if err == nil {
		err = s.repository.CheckChunks(ctx, backup)
	}
	if err == nil {
		err = visit(ctx, backup)
	}
	if errors.Is(err, ErrInvalid) {
		err = fmt.Errorf("backup %s: %w; --backup selects another, and `panedb backup --list` prints them", id, err)
	}
	return true, err
}

func hashRestoreID(texts ...string) int64 {
	return int64(xxh3.HashString(fmt.Sprintf("%q", texts)) | 1)
}

func (s *targetSession) restoreBackup(ctx context.Context, backup *repository.Manifest) (result Result, err error) {
	// getPages returns those of a tenant, as yet without files.
	getPages := func(name string) (pageSet, *repository.File) {
		pages, index := pageSet{Watermark: backup.Watermark, LabelSettings: backup.LabelSettings, Rules: []byte("{}")}, slices.IndexFunc(backup.Tenants, func(t repository.Tenant) bool { return t.Name == name })
		if index < 0 {
			return pages, nil
		}
		if rules := backup.Tenants[index].Rules; len(rules) > 0 {
			pages.Rules = rules
		}
		return pages, backup.Tenants[index].Recorded
	}
	selected, anonymous := s.client.Tenant, tenant.Anonymous.String()
	pages, recorded := getPages(anonymous)
	first := s.newSampleRun(anonymous, hashRestoreID(backup.ID, selected), "", pages)
	state, err := decodeRules(pages.Rules)
	if err != nil {
		return result, err
	} else if first.epoch, first.plan, err = first.fetchPlan(ctx); err != nil {
		return result, err
	}
	result = describeBackup(backup)
	if result.TransferredBytes, err = s.installBackup(ctx, backup, first); err != nil {
		return result, err
	}
	result.InstalledCount, result.SampleCount = len(first.installed), 0
	for id := range first.installed {
		result.SampleCount += backup.Partitions[id].SampleCount
	}
	err = withWorkDirectory(s.options.TempDirectory, first.epoch.ClusterID, first.options.restoreID, func(directory string) error {
		c := &converter{targetSession: s, backup: backup, workDirectory: directory, selectedTenant: selected, deletions: state.Deletions}
		defer func() { result.TransferredBytes += c.downloadedBytes.Load() }()
		converted, err := c.convertPartitions(ctx, first.installed)
		if err != nil {
			return err
		} else if selected != "" && converted[selected] == nil {
			return fmt.Errorf("backup %s has no tenant %q", backup.ID, selected)
		}
		var runs []*sampleRun
		if first.directory = directory; selected == "" || selected == anonymous {
			if recorded != nil && !first.isAdopted {
				file, err := c.downloadRecorded(ctx, *recorded)
				if first.manifest.Files = []File{file}; err != nil {
					return err
				}
			}
			first.manifest.addPages(cmp.Or(converted[anonymous], new(pageSet)))
			runs = append(runs, first)
		}
		delete(converted, anonymous)
		for _, name := range slices.Sorted(maps.Keys(converted)) {
			pages, _ := getPages(name)
			runs = append(runs, s.newSampleRun(name, first.options.restoreID, directory, *pages.addPages(converted[name])))
		}
		for _, run := range runs {
			sampleCount, _ := sumFiles(run.manifest.listSampleFiles())
			result.SampleCount += sampleCount
		}
		result.Warning, err = restoreSamples(ctx, directory, runs)
		return err
	})
	return result, err
}

// installBackup installs the checkpoints if the cluster allows it, and then makes run, that of tenant.Anonymous, cover them.
func (s *targetSession) installBackup(ctx context.Context, backup *repository.Manifest, run *sampleRun) (downloadedBytes int64, err error) {
	// A later restore of the same backup has another ID, so it does not take the installed partitions for complete.
	install, last := &installRun{targetSession: s, backup: backup, restoreID: hashRestoreID(backup.ID)}, findLastBarrier(backup)
	unfinishedIDs := run.plan.UnfinishedIDs
	isResumed := slices.Contains(unfinishedIDs, install.restoreID)
	if epoch := run.epoch; s.client.Tenant != "" || epoch.ClusterVersion < max(backup.ClusterVersion, topology.ClusterVersion5) || epoch.Watermark != 0 && len(unfinishedIDs) == 0 ||
		epoch.PartitionCount != len(backup.Partitions) || epoch.LabelSettings != backup.LabelSettings {
		return 0, nil
	} else if err := install.inspectPartitions(ctx); err != nil || install.layout.PartitionLabel != backup.PartitionLabel {
		return 0, err
	} else if err := install.checkOtherInstalls(ctx, unfinishedIDs); err != nil || run.epoch.Watermark != 0 && !isResumed {
		return 0, err
	}
	for id, state := range install.states {
		if !isResumed && !state.IsEmpty && !install.isInstalled(id) {
			return 0, nil
		}
	}
	if err := install.registerTenants(ctx); err != nil {
		return 0, err
	} else if err := install.inheritFiles(ctx, unfinishedIDs); err != nil {
		return 0, err
	}
	run.options.restoreID = install.restoreID
	if err := run.beginRestore(ctx, describeBackup(backup).NewestTime); err != nil {
		return 0, err
	}
	// Only a cluster without a watermark begins an install, and such a cluster adopts any rules.
	run.isAdopted = run.isAdopted || len(install.listInstalled()) > 0 && len(run.request.Source.Definitions) > 0
	var keptDeletions []recording.Deletion
	if run.keepsDeletionsPending() {
		keptDeletions = run.request.Source.Deletions
	}
	if err := install.installPartitions(ctx, keptDeletions); err != nil {
		return 0, err
	}
	run.installed, run.maxProgress = install.listInstalled(), last.Watermark+max(run.epoch.Lateness, topology.MaxLateness)/2
	for id := range run.installed {
		extent := backup.Partitions[id].Extent
		run.oldestTime, run.minWatermark = min(run.oldestTime, extent.OldestTime), last.Watermark
		// A fast producer must not take the watermark so far that the others cannot resume where the backup ends.
		if run.newestTime = max(run.newestTime, last.Watermark); extent.NewestTime <= run.maxProgress || last.Watermark == 0 {
			run.newestTime = max(run.newestTime, extent.NewestTime)
		}
	}
	return install.downloadedBytes.Load(), nil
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
