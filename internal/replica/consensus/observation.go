package consensus

import (
	"slices"

	"panedb/internal/topology"
)

// A voter that cannot reach another does not know which of the two is faulty. So it never acts
// against a suspect alone: it sends the other voters a KindInquiry, they probe the suspect
// themselves, and each answers with its Observation. No zone holds a quorum, so a quorum that
// agrees includes a voter of a healthy zone, and the suspect is then in the faulty one.

const (
	// inquiryTicks is the interval of the inquiries about one suspect.
	inquiryTicks = 5
	// observationTicks is how long after its inquiry an Observation counts, and a suspect is probed.
	observationTicks = 3 * inquiryTicks
	// silenceTicks is how long a suspect may leave probes unanswered.
	silenceTicks = 20
)

// Observation is what one voter has measured about another.
type Observation uint8

// The flags of an Observation.
const (
	suspectAnswers  Observation = 1 << iota // it has sent a durable report within activeTicks
	suspectIsSilent                         // it has sent none for silenceTicks
	linkIsImpaired                          // see SetImpairedPeers
)

// suspect is a voter that this replica probes.
type suspect struct {
	id ReplicaID
	// inquiredTick is the tick of the last inquiry, sent or received.
	inquiredTick uint64
	// heardTick is the tick of the last report if hasAnswered is set, and otherwise of the first inquiry.
	heardTick   uint64
	hasAnswered bool
	// answers holds each voter's last KindObservation. Its Sequence is the tick of the inquiry.
	answers map[ReplicaID]Message
}

// SetImpairedPeers sets the nodes to which the direct link fails, loses packets or is slow.
func (g *Group) SetImpairedPeers(nodes []topology.NodeID) { g.impairedPeers = nodes }

func (g *Group) isLinkImpaired(node topology.NodeID) bool {
	return slices.Contains(g.impairedPeers, node)
}

func (g *Group) findSuspect(node topology.NodeID) *suspect {
	if index := slices.IndexFunc(g.suspects, func(s *suspect) bool { return s.id.Node() == node }); index >= 0 {
		return g.suspects[index]
	}
	return nil
}

// addSuspect starts or extends the probing of a voter.
func (g *Group) addSuspect(id ReplicaID) {
	if g.findSuspect(id.Node()) == nil {
		g.suspects = append(g.suspects, &suspect{id: id, heardTick: g.ticks, answers: map[ReplicaID]Message{}})
	}
	g.findSuspect(id.Node()).inquiredTick = g.ticks
}

func (g *Group) tickSuspects() {
	g.suspects = slices.DeleteFunc(g.suspects, func(s *suspect) bool { return g.ticks-s.inquiredTick > observationTicks })
	if g.ticks%probeTicks == 0 {
		for _, s := range g.suspects {
			g.sendControl(KindProbe, s.id, 0)
		}
	}
}

// getObservation returns this replica's own Observation of a voter.
func (g *Group) getObservation(id ReplicaID) (observation Observation) {
	switch s := g.findSuspect(id.Node()); {
	case s == nil:
	case g.ticks-s.heardTick >= silenceTicks:
		observation = suspectIsSilent
	case s.hasAnswered && g.ticks-s.heardTick <= activeTicks:
		observation = suspectAnswers
	}
	if g.isLinkImpaired(id.Node()) {
		observation |= linkIsImpaired
	}
	return observation
}

// sendInquiries asks the other voters for their Observation of a voter.
func (g *Group) sendInquiries(id ReplicaID) {
	g.addSuspect(id)
	for _, voter := range g.membership().listVotersWithout(id) {
		if voter != g.id() && !g.isLegacyPeer(voter) {
			inquiry := g.newControl(KindInquiry, voter, g.ticks)
			inquiry.Suspect = id
			g.sendWhenDurable(inquiry)
		}
	}
}

func (g *Group) handleInquiry(inquiry *Message) {
	g.addSuspect(inquiry.Suspect)
	answer := g.newControl(KindObservation, inquiry.From, inquiry.Sequence)
	answer.Suspect, answer.Observation = inquiry.Suspect, g.getObservation(inquiry.Suspect)
	g.sendWhenDurable(answer)
}

func (g *Group) handleObservation(answer *Message) {
	if s := g.findSuspect(answer.Suspect.Node()); s != nil && answer.Sequence >= s.answers[answer.From].Sequence && answer.Sequence <= g.ticks {
		s.answers[answer.From] = *answer
		g.replaceImpairedLeader()
	}
}

// findAnswer returns the Report with which a voter has recently answered that it makes an observation of a suspect, or nil.
func (g *Group) findAnswer(voter, suspectID ReplicaID, observation Observation) *Report {
	if s := g.findSuspect(suspectID.Node()); s != nil {
		if answer := s.answers[voter]; answer.Observation&observation != 0 && g.ticks-answer.Sequence <= observationTicks {
			return answer.Report
		}
	}
	return nil
}
