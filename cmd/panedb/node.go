package main

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"time"

	"panedb/internal/coordinator"
	"panedb/internal/node"
	"panedb/internal/topology"
)

type nodeCommand struct {
	Add    nodeAddCommand    `cmd:"" help:"Run a new node that joins an existing cluster. It takes the flags of serve, and requires --join."`
	Drain  nodeDrainCommand  `cmd:"" help:"Move all replicas off a node, and wait for that."`
	Remove nodeRemoveCommand `cmd:"" help:"Remove a drained or dead node."`
}

type nodeAddCommand struct {
	Serve serveCommand `embed:""`
}

func (c *nodeAddCommand) Run(ctx context.Context) error {
	if len(c.Serve.Join) == 0 {
		return errors.New("--join is required: give the peer address of any member, from `panedb status`")
	}
	return c.Serve.Run(ctx)
}

type nodeDrainCommand struct {
	Node   topology.NodeID `arg:"" help:"Node ID, from panedb status."`
	Cancel bool            `help:"Return the node to service instead."`
	Client clientOptions   `embed:""`
}

func (c *nodeDrainCommand) Run(ctx context.Context) error {
	form := url.Values{"node": {fmt.Sprint(c.Node)}, "cancel": {strconv.FormatBool(c.Cancel)}}
	if err := c.Client.call(ctx, http.MethodPost, node.DrainPath, form, nil); err != nil || c.Cancel {
		return err
	}
	for lastReplicaCount := -1; ; time.Sleep(time.Second) {
		status, err := c.Client.getStatus(ctx)
		if err != nil {
			return fmt.Errorf("the drain continues, but its progress is unknown: %w", err)
		}
		index := slices.IndexFunc(status.Nodes, func(member coordinator.NodeStatus) bool { return member.ID == c.Node })
		if index < 0 || status.Nodes[index].State == "drained" {
			fmt.Printf("Node %d is drained. Remove it with: panedb node remove %[1]d\n", c.Node)
			return nil
		}
		if status.Nodes[index].State != "draining" {
			return fmt.Errorf("the drain has ended, because node %d is now %s", c.Node, status.Nodes[index].State)
		}
		if replicaCount := status.Nodes[index].Replicas; replicaCount != lastReplicaCount {
			fmt.Printf("Node %d holds %d replicas\n", c.Node, replicaCount)
			lastReplicaCount = replicaCount
		}
	}
}

type nodeRemoveCommand struct {
	Nodes   []topology.NodeID `arg:"" optional:"" help:"Node IDs, from panedb status. With --force and none, the node at --url continues without the damaged part of its log."`
	Force   bool              `help:"Declare the nodes permanently lost, which restarts the groups that wait for them. Prints what may be lost."`
	Confirm bool              `help:"With --force: accept the loss and apply the change."`
	Client  clientOptions     `embed:""`
}

func (c *nodeRemoveCommand) Run(ctx context.Context) error {
	form := url.Values{"confirm": {strconv.FormatBool(c.Confirm)}}
	for _, id := range c.Nodes {
		form.Add("node", fmt.Sprint(id))
	}
	if !c.Force {
		if err := c.Client.call(ctx, http.MethodPost, node.RemovePath, form, nil); err != nil {
			return err
		}
		fmt.Println("Removed nodes:", c.Nodes)
		return c.Client.printProblems(ctx)
	}
	var recovery coordinator.Recovery
	if err := c.Client.call(ctx, http.MethodPost, node.ForceRemovePath, form, &recovery); err != nil {
		return err
	}
	if len(c.Nodes) == 0 {
		fmt.Printf("%d groups have a damaged log and no other replica.\n", len(recovery.Groups))
	} else {
		fmt.Printf("%d groups have a replica on nodes %v.\n", len(recovery.Groups), c.Nodes)
	}
	for _, risk := range recovery.Risks {
		fmt.Println("Risk:", risk)
	}
	if !recovery.Applied {
		return errors.New("nothing was changed; repeat the command with --confirm")
	}
	if len(c.Nodes) == 0 {
		fmt.Println("The groups continue without the lost entries.")
		return nil
	}
	fmt.Println("The nodes are removed. Delete their data directories before they start again.")
	return c.Client.printProblems(ctx)
}

// printProblems shows what a change has left to do, such as restoring the copies of a removed node.
func (o clientOptions) printProblems(ctx context.Context) error {
	status, err := o.getStatus(ctx)
	for _, problem := range status.Problems {
		fmt.Println("Problem:", problem)
	}
	return err
}
