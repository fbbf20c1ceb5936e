package graph_test

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"math/rand/v2"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"panedb/internal/compiler"
	"panedb/internal/query/querytest"
	"panedb/internal/summary"
	"panedb/internal/topology"
)

func TestPeriodicRequestsReadNothing(t *testing.T) {
	for name, testCase := range map[string]struct {
		step, delay, limit int64
		// gaps are those between the viewers, and add up to the period.
		gaps []time.Duration
	}{
		"range":            {step: pane, gaps: []time.Duration{15 * time.Second}},
		"leased nodes":     {step: pane, limit: 256 << 10, gaps: []time.Duration{15 * time.Second}},
		"long step":        {step: 4 * pane, gaps: []time.Duration{15 * time.Second}},
		"three viewers":    {step: pane, gaps: []time.Duration{4500 * time.Millisecond, 4500 * time.Millisecond, 6 * time.Second}},
		"instant":          {gaps: []time.Duration{15 * time.Second}},
		"instant off grid": {delay: 61_234, gaps: []time.Duration{15 * time.Second}},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				const learningPeriodCount, epochLead = 4, 20 * time.Millisecond
				f := newFleet(rand.New(rand.NewPCG(1, 9)), 400, 120)
				reference, engine := f.newEngine(0, 0), f.newEngine(cmp.Or(testCase.limit, math.MaxInt64), 0)
				defer engine.StartPrefetching()()
				advance := func(paneCount int, pause time.Duration) {
					f.publishEpoch(paneCount, 5, 40)
					engine.Advance(t.Context(), f.epoch)
					time.Sleep(pause)
					synctest.Wait()
				}
				f.publishEpoch(100, 0, 1)
				for period := range learningPeriodCount + 5 {
					for viewer, gap := range testCase.gaps {
						advance(1-min(viewer, 1), gap-epochLead)
						advance(0, epochLead)
						request := f.newRequest(joinQuery, 80, testCase.step)
						request.Time = new(f.epoch.Watermark - testCase.delay)
						f.readPointCount.Store(0)
						actual := querytest.FormatData(querytest.Run(t.Context(), engine, request))
						if period >= learningPeriodCount {
							require.Zero(t, f.readPointCount.Load(), "period %d, viewer %d", period, viewer)
						}
						require.Equal(t, querytest.FormatData(querytest.Run(t.Context(), reference, request)), actual)
					}
				}
				if testCase.limit > 0 {
					advance(0, time.Second)
					require.Zero(t, engine.GetGraphSize().NodeCount)
					require.LessOrEqual(t, engine.GetGraphSize().Bytes, testCase.limit)
				}
				advance(0, time.Minute)
				f.readPointCount.Store(0)
				advance(0, time.Minute)
				require.Zero(t, f.readPointCount.Load(), "the viewers have left")
			})
		})
	}
}

func TestAdvanceKeepsTheResultOfThePublishedEpoch(t *testing.T) {
	f := newFleet(rand.New(rand.NewPCG(1, 10)), 2000, 120)
	reference, engine := f.newEngine(0, 0), f.newEngine(math.MaxInt64, 0)
	f.publishEpoch(100, 0, 1)
	refreshPanel(t, f, engine, joinQuery, 80)
	refreshPanel(t, f, engine, joinQuery, 80)
	next := topology.Epoch{Number: f.epoch.Number + 1, Watermark: f.epoch.Watermark + pane}
	engine.Advance(t.Context(), next)
	for _, f.epoch = range []topology.Epoch{f.epoch, next} {
		f.readPointCount.Store(0)
		refreshPanel(t, f, engine, joinQuery, 80)
		require.Zero(t, f.readPointCount.Load())
		checkAnswer(t, f.newRequest(joinQuery, 80, pane), reference, engine)
	}
}

// localForwarder makes its engine the home of every query.
type localForwarder struct{}

func (localForwarder) Forward(context.Context, []summary.Read, []byte) []byte { return nil }

func TestPanelWithOneRequestMovesIfMostOthersRepeat(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const repeatingCount, period = 200, 15 * time.Second
		f := newFleet(rand.New(rand.NewPCG(1, 11)), 20, 120)
		previous, successor := f.newEngine(math.MaxInt64, 0), f.newEngine(math.MaxInt64, 0)
		defer previous.StartPrefetching()()
		defer successor.StartPrefetching()()
		waitForNextPeriod := func() {
			f.publishEpoch(1, 0, 1)
			previous.Advance(t.Context(), f.epoch)
			successor.Advance(t.Context(), f.epoch)
			time.Sleep(period)
			synctest.Wait()
		}
		moveDemands := func() (count int) {
			previous.ExportDemands(func(home compiler.Summary, demand []byte) {
				require.NoError(t, successor.ImportDemand(t.Context(), home, demand))
				count++
			})
			return count
		}
		f.publishEpoch(100, 0, 1)
		for round := range 4 {
			for panel := range repeatingCount {
				refreshPanel(t, f, previous, fmt.Sprint(joinQuery, " * ", panel+2), 80)
			}
			if round == 0 {
				require.Zero(t, moveDemands())
			}
			waitForNextPeriod()
		}
		refreshPanel(t, f, previous, joinQuery, 80)
		require.Equal(t, repeatingCount+1, moveDemands())
		waitForNextPeriod()
		f.readPointCount.Store(0)
		refreshPanel(t, f, successor, joinQuery, 80)
		require.Zero(t, f.readPointCount.Load())

		// The successor has seen no request repeat, and still prefetches the second of a new panel.
		refreshPanel(t, f, successor, joinQuery+" + 1", 80)
		waitForNextPeriod()
		f.readPointCount.Store(0)
		refreshPanel(t, f, successor, joinQuery+" + 1", 80)
		require.Zero(t, f.readPointCount.Load())
	})
}
