package main

import (
	"cmp"
	"fmt"
	"log/slog"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/KimMachineGun/automemlimit/memlimit"
	"github.com/alecthomas/kong"
	"github.com/dustin/go-humanize"
	"github.com/prometheus/common/model"

	"panedb/internal/api"
	"panedb/internal/backup"
	"panedb/internal/compiler"
	"panedb/internal/ingest"
	"panedb/internal/node"
	"panedb/internal/query"
	"panedb/internal/querylog"
	"panedb/internal/store"
	"panedb/internal/tenancy"
	"panedb/internal/topology"
)

// nodeOptions are the flags that serve and cluster share. Each has a group.
type nodeOptions struct {
	Placement     string    `group:"Queries" enum:"auto,maintain-all,rebuild-all" default:"auto" help:"Which summaries to maintain: ${enum}."`
	SummaryMemory *byteSize `group:"Queries" placeholder:"SIZE" help:"Memory for maintained summaries, per node. Default: 30% of --memory-limit."`
	EnableFeature []string  `group:"Queries" enum:"promql-experimental-functions" placeholder:"NAME" help:"Optional feature: ${enum}."`
	CORSOrigin    string    `group:"Queries" name:"cors-origin" placeholder:"REGEX" help:"Origins of the web pages that may read. Default: none."`

	Rules           []string `group:"Rules" type:"path" placeholder:"GLOB" help:"Prometheus rule files. May be repeated."`
	AlertmanagerURL []string `group:"Rules" placeholder:"URL" help:"Alertmanager that receives the alerts. May be repeated."`
	ExternalLabel   []string `group:"Rules" sep:"none" placeholder:"NAME=VALUE" help:"Label that is added to alerts and by /federate, and that templates read as $$externalLabels. May be repeated."`
	ExternalURL     string   `group:"Rules" placeholder:"URL" help:"Base of the links in alerts. Default: the address of the evaluating node."`

	Tenants       bool   `group:"Tenants" help:"Make an upgraded cluster apply the header X-Scope-OrgID, for good. A new cluster always does."`
	RuntimeConfig string `group:"Tenants" type:"path" placeholder:"FILE" help:"YAML file with the tokens and limits of tenants. A change applies to the whole cluster."`
	MaxTenants    int    `group:"Tenants" default:"${maxTenants}" help:"Tenants that may write. Those in --runtime-config always may."`

	Partitions     int                    `group:"Storage" placeholder:"N" help:"Number of partitions. Fixed when the cluster is created. Default: ${partitions}, or more with over 21 initial peers."`
	Replicas       int                    `group:"Storage" default:"${replicas}" help:"Copies of each partition. Fixed when the cluster is created."`
	PartitionLabel string                 `group:"Storage" default:"${partitionLabel}" help:"Label that assigns a series to a partition. Fixed when the cluster is created."`
	ReplicaLabel   []string               `group:"Storage" default:"${replicaLabels}" help:"Label in which redundant senders differ. It is dropped, and one sender's samples are saved at a time. May be repeated. An empty name turns that off."`
	ReplicaDeltas  topology.ReplicaDeltas `group:"Storage" default:"undeclared" help:"Whether redundant senders relay the same OTLP deltas (forwarded) or each compute their own (independent)."`
	MaxLateness    model.Duration         `group:"Storage" default:"10m" help:"Lateness window, from 10m to 24h. The longest of any node applies."`
	Retention      model.Duration         `group:"Storage" default:"15d" help:"How long samples are kept."`
	RetentionSize  byteSize               `group:"Storage" placeholder:"SIZE" help:"Limit on the sample files of each node. Default: none."`
	EpochRetention model.Duration         `group:"Storage" default:"${epochRetention}" help:"How long a superseded epoch stays readable, for the recorded points of a backup and slow queries. Expired samples are deleted this much later."`
	ReplaceAfter   model.Duration         `group:"Storage" default:"10m" help:"How long a node is unreachable before its replicas move to other nodes."`

	BackupTarget   backupTarget   `group:"Backups" placeholder:"TARGET" help:"Directory or s3://BUCKET/PREFIX for scheduled backups, with the node's AWS_* variables. Default: no schedule."`
	BackupInterval model.Duration `group:"Backups" default:"1h" help:"Time between the starts of scheduled backups."`
	BackupKeep     int            `group:"Backups" default:"24" help:"Backups of this cluster that the target keeps. 0 keeps all."`

	MemoryLimit              *byteSize      `group:"Limits" placeholder:"SIZE" help:"Memory that each node may use. Default: the cgroup limit or the machine's memory."`
	RebuildMemory            *byteSize      `group:"Limits" placeholder:"SIZE" help:"Memory for all running queries. Default: what --memory-limit leaves free."`
	QueryMaxMemory           *byteSize      `group:"Limits" placeholder:"SIZE" help:"Memory for one query. Default: half of --rebuild-memory, or 10% of --memory-limit."`
	QueryMaxTextBytes        byteSize       `group:"Limits" default:"${queryMaxText}" help:"Size of a query's text."`
	QueryMaxDepth            int            `group:"Limits" default:"${queryMaxDepth}" help:"Nesting depth of a query."`
	QueryMaxSteps            int            `group:"Limits" default:"${queryMaxSteps}" help:"Steps of a range query or subquery."`
	QueryTimeout             model.Duration `group:"Limits" default:"${queryTimeout}" help:"Duration of a query."`
	WriteMemory              *byteSize      `group:"Limits" placeholder:"SIZE" help:"Memory for all running writes. Default: 10% of --memory-limit."`
	MaxWriteSize             byteSize       `group:"Limits" default:"${maxWriteSize}" help:"Size of a write request as it is sent."`
	MaxWriteDecompressedSize byteSize       `group:"Limits" default:"${maxDecompressedSize}" help:"Size of a write request after decompression."`
	MaxLabelsPerSeries       int            `group:"Limits" default:"${maxLabels}" help:"Labels of a series."`
	MaxLabelNameLength       byteSize       `group:"Limits" default:"${maxLabelNameSize}" help:"Size of a label name."`
	MaxLabelValueLength      byteSize       `group:"Limits" default:"${maxLabelValueSize}" help:"Size of a label value."`
	MaxActiveSeries          int            `group:"Limits" placeholder:"N" help:"Active series in the replicas of one node. Default: one per 640 bytes of --memory-limit."`
	MaxSeriesPerLabelValue   int            `group:"Limits" placeholder:"N" help:"Active series with one value of --series-limit-label, in the replicas of one node. Default: 80% of --max-active-series or of its default, whichever is larger."`
	SeriesLimitLabel         string         `group:"Limits" default:"job" help:"Label whose values each have a series limit."`
	WriteTimeout             model.Duration `group:"Limits" default:"${writeTimeout}" help:"How long a write waits for a quorum, per 32,768 samples."`

	LogLevel           slog.Level     `group:"Logging" default:"info" help:"debug, info, warn or error."`
	SlowQueryThreshold model.Duration `group:"Logging" default:"${slowQueryThreshold}" help:"A query that takes this long is logged. 0 logs none."`
	LogFormat          string         `group:"Logging" enum:"text,json" default:"text" help:"text or json."`
}

