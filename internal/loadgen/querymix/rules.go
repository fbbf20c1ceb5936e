package querymix

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/promql/parser"
	"go.yaml.in/yaml/v3"
)

const rulesPerGroup = 20

// PageProbeAlert names the probe alerts, of which one begins to fire at every step that has samples.
const PageProbeAlert = "PageProbe"

// Rule is an entry of a Prometheus rule file. Its interval is RefreshInterval.
type Rule struct {
	Record string            `yaml:"record,omitempty"`
	Alert  string            `yaml:"alert,omitempty"`
	Expr   string            `yaml:"expr"`
	For    string            `yaml:"for,omitempty"`
	Labels map[string]string `yaml:"labels,omitempty"`
}

type group struct {
	Name     string `yaml:"name"`
	Interval string `yaml:"interval"`
	Rules    []Rule `yaml:"rules"`
}

// groupRules divides rules into groups. Prometheus evaluates groups concurrently and the
// rules of one group in sequence.
func groupRules(groupPrefix string, rules []Rule, groupSize int) []group {
	var groups []group
	for chunk := range slices.Chunk(rules, groupSize) {
		groups = append(groups, group{fmt.Sprintf("%s-%d", groupPrefix, len(groups)), RefreshInterval.String(), chunk})
	}
	return groups
}

func marshalGroups(groups []group) ([]byte, error) {
	return yaml.Marshal(map[string][]group{"groups": groups})
}

// MarshalFiles returns, by file name, the mix's rules, the derived recording rules, the mix's rules
// rewritten to read those, the page probes, and a list of every query in both forms.
func (m *Mix) MarshalFiles() (map[string][]byte, error) {
	recording := m.PlanRecording()
	alerts, alertsErr := m.marshalAlertRules(func(text string) string { return text })
	recordedAlerts, recordedAlertsErr := m.marshalAlertRules(recording.Rewrite)
	recordingRules, recordingErr := recording.marshalRules()
	pageProbes, pageProbesErr := marshalPageProbes()
	err := errors.Join(alertsErr, recordedAlertsErr, recordingErr, pageProbesErr)
	var queries bytes.Buffer
	encoder := json.NewEncoder(&queries)
	encoder.SetEscapeHTML(false)
	panels := m.ListPanels()
	for index, panel := range panels {
		kind := "panel"
		if index >= len(panels)-len(m.Alerts) {
			kind = "alert"
		}
		err = errors.Join(err, encoder.Encode(map[string]any{
			"kind": kind, "class": panel.Class, "expr": panel.Text, "recorded_expr": recording.Rewrite(panel.Text),
			"step_seconds": panel.Step.Seconds(), "range_seconds": panel.Range.Seconds(),
		}))
	}
	if err != nil {
		return nil, err
	}
	return map[string][]byte{
		"alerts.yaml": alerts, "recording.yaml": recordingRules, "alerts-recorded.yaml": recordedAlerts, "queries.jsonl": queries.Bytes(),
		"page-probes.yaml": pageProbes,
	}, nil
}

func marshalPageProbes() ([]byte, error) {
	const period = 4 * RefreshInterval
	var rules []Rule
	for phase := time.Duration(0); phase < period; phase += RefreshInterval {
		rules = append(rules, Rule{
			Alert: PageProbeAlert, Labels: map[string]string{"phase": phase.String()},
			Expr: fmt.Sprintf("count(node_load1) and on () vector(time()) %% %g == %g", period.Seconds(), phase.Seconds()),
		})
	}
	return marshalGroups(groupRules("page-probes", rules, len(rules)))
}

func (m *Mix) marshalAlertRules(rewrite func(string) string) ([]byte, error) {
	var rules []Rule
	name := "Moraine"
	if m.fleet.IsKubernetes {
		name = "Kubernetes"
	}
	prefix := strings.ToLower(name)
	for i, alert := range m.Alerts {
		rules = append(rules, Rule{
			Alert: fmt.Sprintf("%s%04d", name, i), Expr: rewrite(alert.Text), For: []string{"", "1m", "5m"}[i%3],
			Labels: map[string]string{"severity": []string{"warning", "critical"}[i/2%2]},
		})
	}
	return marshalGroups(append(groupRules(prefix+"-records", m.RecordingRules, len(burnRateWindows)), groupRules(prefix+"-alerts", rules, rulesPerGroup)...))
}

// recordingKey identifies a recording rule: operator by (labels) (function(metric[window])).
// Rules that keep the instance label are separate, because they record far more series.
type recordingKey struct {
	operator, function, metric, window string
	perInstance                        bool
}

func (k recordingKey) formatName() string {
	level := "group"
	if k.perInstance {
		level = "instance"
	}
	return fmt.Sprintf("%s:%s:%s_%s%s", level, k.metric, k.operator, k.function, k.window)
}

// Recording is a set of recording rules that precompute the multi-host aggregations of a mix.
// Matchers become group labels, so one rule serves every service and region.
type Recording struct {
	groupLabels map[recordingKey]map[string]bool
	parser      parser.Parser
}

