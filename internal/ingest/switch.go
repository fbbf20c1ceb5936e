package ingest

import (
	"context"
	"math"
	"strconv"
	"sync/atomic"
	"time"

	"panedb/internal/ingest/batch"
	"panedb/internal/topology"
)

// upgradeSwitch is the event time from which an upgraded cluster treats OTLP points in a new way. No node may have treated
// a later point in the old way. So the time is chosen once, labelSwitchDelay after a moment at version, and a node that
// has not heard of it accepts points only up to labelSwitchDelay after a moment at which the cluster had an earlier version.
type upgradeSwitch struct {
	version topology.ClusterVersion
	// documentKey names the document with the time, and logMessage announces it.
	documentKey, logMessage string
	// minTime is a lower bound of the time.
	minTime atomic.Int64
}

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

// hasSwitch reports whether the cluster was upgraded to target.version, or has taken the time of target from the backup of one that was.
func (r *request) hasSwitch(target *upgradeSwitch) bool {
	if r.cluster.FoundingVersion < target.version || r.service.config.Documents == nil {
		return r.cluster.FoundingVersion < target.version
	}
	_, isChosen := r.service.getSwitchTime(target)
	return isChosen
}

// findSwitchTime returns the time of target, or math.MaxInt64 if that follows newestTime and is not chosen yet.
func (r *request) findSwitchTime(ctx context.Context, target *upgradeSwitch, newestTime int64) (int64, error) {
	s := r.service
	if _, isChosen := s.getSwitchTime(target); !isChosen && min(newestTime, r.batch.Now+batch.MaxClockLead) >= target.minTime.Load() {
		if err := s.updateSwitch(ctx, target); err != nil {
			return 0, ErrUnavailable.Errorf("this node cannot learn whether the upgrade has changed the labels or identities of OTLP points; sending them again is safe: %v", err)
		}
	}
	switchTime, _ := s.getSwitchTime(target)
	return switchTime, nil
}

// getSwitchTime returns math.MaxInt64 unless isChosen.
func (s *Service) getSwitchTime(target *upgradeSwitch) (switchTime int64, isChosen bool) {
	document, _ := s.config.Documents.GetDocument(target.documentKey)
	switchTime, err := strconv.ParseInt(string(document), 10, 64)
	if err != nil {
		return math.MaxInt64, false
	}
	return switchTime, true
}

// updateSwitch raises target.minTime or, at target.version, returns once the time is chosen.
func (s *Service) updateSwitch(ctx context.Context, target *upgradeSwitch) error {
	ctx, cancel := context.WithTimeout(ctx, s.config.Limits.Timeout)
	defer cancel()
	syncTime := s.config.Now()
	if _, err := s.config.Documents.SyncDocuments(ctx); err != nil {
		return err
	}
	if s.config.View.Map().ClusterVersion < target.version {
		target.minTime.Store(min(syncTime.UnixMilli(), s.config.Now().UnixMilli()) + getLabelSwitchDelay().Milliseconds())
		return nil
	}
	spread, isClockConfirmed := s.config.GetClockSpread()
	if !isClockConfirmed {
		return ErrUnavailable.Errorf("no coordinator has confirmed the clock of this node yet")
	}
	return s.updateDocument(ctx, target.documentKey, func(previous []byte) []byte {
		if previous != nil {
			return previous
		}
		return strconv.AppendInt(nil, s.config.Now().Add(spread+maxClusterTimeError+getLabelSwitchDelay()).UnixMilli(), 10)
	})
}

// ScheduleSwitches returns once the cluster has the time of each upgradeSwitch that it needs, or ctx
// ends. Without it, the first OTLP sender of a cluster that was upgraded long ago would be treated in the old way.
func (s *Service) ScheduleSwitches(ctx context.Context) {
	s.scheduleSwitch(ctx, &s.labelSwitch)
	s.scheduleSwitch(ctx, &s.identitySwitch)
	s.scheduleSwitch(ctx, &s.mergeSwitch)
	s.scheduleSwitch(ctx, &s.podSwitch)
}

func (s *Service) scheduleSwitch(ctx context.Context, target *upgradeSwitch) {
	ticker := time.NewTicker(time.Second)
	defer ticker.Stop()
	for s.config.View.Map().FoundingVersion < target.version {
		if switchTime, isChosen := s.getSwitchTime(target); isChosen {
			s.config.Logger.Info(target.logMessage, "switch_time", batch.FormatTime(switchTime))
			return
		}
		if s.config.View.Map().ClusterVersion >= target.version && s.updateSwitch(ctx, target) == nil {
			continue
		}
		select {
		case <-ticker.C:
		case <-ctx.Done():
			return
		}
	}
}
