package tenancy

import (
	"iter"

	"panedb/internal/tenant"
	"panedb/internal/topology"
)

// Two kinds of sample are exempt from ingestion_rate: those that a fault has delayed, and those that the watermark
// waits for. After a fault, the watermark cannot tell a sender that its rate slows from one that panedb has set back.
// It waits for both, as it does for a new cluster's history, so to refuse such a sender would delay every tenant.

// maxHealthyAge, in milliseconds, bounds the age of a watermark that waits for no backlog.
const maxHealthyAge = 30_000

// backlog is the timestamps (after, through]. The zero value is empty.
type backlog struct{ after, through int64 }

func (b backlog) contains(timestamp int64) bool { return b.after < timestamp && timestamp <= b.through }

// extend returns a backlog that has added, and b unless all of that is too late at published.
func (b backlog) extend(added backlog, published topology.Published) backlog {
	if b == (backlog{}) || b.through <= published.GetSettledTime() {
		return added
	}
	return backlog{min(b.after, added.after), max(b.through, added.through)}
}

// updateFaultBacklog adds the fault of published, if any, to the backlog that it returns.
func (s *Service) updateFaultBacklog(published topology.Published) backlog {
	s.backlogMutex.Lock()
	defer s.backlogMutex.Unlock()
	if fault := published.Fault; fault.Watermark != 0 {
		s.faultBacklog = s.faultBacklog.extend(backlog{fault.Watermark, fault.End}, published)
	}
	return s.faultBacklog
}

// maxContactGap, in milliseconds, is the time without an epoch from which a node has been absent.
const maxContactGap = 10_000

// recordContact is called every tickInterval. It adds the time in which this node was stopped, paused or cut off to the
// faults' backlog: its senders could not write, although the cluster's fault has ended when it gave the node up.
func (s *Service) recordContact(published topology.Published) {
	if published.Number == 0 {
		return
	}
	s.backlogMutex.Lock()
	defer s.backlogMutex.Unlock()
	now := s.config.Cluster.GetClusterTime().UnixMilli()
	if now-s.contactAt > maxContactGap && published.Watermark != 0 {
		s.faultBacklog = s.faultBacklog.extend(backlog{max(s.contactWatermark, published.GetSettledTime()), now}, published)
	}
	s.contactAt, s.contactWatermark = now, published.Watermark
}

// updateAwaitedBacklog returns the tenant's own backlog. If the watermark waits for one of
// timestamps, that then has all samples up to the present, so that the sender becomes current.
func (s *Service) updateAwaitedBacklog(id tenant.ID, published topology.Published, timestamps iter.Seq[int64]) (awaited backlog) {
	now, isAwaited := s.config.Cluster.GetClusterTime().UnixMilli(), false
	if published.Watermark != 0 && now-published.Watermark > maxHealthyAge {
		// The watermark waits from shortly before a sample would leave the lateness window.
		protected := backlog{published.GetSettledTime(), now - published.GetLateness()*9/10}
		for timestamp := range timestamps {
			isAwaited = isAwaited || protected.contains(timestamp)
		}
	}
	s.updateMeter(id, func(m *meter) {
		if isAwaited {
			m.awaitedBacklog = backlog{published.GetSettledTime(), now}
		}
		awaited = m.awaitedBacklog
	})
	return awaited
}

// countChargedSamples counts the timestamps that are in no backlog. One that is too late is always charged.
func (s *Service) countChargedSamples(id tenant.ID, timestamps iter.Seq[int64]) (count int) {
	published := s.config.Cluster.GuessEpoch()
	delayed, awaited, settledTime := s.updateFaultBacklog(published), backlog{}, published.GetSettledTime()
	if s.config.Cluster.IsLoadingHistory() && s.hasOtherWriter(id) { // A tenant that is alone delays only itself.
		awaited = backlog{settledTime, s.config.Cluster.GetClusterTime().UnixMilli() - maxHealthyAge}
	} else if delayed != (backlog{}) {
		awaited = s.updateAwaitedBacklog(id, published, timestamps)
	}
	for timestamp := range timestamps {
		if timestamp < settledTime || !delayed.contains(timestamp) && !awaited.contains(timestamp) {
			count++
		}
	}
	return count
}
