package commands

import (
	"encoding/json"
	"errors"
	"net/http"
	"os"
	"os/exec"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"panedb/internal/longtest"
	"panedb/internal/topology"
	"panedb/test/harness"
)

func readFile(t *testing.T, path string) string {
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	return string(content)
}

// scrapeExercisedNode returns the metrics of a node on which every labeled metric has a series.
func scrapeExercisedNode(t *testing.T) (nodeURL, metrics string) {
	nodeURL = harness.StartCluster(t, 1, map[string]any{
		"partitions":       2,
		"rules":            harness.WriteFile(t, "rules.yaml", "groups: [{name: g, rules: [{alert: Always, expr: vector(1)}]}]"),
		"alertmanager-url": "http://" + harness.FormatAddress(harness.ReservePorts(t)),
	}).Nodes[0].URL
	for _, text := range []string{"m 1", "m 1 99999999999999", "m{"} {
		harness.TryImport(t, nodeURL, text)
	}
	harness.Query(t, nodeURL, "m", time.Now().UnixMilli())
	harness.SendUntilAvailable(t, http.MethodGet, nodeURL+"/api/v1/query?query=(", "")
	harness.WaitUntil(t, func() error {
		if metrics = harness.SendUntilAvailable(t, http.MethodGet, nodeURL+"/metrics", "").Body; !strings.Contains(metrics, `outcome="retried"`) {
			return errors.New("no delivery to Alertmanager has been retried")
		}
		return nil
	})
	return nodeURL, metrics
}

func TestDashboardAlertsAndDocsNameExistingMetrics(t *testing.T) {
	longtest.Exempt(t)
	t.Parallel()
	nodeURL, metrics := scrapeExercisedNode(t)
	metricName := regexp.MustCompile(`\b(panedb|process|go)_\w+`)
	for _, path := range []string{"deploy/panedb-dashboard.json", "deploy/panedb-alerts.yaml", "docs/monitoring.md", "docs/runbook.md"} {
		for _, name := range metricName.FindAllString(readFile(t, "../../"+path), -1) {
			if name == topology.DeltaMarkerMetric { // A stored series, which no node exposes.
				continue
			}
			assert.True(t, regexp.MustCompile(`(?m)^(# TYPE )?`+name+`[ {]`).MatchString(metrics), "%s names %s", path, name)
		}
	}

	var dashboard struct {
		Panels []struct{ Targets []struct{ Expr string } }
	}
	require.NoError(t, json.Unmarshal([]byte(readFile(t, "../../deploy/panedb-dashboard.json")), &dashboard))
	require.NotEmpty(t, dashboard.Panels)
	variables := strings.NewReplacer("$__rate_interval", "1m", "$job", "panedb")
	for _, panel := range dashboard.Panels {
		for _, target := range panel.Targets {
			harness.Query(t, nodeURL, variables.Replace(target.Expr), 0)
		}
	}
}

func TestExampleFilesPassCheck(t *testing.T) {
	t.Parallel()
	output, err := exec.Command(harness.Executable, "check", "rules", "../../deploy/panedb-alerts.yaml").CombinedOutput()
	require.NoError(t, err, "%s", output)

	secret := harness.WriteFile(t, "secret", "0123456789abcdef")
	config := regexp.MustCompile(`/etc/panedb/\w+-(key|token)`).ReplaceAllString(readFile(t, "../../deploy/config.yaml"), secret)
	output, err = exec.Command(harness.Executable, "check", "config", harness.WriteFile(t, "config.yaml", config)).CombinedOutput()
	require.NoError(t, err, "%s", output)
}
