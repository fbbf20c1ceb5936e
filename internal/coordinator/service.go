// Package coordinator forms the cluster, publishes its epochs and places its replicas.
//
// A [Service] runs on every node. The one that leads the metadata Raft group is the coordinator.
// This package connects pure state machines to Raft, the network and the clock:
//
//	bootstrap     node identity; founding and joining
//	membership    registration; the checks of a removal
//	metadata      the replicated state and its commands
//	documents     named values that every node has
//	epoch         the coordinator's rounds (Driver) and each node's part in them (Agent)
//	allocation    which nodes hold and lead each group
//	clusterclock  the cluster's time on each node
//	diskspace     the size limit, and the reserve for expiry
//
// docs/epochs.md and docs/cluster.md describe the protocol and its operation.
package coordinator

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"panedb/internal/buildinfo"
	"panedb/internal/coordinator/bootstrap"
	"panedb/internal/coordinator/clusterclock"
	"panedb/internal/coordinator/documents"
	"panedb/internal/coordinator/epoch"
	"panedb/internal/coordinator/membership"
	"panedb/internal/coordinator/metadata"
	"panedb/internal/replica"
	"panedb/internal/store"
	"panedb/internal/syncutil"
	"panedb/internal/topology"
)

// Defaults of Config.
const (
	DefaultRetention    = 15 * 24 * time.Hour
	DefaultReplaceAfter = 10 * time.Minute
)

// The metadata group's election timeout grows by its base value for each nodesPerElectionTimeout nodes.
// A new coordinator dials every node, and that load must not cause the next election.
const nodesPerElectionTimeout = 400

// Published is an epoch that queries may read, with its count of producers and of lagging ones.
type Published = metadata.Published

// view is one catalog with its routing map.
type view struct {
	catalog       *metadata.Catalog
	routing       *topology.Map
	replicaLabels []string
	replicaDeltas topology.ReplicaDeltas
}

// Service runs on every node. It implements topology.View, and is safe for concurrent use.
type Service struct {
	*membership.Member
	*documents.Store
	*clusterclock.Clock

	config       Config
	logger       *slog.Logger
	metrics      *metrics
	bootstrapper *bootstrap.Bootstrapper
	identity     bootstrap.Identity
	host         *replica.Host
	isStarted    atomic.Bool // identity and host are set
	startedAt    time.Time

	ctx        context.Context // ends at Close
	cancel     context.CancelFunc
	spawnMutex sync.Mutex // orders spawn with cancel
	goroutines sync.WaitGroup

	// view is the newest catalog from any source. state is that of the local replica of the
	// metadata group, if there is one.
	view      syncutil.Variable[view]
	state     syncutil.Variable[metadata.State]
	published syncutil.Variable[Published]
	// announcedVersion and announcedEpoch are the catalog version and the opened epoch of the newest
	// directive. They are set in that order.
	announcedVersion syncutil.Variable[uint64]
	announcedEpoch   syncutil.Variable[uint64]
	// openedVersion is the catalog version of the first directive that announced announcedEpoch, and is set before that.
	openedVersion atomic.Uint64
	// A node starts with old documents, or none. It returns no epoch until they have been current,
	// because answers depend on the recording rules among them.
	hasCurrentDocuments atomic.Bool
	deltas              deltaCache
	// hasComparedSettings is set once this node, as the coordinator, has tried to store the members' settings.
	hasComparedSettings atomic.Bool

	coordinator  syncutil.Variable[*coordinatorLink]
	agent        agentHost
	leadership   leadership
	epochFile    epochFile
	epochBatcher epochBatcher
	usage        syncutil.Variable[usage]
	requestCount atomic.Int64 // since the last usage

	addresses     addressBook
	soleVoterWake chan struct{} // the status of a replica changed

	hasJoinedGroups atomic.Bool              // see checkJoined
	servingFault    syncutil.Variable[error] // see runServingCheck
}

