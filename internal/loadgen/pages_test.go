package loadgen

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/common/model"
	"github.com/stretchr/testify/require"

	"panedb/internal/loadgen/querymix"
	"panedb/internal/loadgen/report"
)

func TestPagesCountOnceInTheSpanOfTheirStep(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRecorder(nil)
		warmup, pages, start := r.beginSpan(PhaseWarmup), newPageReceiver(r), time.Now()
		getStep := func(index int) time.Time { return start.Add(time.Duration(index) * paneWidth * time.Millisecond) }
		publishStep := func(index int) {
			time.Sleep(time.Until(getStep(index).Add(4 * time.Second)))
			pages.observeWatermark(getStep(index-1).UnixMilli(), time.Now())
			time.Sleep(time.Second)
			pages.observeWatermark(getStep(index).UnixMilli(), time.Now())
		}
		probeLabels := model.LabelSet{model.AlertNameLabel: querymix.PageProbeAlert}
		publishStep(1)
		measured := r.beginSpan(PhaseMeasured)
		pages.receiveAlert(model.Alert{Labels: probeLabels, StartsAt: getStep(-20)})
		pages.receiveAlert(model.Alert{Labels: probeLabels, StartsAt: getStep(1)})
		require.EqualValues(t, 1, warmup.Latencies[report.StepToPage].Count)
		require.Empty(t, measured.Latencies)

		publishStep(2)
		for range 2 {
			pages.receiveAlert(model.Alert{Labels: probeLabels, StartsAt: getStep(9), Annotations: model.LabelSet{trueStartAnnotation: model.LabelValue(getStep(2).Format(time.RFC3339))}})
		}
		require.EqualValues(t, 1, measured.Latencies[report.StepToPage].Count)
		require.Equal(t, 5000.0, measured.Latencies[report.StepToPage].Max)
		require.Equal(t, 1000.0, measured.Latencies[report.PublicationToPage].Max)

		publishStep(3)
		publishStep(4)
		pages.closeStepsBefore(pages.watermark)
		require.EqualValues(t, 1, measured.Counters[report.MissingPages])
		require.Equal(t, 20_000.0, measured.Latencies[report.StepToPage].Max)
	})
}
