package history

import (
	"encoding/json"
	"net/http"
	"testing"

	"github.com/prometheus/common/model"
	"github.com/stretchr/testify/require"
)

func newReadOfSamples(t *testing.T, fleet Fleet, backup int, samples ...FleetSample) *FleetRead {
	var rows model.Matrix
	for _, sample := range samples {
		rows = append(rows, &model.SampleStream{
			Metric: toMetric(fleet.GetLabels(sample)),
			Values: []model.SamplePair{{Timestamp: model.Time(fleet.GetTimestamp(sample)), Value: model.SampleValue(fleet.GetValue(sample))}},
		})
	}
	body, err := json.Marshal(map[string]any{"data": map[string]any{"result": rows}})
	require.NoError(t, err)
	return &FleetRead{Through: fleet.Origin + (replicaTurnSlots+2)*SlotWidth, Body: string(body), Backup: backup}
}

// The first replica stops. The second one's next sample is acknowledged at 2 s, and the one that takes over at 7 s.
func TestBackupMayLackOnlyASampleThatIsStillHeld(t *testing.T) {
	fleet := Fleet{Run: "test", Origin: origin, Senders: []Sender{Pair}, Scale: 1}
	first, second := FleetSample{Sender: Pair, Replica: 1, Slot: replicaTurnSlots}, FleetSample{Sender: Pair, Replica: 1, Slot: replicaTurnSlots + 1}
	for name, test := range map[string]struct {
		isDeduplicated bool
		backupSeconds  int64
		restored       []FleetSample
		expectedCount  int
	}{
		"held at the backup":          {true, 4, nil, 0},
		"saved at its reply":          {false, 4, nil, 1},
		"saved by the takeover":       {true, 9, []FleetSample{second}, 1},
		"backup has both":             {true, 9, []FleetSample{first, second}, 0},
		"backup lacks the second one": {true, 9, []FleetSample{first}, 1},
	} {
		t.Run(name, func(t *testing.T) {
			checker := NewChecker(t.Output())
			for _, event := range []Event{
				{Time: getTime(0), Fleet: &fleet},
				{Time: getTime(2), Delivery: &Delivery{Samples: []FleetSample{first}, Status: http.StatusNoContent, HasDeduplicated: test.isDeduplicated}},
				{Time: getTime(7), Delivery: &Delivery{Samples: []FleetSample{second}, Status: http.StatusNoContent}},
				{Time: getTime(test.backupSeconds), BackupStart: 1},
				{Time: getTime(60), FleetRead: newReadOfSamples(t, fleet, 0, first, second)},
				{Time: getTime(70), FleetRead: newReadOfSamples(t, fleet, 1, test.restored...)},
			} {
				checker.Check(event)
			}
			require.Equal(t, test.expectedCount, checker.Report.Violations[RuleBackup])
		})
	}
}