// Start opens the node's identity, or blocks until it has founded or joined a cluster, and then
// opens the replica host. When it returns, the cluster is at topology.MinClusterVersion or later. ctx bounds only the start.
func Start(ctx context.Context, config Config) (*Service, error) {
	config = config.withDefaults()
	if config.PartitionCount < 0 || config.ReplicaCount < 1 {
		return nil, fmt.Errorf("the partition count (%d) and the replica count (%d) must be positive", config.PartitionCount, config.ReplicaCount)
	}
	if err := config.ValidateLateness(); err != nil {
		return nil, err
	}
	directory, err := filepath.Abs(config.Directory)
	if err != nil {
		return nil, err
	}
	configureLanes(config.Transport)
	bootstrapper, err := bootstrap.New(bootstrap.Config{
		Directory: config.Directory, RecordDirectory: config.RecordDirectory, Transport: config.Transport, InitialPeers: config.InitialPeers, Seeds: config.Seeds,
		Registration: metadata.Registration{
			PeerAddress: config.Transport.Address(), ClientAddress: config.ClientAddress, Zone: config.Zone, DataDirectory: directory,
			Release: buildinfo.Version, MinVersion: topology.MinClusterVersion, MaxVersion: topology.GetMaxClusterVersion(),
		},
		PartitionCount: config.PartitionCount, ReplicaCount: config.ReplicaCount, PartitionLabel: config.PartitionLabel,
		Gate: config.Gate, Logger: config.Logger,
	})
	if err != nil {
		return nil, err
	}
	s := &Service{config: config, logger: config.Logger, bootstrapper: bootstrapper, soleVoterWake: make(chan struct{}, 1)}
	s.Store = documents.NewStore(documents.Config{GetCatalog: s.getCatalog, SubmitCommand: s.submitCommand, SendProposal: s.sendProposal, Timeout: coordinatorTimeout})
	s.Clock = clusterclock.New(s.agent.getDirective)
	s.servingFault.Set(errServingUnchecked)
	s.epochFile.load(config.Directory)
	s.agent.wake, s.leadership.wake = make(chan struct{}, 1), make(chan struct{}, 1)
	s.ctx, s.cancel = context.WithCancel(context.WithoutCancel(ctx))
	s.coordinator.Set(newCoordinatorLink(s.ctx, ""))
	s.usage.Set(usage{diskBytes: epoch.UnknownSize, freeBytes: epoch.UnknownSize})
	if s.identity, err = bootstrapper.Establish(ctx); err == nil {
		s.Member = s.newMember()
		s.installCatalog(func(*metadata.Catalog) *metadata.Catalog { return s.identity.Catalog })
		err = s.checkSuccessor(ctx)
	}
	if err == nil && config.SetView != nil {
		config.SetView(s)
	}
	if err == nil {
		err = s.waitForUpgradedMembers(ctx)
	}
	if err == nil {
		err = s.openHost()
	}
	if err != nil {
		s.cancel()
		return nil, err
	}
	s.metrics = newMetrics(config.Registerer, s)
	s.startedAt = time.Now()
	s.isStarted.Store(true)
	s.registerHandlers()
	for _, loop := range []func(){
		s.runAgent, s.runLeadership, s.runAnnouncer, s.runSoleVoterCheck, s.runServingCheck,
		s.runCatalogPuller, s.runUsageMeter, s.runSettings,
	} {
		s.spawn(loop)
	}
	for _, loop := range []func(context.Context){s.RunRegistration, s.RunIdentityWriter, s.RunSampler} {
		s.spawn(func() { loop(s.ctx) })
	}
	if err := s.waitForSupportedVersion(ctx); err != nil {
		return nil, errors.Join(err, s.Close())
	}
	return s, nil
}

// ValidateLateness returns an error unless MaxLateness is 0 or within its range.
func (c Config) ValidateLateness() error {
	if lateness := c.withDefaults().MaxLateness.Milliseconds(); lateness < topology.MaxLateness || lateness > topology.MaxLatenessLimit {
		return fmt.Errorf("--max-lateness is %s; it must be from 10m to 24h", c.MaxLateness)
	}
	return nil
}

func (c Config) withDefaults() Config {
	c.MaxLateness = cmp.Or(c.MaxLateness, time.Duration(topology.MaxLateness)*time.Millisecond)
	c.ReplicaCount = cmp.Or(c.ReplicaCount, topology.DefaultReplicaCount)
	c.PartitionLabel = cmp.Or(c.PartitionLabel, topology.DefaultPartitionLabel)
	c.ReplicaLabels = normalizeLabels(c.ReplicaLabels)
	c.Retention = cmp.Or(c.Retention, DefaultRetention)
	c.ReplaceAfter = cmp.Or(c.ReplaceAfter, DefaultReplaceAfter)
	c.Gate = cmp.Or(c.Gate, &bootstrap.Gate{})
	c.Logger = cmp.Or(c.Logger, slog.New(slog.DiscardHandler))
	return c
}

// openHost restarts the node's replicas and, on a founder, creates the founding groups.
func (s *Service) openHost() (err error) {
	s.host, err = replica.Open(replica.Config{
		Node: s.identity.Node, ClusterID: s.identity.Founding.ClusterID,
		Directory: bootstrap.ReplicaDirectory(s.config.Directory), Transport: s.config.Transport,
		ResolveAddress: s.resolveAddress, Factory: s.openStateMachine, OnChange: s.handleReplicaChange, GetReplicaCount: s.getReplicaCount,
		Logger: s.logger, Registerer: s.config.Registerer, TickInterval: s.config.TickInterval, Budget: s.config.Budget,
		RequiresSoleVoterConfirmation: true, ExtentPath: filepath.Join(s.config.Directory, replica.ExtentFileName), VerifyFile: store.VerifyFile,
		ListLegacyPeers:          func() []topology.NodeID { return listLegacyPeers(s.getCatalog()) },
		GetMetadataTimeoutFactor: func() uint64 { return 1 + uint64(len(s.Map().Nodes)/nodesPerElectionTimeout) },
	})
	if err != nil {
		return err
	}
	for index, group := range s.identity.Founding.Groups {
		if !group.HasMember(s.identity.Node) {
			continue
		}
		if err := s.host.CreateGroup(replica.GroupID(index), bootstrap.ListInitialVoters(group)); err != nil {
			return errors.Join(fmt.Errorf("create %s: %w", replica.GroupID(index), err), s.host.Close())
		}
	}
	return nil
}

