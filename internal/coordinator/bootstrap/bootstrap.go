package bootstrap

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/time/rate"

	"panedb/internal/coordinator/allocation"
	"panedb/internal/coordinator/metadata"
	"panedb/internal/rpc"
	"panedb/internal/topology"
)

const (
	probeMethod = "admin.probe"
	// JoinMethod takes a metadata.Node and returns the metadata.Catalog that includes it. Every
	// member must serve it.
	JoinMethod = "admin.join"

	probeTimeout        = 5 * time.Second
	joinTimeout         = 10 * time.Second
	maxConcurrentProbes = 64
	// maxProbedPeers is how many of the initial peers a node without an ID asks. If all of those are
	// gone, the coordinator invites it.
	maxProbedPeers = 8
	// invitationWait is how long the only initial peer listens for a coordinator before it founds a
	// cluster: the cluster that it founded before losing its disk may have grown.
	invitationWait = 1500 * time.Millisecond
)

// Config configures a Bootstrapper. The fields are those of coordinator.Config, with defaults set.
type Config struct {
	Directory           string
	Transport           *rpc.Transport
	InitialPeers, Seeds []string
	ClientAddress, Zone string
	PartitionCount      int
	ReplicaCount        int
	PartitionLabel      string
	Logger              *slog.Logger
}

// probeReply describes a node. Founding is nil until it is a member.
type probeReply struct {
	Node     metadata.Node
	Founding *metadata.Catalog
}

// Bootstrapper establishes a node's identity and answers the probes of other nodes.
type Bootstrapper struct {
	config    Config
	createdAt time.Time

	mutex      sync.Mutex
	identity   Identity
	invitation string
	// probeReply is the encoded reply for identity, or nil.
	probeReply []byte
}

// New loads or creates the identity file and starts answering probes.
func New(config Config) (*Bootstrapper, error) {
	identity, err := loadIdentity(config.Directory)
	if err != nil {
		return nil, err
	}
	config.InitialPeers = slices.Compact(slices.Sorted(slices.Values(config.InitialPeers)))
	b := &Bootstrapper{config: config, identity: identity, createdAt: time.Now()}
	config.Transport.Handle(probeMethod, func(context.Context, []byte) ([]byte, error) {
		return b.getProbeReply(), nil
	})
	return b, nil
}

// getProbeReply encodes the founding catalog once, although every other founder asks for it.
func (b *Bootstrapper) getProbeReply() []byte {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.probeReply == nil {
		b.probeReply = metadata.EncodeCompressed(probeReply{Node: b.describeIdentity(b.identity), Founding: b.identity.Founding})
	}
	return b.probeReply
}

// Describe returns the node as a join request.
func (b *Bootstrapper) Describe() metadata.Node { return b.describeIdentity(b.getIdentity()) }

func (b *Bootstrapper) describeIdentity(identity Identity) metadata.Node {
	return metadata.Node{
		ID: identity.Node, Token: identity.Token, PeerAddress: b.config.Transport.Address(),
		ClientAddress: b.config.ClientAddress, Zone: b.config.Zone,
	}
}

// Invite records the address of a coordinator that expects a member at this node's address.
func (b *Bootstrapper) Invite(address string) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.invitation = address
}

func (b *Bootstrapper) getIdentity() Identity {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return b.identity
}

// Establish returns the node's identity, retrying until it has one or ctx ends.
func (b *Bootstrapper) Establish(ctx context.Context) (Identity, error) {
	identity := b.getIdentity()
	logLimit := rate.Sometimes{Interval: 5 * time.Second}
	for attempt := 0; identity.Node == 0; attempt++ {
		founding, catalog, err := b.findCluster(ctx, attempt)
		if err == nil {
			node, _ := catalog.FindToken(identity.Token)
			identity.Node, identity.Founding, identity.Catalog = node.ID, founding, catalog
			if err := SaveIdentity(b.config.Directory, identity); err != nil {
				return Identity{}, err
			}
			b.config.Logger.Info("became a cluster member", "node", node.ID, "cluster", catalog.ClusterID, "founder", catalog == founding)
			break
		}
		if errors.Is(err, metadata.ErrNodeRemoved) || errors.Is(err, errDuplicateFounder) {
			return Identity{}, err
		}
		if time.Since(b.createdAt) > 3*time.Second {
			logLimit.Do(func() { b.config.Logger.Warn("waiting to found or join a cluster", "reason", err) })
		}
		select {
		case <-time.After(b.getRetryDelay(attempt)):
		case <-ctx.Done():
			return Identity{}, fmt.Errorf("found or join a cluster: %w: %w", ctx.Err(), err)
		}
	}
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.identity, b.probeReply = identity, nil
	return identity, nil
}

// getRetryDelay keeps the probes that the first peer receives near 1,000 a second.
func (b *Bootstrapper) getRetryDelay(attempt int) time.Duration {
	return time.Duration(min((attempt+1)*20, 500)+len(b.config.InitialPeers)) * time.Millisecond
}

var errDuplicateFounder = errors.New("the initial peers must be distinct nodes")

