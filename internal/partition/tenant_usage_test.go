package partition

import (
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"

	"panedb/internal/tenant"
)

func TestEveryGroupOfAnonymousCountsTowardIt(t *testing.T) {
	const groupCount = 100_000
	var counts SeriesCounts
	for value := range groupCount {
		counts.Add(GetSeriesGroup(strconv.Itoa(value)), 1)
	}
	require.Equal(t, groupCount, counts.GetCount(GetTenantGroup(tenant.Anonymous)))
}
