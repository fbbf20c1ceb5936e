package consensus

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"panedb/internal/longtest"
	"panedb/internal/topology"
)

// allSimulatedNodes has more IDs than any history uses.
var allSimulatedNodes = func() (ids []topology.NodeID) {
	for id := range topology.NodeID(256) {
		ids = append(ids, id)
	}
	return ids
}()

// foundZones founds a group of three or five voters, and splits them into one of three zones and the rest.
func (s *simulator) foundZones() (faulty, healthy []*simulatedNode) {
	s.replicaCount = []int{3, 3, 5}[s.random.IntN(3)]
	s.keepsSources = true
	s.foundGroup(s.replicaCount)
	faultyZone := max(s.random.IntN(5)-2, 0) // Zone 0 has the first leader.
	for index, n := range s.nodes {
		n.backup = n.disk.clone()
		if index%3 == faultyZone {
			faulty = append(faulty, n)
		} else {
			healthy = append(healthy, n)
		}
	}
	return faulty, healthy
}

// impairUplink gives each direction of each link between faulty and healthy a random loss rate.
func (s *simulator) impairUplink(faulty, healthy []*simulatedNode) {
	s.linkLossRates = map[[2]topology.NodeID]float64{}
	for _, inside := range faulty {
		for _, outside := range healthy {
			for _, link := range [][2]topology.NodeID{{inside.id, outside.id}, {outside.id, inside.id}} {
				s.linkLossRates[link] = []float64{0, 0, 0, 0.3, 0.9, 1}[s.random.IntN(6)]
			}
		}
	}
	s.tracef("the loss rates are %v", s.linkLossRates)
}

// runPartialFailureHistory impairs the links of one zone, whose nodes also restart with old disks
// and request demotions, and then stops that zone. Afterwards a healthy node restarts with an old disk.
func (s *simulator) runPartialFailureHistory() {
	faulty, healthy := s.foundZones()
	for range 1 + s.random.IntN(4) {
		s.impairUplink(faulty, healthy)
		s.runFor(time.Duration(s.random.Int64N(int64(15 * time.Second))))
		switch n := faulty[0]; s.random.IntN(6) {
		case 0:
			s.cutPower(n)
			n.disk = n.backup.clone()
		case 1:
			s.scheduleOn(n, 0, func(p *simulatedProcess) { p.group.DemoteSilentVoter(healthy[0].id) })
			s.runFor(3 * time.Second)
		}
	}
	for _, n := range faulty {
		n.process, n.isLost = nil, true
	}
	// A restart beside a voter that has just died is a separate limit. The restart follows as soon as there can be none.
	for s.runUntilAdvanced(healthy); mayPromoteDeadLearner(healthy, faulty); {
		s.runUntilAdvanced(healthy)
	}
	restored := healthy[s.random.IntN(len(healthy))]
	s.cutPower(restored)
	restored.disk = restored.backup.clone()
	s.runUntilAdvanced(healthy)
	s.linkLossRates = nil
	for _, n := range faulty {
		n.isLost = false
		s.start(n)
	}
	s.runUntilAdvanced(s.nodes)
}

// mayPromoteDeadLearner reports whether the promotion of a dead node is pending, or a leader has heard it within activeTicks and it is current.
func mayPromoteDeadLearner(healthy, dead []*simulatedNode) bool {
	return slices.ContainsFunc(healthy, func(n *simulatedNode) bool {
		g := n.process.group
		candidates := ListNodes(g.getPendingMembership().Voters)
		if g.isLeader() {
			candidates = append(candidates, ListNodes(g.listCurrentMembers())...)
		}
		return slices.ContainsFunc(dead, func(other *simulatedNode) bool { return slices.Contains(candidates, other.id) })
	})
}

func TestPartialFailureOfAZoneAndItsDeathStopNoGroup(t *testing.T) {
	failures, totals := simulateSeeds((*simulator).runPartialFailureHistory, func(*Group) {})
	t.Logf("%d of %d histories failed; totals: %v", len(failures), *seedCount, totals)
	require.Empty(t, failures)
}

func TestPartialFailureStopsAGroupWhoseLeaderDemotesAlone(t *testing.T) {
	failures, _ := simulateSeeds((*simulator).runPartialFailureHistory, func(g *Group) { g.SetLegacyPeers(allSimulatedNodes) })
	t.Logf("%d of %d histories failed", len(failures), *seedCount)
	require.NotEmpty(t, failures)
}

// runUntilStableLeader runs until one of nodes leads, and then requires 20 s without an election.
func (s *simulator) runUntilStableLeader(nodes []*simulatedNode) {
	s.runUntil(func() string {
		if !slices.ContainsFunc(nodes, func(n *simulatedNode) bool { return n.process.group.hasCommittedInTerm() }) {
			return fmt.Sprintf("the leaders by term are %v", s.leaders)
		}
		return ""
	})
	electionCount := s.counts["elections"]
	if s.runFor(20 * time.Second); s.counts["elections"] != electionCount || s.counts["membership changes"] != 0 {
		panic(fmt.Sprintf("the group is not stable after %d elections: %v", electionCount, s.counts))
	}
}

// reportImpairedLinks tells each of observers that its links to peers are impaired.
func reportImpairedLinks(observers, peers []*simulatedNode) {
	for _, n := range observers {
		var ids []topology.NodeID
		for _, peer := range peers {
			if peer != n {
				ids = append(ids, peer.id)
			}
		}
		n.process.group.SetImpairedPeers(ids)
	}
}

