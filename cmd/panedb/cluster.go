package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"strings"

	"github.com/alecthomas/kong"

	"panedb/internal/localcluster"
)

type clusterCommand struct {
	Nodes    int    `default:"3" help:"Number of nodes."`
	DataDir  string `default:"data" type:"path" help:"Directory of the configuration, log and data of every node."`
	BasePort int    `default:"9090" help:"First client port. The peer ports follow the client ports."`

	Options nodeOptions `embed:""`
}

func (c *clusterCommand) Run(ctx context.Context, parsed *kong.Context) error {
	config := localcluster.Config{Directory: c.DataDir, NodeCount: c.Nodes, BasePort: c.BasePort, Options: getGivenNodeOptions(parsed)}
	return runLocalCluster(ctx, config, func(cluster *localcluster.Cluster) error {
		switch err := cluster.WaitReady(ctx); {
		case err == nil:
			fmt.Println("The cluster is ready at", strings.Join(cluster.URLs(), " "))
		case errors.Is(err, localcluster.ErrNodeFailed):
			return err
		}
		for _, node := range cluster.Nodes {
			go func() {
				if exit := node.WaitExit(); ctx.Err() == nil {
					fmt.Printf("%v\nRestart it with: panedb serve --config %s\n", exit, node.ConfigPath())
				}
			}()
		}
		<-ctx.Done()
		return nil
	})
}

// getGivenNodeOptions returns the flags of nodeOptions that are on the command line.
func getGivenNodeOptions(parsed *kong.Context) map[string]any {
	options := map[string]any{}
	for _, element := range parsed.Path {
		// Only the flags of nodeOptions belong to a group.
		if element.Flag != nil && element.Flag.Group != nil {
			options[element.Flag.Name] = element.Flag.Target.Interface()
		}
	}
	return options
}

// runLocalCluster starts a cluster, calls use, and stops the cluster. The nodes
// share the memory of this machine equally.
func runLocalCluster(ctx context.Context, config localcluster.Config, use func(*localcluster.Cluster) error) (err error) {
	if config.Executable, err = os.Executable(); err != nil {
		return err
	}
	if config.Options["memory-limit"] == nil {
		machineMemory, err := getMachineMemory()
		if err != nil {
			return err
		}
		config.Options["memory-limit"] = byteSize(machineMemory / int64(max(config.NodeCount, 1)))
	}
	cluster, err := localcluster.Configure(config)
	if err != nil {
		return err
	}
	defer cluster.Stop()
	if err := cluster.Start(); err != nil {
		return err
	}
	fmt.Printf("Started %d nodes in %s\n", config.NodeCount, config.Directory)
	if err = use(cluster); ctx.Err() != nil && errors.Is(err, context.Canceled) {
		return nil
	}
	return err
}
