package alerting

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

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
