package faults

import (
	"maps"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"panedb/test/faults/injector"
	"panedb/test/harness"
)

// This is the short variant of `faultcheck run --combined`, on three nodes without zones.
func TestTenantsBackupsAndCombinedWritesUnderFaults(t *testing.T) {
	t.Parallel()
	run := scenario{placement: "maintain-all", faults: []string{"kill", "partition", "restart-all"}}
	config := newConfig(t, run, harness.Executable)
	config.IsCombined, config.RestoreCount, config.ShardCount = true, 2, 2
	report, err := injector.Run(t.Context(), config)
	t.Logf("%+v", report)
	require.NoError(t, err)
	require.Positive(t, report.StoredTileReads)
	require.Len(t, report.Tenants, 2)
	for _, tenantReport := range append(slices.Collect(maps.Values(report.Tenants)), report) {
		requireCleanReport(t, run, tenantReport)
		require.Positive(t, tenantReport.CountedReplies)
		require.Positive(t, tenantReport.RestoredSamples)
		require.Positive(t, tenantReport.Listings)
	}
}
