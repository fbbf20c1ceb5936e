package timeline

import (
	"context"
	"errors"
	"log/slog"
	"math/rand/v2"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/promql/parser"
	promrules "github.com/prometheus/prometheus/rules"
	"github.com/stretchr/testify/require"

	"panedb/internal/serieskey"
)

const (
	interval                          = 15_000
	stepCount, windowSteps            = 60, 12
	alertCount, sourcesPerAlert       = 3, 2
	startTime                   int64 = 1_500_000
)

var errStep = errors.New("the expression fails")

func getStepTime(index int) int64 { return startTime + int64(index+1)*interval }

// history is the final rows of a rule, and the steps at which the evaluator learns them.
type history struct {
	steps    []Step
	isFailed []bool
	// Before the step with the index knownAt, a row has the opposite of hasRow.
	hasRow  [stepCount][alertCount * sourcesPerAlert]bool
	knownAt [stepCount][alertCount * sourcesPerAlert]int
	// isAwaited reports that the unknown rows of an alert hold it at a step, in a run without hasWaits.
	isAwaited [stepCount][alertCount]bool
}

func drawHistory(random *rand.Rand) *history {
	h, step := &history{}, Step{}
	for index := range stepCount {
		if index == 0 || random.IntN(20) == 0 { // A reload.
			step = Step{For: random.Int64N(4) * interval, KeepFiringFor: random.Int64N(3) * interval}
		}
		step.Time = getStepTime(index)
		h.steps, h.isFailed = append(h.steps, step), append(h.isFailed, random.IntN(15) == 0)
		for alert := range alertCount {
			source := alert*sourcesPerAlert + index/7%sourcesPerAlert
			h.hasRow[index][source] = random.IntN(3) > 0
			if random.IntN(5) == 0 {
				h.knownAt[index][source] = min(stepCount-1, index+random.IntN(windowSteps))
			} else if h.hasRow[index][source] && random.IntN(40) == 0 {
				h.hasRow[index][source^1] = true
			}
		}
	}
	return h
}

// outputs is what a rule has sent and written, by alert.
type outputs struct {
	notifications [alertCount][]FiringTimes
	states        [alertCount][stepCount]State
	final         [alertCount]Status
}

func toMilliseconds(value time.Time) int64 { return max(0, value.UnixMilli()) }

func (h *history) runPrometheus(t *testing.T) (expected outputs) {
	var previous *promrules.Group
	managerOptions := &promrules.ManagerOptions{Metrics: promrules.NewGroupMetrics(nil)}
	for index, step := range h.steps {
		rule := promrules.NewAlertingRule("A", &parser.NumberLiteral{}, time.Duration(step.For)*time.Millisecond, time.Duration(step.KeepFiringFor)*time.Millisecond,
			labels.EmptyLabels(), labels.EmptyLabels(), labels.EmptyLabels(), "", true, slog.New(slog.DiscardHandler))
		group := promrules.NewGroup(promrules.GroupOptions{Rules: []promrules.Rule{rule}, Opts: managerOptions})
		if previous != nil {
			group.CopyState(previous)
		}
		previous = group
		listRows := func(context.Context, string, time.Time) (rows promql.Vector, err error) {
			for source, hasRow := range h.hasRow[index] {
				if hasRow {
					rows = append(rows, promql.Sample{Metric: labels.FromStrings("__name__", "x"+strconv.Itoa(source), "alert", strconv.Itoa(source/sourcesPerAlert))})
				}
			}
			return rows, h.getError(index)
		}
		_, _ = rule.Eval(t.Context(), 0, time.UnixMilli(step.Time), listRows, nil, 0) // A failed step keeps the alerts.
		var statuses [alertCount]Status
		for _, active := range rule.ActiveAlerts() {
			alert, _ := strconv.Atoi(active.Labels.Get("alert"))
			state := map[promrules.AlertState]State{promrules.StatePending: Pending, promrules.StateFiring: Firing}[active.State]
			statuses[alert] = Status{state, toMilliseconds(active.ActiveAt), toMilliseconds(active.FiredAt), toMilliseconds(active.KeepFiringSince)}
		}
		for alert, next := range statuses {
			if last := expected.final[alert]; last.State == Firing && next.State != Firing {
				expected.notifications[alert] = append(expected.notifications[alert], FiringTimes{last.ActiveAt, last.FiredAt, step.Time})
			} else if last.State != Firing && next.State == Firing {
				expected.notifications[alert] = append(expected.notifications[alert], FiringTimes{next.ActiveAt, next.FiredAt, NotEnded})
			}
			expected.states[alert][index] = next.State
		}
		expected.final = statuses
	}
	return expected
}

