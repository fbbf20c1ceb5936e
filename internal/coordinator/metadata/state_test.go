package metadata

import (
	"encoding/json"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"panedb/internal/topology"
	"panedb/internal/wire"
)

func newTestState() State {
	members := []topology.NodeID{1, 2, 3}
	catalog := &Catalog{ClusterID: "test", ReplicaCount: 3, Version: 1, Nodes: map[topology.NodeID]Node{}}
	for _, id := range members {
		catalog.putNode(Node{ID: id, Token: fmt.Sprint("token-", id), Registration: Registration{PeerAddress: fmt.Sprint("address-", id)}, State: Active, Alive: true})
		catalog.Groups = append(catalog.Groups, Group{Replicas: members, Desired: members, Leader: id, Version: 1})
	}
	return NewState(catalog)
}

func applyAll(t *testing.T, state State, commands ...Command) State {
	t.Helper()
	for _, command := range commands {
		var err error
		state, err = state.Apply(command)
		require.NoError(t, err)
	}
	return state
}

func requireRefusal(t *testing.T, state State, command Command, expected error) {
	t.Helper()
	unchanged, err := state.Apply(command)
	require.ErrorIs(t, err, expected)
	require.Equal(t, state, unchanged)
}

func TestEpochHasOneWatermark(t *testing.T) {
	first, second := topology.Epoch{Number: 1, Watermark: 30_000}, topology.Epoch{Number: 2, Watermark: 30_000}
	state := applyAll(t, newTestState(), Command{Open: &Opened{Epoch: first}})
	requireRefusal(t, state, Command{Open: &Opened{Epoch: topology.Epoch{Number: 1, Watermark: 45_000}}}, ErrStaleCommand)
	requireRefusal(t, state, Command{Open: &Opened{Epoch: topology.Epoch{Number: 2, Watermark: 15_000}}}, ErrStaleCommand)
	requireRefusal(t, state, Command{Publish: &Published{Epoch: second}}, ErrStaleCommand)
	state = applyAll(t, state, Command{Open: &Opened{Epoch: second}}, Command{Publish: &Published{Epoch: second}})
	requireRefusal(t, state, Command{Publish: &Published{Epoch: first}}, ErrStaleCommand)

	state = applyAll(t, state, Command{SkipAhead: &topology.Epoch{Number: 5, Watermark: 60_000}}, Command{Join: &Node{Token: "new"}})
	require.Equal(t, topology.Epoch{Number: 5 + SkippedVersions, Watermark: 60_000}, state.Opened.Epoch)
	require.Equal(t, topology.NodeID(4+skippedNodeIDs), state.LastNode)
}

func TestRecoveryGenerationCountsRemovalsAndSkips(t *testing.T) {
	state := applyAll(t, newTestState(), Command{Join: &Node{Token: "new"}})
	require.Zero(t, state.Catalog.BuildMap().RecoveryGeneration)
	state = applyAll(t, state, Command{SetState: &SetState{Node: 1, State: Lost, Force: true}})
	require.EqualValues(t, 1, state.Catalog.BuildMap().RecoveryGeneration)
	state = applyAll(t, state, Command{SkipAhead: &topology.Epoch{}})
	require.EqualValues(t, 2, state.Catalog.BuildMap().RecoveryGeneration)
}

func TestNewDiskReplacesTheNodeAtItsAddress(t *testing.T) {
	join := Command{Join: &Node{Token: "new", Registration: Registration{PeerAddress: "address-2"}}}
	state := applyAll(t, newTestState(), join, join)
	require.Equal(t, topology.NodeID(4), state.LastNode)
	routing := state.Catalog.BuildMap()
	require.NotContains(t, routing.Nodes, topology.NodeID(2))
	require.Equal(t, topology.Partition{Replicas: []topology.NodeID{1, 3}}, routing.Partitions[0])
	requireRefusal(t, state, Command{Join: &Node{Token: "token-2", Registration: Registration{PeerAddress: "address-2"}}}, ErrNodeRemoved)

	swapped := applyAll(t, state, Command{Join: &Node{Token: "token-1", Registration: Registration{PeerAddress: "address-3"}}}, Command{Join: &Node{Token: "token-3", Registration: Registration{PeerAddress: "address-1"}}})
	require.Equal(t, 3, swapped.Catalog.CountActiveNodes())
}

