package ruleset

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"math/bits"
	"time"

	"panedb/internal/topology"
)

// Any node can evaluate any alert rule, also one that has joined with no other flag. So from topology.ClusterVersion6 on, one
// node that has --alertmanager-url publishes its value, whether or not it has rule files. So does one that has --external-label.
const alertmanagersKey, externalLabelsKey = "rules-alertmanagers", "rules-external-labels"

// releasedFlagTimeout exceeds the time in which every node with a flag has had its turn to publish it.
const releasedFlagTimeout = time.Minute

// sharedFlag is the document of one flag.
type sharedFlag[T any] struct {
	// Source is the node that has Value. It is 0 once that node has started without the flag. External labels
	// then stay until another node has published its own, or until ClearReleasedFlags.
	Source topology.NodeID `json:"source,omitempty"`
	Value  T               `json:"value,omitempty"`
}

// readSharedFlag returns the zero value if encoded is empty.
func readSharedFlag[T any](documents Cluster, key string) (flag sharedFlag[T], encoded []byte) {
	if encoded, _ = documents.GetDocument(key); len(encoded) > 0 {
		_ = json.Unmarshal(encoded, &flag) // appendFlagChange has encoded it.
	}
	return flag, encoded
}

// GetAlertmanagerURLs returns those of the nodes without --alertmanager-url.
func (s *Store) GetAlertmanagerURLs() []string {
	if flag, encoded := readSharedFlag[[]string](s.documents, alertmanagersKey); len(encoded) > 0 {
		return flag.Value
	}
	return s.GetRuleSet().AlertmanagerURLs
}

// GetExternalLabels returns those of the last load of rule files or, if there was none, those that a node has published.
func (s *Store) GetExternalLabels() map[string]string {
	if set := s.GetRuleSet(); set.Digest != "" {
		return set.ExternalLabels
	}
	flag, _ := readSharedFlag[map[string]string](s.documents, externalLabelsKey)
	return flag.Value
}

// RunFlagPublisher keeps the shared flags current, until ctx ends. The nodes take turns, as in publishChangedFiles.
func (l *Loader) RunFlagPublisher(ctx context.Context) {
	outdatedEpochCount, releasedSince := 0, time.Time{}
	for number := uint64(0); ; {
		published, err := l.store.documents.WaitPublished(ctx, number)
		if number = published.Number; err != nil || ctx.Err() != nil {
			return
		}
		if len(l.listReleasedFlags()) == 0 {
			releasedSince = time.Time{}
		} else if releasedSince = cmp.Or(releasedSince, time.Now()); time.Since(releasedSince) >= releasedFlagTimeout {
			releasedSince = time.Time{}
			l.ClearReleasedFlags(ctx)
		}
		if len(l.listFlagChanges()) == 0 {
			outdatedEpochCount = 0
		} else if outdatedEpochCount++; outdatedEpochCount > epochsPerTurn*bits.Len(l.store.CountPrecedingNodes()) {
			outdatedEpochCount = 0
			l.PublishFlags(ctx)
		}
	}
}

type flagChange struct {
	key            string
	previous, next []byte
}

// PublishFlags makes one attempt to replace each shared flag that this node must change.
func (l *Loader) PublishFlags(ctx context.Context) { l.applyFlagChanges(ctx, l.listFlagChanges()) }

// ClearReleasedFlags makes one attempt to remove the external labels, if their source has started without its flag.
func (l *Loader) ClearReleasedFlags(ctx context.Context) {
	l.applyFlagChanges(ctx, l.listReleasedFlags())
}

func (l *Loader) listReleasedFlags() (changes []flagChange) {
	if current, previous := readSharedFlag[json.RawMessage](l.store.documents, externalLabelsKey); current.Source == 0 && len(current.Value) > 0 {
		changes = append(changes, flagChange{externalLabelsKey, previous, []byte("{}")})
	}
	return changes
}

func (l *Loader) applyFlagChanges(ctx context.Context, changes []flagChange) {
	ctx, cancel := context.WithTimeout(ctx, PublishTimeout)
	defer cancel()
	for _, change := range changes {
		if _, err := l.store.documents.ReplaceDocument(ctx, change.key, change.previous, change.next); err != nil && ctx.Err() == nil {
			l.store.logger.Warn("Publishing a flag of alerts to the other nodes failed; retrying", "document", change.key, "err", err)
		}
	}
}

func (l *Loader) listFlagChanges() []flagChange {
	documents := l.store.documents
	if cluster := documents.Map(); cluster.ClusterVersion < topology.ClusterVersion6 || !cluster.Nodes[documents.LocalNode()].Alive {
		return nil
	}
	changes := appendFlagChange(nil, documents, alertmanagersKey, l.config.AlertmanagerURLs, len(l.config.AlertmanagerURLs) > 0, true)
	// A change of the labels restarts every firing alert, and the nodes can differ in one such as replica.
	return appendFlagChange(changes, documents, externalLabelsKey, l.config.ExternalLabels, len(l.config.ExternalLabels) > 0, false)
}

// appendFlagChange keeps the value of a source that has left until a node replaces it, so that the loss of a node silences no alert.
func appendFlagChange[T any](changes []flagChange, documents Cluster, key string, own T, isSet, replacesDeadSource bool) []flagChange {
	current, previous := readSharedFlag[json.RawMessage](documents, key)
	source, isMember := documents.Map().Nodes[current.Source]
	isSource, next := current.Source == documents.LocalNode(), sharedFlag[json.RawMessage]{}
	if !isSet && key == externalLabelsKey {
		next.Value = current.Value
	} else if isSet {
		next.Source = documents.LocalNode()
		next.Value, _ = json.Marshal(own) // Strings always marshal.
	}
	if isEqual := bytes.Equal(next.Value, current.Value); isSource && (!isEqual || !isSet) || isSet && (!isMember || replacesDeadSource && !source.Alive && !isEqual) {
		encoded, _ := json.Marshal(next)
		changes = append(changes, flagChange{key, previous, encoded})
	}
	return changes
}
