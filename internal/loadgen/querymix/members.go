package querymix

import (
	"maps"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql/parser"

	"panedb/internal/loadgen/fleet"
)

// globalShare makes the queries across all fleets a tenth of those of one fleet.
const globalShare = 10

// globalTemplates read metrics that every workload has.
var globalTemplates = Templates{
	Global: {
		`sum by (fleet) (rate(http_requests_total[$window]))`,
		`sum by (code) (rate(http_requests_total[$window]))`,
		`sum by (fleet) (rate(http_requests_total{code=~"5.."}[$window])) / sum by (fleet) (rate(http_requests_total[$window]))`,
		`topk($k, sum by (fleet, cluster) (rate(http_requests_total{code=~"5.."}[$window])))`,
		`histogram_quantile($quantile, sum by (le, fleet) (rate(http_request_duration_seconds_bucket[$window])))`,
		`histogram_quantile($quantile, sum by (le, handler) (rate(http_request_duration_seconds_bucket[$window])))`,
		`1 - avg by (fleet) (rate(node_cpu_seconds_total{mode="idle"}[$window]))`,
		`sum by (mode) (rate(node_cpu_seconds_total[$window]))`,
		`1 - sum by (fleet) (node_memory_MemAvailable_bytes) / sum by (fleet) (node_memory_MemTotal_bytes)`,
		`sum by (fleet) (rate(node_network_receive_bytes_total[$window])) * 8`,
		`topk($k, sum by (fleet, cluster) (rate(node_disk_written_bytes_total[$window])))`,
		`topk($k, sum by (fleet, service) (rate(process_cpu_seconds_total[$window])))`,
		`max by (fleet) (max_over_time(node_load1[$window]))`,
		`count by (fleet) (up == 1)`,
	},
	Alert: {
		`sum by (fleet) (rate(http_requests_total{code=~"5.."}[$window])) / sum by (fleet) (rate(http_requests_total[$window])) > 0.008 * $margin`,
		`histogram_quantile(0.99, sum by (le, fleet) (rate(http_request_duration_seconds_bucket[$window]))) > 0.9 * $margin`,
		`1 - avg by (fleet, cluster) (rate(node_cpu_seconds_total{mode="idle"}[$window])) > 0.85 * $margin`,
		`avg(avg_over_time(up[$window])) < 0.85 * $margin`,
	},
}

// newUnionMix generates the queries across all members of f, and those of each member.
func newUnionMix(f *fleet.Fleet, config Config) *Mix {
	global := config
	global.Templates = globalTemplates
	global.Panels, global.Alerts = (config.Panels+globalShare-1)/globalShare, (config.Alerts+globalShare-1)/globalShare
	if config.OmitsGlobal {
		global.Panels, global.Alerts = 0, 0
	}
	m := newMix(f, global)
	for index := range m.Alerts {
		m.Alerts[index].Class = Global
	}
	for _, member := range f.Members {
		own := config
		own.Seed = fleet.Hash(config.Seed, member.Seed)
		mix := newMix(member, own)
		m.Dashboards, m.Alerts = append(m.Dashboards, mix.Dashboards...), append(m.Alerts, mix.Alerts...)
		for _, rule := range mix.RecordingRules {
			ruleLabels := map[string]string{fleet.MemberLabel: member.GetMemberName()}
			maps.Copy(ruleLabels, rule.Labels)
			m.addRecordingRule(rule.Record, mix.restrictToMember(rule.Expr), ruleLabels)
		}
	}
	return m
}

// restrictToMember adds a matcher for the mix's fleet to every selector, if that is one of many.
// Text that does not parse is returned unchanged.
func (m *Mix) restrictToMember(text string) string {
	if m.fleet.GetMemberName() == "" {
		return text
	}
	expression, err := parser.NewParser(parser.Options{}).ParseExpr(text)
	if err != nil {
		return text
	}
	parser.Inspect(expression, func(node parser.Node, _ []parser.Node) error {
		if selector, ok := node.(*parser.VectorSelector); ok {
			selector.LabelMatchers = append(selector.LabelMatchers, labels.MustNewMatcher(labels.MatchEqual, fleet.MemberLabel, m.fleet.GetMemberName()))
		}
		return nil
	})
	return expression.String()
}
