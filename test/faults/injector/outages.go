package injector

import (
	"context"
	"errors"
	"fmt"
	"os/exec"
	"slices"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"panedb/test/faults/workload"
)

const (
	// probeDuration is how long the nodes must serve with one link cut or one node dead. It spans a
	// pane, and several times what the demotion of a dead voter takes.
	probeDuration = 20 * time.Second
	// statusTimeout bounds one call of `panedb status`.
	statusTimeout = 15 * time.Second
)

// holdOutage waits for Config.OutageDuration, in which no node of running may report a healthy
// cluster for long.
func (i *injector) holdOutage(running []*node) error {
	end := time.Now().Add(i.config.OutageDuration)
	i.recordStep("outage of %s", i.config.OutageDuration)
	err := i.requireUnhealthyStatus(running)
	workload.Sleep(i.ctx, time.Until(end))
	return err
}

// requireUnhealthyStatus waits until `panedb status` fails on each of nodes.
func (i *injector) requireUnhealthyStatus(nodes []*node) error {
	return i.waitUntil(func(context.Context) error {
		ctx, cancel := context.WithTimeout(i.ctx, statusTimeout)
		defer cancel()
		results := make(chan error)
		for _, n := range nodes {
			go func() {
				output, err := exec.CommandContext(ctx, n.Executable, "status", "--url", n.URL).CombinedOutput()
				if err == nil {
					err = fmt.Errorf("panedb status exits 0 on %v: %s", n, output)
				} else if _, hasExited := errors.AsType[*exec.ExitError](err); hasExited {
					err = nil
				}
				results <- err
			}()
		}
		var err error
		for range nodes {
			err = errors.Join(err, <-results)
		}
		return err
	})
}

// stopCluster kills all nodes or a majority. Half of the time, one node is killed again while
// the backlog arrives.
func (i *injector) stopCluster() error {
	members := i.shuffleMembers()
	runningCount := i.random.IntN(2)
	i.killNodes(members[runningCount:]...)
	err := i.holdOutage(members[:runningCount])
	if i.random.IntN(2) == 0 {
		err = errors.Join(err, i.restartNodes(members...), i.waitUntil(i.waitReady))
		i.sleepUpTo(15 * time.Second)
		i.killNodes(i.pickMember())
	}
	return err
}

func (i *injector) cutAllLinks() error {
	i.recordStep("cut all links")
	i.setLinks(func(link) linkFault { return linkFault{true, true} })
	return i.holdOutage(i.listMembers())
}

func (i *injector) pauseCluster() error {
	i.recordStep("pause all nodes")
	for _, member := range i.listMembers() {
		member.Signal(syscall.SIGSTOP)
		defer member.Signal(syscall.SIGCONT)
	}
	return i.holdOutage(nil)
}

// fillTwoDisks stops some partitions of five nodes, and all of three.
func (i *injector) fillTwoDisks() error {
	if !i.config.UseTmpfs {
		i.recordStep("skipped: it needs a tmpfs")
		return nil
	}
	members := i.shuffleMembers()
	i.recordStep("fill the disks of %v", members[:2])
	return errors.Join(members[0].fillDisk(0), members[1].fillDisk(0), i.holdOutage(members),
		members[0].resizeDisk(tmpfsBytes), members[1].resizeDisk(tmpfsBytes))
}

// requireService requires that nodes serve with no interruption of Config.MaxInterruption.
func (i *injector) requireService(nodes []*node, duration time.Duration) {
	i.load.MeasureInterruptions(i.ctx, listNodeURLs(nodes), duration, i.config.MaxInterruption)
}

// cutOneLink holds the traffic between two nodes, in both directions or in one.
func (i *injector) cutOneLink() error {
	members := i.shuffleMembers()
	directions := []linkFault{{true, true}, {true, true}, {true, false}, {false, true}}
	fault := directions[i.random.IntN(len(directions))]
	i.recordStep("cut the link from %v to %v: %+v", members[0], members[1], fault)
	i.network.setFault(link{members[0].index, members[1].index}, fault)
	i.network.setFault(link{members[1].index, members[0].index}, linkFault{fault.holdsReplies, fault.holdsRequests})
	i.requireService(members, probeDuration)
	return nil
}

func (i *injector) cutInboundConnections() error {
	return i.cutOneSide("accepts", func(route link) int { return route.target })
}

func (i *injector) cutOutboundConnections() error {
	return i.cutOneSide("dials", func(route link) int { return route.dialer })
}

// cutOneSide holds the connections of which getEnd gives one node, as a firewall does.
func (i *injector) cutOneSide(verb string, getEnd func(link) int) error {
	members := i.shuffleMembers()
	i.recordStep("hold the connections that %v %s", members[0], verb)
	i.setLinks(func(route link) linkFault {
		isCut := getEnd(route) == members[0].index
		return linkFault{isCut, isCut}
	})
	i.requireService(members[1:], probeDuration)
	return nil
}

// restartBesideDeadNode requires that the cluster serves again, with no operator, when other nodes
// restart while one is dead.
func (i *injector) restartBesideDeadNode() error {
	members := i.shuffleMembers()
	survivors := members[1:]
	i.killNodes(members[0])
	i.requireService(survivors, probeDuration)
	err := i.requireUnhealthyStatus(survivors)
	restarted := survivors[:1+i.random.IntN(len(survivors))]
	i.killNodes(restarted...)
	return errors.Join(err, i.restartNodes(restarted...), i.waitServing(survivors))
}

// waitServing waits until each of nodes serves.
func (i *injector) waitServing(nodes []*node) error {
	var probes errgroup.Group
	for _, n := range nodes {
		probes.Go(func() error {
			return i.waitUntil(func(ctx context.Context) error {
				if !i.load.IsServing(ctx, n.URL) {
					return fmt.Errorf("%v does not serve during the fault", n)
				}
				return nil
			})
		})
	}
	return probes.Wait()
}

// selectNextExecutable makes later starts run Config.NextExecutable, if that is set.
func (i *injector) selectNextExecutable() {
	for _, n := range i.nodes {
		n.Executable = i.config.getLastExecutable()
	}
}

// restartAll stops all nodes gracefully, so that they save their tiles, and upgrades them.
func (i *injector) restartAll() error {
	i.selectNextExecutable()
	i.recordStep("stop all nodes, to start %s", i.nodes[0].Executable)
	i.stopNodes(syscall.SIGTERM, i.listMembers()...)
	i.holdFault()
	if !i.config.IsCombined {
		return nil
	}
	defer i.refreshDashboards()
	return i.healFaults()
}

// restartEach stops and upgrades one node at a time, while the others serve.
func (i *injector) restartEach() error {
	i.selectNextExecutable()
	members := i.shuffleMembers()
	for index, member := range members {
		i.recordStep("stop %v, to start %s", member, member.Executable)
		i.stopNodes(syscall.SIGTERM, member)
		i.requireService(slices.Concat(members[:index], members[index+1:]), time.Second)
		if err := i.healFaults(); err != nil {
			return err
		}
		i.requireService(members, probeDuration/4)
	}
	return nil
}
