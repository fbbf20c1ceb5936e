package alerting

import (
	"cmp"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql/parser"
	"github.com/stretchr/testify/require"

	"panedb/internal/compiler"
	"panedb/internal/query"
	"panedb/internal/rules/notifier"
	"panedb/internal/rules/ruleeval"
	"panedb/internal/rules/rulestest"
	"panedb/internal/store"
	"panedb/internal/topology"
)

// scenarioSeries has one value per step. Those that are delivered, or lost, are marked as omitted.
type scenarioSeries struct {
	labels   labels.Labels
	values   []parser.SequenceValue
	isPaused bool
	lagSteps int64
}

// scenario runs the commands of testdata/README.md on one node, with the fixture's clock.
type scenario struct {
	*rulestest.Fixture
	node     *testNode
	series   []*scenarioSeries
	step     int64
	restores map[int64]ruleeval.RunningRestore
	sent     []string
}

func TestScenarios(t *testing.T) {
	paths, err := filepath.Glob("testdata/*.txt")
	require.NoError(t, err)
	for _, path := range paths {
		content, err := os.ReadFile(path)
		require.NoError(t, err)
		for _, text := range strings.Split("\n"+string(content), "\n== ")[1:] {
			lines := strings.Split(text, "\n")
			t.Run(lines[0], func(t *testing.T) {
				t.Parallel()
				s := &scenario{Fixture: rulestest.NewFixture(t, ""), step: -1}
				for _, line := range lines[1:] {
					if command, argument, _ := strings.Cut(line, " "); command != "" && command != "#" {
						s.runCommand(command, argument, path+": "+line)
					}
				}
				require.Empty(t, s.sent, "unexpected notifications")
			})
		}
	}
}

func (s *scenario) parseNumber(text string) int64 {
	number, err := strconv.ParseInt(text, 10, 64)
	require.NoError(s.T, err)
	return number
}

func (s *scenario) runCommand(command, argument, location string) {
	first, rest, _ := strings.Cut(argument, " ")
	switch command {
	case "rules":
		s.loadRules("groups: [{name: a, rules: [" + argument + "]}]")
	case "group":
		s.loadRules("groups: [{name: a, " + argument + "}]")
	case "series":
		s.addSeries(argument)
	case "hosts":
		for host := range s.parseNumber(first) {
			s.addSeries(strings.Replace(rest, "$", fmt.Sprint(host), 1))
		}
	case "pause", "resume":
		s.visitSeries(argument, func(series *scenarioSeries) { series.isPaused, series.lagSteps = command == "pause", 0 })
	case "lag":
		s.visitSeries(rest, func(series *scenarioSeries) { series.isPaused, series.lagSteps = false, s.parseNumber(first) })
	case "run":
		for s.runStep(min(s.step+1, s.parseNumber(first))); s.step < s.parseNumber(first); {
			s.runStep(s.step + 1)
		}
	case "jump":
		s.runStep(s.parseNumber(first))
	case "fault":
		s.Fault = topology.Fault{Watermark: startTime + s.step*pane, End: startTime + s.step*pane + 1000}
	case "outage":
		s.Fault = topology.Fault{Watermark: startTime + s.step*pane, End: startTime + s.parseNumber(first)*pane}
		s.Fault.AddOutage(topology.Outage{Start: s.Fault.Watermark, End: s.Fault.End})
		s.restartNode()
		s.runStep(s.parseNumber(first))
	case "unreachable", "killed":
		next := *s.Cluster.Map
		next.Nodes = maps.Clone(next.Nodes)
		next.Nodes[2] = topology.Node{ID: 2, Alive: command == "killed"}
		s.Cluster.Map = &next
	case "stall":
		s.AdvanceClock(time.Duration(s.parseNumber(first)*pane) * time.Millisecond)
	case "delete":
		matcherSets, err := compiler.Parser().ParseMetricSelectors([]string{rest})
		require.NoError(s.T, err)
		if err = s.node.DeleteSeries(s.T.Context(), matcherSets, 0, startTime+s.parseNumber(first)*pane, false); err != nil {
			require.ErrorContains(s.T, err, "the deletion is committed;", location)
		}
	case "elsewhere":
		paused := s.node
		s.node = startNode(s.Fixture)
		s.runCommand("unreachable", "", location)
		s.runCommand("run", first, location)
		s.runCommand("killed", "", location)
		s.node.StopNode()
		s.node = paused
		for _, state := range *paused.alertRules.Load() {
			state.isRetired.Store(true) // The fence does so.
		}
	case "restart":
		s.restartNode()
	case "restoring":
		newestTime := startTime + s.parseNumber(cmp.Or(rest, "1000"))*pane
		s.restores = map[string]map[int64]ruleeval.RunningRestore{
			"true": {1: {NewestTime: newestTime}}, "load": {1: {Labels: ruleeval.RestoredLabels{"__name__": {"load"}}, NewestTime: newestTime}},
		}[first]
	case "version":
		s.Cluster.Map.ClusterVersion = topology.ClusterVersion(s.parseNumber(first))
	case "lateness":
		s.Lateness = s.parseNumber(first) * pane
	case "expect":
		require.Equal(s.T, argument, strings.Join(s.sent, "; "), location)
		s.sent = nil
	case "status":
		evaluation := s.node.getEvaluation(first)
		require.Contains(s.T, evaluation.Health+": "+evaluation.LastError, rest, location)
	case "bug":
		s.requireBug(first, rest, location)
	case "query":
		expected, actual, warnings := s.runQuery(argument)
		require.Equal(s.T, expected, actual, "%s: %v", location, warnings)
	default:
		require.Fail(s.T, "unknown command", location)
	}
}

