package notifier

import (
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestLateFiringLastsForItsTrueDuration(t *testing.T) {
	type step struct {
		now      int64
		changes  []int64
		expected string
	}
	for name, steps := range map[string][]step{
		"in time":                  {{25, []int64{0}, "0.."}, {300, []int64{45}, "0..45"}, {360, nil, "0..45"}},
		"ended before it is sent":  {{100, []int64{0, 90}, "100(0).. 100(0)..100(90) 100(0)..190(90)"}, {160, nil, "100(0)..190(90)"}, {220, nil, "100(0)..190(90)"}},
		"ends after it is sent":    {{40, []int64{0}, "40(0).."}, {100, nil, "40(0).."}, {125, []int64{120}, "40(0)..120 40(0)..160(120)"}},
		"lasts over ten minutes":   {{40, []int64{0}, "40(0).."}, {905, []int64{900}, "40(0)..900"}},
		"ended hours ago":          {{20000, []int64{0, 7200}, "20000(0).. 20000(0)..20000(7200) 20000(0)..20600(7200)"}, {20060, nil, ""}},
		"recurs late":              {{200, []int64{0, 90, 105, 120}, "200(0).. 200(0)..200(90) 200(105).. 200(105)..200(120) 200(105)..290(120)"}},
		"recurs in time, too soon": {{400, []int64{0, 300}, "400(0).. 400(0)..400(300) 400(0)..700(300)"}, {470, []int64{450, 465}, "450.. 450..465 450..700(465)"}},
		"recurs in time, later":    {{100, []int64{0, 15}, "100(0).. 100(0)..100(15) 100(0)..115(15)"}, {470, []int64{450, 465}, "450.. 450..465"}},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, 1, "High")
			for _, step := range steps {
				f.rules[0].toggleAlert("", step.changes...)
				require.Equal(t, step.expected, strings.TrimSpace(strings.Join(f.dispatchAt(step.now), "")), "at %d s", step.now)
			}
			f.dispatchAt(100_000)
			require.Empty(t, f.rules[0].outbox.log.Shifts)
		})
	}
}

func TestReturningAlertmanagerRepeatsNoFiringOfItsPeer(t *testing.T) {
	f := newFixture(t, 2, "High")
	f.alertmanagers[1].setStatus(http.StatusServiceUnavailable)
	f.rules[0].toggleAlert("late", 0, 45)
	f.rules[0].toggleAlert("prompt", 90, 105)
	f.dispatchAt(105)
	f.seconds.Store(600)
	f.alertmanagers[1].setStatus(http.StatusOK)
	require.Equal(t, []string{"late 105(0)..", "late 105(0)..105(45)", "prompt 90..", "prompt 90..105"}, f.takeDelivered(1))
}

func TestNextEvaluatorContinuesALateFiring(t *testing.T) {
	f := newFixture(t, 1, "High")
	f.rules[0].toggleAlert("ended", 0, 90)
	f.rules[0].toggleAlert("firing", 0)
	f.dispatchAt(100)
	f.Close()
	next := newFixture(t, 1, "High")
	f.rules[0].outbox.Save(func(saved *Log) { next.rules[0].outbox.Restore(*saved) })
	next.rules[0].firing = f.rules[0].firing
	next.rules[0].toggleAlert("firing", 105)
	require.Equal(t, []string{"ended 100(0)..190(90)", "firing 100(0)..105", "firing 100(0)..205(105)"}, next.dispatchAt(110))
}

func TestNextEvaluatorRepeatsNoFiringThatAnAlertmanagerHasFinished(t *testing.T) {
	f := newFixture(t, 2, "High")
	f.alertmanagers[1].setStatus(http.StatusServiceUnavailable)
	f.rules[0].toggleAlert("firing", 0)
	f.rules[0].toggleAlert("prompt", 90, 105)
	f.dispatchAt(105)
	f.Close()
	next := newFixture(t, 2, "High")
	next.seconds.Store(600)
	next.rules[0].outbox.ScheduleResend(time.UnixMilli(origin).Add(time.Hour))
	next.Dispatch()
	names := map[string]string{f.getSender(0).name: next.getSender(0).name, f.getSender(1).name: next.getSender(1).name}
	next.rules[0].outbox.Release(f.rules[0].outbox.Save(func(saved *Log) {
		restored := *saved
		restored.Changes, restored.Cursors = nil, map[string]uint64{}
		for _, logged := range saved.Changes { // Only the exported fields are saved.
			restored.Changes = append(restored.Changes, Change{Alert: logged.Alert, External: logged.External})
		}
		for name, cursor := range saved.Cursors {
			restored.Cursors[names[name]] = cursor
		}
		next.rules[0].outbox.Restore(restored)
	}))
	next.Dispatch()
	require.Equal(t, []string{"firing 105(0)..", "prompt 90..", "prompt 90..105"}, next.takeDelivered(1))
}
