package rules

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"sync"
	"time"

	"github.com/prometheus/prometheus/model/labels"

	"panedb/internal/budget"
	"panedb/internal/errid"
	"panedb/internal/topology"
)

// ErrStateUnavailable reports an alert rule whose evaluating node cannot tell its alerts.
var ErrStateUnavailable = errid.Define("alert-state-unavailable", errid.Unavailable)

const (
	// statusMethod takes a statusRequest and returns a statusReply, both as JSON.
	statusMethod  = "rules.status.v1"
	statusTimeout = 30 * time.Second
	// Twice ruleSetTimeout is shorter than the timeout of the UI's requests.
	ruleSetTimeout = 3 * time.Second
	// A list of alerts takes statusMemoryFactor times the size of its JSON, in which an alert has alertJSONBytes besides its texts.
	statusMemoryFactor, alertJSONBytes = 3, 160
	// unknownState is the state of a rule whose alerts could not be read.
	unknownState = "unknown"
)

// Alert is an active alert in the format of the Prometheus API.
type Alert struct {
	Labels          labels.Labels `json:"labels"`
	Annotations     labels.Labels `json:"annotations"`
	State           string        `json:"state"`
	ActiveAt        time.Time     `json:"activeAt"`
	KeepFiringSince time.Time     `json:"keepFiringSince,omitzero"`
	Value           string        `json:"value"`
}

// Evaluation is the part of a RuleStatus that the evaluating node supplies.
type Evaluation struct {
	State          string    `json:"state,omitempty"`
	Alerts         []Alert   `json:"alerts,omitzero"`
	Health         string    `json:"health"`
	LastError      string    `json:"lastError,omitempty"`
	EvaluationTime float64   `json:"evaluationTime"`
	LastEvaluation time.Time `json:"lastEvaluation"`
	// IsStateUnknown reports that the rule's alerts could not be read.
	IsStateUnknown bool `json:"stateUnknown,omitempty"`
}

// RuleStatus is a rule in the format of the Prometheus API, with its evaluating node.
type RuleStatus struct {
	Type          string            `json:"type"`
	Name          string            `json:"name"`
	Query         string            `json:"query"`
	Duration      *float64          `json:"duration,omitempty"`
	KeepFiringFor *float64          `json:"keepFiringFor,omitempty"`
	Labels        labels.Labels     `json:"labels"`
	Annotations   map[string]string `json:"annotations,omitzero"`
	Node          topology.NodeID   `json:"node"`
	Evaluation
}

// GroupStatus is a rule group in the format of the Prometheus API.
type GroupStatus struct {
	Name           string       `json:"name"`
	File           string       `json:"file"`
	Rules          []RuleStatus `json:"rules"`
	Interval       float64      `json:"interval"`
	Limit          int          `json:"limit"`
	EvaluationTime float64      `json:"evaluationTime"`
	LastEvaluation time.Time    `json:"lastEvaluation"`
}

// Filter holds the parameters of /api/v1/rules. An empty field selects everything.
type Filter struct {
	// Type is "alert" or "record".
	Type                 string
	Names, Groups, Files []string
	// Selectors are alternatives for the labels in a rule's definition.
	Selectors     [][]*labels.Matcher
	ExcludeAlerts bool
}

func (f Filter) matches(candidate *rule) bool {
	contains := func(allowed []string, value string) bool { return len(allowed) == 0 || slices.Contains(allowed, value) }
	return (f.Type == "" || candidate.IsRecording == (f.Type == "record")) &&
		contains(f.Names, candidate.Name) && contains(f.Groups, candidate.Group) && contains(f.Files, candidate.File) &&
		matchesAny(f.Selectors, func(name string) string { return candidate.Labels[name] })
}

type statusRequest struct {
	IDs           []string
	ExcludeAlerts bool
}

// statusReply holds the evaluations by rule ID.
type statusReply map[string]Evaluation

// ListRules returns the rule groups of the whole cluster. A rule whose node does
// not answer has the health "unknown", and the cause as its last error. The memory of the
// result stays reserved until ctx ends. Without a coordinator, it has the rules that this node last received.
func (s *Service) ListRules(ctx context.Context, filter Filter) ([]GroupStatus, error) {
	if err := s.waitForRuleSet(ctx); err != nil {
		return nil, err
	}
	_ = s.confirmRuleSet(ctx) // The list must be able to report an outage.
	return s.listInstalledRules(ctx, filter), nil
}

