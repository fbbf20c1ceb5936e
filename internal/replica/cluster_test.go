package replica

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"panedb/internal/disk"
	"panedb/internal/rpc"
	"panedb/internal/rpc/rpctest"
	"panedb/internal/topology"
)

const (
	testTimeout      = 30 * time.Second
	testPollInterval = 2 * time.Millisecond
	testGroup        = GroupID(1)
	// checkpointCommand makes a listMachine request a checkpoint.
	checkpointCommand = "checkpoint"
)

// listMachine is a list of commands. Each checkpoint adds a file with the new
// ones, or merges all files when there are many.
type listMachine struct {
	node      *testNode
	directory string

	mutex           sync.Mutex
	commands        []string
	files           []string
	savedCount      int
	needsCheckpoint bool
	// unfrozenCount counts the commands since the last Checkpoint.
	unfrozenCount int64
}

func (m *listMachine) Apply(_ uint64, commands [][]byte, results []any) {
	for index, command := range commands {
		results[index] = m.applyCommand(command)
	}
}

func (m *listMachine) applyCommand(command []byte) any {
	m.node.applyGate.RLock()
	defer m.node.applyGate.RUnlock()
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.commands = append(m.commands, string(command))
	m.unfrozenCount++
	m.node.peakUnfrozenCount.Store(max(m.node.peakUnfrozenCount.Load(), m.unfrozenCount))
	m.needsCheckpoint = m.needsCheckpoint || string(command) == checkpointCommand
	return len(m.commands)
}

func (m *listMachine) NeedsCheckpoint() bool { return m.needsCheckpoint }

func (m *listMachine) IsOverloaded() bool {
	limit := m.node.maxUnfrozenCount.Load()
	return limit > 0 && m.unfrozenCount >= limit
}

func (m *listMachine) IsTooLargeForBacklog() bool { return false }

func (m *listMachine) Checkpoint() func() (Snapshot, error) {
	m.needsCheckpoint, m.unfrozenCount = false, 0
	commands := m.getCommands()
	return func() (Snapshot, error) {
		if err := cmp.Or(m.node.diskError.Load(), m.node.checkpointError.Load()); err != nil {
			return Snapshot{}, *err
		}
		if len(m.files) >= 8 {
			m.files, m.savedCount = nil, 0
		}
		if len(commands) > m.savedCount {
			name := rand.Text()
			if err := disk.ReplaceFile(filepath.Join(m.directory, name), []byte(strings.Join(commands[m.savedCount:], "\n")), disk.FileMode); err != nil {
				return Snapshot{}, err
			}
			m.files, m.savedCount = append(m.files, name), len(commands)
		}
		return Snapshot{Manifest: []byte(strings.Join(m.files, " ")), Files: slices.Clone(m.files)}, nil
	}
}

func (m *listMachine) Close() error { return nil }

func (m *listMachine) getCommands() []string {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return slices.Clone(m.commands)
}

type testNode struct {
	id        topology.NodeID
	directory string
	transport *rpc.Transport
	host      atomic.Pointer[Host]
	machines  sync.Map // GroupID to *listMachine
	diskError atomic.Pointer[error]
	// openError is the result of the Factory.
	openError atomic.Pointer[error]
	// checkpointError fails checkpoints, but not the log.
	checkpointError atomic.Pointer[error]
	// A listMachine is overloaded at maxUnfrozenCount, unless that is 0.
	maxUnfrozenCount, peakUnfrozenCount atomic.Int64
	// syncGate stalls the log's fsyncs while it is write-locked.
	syncGate sync.RWMutex
	// applyGate stalls Apply while it is write-locked.
	applyGate sync.RWMutex
}

func (n *testNode) openMachine(group GroupID, directory string, manifest []byte) (StateMachine, error) {
	if err := n.openError.Load(); err != nil {
		return nil, *err
	}
	m := &listMachine{node: n, directory: directory, files: strings.Fields(string(manifest))}
	for _, name := range m.files {
		data, err := os.ReadFile(filepath.Join(directory, name))
		if err != nil {
			return nil, err
		}
		m.commands = append(m.commands, strings.Split(string(data), "\n")...)
	}
	m.savedCount = len(m.commands)
	n.machines.Store(group, m)
	return m, nil
}

