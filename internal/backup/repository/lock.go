package repository

import (
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"regexp"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"panedb/internal/backup/bucket"
	"panedb/internal/errid"
	"panedb/internal/panics"
	"panedb/internal/syncutil"
)

// A process writes its lock and then lists the others. So of two processes at least one sees the
// other, with no conditional write. Backups and restores wait for a pruning, and a pruning omits what they need.

const (
	// lockLifetime is the age, by the store's clock, at which a lock is ignored.
	lockLifetime = 10 * time.Minute
	// maxLockAge is the age at which its holder starts no request. The rest of lockLifetime exceeds bucket.RequestTimeout.
	maxLockAge          = 6 * time.Minute
	lockRenewalInterval = time.Minute
	lockPollInterval    = 500 * time.Millisecond
	lockReleaseTimeout  = 5 * time.Second
	// restoreLockTimeout bounds the attempts to write the lock of a restore, which also runs without one.
	restoreLockTimeout = bucket.RequestTimeout
)

// randomNamePattern matches the result of rand.Text.
const randomNamePattern = `[A-Z2-7]{26,}`

var lockKeyPattern = regexp.MustCompile(`^` + lockPrefix + `(backup|restore|prune)-` + randomNamePattern + temporarySuffixPattern + `$`)

// ErrLockExpired reports that the target has not accepted the renewal of a lock in time.
var ErrLockExpired = errid.Define("backup-lock-expired", errid.Unavailable)

type lockKind string

const (
	backupLock  lockKind = "backup"
	restoreLock lockKind = "restore"
	pruneLock   lockKind = "prune"
)

// lockRecord is the content of a lock's object.
type lockRecord struct {
	Kind lockKind `json:"kind"`
	// BackupID is the backup that a restore reads.
	BackupID string `json:"backupId,omitempty"`
	// Namespace identifies the processes among which ProcessID is unique, or is empty.
	Namespace string `json:"namespace,omitempty"`
	ProcessID int    `json:"processId"`
}

var getProcessNamespace = sync.OnceValue(func() string {
	bootID, bootErr := os.ReadFile("/proc/sys/kernel/random/boot_id")
	namespace, err := os.Readlink("/proc/self/ns/pid")
	if bootErr != nil || err != nil {
		return ""
	}
	return strings.TrimSpace(string(bootID)) + "/" + namespace
})

// hasExited spares the next command on the same machine the wait for the lock of a killed one.
func (l lockRecord) hasExited() bool {
	return l.Namespace != "" && l.Namespace == getProcessNamespace() && errors.Is(syscall.Kill(l.ProcessID, 0), syscall.ESRCH)
}

// Lock is renewed until Release.
type Lock struct {
	// Context ends with ErrLockExpired if other processes may be about to ignore the lock.
	Context    context.Context
	repository *Repository
	key        string
	cancel     context.CancelCauseFunc
	// renewedAt is the start of the last successful write.
	renewedAt atomic.Pointer[time.Time]
	renewer   sync.WaitGroup
	// lastSequenceNumber is that of the newest backup at LockForBackup, or 0.
	lastSequenceNumber int64
	// retired is read by LockForBackup.
	retired retirements
	// listedAt is the store's time of the lock in the last listing.
	listedAt time.Time
}

// acquireLock returns the locks of the running processes too. It deletes the others.
func (r *Repository) acquireLock(ctx context.Context, record lockRecord) (_ *Lock, others []lockRecord, err error) {
	record.Namespace, record.ProcessID = getProcessNamespace(), os.Getpid()
	content, _ := json.Marshal(record) // Strings and integers always marshal.
	lock := &Lock{repository: r, key: fmt.Sprintf("%s%s-%s", lockPrefix, record.Kind, rand.Text())}
	lock.Context, lock.cancel = context.WithCancelCause(ctx)
	lock.renewedAt.Store(new(time.Now()))
	if err = r.putLock(ctx, record.Kind, lock.key, content); err == nil {
		others, err = lock.listOthers()
	}
	if err != nil {
		lock.Release()
		return nil, nil, err
	}
	lock.renewer.Go(func() {
		for syncutil.Sleep(lock.Context, lockRenewalInterval) {
			start := time.Now()
			putLock := func(ctx context.Context) error { return r.Bucket.Put(ctx, lock.key, content) }
			if err := panics.Catch(func() error { return lock.retryWhileHeld(putLock) }); err == nil {
				lock.renewedAt.Store(&start)
			}
		}
	})
	return lock, others, nil
}

