package recording

import (
	"testing"

	"github.com/stretchr/testify/require"

	"panedb/internal/rules/ruleeval"
	"panedb/internal/topology"
)

// A write renames a client's series only if topology.StateMetrics has its name.
func TestWritesKnowEveryStateMetric(t *testing.T) {
	require.Subset(t, topology.StateMetrics, stateMetrics)
	require.Contains(t, topology.StateMetrics, ruleeval.CorrectedMetric)
}
