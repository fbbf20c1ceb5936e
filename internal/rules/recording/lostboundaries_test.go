package recording

import (
	"encoding/json"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"panedb/internal/rules/rulestest"
	"panedb/internal/topology"
)

// In turn, each partition loses what was stored after the inputs. It has points, markers or both.
func TestPointsThatAForcedRecoveryLosesAreStoredAgain(t *testing.T) {
	const hostCount, stepCount = 8, 40
	for index := range rulestest.NewFixture(t, sumRule).Stores {
		for _, isRestarted := range []bool{false, true} {
			t.Run(fmt.Sprintf("partition %d, restarted: %t", index, isRestarted), func(t *testing.T) {
				f := rulestest.NewFixture(t, `groups: [{name: a, interval: 15s, rules: [{record: r, expr: load + 1}]}]`)
				node, step := startNode(f), int64(0)
				advance := func(count int64) {
					for end := step + count; step < end; step++ {
						for host := 0; host < hostCount && step < stepCount; host++ {
							f.Write("load", fmt.Sprint(host), startTime+step*pane, 1)
						}
						node.Advance(startTime + step*pane)
					}
				}
				countPoints := func() []float64 { return node.QueryAt("sum(count_over_time(r[10m]))", startTime+(stepCount-1)*pane) }
				advance(stepCount)
				recoverPartition, after := f.CheckpointPartition(index), f.Epoch().Number
				advance(80)
				require.Equal(t, []float64{hostCount * stepCount}, countPoints())

				document, err := json.Marshal(topology.LostEpochs{{After: after, Through: f.Epoch().Number}})
				require.NoError(t, err)
				recoverPartition()
				require.NoError(t, f.PutDocument(t.Context(), topology.LostEpochsDocument, document))
				if isRestarted {
					node = startNode(f)
				}
				for range 3 {
					require.Equal(t, []float64{hostCount * stepCount}, countPoints())
					advance(30)
				}
				markers, err := node.readMarkers(t.Context(), f.GetPublished())
				require.NoError(t, err)
				require.Greater(t, markers.getStoredTime("r", f.Epoch().Number), startTime+stepCount*pane)
				require.Equal(t, []float64{hostCount * stepCount}, countPoints())
			})
		}
	}
}
