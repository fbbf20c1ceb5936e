// Package tenancy holds what the nodes of a cluster agree on about tenants: whether the header
// applies, which tenants exist, their tokens and limits, and what each uses.
//
// The first three are documents of the coordinator, written from topology.ClusterVersion5 on.
// Usage is exchanged between the nodes, and only while there are tenants or overrides.
package tenancy

import (
	"cmp"
	"context"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"panedb/internal/errid"
	"panedb/internal/partition"
	"panedb/internal/rpc"
	"panedb/internal/tenant"
	"panedb/internal/tenant/runtimeconfig"
	"panedb/internal/topology"
)

const (
	// enabledDocument exists once a node of an upgraded cluster has run with --tenants.
	enabledDocument = "tenants/enabled"
	// registryDocument is the JSON list of the tenants that have written, without tenant.Anonymous.
	registryDocument = "tenants/names"
	// configDocument is a result of runtimeconfig.Config.Encode.
	configDocument = "tenants/runtime-config"

	// documentTimeout bounds one change or confirmation of the documents.
	documentTimeout = 10 * time.Second
	tickInterval    = time.Second
)

// DefaultMaxTenants is the default of --max-tenants.
const DefaultMaxTenants = 1000

var errUnavailable = errid.Define("tenants-unavailable", errid.Unavailable)

// Cluster is the part of coordinator.Service that a Service uses.
type Cluster interface {
	topology.View
	topology.DocumentReader
	PutDocument(ctx context.Context, key string, value []byte) error
	ReplaceDocument(ctx context.Context, key string, previous, value []byte) (isReplaced bool, err error)
	SyncDocuments(ctx context.Context) (topology.Published, error)
	// GuessEpoch has the number 0 while the node's documents may be old.
	GuessEpoch() topology.Published
	GetClusterTime() time.Time
}

// Settings are the flags of a node.
type Settings struct {
	// IsRequested is --tenants.
	IsRequested bool
	MaxTenants  int
	// ConfigFile is --runtime-config, or empty.
	ConfigFile string
	// HasClusterTokens is set if both reads and writes need a token.
	HasClusterTokens bool
}

// Config holds the dependencies of a Service.
type Config struct {
	Settings
	// Directory is the node's data directory.
	Directory  string
	Cluster    Cluster
	Transport  *rpc.Transport
	Partitions *partition.Set
	// MeasureSummaries returns the memory of each tenant's summaries on this node.
	MeasureSummaries func() map[tenant.ID]int64
	Logger           *slog.Logger
	Registerer       prometheus.Registerer
}

// Service is safe for concurrent use.
type Service struct {
	config Config
	loader loader

	state      atomic.Pointer[state]
	stateMutex sync.Mutex
	// isSynchronized is set once the documents are known to be newer than the start of the node.
	isSynchronized atomic.Bool
	// registration serializes changes of registryDocument, of which all but one would fail.
	registration chan struct{}

	meters sync.Map // tenant.ID to *meter
	usage  usageTable

	backlogMutex sync.Mutex
	// faultBacklog covers the cluster's recent faults.
	faultBacklog backlog
}

// state is the decoded form of the documents. It is immutable.
type state struct {
	// outdated is closed when a document changes.
	outdated       <-chan struct{}
	isEnabled      bool
	registry       []byte
	isRegistered   map[tenant.ID]bool
	configDocument []byte
	config         *runtimeconfig.Config
	hasTokens      bool
}

// New returns a Service and registers its peer method. Call Run next.
func New(config Config) *Service {
	config.MaxTenants = cmp.Or(config.MaxTenants, DefaultMaxTenants)
	s := &Service{config: config, registration: make(chan struct{}, 1)}
	s.loader.initialize(config)
	config.Transport.Handle(usageMethod, s.serveUsage)
	return s
}

// Run maintains the documents and the usage until ctx ends.
func (s *Service) Run(ctx context.Context) {
	var loops sync.WaitGroup
	for _, step := range []func(context.Context){s.publishSettings, s.exchangeUsage} {
		loops.Go(func() {
			ticker := time.NewTicker(tickInterval)
			defer ticker.Stop()
			for ctx.Err() == nil {
				step(ctx)
				select {
				case <-ticker.C:
				case <-ctx.Done():
				}
			}
		})
	}
	loops.Wait()
}

func (s *state) isCurrent() bool {
	if s == nil {
		return false
	}
	select {
	case <-s.outdated:
		return false
	default:
		return true
	}
}

func (s *Service) getState() *state {
	if current := s.state.Load(); current.isCurrent() {
		return current
	}
	s.stateMutex.Lock()
	defer s.stateMutex.Unlock()
	previous := s.state.Load()
	if previous.isCurrent() {
		return previous
	}
	// Until the cluster has a configuration, that of this node's file applies.
	previous = cmp.Or(previous, &state{config: s.loader.initial})
	enabled, outdated := s.config.Cluster.GetDocument(enabledDocument)
	next := *previous
	next.outdated, next.isEnabled = outdated, enabled != nil
	if registry, _ := s.config.Cluster.GetDocument(registryDocument); string(registry) != string(previous.registry) {
		next.registry, next.isRegistered = registry, decodeRegistry(registry)
	}
	if document, _ := s.config.Cluster.GetDocument(configDocument); document != nil && string(document) != string(previous.configDocument) {
		next.configDocument = document
		if config, err := runtimeconfig.Decode(document); err != nil {
			s.config.Logger.Error("Cannot decode the cluster's runtime configuration; the previous one stays", "err", err)
		} else {
			next.config = config
		}
	}
	next.hasTokens = next.config.HasTokens()
	s.state.Store(&next)
	return &next
}

func (s *Service) hasVersion5() bool {
	return s.config.Cluster.Map().ClusterVersion >= topology.ClusterVersion5
}

// IsEnabled reports whether tenant.Header applies. A node that has restarted must not
// ignore it because of old documents, so until it has current ones the call can fail.
func (s *Service) IsEnabled(ctx context.Context) (bool, error) {
	isEnabled := func() bool {
		return s.config.Cluster.Map().FoundingVersion >= topology.ClusterVersion5 || s.getState().isEnabled
	}
	if isEnabled() {
		return true, nil
	}
	err := s.Synchronize(ctx)
	return isEnabled(), err
}

// Synchronize returns once the node has documents that are newer than its start.
func (s *Service) Synchronize(ctx context.Context) error {
	if s.isSynchronized.Load() {
		return nil
	}
	if s.config.Cluster.GuessEpoch().Number == 0 {
		ctx, cancel := context.WithTimeout(ctx, documentTimeout)
		defer cancel()
		if _, err := s.config.Cluster.SyncDocuments(ctx); err != nil {
			return errUnavailable.Errorf("this node has not read the cluster's settings for tenants since its start: %v", err)
		}
	}
	s.isSynchronized.Store(true)
	return nil
}

// GetConfig returns the cluster's runtime configuration. It is not nil.
func (s *Service) GetConfig() *runtimeconfig.Config { return s.getState().config }

// HasTokens is GetConfig().HasTokens(), in constant time.
func (s *Service) HasTokens() bool { return s.getState().hasTokens }

// GetLimits returns those of a tenant. The result is not nil.
func (s *Service) GetLimits(id tenant.ID) *runtimeconfig.Limits { return &s.GetConfig().Get(id).Limits }
