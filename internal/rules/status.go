package rules

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/prometheus/prometheus/model/labels"

	"panedb/internal/rules/alerting"
	"panedb/internal/rules/alertstore"
	"panedb/internal/rules/ruleeval"
	"panedb/internal/rules/ruleset"
	"panedb/internal/rules/timeline"
	"panedb/internal/topology"
)

const (
	// statusMethod takes a statusRequest and returns a statusReply, both as JSON.
	statusMethod = "rules.status.v1"
	// loadStatusID is no rule's ID. In a statusReply, it has the error of the node's last load as LastError.
	loadStatusID  = "#load"
	statusTimeout = 30 * time.Second
	// Twice ruleSetTimeout is shorter than the timeout of the UI's requests.
	ruleSetTimeout = 3 * time.Second
	// unknownState is the state of a rule whose alerts could not be read.
	unknownState = "unknown"
)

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
	ruleeval.Evaluation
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

// LoadError reports a node that could not load its rule files. It runs the cluster's rule set nonetheless.
type LoadError struct {
	Node  topology.NodeID `json:"node"`
	Error string          `json:"error"`
}

// RuleList is the data of /api/v1/rules.
type RuleList struct {
	Groups []GroupStatus `json:"groups"`
	// GroupNextToken is the Filter.GroupToken of the next page, if there is one.
	GroupNextToken string `json:"groupNextToken,omitempty"`
	// LoadErrors covers this node, and those that evaluate any of the rules.
	LoadErrors []LoadError `json:"loadErrors,omitempty"`
}

// Filter holds the parameters of /api/v1/rules. An empty field selects everything.
type Filter struct {
	// Type is "alert" or "record".
	Type                 string
	Names, Groups, Files []string
	// Selectors are alternatives for the labels in a rule's definition.
	Selectors     [][]*labels.Matcher
	ExcludeAlerts bool
	// GroupLimit, if positive, is the size of a page. GroupToken names its first group.
	GroupLimit int
	GroupToken string
}

func (f Filter) matches(candidate *ruleset.Rule) bool {
	contains := func(allowed []string, value string) bool { return len(allowed) == 0 || slices.Contains(allowed, value) }
	return (f.Type == "" || candidate.IsRecording == (f.Type == "record")) &&
		contains(f.Names, candidate.Name) && contains(f.Groups, candidate.Group) && contains(f.Files, candidate.File) &&
		ruleset.MatchesAny(f.Selectors, func(name string) string { return candidate.Labels[name] })
}

type statusRequest struct {
	IDs           []string
	ExcludeAlerts bool
}

// statusReply holds the evaluations by rule ID.
type statusReply map[string]ruleeval.Evaluation

// ListRules returns the rule groups of the whole cluster. A rule whose node does
// not answer has the health "unknown", and the cause as its last error. The memory of the
// result stays reserved until ctx ends. Without a coordinator, it has the rules that this node last received.
func (s *Service) ListRules(ctx context.Context, filter Filter) (RuleList, error) {
	if err := s.waitForRuleSet(ctx); err != nil {
		return RuleList{}, err
	}
	_ = s.ConfirmRuleSet(ctx) // The list must be able to report an outage.
	return s.listInstalledRules(ctx, filter).selectPage(filter)
}

func (s *Service) listInstalledRules(ctx context.Context, filter Filter) RuleList {
	owners := s.GetAssignment()
	selected := slices.DeleteFunc(slices.Clone(owners.Set.CurrentRules), func(candidate *ruleset.Rule) bool { return !filter.matches(candidate) })
	ids := map[topology.NodeID][]string{s.Config.Cluster.LocalNode(): nil}
	for _, definition := range selected {
		ids[owners.GetOwner(definition)] = append(ids[owners.GetOwner(definition)], definition.RuleID)
	}
	replies := s.collectStatus(ctx, owners.ClusterMap, ids, filter.ExcludeAlerts)
	groups := []GroupStatus{}
	for _, definition := range selected {
		owner := owners.GetOwner(definition)
		groups = appendRuleStatus(groups, definition, owner, replies[owner][definition.RuleID])
	}
	var loadErrors []LoadError
	for _, node := range slices.Sorted(maps.Keys(replies)) {
		if failed, found := replies[node][loadStatusID]; found {
			loadErrors = append(loadErrors, LoadError{node, failed.LastError})
		}
		if own := replies[node][ruleeval.IncompleteAlertName]; own.State == timeline.Firing.String() && filter.matches(alerting.IncompleteRule) {
			groups = appendRuleStatus(groups, alerting.IncompleteRule, node, own)
		}
	}
	return RuleList{Groups: groups, LoadErrors: loadErrors}
}