// findCluster makes one attempt. The catalog that it returns includes this node.
func (b *Bootstrapper) findCluster(ctx context.Context, attempt int) (founding, catalog *metadata.Catalog, err error) {
	self, peers := b.Describe(), b.config.InitialPeers
	b.mutex.Lock()
	seeds := slices.Clone(b.config.Seeds)
	if b.invitation != "" {
		seeds = append(seeds, b.invitation)
	}
	b.mutex.Unlock()
	if len(peers) == 0 && len(seeds) == 0 {
		founding = b.newFounding([]metadata.Node{self})
		return founding, founding, nil
	}

	// The first peer is recognized by its token, since its entry can be any name of its address.
	// The others probe a constant number of peers, so founding is linear in the cluster's size.
	addresses := seeds
	if len(peers) > 0 {
		addresses = append(addresses, peers[0], peers[(attempt+1)%min(len(peers), maxProbedPeers)])
	}
	replies, err := b.probeAll(ctx, addresses)
	if len(seeds) == 0 && replies[0].Node.Token == self.Token {
		addresses = peers
		if replies, err = b.probeAll(ctx, peers); err == nil && !slices.ContainsFunc(replies, isMember) {
			founding, err = b.foundCluster(replies)
			return founding, founding, err
		}
	}
	for offset := range replies {
		if index := (attempt + offset) % len(replies); isMember(replies[index]) {
			catalog, err = b.join(ctx, addresses[index], replies[index].Founding)
			return replies[index].Founding, catalog, err
		}
	}
	return nil, nil, cmp.Or(err, fmt.Errorf("none of %v is a cluster member yet", addresses))
}

func isMember(reply probeReply) bool { return reply.Founding != nil }

// probeAll returns one reply per address, zero where the probe failed, and the first error.
func (b *Bootstrapper) probeAll(ctx context.Context, addresses []string) ([]probeReply, error) {
	replies := make([]probeReply, len(addresses))
	var probes errgroup.Group
	probes.SetLimit(maxConcurrentProbes)
	for index, address := range addresses {
		probes.Go(func() error {
			ctx, cancel := context.WithTimeout(ctx, probeTimeout)
			defer cancel()
			data, err := b.config.Transport.Call(ctx, address, probeMethod, nil)
			if err == nil {
				replies[index], err = metadata.DecodeCompressed[probeReply](data)
			}
			if err != nil {
				return fmt.Errorf("probe %s: %w", address, err)
			}
			return nil
		})
	}
	return replies, probes.Wait()
}

func (b *Bootstrapper) join(ctx context.Context, address string, founding *metadata.Catalog) (*metadata.Catalog, error) {
	self := b.Describe()
	if _, isFounder := founding.FindToken(self.Token); isFounder {
		return founding, nil
	}
	ctx, cancel := context.WithTimeout(ctx, joinTimeout)
	defer cancel()
	reply, err := b.config.Transport.Call(ctx, address, JoinMethod, metadata.Encode(self))
	if err != nil {
		return nil, fmt.Errorf("join through %s: %w", address, err)
	}
	return metadata.Decode[*metadata.Catalog](reply)
}

// foundCluster founds a cluster of the initial peers, none of which is a member.
func (b *Bootstrapper) foundCluster(replies []probeReply) (*metadata.Catalog, error) {
	if len(replies) == 1 && time.Since(b.createdAt) < invitationWait {
		return nil, errors.New("listening for an existing cluster")
	}
	founders, addressByToken := make([]metadata.Node, len(replies)), map[string]string{}
	for index, reply := range replies {
		address := b.config.InitialPeers[index]
		if other, found := addressByToken[reply.Node.Token]; found {
			return nil, fmt.Errorf("%w: %s and %s are the same node or copies of one data directory", errDuplicateFounder, other, address)
		}
		founders[index], addressByToken[reply.Node.Token] = reply.Node, address
	}
	return b.newFounding(founders), nil
}

func (b *Bootstrapper) newFounding(founders []metadata.Node) *metadata.Catalog {
	return NewFounding(rand.Text(), founders, b.config.PartitionCount, b.config.ReplicaCount, b.config.PartitionLabel)
}

// NewFounding returns the first catalog of a cluster. The founders get IDs from 1, in order.
func NewFounding(clusterID string, founders []metadata.Node, partitionCount, replicaCount int, partitionLabel string) *metadata.Catalog {
	catalog := &metadata.Catalog{
		ClusterID: clusterID, PartitionLabel: partitionLabel, ReplicaCount: replicaCount,
		Version: 1, Nodes: map[topology.NodeID]metadata.Node{},
	}
	var nodes []allocation.Node
	for index, node := range founders {
		node.ID, node.State, node.Alive, node.Version = topology.NodeID(index+1), metadata.Active, true, 1
		catalog.Nodes[node.ID] = node
		nodes = append(nodes, allocation.Node{ID: node.ID, Zone: node.Zone})
	}
	for _, voters := range allocation.AssignInitial(nodes, partitionCount, replicaCount) {
		sorted := slices.Sorted(slices.Values(voters))
		catalog.Groups = append(catalog.Groups, metadata.Group{Replicas: sorted, Desired: sorted, Leader: voters[0], Version: 1})
	}
	return catalog
}

// ListInitialVoters returns a group's founding voters, its first leader first.
func ListInitialVoters(group metadata.Group) []topology.NodeID {
	followers := slices.DeleteFunc(slices.Clone(group.Replicas), func(id topology.NodeID) bool { return id == group.Leader })
	return append([]topology.NodeID{group.Leader}, followers...)
}
