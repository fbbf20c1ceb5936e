package alerting

import (
	"fmt"
	"net/http"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"panedb/internal/rules/rulestest"
	"panedb/internal/tenant"
)

func TestTenantGrowsBesideALargerOne(t *testing.T) {
	const budget = 8000
	var totals tenantTotals
	for index := range 20 {
		totals.setTotal(tenant.MustParse(fmt.Sprint(index)), 0)
	}
	broken, web := tenant.MustParse("0"), tenant.MustParse("1")
	totals.setTotal(broken, budget-1)
	require.Equal(t, []bool{true, true, false}, []bool{totals.allowsTotal(web, 500, budget), totals.allowsTotal(web, budget/2, budget), totals.allowsTotal(web, budget/2+1, budget)})
	totals.setTotal(web, 500)
	require.False(t, totals.allowsTotal(broken, budget, budget))
}

func TestTenantsShareTheLimitOfUndeliveredChanges(t *testing.T) {
	const stepCount = 10
	f := rulestest.NewFixture(t, rulestest.FormatAlertRules("load > 0", "errors == 1"))
	f.MemoryLimit = 100 * memoryPerAlert
	f.SetStatus(http.StatusServiceUnavailable)
	node := startNode(f)
	for index := range 9 {
		node.ledger.changes.setTotal(tenant.MustParse(fmt.Sprint(index)), 50)
	}
	runFlappingRule(node, stepCount, func() {})
	require.Contains(t, node.getEvaluation("R0").LastError, "Alertmanager has not accepted 24 starts and ends", "a tenth of the limit is 20")
	require.Equal(t, startTime+(stepCount-1)*pane, node.findRule("R1").evaluatedAt, "the rule with few changes does not wait")
	f.SetStatus(http.StatusOK)
	var sent []string
	for range stepCount {
		sent = append(sent, node.dispatchChanges()...)
		node.Advance(startTime + (stepCount-1)*pane)
	}
	slices.Sort(sent)
	require.Len(t, slices.Compact(sent), 8*stepCount+2, "a working Alertmanager gets every change while the other tenants hold the limit")
}
