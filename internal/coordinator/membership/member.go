// Package membership keeps a node registered in its cluster, and decides whether a member can be removed.
package membership

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"panedb/internal/coordinator/bootstrap"
	"panedb/internal/coordinator/epoch"
	"panedb/internal/coordinator/metadata"
	"panedb/internal/retry"
	"panedb/internal/syncutil"
)

const (
	// registrationTimeout bounds one attempt to register through a peer.
	registrationTimeout = 3 * time.Second
	// registrationSpacing, times the node count, spreads the attempts of a cluster that has lost its
	// coordinator.
	registrationSpacing = 200 * time.Millisecond
)

// Config connects a Member to its node.
type Config struct {
	Identity     bootstrap.Identity
	Bootstrapper *bootstrap.Bootstrapper
	Directory    string
	// SeriesDocumentKeys name the documents whose changes the identity file must have.
	SeriesDocumentKeys []string
	RetryDelay         time.Duration
	Logger             *slog.Logger

	GetCatalog func() *metadata.Catalog
	// WaitForCatalog returns nil once the catalog satisfies condition.
	WaitForCatalog        func(ctx context.Context, condition func(*metadata.Catalog) bool) error
	InstallDelta          func(metadata.Delta)
	SendProposal          metadata.ProposalSender
	GetDirective          func() (directive epoch.Directive, age time.Duration)
	GetCoordinatorAddress func() string
	// ListContacts returns the addresses to try while the coordinator is silent.
	ListContacts func(*metadata.Catalog) []string
}

// Member is a node's own membership. It is safe for concurrent use.
type Member struct {
	config Config
	fault  syncutil.Variable[error]
}

// NewMember returns the Member of a node that has an identity.
func NewMember(config Config) *Member { return &Member{config: config} }

// SetFault records why this node can never become ready.
func (m *Member) SetFault(fault error) { m.fault.Set(fault) }

// HandleJoin serves bootstrap.JoinMethod.
func (m *Member) HandleJoin(ctx context.Context, request bootstrap.JoinRequest) (metadata.Delta, error) {
	// A member's ID is set. If a newer catalog lacks its token, it joined in entries that a forced recovery dropped.
	catalog, node := m.config.GetCatalog(), request.Node
	_, isKnown := catalog.FindToken(node.Token)
	switch isMissing := node.ID != 0 && !isKnown; {
	case request.ClusterID == catalog.ClusterID && isMissing && catalog.Version > request.CatalogVersion:
		return metadata.Delta{}, metadata.ErrNodeRemoved.Errorf("node %d was unreachable during a forced recovery, which dropped it from the cluster; empty its data directory to join as a new node", node.ID)
	case request.ClusterID != catalog.ClusterID || isMissing:
		return metadata.Delta{}, metadata.ErrNoCoordinator.Errorf("node %d does not know node %d at %s", m.config.Identity.Node, node.ID, node.PeerAddress)
	}
	if err := m.CheckAdmission(node); err != nil {
		return metadata.Delta{}, err
	}
	// The coordinator is involved only if the command would change the catalog.
	// The request itself may be a delayed copy, so only its sender repeats an outdated one.
	command := metadata.Command{Join: &node}
	predicted, err := metadata.NewState(catalog).Apply(command)
	if predicted.Catalog != catalog {
		_, err = m.config.SendProposal(ctx, command, request.CatalogVersion)
		if previous := catalog.FindAddress(node.PeerAddress); node.ID == 0 && previous != 0 && metadata.IsInvalid(err) {
			err = metadata.ErrNotReady.Errorf("this node has an empty data directory and the peer address of node %d, which cannot be replaced yet: %v", previous, err)
		}
	}
	return m.config.GetCatalog().GetDelta(request.CatalogVersion), err
}

// CheckAdmission refuses a new member while this node is standalone.
func (m *Member) CheckAdmission(node metadata.Node) error {
	if _, isKnown := m.config.GetCatalog().FindToken(node.Token); isKnown || !m.config.Bootstrapper.IsStandalone() {
		return nil
	}
	return metadata.ErrNotReady.Errorf("the node at %s is standalone, because its flags name no peer; restart it with --join %s", m.config.Bootstrapper.Describe().PeerAddress, node.PeerAddress)
}

// IsRegistered reports whether the catalog has this run's addresses and release.
func (m *Member) IsRegistered() bool {
	return m.config.GetCatalog().Nodes[m.config.Identity.Node].Registration == m.config.Bootstrapper.Describe().Registration
}

