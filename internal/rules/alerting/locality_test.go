package alerting

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"panedb/internal/rules/gate"
	"panedb/internal/rules/rulestest"
)

func TestDefersExactly(t *testing.T) {
	for text, expected := range map[string]bool{
		`up == 0`:                              true,
		`rate(errors[5m]) / rate(all[5m]) > 1`: true,
		`sum by (instance) (a) / on (instance) sum by (instance) (b)`: true,
		`sum without (cpu) (a) unless ignoring (mode) b`:              true,
		`label_replace(a, "disk", "$1", "device", "(.*)")`:            true,
		`per_host > 1`: true,

		`sum(a)`:                               false,
		`sum by (job) (a)`:                     false,
		`sum without (instance) (a)`:           false,
		`topk(3, a)`:                           false,
		`topk by (instance) (1, a)`:            false,
		`a > scalar(b)`:                        false,
		`a > on () group_left avg(a)`:          false,
		`a * on (instance) group_left b`:       false,
		`a * on (job, node) group_left b`:      false,
		`absent(up{job="a", instance="b"})`:    false,
		`label_join(a, "instance", "", "pod")`: false,
		`share > 1`:                            false,
		`relabeled > 1`:                        false,
		`a unless ALERTS{alertname="Other"}`:   false,
	} {
		node := startNode(rulestest.NewFixture(t, fmt.Sprintf(`groups:
- name: a
  rules:
  - {record: per_host, expr: 'sum by (job, instance) (a)'}
  - {record: share, expr: a / scalar(sum(a))}
  - {record: relabeled, expr: a, labels: {instance: x}}
  - {alert: Other, expr: b}
  - {alert: Tested, expr: %q}`, text)))
		rules := node.GetRuleSet().CurrentRules
		require.Equal(t, expected, gate.DefersExactly(rules[len(rules)-1]), text)
	}
}
