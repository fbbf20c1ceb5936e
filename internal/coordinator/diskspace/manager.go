// Package diskspace keeps a node's files within --retention-size, and reserves the space that expiry needs on a full disk.
package diskspace

import (
	"log/slog"
	"path/filepath"
	"time"

	"panedb/internal/coordinator/epoch"
	"panedb/internal/coordinator/metadata"
	"panedb/internal/replica"
	"panedb/internal/topology"
)

// Config configures a Manager.
type Config struct {
	Directory string
	Node      topology.NodeID
	// RetentionBytes is 0 if there is no limit.
	RetentionBytes int64
	// EpochRetention is how long an epoch stays readable, and so keeps expired files.
	EpochRetention time.Duration
	// CutoffForSize returns the retention cutoff that reduces the node's files to maxBytes.
	CutoffForSize func(maxBytes int64) int64
	Logger        *slog.Logger
}

// Usage is the size of the partitions' files, and the space left beside them.
type Usage struct{ DiskBytes, FreeBytes int64 }

// Manager belongs to one goroutine.
type Manager struct {
	config  Config
	limiter *sizeLimiter
}

// NewManager continues with the state that the previous run has saved in config.Directory.
func NewManager(config Config) *Manager {
	return &Manager{config: config, limiter: loadSizeLimiter(config.Directory)}
}

// ComputeSizeCutoff returns the epoch.Report.SizeCutoff of a node whose replicas have replicaBytes.
// isComplete is false while a replica may lack files. catalog is nil until a coordinator has confirmed it.
func (m *Manager) ComputeSizeCutoff(catalog *metadata.Catalog, replicaBytes map[replica.GroupID]int64, isComplete bool) int64 {
	if m.config.RetentionBytes == 0 {
		return 0
	}
	if len(replicaBytes) == 0 {
		m.limiter.base.FillTimeout = surplusReplicaTimeout // Its first replicas are no surplus.
	}
	if catalog == nil {
		return epoch.NearSizeLimit // The node starts with a catalog that may be from before any move.
	}
	limit := m.limiter.scaleLimit(m.config.RetentionBytes, replicaBytes, catalog, m.config.Node, time.Now())
	if err := m.limiter.saveBase(); err != nil {
		m.config.Logger.Warn("cannot save the replica count to which --retention-size applies", "err", err)
	}
	var diskBytes int64
	for _, size := range replicaBytes {
		diskBytes += size
	}
	switch {
	case diskBytes > limit:
		return max(m.config.CutoffForSize(limit-limit/sizeMarginDivisor), epoch.NearSizeLimit)
	case diskBytes > m.config.RetentionBytes/100*nearSizeLimitPercent || !isComplete:
		return epoch.NearSizeLimit
	}
	return 0
}

// MaintainReserve resizes the reserve, and reports whether it is released for expiry. The node must then refuse samples.
func (m *Manager) MaintainReserve(measured Usage, isWriteFailing bool) (isReleased bool) {
	isReleased, err := updateReserve(filepath.Join(m.config.Directory, reserveFileName), measured, m.config.RetentionBytes, 2*m.config.EpochRetention+releaseMargin, isWriteFailing)
	if err != nil {
		m.config.Logger.Warn("cannot resize the disk space that is reserved for expiry", "err", err)
	}
	return isReleased
}