// PlanRecording derives recording rules from the mix's current panels and alerts.
func (m *Mix) PlanRecording() *Recording {
	r := &Recording{groupLabels: map[recordingKey]map[string]bool{}, parser: parser.NewParser(parser.Options{})}
	for _, panel := range m.ListPanels() {
		r.replaceAggregations(panel.Text, func(a aggregation) (string, bool) {
			for _, key := range a.keys {
				if r.groupLabels[key] == nil {
					r.groupLabels[key] = map[string]bool{}
				}
				for _, name := range a.requiredLabels {
					r.groupLabels[key][name] = true
				}
			}
			return "", false
		})
	}
	return r
}

// ListPanels returns every current panel, followed by the alerts.
func (m *Mix) ListPanels() []Panel {
	var panels []Panel
	for _, dashboard := range m.Dashboards {
		panels = append(panels, dashboard.Panels...)
	}
	return append(panels, m.Alerts...)
}

func (r *Recording) marshalRules() ([]byte, error) {
	var rules []Rule
	for key, names := range r.groupLabels {
		input := key.metric
		if key.function != "" {
			input = fmt.Sprintf("%s(%s[%s])", key.function, key.metric, key.window)
		}
		grouping := strings.Join(slices.Sorted(maps.Keys(names)), ", ")
		rules = append(rules, Rule{Record: key.formatName(), Expr: fmt.Sprintf("%s by (%s) (%s)", key.operator, grouping, input)})
	}
	slices.SortFunc(rules, func(a, b Rule) int { return strings.Compare(a.Record, b.Record) })
	return marshalGroups(groupRules("derived-recording", rules, 1))
}

// Rewrite returns text with every aggregation that a rule covers reading the recorded series.
func (r *Recording) Rewrite(text string) string {
	return r.replaceAggregations(text, func(a aggregation) (string, bool) {
		var terms []string
		for _, key := range a.keys {
			names, found := r.groupLabels[key]
			if !found || slices.ContainsFunc(a.requiredLabels, func(name string) bool { return !names[name] }) {
				return "", false
			}
			operator := strings.Replace(key.operator, "count", "sum", 1)
			terms = append(terms, fmt.Sprintf("%s by (%s) (%s{%s})", operator, strings.Join(a.grouping, ", "), key.formatName(), strings.Join(a.matchers, ",")))
		}
		return "(" + strings.Join(terms, " / ") + ")", true
	})
}

// aggregation is a recordable aggregation. An average has two keys: its sum and its count.
type aggregation struct {
	keys                               []recordingKey
	grouping, matchers, requiredLabels []string
}

// replaceAggregations calls replace for each recordable aggregation of text, and substitutes its
// result where it returns true. Text that does not parse is returned unchanged.
func (r *Recording) replaceAggregations(text string, replace func(aggregation) (string, bool)) string {
	expression, err := r.parser.ParseExpr(text)
	if err != nil {
		return text
	}
	var result strings.Builder
	copied := 0
	parser.Inspect(expression, func(node parser.Node, _ []parser.Node) error {
		a, ok := describeAggregation(node)
		if !ok {
			return nil
		}
		position := node.PositionRange()
		if replacement, ok := replace(a); ok && int(position.Start) >= copied {
			result.WriteString(text[copied:position.Start] + replacement)
			copied = int(position.End)
		}
		return nil
	})
	return result.String() + text[copied:]
}

func describeAggregation(node parser.Node) (aggregation, bool) {
	aggregate, ok := node.(*parser.AggregateExpr)
	if !ok || aggregate.Without {
		return aggregation{}, false
	}
	key, input := recordingKey{perInstance: slices.ContainsFunc(aggregate.Grouping, isHostLabel)}, aggregate.Expr
	if call, ok := input.(*parser.Call); ok && len(call.Args) == 1 {
		if window, ok := call.Args[0].(*parser.MatrixSelector); ok {
			key.function, key.window, input = call.Func.Name, model.Duration(window.Range).String(), window.VectorSelector
		}
	}
	selector, ok := input.(*parser.VectorSelector)
	if !ok || selector.Name == "" || selector.OriginalOffset != 0 || selector.Timestamp != nil || selector.StartOrEnd != 0 {
		return aggregation{}, false
	}
	key.metric = selector.Name
	a := aggregation{grouping: aggregate.Grouping, requiredLabels: slices.Clone(aggregate.Grouping)}
	for _, matcher := range selector.LabelMatchers {
		switch {
		case isHostLabel(matcher.Name):
			return aggregation{}, false // One host is cheap to read from raw samples.
		case matcher.Name == model.MetricNameLabel:
		default:
			a.matchers, a.requiredLabels = append(a.matchers, matcher.String()), append(a.requiredLabels, matcher.Name)
		}
	}
	operators := map[string][]string{"sum": {"sum"}, "min": {"min"}, "max": {"max"}, "count": {"count"}, "avg": {"sum", "count"}}
	for _, key.operator = range operators[aggregate.Op.String()] {
		a.keys = append(a.keys, key)
	}
	return a, len(a.keys) > 0
}

func isHostLabel(name string) bool { return name == "instance" || name == "node" || name == "pod" }
