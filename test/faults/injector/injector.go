// Package injector runs a cluster of real processes on this machine, and injects faults
// while package workload drives it. It needs Linux.
//
// Faults overlap freely, except that at most one node at a time has lost or damaged data:
// more would be outside the fault model. After each fault the cluster must become healthy.
package injector

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"net/http"
	"path/filepath"
	"slices"
	"sync"
	"syscall"
	"time"

	"golang.org/x/time/rate"

	"panedb/internal/api"
	"panedb/internal/coordinator"
	"panedb/internal/watermark"
	"panedb/test/faults/history"
	"panedb/test/faults/workload"
)

// Config describes a run.
type Config struct {
	// Executable is the panedb binary. The first rolling-restart or restart-all upgrades to NextExecutable, if that is set.
	Executable, NextExecutable string
	// Directory receives the nodes' files and the record. It must not hold an earlier run.
	Directory string
	// BasePort is the first of 19 ports, or 21 if IsCombined is set.
	BasePort int
	// NodeCount is the initial number of members, from 3 to 5.
	NodeCount int
	// HasZones spreads up to 256 nodes over three zones, and selects the faults whose names start with
	// `zone`. It needs iproute2, nftables and EnterRouterNamespace.
	HasZones bool
	// IsCombined adds two named tenants, bursts of writes and a backup during each fault, some of which are
	// restored at the end. The run begins with the upgrade, if there is one, and then enables the tenants.
	IsCombined bool
	// RestoreCount is the most backups that a combined run restores.
	RestoreCount int
	// NodeOptions are further entries of each configuration file. Without `placement`, the mode
	// changes at random times.
	NodeOptions map[string]any
	// UseTmpfs puts each node's data on its own tmpfs, which full-disk needs. It requires root.
	UseTmpfs bool

	// The next five fields are those of workload.Config.
	Seed           uint64
	ShardCount     int
	OmitsWitnesses bool
	Senders        []string
	FleetScale     int
	// OutageDuration is the length of each fault whose name starts with `outage`.
	OutageDuration time.Duration
	// MaxInterruption is the limit of the rule `availability`.
	MaxInterruption time.Duration
	// Faults are run once each, in order. Then random faults follow until Duration has passed.
	Faults   []string
	Duration time.Duration
	Log      io.Writer
}

func (c Config) getReceiverAddress(tenant history.Tenant) string {
	host := "127.0.0.1"
	if c.HasZones {
		host = routerAddress
	}
	return fmt.Sprintf("%s:%d", host, c.BasePort+3*maxNodeCount+int(tenant))
}

func (c Config) getLastExecutable() string { return cmp.Or(c.NextExecutable, c.Executable) }
func (c Config) getRulePath() string       { return filepath.Join(c.Directory, "rules.yaml") }

func (c Config) countConfiguredNodes() int {
	if c.HasZones {
		return c.NodeCount
	}
	return maxNodeCount
}

// getFaults returns the faults that the run can inject, and the most members that it can start with.
func (c Config) getFaults() (available map[string]func(*injector) error, maxMemberCount int) {
	if c.HasZones {
		return zoneFaults, maxRoutedNodeCount
	}
	return faults, maxNodeCount - 1
}

var adminHTTPClient = &http.Client{Timeout: time.Minute}

// injector is the state of a run. Its faults run on one goroutine.
type injector struct {
	*cluster
	ctx    context.Context
	random *rand.Rand
	// load is the workload of the anonymous tenant, which also probes the nodes. loads has those of all tenants.
	load  *workload.Workload
	loads []*workload.Workload
	// tenantLoads runs the named tenants, whose faults last until faultsEnded is closed.
	tenantLoads     sync.WaitGroup
	faultsEnded     chan struct{}
	backups         backups
	storedTileReads int
	// oldTiles holds the contents of tile files by name.
	oldTiles map[string][]byte
	// corruptible is the only node whose files get bit flips. A flip is found only by a read or a
	// scrub, so flips on several nodes could accumulate until no intact copy is left.
	corruptible *node
}

// ListFaults returns the names of the faults of a run with or without zones.
func ListFaults(hasZones bool) []string {
	available, _ := Config{HasZones: hasZones}.getFaults()
	return slices.Sorted(maps.Keys(available))
}

