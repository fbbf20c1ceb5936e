// Package localcluster runs the node processes of a cluster on this machine.
//
//	DIR/cluster-key, DIR/admin-token
//	DIR/node-I/config.yaml, pid, log, data/
package localcluster

import (
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"time"

	"go.yaml.in/yaml/v3"

	"panedb/internal/disk"
	"panedb/internal/secretfile"
)

// stopTimeout is how long a node has to stop after SIGTERM before it is killed.
const stopTimeout = 45 * time.Second

// ErrNodeFailed reports a node that exited with an error of its own, not by a signal.
var ErrNodeFailed = errors.New("the node failed")

// Config describes a cluster. Node I has client port BasePort+I and peer port
// BasePort+NodeCount+I.
type Config struct {
	// Executable is the panedb binary.
	Executable string
	Directory  string
	NodeCount  int
	BasePort   int
	// Options are further entries of every config.yaml.
	Options map[string]any
}

// Cluster is a set of configured nodes, each of which may be running.
type Cluster struct {
	Nodes      []*Node
	AdminToken string
}

// Node is one configured node. Start must not run concurrently with its other methods.
type Node struct {
	URL         string
	PeerAddress string
	Directory   string
	// Executable is the binary that the next Start runs.
	Executable string
	// CommandPrefix, if not empty, is a command such as taskset that replaces itself with Executable.
	CommandPrefix []string

	process   *os.Process
	exited    chan struct{}
	exitState *os.ProcessState // readable once exited is closed
}

// Configure writes the files of a cluster. It keeps existing secrets and data.
func Configure(config Config) (*Cluster, error) {
	if lastPort := config.BasePort + 2*config.NodeCount - 1; config.NodeCount < 1 || config.BasePort < 1 || lastPort > 65535 {
		return nil, fmt.Errorf("%d nodes from base port %d: at least one node is required, and ports from 1 to 65535", config.NodeCount, config.BasePort)
	}
	directory, err := filepath.Abs(config.Directory)
	if err == nil {
		err = disk.CreateDirectory(directory)
	}
	if err != nil {
		return nil, err
	}
	keyPath, tokenPath := filepath.Join(directory, "cluster-key"), filepath.Join(directory, "admin-token")
	if _, err := secretfile.ReadOrCreate(keyPath); err != nil {
		return nil, err
	}
	cluster := &Cluster{}
	if cluster.AdminToken, err = secretfile.ReadOrCreate(tokenPath); err != nil {
		return nil, err
	}

	var peerAddresses []string
	for index := range config.NodeCount {
		peerAddresses = append(peerAddresses, formatAddress(config.BasePort+config.NodeCount+index))
	}
	for index, peerAddress := range peerAddresses {
		clientAddress := formatAddress(config.BasePort + index)
		node := &Node{
			URL:         "http://" + clientAddress,
			PeerAddress: peerAddress,
			Directory:   filepath.Join(directory, "node-"+strconv.Itoa(index)),
			Executable:  config.Executable,
		}
		options := map[string]any{
			"listen":           clientAddress,
			"peer-listen":      peerAddress,
			"initial-peers":    peerAddresses,
			"data-dir":         node.DataDirectory(),
			"pid-file":         filepath.Join(node.Directory, "pid"),
			"cluster-key-file": keyPath,
			"admin-token-file": tokenPath,
		}
		maps.Copy(options, config.Options)
		if err := node.writeConfig(options); err != nil {
			return nil, err
		}
		cluster.Nodes = append(cluster.Nodes, node)
	}
	return cluster, nil
}

func formatAddress(port int) string { return "127.0.0.1:" + strconv.Itoa(port) }

// URLs returns the client address of every node.
func (c *Cluster) URLs() []string {
	var urls []string
	for _, node := range c.Nodes {
		urls = append(urls, node.URL)
	}
	return urls
}

// Start starts every node.
func (c *Cluster) Start() error {
	for _, node := range c.Nodes {
		if err := node.Start(); err != nil {
			return err
		}
	}
	return nil
}

// WaitReady waits until every node is ready. It fails as soon as one exits,
// because the others may be waiting for that one.
func (c *Cluster) WaitReady(ctx context.Context) error {
	var watchers sync.WaitGroup
	defer watchers.Wait()
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	for _, node := range c.Nodes {
		watchers.Go(func() {
			select {
			case <-node.exited:
				cancel(node.WaitExit())
			case <-ctx.Done():
			}
		})
	}
	for _, node := range c.Nodes {
		if err := node.WaitReady(ctx); err != nil {
			if cause := context.Cause(ctx); errors.Is(cause, ErrNodeFailed) {
				return cause
			}
			return err
		}
	}
	return nil
}

