package bootstrap

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"panedb/internal/coordinator/metadata"
	"panedb/internal/rpc"
)

const (
	probeMethod = "admin.probe"
	// JoinMethod takes a JoinRequest and returns a metadata.Delta. Every member must serve it.
	JoinMethod = "admin.join"

	probeTimeout        = 5 * time.Second
	joinTimeout         = 10 * time.Second
	minRetryDelay       = 20 * time.Millisecond
	maxRetryDelay       = 300 * time.Millisecond
	maxConcurrentProbes = 256
	// maxFounderCandidates is how many of the initial peers a node without an ID asks. If all of
	// those are gone, it joins through a member that calls it.
	maxFounderCandidates = 8
)

// JoinRequest adds a node to a cluster, or updates its registration.
type JoinRequest struct {
	Node metadata.Node
	// The reply is the delta from this catalog.
	ClusterID      string
	CatalogVersion uint64
}

// Config configures a Bootstrapper. Most fields are those of coordinator.Config, with defaults set.
type Config struct {
	Directory           string
	RecordDirectory     string
	Transport           *rpc.Transport
	InitialPeers, Seeds []string
	Registration        metadata.Registration
	PartitionCount      int
	ReplicaCount        int
	PartitionLabel      string
	Gate                *Gate
	Logger              *slog.Logger
}

// probeReply describes a node. Founding is nil until it is a member.
type probeReply struct {
	Node     metadata.Node
	Founding *metadata.Catalog
	// LeaseHolder is the token of the only founder that may count this node.
	LeaseHolder string
	// Settings is set by a node that is not a member, except in older releases.
	Settings *foundingSettings `json:",omitempty"`
	// Record is set likewise.
	Record  memberRecord `json:",omitzero"`
	address string
}

// Bootstrapper establishes a node's identity and answers the probes of other nodes.
type Bootstrapper struct {
	config Config
	// sortedPeers orders the candidates for founding, so the order of config.InitialPeers may differ between nodes.
	sortedPeers []string
	createdAt   time.Time
	isNewMember bool
	record      memberRecord // at the start of a new member

	mutex       sync.Mutex
	identity    Identity
	leaseHolder string
	leasedAt    time.Time
	// memberReply is the encoded probeReply of a member, or nil. Every other founder asks for it.
	memberReply []byte
	// callers is the result of the last listCallers.
	callers []string
}

// New loads or creates the identity file and starts answering probes.
func New(config Config) (*Bootstrapper, error) {
	identity, err := loadIdentity(config.Directory)
	if err != nil {
		return nil, err
	}
	b := &Bootstrapper{config: config, identity: identity, createdAt: time.Now(), isNewMember: identity.Node == 0, sortedPeers: slices.Compact(slices.Sorted(slices.Values(config.InitialPeers)))}
	if b.isNewMember {
		b.record = b.openRecord()
	}
	config.Transport.Handle(probeMethod, b.handleProbe)
	return b, nil
}

func (b *Bootstrapper) handleProbe(_ context.Context, founderToken []byte) ([]byte, error) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.identity.Founding == nil {
		return metadata.EncodeCompressed(b.answerFounder(string(founderToken))), nil
	}
	if b.memberReply == nil {
		b.memberReply = metadata.EncodeCompressed(probeReply{Node: b.describeIdentity(b.identity), Founding: b.identity.Founding})
	}
	return b.memberReply, nil
}

// answerFounder returns the probeReply of a node that is not a member. It requires b.mutex.
func (b *Bootstrapper) answerFounder(founderToken string) probeReply {
	// A node that an existing cluster calls counts towards no new one.
	if founderToken != "" && len(b.listCallers()) == 0 && (founderToken == b.leaseHolder || time.Since(b.leasedAt) > leaseDuration) {
		b.leaseHolder, b.leasedAt = founderToken, time.Now()
	}
	return probeReply{Node: b.describeIdentity(b.identity), LeaseHolder: b.leaseHolder, Settings: new(b.getSettings()), Record: b.record}
}

