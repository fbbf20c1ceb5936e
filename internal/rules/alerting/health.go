package alerting

import (
	"fmt"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"

	"panedb/internal/rules/alertstore"
	"panedb/internal/rules/ruleeval"
	"panedb/internal/rules/ruleset"
	"panedb/internal/rules/timeline"
)

const (
	// An evaluation is incomplete when a rule has failed for maxFailureDuration or waited for
	// maxWaitDuration, or the watermark has not moved for maxStallDuration, or is
	// maxWatermarkAge behind the clock.
	maxFailureDuration = 30 * time.Second
	maxWaitDuration    = 10 * time.Minute
	maxStallDuration   = 45 * time.Second
	maxWatermarkAge    = 2 * time.Minute
)

// progress is what the alert evaluator last saw of the watermark.
type progress struct {
	hasEpoch atomic.Bool

	mutex     sync.Mutex
	watermark int64
	// advancedAt is when the watermark last moved, or was last seen to be 0.
	advancedAt time.Time
}

func (p *progress) observeWatermark(watermark int64, now time.Time) {
	p.hasEpoch.Store(true)
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if watermark > p.watermark || watermark == 0 {
		p.watermark, p.advancedAt = watermark, now
	}
}

func (p *progress) getWatermark() int64 {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.watermark
}

// restart forgets the watermark after a pause of the process, during which other nodes have evaluated its rules.
func (p *progress) restart(now time.Time) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.watermark, p.advancedAt = 0, now
}

// describeStall returns "" while the evaluator sees the watermark move.
func (p *progress) describeStall(now time.Time) string {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if stall := now.Sub(p.advancedAt); stall > maxStallDuration {
		return fmt.Sprintf("no pane has been evaluated for %s: the watermark is stalled, or no epoch is published", stall.Round(time.Second))
	}
	return ""
}

func (p *progress) describeDelay(now, clusterTime time.Time) string {
	if stall := p.describeStall(now); stall != "" {
		return stall
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if age := clusterTime.Sub(time.UnixMilli(p.watermark)); p.watermark != 0 && age > maxWatermarkAge {
		return fmt.Sprintf("the watermark is %s behind the clock", age.Round(time.Second))
	}
	return ""
}

// ReportUnownedRules raises the node's own alert with description, until a call with "".
func (s *Service) ReportUnownedRules(description string) { s.unownedDescription.Store(&description) }

// describeIncompleteness returns "" while this node's rules are evaluated in time. A removed node knows nothing of its former cluster.
func (s *Service) describeIncompleteness(now time.Time) string {
	if s.isRemoved != nil && s.isRemoved() {
		return ""
	} else if unowned := s.unownedDescription.Load(); unowned != nil && *unowned != "" {
		return *unowned
	}
	description, ruleCount, failingCount := "", 0, 0
	s.visitHealth(func(definition *ruleset.Rule, current ruleeval.Health) {
		ruleCount++
		if current.Err != nil && now.Sub(current.FailingSince) >= maxFailureDuration {
			description, failingCount = max(description, fmt.Sprintf("%s: %v", definition, current.Err)), failingCount+1
		} else if current.WaitCause != "" && now.Sub(current.WaitingSince) >= maxWaitDuration {
			description, failingCount = max(description, fmt.Sprintf("%s: %s", definition, current.WaitCause)), failingCount+1
		}
	})
	if failingCount > 0 {
		return fmt.Sprintf("%d rules are failing or waiting, such as %s", failingCount, description)
	}
	if ruleCount == 0 && !s.reportsOutages() {
		return ""
	}
	return s.progress.describeDelay(now, s.GetClusterTime())
}

// reportsOutages is true for a member of a cluster with rules. Even one that evaluates none can be the only survivor.
func (s *Service) reportsOutages() bool {
	hasRules := len(s.GetRuleSet().CurrentRules) > 0
	if !s.progress.hasEpoch.Load() { // It may not have received the rule set yet.
		return hasRules || s.hadRulesAtStart
	}
	member, isMember := s.Config.Cluster.Map().Nodes[s.Config.Cluster.LocalNode()]
	return hasRules && isMember && !member.Draining
}

// IncompleteRule defines the node's own alert. Its state holds a copy with the present annotations.
var IncompleteRule = &ruleset.Rule{
	RuleID: ruleeval.IncompleteAlertName, Query: "panedb_rule_evaluation_incomplete > 0",
	Definition: ruleset.Definition{Group: "panedb", Name: ruleeval.IncompleteAlertName, Labels: map[string]string{"severity": "critical"}},
}

// updateIncompleteAlert fires the node's own alert, or ends it if description is empty.
// It is not saved in ALERTS: writes may be impossible, and its times are not event times.
func (s *Service) updateIncompleteAlert(description string, now time.Time) {
	state := s.incomplete
	state.mutex.Lock()
	defer state.mutex.Unlock()
	state.evaluatedAt, state.health.FinishedAt = max(s.GetClusterTime().UnixMilli(), state.evaluatedAt+1), now
	state.timeline.AddStep(timeline.Step{Time: state.evaluatedAt})
	state.timeline.ResetSteps(state.evaluatedAt, state.evaluatedAt, nil)
	if description != "" {
		described := *state.rule
		described.Annotations = map[string]string{"summary": "Rule evaluation is incomplete, so alerts keep their last state", "description": ruleset.QuoteTemplate(description)}
		state.rule = &described
		set := labels.NewBuilder(labels.FromMap(described.Labels)).Set(model.AlertNameLabel, described.Name).Set("node", strconv.Itoa(int(s.Config.Cluster.LocalNode()))).Labels()
		state.timeline.AddRow(state.evaluatedAt, alertstore.NewRowOfAlert(set), timeline.Sample{Value: 1})
	}
	changes := state.timeline.Confirm(state.evaluatedAt, func(*alertstore.Identity) []timeline.Wait { return nil }, timeline.Verification[*alertstore.Identity]{}).Changes
	if state.addChanges(changes); len(changes) > 0 && description != "" {
		s.Config.Logger.Warn("Rule evaluation is incomplete", "cause", description)
	}
	s.metrics.incomplete.Set(float64(len(state.timeline.ListAlerts())))
}
