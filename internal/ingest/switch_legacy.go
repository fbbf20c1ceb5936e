package ingest

import (
	"context"
	"math"
	"slices"
	"strconv"
	"time"

	"panedb/internal/ingest/batch"
	"panedb/internal/ingest/otlp"
	"panedb/internal/tenant"
	"panedb/internal/topology"
)

// An upgraded cluster changes the labels of OTLP points at one event time; see otlp.Request.ApplyLabelSwitch.
// No node may have given the old labels to a later point. So the time is chosen once, labelSwitchDelay
// after a moment at topology.ClusterVersion3, and a node that has not heard of it accepts points only
// up to labelSwitchDelay after a moment at which the cluster had an earlier version.

// labelSwitchDelay exceeds batch.MaxClockLead. It is a string so that a test of upgrades can set it, with -ldflags -X.
var labelSwitchDelay = "11m"

// maxClusterTimeError bounds the difference between the cluster times of two nodes.
const maxClusterTimeError = 10 * time.Second

func getLabelSwitchDelay() time.Duration {
	delay, err := time.ParseDuration(labelSwitchDelay)
	if err != nil {
		panic(err)
	}
	return delay
}

func (r *request) applyLabelSwitch(ctx context.Context, parsed *otlp.Request, extraLabels map[string]string) error {
	if r.cluster.FoundingVersion >= topology.ClusterVersion3 || r.batch.GetTenant() != tenant.Anonymous {
		return nil
	}
	s := r.service
	_, isChosen := s.getLabelSwitchTime()
	if !isChosen && min(parsed.GetNewestTimestamp(), r.batch.Now+batch.MaxClockLead) >= s.minLabelSwitchTime.Load() {
		if err := s.updateLabelSwitch(ctx); err != nil {
			return ErrUnavailable.Errorf("this node cannot learn whether the upgrade has changed the labels of OTLP points; sending them again is safe: %v", err)
		}
	}
	switchTime, _ := s.getLabelSwitchTime()
	r.cluster = s.config.View.Map() // Its version must be at least that of the document.
	return parsed.ApplyLabelSwitch(ctx, switchTime, r.newOTLPRegistry(extraLabels))
}

// saveSuccessors is saveSamples for points that may end their old series. A limit on active series
// counts those until their markers are saved, so the rows are saved again if it has refused some.
func (r *request) saveSuccessors(ctx context.Context, points []otlp.PointRows) error {
	refusals, counts := r.batch.Refusals, r.savedCounts
	err := r.saveSamples(ctx)
	if err != nil || r.batch.Refusals.Counts[batch.TooManySeries] == refusals.Counts[batch.TooManySeries] ||
		!slices.ContainsFunc(points, func(point otlp.PointRows) bool { return point.IsSuccessor }) {
		return err
	}
	r.batch.Refusals, r.savedCounts = refusals, counts
	clear(r.isRowRefused)
	return r.saveSamples(ctx)
}

// getLabelSwitchTime returns math.MaxInt64 unless isChosen.
func (s *Service) getLabelSwitchTime() (switchTime int64, isChosen bool) {
	document, _ := s.config.Documents.GetDocument(topology.LabelSwitchDocument)
	switchTime, err := strconv.ParseInt(string(document), 10, 64)
	if err != nil {
		return math.MaxInt64, false
	}
	return switchTime, true
}

// updateLabelSwitch raises s.minLabelSwitchTime or, at topology.ClusterVersion3, returns once the time is chosen.
func (s *Service) updateLabelSwitch(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, s.config.Limits.Timeout)
	defer cancel()
	syncTime := s.config.Now()
	if _, err := s.config.Documents.SyncDocuments(ctx); err != nil {
		return err
	}
	if s.config.View.Map().ClusterVersion < topology.ClusterVersion3 {
		s.minLabelSwitchTime.Store(min(syncTime.UnixMilli(), s.config.Now().UnixMilli()) + getLabelSwitchDelay().Milliseconds())
		return nil
	}
	spread, isClockConfirmed := s.config.GetClockSpread()
	if !isClockConfirmed {
		return ErrUnavailable.Errorf("no coordinator has confirmed the clock of this node yet")
	}
	return s.updateDocument(ctx, topology.LabelSwitchDocument, func(previous []byte) []byte {
		if previous != nil {
			return previous
		}
		return strconv.AppendInt(nil, s.config.Now().Add(spread+maxClusterTimeError+getLabelSwitchDelay()).UnixMilli(), 10)
	})
}

// ScheduleLabelSwitch returns once the cluster has the time at which the labels of OTLP points change, or needs
// none, or ctx ends. Without it, the first OTLP sender of a cluster that was upgraded long ago would get the old labels.
func (s *Service) ScheduleLabelSwitch(ctx context.Context) {
	ticker := time.NewTicker(time.Second)
	defer ticker.Stop()
	for s.config.View.Map().FoundingVersion < topology.ClusterVersion3 {
		if switchTime, isChosen := s.getLabelSwitchTime(); isChosen {
			s.config.Logger.Info("OTLP points have the labels of their scope from this time on", "switch_time", batch.FormatTime(switchTime))
			return
		}
		if s.config.View.Map().ClusterVersion >= topology.ClusterVersion3 && s.updateLabelSwitch(ctx) == nil {
			continue
		}
		select {
		case <-ticker.C:
		case <-ctx.Done():
			return
		}
	}
}