// Describe returns the node as a join request.
func (b *Bootstrapper) Describe() metadata.Node { return b.describeIdentity(b.getIdentity()) }

func (b *Bootstrapper) describeIdentity(identity Identity) metadata.Node {
	node := metadata.Node{ID: identity.Node, Token: identity.Token, Registration: b.config.Registration}
	if identity.Catalog != nil {
		// The registrations of its members raise the version of an older cluster, so it must admit them.
		node.MinVersion = min(node.MinVersion, identity.Catalog.GetClusterVersion())
	}
	return node
}

// IsStandalone reports whether the configuration names no other node. Such a node serves without
// asking any peer, so it is never a member of a larger cluster.
func (b *Bootstrapper) IsStandalone() bool {
	isOther := func(address string) bool { return address != b.config.Transport.Address() }
	return len(b.config.Seeds) == 0 && !slices.ContainsFunc(b.sortedPeers, isOther)
}

// IsNewMember reports whether the data directory had no node ID at the start, and so is no old copy.
func (b *Bootstrapper) IsNewMember() bool { return b.isNewMember }

// isListening reports whether members that the configuration does not name may not have called this node yet.
func (b *Bootstrapper) isListening() bool {
	return b.config.Transport.HasFixedAddress() && time.Since(b.createdAt) < listeningTimeout
}

func (b *Bootstrapper) getIdentity() Identity {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return b.identity
}

// Establish returns the node's identity, retrying until it has one or ctx ends. From then on the
// transport refuses members of other clusters.
func (b *Bootstrapper) Establish(ctx context.Context) (identity Identity, err error) {
	if identity = b.getIdentity(); identity.Node == 0 {
		identity, err = b.createMembership(ctx, identity)
	} else if err = identity.Catalog.CheckVersion(b.Describe().Registration); err == nil {
		err = b.checkSavedIdentity(ctx, identity)
	}
	if err != nil {
		return Identity{}, err
	}
	b.RecordMembers(identity.Catalog)
	return identity, b.config.Transport.SetClusterID(identity.Founding.ClusterID)
}

// createMembership founds or joins a cluster, and saves the completed identity.
func (b *Bootstrapper) createMembership(ctx context.Context, identity Identity) (Identity, error) {
	err := b.RetryAttempt(ctx, "found or join a cluster", func(isForced bool) (err error) {
		identity.Founding, identity.Catalog, err = b.findCluster(ctx, isForced)
		return err
	})
	if err != nil {
		return Identity{}, err
	}
	node, _ := identity.Catalog.FindToken(identity.Token)
	identity.Node = node.ID
	if err := SaveIdentity(b.config.Directory, identity); err != nil {
		return Identity{}, err
	}
	b.config.Logger.Info("became a cluster member", "node", node.ID, "cluster", identity.Catalog.ClusterID, "founder", identity.Catalog == identity.Founding)
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.identity = identity
	return identity, nil
}

// findCluster makes one attempt. The catalog that it returns includes this node.
func (b *Bootstrapper) findCluster(ctx context.Context, isForced bool) (founding, catalog *metadata.Catalog, err error) {
	if b.IsStandalone() {
		founding = newFounding([]metadata.Node{b.Describe()}, b.getSettings())
		return founding, founding, nil
	}
	self, candidates := b.Describe(), b.sortedPeers[:min(len(b.sortedPeers), maxFounderCandidates)]
	b.mutex.Lock()
	seeds := slices.Concat(b.config.Seeds, b.listCallers())
	b.mutex.Unlock()

	// The founder is the first candidate that answers. It is recognized by its token, since its entry
	// can be any name of its address. Only it probes all peers, so founding is linear in their number.
	replies, err := b.probeAll(ctx, seeds, "")
	b.removeEmptyCallers(replies)
	for _, address := range candidates {
		first, probeError := b.probe(ctx, address, "")
		if probeError != nil {
			err = cmp.Or(err, probeError)
			continue
		}
		if first.Node.Token == self.Token && len(seeds) == 0 {
			return b.foundOrJoin(ctx, isForced)
		}
		replies = append(replies, first)
		break
	}
	if len(candidates) > 1 && !slices.ContainsFunc(replies, isMember) {
		// The first candidate may have lost its disk too, or be this node.
		other, probeError := b.probe(ctx, candidates[rand.IntN(len(candidates))], "")
		replies, err = append(replies, other), cmp.Or(err, probeError)
	}
	if slices.ContainsFunc(replies, isMember) {
		return b.joinAny(ctx, replies)
	}
	if isForced {
		return b.foundOrJoin(ctx, isForced)
	}
	return nil, nil, errors.Join(fmt.Errorf("none of %v has answered as a cluster member; %s", slices.Concat(seeds, candidates), foundingRemedy), err)
}

