package node

import (
	"cmp"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"regexp"
	"slices"
	"time"

	"github.com/prometheus/common/model"

	"panedb/internal/api"
	"panedb/internal/backup"
	"panedb/internal/coordinator"
	"panedb/internal/ingest"
	"panedb/internal/ingest/batch"
	"panedb/internal/query"
	"panedb/internal/rpc"
	"panedb/internal/tenancy"
)

// Config holds the settings of a node. docs/configuration.md describes the flags
// that set them.
type Config struct {
	DataDirectory string
	PidFile       string

	ListenAddress  string
	WebConfigFile  string
	AllowAnonymous bool
	// AllowedOrigins is api.Config.AllowedOrigins.
	AllowedOrigins *regexp.Regexp
	// A nil Tokens.Admin or an empty ClusterKey is read from DataDirectory, or created there.
	Tokens     api.Tokens
	ClusterKey string

	PeerListenAddress    string
	PeerAdvertiseAddress string
	// Cluster holds the settings of the coordinator. Run supplies its dependencies.
	Cluster coordinator.Config
	// EpochRetention is how long a superseded epoch stays readable.
	EpochRetention time.Duration

	Placement   string
	MemoryLimit int64
	// MachineMemory is the cgroup limit or the size of the machine, which includes the page cache.
	MachineMemory      int64
	SummaryMemory      int64
	RebuildMemory      int64
	QueryLimits        query.Limits
	SlowQueryThreshold time.Duration
	SeriesLimitLabel   string
	WriteLimits        ingest.Limits

	Tenants tenancy.Settings

	RulePatterns     []string
	AlertmanagerURLs []string
	ExternalLabels   []string
	ExternalURL      string

	BackupSchedule backup.Schedule

	Logger *slog.Logger
}

// Validate reports settings that contradict each other or expose the node.
func (c Config) Validate() error {
	if err := c.BackupSchedule.Validate(); err != nil {
		return err
	}
	peerAddress := cmp.Or(c.PeerAdvertiseAddress, c.PeerListenAddress)
	peerHost, _, err := net.SplitHostPort(peerAddress)
	switch {
	case err != nil:
		return fmt.Errorf("--peer-listen or --peer-advertise: %w", err)
	case peerHost == "" || net.ParseIP(peerHost).IsUnspecified():
		return fmt.Errorf("other nodes cannot dial %s: set --peer-advertise to this node's host name and peer port", peerAddress)
	case c.ClusterKey == "" && (len(c.Cluster.Seeds) > 0 || len(c.Cluster.InitialPeers) > 1):
		return errors.New("--join and --initial-peers require --cluster-key-file, with the same secret on every node")
	case c.ClusterKey != "" && len(c.ClusterKey) < rpc.MinClusterKeyLength:
		return fmt.Errorf("the key in --cluster-key-file has %d bytes, at least %d are required", len(c.ClusterKey), rpc.MinClusterKeyLength)
	case c.Cluster.PartitionCount < 0 || c.Cluster.ReplicaCount < 1:
		return fmt.Errorf("--partitions is %d and --replicas is %d; --partitions must not be negative, and --replicas must be at least 1", c.Cluster.PartitionCount, c.Cluster.ReplicaCount)
	case slices.Contains(c.WriteLimits.ReplicaLabels, model.MetricNameLabel) || slices.Contains(c.WriteLimits.ReplicaLabels, c.Cluster.PartitionLabel):
		return fmt.Errorf("--replica-label is %q; it must not name __name__ or the partition label", c.WriteLimits.ReplicaLabels)
	case max(c.WriteLimits.MaxLabelNameBytes, c.WriteLimits.MaxLabelValueBytes) > batch.MaxLabelBytes:
		return fmt.Errorf("%s and %s must be at most %d bytes", batch.FlagMaxLabelNameBytes, batch.FlagMaxLabelValueBytes, batch.MaxLabelBytes)
	}
	return errors.Join(c.Cluster.ValidateLateness(), c.validateLimits(), c.validateListener(), c.validateRules(), c.validateTenants())
}

// validateLimits checks the counts. The parsers of sizes and durations refuse negative values.
func (c Config) validateLimits() error {
	checkLimit := func(flag string, limit int) error {
		if limit < 0 {
			return fmt.Errorf("%s is %d; it must be positive, or 0 for the default", flag, limit)
		}
		return nil
	}
	return errors.Join(
		checkLimit("--max-tenants", c.Tenants.MaxTenants),
		checkLimit("--query-max-depth", c.QueryLimits.MaxDepth),
		checkLimit("--query-max-steps", c.QueryLimits.MaxSteps),
		checkLimit(ingest.FlagMaxLabels, c.WriteLimits.MaxLabels),
		checkLimit(ingest.FlagMaxActiveSeries, c.WriteLimits.MaxActiveSeries),
		checkLimit(ingest.FlagMaxSeriesPerValue, c.WriteLimits.MaxSeriesPerValue),
	)
}
