package backup

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"panedb/internal/api"
	"panedb/internal/backup/bucket"
	"panedb/internal/disk"
	"panedb/internal/panics"
	"panedb/internal/syncutil"
	"panedb/internal/topology"
)

const (
	// statusKey names the document with the Status. It needs topology.ClusterVersion5.
	statusKey = "backups"
	// MinInterval is the shortest Schedule.Interval.
	MinInterval           = time.Second
	scheduleCheckInterval = time.Second
	// maxScheduleRetryDelay is the pause after a failed backup, unless the interval is shorter.
	maxScheduleRetryDelay = 5 * time.Minute
	// scheduledRelayedChunks bounds the memory of a backup to a directory.
	scheduledRelayedChunks = 2
)

// Schedule is a node's settings for backups. Of the nodes that have one, the live one with the lowest ID takes them.
type Schedule struct {
	// Target is empty for no schedule.
	Target    string
	Interval  time.Duration
	KeepCount int
}

// Validate reports invalid settings by their flags.
func (s Schedule) Validate() (err error) {
	if bucket.IsURL(s.Target) {
		_, _, err = bucket.ParseURL(s.Target)
	}
	switch {
	case err != nil:
		return fmt.Errorf("--backup-target: %w", err)
	case s.Target != "" && s.Interval < MinInterval:
		return fmt.Errorf("--backup-interval is %s, expected at least %s", s.Interval, MinInterval)
	case s.KeepCount < 0:
		return fmt.Errorf("--backup-keep is %d, expected at least 0", s.KeepCount)
	}
	return nil
}

// Status describes the backups of a cluster. Times are Unix milliseconds.
type Status struct {
	// Last is the newest complete backup, scheduled or not.
	Last *Success `json:"last,omitempty"`
	// Intervals holds, in milliseconds, that of each node with a Schedule.
	Intervals map[topology.NodeID]int64 `json:"intervals,omitempty"`
	// ScheduledAt is the start of the last scheduled backup that is complete, and Failure that of a later run.
	ScheduledAt int64    `json:"scheduledAt,omitempty"`
	Failure     *Failure `json:"failure,omitempty"`
}

// Success describes a backup that has every sample acknowledged before StartedAt.
type Success struct {
	ID            string `json:"id"`
	Target        string `json:"target"`
	StartedAt     int64  `json:"startedAt"`
	Size          int64  `json:"size"`
	UploadedBytes int64  `json:"uploadedBytes"`
}

// Failure describes a scheduled backup, or its pruning, that has failed.
type Failure struct {
	Node     topology.NodeID `json:"node"`
	FailedAt int64           `json:"failedAt"`
	Error    string          `json:"error"`
}

func (s *Status) addSuccess(success Success) {
	if s.Last == nil || s.Last.StartedAt <= success.StartedAt {
		s.Last = &success
	}
}

// isDue reports whether a node with interval, in milliseconds, starts a backup at the time now.
func (s *Status) isDue(interval, now int64) bool {
	return now >= s.ScheduledAt+interval && (s.Failure == nil || now >= s.Failure.FailedAt+min(interval, maxScheduleRetryDelay.Milliseconds()))
}

// GetStatus reads the local copy, and so needs no quorum.
func (s *Service) GetStatus() (status Status) {
	encoded, _ := s.config.Coordinator.GetDocument(statusKey)
	_ = json.Unmarshal(encoded, &status) // It stays zero if there is no document.
	members := s.config.Coordinator.Map().Nodes
	maps.DeleteFunc(status.Intervals, func(node topology.NodeID, _ int64) bool { return members[node].ID == 0 })
	if len(status.Intervals) == 0 {
		status.Failure = nil
	}
	return status
}

func (s *Service) updateStatus(ctx context.Context, change func(*Status)) error {
	return s.updateDocument(ctx, statusKey, func(previous []byte) []byte {
		status := Status{Intervals: map[topology.NodeID]int64{}}
		_ = json.Unmarshal(previous, &status) // It stays zero if there is no document.
		change(&status)
		encoded, _ := json.Marshal(status) // Strings, integers and their containers always marshal.
		return encoded
	})
}