func (s *Service) listInstalledRules(ctx context.Context, filter Filter) []GroupStatus {
	owners := s.getAssignment()
	selected := slices.DeleteFunc(slices.Clone(owners.set.rules), func(candidate *rule) bool { return !filter.matches(candidate) })
	ids := map[topology.NodeID][]string{s.config.Cluster.LocalNode(): nil}
	for _, definition := range selected {
		ids[owners.getOwner(definition)] = append(ids[owners.getOwner(definition)], definition.id)
	}
	replies := s.collectStatus(ctx, owners.cluster, ids, filter.ExcludeAlerts)
	groups := []GroupStatus{}
	for _, definition := range selected {
		owner := owners.getOwner(definition)
		groups = appendRuleStatus(groups, definition, owner, replies[owner][definition.id])
	}
	for _, node := range slices.Sorted(maps.Keys(replies)) {
		if own := replies[node][IncompleteAlertName]; own.State == stateFiring.String() && filter.matches(incompleteRule) {
			groups = appendRuleStatus(groups, incompleteRule, node, own)
		}
	}
	return groups
}

// waitForRuleSet blocks only after a start, while the node has the documents that it saved earlier.
func (s *Service) waitForRuleSet(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, ruleSetTimeout)
	defer cancel()
	if _, err := s.config.Cluster.WaitPublished(ctx, 0); err != nil {
		return ErrStateUnavailable.Errorf("this node has not received the cluster's rules since it started: %v", err)
	}
	return nil
}

// confirmRuleSet returns once this node has the rules of the newest published epoch.
func (s *Service) confirmRuleSet(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, ruleSetTimeout)
	defer cancel()
	if _, err := s.config.Cluster.ReadEpoch(ctx); err != nil {
		return ErrStateUnavailable.Errorf("this node cannot confirm that it has the cluster's rules: %v", err)
	}
	return nil
}

// ListAlerts returns the pending and firing alerts of the whole cluster, or an
// error if a node that evaluates alert rules does not answer.
func (s *Service) ListAlerts(ctx context.Context) ([]Alert, error) {
	if err := s.confirmRuleSet(ctx); err != nil {
		return nil, err
	}
	alerts := []Alert{}
	for _, group := range s.listInstalledRules(ctx, Filter{Type: "alert"}) {
		for _, status := range group.Rules {
			if status.IsStateUnknown {
				return nil, ErrStateUnavailable.Errorf("the alerts of rule %q are unknown: %s", status.Name, status.LastError)
			}
			alerts = append(alerts, status.Alerts...)
		}
	}
	return alerts, nil
}

func appendRuleStatus(groups []GroupStatus, definition *rule, node topology.NodeID, evaluation Evaluation) []GroupStatus {
	status := RuleStatus{Type: "recording", Name: definition.Name, Query: definition.query, Labels: labels.FromMap(definition.Labels), Node: node, Evaluation: evaluation}
	status.Health = cmp.Or(status.Health, "unknown")
	if !definition.IsRecording {
		status.Type, status.State = "alerting", cmp.Or(status.State, stateInactive.String())
		if status.IsStateUnknown {
			status.State = unknownState
		}
		status.Duration, status.KeepFiringFor = new(definition.For.Seconds()), new(definition.KeepFiringFor.Seconds())
		status.Annotations, status.Alerts = map[string]string{}, append([]Alert{}, status.Alerts...)
		maps.Copy(status.Annotations, definition.Annotations)
	}
	if last := len(groups) - 1; last < 0 || groups[last].Name != definition.Group || groups[last].File != definition.File {
		groups = append(groups, GroupStatus{Name: definition.Group, File: definition.File, Interval: float64(definition.interval) / 1000, Limit: definition.Limit})
	}
	group := &groups[len(groups)-1]
	group.Rules, group.EvaluationTime = append(group.Rules, status), max(group.EvaluationTime, status.EvaluationTime)
	if status.LastEvaluation.After(group.LastEvaluation) {
		group.LastEvaluation = status.LastEvaluation
	}
	return groups
}

