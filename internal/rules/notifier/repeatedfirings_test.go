package notifier

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// With its defaults, Alertmanager flushes the group of a firing from 15 s at 45 s, and keeps it for up to 30 s more. Its next flush is at 345 s.
func TestRepeatedFiringLastsUntilTheNextFlushOfItsGroup(t *testing.T) {
	for name, test := range map[string]struct {
		firstEnd, sentAt int64
		repeated         []int64
		config           string
		inhibitedBy      []string
		expected         []string
	}{
		"lengthened":                    {30, 50, []int64{-60, 30}, "", nil, []string{"a 50(-60)..355(30)"}},
		"before the short one":          {30, 50, []int64{-90, -15}, "", nil, []string{"a 50(-90)..355(-15)"}},
		"with the configured timing":    {30, 110, []int64{-60, 30}, "route: {group_wait: 1m, group_interval: 2m}", nil, []string{"a 110(-60)..235(30)"}},
		"with a short group_interval":   {30, 50, []int64{-60, 30}, "route: {group_interval: 10s}", nil, nil},
		"with a group_interval of 1h":   {30, 50, []int64{-60, 30}, "route: {group_interval: 1h}", nil, nil},
		"inhibited":                     {30, 50, []int64{-60, 30}, "", []string{"critical"}, nil},
		"before the first flush":        {30, 40, []int64{-60, 30}, "", nil, nil},
		"after the group is deleted":    {30, 105, []int64{-60, 30}, "", nil, nil},
		"after a firing that has paged": {60, 70, []int64{-60, 60}, "", nil, nil},
		"a later firing":                {30, 90, []int64{35, 90}, "", nil, nil},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, 2, "Errors")
			rule, target := f.rules[0], f.alertmanagers[0]
			for _, seconds := range []int64{15, test.firstEnd} {
				rule.toggleAlert("a", seconds)
				f.dispatchAt(seconds)
				f.waitForDelivery(1)
			}
			rule.toggleAlert("a", test.repeated...)
			f.seconds.Store(test.sentAt)
			f.Dispatch()
			f.waitForDelivery(0)
			f.waitForDelivery(1)
			received := target.takeReceived()
			checkAt := func(seconds int64, inhibitedBy []string) []string {
				target.mutex.Lock()
				target.listed, target.config = []gettableAlert{{PostableAlert: received[len(received)-1]}}, test.config
				target.listed[0].Status.InhibitedBy = inhibitedBy
				target.mutex.Unlock()
				f.seconds.Store(seconds)
				require.NoError(t, f.getSender(1).extendRepeatedFirings(t.Context())) // That Alertmanager lists no alert.
				require.NoError(t, f.getSender(0).extendRepeatedFirings(t.Context()))
				return f.takeDelivered(0)
			}

			require.Empty(t, checkAt(test.sentAt+5, nil), "an inhibitor can still arrive")
			require.Equal(t, test.expected, checkAt(test.sentAt+60, test.inhibitedBy))
			require.Empty(t, checkAt(test.sentAt+65, nil))
			require.Empty(t, f.getSender(0).listRepeatedFirings(f.getTime()))
		})
	}
}
