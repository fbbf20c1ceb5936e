package known

import (
	"encoding/json"
	"errors"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/prometheus/common/model"

	"panedb/test/harness"
)

// Alertmanager resolves an alert at its endsAt, unless a node is running by then.
func TestAlertsExpireAfterAnHourWithoutAnyNode(t *testing.T) {
	t.Parallel()
	validities := make(chan time.Duration, 1)
	alertmanager := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		var alerts []model.Alert
		_ = json.NewDecoder(r.Body).Decode(&alerts) // A stopping node can cut a request short.
		for _, alert := range alerts {
			if alert.Name() == "Missing" && len(validities) == 0 {
				validities <- time.Until(alert.EndsAt)
			}
		}
	}))
	t.Cleanup(alertmanager.Close)
	path := harness.WriteFile(t, "rules.yaml", "groups: [{name: g, rules: [{alert: Missing, expr: absent(missing)}]}]")
	cluster := harness.StartCluster(t, 1, map[string]any{"partitions": 2, "rules": []string{path}, "alertmanager-url": alertmanager.URL})
	harness.Import(t, cluster.URLs()[0], "load 1\n")
	harness.WaitUntil(t, func() error {
		if len(validities) == 0 {
			return errors.New("the alert has not been sent")
		}
		return nil
	})
	const outageDuration = 2 * time.Hour
	expectBug(t, true, false, <-validities > outageDuration)
}