func (n *testNode) getCommands(group GroupID) []string {
	if machine, found := n.machines.Load(group); found {
		return machine.(*listMachine).getCommands()
	}
	return nil
}

// testCluster runs hosts in this process, over loopback.
type testCluster struct {
	t         testing.TB
	nodes     []*testNode // node ID i is at index i-1
	addresses sync.Map
	configure func(*Config)
}

func newTestCluster(t testing.TB, nodeCount int, configure func(*Config)) *testCluster {
	c := &testCluster{t: t, configure: configure}
	for i := range nodeCount {
		c.nodes = append(c.nodes, &testNode{id: topology.NodeID(i + 1), directory: t.TempDir()})
	}
	t.Cleanup(func() { c.stop(c.listRunning()...) })
	for _, n := range c.nodes {
		c.start(n.id)
	}
	return c
}

func (c *testCluster) getNode(id topology.NodeID) *testNode { return c.nodes[id-1] }

func (c *testCluster) getHost(id topology.NodeID) *Host { return c.getNode(id).host.Load() }

func (c *testCluster) listRunning() (ids []topology.NodeID) {
	for _, n := range c.nodes {
		if n.host.Load() != nil {
			ids = append(ids, n.id)
		}
	}
	return ids
}

// start opens hosts. A node keeps its transport across restarts, so that no
// other process can take its port; a closed host ignores all messages.
func (c *testCluster) start(ids ...topology.NodeID) {
	for _, id := range ids {
		n := c.getNode(id)
		if n.transport == nil {
			n.transport = rpctest.NewTransport(c.t)
		}
		config := Config{
			Node: id, Directory: n.directory, Transport: n.transport, Factory: n.openMachine,
			TickInterval: 20 * time.Millisecond, FlushInterval: 2 * time.Millisecond,
			Logger: slog.New(slog.NewTextHandler(c.t.Output(), &slog.HandlerOptions{Level: slog.LevelWarn})).With("node", id),
			ResolveAddress: func(id topology.NodeID) string {
				address, _ := c.addresses.Load(id)
				text, _ := address.(string)
				return text
			},
			syncLog: func(file *os.File) error {
				n.syncGate.RLock()
				defer n.syncGate.RUnlock()
				if err := n.diskError.Load(); err != nil {
					return *err
				}
				return disk.SyncData(file)
			},
		}
		if c.configure != nil {
			c.configure(&config)
		}
		c.addresses.Store(id, config.Transport.Address())
		n.machines.Clear()
		host, err := Open(config)
		require.NoError(c.t, err)
		n.host.Store(host)
	}
}

func (c *testCluster) stop(ids ...topology.NodeID) {
	for _, id := range ids {
		require.NoError(c.t, c.getNode(id).host.Swap(nil).Close())
	}
}

func (c *testCluster) waitUntil(description string, condition func() bool) {
	c.t.Helper()
	if !assert.Eventually(c.t, condition, testTimeout, testPollInterval, description) {
		for _, id := range c.listRunning() {
			c.t.Logf("node %d: %+v", id, c.getHost(id).Statuses())
		}
		c.t.FailNow()
	}
}

func (c *testCluster) getStatus(id topology.NodeID, group GroupID) Status {
	if host := c.getHost(id); host != nil {
		status, _ := host.Status(group)
		return status
	}
	return Status{}
}

// createGroup founds a group and waits until all its replicas have caught up.
func (c *testCluster) createGroup(group GroupID, voters ...topology.NodeID) {
	c.t.Helper()
	require.NoError(c.t, c.getHost(voters[0]).CreateGroup(group, voters))
	c.waitForCatchUp(group, voters...)
}

func (c *testCluster) waitForCatchUp(group GroupID, ids ...topology.NodeID) {
	c.t.Helper()
	for _, id := range ids {
		c.waitUntil(fmt.Sprintf("node %d has caught up", id), func() bool { return c.getStatus(id, group).CaughtUp })
	}
}

