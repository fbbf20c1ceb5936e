package alerting

import (
	"context"
	"fmt"
	"net/url"
	"strings"
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"
	"github.com/stretchr/testify/require"

	"panedb/internal/rules/ruleset"
	"panedb/internal/rules/rulestest"
)

func newTestExpander(ctx context.Context) *expander {
	return &expander{ctx: ctx, externalURL: externalURL{parsed: &url.URL{}}, maxOutputBytes: maxTemplateBytes}
}

func (e *expander) expandText(ruleName, text string) string {
	return e.expand(&ruleset.Rule{Definition: ruleset.Definition{Name: ruleName}}, map[string]string{"a": text}, promql.Sample{}).Get("a")
}

func formatRecursiveTemplate(blockCount int) string {
	return `{{define "row"}}` + strings.Repeat("{{if .}}", blockCount) + `{{template "row" .}}` + strings.Repeat("{{end}}", blockCount) + `{{end}}{{template "row" .}}`
}

func TestTemplateDepthIsBounded(t *testing.T) {
	templates := newTestExpander(t.Context())
	for _, blockCount := range []int{0, 60, 8000} {
		require.Contains(t, templates.expandText("", formatRecursiveTemplate(blockCount)), "over 1000 nested blocks and template calls")
	}
	require.Contains(t, templates.expandText("", formatRecursiveTemplate(100_000)), "over the limit of 131072")
	const finite = `{{define "t"}}{{if lt (len .) 300}}{{template "t" print . "x"}}{{else}}{{len .}}{{end}}{{end}}{{range 5}}{{template "t" ""}}{{end}}`
	require.Equal(t, strings.Repeat("300", 5), templates.expandText("", finite))
}

func TestEveryKindOfTemplateWorkCounts(t *testing.T) {
	for name, text := range map[string]string{
		"actions":   "{{range 999999}}" + strings.Repeat("{{$x := 1}}", 10_000) + "{{end}}",
		"arguments": "{{range 100000}}{{$x := and" + strings.Repeat(" 1", 10_000) + "}}{{end}}",
		"searches":  `{{$text := printf "%999999d" 1}}{{range 100000}}{{$x := match "a+$" $text}}{{end}}`,
		"patterns":  `{{range 100000}}{{$x := match "[a-z]{1000}" ""}}{{end}}`,
	} {
		require.Contains(t, newTestExpander(t.Context()).expandText("", text), "over 4194304 operations", name)
	}
}

// costlyTemplate needs almost maxTemplateOperations, in few actions.
const costlyTemplate = `{{range 60}}{{$x := printf "%999999d" 1}}{{end}}done`

func TestTemplateWorkIsBoundedForEachRule(t *testing.T) {
	templates := newTestExpander(t.Context())
	require.Equal(t, "done", templates.expandText("Costly", costlyTemplate))
	templates.operationCounts["Costly"] = maxRuleOperations - 1
	require.Contains(t, templates.expandText("Costly", costlyTemplate), errRuleOperations.Error())
	require.Equal(t, "b", templates.expandText("Costly", `{{reReplaceAll "a(.)" "$1" "ab"}}`))
	require.Equal(t, "done", templates.expandText("Other", costlyTemplate))
}

func TestCostlyLabelsFailTheirRule(t *testing.T) {
	// The loop counts the actions of its body, also those that it skips.
	text := "{{range 400}}{{if false}}" + strings.Repeat("{{1}}", 5000) + "{{end}}{{end}}"
	f := rulestest.NewFixture(t, rulestest.FormatAlertRule("", "labels: {text: '"+text+"'}"))
	f.WriteHosts("load", 100, startTime, 2)
	node := startNode(f)
	node.Advance(startTime)
	require.Contains(t, node.getEvaluation("High").LastError, errRuleOperations.Error())
	require.Empty(t, node.listAlerts())
}

func TestEachStepOfACatchUpHasItsOwnOperations(t *testing.T) {
	// Each step needs a third of maxRuleOperations.
	text := "{{range 400}}{{if false}}" + strings.Repeat("{{1}}", 2500) + "{{end}}{{end}}"
	f := rulestest.NewFixture(t, rulestest.FormatAlertRule("", "labels: {text: '"+text+"{{if $value}}a{{end}}'}"))
	node := startNode(f)
	node.RunLoads(0, 0)
	for step := int64(1); step <= 16; step++ {
		f.WriteHosts("load", 10, startTime+step*pane, 2)
	}
	node.Advance(startTime + 16*pane)
	require.Empty(t, node.getEvaluation("High").LastError)
	require.Len(t, node.listAlerts(), 10)
}

func TestTemplateEndsWithItsContext(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	templates := newTestExpander(ctx)
	require.Contains(t, templates.expandText("", "{{range 100000}}{{end}}"), context.Canceled.Error())
	require.ErrorIs(t, templates.abortErr, context.Canceled)
}

func TestOutputOfAllTemplatesOfAnAlertIsBounded(t *testing.T) {
	texts := map[string]string{}
	for index := range 200 {
		texts[fmt.Sprintf("label%03d", index)] = `{{printf "%999999s" "x"}}`
	}
	expanded := newTestExpander(t.Context()).expand(&ruleset.Rule{}, texts, promql.Sample{})
	require.Len(t, expanded.Get("label000"), 999_999)
	require.Equal(t, truncationMark, expanded.Get("label199"))
	require.Less(t, expanded.ByteSize(), uint64(maxAlertBytes+200*64))
}

// FuzzTemplate requires that an expansion ends, within the limit of its output.
func FuzzTemplate(f *testing.F) {
	for _, text := range []string{formatRecursiveTemplate(3), costlyTemplate, `{{range $k, $v := $labels}}{{$k}}={{$v | title}}{{break}}{{else}}{{$value | humanize}}{{end}}`} {
		f.Add(text)
	}
	f.Fuzz(func(t *testing.T, text string) {
		expanded := newTestExpander(t.Context()).expand(&ruleset.Rule{}, map[string]string{"a": text}, promql.Sample{Metric: labels.FromStrings("job", "api")})
		require.Less(t, len(expanded.Get("a")), 4*maxTemplateBytes)
	})
}