// getReplicaCount returns the number of replicas of a complete group. That of the metadata group depends on the node count.
func (s *Service) getReplicaCount(group replica.GroupID) int {
	catalog := s.getCatalog()
	if group == replica.MetadataGroup {
		return len(catalog.Groups[group].Desired)
	}
	return catalog.ReplicaCount
}

func (s *Service) openStateMachine(group replica.GroupID, directory string, manifest []byte) (replica.StateMachine, error) {
	if group == replica.MetadataGroup {
		return openMetadataMachine(s, manifest)
	}
	return s.config.Partitions.Open(group, directory, manifest)
}

func (s *Service) handleReplicaChange(group replica.GroupID) {
	s.agent.hasReplicaChange.Store(true)
	syncutil.Signal(s.agent.wake)
	syncutil.Signal(s.soleVoterWake)
	if group == replica.MetadataGroup {
		syncutil.Signal(s.leadership.wake)
	}
}

// spawn runs task on a goroutine that Close waits for, and reports false if the Service is closed.
func (s *Service) spawn(task func()) bool {
	s.spawnMutex.Lock()
	defer s.spawnMutex.Unlock()
	if s.ctx.Err() != nil {
		return false
	}
	s.goroutines.Go(task)
	return true
}

// Host returns the node's replica host.
func (s *Service) Host() *replica.Host { return s.host }

// ClusterID returns the random ID that the cluster got when it was founded.
func (s *Service) ClusterID() string { return s.identity.Founding.ClusterID }

// LocalNode implements topology.View.
func (s *Service) LocalNode() topology.NodeID { return s.identity.Node }

// Map implements topology.View. It is never nil.
func (s *Service) Map() *topology.Map { return s.view.Get().routing }

// Leader implements topology.View. The local replica knows of a new leader first; other nodes use
// the last reported one or, if it is down, any live replica, which can name the leader.
func (s *Service) Leader(partition topology.PartitionID) topology.NodeID {
	if leader := s.host.Leader(replica.PartitionGroup(partition)); leader != 0 {
		return leader
	}
	routing := s.Map()
	placement := routing.Partitions[partition]
	isAlive := func(id topology.NodeID) bool { return routing.Nodes[id].Alive }
	if index := slices.IndexFunc(placement.Replicas, isAlive); index >= 0 && !isAlive(placement.Leader) {
		return placement.Replicas[index]
	}
	return placement.Leader
}

func (s *Service) getCatalog() *metadata.Catalog { return s.view.Get().catalog }

// installCatalog replaces the view with derive(current catalog), if that is newer.
func (s *Service) installCatalog(derive func(*metadata.Catalog) *metadata.Catalog) {
	s.view.Update(func(current view) (view, bool) {
		catalog := derive(current.catalog)
		if current.catalog != nil && catalog.Version <= current.catalog.Version {
			return current, false
		}
		routing := catalog.BuildMap()
		if self, found := routing.Nodes[s.identity.Node]; found {
			// The catalog has the previous address until a node that moved has registered.
			self.PeerAddress = s.config.Transport.Address()
			routing.Nodes[self.ID] = self
		}
		s.InstallDocuments(catalog.Documents)
		s.logCatalogChange(current.catalog, catalog)
		return view{
			catalog: catalog, routing: routing,
			replicaLabels: readSetting(catalog, replicaLabelsKey, s.config.ReplicaLabels),
			replicaDeltas: readSetting(catalog, replicaDeltasKey, s.config.ReplicaDeltas),
		}, true
	})
}

func (s *Service) logCatalogChange(previous, catalog *metadata.Catalog) {
	if previous == nil || !s.isStarted.Load() || !s.IsCoordinator() {
		return
	}
	for id, node := range catalog.Nodes {
		if old := previous.Nodes[id]; old.Alive != node.Alive || old.State != node.State || old.Role != node.Role || old.ShedLevel != node.ShedLevel {
			s.logger.Info("node changed", "node", id, "address", node.PeerAddress, "state", node.State, "role", node.Role, "alive", node.Alive, "shed_level", node.ShedLevel)
		}
	}
}

func (s *Service) installPublished(published Published) {
	s.published.Update(func(current Published) (Published, bool) { return published, published.Number > current.Number })
}