func (c *testCluster) findLeader(group GroupID) topology.NodeID {
	for _, id := range c.listRunning() {
		if c.getStatus(id, group).IsLeader {
			return id
		}
	}
	return 0
}

func (c *testCluster) waitForLeader(group GroupID) (leader topology.NodeID) {
	c.t.Helper()
	c.waitUntil("a leader exists", func() bool { leader = c.findLeader(group); return leader != 0 })
	return leader
}

// tryPropose makes one attempt on the current leader.
func (c *testCluster) tryPropose(group GroupID, command string) error {
	if leader := c.findLeader(group); leader != 0 {
		if host := c.getHost(leader); host != nil {
			ctx, cancel := context.WithTimeout(context.Background(), testTimeout)
			defer cancel()
			_, err := host.Propose(ctx, group, []byte(command))
			return err
		}
	}
	return ErrNotLeader
}

// propose repeats each command until it is acknowledged. An attempt with an
// unknown outcome can leave a duplicate next to it.
func (c *testCluster) propose(group GroupID, commands ...string) {
	c.t.Helper()
	for _, command := range commands {
		if c.tryPropose(group, command) != nil {
			c.waitUntil("the command is acknowledged", func() bool { return c.tryPropose(group, command) == nil })
		}
	}
}

// readCommands returns a node's commands after a linearizable read.
func (c *testCluster) readCommands(id topology.NodeID, group GroupID) []string {
	c.t.Helper()
	c.waitUntil(fmt.Sprintf("node %d serves a read", id), func() bool {
		ctx, cancel := context.WithTimeout(context.Background(), time.Second)
		defer cancel()
		_, err := c.getHost(id).ReadIndex(ctx, group)
		return err == nil
	})
	return c.getNode(id).getCommands(group)
}

func (c *testCluster) requireCommands(group GroupID, expected []string, ids ...topology.NodeID) {
	c.t.Helper()
	for _, id := range ids {
		require.Equal(c.t, expected, slices.Compact(c.readCommands(id, group)), "node %d", id)
	}
}

func (c *testCluster) reconcile(group GroupID, desired ...topology.NodeID) {
	c.t.Helper()
	c.waitUntil(fmt.Sprintf("the voters are %v", desired), func() bool {
		leader := c.findLeader(group)
		if leader == 0 {
			return false
		}
		converged, err := c.getHost(leader).Reconcile(group, desired)
		return converged && !errors.Is(err, ErrNotLeader)
	})
}

// waitForCheckpoint waits until the nodes' checkpoints hold everything applied.
func (c *testCluster) waitForCheckpoint(group GroupID, ids ...topology.NodeID) {
	c.t.Helper()
	for _, id := range ids {
		expectedCount := len(c.readCommands(id, group))
		c.waitUntil("the checkpoint is durable", func() bool {
			host := c.getHost(id)
			directory, probe := &host.getGroup(group).directory, &testNode{}
			current := directory.getDescriptor()
			_, err := probe.openMachine(group, directory.getStatePath(current.generation), current.manifest)
			// Until the host has recorded the end of this checkpoint, it ignores a request for another.
			var isRunning bool
			host.update(func() { isRunning = host.getGroup(group).checkpoint.isRunning })
			return err == nil && len(probe.getCommands(group)) >= expectedCount && !isRunning
		})
	}
}

func (c *testCluster) listFiles(id topology.NodeID, pattern string) []string {
	paths, err := filepath.Glob(filepath.Join(c.getNode(id).directory, pattern))
	require.NoError(c.t, err)
	return paths
}

func makeCommands(prefix string, count, size int) []string {
	commands := make([]string, count)
	for i := range commands {
		commands[i] = fmt.Sprintf("%s-%d-%s", prefix, i, strings.Repeat("x", size))
	}
	return commands
}

func flipByte(t testing.TB, path string, findOffset func(data []byte) int) {
	data, err := os.ReadFile(path)
	require.NoError(t, err)
	data[findOffset(data)] ^= 0x01
	require.NoError(t, os.WriteFile(path, data, disk.FileMode))
}