// putLock returns bucket.ErrRefused for a restore also if the store keeps failing writes, as a full or degraded one does.
func (r *Repository) putLock(ctx context.Context, kind lockKind, key string, content []byte) error {
	if kind != restoreLock {
		return r.putObject(ctx, key, content)
	}
	putContext, cancel := context.WithTimeout(ctx, restoreLockTimeout)
	defer cancel()
	err := r.putObject(putContext, key, content)
	if err != nil && ctx.Err() == nil {
		return bucket.ErrRefused.Errorf("write the lock of the restore: %v", err)
	}
	return err
}

// retryWhileHeld starts no attempt after the lock has expired.
func (l *Lock) retryWhileHeld(request func(context.Context) error) error {
	return l.repository.retryRequest(l.Context, func(ctx context.Context) error {
		// The monotonic clock stops while the machine is suspended, and the wall clock can be set back.
		renewedAt := *l.renewedAt.Load()
		if age := max(time.Since(renewedAt), time.Since(renewedAt.Round(0))); age > maxLockAge {
			l.cancel(ErrLockExpired.Errorf("the lock %s/%s was last renewed %s ago; run the command again", l.repository.Bucket, l.key, age.Round(time.Second)))
			return context.Cause(l.Context)
		}
		return request(ctx)
	})
}

func (l *Lock) listOthers() (others []lockRecord, err error) {
	objects, err := l.repository.listObjects(l.Context, lockPrefix, lockKeyPattern)
	own := slices.IndexFunc(objects, func(object bucket.Object) bool { return object.Key == l.key })
	if err != nil {
		return nil, err
	} else if own < 0 {
		return nil, bucket.ErrRefused.Errorf("%s does not list %s after its creation; a target must be strongly consistent", l.repository.Bucket, l.key)
	}
	l.listedAt = objects[own].ModifiedAt
	for _, object := range objects {
		isExpired := objects[own].ModifiedAt.Sub(object.ModifiedAt) > lockLifetime
		if object.Key == l.key || strings.HasSuffix(object.Key, ".tmp") && !isExpired {
			continue
		}
		content, err := l.repository.getObject(l.Context, object.Key, nil)
		if errors.Is(err, bucket.ErrNotFound) {
			continue
		} else if err != nil {
			return nil, err
		}
		record := lockRecord{Kind: pruneLock} // A damaged lock makes everyone wait until it expires.
		if _ = json.Unmarshal(content, &record); isExpired || record.hasExited() {
			_ = l.repository.Bucket.Delete(l.Context, object.Key) // It is ignored anyway.
		} else {
			others = append(others, record)
		}
	}
	return others, nil
}

// Release ends Context. If the target is unavailable, the lock stays until it expires.
func (l *Lock) Release() {
	l.cancel(nil)
	l.renewer.Wait()
	ctx, cancel := context.WithTimeout(context.Background(), lockReleaseTimeout)
	defer cancel()
	_ = l.repository.Bucket.Delete(ctx, l.key)
}

func hasLock(locks []lockRecord, kind lockKind) bool {
	return slices.ContainsFunc(locks, func(lock lockRecord) bool { return lock.Kind == kind })
}

// acquireSharedLock returns once no pruning runs that has not seen the lock.
func (r *Repository) acquireSharedLock(ctx context.Context, record lockRecord) (*Lock, error) {
	lock, others, err := r.acquireLock(ctx, record)
	if err != nil {
		return nil, err
	}
	defer r.reportDelay(nil)
	for err == nil && hasLock(others, pruneLock) {
		r.reportDelay(fmt.Errorf("another process prunes %s; if it has died, its lock expires within %s", r.Bucket, lockLifetime))
		syncutil.Sleep(lock.Context, lockPollInterval)
		others, err = lock.listOthers()
	}
	if err != nil {
		lock.Release()
		return nil, err
	}
	return lock, nil
}

// LockForBackup keeps every chunk from being deleted. It precedes the epoch of one backup.
func (r *Repository) LockForBackup(ctx context.Context) (*Lock, error) {
	lock, err := r.acquireSharedLock(ctx, lockRecord{Kind: backupLock})
	if err != nil {
		return nil, err
	}
	ids, err := r.ListBackups(lock.Context)
	if err == nil {
		lock.retired, _, err = r.readRetirements(lock.Context)
	}
	if err != nil {
		lock.Release()
		return nil, err
	} else if len(ids) > 0 {
		lock.lastSequenceNumber = getSequenceNumber(ids[len(ids)-1])
	}
	return lock, nil
}

// LockForRestore keeps the backup id from being deleted, if it still exists when the call returns.
func (r *Repository) LockForRestore(ctx context.Context, id string) (*Lock, error) {
	return r.acquireSharedLock(ctx, lockRecord{Kind: restoreLock, BackupID: id})
}