func (h *history) getError(index int) error {
	if h.isFailed[index] {
		return errStep
	}
	return nil
}

// readSteps replaces the rows of the steps from first on by those that are known at the step now.
func (h *history) readSteps(timeline *Timeline[int], first, now int, isSelected func(source int) bool) {
	for index := first; index <= now; index++ {
		if isSelected == nil {
			timeline.ResetSteps(getStepTime(index), getStepTime(index), h.getError(index))
		} else {
			timeline.RemoveRows(getStepTime(index), getStepTime(index), isSelected)
		}
		for source, hasRow := range h.hasRow[index] {
			if hasRow == (h.knownAt[index][source] <= now) && !h.isFailed[index] && (isSelected == nil || isSelected(source)) {
				row := Row[int]{serieskey.Hash{Lo: uint64(source / sourcesPerAlert)}, serieskey.Hash{Lo: uint64(source)}, source}
				timeline.AddRow(getStepTime(index), row, Sample{Value: float64(index / 2)})
			}
		}
	}
}

// failOver returns a Timeline that has only the saved state of previous.
func (h *history) failOver(previous *Timeline[int], now int) *Timeline[int] {
	restored := New[int](previous.GetSettledTime())
	for index, step := range h.steps[:now] {
		restored.AddStep(step)
		restored.ResetSteps(step.Time, step.Time, h.getError(index))
	}
	for _, alert := range previous.ListAlerts() {
		restored.RestoreAlert(Alert[int]{Observation: alert.Observation, Phases: slices.Clone(alert.Phases), ConfirmedThrough: alert.ConfirmedThrough, Runs: slices.Clone(alert.Runs), Notified: alert.Notified})
	}
	return restored
}

func (h *history) runTimeline(t *testing.T, random *rand.Rand, hasWaits bool) (actual outputs) {
	timeline := New[int](startTime)
	for now, step := range h.steps {
		first := max(0, now-windowSteps)
		if random.IntN(10) == 0 {
			timeline = h.failOver(timeline, now)
		}
		if random.IntN(10) == 0 {
			h.readSteps(timeline, first, now-1, nil)
		}
		timeline.AddStep(step)
		h.readSteps(timeline, now, now, nil)
		h.readSteps(timeline, first, now, func(source int) bool {
			return slices.ContainsFunc(h.knownAt[first:now], func(times [alertCount * sourcesPerAlert]int) bool { return times[source] == now })
		})
		effects := timeline.Confirm(getStepTime(first-1), func(source int) (waits []Wait) {
			for index := first; (hasWaits || h.isAwaited[now][source/sourcesPerAlert]) && index <= now; index++ {
				if max(h.knownAt[index][source], h.knownAt[index][source^1]) > now {
					waits = append(waits, Wait{From: getStepTime(index), Through: getStepTime(index), Kind: WaitAlways})
				}
			}
			return waits
		}, Verification[int]{})
		previous := actual
		for _, change := range effects.Changes {
			sent := FiringTimes{change.ActiveAt, change.FiredAt, change.ResolvedAt}
			if sent.End == 0 {
				sent.End = NotEnded
			}
			if hasWaits {
				require.EqualValues(t, ((change.SeenAt-startTime)/interval-1)/2, change.Value, "the value at SeenAt")
			}
			actual.notifications[change.Key.Lo] = append(actual.notifications[change.Key.Lo], sent)
		}
		for _, point := range effects.Points {
			written := &actual.states[point.Key.Lo][(point.Time-startTime)/interval-1]
			if *written != Inactive && *written != point.State {
				require.Contains(t, effects.ContradictedTimes, point.Time)
			}
			*written = point.State
		}
		for alert := range alertCount {
			requireStartsOfNewFirings(t, previous.states[alert][:], actual.states[alert][:], actual.notifications[alert][len(previous.notifications[alert]):])
		}
	}
	for _, alert := range timeline.ListAlerts() {
		actual.final[alert.Key.Lo] = alert.GetStatus()
	}
	return actual
}

// requireStartsOfNewFirings requires that sent starts each firing of next at none of whose steps previous was firing.
func requireStartsOfNewFirings(t *testing.T, previous, next []State, sent []FiringTimes) {
	for first := 0; first < len(next); first++ {
		end := first
		for end < len(next) && next[end] == Firing {
			end++
		}
		if end > first && !slices.Contains(previous[first:end], Firing) {
			isStart := func(other FiringTimes) bool { return other.Start == getStepTime(first) && other.End == NotEnded }
			require.True(t, slices.ContainsFunc(sent, isStart), "no start at %d among %v", getStepTime(first), sent)
		}
		first = max(first, end)
	}
}

