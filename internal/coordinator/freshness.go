package coordinator

import (
	"context"
	"slices"

	"panedb/internal/coordinator/epoch"
	"panedb/internal/coordinator/metadata"
	"panedb/internal/topology"
	"panedb/internal/watermark"
)

// isFresh enforces invariant I3. Only the process that opened an epoch can bound its age without comparing
// clocks. So a new coordinator publishes before it serves, unless the previous one still runs and states the age.
func (s *Service) isFresh(number uint64) bool {
	return slices.ContainsFunc(s.listFreshness(), func(freshness epoch.Freshness) bool {
		return freshness.Number == number && number != 0 && watermark.MonotonicNow()-freshness.OpenedAt <= epoch.MaxAge
	})
}

func (s *Service) listFreshness() []epoch.Freshness {
	var own []epoch.Freshness
	if recent := s.leadership.freshness.Load(); recent != nil {
		own = recent[:]
	}
	return slices.Concat(own, s.leadership.inheritedFreshness.Get())
}

// handleEpochAges returns upper bounds, in milliseconds, by epoch number.
func (s *Service) handleEpochAges(context.Context, struct{}) (map[uint64]int64, error) {
	ages := map[uint64]int64{}
	for _, freshness := range s.listFreshness() {
		ages[freshness.Number] = watermark.MonotonicNow() - freshness.OpenedAt + 1
	}
	return ages, nil
}

// inheritFreshness asks the previous coordinator, at address, for the age of the published epoch. That is
// measured after the call begins, so subtracting it from that time gives one before the epoch was opened.
func (s *Service) inheritFreshness(ctx context.Context, address string, publishedNumber uint64) {
	if address == "" || s.getCatalog().GetClusterVersion() < topology.ClusterVersion4 {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, inspectionTimeout)
	defer cancel()
	askedAt := watermark.MonotonicNow()
	ages, _ := decodeReply[map[uint64]int64](s.config.Transport.Call(ctx, address, epochAgesMethod, metadata.Encode(struct{}{}))) // Readers then wait for the next epoch.
	if age, found := ages[publishedNumber]; found {
		s.leadership.inheritedFreshness.Set([]epoch.Freshness{{Number: publishedNumber, OpenedAt: askedAt - age}})
	}
}