// requireBug requires that the command expect, status or query would fail.
func (s *scenario) requireBug(command, argument, location string) {
	actual := strings.Join(s.sent, "; ")
	isFixed := actual == argument
	if name, text, _ := strings.Cut(argument, " "); command == "status" {
		actual = s.node.getEvaluation(name).LastError
		isFixed = strings.Contains(actual, text)
	} else if command == "query" {
		expectedSteps, steps, _ := s.runQuery(argument)
		actual, isFixed = strings.Join(steps, " "), slices.Equal(steps, expectedSteps)
	}
	require.False(s.T, isFixed, "%s holds; remove the word bug", location)
	s.T.Logf("expected failure: got %q", actual)
	s.sent = nil
}

func (s *scenario) loadRules(content string) {
	if s.node != nil {
		s.node.ReloadRules(content)
		return
	}
	s.WriteRules(content)
	s.restartNode()
}

func (s *scenario) restartNode() {
	if s.node != nil {
		s.node.Advance(s.Epoch().Watermark) // This commits the deliveries, which would otherwise be repeated.
		s.node.StopNode()
	}
	s.node = startNode(s.Fixture)
	s.node.listRestores = func() map[int64]ruleeval.RunningRestore { return maps.Clone(s.restores) }
}

func (s *scenario) addSeries(description string) {
	set, values, err := compiler.Parser().ParseSeriesDesc(description)
	require.NoError(s.T, err)
	s.series = append(s.series, &scenarioSeries{labels: set, values: values})
}

func (s *scenario) visitSeries(selector string, visit func(*scenarioSeries)) {
	matchers, err := compiler.Parser().ParseMetricSelector(selector)
	require.NoError(s.T, err)
	for _, series := range s.series {
		if labels.Selector(matchers).Matches(series.labels) {
			visit(series)
		}
	}
}

func (s *scenario) runStep(step int64) {
	for _, series := range s.series {
		for index := int64(0); !series.isPaused && index <= min(step-series.lagSteps, int64(len(series.values)-1)); index++ {
			if value := &series.values[index]; !value.Omitted {
				s.AppendWithFlags(series.labels, startTime+index*pane, value.Value, store.BypassLateness)
				value.Omitted = true
			}
		}
	}
	if s.step = step; startTime+step*pane > s.Fault.End+100_000 {
		s.Fault = topology.Fault{}
	}
	s.node.Advance(startTime + step*pane)
	for _, state := range *s.node.alertRules.Load() {
		state.outbox.ScheduleResend(s.node.GetClock().Add(notifier.ResendInterval))
	}
	sent := s.node.dispatch()
	for i, line := range describeSent(sent) {
		s.sent = append(s.sent, strings.Join(strings.Fields(fmt.Sprint(sent[i].Labels.Get("alertname"), " ", line, " at ", step)), " "))
	}
}

// runQuery takes "EXPRESSION => STEPS", which ends in "incomplete" if the answer must have a warning.
func (s *scenario) runQuery(argument string) (expected, actual, warnings []string) {
	text, steps, _ := strings.Cut(argument, " =>")
	result, err := s.node.Queries.Range(s.T.Context(), query.Request{Query: text, Start: startTime, End: s.Epoch().Watermark, Step: pane})
	require.NoError(s.T, err)
	actual = []string{}
	for step := range result.Matrix.Steps.Count {
		for row := range result.Matrix.Labels {
			if result.Matrix.HasPoint(row, step) {
				actual = append(actual, strconv.Itoa(step))
			}
		}
	}
	warnings, _, err = s.node.DescribeCoverage(s.T.Context(), s.GetPublished(), text, result.Matrix.Steps)
	require.NoError(s.T, err)
	if len(warnings) > 0 {
		actual = append(actual, "incomplete")
	}
	return strings.Fields(steps), slices.Compact(actual), warnings
}
