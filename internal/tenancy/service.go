// Package tenancy holds what the nodes of a cluster agree on about tenants: whether the header
// applies, which tenants exist, their tokens and limits, and what each uses.
//
// The first three are documents of the coordinator, written from topology.ClusterVersion5 on.
// A node acts on them only while it knows them to be current; see lease.go.
// Usage is exchanged between the nodes, and only while there are tenants or overrides.
package tenancy

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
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
	enabledDocument  = topology.TenantsEnabledDocument
	registryDocument = topology.TenantNamesDocument
	// configDocument is a publishedConfig.
	configDocument = topology.RuntimeConfigDocument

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
	// ReadEpoch returns once the node has every document for which a SyncDocuments had returned, on any node, before the call.
	ReadEpoch(ctx context.Context) (topology.Published, error)
	// CheckMember fails once the node knows that it was removed.
	CheckMember() error
	// GuessEpoch has the number 0 while the node's documents may be old.
	GuessEpoch() topology.Published
	GetClusterTime() time.Time
	IsLoadingHistory() bool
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
	Directory string
	// IsFirstStart is set if that had no replicas.
	IsFirstStart bool
	Cluster      Cluster
	Transport    *rpc.Transport
	Partitions   *partition.Set
	// MeasureSummaries returns the memory of each tenant's summaries on this node.
	MeasureSummaries func() map[tenant.ID]int64
	Logger           *slog.Logger
	Registerer       prometheus.Registerer
}

// Service is safe for concurrent use.
type Service struct {
	config Config
	loader loader
	// callPeer is Transport.Call.
	callPeer func(ctx context.Context, address, method string, request []byte) ([]byte, error)

	state      atomic.Pointer[state]
	stateMutex sync.Mutex
	lease      lease
	// isEnabledEverywhere is set once no node can ignore tenant.Header any more.
	isEnabledEverywhere atomic.Bool
	// registration serializes changes of registryDocument, of which all but one would fail.
	registration chan struct{}

	meters sync.Map // tenant.ID to *meter
	usage  usageTable
	// rateRefusals belongs to exchangeUsage.
	rateRefusals map[tenant.ID]rateRefusal

	backlogMutex sync.Mutex
	// faultBacklog covers the cluster's recent faults.
	faultBacklog backlog
	// contactAt and contactWatermark are the cluster time and the watermark at the last recordContact with an epoch.
	contactAt, contactWatermark int64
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
	// configChangedAt is when this process first had config.
	configChangedAt time.Time
	// unlisted is the decoded unlistedDocument.
	unlistedDocument []byte
	unlisted         []string
}

// New returns a Service and registers its peer methods. Call Run next.
func New(config Config) *Service {
	s := newService(config)
	s.callPeer = config.Transport.Call
	config.Transport.Handle(usageMethod, s.serveUsage)
	config.Transport.Handle(unlistedMethod, s.serveUnlisted)
	config.Transport.Handle(hasConfigMethod, s.serveHasConfig)
	config.Transport.Handle(isPublishingMethod, s.serveIsPublishing)
	return s
}

func newService(config Config) *Service {
	config.MaxTenants = cmp.Or(config.MaxTenants, DefaultMaxTenants)
	s := &Service{config: config, registration: make(chan struct{}, 1), lease: lease{renewal: make(chan struct{}, 1)}}
	s.loader.initialize(config)
	s.isEnabledEverywhere.Store(s.getState().isEnabled)
	return s
}

// Run maintains the documents and the usage until ctx ends.
func (s *Service) Run(ctx context.Context) {
	var loops sync.WaitGroup
	loops.Go(func() { s.runLeaseRenewal(ctx) })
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
	previous = cmp.Or(previous, &state{config: &runtimeconfig.Config{}})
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
		} else if !bytes.Equal(config.Encode(), previous.config.Encode()) {
			next.config, next.configChangedAt = config, time.Now()
		}
	}
	if document, _ := s.config.Cluster.GetDocument(topology.UnlistedTokensDocument); !bytes.Equal(document, previous.unlistedDocument) {
		next.unlistedDocument, next.unlisted = document, nil
		_ = json.Unmarshal(document, &next.unlisted) // An absent document lists none.
	}
	next.hasTokens = next.config.HasTokens()
	s.state.Store(&next)
	return &next
}

func (s *Service) hasVersion5() bool {
	return s.config.Cluster.Map().ClusterVersion >= topology.ClusterVersion5
}

// GetConfig returns the node's copy of the cluster's runtime configuration. It is not nil. See ConfirmConfig.
func (s *Service) GetConfig() *runtimeconfig.Config { return s.getState().config }

// HasTokens is GetConfig().HasTokens(), in constant time.
func (s *Service) HasTokens() bool { return s.getState().hasTokens }

// GetLimits returns those of a tenant. The result is not nil.
func (s *Service) GetLimits(id tenant.ID) *runtimeconfig.Limits { return &s.GetConfig().Get(id).Limits }
