package rulestest

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"

	"github.com/prometheus/prometheus/model/labels"

	"panedb/internal/query"
	"panedb/internal/rules/ruleeval"
	"panedb/internal/rules/ruleset"
	"panedb/internal/topology"
)

const RecordingRules = `groups:
- name: a
  rules:
  - {record: "chain:sum", expr: "sum(host:high)"}
- name: b
  rules:
  - {record: "host:high", expr: load > 4}
  - {record: shared, expr: load < 3}
  - {record: shared, expr: load > 6}
`

// MemberView presents a fixture as one node of a larger cluster.
type MemberView struct {
	*Fixture
	ID         topology.NodeID
	ClusterMap *topology.Map
}

// HostFleet is hosts that are scraped at every pane, and send their samples in order but possibly late.
type HostFleet struct {
	*Fixture
	advance func(watermark int64)
	// NextSteps holds each host's first unsent step.
	NextSteps []int64
	requests  []float64
}

// InterceptedEngine fails the batches for which intercept returns an error.
type InterceptedEngine struct {
	ruleeval.Engine
	Intercept func(context.Context, []query.BatchQuery) error
}

// ObservedMember calls Observe before each replacement of the rule set.
type ObservedMember struct {
	*Fixture
	Observe func()
}

func FormatAlertRule(groupFields, ruleFields string) string {
	return fmt.Sprintf("groups:\n- {name: test, %s rules: [{alert: High, expr: load > 1, %s}]}\n", groupFields, ruleFields)
}

// FormatAlertRules returns a rule file in which the rule of expressions[i] is named "R" and i.
func FormatAlertRules(expressions ...string) string {
	file := "groups:\n- name: test\n  rules:\n"
	for i, expression := range expressions {
		file += fmt.Sprintf("  - {alert: R%d, expr: %q}\n", i, expression)
	}
	return file
}

func (v MemberView) LocalNode() topology.NodeID { return v.ID }

func (v MemberView) Map() *topology.Map { return v.ClusterMap }

// NewHostFleet takes the function that publishes and evaluates a watermark.
func (f *Fixture) NewHostFleet(hostCount int, advance func(watermark int64)) *HostFleet {
	return &HostFleet{
		Fixture: f, advance: advance,
		NextSteps: make([]int64, hostCount), requests: make([]float64, hostCount),
	}
}

// RunStep closes a pane after each host has sent its steps through getLastSent(host).
func (s *HostFleet) RunStep(step int64, getLastSent func(host int) int64) {
	for host := range s.NextSteps {
		instance := strconv.Itoa(host)
		for next := &s.NextSteps[host]; *next <= min(step, getLastSent(host)); *next++ {
			level := float64(rand.New(rand.NewPCG(uint64(host), uint64(*next/7))).IntN(3))
			s.requests[host] += 15 * min(level, 1)
			s.Cluster.Append(labels.FromStrings("__name__", "load", "instance", instance, "job", "node"), StartTime+*next*Pane, level)
			s.Cluster.Append(labels.FromStrings("__name__", "requests", "instance", instance, "job", "node"), StartTime+*next*Pane, s.requests[host])
		}
	}
	s.advance(StartTime + step*Pane)
}

func (s *HostFleet) RunPromptly(from, through int64) {
	for step := from; step <= through; step++ {
		s.RunStep(step, func(int) int64 { return step })
	}
}

func (e InterceptedEngine) RangeBatch(ctx context.Context, published topology.Published, queries []query.BatchQuery) []query.BatchResult {
	if err := e.Intercept(ctx, queries); err != nil {
		return slices.Repeat([]query.BatchResult{{Err: err}}, len(queries))
	}
	return e.Engine.RangeBatch(ctx, published, queries)
}

func (m ObservedMember) ReplaceDocument(ctx context.Context, key string, previous, value []byte) (isReplaced bool, err error) {
	if key == ruleset.DocumentKey { // Observe can evaluate rules, which replace other documents.
		m.Observe()
	}
	return m.Fixture.ReplaceDocument(ctx, key, previous, value)
}