func (s *Service) collectStatus(ctx context.Context, cluster *topology.Map, ids map[topology.NodeID][]string, excludeAlerts bool) map[topology.NodeID]statusReply {
	memory := s.statusMemory.NewReservation()
	defer func(ctx context.Context) { context.AfterFunc(ctx, memory.Close) }(ctx)
	ctx, cancel := context.WithTimeout(ctx, statusTimeout)
	defer cancel()
	replies := map[topology.NodeID]statusReply{}
	var calls sync.WaitGroup
	for node, nodeIDs := range ids {
		reply := statusReply{}
		replies[node] = reply
		calls.Go(func() {
			request, _ := json.Marshal(statusRequest{nodeIDs, excludeAlerts}) // Strings always marshal.
			encoded, err := s.config.Transport.Call(ctx, cluster.Nodes[node].PeerAddress, statusMethod, request)
			if err != nil {
				err = fmt.Errorf("node %d does not answer: %w", node, err)
			} else if err = memory.Grow(statusMemoryFactor * int64(len(encoded))); err != nil {
				err = fmt.Errorf("the alerts of node %d are too large to list; use exclude_alerts=true: %w", node, err)
			} else {
				err = json.Unmarshal(encoded, &reply)
			}
			for i := 0; err != nil && i < len(nodeIDs); i++ {
				reply[nodeIDs[i]] = Evaluation{IsStateUnknown: true, LastError: err.Error()}
			}
		})
	}
	calls.Wait()
	return replies
}

func (s *Service) handleStatus(ctx context.Context, encoded []byte) ([]byte, error) {
	var request statusRequest
	if err := json.Unmarshal(encoded, &request); err != nil {
		return nil, err
	}
	templates, owned, now := s.newExpander(ctx), *s.alertRules.Load(), s.getClock()
	memory := s.statusMemory.NewReservation()
	defer memory.Close()
	reply, stall := statusReply{IncompleteAlertName: s.incomplete.describe(templates, memory, request.ExcludeAlerts, now, "")}, s.progress.describeStall(now)
	recordingHealth := map[string]health{}
	s.visitHealth(func(definition *rule, current health) { recordingHealth[definition.id] = current })
	for _, id := range request.IDs {
		if state := owned[id]; state != nil {
			reply[id] = state.describe(templates, memory, request.ExcludeAlerts, now, stall)
		} else if current, found := recordingHealth[id]; found {
			reply[id] = current.describe(now, stall)
		} else {
			reply[id] = Evaluation{IsStateUnknown: true, LastError: "its node has not taken the rule over yet"}
		}
	}
	return json.Marshal(reply)
}

func (r *alertRule) describe(templates *expander, memory *budget.Reservation, excludeAlerts bool, now time.Time, stall string) Evaluation {
	r.mutex.Lock()
	evaluation, definition, state := r.health.describe(now, stall), r.rule, stateInactive
	var alerts []alert
	for _, current := range r.active {
		state = max(state, current.state)
		if !excludeAlerts && current.state != stateInactive {
			alerts = append(alerts, *current)
		} else if excludeAlerts && state == stateFiring {
			break
		}
	}
	if !r.isRestored && !r.isKnownEmpty.Load() {
		evaluation.Health, evaluation.IsStateUnknown, evaluation.LastError = "unknown", true, cmp.Or(evaluation.LastError, "its node is reading its saved state")
	} else if r.isRetired.Load() {
		evaluation.Health, evaluation.IsStateUnknown, evaluation.LastError = "unknown", true, "the rule waits, because its node has lost contact with the coordinator"
	}
	r.mutex.Unlock()
	evaluation.State = state.String()
	builder, previousBytes := labels.NewBuilder(labels.EmptyLabels()), memory.GetBytes()
	for i := range alerts {
		current := &alerts[i]
		described := Alert{
			Labels: current.load(builder).Labels(), Annotations: templates.annotate(definition, current), State: current.state.String(),
			ActiveAt: definition.getReportedTime(current.activeAt), Value: strconv.FormatFloat(current.value, 'e', -1, 64),
		}
		if current.keepFiringSince != 0 {
			described.KeepFiringSince = definition.getReportedTime(current.keepFiringSince)
		}
		if err := memory.Grow(statusMemoryFactor * int64(alertJSONBytes+described.Labels.ByteSize()+described.Annotations.ByteSize())); err != nil {
			memory.Shrink(memory.GetBytes() - previousBytes)
			evaluation.Alerts, evaluation.IsStateUnknown = nil, true
			evaluation.LastError = fmt.Sprintf("the labels and annotations of its %d alerts are too large to list; use exclude_alerts=true: %v", len(alerts), err)
			break
		}
		evaluation.Alerts = append(evaluation.Alerts, described)
	}
	slices.SortFunc(evaluation.Alerts, func(a, b Alert) int { return labels.Compare(a.Labels, b.Labels) })
	return evaluation
}
