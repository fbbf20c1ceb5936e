package notifier

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// listWarningAsInhibited lists the last received state of the instances warning and critical.
func (a *alertmanager) listWarningAsInhibited(config string) {
	latest := map[string]gettableAlert{}
	for _, posted := range a.takeReceived() {
		latest[posted.Labels.Get("instance")] = gettableAlert{PostableAlert: posted, Fingerprint: posted.Labels.Get("instance")}
	}
	warning := latest["warning"]
	warning.Status.InhibitedBy = []string{"critical"}
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.listed, a.config = []gettableAlert{warning, latest["critical"]}, config
}

func TestLateFiringThatHasPagedIsNotExtended(t *testing.T) {
	f := newFixture(t, 1, "Critical", "Warning")
	for _, change := range []struct {
		rule            int
		instance        string
		seconds, sentAt int64
	}{{1, "warning", 0, 60}, {0, "critical", 45, 105}, {1, "warning", 75, 120}} {
		f.rules[change.rule].toggleAlert(change.instance, change.seconds)
		f.seconds.Store(change.sentAt)
		f.Dispatch()
		f.waitForDelivery(0)
	}
	f.alertmanagers[0].listWarningAsInhibited("")
	require.NoError(t, f.getSender(0).extendInhibitedFirings(t.Context()))
	require.Empty(t, f.takeDelivered(0))
}

func TestLateFiringOutlastsAnInhibitorThatItsTrueTimesEscape(t *testing.T) {
	const config = "route: {group_wait: 20s, routes: [{group_interval: 1m, continue: true}, {group_interval: 6m, group_wait: 40s}]}"
	const otherRoutes = `route: {group_wait: 10s, group_interval: 1m, routes: [{matchers: ['team="other"'], group_wait: 1m}, {match: {instance: critical}, group_wait: 2m},
  {match_re: {instance: warn.*}, routes: [{matchers: ['{alertname="Warning", instance!~"a|b"}'], group_interval: 10s}, {group_wait: 3m}]}, {group_wait: 4m}]}`
	for name, test := range map[string]struct {
		critical, warning []int64
		config            string
		expected          []string
	}{
		"after the inhibitor":                        {[]int64{0, 45}, []int64{60, 90}, "", []string{"warning 500(60)..850(90)"}},
		"with the configured timing":                 {[]int64{0, 45}, []int64{60, 80}, config, []string{"warning 500(60)..910(80)"}},
		"before the inhibitor":                       {[]int64{60, 180}, []int64{0, 45}, "", []string{"warning 500(0)..925(45)"}},
		"paged before the inhibitor":                 {[]int64{60, 180}, []int64{0, 90}, "", []string{"warning 500(0)..925(90)"}},
		"before an inhibitor that goes on":           {[]int64{60}, []int64{0, 45}, "", []string{"warning 500(0)..810(45)"}},
		"past the end of the inhibitor":              {[]int64{0, 300}, []int64{255, 360}, "", []string{"warning 500(255)..860(360)"}},
		"between two inhibitors":                     {[]int64{0, 45, 120, 180}, []int64{60, 105}, "", []string{"warning 500(60)..865(105)"}},
		"before the inhibitor on its own route":      {[]int64{15, 120}, []int64{0, 60}, otherRoutes, []string{"warning 500(0)..665(60)"}},
		"across a short pause of the inhibitor":      {[]int64{0, 60, 75, 120}, []int64{15, 105}, "", nil},
		"within the inhibitor":                       {[]int64{0, 120}, []int64{30, 90}, "", nil},
		"inhibited within group_wait":                {[]int64{15, 120}, []int64{0, 90}, "", nil},
		"within an inhibitor that goes on":           {[]int64{0}, []int64{30, 90}, "", nil},
		"within the first of two inhibitors":         {[]int64{0, 60, 75, 120}, []int64{15, 45}, "", nil},
		"inhibited within the group_wait of a route": {[]int64{30, 120}, []int64{0, 75}, config, nil},
		"too short to page without a delay":          {[]int64{0, 45}, []int64{60, 75}, "", nil},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, 1, "Critical", "Warning")
			f.rules[0].toggleAlert("critical", test.critical...)
			f.rules[1].toggleAlert("warning", test.warning...)
			f.seconds.Store(500)
			f.Dispatch()
			f.waitForDelivery(0)
			f.alertmanagers[0].listWarningAsInhibited(test.config)
			for _, expected := range [][]string{test.expected, nil} {
				require.NoError(t, f.getSender(0).extendInhibitedFirings(t.Context()))
				require.Equal(t, expected, f.takeDelivered(0))
			}
		})
	}
}

