package injector

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"slices"
	"syscall"
	"time"

	"panedb/internal/coordinator"
	"panedb/internal/topology"
)

// minNodeCount is the replica count: a smaller cluster could not survive a lost disk.
const minNodeCount = 3

// changeMembership adds or drains a node, with another fault while the replicas move.
func (i *injector) changeMembership() error {
	if count := len(i.listMembers()); count == minNodeCount || (count < maxNodeCount-1 && i.random.IntN(3) == 0) {
		return errors.Join(i.addNode(), i.disturbMove())
	}
	victim := i.pickMember()
	i.recordStep("drain %v", victim)
	if err := errors.Join(i.callAdmin("drain", victim), i.disturbMove(), i.healFaults()); err != nil {
		return err
	}
	err := i.waitNode(victim, func(entry coordinator.NodeStatus) bool { return entry.State == "drained" })
	if err != nil {
		return err
	}
	return i.removeNode("remove", victim)
}

// replaceDeadNode kills a node for good, adds another and removes the dead one.
func (i *injector) replaceDeadNode() error {
	victim := i.pickMember()
	i.killNodes(victim)
	err := errors.Join(i.addNode(), i.waitNode(victim, func(entry coordinator.NodeStatus) bool { return !entry.Alive }))
	if err != nil {
		return err
	}
	return i.removeNode("remove", victim)
}

// forceRemoveDeadNode restarts nodes while another is dead for good, which stops their groups (I1)
// until the operator removes it. The survivors' disks are current, so nothing may be lost.
func (i *injector) forceRemoveDeadNode() error {
	members := i.shuffleMembers()
	killed := members[:2+i.random.IntN(len(members)-1)]
	i.killNodes(killed...)
	if err := i.restartNodes(killed[1:]...); err != nil {
		return err
	}
	i.holdFault()
	if err := i.removeNode("force_remove", members[0]); err != nil {
		return err
	}
	return i.addNode()
}

func (i *injector) disturbMove() error {
	i.sleepUpTo(2 * time.Second)
	disturbances := []func() error{func() error { return nil }, i.killOne, i.partitionMinority, i.pauseSome, i.killDuringReplay}
	return disturbances[i.random.IntN(len(disturbances))]()
}

func (i *injector) addNode() error {
	spare := i.nodes[slices.IndexFunc(i.nodes, func(n *node) bool { return !n.isMember.Load() })]
	i.recordStep("add %v", spare)
	err := errors.Join(spare.wipeData(), i.configureNode(spare, "join"), i.startNodes(spare))
	spare.isMember.Store(true)
	return err
}

func (i *injector) removeNode(action string, victim *node) error {
	i.recordStep("%s %v", action, victim)
	victim.isMember.Store(false)
	defer i.stopNodes(syscall.SIGTERM, victim)
	return i.callAdmin(action, victim)
}

func (i *injector) waitNode(n *node, isDone func(coordinator.NodeStatus) bool) error {
	return i.waitUntil(func(context.Context) error {
		status, err := i.getStatus()
		if entry, found := findNode(status, n); !found || !isDone(entry) {
			return errors.Join(err, fmt.Errorf("%v is %+v; problems: %q", n, entry, status.Problems))
		}
		return nil
	})
}

func (i *injector) callAdmin(action string, n *node) error {
	var id topology.NodeID
	if err := i.waitNode(n, func(entry coordinator.NodeStatus) bool { id = entry.ID; return true }); err != nil {
		return err
	}
	return i.callAdminByID(action, id)
}

// callAdminByID repeats an admin call until it succeeds, or the status no longer lists the node.
func (i *injector) callAdminByID(action string, id topology.NodeID) error {
	return i.waitUntil(func(ctx context.Context) error {
		client, status, err := i.findAdminClient()
		if err != nil || !slices.ContainsFunc(status.Nodes, func(entry coordinator.NodeStatus) bool { return entry.ID == id }) {
			return err
		}
		return client.Call(ctx, http.MethodPost, "/api/v1/admin/nodes/"+action, url.Values{"node": {fmt.Sprint(id)}, "confirm": {"true"}}, nil)
	})
}