func TestRemovalThatCanLoseDataNeedsForce(t *testing.T) {
	remove := Command{SetState: &SetState{Node: 1, State: Lost}}
	state := newTestState()
	requireRefusal(t, state, remove, ErrMembership)
	requireRefusal(t, state, Command{SetState: &SetState{Node: 1, State: Draining}}, ErrMembership)
	requireRefusal(t, state, Command{SetState: &SetState{Node: 9, State: Lost}}, ErrMembership)
	state = applyAll(t, state, Command{Update: &Update{Alive: map[topology.NodeID]bool{1: false}}})
	require.Equal(t, Lost, applyAll(t, state, remove, remove).Catalog.Nodes[1].State)
	state = applyAll(t, state, Command{Update: &Update{Alive: map[topology.NodeID]bool{2: false}}})
	requireRefusal(t, state, remove, ErrMembership)
	applyAll(t, state, Command{SetState: &SetState{Node: 1, State: Lost, Force: true}})
}

func drawCommand(t *rapid.T) Command {
	id, name := topology.NodeID(rapid.IntRange(1, 5).Draw(t, "node")), rapid.StringMatching("[ab]?").Draw(t, "name")
	return rapid.SampledFrom([]Command{
		{Join: &Node{Token: fmt.Sprint("token-", id), Registration: Registration{PeerAddress: "address-" + name}}},
		{SetState: &SetState{Node: id, State: Lost, Force: true}},
		{PutDocument: &PutDocument{Key: fmt.Sprint(id), Value: []byte(name)}},
		{Update: &Update{Alive: map[topology.NodeID]bool{id: name == ""}, Groups: map[int]Group{int(id): {Replicas: []topology.NodeID{id}}}}},
		{SkipAhead: &topology.Epoch{}},
	}).Draw(t, "command")
}

func TestDeltaUpdatesAnyLaterCopy(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		state := newTestState()
		history, encoded := []*Catalog{state.Catalog}, [][]byte{Encode(state.Catalog)}
		for range rapid.IntRange(1, 20).Draw(t, "commandCount") {
			state, _ = state.Apply(drawCommand(t))
			history, encoded = append(history, state.Catalog), append(encoded, Encode(state.Catalog))
		}
		from := rapid.IntRange(0, len(history)-1).Draw(t, "from")
		delta, err := Decode[Delta](Encode(state.Catalog.GetDelta(history[from].Version)))
		require.NoError(t, err)
		for index, catalog := range history {
			expected := encoded[len(history)-1]
			if catalog.Version < delta.From {
				expected = encoded[index]
			}
			require.Equal(t, expected, Encode(catalog.WithDelta(delta)))
			require.Equal(t, encoded[index], Encode(catalog), "a shared catalog was modified")
		}
	})
}

func TestCorruptionIsDetected(t *testing.T) {
	data := Encode(newTestState())
	for index := range data {
		data[index] ^= 1
		_, err := Decode[State](data)
		require.ErrorIs(t, err, wire.ErrMalformed)
		data[index] ^= 1
	}
}

func FuzzApply(f *testing.F) {
	f.Add([]byte(`{"update":{"alive":{"1":false},"groups":{"7":{}}}}`))
	f.Fuzz(func(_ *testing.T, data []byte) {
		var command Command
		if json.Unmarshal(data, &command) == nil {
			state, _ := newTestState().Apply(command)
			state.Catalog.BuildMap()
		}
	})
}

func TestClusterVersionRisesWithTheLastMemberAndNeverFalls(t *testing.T) {
	register := func(token string, minVersion, maxVersion topology.ClusterVersion) Command {
		return Command{Join: &Node{Token: token, Registration: Registration{PeerAddress: token, MinVersion: minVersion, MaxVersion: maxVersion}}}
	}
	empty := NewState(&Catalog{Nodes: map[topology.NodeID]Node{}})
	old := applyAll(t, empty, register("a", 0, 0), register("b", 1, 1))
	requireRefusal(t, old, register("a", 2, 3), ErrMembership)
	mixed := applyAll(t, old, register("a", 1, 2), register("a", 1, 1), register("b", 1, 2))
	require.EqualValues(t, 1, mixed.Catalog.GetClusterVersion())

	for _, last := range []Command{register("a", 1, 3), {SetState: &SetState{Node: 1, State: Lost}}} {
		upgraded := applyAll(t, mixed, last)
		require.EqualValues(t, 2, old.Catalog.WithDelta(upgraded.Catalog.GetDelta(old.Catalog.Version)).GetClusterVersion())
		requireRefusal(t, upgraded, register("b", 1, 1), ErrMembership)
		requireRefusal(t, upgraded, register("c", 1, 1), ErrMembership)
	}
}
