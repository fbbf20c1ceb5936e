package recording

import (
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"

	"panedb/internal/ingest"
	"panedb/internal/rules/rulestest"
)

// These are expected failures. Each fails once its bug is fixed.

// The partition then refuses the sample, since a restore drops the markers that show whose the stored points are.
func TestImportDoesNotRecognizeRestoredPoints(t *testing.T) {
	source := startNode(rulestest.NewFixture(t, sumRule))
	source.WriteSteps(0, 100)
	target := source.restoreBackup(sumRule, startTime+100*pane)
	kept, _, err := target.OmitRecordedSamples(t.Context(), []ingest.Sample{{Labels: labels.FromStrings("__name__", "r"), Timestamp: startTime + 7000}}, ImportComparison{})
	require.NoError(t, err)
	require.Len(t, kept, 1, "the correct count is 0")
}
