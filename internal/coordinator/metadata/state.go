package metadata

import (
	"bytes"
	"context"
	"slices"

	"panedb/internal/errid"
	"panedb/internal/topology"
)

// The refusals of Apply.
var (
	// ErrStaleCommand means that another coordinator or sender has acted since the command was made.
	ErrStaleCommand = errid.Define("stale-coordinator", errid.Unavailable)
	// ErrMembership means that a membership change is not allowed in the current state.
	ErrMembership = errid.Define("membership-refused", errid.Invalid)
	// ErrNodeRemoved means that a data directory belongs to a node that the cluster has removed.
	ErrNodeRemoved = errid.Define("node-removed", errid.Invalid)
)

// The gaps that SkipAhead leaves for values that a rolled-back log may already have used.
const (
	// SkippedVersions is the gap in epoch numbers and catalog versions.
	SkippedVersions = 10_000_000
	skippedNodeIDs  = 1_000
)

// Opened is an epoch whose barriers may be appended.
type Opened struct {
	topology.Epoch
	// LiveWatermark is that of watermark.State.
	LiveWatermark int64
	// Lateness is the lateness window in milliseconds. 0 stands for topology.MaxLateness.
	Lateness int64 `json:",omitempty"`
	// RetentionCutoff is the oldest timestamp to keep, or 0 for none.
	RetentionCutoff int64
	// RetentionLag is the part of a jump of the watermark that retention has not counted yet. Only
	// the coordinator needs it, so directives omit it.
	RetentionLag int64 `json:",omitempty"`
	// Retention is the longest setting of any member, in milliseconds, or 0 if that is unknown. Directives omit it.
	Retention int64 `json:",omitempty"`
	// IsSizeLimited is set if RetentionCutoff comes from a size limit. Directives omit it.
	IsSizeLimited bool `json:",omitempty"`
}

// Published is an epoch that queries may read.
type Published = topology.Published

// State is the replicated state. Epoch numbers and watermarks never decrease, and
// Published.Number <= Opened.Number.
type State struct {
	Catalog   *Catalog
	LastNode  topology.NodeID // the highest ID assigned
	Opened    Opened
	Published Published
	// Downtimes is that of the last Open command.
	Downtimes Downtimes `json:",omitempty"`
}

// Downtimes holds, for each unreachable member, the milliseconds for which coordinators have waited
// for its answer. It needs topology.ClusterVersion3.
type Downtimes map[topology.NodeID]int64

// NewState returns the state of a cluster that was founded with catalog.
func NewState(catalog *Catalog) State {
	return State{Catalog: catalog, LastNode: topology.NodeID(len(catalog.Nodes))}
}

// Command is one entry of the metadata log. Exactly one of the fields up to SkipAhead is set.
type Command struct {
	// Open opens the epoch after State.Opened.
	Open *Opened `json:"open,omitempty"`
	// Publish publishes State.Opened.
	Publish *Published `json:"publish,omitempty"`
	// Update records the coordinator's observations and moves.
	Update *Update `json:"update,omitempty"`
	// Join adds a node or, if its Token is known, updates its Registration. Any other node at
	// the same peer address is lost.
	Join        *Node        `json:"join,omitempty"`
	SetState    *SetState    `json:"setState,omitempty"`
	PutDocument *PutDocument `json:"putDocument,omitempty"`
	// SkipEpochs makes the later epochs exceed that number, with the gap of SkipAhead. It needs topology.ClusterVersion5.
	SkipEpochs uint64 `json:"skipEpochs,omitempty"`
	// SkipAhead follows a forced recovery of the metadata group, which can drop committed entries.
	// It leaves a gap in epoch numbers, catalog versions and node IDs, so that none is used twice.
	// Its value is the newest epoch that the proposer has heard of, whose watermark is kept.
	// With the zero epoch, it precedes the forced recovery of a partition's damaged log.
	SkipAhead *topology.Epoch `json:"skipAhead,omitempty"`

	// Downtimes accompanies Open.
	Downtimes Downtimes `json:"downtimes,omitempty"`
	// Restored, with SkipAhead, holds the dropped changes that the survivors' catalogs still have.
	Restored *Delta `json:"restored,omitempty"`
	// SeenVersion, unless it is 0, is the catalog version that the sender of a Join, SetState or
	// PutDocument knew. The command is refused if its node or document has a later version, and
	// otherwise gives it one. So a delayed copy undoes no later command.
	SeenVersion uint64 `json:"seenVersion,omitempty"`
}