// Run starts a cluster, injects faults under load, and returns the checker's report.
func Run(ctx context.Context, config Config) (history.Report, error) {
	available, maxMemberCount := config.getFaults()
	for _, name := range config.Faults {
		if available[name] == nil {
			return history.Report{}, fmt.Errorf("unknown fault %q, expected one of %v", name, ListFaults(config.HasZones))
		}
	}
	if config.NodeCount < minNodeCount || config.NodeCount > maxMemberCount {
		return history.Report{}, fmt.Errorf("node count %d, expected %d to %d", config.NodeCount, minNodeCount, maxMemberCount)
	}
	started, err := startCluster(config)
	if err != nil {
		return history.Report{}, err
	}
	i := &injector{cluster: started, ctx: ctx, oldTiles: map[string][]byte{}, faultsEnded: make(chan struct{}), random: rand.New(rand.NewPCG(config.Seed, 1<<32))}
	i.corruptible = i.pickMember()
	var report history.Report
	if err = i.waitHealthy(); err == nil {
		report, err = i.runLoads()
	}
	return report, errors.Join(err, i.close())
}

// runLoads drives the workloads of all tenants through the faults, and then restores the backups.
func (i *injector) runLoads() (report history.Report, err error) {
	config := i.config
	load := workload.Config{
		Seed: config.Seed, ShardCount: config.ShardCount, GetURLs: i.listURLs, HasRules: true, HasBursts: config.IsCombined, HasMarker: config.IsCombined,
		OmitsWitnesses: config.OmitsWitnesses, Senders: config.Senders, FleetScale: config.FleetScale, ReceiverAddress: config.getReceiverAddress(history.Anonymous),
		RecordPath: filepath.Join(config.Directory, "record.jsonl.zst"), Log: config.Log,
	}
	if config.NodeOptions["placement"] == nil {
		load.AdminToken = i.adminToken
	}
	if i.load, err = workload.Open(load); err != nil {
		return report, err
	}
	i.loads = []*workload.Workload{i.load}
	i.load.Drive(i.ctx, func(*workload.Workload) { i.injectFaults() })
	i.tenantLoads.Wait()
	if config.IsCombined {
		status, _ := i.getStatus() // Without a status, the restores fail.
		i.backups.partitionCount = len(status.Partitions)
		i.stopNodes(syscall.SIGKILL, i.nodes...)
		i.restoreBackups()
	}
	report, err = i.load.Close()
	report.StoredTileReads = i.storedTileReads
	for index, load := range i.loads[1:] {
		tenantReport, tenantError := load.Close()
		report.AddTenant(history.Tenant(1+index), tenantReport)
		err = errors.Join(err, tenantError)
	}
	return report, errors.Join(err, i.ctx.Err())
}

func (i *injector) injectFaults() {
	recorder := i.load.Recorder
	i.recorder.Store(recorder)
	defer i.recorder.Store(nil)
	defer close(i.faultsEnded)
	if i.config.IsCombined {
		defer i.backups.running.Wait()
		if err := i.startTenants(); err != nil {
			recorder.RecordFailure("start the tenants: %v", err)
			return
		}
	}
	deadline, names := time.Now().Add(i.config.Duration), ListFaults(i.config.HasZones)
	available, _ := i.config.getFaults()
	for index := 0; i.ctx.Err() == nil && (index < len(i.config.Faults) || time.Now().Before(deadline)); index++ {
		// The choice of faults depends only on the seed, not on what earlier ones found on disk.
		i.random = rand.New(rand.NewPCG(i.config.Seed, 1<<33+uint64(index)))
		name := names[i.random.IntN(len(names))]
		if index < len(i.config.Faults) {
			name = i.config.Faults[index]
		}
		i.sleepUpTo(4 * time.Second)
		i.archiveTiles()
		recorder.RecordNote("fault %d: %s", index, name)
		if i.config.IsCombined {
			i.startBackup()
		}
		if err := errors.Join(available[name](i), i.healFaults()); err != nil && i.ctx.Err() == nil {
			recorder.RecordFailure("fault %d, %s: %v", index, name, err)
			return
		}
		i.waitSenders()
	}
}

func (i *injector) waitSenders() {
	for _, load := range i.loads {
		load.WaitSenders(i.ctx)
	}
}

func (i *injector) recordStep(format string, arguments ...any) {
	i.recorder.Load().RecordNote("  "+format, arguments...)
}

// healFaults ends the network faults, starts the stopped members and waits for a healthy cluster.
func (i *injector) healFaults() error {
	i.recordStep("heal")
	startTime := time.Now()
	i.network.healLinks(i.random.IntN(2) == 0)
	if err := errors.Join(i.startNodes(i.listMembers()...), i.waitHealthy()); err != nil {
		return err
	}
	i.recordStep("healthy after %.1f s", time.Since(startTime).Seconds())
	return nil
}

