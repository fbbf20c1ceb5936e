package alerting

import (
	"fmt"
	"net/http"
	"net/url"
	"slices"
	"testing"

	"github.com/prometheus/prometheus/promql"
	"github.com/stretchr/testify/require"

	"panedb/internal/longtest"
	"panedb/internal/rules/ledger"
	"panedb/internal/rules/ruleset"
	"panedb/internal/rules/rulestest"
	"panedb/internal/tenant"
)

func TestTemplateWithoutOutputIsBounded(t *testing.T) {
	longtest.Skip(t)
	templates := expander{ctx: t.Context(), externalURL: externalURL{parsed: &url.URL{}}, maxOutputBytes: maxTemplateBytes}
	expand := func(text string) string {
		return templates.expand(&ruleset.Rule{}, map[string]string{"a": text}, promql.Sample{}).Get("a")
	}
	for text, expected := range map[string]string{
		`{{if 1}}{{range 2000}}{{range 1000000000000}}{{end}}{{end}}{{end}}`:                                                          "iterations",
		`{{define "t"}}{{if lt (len .) 60}}{{template "t" print . "x"}}{{template "t" print . "x"}}{{end}}{{end}}{{template "t" ""}}`: "over ",
		`{{$a := "x"}}{{range 60}}{{$a = print $a $a}}{{end}}`:                                                                        "bytes of strings",
		`{{$a := "x"}}{{range 60}}{{$a = args $a $a}}{{end}}{{$a}}`:                                                                   "bytes of strings",
		`{{$a := "%"}}{{range 900000}}{{$a = graphLink $a}}{{end}}`:                                                                   "bytes of strings",
		`{{$a := printf "%999999d" 1}}{{$a = reReplaceAll "" $a $a}}`:                                                                 "bytes of strings",
		`{{$a := printf "%99999d" 1 | reReplaceAll " " "%999999[1]d"}}{{$a = printf $a 1}}`:                                           "bytes of strings",
	} {
		require.Regexp(t, "^<error expanding template.*"+expected, expand(text), text)
	}
	require.Equal(t, "0.0,1.0,b", expand(`{{range $i := 2}}{{printf "%d.%01d" $i 0}},{{else}}none{{end}}{{reReplaceAll "a(.)" "$1" "ab"}}`))
}

func TestTenantsShareTheAlertBudget(t *testing.T) {
	var tenants ledger.Ledger
	newReserver := func(name string) func(count int) error {
		state := newAlertRule(&ruleset.Rule{})
		account := tenants.GetAccount(tenant.MustParse(name))
		account.Open()
		admitted := newAdmission(account, 100, map[string]*alertRule{"": state})
		return func(count int) error { return admitted.reserveAlerts(state, count, 1) }
	}
	reserveLarge, reserveSmall := newReserver("large"), newReserver("small")
	require.NoError(t, reserveLarge(90))
	require.NoError(t, reserveSmall(50), "an even share")
	require.ErrorIs(t, reserveSmall(51), errAlertLimit)
	require.ErrorIs(t, reserveLarge(91), errAlertLimit)
	require.NoError(t, reserveLarge(90))
	tenants.GetAccount(tenant.MustParse("large")).Close()
	require.NoError(t, reserveSmall(100))
}

func TestTenantsShareTheLimitOfUndeliveredChanges(t *testing.T) {
	const stepCount, nodeLimit = 10, 20
	for _, status := range []int{http.StatusServiceUnavailable, http.StatusOK} {
		f := rulestest.NewFixture(t, rulestest.FormatAlertRules("load > 0", "errors == 1"))
		f.MemoryLimit = nodeLimit / 2 * memoryPerAlert
		f.SetStatus(status)
		node := startNode(f)
		var others []ledger.Account
		for index := range 3 {
			others = append(others, node.ledger.GetAccount(tenant.MustParse(fmt.Sprint("team", index))))
			others[index].Open()
		}
		require.Equal(t, nodeLimit, others[0].ReportSize(ledger.UndeliveredChanges, nodeLimit, nodeLimit))
		node.WriteHosts("load", 4, startTime, 0)
		for step := int64(1); step <= stepCount; step++ {
			node.WriteHosts("load", 4, startTime+step*pane, float64(step%2))
			node.Write("errors", "a", startTime+step*pane, float64(step))
			node.Advance(startTime + step*pane)
			if node.dispatchAlerts(node.GetClock()); status == http.StatusOK {
				node.waitForEmptyQueues()
				require.Equal(t, "ok", node.getEvaluation("R0").Health, "the backlog of another tenant must hold no rule")
			}
		}
		if status != http.StatusOK {
			require.Contains(t, node.getEvaluation("R0").LastError, "Alertmanager has not accepted 8 starts and ends")
			require.Equal(t, nodeLimit-10, others[0].ReportSize(ledger.UndeliveredChanges, 0, nodeLimit))
			f.SetStatus(http.StatusOK)
		}
		var sent []string
		for range stepCount {
			sent = append(sent, node.dispatchChanges()...)
			node.Advance(startTime + stepCount*pane)
		}
		slices.Sort(sent)
		require.Len(t, slices.Compact(sent), 4*stepCount+2)
	}
}