// Update is the argument of Command.Update.
type Update struct {
	Alive      map[topology.NodeID]bool               `json:"alive,omitempty"`
	Roles      map[topology.NodeID]topology.Role      `json:"roles,omitempty"`
	ShedLevels map[topology.NodeID]topology.ShedLevel `json:"shedLevels,omitempty"`
	Groups     map[int]Group                          `json:"groups,omitempty"`
}

// IsEmpty reports whether the update changes nothing.
func (u *Update) IsEmpty() bool {
	return len(u.Alive)+len(u.Roles)+len(u.ShedLevels)+len(u.Groups) == 0
}

// SetState is the argument of Command.SetState.
type SetState struct {
	Node  topology.NodeID `json:"node"`
	State NodeState       `json:"state"`
	// Force skips the checks that a removal loses no data.
	Force bool `json:"force,omitempty"`
}

// FenceKeySuffix, after the key of a document, names an empty document whose version counts for the
// SeenVersion of both. Writing it outdates delayed commands without replicating the document again.
const FenceKeySuffix = "/fence"

// PutDocument is the argument of Command.PutDocument.
type PutDocument struct {
	Key   string `json:"key"`
	Value []byte `json:"value,omitempty"`
}

// Apply returns the state after command. After an error the state is unchanged.
func (s State) Apply(command Command) (State, error) {
	if version := s.Catalog.getTargetVersion(command); command.SeenVersion != 0 && version > command.SeenVersion {
		return s, ErrStaleCommand.Errorf("the command was made at catalog version %d, and its target changed at version %d", command.SeenVersion, version)
	}
	switch {
	case command.Open != nil:
		opened := *command.Open
		if opened.Number != s.Opened.Number+1 || opened.Watermark < s.Opened.Watermark {
			return s, ErrStaleCommand.Errorf("cannot open epoch %+v after %+v", opened.Epoch, s.Opened.Epoch)
		}
		s.Opened, s.Downtimes = opened, command.Downtimes
	case command.Publish != nil:
		if command.Publish.Epoch != s.Opened.Epoch {
			return s, ErrStaleCommand.Errorf("cannot publish epoch %+v: the open epoch is %+v", command.Publish.Epoch, s.Opened.Epoch)
		}
		s.Published = *command.Publish
	case command.Update != nil:
		s.Catalog = s.Catalog.withUpdate(command.Update)
	case command.Join != nil:
		return s.join(*command.Join)
	case command.SetState != nil:
		return s.setNodeState(*command.SetState, command.SeenVersion != 0)
	case command.PutDocument != nil:
		if put := command.PutDocument; command.SeenVersion != 0 || !bytes.Equal(s.Catalog.Documents[put.Key].Value, put.Value) {
			s.Catalog = s.Catalog.clone()
			s.Catalog.Documents[put.Key] = Document{Value: put.Value, Version: s.Catalog.Version}
		}
	case command.SkipEpochs != 0:
		if s.Opened.Number <= command.SkipEpochs {
			s.Opened.Number = command.SkipEpochs + SkippedVersions
		}
	case command.SkipAhead != nil:
		s.Opened.Number = max(s.Opened.Number, command.SkipAhead.Number) + SkippedVersions
		s.Opened.Watermark = max(s.Opened.Watermark, command.SkipAhead.Watermark)
		if command.Restored != nil {
			s.Catalog = s.Catalog.WithDelta(*command.Restored)
			for id := range s.Catalog.Nodes {
				s.LastNode = max(s.LastNode, id)
			}
		}
		s.LastNode += skippedNodeIDs
		s.Catalog = s.Catalog.withSkippedVersions()
	}
	return s, nil
}

// getTargetVersion returns the version of the node or document that a command changes, or 0.
func (c *Catalog) getTargetVersion(command Command) uint64 {
	switch {
	case command.Join != nil:
		node, _ := c.FindToken(command.Join.Token)
		return node.Version
	case command.SetState != nil:
		return c.Nodes[command.SetState.Node].Version
	case command.PutDocument != nil:
		return max(c.Documents[command.PutDocument.Key].Version, c.Documents[command.PutDocument.Key+FenceKeySuffix].Version)
	}
	return 0
}

// putNode stores a node in a catalog that is not shared yet.
func (c *Catalog) putNode(node Node) {
	node.Version, node.Alive = c.Version, node.Alive && node.State != Lost
	c.Nodes[node.ID] = node
}

