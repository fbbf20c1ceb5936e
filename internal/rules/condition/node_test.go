package condition

import (
	"context"
	"fmt"
	"strings"
	"testing"

	"panedb/internal/query/querytest"
	"panedb/internal/rules/recording"
	"panedb/internal/rules/ruleset"
	"panedb/internal/rules/rulestest"
	"panedb/internal/topology"
)

const pane, startTime = rulestest.Pane, rulestest.StartTime

type testNode struct {
	*rulestest.Node
	reader *Reader
	// alerts is parallel to the expressions of startNode.
	alerts []*ruleset.Rule
}

// startNode loads an alert rule for each of expressions, after recordings, which is a list of rules in YAML.
func startNode(t testing.TB, recordings string, expressions ...string) *testNode {
	return startNodeWith(t, querytest.Options{}, recordings, expressions...)
}

func startNodeWith(t testing.TB, options querytest.Options, recordings string, expressions ...string) *testNode {
	var file strings.Builder
	file.WriteString("groups:\n- name: group\n  rules:\n" + recordings + "\n")
	for i, expression := range expressions {
		fmt.Fprintf(&file, "  - {alert: Alert%d, expr: %q}\n", i, expression)
	}
	f := rulestest.NewFixture(t, file.String())
	f.Cluster = querytest.NewCluster(t, options)
	node := f.NewNode(t.TempDir(), f.Path)
	service := recording.New(node.Environment)
	node.StartServices(rulestest.Services{
		Catalog: service.GetCatalog(), Views: service.GetViews(), GetBoundary: service.GetBoundary, RecordEpoch: service.RecordEpoch,
		EvaluateAlerts: func(context.Context, topology.Published) bool { return false }, CloseAlerts: func() {},
	})
	rules := node.GetRuleSet().CurrentRules
	return &testNode{node, NewReader(node.Environment, service), rules[len(rules)-len(expressions):]}
}