func TestLeadershipFollowsReachability(t *testing.T) {
	longtest.Skip(t)
	for name, runHistory := range map[string]func(*simulator){
		"only the healthy zones measure the fault": func(s *simulator) {
			faulty, healthy := s.foundZones()
			reportImpairedLinks(healthy, faulty)
			s.runUntilStableLeader(healthy)
		},
		"the faulty zone runs a release without inquiries": func(s *simulator) {
			faulty, healthy := s.foundZones()
			var legacyPeers []topology.NodeID
			for _, n := range faulty {
				legacyPeers = append(legacyPeers, n.id)
				n.process.group.SetLegacyPeers(allSimulatedNodes)
			}
			for _, n := range healthy {
				n.process.group.SetLegacyPeers(legacyPeers)
			}
			reportImpairedLinks(healthy, faulty)
			s.runUntilStableLeader(healthy)
		},
		"the faulty leader reaches only a voter without inquiries": func(s *simulator) {
			s.foundGroup(3)
			faulty, upgraded, legacy := s.nodes[0], s.nodes[1], s.nodes[2]
			for _, n := range s.nodes {
				n.process.group.SetLegacyPeers([]topology.NodeID{legacy.id})
			}
			legacy.process.group.SetLegacyPeers(allSimulatedNodes)
			s.linkLossRates = map[[2]topology.NodeID]float64{{faulty.id, upgraded.id}: 1, {upgraded.id, faulty.id}: 1}
			reportImpairedLinks(s.nodes[:1], s.nodes[1:])
			s.runUntilStableLeader(s.nodes[1:])
		},
		"only the leader measures the fault of its zone": func(s *simulator) {
			faulty, healthy := s.foundZones()
			reportImpairedLinks(faulty[:1], healthy)
			s.runUntilStableLeader(healthy)
		},
		"only the faulty zone measures the fault": func(s *simulator) {
			faulty, healthy := s.foundZones()
			reportImpairedLinks(faulty, healthy)
			s.runUntilStableLeader(healthy)
		},
		"only its own zone reaches a voter": func(s *simulator) {
			faulty, healthy := s.foundZones()
			reportImpairedLinks(healthy, faulty)
			for _, n := range healthy {
				s.blockedLinks[[2]topology.NodeID{faulty[0].id, n.id}] = true
			}
			s.runFor(15 * time.Second)
			clear(s.counts)
			s.runUntilStableLeader(healthy)
		},
		"one link is impaired, and the other silent": func(s *simulator) {
			s.foundGroup(3)
			s.blockedLinks[[2]topology.NodeID{1, 3}], s.blockedLinks[[2]topology.NodeID{3, 1}] = true, true
			s.runFor(time.Second)
			reportImpairedLinks(s.nodes[:1], s.nodes[1:])
			reportImpairedLinks(s.nodes[1:2], s.nodes[:1])
			s.runUntil(func() string {
				if s.nodes[0].process.group.isLeader() {
					return "node 1 still leads"
				}
				return ""
			})
		},
		"all links are impaired": func(s *simulator) {
			s.foundZones()
			reportImpairedLinks(s.nodes, s.nodes)
			s.runFor(time.Second)
			s.runUntilStableLeader(s.nodes)
		},
		"the link from the leader to one voter is cut": func(s *simulator) {
			s.foundZones()
			s.blockedLinks[[2]topology.NodeID{1, 2}] = true
			s.runUntilStableLeader(s.nodes[2:])
		},
	} {
		t.Run(name, func(t *testing.T) {
			failures, _ := simulateSeeds(runHistory, func(*Group) {})
			require.Empty(t, failures)
		})
	}
}

// Measurements of links are only hints, so wrong ones must not affect safety or convergence.
func TestSimulationWithRandomlyImpairedLinks(t *testing.T) {
	failures, _ := simulateSeeds(func(s *simulator) {
		for delay := time.Second; delay < faultDuration; delay += time.Second {
			s.schedule(delay, func() {
				n := s.pickNode()
				peers := slices.DeleteFunc(s.pickNodeIDs(s.random.IntN(4)), func(id topology.NodeID) bool { return id == n.id })
				s.scheduleOn(n, 0, func(p *simulatedProcess) { p.group.SetImpairedPeers(peers) })
				s.scheduleOn(n, faultDuration-s.now, func(p *simulatedProcess) { p.group.SetImpairedPeers(nil) })
			})
		}
		s.runHistory()
	}, func(*Group) {})
	require.Empty(t, failures)
}

// An old disk can name an old cluster version, so the replicas of a group can disagree about
// legacyPeers. Here a suspect is silent after one missed probe, so witnesses often confirm falsely.
func TestSimulationWithFalseConfirmationsAndMixedVersions(t *testing.T) {
	failures, totals := simulateSeeds((*simulator).runHistory, func(g *Group) {
		if g.config.Node == 1 {
			g.SetLegacyPeers(allSimulatedNodes)
		}
		for _, s := range g.suspects {
			if g.ticks-s.heardTick > probeTicks && g.ticks >= silenceTicks {
				s.heardTick = g.ticks - silenceTicks
			}
		}
		expireStallTimeouts(g)
	})
	t.Logf("%d of %d histories failed; totals: %v", len(failures), *seedCount, totals)
	require.Empty(t, failures)
	require.NotZero(t, totals["demotions"])
}