func TestAwaitedRowsGiveTheNotificationsOfPrometheus(t *testing.T) {
	for seed := range uint64(300) {
		random := rand.New(rand.NewPCG(seed, 0))
		h := drawHistory(random)
		expected := h.runPrometheus(t)
		require.NotEmpty(t, slices.Concat(expected.notifications[:]...))
		require.Equal(t, expected, h.runTimeline(t, random, true), "seed %d", seed)
	}
}

func TestUnexpectedRowsGiveTheStateOfPrometheusAndNotifyEveryFiring(t *testing.T) {
	for seed := range uint64(300) {
		random := rand.New(rand.NewPCG(seed, 1))
		h := drawHistory(random)
		expected, actual := h.runPrometheus(t), h.runTimeline(t, random, false)
		require.Equal(t, expected.final, actual.final, "seed %d", seed)
		require.Equal(t, expected.states, actual.states, "seed %d", seed)
		for alert, sent := range actual.notifications {
			require.GreaterOrEqual(t, len(sent), len(expected.notifications[alert]), "seed %d", seed)
			isFiring := len(sent) > 0 && sent[len(sent)-1].End == NotEnded
			require.Equal(t, expected.final[alert].State == Firing, isFiring, "seed %d: the last of %v", seed, sent)
		}
	}
}

// A wait that has timed out begins again when one of its rows arrives, so it can cover confirmed steps.
func TestResumedWaitsGiveTheStateOfPrometheusAndNotifyEveryFiring(t *testing.T) {
	for seed := range uint64(300) {
		random := rand.New(rand.NewPCG(seed, 2))
		h := drawHistory(random)
		for index := range stepCount {
			for alert := range alertCount {
				h.isAwaited[index][alert] = random.IntN(4) == 0
			}
		}
		expected, actual := h.runPrometheus(t), h.runTimeline(t, random, false)
		require.Equal(t, expected.final, actual.final, "seed %d", seed)
		require.Equal(t, expected.states, actual.states, "seed %d", seed)
		for alert, sent := range actual.notifications {
			isFiring := len(sent) > 0 && sent[len(sent)-1].End == NotEnded
			require.Equal(t, expected.final[alert].State == Firing, isFiring, "seed %d: the last of %v", seed, sent)
		}
	}
}

func TestCorrections(t *testing.T) {
	list := func(times ...int64) (firings []FiringTimes) {
		for pair := range slices.Chunk(times, 2) {
			firings = append(firings, FiringTimes{Start: pair[0], End: pair[1]})
		}
		return firings
	}
	const open, through = NotEnded, 9 + minPagedDuration
	for name, test := range map[string]struct{ notified, recomputed, expected []FiringTimes }{
		"unchanged":                       {list(1, 2, 5, open), list(1, 2, 5, open), nil},
		"revealed":                        {nil, list(1, 2), list(1, open, 1, 2)},
		"revealed before the present one": {list(5, open), list(1, 2, 5, open), list(1, open, 1, 2, 5, open)},
		"moved after its end":             {list(2, 4), list(1, 3), nil},
		"moved while firing":              {list(2, open), list(3, open), nil},
		"started earlier":                 {list(through-1, open), list(1, open), list(1, open)},
		"started earlier after a page":    {list(2, open), list(1, open), nil},
		"lengthened after its end":        {list(2, 3), list(1, 5), list(1, open, 1, 5)},
		"lengthened after a page":         {list(1, 1+minPagedDuration), list(1, 5+minPagedDuration), nil},
		"shortened after its end":         {list(1, 5), list(2, 3), nil},
		"ended":                           {list(2, open), list(2, 4), list(2, 4)},
		"never fired":                     {list(2, open), nil, list(2, through)},
		"never ended":                     {list(2, 4), list(2, open), list(2, open)},
		"split":                           {list(2, open), list(2, 4, 6, open), list(2, 4, 6, open)},
		"split and ended":                 {list(2, open), list(2, 4, 6, 7), list(2, 4, 6, open, 6, 7)},
		"joined and ended":                {list(1, 2, 4, open), list(1, 6), list(1, 6)},
		"replaced by an earlier one":      {list(5, open), list(1, 2), list(1, open, 1, 2, 5, through)},
	} {
		corrections, sent := listCorrections(test.notified, test.recomputed, through)
		require.Equal(t, test.expected, corrections, name)
		corrections, _ = listCorrections(sent, test.recomputed, through)
		require.Empty(t, corrections, "%s, after those corrections", name)
	}
}