func TestPromptFiringOutlastsALateInhibitorThatHasEnded(t *testing.T) {
	for name, test := range map[string]struct {
		endSeconds int64
		expected   []string
	}{
		"long enough to page": {555, []string{"warning 510..555", "warning 510..1045(555)"}},
		"too short to page":   {525, []string{"warning 510..525"}},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, 1, "Critical", "Warning")
			f.rules[0].toggleAlert("critical", 0, 240)
			f.seconds.Store(500)
			f.Dispatch()
			f.waitForDelivery(0)
			f.rules[1].toggleAlert("warning", 510)
			f.seconds.Store(515)
			f.Dispatch()
			f.waitForDelivery(0)
			f.alertmanagers[0].listWarningAsInhibited("")
			f.seconds.Store(test.endSeconds)
			require.NoError(t, f.getSender(0).extendInhibitedFirings(t.Context()))
			f.rules[1].toggleAlert("warning", test.endSeconds)
			f.rules[0].outbox.ScheduleResend(f.config.GetClock().Add(ResendInterval))
			f.rules[1].outbox.ScheduleResend(f.config.GetClock().Add(ResendInterval))
			require.Equal(t, test.expected, f.dispatchAt(test.endSeconds))
		})
	}
}

func TestPromptFiringOutlastsTheLateInhibitorOfAnotherNode(t *testing.T) {
	other, f := newFixture(t, 1, "Critical"), newFixture(t, 1, "Warning")
	other.rules[0].toggleAlert("critical", 0, 240)
	other.seconds.Store(500)
	other.Dispatch()
	other.waitForDelivery(0)
	f.rules[0].toggleAlert("warning", 510)
	f.seconds.Store(515)
	f.Dispatch()
	f.waitForDelivery(0)
	f.alertmanagers[0].received = append(f.alertmanagers[0].takeReceived(), other.alertmanagers[0].takeReceived()...)
	f.alertmanagers[0].listWarningAsInhibited("")
	f.seconds.Store(555)
	require.NoError(t, f.getSender(0).extendInhibitedFirings(t.Context()))
	f.rules[0].toggleAlert("warning", 555)
	f.rules[0].outbox.ScheduleResend(f.config.GetClock().Add(ResendInterval))
	require.Equal(t, []string{"warning 510..555", "warning 510..1045(555)"}, f.dispatchAt(555))
}

func TestPromptFiringUnderAPromptInhibitorIsCheckedOnlyBriefly(t *testing.T) {
	f := newFixture(t, 1, "Critical", "Warning")
	target := f.alertmanagers[0]
	f.rules[0].toggleAlert("critical", 0)
	f.rules[1].toggleAlert("warning", 0)
	f.Dispatch()
	f.waitForDelivery(0)
	target.listWarningAsInhibited("")
	for _, test := range []struct {
		seconds        int64
		isDue          bool
		inhibitorCount int
	}{{5, true, 1}, {60, true, 1}, {200, false, 0}} {
		f.seconds.Store(test.seconds)
		require.NoError(t, f.getSender(0).extendInhibitedFirings(t.Context()))
		isDue, harmless := f.getSender(0).promptChecks.prepareCheck(f.getTime())
		require.Equal(t, test.isDue, isDue)
		require.Len(t, harmless, test.inhibitorCount)
		require.Empty(t, f.takeDelivered(0))
	}
}
