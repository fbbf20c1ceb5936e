package operator_test

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"panedb/internal/cell"
	"panedb/internal/compiler"
	"panedb/internal/operator"
	"panedb/internal/tenant"
	"panedb/internal/work"
)

func (f *fixture) newSumRequest(local string, stepCount int) operator.Request {
	return operator.Request{Summary: compiler.Summary{Local: local, Merge: cell.Sum, Grouping: []string{"zone"}}, Steps: f.listLastPanes(stepCount)}
}

func TestWorkIsCountedEstimatedAndDivided(t *testing.T) {
	const hostCount, paneCount = 60, 480
	f := newFixture(t, 1, operator.Config{})
	for index := range int64(paneCount) {
		f.appendHosts(start+index*pane, 0, hostCount)
	}
	cheap, expensive := f.newSumRequest("rate(m[1m])", 40), f.newSumRequest("predict_linear(m[30d], 60)", 40)
	first, alone := f.evaluate(expensive), f.evaluate(expensive)
	require.Less(t, alone.Work[work.IndexSearches], first.Work[work.IndexSearches], "the selection is kept")
	require.Equal(t, alone.Work, f.evaluate(expensive).Work, "counts do not depend on timing")
	require.EqualValues(t, hostCount, alone.Work[work.SeriesScanned])
	require.EqualValues(t, 2*40, alone.Work[work.CellsMerged])
	require.GreaterOrEqual(t, alone.Work[work.SamplesDecoded], int64(hostCount*paneCount))

	for _, request := range []operator.Request{cheap, expensive} {
		estimate, err := f.evaluator.EstimateWork(request, hostCount, start)
		require.NoError(t, err)
		require.InEpsilon(t, f.evaluate(request).Work.GetCost().Seconds(), estimate.GetCost().Seconds(), 0.75)
	}

	shared := f.evaluateAt([]operator.Request{cheap, expensive}, f.Epoch())
	require.Less(t, 20*shared[0].Work.GetCost(), shared[1].Work.GetCost(), "the long window pays for the common scan")
}

func TestBusyQueueRefusesQueriesButNotReservedCalls(t *testing.T) {
	queue := work.NewQueue(1)
	f := newFixture(t, 1, operator.Config{Queue: queue})
	f.appendHosts(start, 0, 10)
	ticket, err := queue.Admit(t.Context(), time.Hour)
	require.NoError(t, err)
	defer ticket.Release()
	reader, err := f.Stores[0].OpenReader(f.Epoch(), tenant.Anonymous)
	require.NoError(t, err)
	defer reader.Close()
	evaluate := func(ctx context.Context) error {
		return f.evaluator.EvaluateRequests(ctx, []operator.Partition{{Reader: reader}}, []operator.Request{f.newSumRequest("m", 1)})[0].Err
	}
	require.ErrorIs(t, evaluate(t.Context()), work.ErrOverloaded)
	require.NoError(t, evaluate(work.WithOrigin(t.Context(), work.Origin{IsReserved: true})))
	require.NoError(t, evaluate(work.WithOrigin(t.Context(), work.Origin{Shape: 1})), "a cheap query of another shape goes first")
}

func TestCorrectionOfMostSeriesReportsStaleSteps(t *testing.T) {
	const hostCount = 16_000
	f := newFixture(t, 1, operator.Config{})
	f.appendHosts(start, 0, hostCount)
	f.Publish(start + 8*pane)
	request := f.newSumRequest("m", 0)
	request.CorrectionSteps, request.MayReportStale = f.listLastPanes(9), true
	correct := func(timestamp int64, lateHostCount int) operator.Result {
		previous := f.Epoch()
		for host := range lateHostCount {
			f.Append(newLabels("m", "instance", fmt.Sprint(host), "zone", fmt.Sprint(host%2)), timestamp, 2)
		}
		f.Publish(previous.Watermark)
		return f.evaluateAt([]operator.Request{request}, f.Epoch(), previous)[0]
	}
	// A read before the first sample selects no series, which says nothing of the present.
	beforeData := f.newSumRequest("m", 9)
	beforeData.Steps.Start -= 8 * minute
	require.Zero(t, f.evaluate(beforeData).SeriesCount)
	few := correct(start+pane, hostCount/5)
	require.Zero(t, few.StaleSteps.Count)
	require.NotZero(t, few.Corrections)
	most := correct(start+3*pane, hostCount)
	require.Equal(t, f.listLastPanes(6), most.StaleSteps)
	require.Zero(t, most.Corrections)
}