// RunRegistration announces the node when its Registration differs from the catalog's, and when
// no coordinator contacts it: the catalog may have an old address, or the node may be removed.
func (m *Member) RunRegistration(ctx context.Context) {
	startedAt := time.Now()
	for isRunning := true; isRunning; {
		spacing := time.Duration(len(m.config.GetCatalog().Nodes)) * registrationSpacing
		_, age := m.config.GetDirective()
		if !m.IsRegistered() || min(age, time.Since(startedAt)) > epoch.MaxDirectiveAge {
			policy := retry.Policy{MinDelay: m.config.RetryDelay, MaxDelay: m.config.RetryDelay + spacing/20}
			if err := policy.Run(ctx, func() error { return m.register(ctx) }); metadata.IsInvalid(err) {
				m.config.Logger.Error("this node cannot be a member", "err", err)
				m.fault.Set(err)
				return
			}
		}
		// A newer catalog can show that an earlier run of this node registered something else.
		waitContext, cancel := context.WithTimeout(ctx, time.Second+rand.N(spacing))
		_ = m.config.WaitForCatalog(waitContext, func(*metadata.Catalog) bool { return !m.IsRegistered() })
		cancel()
		isRunning = ctx.Err() == nil
	}
}

// WaitFatalError returns the reason why the process must exit, or the error of ctx. A removed node
// keeps running, so that its clients get metadata.ErrNodeRemoved.
func (m *Member) WaitFatalError(ctx context.Context) error {
	fault, err := m.fault.WaitUntil(ctx, func(fault error) bool { return fault != nil && !errors.Is(fault, metadata.ErrNodeRemoved) })
	return cmp.Or(err, fault)
}

// CheckMember returns an error if this node can no longer follow the cluster.
func (m *Member) CheckMember() error {
	if m.config.GetCatalog().Nodes[m.config.Identity.Node].State == metadata.Lost {
		return metadata.ErrNodeRemoved.Errorf("node %d was removed from the cluster", m.config.Identity.Node)
	}
	return m.fault.Get()
}

// register asks the coordinator or, if it is silent, a random voter or seed. It fails while the
// node is not registered, and permanently if the cluster refuses it.
func (m *Member) register(ctx context.Context) error {
	address, catalog := m.config.GetCoordinatorAddress(), m.config.GetCatalog()
	if _, age := m.config.GetDirective(); age > epoch.MaxDirectiveAge {
		addresses := m.config.ListContacts(catalog)
		address = addresses[rand.IntN(len(addresses))]
	}
	ctx, cancel := context.WithTimeout(ctx, registrationTimeout)
	defer cancel()
	delta, err := m.config.Bootstrapper.Register(ctx, address, catalog)
	if metadata.IsInvalid(err) {
		return retry.MarkPermanent(err)
	}
	m.config.InstallDelta(delta)
	if !m.IsRegistered() {
		return cmp.Or(err, errors.New("the peer's catalog is outdated"))
	}
	return nil
}

// HasSamePeers reports whether two catalogs have the same nodes, registrations and node states.
func HasSamePeers(first, second *metadata.Catalog) bool {
	return maps.EqualFunc(first.Nodes, second.Nodes, func(a, b metadata.Node) bool { return a.Registration == b.Registration && a.State == b.State })
}

// RunIdentityWriter saves the catalog whenever a restart would need it to find the peers or to identify series.
func (m *Member) RunIdentityWriter(ctx context.Context) {
	identity := m.config.Identity
	hasNewPeers := func(catalog *metadata.Catalog) bool {
		saved := identity.Catalog
		hasChanged := func(key string) bool { return saved.Documents[key].Version != catalog.Documents[key].Version }
		return saved.ClusterVersion != catalog.ClusterVersion || slices.ContainsFunc(m.config.SeriesDocumentKeys, hasChanged) ||
			!slices.Equal(saved.Groups[0].Replicas, catalog.Groups[0].Replicas) || !HasSamePeers(saved, catalog)
	}
	saveIdentity := func() error {
		identity.Catalog = m.config.GetCatalog()
		m.config.Bootstrapper.RecordMembers(identity.Catalog)
		err := bootstrap.SaveIdentity(m.config.Directory, identity)
		if err != nil {
			m.config.Logger.Warn("cannot save the peer addresses", "err", err)
		}
		return err
	}
	policy := retry.Policy{MinDelay: epoch.MaxDirectiveAge}
	for {
		if err := m.config.WaitForCatalog(ctx, hasNewPeers); err != nil {
			return
		}
		if err := policy.Run(ctx, saveIdentity); err != nil {
			return
		}
	}
}