// waitForRuleSet blocks only after a start, while the node has the documents that it saved earlier.
func (s *Service) waitForRuleSet(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, ruleSetTimeout)
	defer cancel()
	if _, err := s.Config.Cluster.WaitPublished(ctx, 0); err != nil {
		return alertstore.ErrStateUnavailable.Errorf("this node has not received the cluster's rules since it started: %v", err)
	}
	return nil
}

// ConfirmRuleSet returns once this node has the rules of the newest published epoch.
func (s *Service) ConfirmRuleSet(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, ruleSetTimeout)
	defer cancel()
	if _, err := s.Config.Cluster.ReadEpoch(ctx); err != nil {
		return alertstore.ErrStateUnavailable.Errorf("this node cannot confirm that it has the cluster's rules: %v", err)
	}
	return nil
}

// ListAlerts returns the pending and firing alerts of the whole cluster, or an
// error if a node that evaluates alert rules does not answer.
func (s *Service) ListAlerts(ctx context.Context) ([]ruleeval.Alert, error) {
	if err := s.ConfirmRuleSet(ctx); err != nil {
		return nil, err
	}
	alerts := []ruleeval.Alert{}
	for _, group := range s.listInstalledRules(ctx, Filter{Type: "alert"}).Groups {
		for _, status := range group.Rules {
			if status.IsStateUnknown {
				return nil, alertstore.ErrStateUnavailable.Errorf("the alerts of rule %q are unknown: %s", status.Name, status.LastError)
			}
			alerts = append(alerts, status.Alerts...)
		}
	}
	return alerts, nil
}

func appendRuleStatus(groups []GroupStatus, definition *ruleset.Rule, node topology.NodeID, evaluation ruleeval.Evaluation) []GroupStatus {
	status := RuleStatus{Type: "recording", Name: definition.Name, Query: definition.Query, Labels: labels.FromMap(definition.Labels), Node: node, Evaluation: evaluation}
	status.Health = cmp.Or(status.Health, "unknown")
	if !definition.IsRecording {
		status.Type, status.State = "alerting", cmp.Or(status.State, timeline.Inactive.String())
		if status.IsStateUnknown {
			status.State = unknownState
		}
		status.Duration, status.KeepFiringFor = new(definition.For.Seconds()), new(definition.KeepFiringFor.Seconds())
		status.Annotations, status.Alerts = map[string]string{}, append([]ruleeval.Alert{}, status.Alerts...)
		maps.Copy(status.Annotations, definition.Annotations)
	}
	if last := len(groups) - 1; last < 0 || groups[last].Name != definition.Group || groups[last].File != definition.File {
		groups = append(groups, GroupStatus{Name: definition.Group, File: definition.File, Interval: float64(definition.StepInterval) / 1000, Limit: definition.Limit})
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
			encoded, err := s.transport.Call(ctx, cluster.Nodes[node].PeerAddress, ruleeval.QualifyKey(s.Config.Tenant, statusMethod), request)
			if err != nil {
				err = fmt.Errorf("node %d does not answer: %w", node, err)
			} else if err = memory.Grow(alerting.StatusMemoryFactor * int64(len(encoded))); err != nil {
				err = fmt.Errorf("the alerts of node %d are too large to list; use exclude_alerts=true: %w", node, err)
			} else {
				err = json.Unmarshal(encoded, &reply)
			}
			for i := 0; err != nil && i < len(nodeIDs); i++ {
				reply[nodeIDs[i]] = ruleeval.Evaluation{IsStateUnknown: true, LastError: err.Error()}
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
	memory := s.statusMemory.NewReservation()
	defer memory.Close()
	reply, now := s.alerts.DescribeRules(ctx, request.IDs, request.ExcludeAlerts, memory), s.GetClock()
	recordingHealth, stall := map[string]ruleeval.Health{}, s.alerts.DescribeStall(now)
	s.VisitRecordingHealth(func(definition *ruleset.Rule, current ruleeval.Health) { recordingHealth[definition.RuleID] = current })
	for _, id := range request.IDs {
		if current, found := recordingHealth[id]; found {
			reply[id] = current.Describe(now, stall)
		} else if _, found := reply[id]; !found {
			reply[id] = ruleeval.Evaluation{IsStateUnknown: true, LastError: unownedError}
		}
	}
	if err := s.loader.GetLoadError(); err != nil {
		reply[loadStatusID] = ruleeval.Evaluation{LastError: err.Error()}
	}
	return json.Marshal(reply)
}