// waitHealthy waits until every member is ready, and the status shows no problem and no move.
func (i *injector) waitHealthy() error {
	tracing := rate.Sometimes{Interval: 10 * time.Second}
	return i.waitUntil(func(ctx context.Context) error {
		readyError := i.waitReady(ctx)
		status, err := i.getStatus()
		if status.Watermark != 0 && status.Clock-status.Watermark > time.Minute.Milliseconds() {
			tracing.Do(func() { i.recordWatermarkWait(ctx) })
		}
		if err != nil || readyError != nil || len(status.Problems) > 0 {
			return errors.Join(err, readyError, fmt.Errorf("problems: %q", status.Problems))
		}
		for index, group := range append(status.Partitions, status.Metadata) {
			if group.Leader == 0 || len(group.Target) > 0 || len(group.Replicas) < status.ReplicaCount {
				return fmt.Errorf("group at index %d is %+v", index, group)
			}
		}
		return nil
	})
}

// recordWatermarkWait notes what an old watermark waits for, and one producer that holds it.
func (i *injector) recordWatermarkWait(ctx context.Context) {
	client, status, err := i.findAdminClient()
	var producers []watermark.LaggingProducer
	if err != nil || i.recorder.Load() == nil || client.Call(ctx, http.MethodGet, "/api/v1/status/lagging_producers", nil, &producers) != nil {
		return
	}
	producers = slices.DeleteFunc(producers, func(producer watermark.LaggingProducer) bool { return producer.AwaitedAfter == 0 })
	i.recordStep("the watermark is %d s old, and waits for %s: %+v", (status.Clock-status.Watermark)/1000, status.WatermarkWait, producers[:min(len(producers), 1)])
}

// waitUntil calls check until it returns nil, or returns its last error after the convergence timeout.
func (i *injector) waitUntil(check func(context.Context) error) error {
	ctx, cancel := context.WithTimeout(i.ctx, workload.ConvergenceTimeout)
	defer cancel()
	for {
		err := check(ctx)
		if err == nil {
			return nil
		}
		if !workload.Sleep(ctx, 250*time.Millisecond) {
			return fmt.Errorf("no convergence in %s: %w", workload.ConvergenceTimeout, err)
		}
	}
}

// findAdminClient returns a client of the first member that gives a status, and that status. A node
// that has not joined yet gives none.
func (i *injector) findAdminClient() (client api.Client, status coordinator.Status, err error) {
	for _, member := range i.listMembers() {
		client = api.Client{URL: member.URL, Token: i.adminToken, HTTP: adminHTTPClient}
		if err = client.Call(i.ctx, http.MethodGet, "/api/v1/status/cluster", nil, &status); err == nil {
			break
		}
	}
	return client, status, err
}

func (i *injector) getStatus() (coordinator.Status, error) {
	_, status, err := i.findAdminClient()
	return status, err
}

func (i *injector) sleepUpTo(limit time.Duration) {
	workload.Sleep(i.ctx, time.Duration(i.random.Int64N(int64(limit))))
}

// holdFault waits for an election's time or, one time in six, past the 30 s of P3.
func (i *injector) holdFault() {
	if i.random.IntN(6) == 0 {
		workload.Sleep(i.ctx, 32*time.Second)
	}
	i.sleepUpTo(10 * time.Second)
}

// shuffleMembers returns the members in random order. Half of the time, the coordinator is first.
func (i *injector) shuffleMembers() []*node {
	members := i.listMembers()
	i.random.Shuffle(len(members), func(a, b int) { members[a], members[b] = members[b], members[a] })
	if i.random.IntN(2) == 0 {
		return members
	}
	status, _ := i.getStatus() // Without a status the order stays random.
	for index, member := range members {
		if id, found := findNode(status, member); found && id.ID == status.Coordinator {
			members[0], members[index] = members[index], members[0]
		}
	}
	return members
}

func (i *injector) pickMember() *node { return i.shuffleMembers()[0] }

// findNode returns the entry of the newest node ID at the address of n.
func findNode(status coordinator.Status, n *node) (newest coordinator.NodeStatus, found bool) {
	for _, entry := range status.Nodes {
		if entry.PeerAddress == n.advertisedAddress && entry.ID > newest.ID {
			newest, found = entry, true
		}
	}
	return newest, found
}
