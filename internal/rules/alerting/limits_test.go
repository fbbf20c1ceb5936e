package alerting

import (
	"net/url"
	"testing"

	"github.com/prometheus/prometheus/promql"
	"github.com/stretchr/testify/require"

	"panedb/internal/rules/ruleset"
	"panedb/internal/tenant"
)

func TestTemplateWithoutOutputIsBounded(t *testing.T) {
	templates := expander{ctx: t.Context(), externalURL: externalURL{parsed: &url.URL{}}, maxOutputBytes: maxTemplateBytes}
	expand := func(text string) string {
		return templates.expand(&ruleset.Rule{}, map[string]string{"a": text}, promql.Sample{}).Get("a")
	}
	for text, expected := range map[string]string{
		`{{if 1}}{{range 2000}}{{range 1000000000000}}{{end}}{{end}}{{end}}`:                                                          "operations",
		`{{define "t"}}{{if lt (len .) 60}}{{template "t" print . "x"}}{{template "t" print . "x"}}{{end}}{{end}}{{template "t" ""}}`: "over ",
		`{{$a := "x"}}{{range 60}}{{$a = print $a $a}}{{end}}`:                                                                        "operations",
		`{{$a := "x"}}{{range 60}}{{$a = args $a $a}}{{end}}{{$a}}`:                                                                   "operations",
		`{{$a := "%"}}{{range 900000}}{{$a = graphLink $a}}{{end}}`:                                                                   "operations",
		`{{$a := printf "%999999d" 1}}{{$a = reReplaceAll "" $a $a}}`:                                                                 "operations",
		`{{$a := printf "%99999d" 1 | reReplaceAll " " "%999999[1]d"}}{{$a = printf $a 1}}`:                                           "operations",
	} {
		require.Regexp(t, "^<error expanding template.*"+expected, expand(text), text)
	}
	require.Equal(t, "0.0,1.0,b", expand(`{{range $i := 2}}{{printf "%d.%01d" $i 0}},{{else}}none{{end}}{{reReplaceAll "a(.)" "$1" "ab"}}`))
}

func TestTenantsShareTheAlertBudget(t *testing.T) {
	var ledger Ledger
	newReserver := func(name string) func(count int) error {
		state := newAlertRule(&ruleset.Rule{})
		admitted := newAdmission(100, map[string]*alertRule{"": state})
		admitted.joinLedger(&ledger, tenant.MustParse(name))
		return func(count int) error { return admitted.reserveAlerts(state, count, 1) }
	}
	reserveLarge, reserveSmall := newReserver("large"), newReserver("small")
	require.NoError(t, reserveLarge(90))
	require.NoError(t, reserveSmall(50), "an even share")
	require.ErrorIs(t, reserveSmall(51), errAlertLimit)
	require.ErrorIs(t, reserveLarge(91), errAlertLimit)
	require.NoError(t, reserveLarge(90))
	ledger.removeTenant(tenant.MustParse("large"))
	require.NoError(t, reserveSmall(100))
}
