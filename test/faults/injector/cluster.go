package injector

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"

	"go.yaml.in/yaml/v3"

	"panedb/internal/localcluster"
	"panedb/test/faults/history"
)

// maxNodeCount is the number of configured nodes of a run without zones. Those that are not members are spares.
const maxNodeCount = 6

// node is a configured node. Its data is in disk/data, and disk may be a tmpfs.
type node struct {
	*localcluster.Node
	index             int
	advertisedAddress string
	// namespace is nil unless the run has zones.
	namespace *os.File
	isMounted bool
	isMember  atomic.Bool
	// isStopping tells an exit that the injector caused from a crash.
	isStopping atomic.Bool
	// syncDelay is a time.Duration that each fsync waits. delayedSyncCount counts those that did.
	syncDelay, delayedSyncCount atomic.Int64
	// exited is nil unless a process was started and not yet stopped.
	exited chan struct{}
}

func (n *node) String() string           { return "node-" + strconv.Itoa(n.index) }
func (n *node) getDiskPath() string      { return filepath.Join(n.Directory, "disk") }
func (n *node) getDataDirectory() string { return filepath.Join(n.getDiskPath(), "data") }
func (n *node) getCopyDirectory() string { return filepath.Join(n.Directory, "copy") }

// cluster is the node processes and the network between them.
type cluster struct {
	config     Config
	adminToken string
	nodes      []*node
	network    *network
	// recorder receives crashes. It is nil before and after the faults.
	recorder atomic.Pointer[history.Recorder]
}

func startCluster(config Config) (*cluster, error) {
	rulePath := config.getRulePath()
	local, err := localcluster.Configure(localcluster.Config{
		Executable: config.Executable, Directory: config.Directory, NodeCount: config.countConfiguredNodes(), BasePort: config.BasePort,
		Options: map[string]any{"rules": rulePath, "alertmanager-url": "http://" + config.getReceiverAddress(history.Anonymous)},
	})
	if err == nil {
		err = os.WriteFile(rulePath, []byte(history.FormatRuleFile()), 0o644)
	}
	if err != nil {
		return nil, err
	}
	c := &cluster{config: config, adminToken: local.AdminToken}
	c.network = newNetwork(c.getPids)
	for index, configured := range local.Nodes {
		c.nodes = append(c.nodes, &node{Node: configured, index: index, advertisedAddress: fmt.Sprintf("127.0.0.1:%d", config.BasePort+2*maxNodeCount+index)})
		c.nodes[index].isMember.Store(index < config.NodeCount)
	}
	err = c.connectNodes()
	for _, n := range c.nodes {
		err = errors.Join(err, n.createDisk(config.UseTmpfs), c.configureNode(n, "initial-peers"))
	}
	if err == nil {
		err = c.startNodes(c.listMembers()...)
	}
	if err != nil {
		return nil, errors.Join(err, c.close())
	}
	return c, nil
}

func (c *cluster) connectNodes() (err error) {
	if c.config.HasZones {
		return connectRouter(c.nodes)
	}
	for _, n := range c.nodes {
		err = errors.Join(err, c.network.addProxy(n.advertisedAddress, n.index, n.PeerAddress))
	}
	return err
}

// configureNode completes a configuration file. peersOption is initial-peers or join.
func (c *cluster) configureNode(n *node, peersOption string) error {
	return n.editOptions(func(options map[string]any) { c.setNodeOptions(n, peersOption, options) })
}

func (c *cluster) setNodeOptions(n *node, peersOption string, options map[string]any) {
	var peers []string
	for _, member := range c.listMembers() {
		peers = append(peers, member.advertisedAddress)
	}
	delete(options, "initial-peers")
	options[peersOption], options["peer-advertise"], options["data-dir"] = peers, n.advertisedAddress, n.getDataDirectory()
	if c.config.HasZones {
		options["zone"], options["listen"], options["peer-listen"], options["allow-anonymous"] = n.getZone(), strings.TrimPrefix(n.URL, "http://"), n.PeerAddress, true
	}
	maps.Copy(options, c.config.NodeOptions)
}

// editOptions changes the configuration file, for the next start.
func (n *node) editOptions(edit func(options map[string]any)) error {
	options := map[string]any{}
	content, err := os.ReadFile(n.ConfigPath())
	if err := errors.Join(err, yaml.Unmarshal(content, options)); err != nil {
		return err
	}
	edit(options)
	if content, err = yaml.Marshal(options); err != nil {
		return err
	}
	return os.WriteFile(n.ConfigPath(), content, 0o644)
}

func (c *cluster) listMembers() []*node {
	return slices.DeleteFunc(slices.Clone(c.nodes), func(n *node) bool { return !n.isMember.Load() })
}

func (c *cluster) listURLs() []string { return listNodeURLs(c.listMembers()) }

func listNodeURLs(nodes []*node) (urls []string) {
	for _, n := range nodes {
		urls = append(urls, n.URL)
	}
	return urls
}

func (c *cluster) getPids() []int {
	pids := make([]int, len(c.nodes))
	for index, n := range c.nodes {
		content, _ := os.ReadFile(filepath.Join(n.Directory, "pid")) // A node that never ran has pid 0.
		pids[index], _ = strconv.Atoi(strings.TrimSpace(string(content)))
	}
	return pids
}

// startNodes starts those of nodes that are stopped.
func (c *cluster) startNodes(nodes ...*node) error {
	for _, n := range nodes {
		if n.exited != nil {
			continue
		}
		start := n.Start
		if n.namespace != nil {
			start = func() error { return runInNamespace(n.namespace, n.Start) }
		} else if c.config.hasDiskDelays() {
			start = func() error { return startWithSyncHook(n.Start, n.delaySync) }
		}
		if err := start(); err != nil {
			return err
		}
		exited := make(chan struct{})
		n.exited = exited
		n.isStopping.Store(false)
		go func() {
			defer close(exited)
			if err, recorder := n.WaitExit(), c.recorder.Load(); !n.isStopping.Load() && recorder != nil {
				recorder.RecordFailure("crash: %v", err)
			}
		}()
	}
	return nil
}

// stopNodes stops nodes at the same time, with SIGKILL or SIGTERM.
func (c *cluster) stopNodes(signal syscall.Signal, nodes ...*node) {
	var stopping sync.WaitGroup
	for _, n := range nodes {
		if n.exited == nil {
			continue
		}
		n.isStopping.Store(true)
		stopping.Go(func() {
			n.Signal(signal)
			n.Stop()
			<-n.exited
			n.exited = nil
		})
	}
	stopping.Wait()
}

func (c *cluster) waitReady(ctx context.Context) error {
	for _, member := range c.listMembers() {
		if err := member.WaitReady(ctx); err != nil {
			return err
		}
	}
	return nil
}

// close leaves the logs, and the data unless it is on a tmpfs.
func (c *cluster) close() (err error) {
	c.stopNodes(syscall.SIGKILL, c.nodes...)
	c.network.close()
	for _, n := range c.nodes {
		if n.namespace != nil {
			err = errors.Join(err, n.namespace.Close())
		}
		if n.isMounted {
			err = errors.Join(err, runCommand("umount", n.getDiskPath()))
		}
	}
	return err
}