func (c *Catalog) withUpdate(update *Update) *Catalog {
	next := c.clone()
	for id, alive := range update.Alive {
		if node, found := next.Nodes[id]; found {
			node.Alive = alive
			next.putNode(node)
		}
	}
	for id, role := range update.Roles {
		if node, found := next.Nodes[id]; found {
			node.Role = role
			next.putNode(node)
		}
	}
	for id, level := range update.ShedLevels {
		if node, found := next.Nodes[id]; found {
			node.ShedLevel = level
			next.putNode(node)
		}
	}
	for index, group := range update.Groups {
		if index >= 0 && index < len(next.Groups) && group.MembershipVersion >= next.Groups[index].MembershipVersion {
			group.Version = next.Version
			next.Groups[index] = group
		}
	}
	return next
}

// withSkippedVersions marks every entry as changed, so that the next delta overwrites what nodes
// learned from the dropped entries.
func (c *Catalog) withSkippedVersions() *Catalog {
	next := c.clone()
	next.Version += SkippedVersions
	for _, node := range c.Nodes {
		next.putNode(node)
	}
	for index := range next.Groups {
		next.Groups[index].Version = next.Version
	}
	for key, document := range c.Documents {
		next.Documents[key] = Document{Value: document.Value, Version: next.Version}
	}
	return next
}

func (s State) join(joining Node) (State, error) {
	if err := s.Catalog.CheckVersion(joining.Registration); err != nil {
		return s, err
	}
	node, found := s.Catalog.FindToken(joining.Token)
	switch {
	case !found:
		s.LastNode++
		node = Node{ID: s.LastNode, Token: joining.Token, State: Active, Alive: true}
	case node.State == Lost:
		return s, ErrNodeRemoved.Errorf("node %d was removed from the cluster; empty its data directory to join as a new node", node.ID)
	case node.Registration == joining.Registration:
		return s, nil
	}
	next := s.Catalog.clone()
	for _, other := range s.Catalog.Nodes {
		// A known node that changed its address may have swapped it with another; only a new data
		// directory proves that the previous one at that address is gone.
		if !found && other.PeerAddress == joining.PeerAddress && other.State != Lost {
			other.State = Lost
			next.putNode(other)
		}
	}
	node.Registration = joining.Registration
	next.putNode(node)
	next.RaiseClusterVersion()
	s.Catalog = next
	return s, nil
}

// setNodeState gives a node that already has the state a new version only if isVersioned is set.
func (s State) setNodeState(change SetState, isVersioned bool) (State, error) {
	node, found := s.Catalog.Nodes[change.Node]
	var err error
	switch {
	case !found:
		err = ErrMembership.Errorf("the cluster has no node %d", change.Node)
	case node.State == change.State:
		if !isVersioned {
			return s, nil
		}
	case node.State == Lost:
		err = ErrMembership.Errorf("node %d was removed", node.ID)
	case change.State == Draining && s.Catalog.CountActiveNodes() <= s.Catalog.ReplicaCount:
		err = ErrMembership.Errorf("draining node %d would leave %d nodes for %d replicas; add a node first",
			node.ID, s.Catalog.CountActiveNodes()-1, s.Catalog.ReplicaCount)
	case change.State == Lost && !change.Force:
		err = s.Catalog.checkRemoval(node)
	}
	if err != nil {
		return s, err
	}
	node.State = change.State
	s.Catalog = s.Catalog.clone()
	if change.State == Lost && s.Catalog.GetClusterVersion() >= topology.ClusterVersion2 {
		s.Catalog.PeakMemberCount = max(s.Catalog.PeakMemberCount, s.Catalog.CountMembers())
	}
	s.Catalog.putNode(node)
	s.Catalog.RaiseClusterVersion()
	return s, nil
}

// checkRemoval returns an error unless node holds no replica, or is unreachable and each of its
// groups has a majority without it.
func (c *Catalog) checkRemoval(node Node) error {
	for index, group := range c.Groups {
		if !group.HasMember(node.ID) {
			continue
		}
		if node.Alive {
			return ErrMembership.Errorf("node %d is running and holds replicas; run `panedb node drain %d` and wait until it is drained", node.ID, node.ID)
		}
		alive := slices.DeleteFunc(slices.Clone(group.Replicas), func(id topology.NodeID) bool { return !c.Nodes[id].Alive })
		if 2*len(alive) <= len(group.Replicas) {
			return ErrMembership.Errorf("Raft group %d has only %d of %d replicas alive; restart the others, or run `panedb node remove --force %d`, which can lose acknowledged samples",
				index, len(alive), len(group.Replicas), node.ID)
		}
	}
	return nil
}

// ProposalSender commits a command unless its target has changed after the catalog version seenVersion.
type ProposalSender func(ctx context.Context, command Command, seenVersion uint64) (isOutdated bool, err error)
