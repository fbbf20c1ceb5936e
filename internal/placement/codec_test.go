package placement

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"panedb/internal/compiler"
	"panedb/internal/summary"
	"panedb/internal/topology"
)

func generatePlacement(random *rand.Rand, number int) summary.Placement {
	return summary.Placement{
		Summary:   compiler.Summary{Local: fmt.Sprintf(`rate(m%d{service="s%d"}[5m])`, number%20, number), Merge: compiler.MergeSum, Grouping: []string{"zone"}},
		PaneWidth: topology.PaneWidth, RetainedPanes: 248, Owners: []topology.NodeID{topology.NodeID(1 + random.IntN(3))},
	}
}

func generateReport(random *rand.Rand) report {
	r := report{node: topology.NodeID(random.Uint32()), resources: resources{random.Int64(), random.IntN(256)}}
	for i := range random.IntN(4) {
		placement := generatePlacement(random, i)
		r.usages = append(r.usages, summary.Usage{
			Summary: placement.Summary, PaneWidth: random.Int64(), StepCount: random.Int(), MaxAge: -random.Int64(), Recurring: i == 1,
			RequestCount: random.Int(), RebuildCount: random.Int(), RebuiltSteps: random.Int(), RebuildCPU: time.Duration(random.Int64()),
			RebuildLatency: time.Duration(random.Int64()), SeriesCount: random.Int(), GroupCount: random.Int(),
		})
		r.entries = append(r.entries, newEntryReport(summary.Status{
			Placement: placement, State: summary.StateDemoted, DemotionReason: "reason", Bytes: random.Int64(), GroupCount: random.Int(),
			SeriesCount: random.Int(), ReadCount: random.Int64(), ReadCPU: 1, PaneCount: random.Int(), PaneCPU: 2, CorrectionCPU: 3, WarmUpCPU: 4,
		}))
	}
	return r
}

func TestReportRoundTrip(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	for range 200 {
		expected := generateReport(random)
		data := expected.encode()
		decoded, err := decodeReport(data)
		require.NoError(t, err)
		require.Equal(t, expected, decoded)
		_, err = decodeReport(data[:random.IntN(len(data))])
		require.Error(t, err)
	}
}

// writePlan stores placements as the coordinator does, and returns the written bytes.
func writePlan(t *testing.T, stored *storedPlan, placements []summary.Placement) int {
	key, data := stored.prepareWrite(placements)
	documents := map[string][]byte{baseDocumentKey: stored.baseData, deltaDocumentKey: stored.deltaData}
	documents[key] = data
	_, err := stored.update(documents[baseDocumentKey], documents[deltaDocumentKey])
	require.NoError(t, err)
	change := subtractPlans(stored.listPlacements(), placements)
	require.Empty(t, change.placements)
	require.Empty(t, change.removed)
	require.Len(t, stored.listPlacements(), len(placements))
	return len(data)
}

func TestEachWriteGivesTheWholePlan(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	var stored storedPlan
	// The few distinct plans make a base recur while a delta for it is still stored.
	plans := [][]summary.Placement{nil}
	for _, count := range []int{1, 30, 31, 90} {
		plans = append(plans, nil)
		for number := range count {
			plans[len(plans)-1] = append(plans[len(plans)-1], generatePlacement(rand.New(rand.NewPCG(0, uint64(number))), number))
		}
	}
	for range 500 {
		plan := plans[random.IntN(len(plans))]
		writePlan(t, &stored, plan)
		require.Zero(t, writePlan(t, &stored, plan), "an unchanged plan is not written")
	}
}

func TestSmallChangesWriteLittle(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	var plan []summary.Placement
	for number := range 2000 {
		plan = append(plan, generatePlacement(random, number))
	}
	var stored storedPlan
	wholeBytes, writtenBytes := writePlan(t, &stored, plan), 0
	const writeCount = 100
	for write := range writeCount {
		plan = slices.Clone(plan)
		for i := range 4 {
			plan[random.IntN(len(plan))] = generatePlacement(random, 2000+4*write+i)
		}
		writtenBytes += writePlan(t, &stored, plan)
	}
	t.Logf("whole plan %d bytes, mean write %d bytes", wholeBytes, writtenBytes/writeCount)
	require.Less(t, writtenBytes/writeCount, wholeBytes/5)
}

func TestDamagedDocumentIsRefused(t *testing.T) {
	data := document{placements: []summary.Placement{generatePlacement(rand.New(rand.NewPCG(1, 1)), 1)}}.encode()
	for i := range data {
		damaged := slices.Clone(data)
		damaged[i] ^= 0x10
		_, err := decodeDocument(damaged)
		require.Error(t, err, "byte %d", i)
	}
}

func FuzzDecode(f *testing.F) {
	random := rand.New(rand.NewPCG(2, 1))
	f.Add(generateReport(random).encode())
	f.Add(document{placements: []summary.Placement{generatePlacement(random, 1)}}.encode())
	f.Fuzz(func(t *testing.T, data []byte) {
		if decoded, err := decodeReport(data); err == nil {
			again, err := decodeReport(decoded.encode())
			require.NoError(t, err)
			require.Equal(t, decoded, again)
		}
		if decoded, err := decodeSizes(sealDocument(data)); err == nil && len(decoded) <= maxStoredSizes {
			again, err := decodeSizes(encodeSizes(decoded))
			require.NoError(t, err)
			require.Equal(t, decoded, again)
		}
		if decoded, err := decodeDocument(data); err == nil {
			again, err := decodeDocument(decoded.encode())
			require.NoError(t, err)
			require.Equal(t, decoded.placements, again.placements)
		}
	})
}