// getOptionDefaults returns the defaults that other packages define.
func getOptionDefaults() kong.Vars {
	write, read := ingest.DefaultLimits(), query.DefaultLimits
	return kong.Vars{
		"partitions":          strconv.Itoa(topology.DefaultPartitionCount),
		"maxTenants":          strconv.Itoa(tenancy.DefaultMaxTenants),
		"replicas":            strconv.Itoa(topology.DefaultReplicaCount),
		"replicaLabels":       strings.Join(ingest.DefaultReplicaLabels, ","),
		"partitionLabel":      topology.DefaultPartitionLabel,
		"epochRetention":      model.Duration(store.DefaultEpochRetention).String(),
		"queryMaxText":        humanize.IBytes(uint64(read.MaxTextBytes)),
		"queryMaxDepth":       strconv.Itoa(read.MaxDepth),
		"queryMaxSteps":       strconv.Itoa(read.MaxSteps),
		"queryTimeout":        model.Duration(read.Timeout).String(),
		"slowQueryThreshold":  model.Duration(querylog.DefaultSlowThreshold).String(),
		"maxWriteSize":        humanize.IBytes(uint64(write.MaxRequestBytes)),
		"maxDecompressedSize": humanize.IBytes(uint64(write.MaxDecompressedBytes)),
		"maxLabels":           strconv.Itoa(write.MaxLabels),
		"maxLabelNameSize":    humanize.IBytes(uint64(write.MaxLabelNameBytes)),
		"maxLabelValueSize":   humanize.IBytes(uint64(write.MaxLabelValueBytes)),
		"writeTimeout":        model.Duration(write.Timeout).String(),
	}
}

