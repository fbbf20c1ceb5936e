package checker

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"panedb/internal/loadgen/fleet"
	"panedb/internal/loadgen/querymix"
)

func newKubernetesFleet(t *testing.T, churn float64) *fleet.Fleet {
	f, err := fleet.New(fleet.Config{Seed: 3, Hosts: 36, IsKubernetes: true, PodChurn: churn})
	require.NoError(t, err)
	return f
}

// A check of a few groups must agree with the evaluation over the whole fleet, and every panel and
// recording rule must have rows.
func TestKubernetesQueriesAreCheckedByGroup(t *testing.T) {
	f := newKubernetesFleet(t, 0.3)
	mix := newTestMix(f)
	panels := mix.ListPanels()
	for _, rule := range mix.RecordingRules {
		panels = append(panels, querymix.Panel{Text: rule.Record})
	}
	c := newTestChecker(t, f, 3000)
	for _, panel := range panels {
		if strings.Contains(panel.Text, "ratio_rate6h") || strings.HasSuffix(panel.Text, "d") {
			_, err := c.planQuery(panel.Text) // Days of samples would only slow the test.
			require.NoError(t, err)
			continue
		}
		if strings.HasPrefix(panel.Text, "topk(") {
			panel.Text = "(" + panel.Text[strings.Index(panel.Text, ",")+1:]
		}
		answer := computeAnswer(t, f, panel.Text, includeAll)
		require.True(t, len(answer.Rows) > 0 || panel.Class == querymix.Alert, panel.Text)
		result, err := c.Check(t.Context(), answer)
		if err != nil {
			require.ErrorIs(t, err, ErrTooLarge, panel.Text)
			result = checkAnswer(t, f, answer)
		}
		require.Empty(t, result.Mismatch, panel.Text)
		require.Positive(t, result.StrictPoints+result.StrictEmptyPoints, panel.Text)
	}
}

func TestRecordedNamesEqualTheirDefinitions(t *testing.T) {
	f := newKubernetesFleet(t, 10)
	for recorded, raw := range map[string]string{
		`count by (pod) (namespace_workload_pod:kube_pod_owner:info{cluster="prod-00",workload_type="deployment"})`: `count by (pod) (kube_pod_info{cluster="prod-00"})`,
		`sum_over_time(cluster:node_memory_available_bytes:sum[2m] offset 10s)`:                                     `sum_over_time(sum by (cluster) (node_memory_MemAvailable_bytes)[2m:15s] offset 10s)`,
		`sum(cluster:node_memory_available_bytes:sum offset 10s)`:                                                   `sum(node_memory_MemAvailable_bytes offset 15s)`,
	} {
		answer := computeAnswer(t, f, raw, includeAll)
		answer.Text = recorded
		result := checkAnswer(t, f, answer)
		require.Empty(t, result.Mismatch, recorded)
		require.Positive(t, result.StrictPoints)

		answer.Rows[0].Floats[0].F *= 1.000001
		require.NotEmpty(t, checkAnswer(t, f, answer).Mismatch, recorded)
	}
}

func TestStepsBeforeTheRulesWereLoadedAreNotChecked(t *testing.T) {
	f := newKubernetesFleet(t, 0.3)
	answer := computeAnswer(t, f, `sum(cluster:node_memory_available_bytes:sum)`, includeAll)
	answer.Rows[0].Floats = answer.Rows[0].Floats[3:]
	answer.RecordedFrom = testEnd - 30_000
	require.Equal(t, Result{StrictPoints: 2, ReadsRecorded: true}, checkAnswer(t, f, answer))
	answer.RecordedFrom = testEnd - 45_000
	require.NotEmpty(t, checkAnswer(t, f, answer).Mismatch)
	for _, answer.RecordedFrom = range []int64{0, testEnd} {
		_, err := newTestChecker(t, f, 1000).Check(t.Context(), answer)
		require.ErrorIs(t, err, ErrNotRecorded)
	}
}

func TestGroupedTopKThatDropsRowsIsUnsupported(t *testing.T) {
	answer := Answer{Text: `topk by (namespace) (1, kube_pod_info)`, Start: testEnd, End: testEnd, Step: 1, GetVisibility: includeAll}
	_, err := New(newKubernetesFleet(t, 0.3), 1000, 0).Check(t.Context(), answer)
	require.ErrorIs(t, err, ErrUnsupported)
}
