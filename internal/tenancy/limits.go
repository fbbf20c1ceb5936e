package tenancy

import (
	"cmp"
	"iter"
	"sync"
	"time"

	"panedb/internal/errid"
	"panedb/internal/tenant"
	"panedb/internal/tenant/runtimeconfig"
)

var errQueryBlocked = errid.Define("query-blocked", errid.Limit)

// Counters add up the requests of a tenant since the starts of the nodes.
type Counters struct {
	Samples int64 `json:"samples"`
	// RefusedSamples got 400, and DroppedSamples were dropped by metric_relabel_configs.
	RefusedSamples int64 `json:"refusedSamples"`
	DroppedSamples int64 `json:"droppedSamples"`
	// RateLimitedSamples got 503 for ingestion_rate, and ChargedSamples counted toward it.
	RateLimitedSamples int64 `json:"rateLimitedSamples"`
	ChargedSamples     int64 `json:"chargedSamples"`
	// RateLimitedWrites includes those that were not decoded, whose samples are unknown.
	RateLimitedWrites int64 `json:"rateLimitedWrites"`
	Queries           int64 `json:"queries"`
	FailedQueries     int64 `json:"failedQueries"`
	// QueryCostSeconds is the counted work of the queries, on all nodes.
	QueryCostSeconds float64 `json:"queryCostSeconds"`
}

func (c *Counters) add(other Counters) {
	c.Samples += other.Samples
	c.RefusedSamples += other.RefusedSamples
	c.DroppedSamples += other.DroppedSamples
	c.RateLimitedSamples += other.RateLimitedSamples
	c.ChargedSamples += other.ChargedSamples
	c.RateLimitedWrites += other.RateLimitedWrites
	c.Queries += other.Queries
	c.FailedQueries += other.FailedQueries
	c.QueryCostSeconds += other.QueryCostSeconds
}

// meter holds the requests of one tenant on this node.
//
// Every node has a whole token bucket for the tenant's rate, and also takes from it what the other nodes
// report. So the limit holds however unevenly the writes reach the nodes, after a delay of one exchange.
type meter struct {
	mutex    sync.Mutex
	counters Counters
	// spentSamples is what the bucket lacked at refilledAt. It exceeds the burst size while the tenant is over its rate.
	spentSamples float64
	refilledAt   time.Time
	// awaitedBacklog is from when the watermark last waited for the tenant.
	awaitedBacklog backlog
}

// refillBucket requires the mutex.
func (m *meter) refillBucket(limits *runtimeconfig.Limits, now time.Time) {
	m.spentSamples = max(m.spentSamples-limits.IngestionRate*now.Sub(m.refilledAt).Seconds(), 0)
	m.refilledAt = now
}

// updateMeter ignores a tenant that is not listed, of which a client can name any number.
func (s *Service) updateMeter(id tenant.ID, update func(*meter)) {
	found, exists := s.meters.Load(id)
	if !exists {
		if !s.isListed(id) {
			return
		}
		found, _ = s.meters.LoadOrStore(id, &meter{})
	}
	m := found.(*meter)
	m.mutex.Lock()
	defer m.mutex.Unlock()
	update(m)
}

// AdmitSamples reports whether the samples at timestamps are within the tenant's ingestion_rate, and charges them if so. A write
// passes while the bucket is not empty, so none is too large for good. With isForced, it passes in any case. Call SettleCharge next.
func (s *Service) AdmitSamples(id tenant.ID, timestamps iter.Seq[int64], isForced bool) (chargedCount int, isAdmitted bool) {
	limits, sampleCount, isAdmitted := s.GetLimits(id), s.countChargedSamples(id, timestamps), true
	s.updateMeter(id, func(m *meter) {
		m.refillBucket(limits, time.Now())
		if isAdmitted = isForced || sampleCount == 0 || m.spentSamples < limits.GetBurstSize(); isAdmitted {
			m.spentSamples, chargedCount = m.spentSamples+float64(sampleCount), sampleCount
		} else {
			m.counters.RateLimitedSamples += int64(sampleCount)
		}
	})
	return chargedCount, isAdmitted
}

// IsOverRate reports whether AdmitSamples would now refuse samples that are not exempt.
func (s *Service) IsOverRate(id tenant.ID) (isOver bool) {
	if limits := s.GetLimits(id); limits.IngestionRate > 0 {
		s.updateMeter(id, func(m *meter) {
			m.refillBucket(limits, time.Now())
			isOver = m.spentSamples >= limits.GetBurstSize()
		})
	}
	return isOver
}

// RecordRateRefusal counts a write that got 503 for the tenant's ingestion_rate.
func (s *Service) RecordRateRefusal(id tenant.ID) {
	s.updateMeter(id, func(m *meter) { m.counters.RateLimitedWrites++ })
}

// SettleCharge passes a charge of AdmitSamples on to the other nodes or, with isRefunded, takes it back.
func (s *Service) SettleCharge(id tenant.ID, chargedCount int, isRefunded bool) {
	s.updateMeter(id, func(m *meter) {
		if isRefunded {
			m.spentSamples = max(m.spentSamples-float64(chargedCount), 0)
		} else {
			m.counters.ChargedSamples += int64(chargedCount)
		}
	})
}

// chargeRemoteSamples takes from the bucket what another node has admitted.
func (s *Service) chargeRemoteSamples(id tenant.ID, sampleCount float64) {
	limits := s.GetLimits(id)
	s.updateMeter(id, func(m *meter) {
		m.refillBucket(limits, time.Now())
		m.spentSamples += sampleCount
	})
}

// RecordWrite counts the samples of one write.
func (s *Service) RecordWrite(id tenant.ID, savedCount, refusedCount, droppedCount int) {
	s.updateMeter(id, func(m *meter) {
		m.counters.add(Counters{Samples: int64(savedCount), RefusedSamples: int64(refusedCount), DroppedSamples: int64(droppedCount)})
	})
}

// RecordQuery counts a read for each of its tenants, which share its cost equally.
func (s *Service) RecordQuery(ids []tenant.ID, cost time.Duration, err error) {
	added := Counters{Queries: 1, QueryCostSeconds: cost.Seconds() / float64(len(ids))}
	if err != nil {
		added.FailedQueries = 1
	}
	for _, id := range ids {
		s.updateMeter(id, func(m *meter) { m.counters.add(added) })
	}
}

// CheckQuery returns an error if the blocked_queries of any of ids match text. getCanonical returns that as the parser prints it, or "".
func (s *Service) CheckQuery(ids []tenant.ID, text string, getCanonical func() string) error {
	for _, id := range ids {
		for _, blocked := range s.GetLimits(id).BlockedQueries {
			if blocked.Matches(text, getCanonical()) {
				return errQueryBlocked.Errorf("the query matches %.200q in blocked_queries of tenant %q (--runtime-config): %s", blocked.Pattern, id, cmp.Or(blocked.Reason, "no reason is given"))
			}
		}
	}
	return nil
}