// listCallers returns up to maxFounderCandidates peers that have dialed a shared lane: the connected
// ones or, if there is none, the last that were. Only members use those lanes, so a caller expects a
// member of its cluster at this address, also while it restarts. It requires b.mutex.
func (b *Bootstrapper) listCallers() []string {
	if connected := b.config.Transport.ListCallers(); len(connected) > 0 {
		b.callers = connected[:min(len(connected), maxFounderCandidates)]
	}
	return b.callers
}

// removeEmptyCallers removes the callers that have since replied that they are no members.
func (b *Bootstrapper) removeEmptyCallers(replies []probeReply) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.callers = slices.DeleteFunc(b.callers, func(address string) bool {
		return slices.ContainsFunc(replies, func(reply probeReply) bool { return reply.address == address && !isMember(reply) })
	})
}

func isMember(reply probeReply) bool { return reply.Founding != nil }

// probe asks a node for its state and, unless founderToken is "", for a lease.
func (b *Bootstrapper) probe(ctx context.Context, address, founderToken string) (reply probeReply, err error) {
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	data, err := b.config.Transport.Call(ctx, address, probeMethod, []byte(founderToken))
	if err == nil {
		reply, err = metadata.DecodeCompressed[probeReply](data)
	}
	if err != nil {
		return probeReply{}, fmt.Errorf("probe %s: %w", address, err)
	}
	reply.address = address
	return reply, nil
}

// probeAll returns one reply per address, zero where the probe failed, and the first error.
func (b *Bootstrapper) probeAll(ctx context.Context, addresses []string, founderToken string) ([]probeReply, error) {
	replies := make([]probeReply, len(addresses))
	var probes errgroup.Group
	probes.SetLimit(maxConcurrentProbes)
	for index, address := range addresses {
		probes.Go(func() (err error) {
			replies[index], err = b.probe(ctx, address, founderToken)
			return err
		})
	}
	return replies, probes.Wait()
}

// joinAny joins through a random one of the members among replies.
func (b *Bootstrapper) joinAny(ctx context.Context, replies []probeReply) (founding, catalog *metadata.Catalog, err error) {
	members := slices.DeleteFunc(replies, func(reply probeReply) bool { return !isMember(reply) })
	self, member := b.Describe(), members[rand.IntN(len(members))]
	if _, isFounder := member.Founding.FindToken(self.Token); isFounder {
		return member.Founding, member.Founding, nil
	}
	ctx, cancel := context.WithTimeout(ctx, joinTimeout)
	defer cancel()
	delta, err := b.Register(ctx, member.address, member.Founding)
	if err != nil {
		return nil, nil, fmt.Errorf("join through %s: %w", member.address, err)
	}
	return member.Founding, member.Founding.WithDelta(delta), nil
}

// Register calls JoinMethod on the member at address, and returns the changes since catalog.
func (b *Bootstrapper) Register(ctx context.Context, address string, catalog *metadata.Catalog) (metadata.Delta, error) {
	request := JoinRequest{Node: b.Describe(), ClusterID: catalog.ClusterID, CatalogVersion: catalog.Version}
	reply, err := b.config.Transport.Call(ctx, address, JoinMethod, metadata.Encode(request))
	if err != nil {
		return metadata.Delta{}, err
	}
	return metadata.Decode[metadata.Delta](reply)
}
