package coordinator

import (
	"bytes"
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

// clusterSetting is a flag that decides how samples are saved, so that one which is resent through a node
// with another value could count twice. The cluster therefore has one value, in a document. It is the first
// coordinator's, and changes once all members have the same other value.
type clusterSetting struct {
	flag, documentKey string
	// method returns the ownValue of a node.
	method     string
	ownValue   []byte // JSON
	minVersion topology.ClusterVersion
}

const (
	replicaLabelsKey = "replica-labels"
	replicaDeltasKey = "replica-deltas"

	settingsInterval = 100 * time.Millisecond
	// settingsRetryDelay is the pause after the members were found to disagree.
	settingsRetryDelay = time.Second
)

func (s *Service) listSettings() []clusterSetting {
	replicaLabels, _ := json.Marshal(s.config.ReplicaLabels) // Strings always marshal.
	replicaDeltas, _ := json.Marshal(s.config.ReplicaDeltas)
	return []clusterSetting{
		{"--replica-label", replicaLabelsKey, replicaLabelsMethod, replicaLabels, topology.MinClusterVersion},
		{"--replica-deltas", replicaDeltasKey, replicaDeltasMethod, replicaDeltas, topology.ClusterVersion3},
	}
}

// readSetting returns the value in a catalog or, before there is one, ownValue.
func readSetting[Value any](catalog *metadata.Catalog, documentKey string, ownValue Value) (value Value) {
	if err := json.Unmarshal(catalog.Documents[documentKey].Value, &value); err != nil {
		return ownValue
	}
	return value
}

// GetReplicaDeltas returns the cluster's --replica-deltas.
func (s *Service) GetReplicaDeltas() topology.ReplicaDeltas { return s.view.Get().replicaDeltas }

// GetReplicaLabels returns the cluster's replica labels, which the caller must not modify.
func (s *Service) GetReplicaLabels() []string { return s.view.Get().replicaLabels }

// normalizeLabels returns the distinct, non-empty names in order. The result is not nil.
func normalizeLabels(names []string) []string {
	names = slices.DeleteFunc(append([]string{}, names...), func(name string) bool { return name == "" })
	slices.Sort(names)
	return slices.Compact(names)
}

func (s *Service) handleReplicaLabels(context.Context, struct{}) ([]string, error) {
	return s.config.ReplicaLabels, nil
}

func (s *Service) handleReplicaDeltas(context.Context, struct{}) (topology.ReplicaDeltas, error) {
	return s.config.ReplicaDeltas, nil
}

// runSettings has the coordinator store the members' settings, and any node log that its own do not apply.
func (s *Service) runSettings() {
	settings := s.listSettings()
	logLimits := make([]rate.Sometimes, len(settings))
	for index := range logLimits {
		logLimits[index].Interval = 10 * time.Minute
	}
	for delay := time.Duration(0); syncutil.Sleep(s.ctx, delay); {
		delay = settingsInterval
		if s.leadership.term.Load() != nil {
			for _, setting := range settings {
				if err := s.storeSetting(setting); err != nil {
					s.logger.Debug("a cluster setting stays", "reason", err)
					delay = settingsRetryDelay
				}
			}
			s.hasComparedSettings.Store(true)
		}
		for index, setting := range settings {
			stored, isStored := s.getCatalog().Documents[setting.documentKey]
			if isStored && !bytes.Equal(stored.Value, setting.ownValue) && s.servingFault.Get() == nil {
				logLimits[index].Do(func() {
					s.logger.Warn("this node's "+setting.flag+" applies once all members run with it", "flag", string(setting.ownValue), "cluster", string(stored.Value))
				})
			}
		}
	}
}

func (s *Service) storeSetting(setting clusterSetting) error {
	catalog := s.getCatalog()
	stored, isStored := catalog.Documents[setting.documentKey]
	if catalog.GetClusterVersion() < setting.minVersion || bytes.Equal(stored.Value, setting.ownValue) {
		return nil
	}
	if isStored {
		for id := range s.Map().Nodes {
			value, err := inspectNode[json.RawMessage](s.ctx, s, id, setting.method, struct{}{})
			if err != nil {
				return err
			} else if !bytes.Equal(value, setting.ownValue) {
				return fmt.Errorf("node %d has %s %s", id, setting.flag, value)
			}
		}
	}
	return s.PutDocument(s.ctx, setting.documentKey, setting.ownValue)
}
