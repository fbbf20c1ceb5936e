package bench

import (
	"cmp"
	"context"
	"fmt"
	"path/filepath"
	"sync"
	"time"

	"panedb/internal/loadgen"
	"panedb/internal/loadgen/report"
	"panedb/internal/localcluster"
	"panedb/internal/syncutil"
)

// ClusterConfig describes the local cluster of RunCluster. The struct tags are its command-line flags.
type ClusterConfig struct {
	Panedb     string            `type:"existingfile" placeholder:"FILE" help:"panedb binary to measure. Default: this one."`
	Nodes      int               `default:"3" help:"Number of nodes."`
	NodeCores  int               `default:"8" help:"GOMAXPROCS of each node."`
	NodeMemory string            `default:"28GiB" help:"--memory-limit of each node."`
	NodeOption map[string]string `mapsep:"none" placeholder:"NAME=VALUE" help:"Further flag of each node, without its dashes. May be repeated."`
	ServerCPUs string            `name:"server-cpus" placeholder:"LIST" help:"CPUs that the nodes share, as a list for taskset. Default: those of this process."`
	BasePort   int               `default:"19090" help:"First of the consecutive loopback ports: two per node, and one for pages."`
	Event      string            `default:"none" enum:"none,rolling-restart,kill-node,restart-all" help:"What happens to the nodes in the measured time (${enum})."`
	EventDelay time.Duration     `default:"10s" help:"Measured time before --event."`
	KilledNode int               `help:"Index of the node that --event kill-node kills."`
	Downtime   time.Duration     `default:"30s" help:"Time until the killed node starts again."`
}

// RunCluster starts a cluster in directory, runs load against it, and stops it. The nodes evaluate the
// workload's rules unless load sends them as queries. An error may come with the report of the run so far.
func RunCluster(ctx context.Context, config ClusterConfig, load loadgen.Config, directory string) (*report.Report, error) {
	if config.NodeCores < 1 || config.KilledNode < 0 || config.KilledNode >= config.Nodes {
		return nil, fmt.Errorf("--node-cores %d must be positive, and --killed-node %d from 0 to below --nodes %d", config.NodeCores, config.KilledNode, config.Nodes)
	}
	load.AlertmanagerListen = cmp.Or(load.AlertmanagerListen, fmt.Sprint("127.0.0.1:", config.BasePort+2*config.Nodes))
	cluster, err := config.configureCluster(load, directory)
	if err != nil {
		return nil, err
	}
	defer cluster.Stop()
	if err := cluster.Start(); err != nil {
		return nil, err
	}
	if err := cluster.WaitReady(ctx); err != nil {
		return nil, err
	}
	load.Targets = cluster.URLs()
	if config.Event == "none" {
		return loadgen.Run(ctx, load)
	}
	return (&eventRunner{config: config, nodes: cluster.Nodes}).runWithLoad(ctx, load)
}

func (c ClusterConfig) configureCluster(load loadgen.Config, directory string) (*localcluster.Cluster, error) {
	if err := load.WriteRuleFiles(directory); err != nil {
		return nil, err
	}
	ruleFiles := []string{filepath.Join(directory, "page-probes.yaml")}
	if load.Name == loadgen.Kubernetes || !load.AlertQueries {
		ruleFiles = append(ruleFiles, filepath.Join(directory, "alerts.yaml"))
	}
	options := map[string]any{"memory-limit": c.NodeMemory, "rules": ruleFiles, "alertmanager-url": []string{"http://" + load.AlertmanagerListen}}
	for name, value := range c.NodeOption {
		options[name] = value
	}
	cluster, err := localcluster.Configure(localcluster.Config{Executable: c.Panedb, Directory: directory, NodeCount: c.Nodes, BasePort: c.BasePort, Options: options})
	if err != nil {
		return nil, err
	}
	for _, node := range cluster.Nodes {
		node.CommandPrefix = []string{"env", fmt.Sprint("GOMAXPROCS=", c.NodeCores)}
		if c.ServerCPUs != "" {
			node.CommandPrefix = append(node.CommandPrefix, "taskset", "-c", c.ServerCPUs)
		}
	}
	return cluster, nil
}

// eventRunner stops and starts nodes, on one goroutine.
type eventRunner struct {
	config ClusterConfig
	nodes  []*localcluster.Node
	events []report.Event
}

func (r *eventRunner) runWithLoad(ctx context.Context, load loadgen.Config) (*report.Report, error) {
	measuring, endMeasuring := context.WithCancel(ctx)
	defer endMeasuring()
	var goroutine sync.WaitGroup
	var eventErr error
	var previousPhase string
	load.KeepTimeline = true
	load.OnPhase = func(name string) {
		if previousPhase == loadgen.PhaseWarmup {
			goroutine.Go(func() { eventErr = r.runEvent(measuring) })
		}
		if previousPhase = name; name == loadgen.PhaseDrain {
			endMeasuring()
		}
	}
	result, err := loadgen.Run(ctx, load)
	endMeasuring()
	goroutine.Wait()
	if err != nil {
		return nil, err
	}
	result.AddEvents(r.events)
	if eventErr != nil {
		return result, fmt.Errorf("--event %s did not complete in the measured time: %w", r.config.Event, eventErr)
	}
	return result, nil
}

func (r *eventRunner) runEvent(ctx context.Context) error {
	if !syncutil.Sleep(ctx, r.config.EventDelay) {
		return ctx.Err()
	}
	switch index := r.config.KilledNode; r.config.Event {
	case "kill-node":
		return r.restartNodes(ctx, fmt.Sprint("kill node ", index), (*localcluster.Node).Kill, r.config.Downtime, r.nodes[index])
	case "restart-all":
		return r.restartNodes(ctx, "stop all nodes", (*localcluster.Node).Stop, 0, r.nodes...)
	}
	for index, node := range r.nodes {
		if err := r.restartNodes(ctx, fmt.Sprint("stop node ", index), (*localcluster.Node).Stop, 0, node); err != nil {
			return err
		}
	}
	return nil
}

// restartNodes ends nodes concurrently, starts them after downtime, and waits until they are ready.
func (r *eventRunner) restartNodes(ctx context.Context, description string, endNode func(*localcluster.Node), downtime time.Duration, nodes ...*localcluster.Node) error {
	r.addEvent(description)
	var ending sync.WaitGroup
	for _, node := range nodes {
		ending.Go(func() { endNode(node) })
	}
	ending.Wait()
	if !syncutil.Sleep(ctx, downtime) {
		return ctx.Err()
	}
	r.addEvent("start")
	restarted := localcluster.Cluster{Nodes: nodes}
	if err := restarted.Start(); err != nil {
		return err
	}
	if err := restarted.WaitReady(ctx); err != nil {
		return err
	}
	r.addEvent("ready")
	return nil
}

func (r *eventRunner) addEvent(text string) {
	r.events = append(r.events, report.Event{Time: time.Now(), Text: text})
}