// Stop stops every running node and waits for it.
func (c *Cluster) Stop() {
	var stopping sync.WaitGroup
	for _, node := range c.Nodes {
		stopping.Go(node.Stop)
	}
	stopping.Wait()
}

// ConfigPath returns the path of the node's configuration file.
func (n *Node) ConfigPath() string { return filepath.Join(n.Directory, "config.yaml") }

// LogPath returns the path of the file that receives the node's output.
func (n *Node) LogPath() string { return filepath.Join(n.Directory, "log") }

// DataDirectory returns the node's --data-dir.
func (n *Node) DataDirectory() string { return filepath.Join(n.Directory, "data") }

func (n *Node) writeConfig(options map[string]any) error {
	content, err := yaml.Marshal(options)
	if err != nil {
		return err
	}
	if err := disk.CreateDirectory(n.Directory); err != nil {
		return err
	}
	return disk.ReplaceFile(n.ConfigPath(), content, disk.FileMode)
}

// Start runs `panedb serve` with the node's configuration file.
func (n *Node) Start() error {
	log, err := os.OpenFile(n.LogPath(), os.O_CREATE|os.O_WRONLY|os.O_APPEND, 0o644)
	if err != nil {
		return err
	}
	defer log.Close()
	arguments := slices.Concat(n.CommandPrefix, []string{n.Executable, "serve", "--config", n.ConfigPath()})
	command := exec.Command(arguments[0], arguments[1:]...)
	command.Stdout, command.Stderr = log, log
	if err := command.Start(); err != nil {
		return err
	}
	exited := make(chan struct{})
	n.process, n.exited = command.Process, exited
	go func() {
		_ = command.Wait() // ProcessState holds the outcome.
		n.exitState = command.ProcessState
		close(exited)
	}()
	return nil
}

// Signal sends a signal to the node's process, if it is running.
func (n *Node) Signal(signal syscall.Signal) {
	if n.process != nil {
		_ = n.process.Signal(signal) // It fails only if the process has exited.
	}
}

// WaitExit waits until the started process has exited, and describes the exit.
func (n *Node) WaitExit() error {
	<-n.exited
	err := fmt.Errorf("%s has stopped (%s); its log is %s", filepath.Base(n.Directory), n.exitState, n.LogPath())
	if n.exitState.ExitCode() <= 0 {
		return err
	}
	log, _ := os.ReadFile(n.LogPath()) // Without the log, the message has no cause.
	lines := strings.Split(strings.TrimSpace(string(log)), "\n")
	return fmt.Errorf("%w\n%w: %s", err, ErrNodeFailed, strings.TrimPrefix(lines[len(lines)-1], "panedb: error: "))
}

// Kill ends the node with SIGKILL and waits for it.
func (n *Node) Kill() {
	if n.process != nil {
		n.Signal(syscall.SIGKILL)
		<-n.exited
	}
}

// Stop shuts the node down, if it is running, and waits for it.
func (n *Node) Stop() {
	if n.process == nil {
		return
	}
	n.Signal(syscall.SIGTERM)
	n.Signal(syscall.SIGCONT)
	select {
	case <-n.exited:
	case <-time.After(stopTimeout):
		n.Kill()
	}
}

// WaitReady polls /-/ready until it gives 200. It fails if the process exits.
func (n *Node) WaitReady(ctx context.Context) error {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, n.URL+"/-/ready", nil)
	if err != nil {
		return err
	}
	for {
		if response, err := http.DefaultClient.Do(request); err == nil {
			// A Prometheus on the same port has this endpoint too.
			body, _ := io.ReadAll(response.Body)
			response.Body.Close()
			if response.StatusCode == http.StatusOK && strings.HasPrefix(string(body), "panedb") {
				return nil
			}
		}
		select {
		case <-n.exited:
			return n.WaitExit()
		case <-ctx.Done():
			return fmt.Errorf("%s is not ready (its log is %s): %w", n.URL, n.LogPath(), context.Cause(ctx))
		case <-time.After(100 * time.Millisecond):
		}
	}
}
