package coordinator

import (
	"context"
	"encoding/json"
	"fmt"
	"slices"
	"time"

	"golang.org/x/time/rate"

	"panedb/internal/coordinator/metadata"
	"panedb/internal/syncutil"
	"panedb/internal/topology"
)

// The replica labels decide a series' identity, so a sample that is resent through a node with
// other ones would count twice. The cluster therefore has one list, in a document. It is the first
// coordinator's setting, and changes once all members have the same other setting.
const replicaLabelsKey = "replica-labels"

const (
	replicaLabelsInterval = 100 * time.Millisecond
	// replicaLabelsRetryDelay is the pause after the members were found to disagree.
	replicaLabelsRetryDelay = time.Second
)

// GetReplicaLabels returns the cluster's replica labels, which the caller must not modify.
func (s *Service) GetReplicaLabels() []string { return s.view.get().replicaLabels }

// normalizeLabels returns the distinct, non-empty names in order. The result is not nil.
func normalizeLabels(names []string) []string {
	names = slices.DeleteFunc(append([]string{}, names...), func(name string) bool { return name == "" })
	slices.Sort(names)
	return slices.Compact(names)
}

// readReplicaLabels returns the list in a catalog or, before there is one, this node's setting.
func (s *Service) readReplicaLabels(catalog *metadata.Catalog) (names []string) {
	if err := json.Unmarshal(catalog.Documents[replicaLabelsKey].Value, &names); err != nil {
		return s.config.ReplicaLabels
	}
	return names
}

func (s *Service) handleReplicaLabels(context.Context, struct{}) ([]string, error) {
	return s.config.ReplicaLabels, nil
}

// runReplicaLabels has the coordinator store the members' setting, and any node log that its own does not apply.
func (s *Service) runReplicaLabels() {
	logLimit := rate.Sometimes{Interval: 10 * time.Minute}
	for delay := time.Duration(0); syncutil.Sleep(s.ctx, delay); {
		delay = replicaLabelsInterval
		if s.leadership.term.Load() != nil {
			if err := s.storeReplicaLabels(); err != nil {
				s.logger.Debug("the replica labels stay", "reason", err)
				delay = replicaLabelsRetryDelay
			}
			s.hasComparedReplicaLabels.Store(true)
		}
		if current := s.GetReplicaLabels(); !slices.Equal(current, s.config.ReplicaLabels) && s.servingFault.get() == nil {
			logLimit.Do(func() {
				s.logger.Warn("this node's --replica-label applies once all members run with it", "flag", s.config.ReplicaLabels, "cluster", current)
			})
		}
	}
}

func (s *Service) storeReplicaLabels() error {
	catalog := s.getCatalog()
	if _, isStored := catalog.Documents[replicaLabelsKey]; isStored {
		if slices.Equal(s.GetReplicaLabels(), s.config.ReplicaLabels) {
			return nil
		}
		for id := range s.Map().Nodes {
			if err := s.checkReplicaLabels(id); err != nil {
				return err
			}
		}
	}
	document, _ := json.Marshal(s.config.ReplicaLabels) // Strings always marshal.
	return s.PutDocument(s.ctx, replicaLabelsKey, document)
}

func (s *Service) checkReplicaLabels(node topology.NodeID) error {
	names, err := inspectNode[[]string](s.ctx, s, node, replicaLabelsMethod, struct{}{})
	if err == nil && !slices.Equal(names, s.config.ReplicaLabels) {
		return fmt.Errorf("node %d has --replica-label %q", node, names)
	}
	return err
}
