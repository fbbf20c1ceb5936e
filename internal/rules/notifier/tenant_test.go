package notifier

import (
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"panedb/internal/tenant"
)

func TestChangedPasswordAppliesToTheNextRequest(t *testing.T) {
	f := newFixture(t, 1, "High")
	target := f.alertmanagers[0]
	for index, password := range []string{"first", "second"} {
		f.config.AlertmanagerURLs = []string{strings.Replace(target.URL, "://", "://user:"+password+"@", 1)}
		f.Dispatch() // It reads the URLs. A lane that is still busy takes the next alert without waiting for the call below.
		f.rules[0].toggleAlert(password, 15*int64(index))
		f.seconds.Store(15 * int64(index))
		f.Dispatch()
		f.waitUntil(func() bool { return len(target.takeReceived()) > 0 })
		_, actual, _ := (&http.Request{Header: target.getLastHeader()}).BasicAuth()
		require.Equal(t, password, actual)
	}
}

func TestTenantEndsOnlyItsOwnAlerts(t *testing.T) {
	f := newFixture(t, 1, "High")
	f.config.Tenant = "a"
	target := f.alertmanagers[0]
	f.rules[0].toggleAlert("host", 0)
	f.Dispatch()
	f.waitForDelivery(0)
	own := gettableAlert{PostableAlert: target.takeReceived()[0], UpdatedAt: time.UnixMilli(origin)}
	for parameter, expectedCount := range map[string]int{"&tenant=a": 1, "&tenant=b": 0, "": 0} {
		target.listed = []gettableAlert{own}
		target.listed[0].GeneratorURL = strings.Replace(own.GeneratorURL, "&tenant=a", parameter, 1)
		require.NoError(t, f.getSender(0).endAbandonedAlerts(t.Context(), own.UpdatedAt.Add(2*AlertValidity)))
		require.Len(t, target.takeReceived(), expectedCount, parameter)
		require.Equal(t, "a", target.getLastHeader().Get(tenant.Header))
	}
}

func TestOnlyTheAlertmanagersOfTheRuntimeConfigurationGetTheNameAnonymous(t *testing.T) {
	for expected, isConfigured := range map[string]bool{"": false, "anonymous": true} {
		f := newFixture(t, 1, "High")
		f.config.GetTenantAlertmanagers = func() []string { return map[bool][]string{true: f.config.AlertmanagerURLs}[isConfigured] }
		f.rules[0].toggleAlert("host", 0)
		require.Len(t, f.dispatchAt(0), 1)
		require.Equal(t, expected, f.alertmanagers[0].getLastHeader().Get(tenant.Header))
	}
}