func getMachineMemory() (int64, error) {
	size, err := memlimit.ApplyFallback(memlimit.FromCgroup, memlimit.FromSystem)()
	return int64(size), err
}

// applyTo copies the options into config.
func (o nodeOptions) applyTo(config *node.Config) error {
	machineMemory, err := getMachineMemory()
	if err != nil {
		return err
	}
	config.MemoryLimit, config.MachineMemory = o.MemoryLimit.getOr(machineMemory), machineMemory
	config.Placement = o.Placement
	config.SummaryMemory = o.SummaryMemory.getOr(config.MemoryLimit / 10 * 3)
	config.RebuildMemory = o.RebuildMemory.getOr(0)

	config.RulePatterns, config.AlertmanagerURLs, config.ExternalURL = o.Rules, o.AlertmanagerURL, o.ExternalURL
	config.ExternalLabels = o.ExternalLabel
	config.Tenants = tenancy.Settings{IsRequested: o.Tenants, MaxTenants: o.MaxTenants, ConfigFile: o.RuntimeConfig}
	if config.AllowedOrigins, err = api.CompileOrigins(o.CORSOrigin); err != nil {
		return fmt.Errorf("--cors-origin: %w", err)
	}

	config.Cluster.PartitionCount = o.Partitions
	config.Cluster.ReplicaCount = o.Replicas
	config.Cluster.PartitionLabel = o.PartitionLabel
	config.Cluster.ReplicaDeltas = o.ReplicaDeltas
	config.Cluster.MaxLateness = time.Duration(o.MaxLateness)
	config.Cluster.Retention = time.Duration(o.Retention)
	config.Cluster.RetentionBytes = int64(o.RetentionSize)
	config.EpochRetention = time.Duration(o.EpochRetention)
	config.Cluster.ReplaceAfter = time.Duration(o.ReplaceAfter)

	config.BackupSchedule = backup.Schedule{Target: string(o.BackupTarget), Interval: time.Duration(o.BackupInterval), KeepCount: o.BackupKeep}

	config.SlowQueryThreshold = time.Duration(o.SlowQueryThreshold)
	config.QueryLimits = query.Limits{
		MaxTextBytes:      int(o.QueryMaxTextBytes),
		MaxDepth:          o.QueryMaxDepth,
		AllowsExperiments: slices.Contains(o.EnableFeature, compiler.ExperimentalFeature),
		MaxSteps:          o.QueryMaxSteps,
		MaxMemoryBytes:    o.QueryMaxMemory.getOr(cmp.Or(config.RebuildMemory/2, config.MemoryLimit/10)),
		Timeout:           time.Duration(o.QueryTimeout),
	}
	config.SeriesLimitLabel = o.SeriesLimitLabel
	config.WriteLimits = ingest.Limits{
		MaxRequestBytes:      int64(o.MaxWriteSize),
		MaxDecompressedBytes: int64(o.MaxWriteDecompressedSize),
		MaxInFlightBytes:     o.WriteMemory.getOr(config.MemoryLimit / 10),
		MaxLabels:            o.MaxLabelsPerSeries,
		MaxLabelNameBytes:    int(o.MaxLabelNameLength),
		MaxLabelValueBytes:   int(o.MaxLabelValueLength),
		NodeMemoryBytes:      config.MemoryLimit,
		MaxSeriesPerValue:    o.MaxSeriesPerLabelValue,
		ReplicaLabels:        append([]string{}, o.ReplicaLabel...), // nil would select the default.
		MaxActiveSeries:      o.MaxActiveSeries,
		Timeout:              time.Duration(o.WriteTimeout),
	}
	return nil
}
