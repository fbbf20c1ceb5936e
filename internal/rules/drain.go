package rules

import (
	"context"
	"math"
	"slices"

	"github.com/prometheus/common/model"
	"golang.org/x/sync/errgroup"

	"panedb/internal/summary"
)

// Points that were computed before a deletion can be written after it. So each write omits the deleted
// points that its node knows of, and a deletion waits for the writes that began before the node knew.

// drainMethod has an empty request and reply. It needs topology.ClusterVersion2.
const drainMethod = "rules.drain-points.v1"

// removeDeletedPoints modifies no element of points.
func (s *ruleSet) removeDeletedPoints(points []summary.Series) []summary.Series {
	deletions := map[string][]*frozenRange{}
	for _, member := range s.allRules {
		for _, frozen := range member.frozen {
			if frozen.DeletedThrough != 0 {
				frozen.frozenSteps = frozenSteps{DeletedThrough: frozen.DeletedThrough}
				deletions[member.Name] = append(deletions[member.Name], &frozen)
			}
		}
	}
	if len(deletions) == 0 {
		return points
	}
	points = slices.Clone(points)
	for i, series := range points {
		name := series.Labels.Get(model.MetricNameLabel)
		if slices.ContainsFunc(deletions[name], func(frozen *frozenRange) bool { return matchesAny(frozen.matcherSets, series.Labels.Get) }) {
			points[i] = s.recordings[name].rules[0].removeFrozenSamples(series, deletions[name], false)
		}
	}
	return points
}

// waitForPointWrites drains every live node: besides the owners of the rules, any that serves a deletion stores points.
func (s *Service) waitForPointWrites(ctx context.Context, frozen map[string]frozenSteps) error {
	if !hasDeletedPoints(frozen) {
		return nil
	}
	var calls errgroup.Group
	calls.Go(func() error { return s.drainPointWrites(ctx) })
	for id, node := range s.config.Cluster.Map().Nodes {
		if !node.Alive || id == s.config.Cluster.LocalNode() {
			continue
		}
		calls.Go(func() error {
			if _, err := s.config.Transport.Call(ctx, node.PeerAddress, drainMethod, nil); err != nil {
				return errDeletionsPending.Errorf("node %d, which can store recorded points, does not answer: %v", id, err)
			}
			return nil
		})
	}
	return calls.Wait()
}

func (s *Service) handleDrain(ctx context.Context, _ []byte) ([]byte, error) {
	if _, err := s.config.Cluster.SyncDocuments(ctx); err != nil {
		return nil, err
	}
	return nil, s.drainPointWrites(ctx)
}

func (s *Service) drainPointWrites(ctx context.Context) error {
	err := s.pointWrites.Acquire(ctx, math.MaxInt32)
	if err == nil {
		s.pointWrites.Release(math.MaxInt32)
	}
	return err
}
