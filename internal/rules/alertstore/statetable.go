package alertstore

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/zeebo/xxh3"

	"panedb/internal/errid"
	"panedb/internal/partition"
	"panedb/internal/replica"
	"panedb/internal/retry"
	"panedb/internal/rpc"
	"panedb/internal/topology"
	"panedb/internal/wire"
)

var errNoLiveReplica = errors.New("none is alive")

// ErrStateUnavailable reports an alert rule whose evaluating node cannot tell its alerts.
var ErrStateUnavailable = errid.Define("alert-state-unavailable", errid.Unavailable)

const (
	// The methods of the alert tables.
	//
	//	commit request: version | partition | command           reply: version | isConflict
	//	read request:   version | partition | ruleID | afterKey reply: version | stateVersion | isLast | records
	commitStateMethod = "rules.commit-state"
	readStateMethod   = "rules.read-state"
	stateTableVersion = 1
	// stateCallTimeout bounds the wait for one replica, before the next is asked.
	stateCallTimeout = 4 * time.Second
)

var stateRetryPolicy = retry.Policy{MinDelay: 5 * time.Millisecond, MaxDelay: 200 * time.Millisecond}

// Table is the replicated state of the alert rules. Its methods retry until ctx ends.
type Table interface {
	// ApplyCommand applies one command of a partition.AlertTransaction of a rule.
	ApplyCommand(ctx context.Context, ruleID string, command []byte) (isConflict bool, err error)
	// ReadPage is partition.AlertTable.ReadPage, after every command that was applied before the call.
	ReadPage(ctx context.Context, ruleID, afterKey string) (partition.AlertPage, error)
	// CountLocalBytes returns the memory of the tables of this node's replicas.
	CountLocalBytes() int64
}

// ReadRecords returns one version of a rule's state, in key order.
func ReadRecords(ctx context.Context, table Table, ruleID string) (whole partition.AlertPage, err error) {
	for afterKey := ""; !whole.IsLast; {
		page, err := table.ReadPage(ctx, ruleID, afterKey)
		if err != nil {
			return whole, err
		} else if afterKey != "" && page.Version != whole.Version {
			return whole, ErrStateUnavailable.Errorf("another node still changes the rule's state")
		}
		whole = partition.AlertPage{Version: page.Version, Records: append(whole.Records, page.Records...), IsLast: page.IsLast}
		if len(page.Records) > 0 {
			afterKey = string(page.Records[len(page.Records)-1].Key)
		}
	}
	return whole, nil
}

// ClusterTable implements StateTable with the table of the partition that a rule's ID hashes to.
type ClusterTable struct {
	view       topology.View
	transport  *rpc.Transport
	host       *replica.Host
	partitions *partition.Set
}

// NewClusterTable also answers the calls of other nodes.
func NewClusterTable(view topology.View, transport *rpc.Transport, host *replica.Host, partitions *partition.Set) *ClusterTable {
	table := &ClusterTable{view, transport, host, partitions}
	transport.Handle(commitStateMethod, table.handleCommit)
	transport.Handle(readStateMethod, table.handleRead)
	return table
}

// ApplyCommand implements StateTable.
func (t *ClusterTable) ApplyCommand(ctx context.Context, ruleID string, command []byte) (isConflict bool, err error) {
	reply, err := t.callPartition(ctx, ruleID, commitStateMethod, func(request *wire.Encoder) { request.Blob(command) })
	if err != nil {
		return false, err
	}
	isConflict = reply.Bool()
	return isConflict, reply.Finish()
}

// ReadPage implements StateTable.
func (t *ClusterTable) ReadPage(ctx context.Context, ruleID, afterKey string) (page partition.AlertPage, err error) {
	reply, err := t.callPartition(ctx, ruleID, readStateMethod, func(request *wire.Encoder) {
		request.Text(ruleID)
		request.Text(afterKey)
	})
	if err != nil {
		return page, err
	}
	page = partition.AlertPage{Version: reply.Uint64(), IsLast: reply.Bool(), Records: partition.DecodeAlertRecords(reply)}
	return page, reply.Finish()
}

// CountLocalBytes implements StateTable.
func (t *ClusterTable) CountLocalBytes() int64 { return t.partitions.CountAlertStateBytes() }

// callPartition asks the presumed leader of a rule's partition, and then its other live replicas.
func (t *ClusterTable) callPartition(ctx context.Context, ruleID, method string, encodeFields func(*wire.Encoder)) (reply *wire.Decoder, err error) {
	id := topology.PartitionID(xxh3.HashString(ruleID) % uint64(len(t.view.Map().Partitions)))
	request := wire.Encoder{Bytes: []byte{stateTableVersion}}
	request.Uvarint(uint64(id))
	encodeFields(&request)
	var failed []topology.NodeID
	err = stateRetryPolicy.Run(ctx, func() error {
		cluster := t.view.Map()
		candidates := slices.DeleteFunc(append([]topology.NodeID{t.view.Leader(id)}, cluster.Partitions[id].Replicas...), func(node topology.NodeID) bool {
			return !cluster.Nodes[node].Alive || slices.Contains(failed, node)
		})
		if len(candidates) == 0 {
			failed = nil
			return cmp.Or(err, errNoLiveReplica)
		}
		callCtx, cancel := context.WithTimeout(ctx, stateCallTimeout)
		defer cancel()
		var encoded []byte
		if encoded, err = t.transport.Call(callCtx, cluster.Nodes[candidates[0]].PeerAddress, method, request.Bytes); err != nil {
			failed = append(failed, candidates[0])
		}
		reply = wire.NewDecoder(encoded)
		return err
	})
	if err != nil {
		return nil, ErrStateUnavailable.Errorf("partition %d, which holds the rule's state, does not answer: %v", id, err)
	}
	reply.Version(method, stateTableVersion)
	return reply, nil
}

func decodeStateRequest(encoded []byte) (*wire.Decoder, topology.PartitionID) {
	request := wire.NewDecoder(encoded)
	request.Version("alert state request", stateTableVersion)
	return request, topology.PartitionID(request.Uvarint())
}

func (t *ClusterTable) handleCommit(ctx context.Context, encoded []byte) ([]byte, error) {
	request, id := decodeStateRequest(encoded)
	command := request.Blob()
	if err := request.Finish(); err != nil {
		return nil, err
	}
	result, err := t.host.Propose(ctx, replica.PartitionGroup(id), command)
	if failure, isFailure := result.(error); isFailure {
		err = failure
	}
	if err != nil {
		return nil, err
	}
	reply := wire.Encoder{Bytes: []byte{stateTableVersion}}
	reply.Bool(result == partition.AlertConflict{})
	return reply.Bytes, nil
}

func (t *ClusterTable) handleRead(ctx context.Context, encoded []byte) ([]byte, error) {
	request, id := decodeStateRequest(encoded)
	ruleID, afterKey := request.Text(), request.Text()
	if err := request.Finish(); err != nil {
		return nil, err
	}
	if _, err := t.host.ReadIndex(ctx, replica.PartitionGroup(id)); err != nil {
		return nil, err
	}
	local, err := t.partitions.Get(id)
	if err != nil {
		return nil, err
	} else if err := local.Err(); err != nil {
		return nil, fmt.Errorf("read the alert table: %w", err)
	}
	page, reply := local.GetAlertTable().ReadPage(ruleID, afterKey), wire.Encoder{Bytes: []byte{stateTableVersion}}
	reply.Uint64(page.Version)
	reply.Bool(page.IsLast)
	partition.EncodeAlertRecords(&reply, page.Records)
	return reply.Bytes, nil
}
