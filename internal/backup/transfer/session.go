package transfer

import (
	"context"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
	"time"

	"panedb/internal/disk"
	"panedb/internal/replica"
	"panedb/internal/syncutil"
	"panedb/internal/topology"
)

const (
	// RenewalInterval is how often a running session sends Renew.
	RenewalInterval = time.Minute
	// A session expires this long after its last Renew. The files of a restore stay for its next run.
	backupLifetime  = 10 * time.Minute
	restoreLifetime = 24 * time.Hour
	expiryInterval  = 10 * time.Second
)

func (s *Service) renewSession(session string) {
	_ = os.Chtimes(filepath.Join(s.config.Directory, session), time.Time{}, time.Now()) // The node may have no files of it.
}

// releasePartition keeps a prepared checkpoint until no restart can replay its install.
func (s *Service) releasePartition(ctx context.Context, session string, id topology.PartitionID) error {
	directory := s.getDirectory(session, id)
	if _, err := os.Stat(directory); err == nil && !strings.HasPrefix(session, BackupSessionPrefix) {
		host, group := s.config.Coordinator.Host(), replica.PartitionGroup(id)
		if _, err = host.ReadIndex(ctx, group); err == nil {
			err = host.WaitCheckpoint(ctx, group)
		}
		if err != nil && !errors.Is(err, replica.ErrNoReplica) {
			return err
		}
	}
	return s.newDiskError(os.RemoveAll(directory))
}

func (s *Service) endSession(ctx context.Context, session string) error {
	directory := filepath.Join(s.config.Directory, session)
	entries, _ := os.ReadDir(directory) // RemoveAll reports an error too.
	for _, entry := range entries {
		if id, err := strconv.ParseUint(entry.Name(), 10, 31); err == nil {
			if err := s.releasePartition(ctx, session, topology.PartitionID(id)); err != nil {
				return err
			}
		}
	}
	return s.newDiskError(os.RemoveAll(directory))
}

// RunExpiry ends the abandoned sessions until ctx ends.
func (s *Service) RunExpiry(ctx context.Context) {
	for syncutil.Sleep(ctx, expiryInterval) {
		entries, _ := os.ReadDir(s.config.Directory) // Most nodes have none.
		for _, entry := range entries {
			freeBytes, spaceErr := disk.GetFreeBytes(s.config.Directory)
			if spaceErr != nil || !sessionPattern.MatchString(entry.Name()) {
				continue
			}
			if reason := findExpiryReason(filepath.Join(s.config.Directory, entry.Name()), freeBytes); reason != "" {
				sessionContext, cancel := context.WithTimeout(ctx, time.Minute)
				err := s.endSession(sessionContext, entry.Name())
				cancel()
				s.config.Logger.Warn("Deleted the files of an unfinished backup or restore", "session", entry.Name(), "reason", reason, "err", err)
			}
		}
	}
}

// findExpiryReason returns "" for a session that may stay. A slow target must not fill the disk with files that compaction has replaced.
func findExpiryReason(directory string, freeBytes int64) string {
	info, err := os.Stat(directory)
	switch isBackup := strings.HasPrefix(filepath.Base(directory), BackupSessionPrefix); {
	case err != nil:
	case time.Since(info.ModTime()) > restoreLifetime || isBackup && time.Since(info.ModTime()) > backupLifetime:
		return "it was not renewed"
	case isBackup && sumUnsharedBytes(directory) > freeBytes:
		return "its files take more space than the disk has free"
	}
	return ""
}

// sumUnsharedBytes returns the size of the files in directory that have no other link.
func sumUnsharedBytes(directory string) (size int64) {
	_ = filepath.WalkDir(directory, func(_ string, entry fs.DirEntry, err error) error {
		if err == nil && !entry.IsDir() { // A released file does not count.
			if info, err := entry.Info(); err == nil && info.Sys().(*syscall.Stat_t).Nlink == 1 {
				size += info.Size()
			}
		}
		return nil
	})
	return size
}
