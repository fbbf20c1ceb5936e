package injector

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"
	"sync"
	"time"

	"panedb/test/faults/workload"
)

// zoneNames holds the zone of each node, by its index modulo their number.
var zoneNames = []string{"a", "b", "c"}

func (n *node) getZone() string { return zoneNames[n.index%len(zoneNames)] }

// uplink is the links between the faulty side, which is a zone or one of its nodes, and some other nodes.
type uplink struct{ inside, outside []*node }

// listDirections returns the nftables matches of the inbound and the outbound packets.
func (u uplink) listDirections() []string {
	formatIPs := func(nodes []*node) string {
		var addresses []string
		for _, n := range nodes {
			addresses = append(addresses, n.getIP())
		}
		return "{ " + strings.Join(addresses, ", ") + " }"
	}
	inside, outside := formatIPs(u.inside), formatIPs(u.outside)
	return []string{"ip saddr " + outside + " ip daddr " + inside, "ip saddr " + inside + " ip daddr " + outside}
}

// impairment returns random nftables rules for an uplink.
type impairment func(*injector, uplink) []string

// zoneFaults is faults for a run with zones.
var zoneFaults = func() map[string]func(*injector) error {
	named := map[string]func(*injector) error{}
	for name, impair := range map[string]impairment{
		"zone-loss":     (*injector).losePackets,
		"zone-one-way":  (*injector).dropOneDirection,
		"zone-dial":     (*injector).blockDials,
		"zone-half-cut": (*injector).cutOneZoneAndBlockDials,
		"zone-link":     (*injector).impairLinkToOneZone,
	} {
		named[name] = func(i *injector) error { return i.impairZone(impair, false) }
		named[name+"-kill"] = func(i *injector) error { return i.impairZone(impair, true) }
	}
	return named
}()

// combinedFaults is zoneFaults, and the faults of nodes that need neither a proxy nor a spare node.
var combinedFaults = func() map[string]func(*injector) error {
	named := maps.Clone(zoneFaults)
	for _, name := range []string{
		"none", "kill", "kill-majority", "kill-all", "kill-during-replay", "rolling-restart", "restart-all", "pause",
		"wipe", "rollback", "torn-log", "corrupt", "tiles-missing", "tiles-old", "tiles-corrupt",
	} {
		named[name] = faults[name]
	}
	return named
}()

// impairZone impairs the uplink of a zone or node for 12 to 30 s, and then kills that side if isKilled
// is set. The other zones must serve throughout, until the cluster is healthy again.
func (i *injector) impairZone(impair impairment, isKilled bool) error {
	members, isWholeZone := i.shuffleMembers(), i.random.IntN(4) > 0
	var link uplink
	for _, n := range members {
		if n == members[0] || isWholeZone && n.getZone() == members[0].getZone() {
			link.inside = append(link.inside, n)
		} else {
			link.outside = append(link.outside, n)
		}
	}
	healthy := slices.DeleteFunc(slices.Clone(members), func(n *node) bool { return n.getZone() == members[0].getZone() })
	var probes sync.WaitGroup
	defer probes.Wait()
	ctx, cancel := context.WithCancel(i.ctx)
	defer cancel()
	probes.Go(func() {
		longest := i.load.MeasureInterruptions(ctx, listNodeURLs(healthy), math.MaxInt64, i.config.MaxInterruption)
		i.recordStep("longest interruption %.1f s", longest.Seconds())
	})

	i.recordStep("impair %v of zone %s", link.inside, members[0].getZone())
	err := setPacketRules(impair(i, link)...)
	workload.Sleep(i.ctx, 12*time.Second)
	i.sleepUpTo(18 * time.Second)
	if isKilled {
		i.killNodes(link.inside...)
		workload.Sleep(i.ctx, probeDuration)
	}
	// A limit above the fault's duration must not let a cluster pass that serves only after the repair.
	return errors.Join(err, i.waitServing(healthy), setPacketRules(), i.healFaults())
}

// applyToDirections returns one rule for each of a random, non-empty subset of the directions.
func (i *injector) applyToDirections(link uplink, rule string) (rules []string) {
	subset := i.random.IntN(3)
	i.recordStep("%s: %s", []string{"inbound", "outbound", "both directions"}[subset], rule)
	for index, direction := range link.listDirections() {
		if subset == index || subset == 2 {
			rules = append(rules, direction+" "+rule)
		}
	}
	return rules
}

func (i *injector) losePackets(link uplink) []string {
	percent := []int{3, 10, 20, 30, 30, 50, 70}[i.random.IntN(7)]
	return i.applyToDirections(link, fmt.Sprintf("numgen random mod 100 < %d drop", percent))
}

func (i *injector) dropOneDirection(link uplink) []string {
	index := i.random.IntN(2)
	i.recordStep("drop all %s packets", []string{"inbound", "outbound"}[index])
	return []string{link.listDirections()[index] + " drop"}
}

// blockDials acts as a firewall, which may let established connections continue.
func (i *injector) blockDials(link uplink) []string {
	firstPort := i.config.BasePort + len(i.nodes)
	match := []string{"tcp flags & (syn | ack) == syn", fmt.Sprintf("tcp dport %d-%d", firstPort, firstPort+len(i.nodes)-1)}[i.random.IntN(2)]
	return i.applyToDirections(link, match+" drop")
}

// narrowUplink returns the part of an uplink that leads to one of the other zones.
func narrowUplink(link uplink) uplink {
	other := link.outside[slices.IndexFunc(link.outside, func(n *node) bool { return n.getZone() != link.inside[0].getZone() })]
	return uplink{link.inside, slices.DeleteFunc(slices.Clone(link.outside), func(n *node) bool { return n.getZone() != other.getZone() })}
}

// cutOneZoneAndBlockDials leaves the faulty side only its established connections with one zone.
func (i *injector) cutOneZoneAndBlockDials(link uplink) (rules []string) {
	cut := narrowUplink(link)
	i.recordStep("cut the links to zone %s, and drop all new connections", cut.outside[0].getZone())
	for index, direction := range link.listDirections() {
		rules = append(rules, direction+" tcp flags syn drop", cut.listDirections()[index]+" drop")
	}
	return rules
}

func (i *injector) impairLinkToOneZone(link uplink) []string {
	link = narrowUplink(link)
	i.recordStep("only the links to zone %s", link.outside[0].getZone())
	return []impairment{(*injector).losePackets, (*injector).dropOneDirection, (*injector).blockDials}[i.random.IntN(3)](i, link)
}