func (s *Service) registerMetrics() {
	addGauge := func(name, help string, getValue func(Status) int64) {
		promauto.With(s.config.Registerer).NewGaugeFunc(prometheus.GaugeOpts{Name: name, Help: help}, func() float64 { return float64(getValue(s.GetStatus())) / 1000 })
	}
	addGauge("panedb_backup_last_success_timestamp_seconds", "Start of the cluster's newest complete backup, or 0.", func(status Status) int64 {
		if status.Last == nil {
			return 0
		}
		return status.Last.StartedAt
	})
	addGauge("panedb_backup_failure_timestamp_seconds", "End of the last scheduled backup if it has failed, or 0.", func(status Status) int64 {
		if status.Failure == nil {
			return 0
		}
		return status.Failure.FailedAt
	})
	addGauge("panedb_backup_interval_seconds", "Longest --backup-interval of the nodes with a --backup-target, or 0.", func(status Status) int64 {
		return slices.Max(slices.AppendSeq([]int64{0}, maps.Values(status.Intervals)))
	})
}

// Run takes the scheduled backups, deletes the files of abandoned ones and ends the wait for restored senders, until ctx ends.
// getClient returns a client with the admin token.
func (s *Service) Run(ctx context.Context, getClient func() api.Client) {
	var tasks sync.WaitGroup
	defer tasks.Wait()
	tasks.Go(func() { s.transfer.RunExpiry(ctx) })
	tasks.Go(func() {
		defer close(s.isTargetRead)
		if err := panics.Catch(func() error { return s.awaitLostSenders(ctx) }); err != nil && ctx.Err() == nil {
			s.config.Logger.Warn("Cannot read the newest backup in --backup-target", "err", err)
		}
	})
	tasks.Go(func() {
		for syncutil.Sleep(ctx, scheduleCheckInterval) {
			if err := s.checkAwaitedSenders(ctx); err != nil {
				s.config.Logger.Debug("Cannot check the senders of a restored backup", "err", err)
			}
		}
	})
	for syncutil.Sleep(ctx, scheduleCheckInterval) {
		if s.config.Coordinator.Map().ClusterVersion >= topology.ClusterVersion5 && s.checkSchedule(ctx) {
			s.runScheduledBackup(ctx, getClient())
		}
	}
}

// checkSchedule announces this node's schedule, and reports whether it must start a backup.
func (s *Service) checkSchedule(ctx context.Context) bool {
	cluster, self, status, interval := s.config.Coordinator, s.config.Coordinator.LocalNode(), s.GetStatus(), int64(0)
	if s.config.Schedule.Target != "" {
		interval = s.config.Schedule.Interval.Milliseconds()
	}
	if status.Intervals[self] != interval {
		_ = s.updateStatus(ctx, func(status *Status) { // The next check repeats it.
			if status.Intervals[self] = interval; interval == 0 {
				delete(status.Intervals, self)
			}
		})
		return false
	}
	for node := range status.Intervals {
		if node < self && cluster.Map().Nodes[node].Alive {
			return false
		}
	}
	// A backup of a cluster that is still to be restored would become the newest in its target.
	published := cluster.GuessEpoch()
	isIncomplete := published.Watermark == 0 || published.Producers == 0 && s.config.IsRestoring()
	return interval != 0 && !isIncomplete && status.isDue(interval, cluster.GetClusterTime().UnixMilli())
}

func (s *Service) runScheduledBackup(ctx context.Context, client api.Client) {
	schedule, startedAt := s.config.Schedule, s.config.Coordinator.GetClusterTime().UnixMilli()
	target := TargetOptions{Target: schedule.Target, TempDirectory: filepath.Join(s.config.Directory, "temporary"), maxRelayedChunks: scheduledRelayedChunks}
	var result Result
	err := errors.Join(os.RemoveAll(target.TempDirectory), disk.CreateDirectory(target.TempDirectory))
	if err == nil {
		err = panics.Catch(func() (err error) { // The next node would find the same backup due.
			result, err = Create(ctx, client, CreateOptions{TargetOptions: target, KeepCount: schedule.KeepCount}, new(Progress))
			return err
		})
	}
	if ctx.Err() != nil {
		return
	}
	var failure *Failure
	if err != nil {
		failure = &Failure{s.config.Coordinator.LocalNode(), s.config.Coordinator.GetClusterTime().UnixMilli(), fmt.Sprintf("%.1000s", err)}
		s.config.Logger.Error("The scheduled backup failed", "target", schedule.Target, "err", err)
	} else {
		s.config.Logger.Info("Took a scheduled backup", "target", schedule.Target, "id", result.ID, "bytes", result.Size, "uploaded_bytes", result.TransferredBytes, "warning", result.Warning)
	}
	// Without this record the next check would start another backup.
	_ = retryPolicy.Run(ctx, func() error {
		return s.updateStatus(ctx, func(status *Status) {
			if status.Failure = failure; result.ID != "" {
				status.ScheduledAt = max(status.ScheduledAt, startedAt)
			}
		})
	})
}
