package querymix

import (
	"strings"
	"testing"
	"time"

	"github.com/prometheus/prometheus/promql/parser"
	"github.com/stretchr/testify/require"

	"panedb/internal/loadgen/fleet"
)

func newTestMix(t *testing.T, hosts int, config Config) *Mix {
	f, err := fleet.New(fleet.Config{Hosts: hosts, SeriesPerHost: 500, Interval: 20_000})
	require.NoError(t, err)
	return New(f, config)
}

func collectTexts(m *Mix, texts map[string]bool) (added int) {
	for _, panel := range m.ListPanels() {
		if !texts[panel.Text] {
			texts[panel.Text] = true
			added++
		}
	}
	return added
}

func TestFullSizeMix(t *testing.T) {
	config := Config{Seed: 1, Panels: 4000, Alerts: 800, OtherSteps: []time.Duration{time.Minute}}
	m := newTestMix(t, 60_000, config)
	require.Equal(t, m.ListPanels(), newTestMix(t, 60_000, config).ListPanels())
	classes, steps, recording := map[Class]int{}, map[time.Duration]int{}, m.PlanRecording()
	for _, panel := range m.ListPanels() {
		classes[panel.Class]++
		steps[panel.Step]++
		_, err := parser.NewParser(parser.Options{}).ParseExpr(recording.Rewrite(panel.Text))
		require.NoError(t, err, panel.Text)
	}
	require.Equal(t, map[Class]int{Host: 1600, Service: 1600, Fleet: 800, Alert: 800}, classes)
	require.InDelta(t, 400, steps[0]-800, 60)
	require.Greater(t, steps[15*time.Second], 2800)

	texts := map[string]bool{}
	require.Greater(t, collectTexts(m, texts), 2000+800)
	for range 80 {
		m.ReplacePanel()
		require.Equal(t, 1, collectTexts(m, texts))
	}
	m.ReplaceDashboards(0.8)
	require.Equal(t, 3200, collectTexts(m, texts))
}

func TestRecordingRulesCoverServicesAndRegions(t *testing.T) {
	templates, err := ParseTemplates("\ufeff# comment\r\n\r\n" +
		"sum by (code) (rate(a{service=\"$service\"}[80s])) / avg(b{service=\"$service\"})\r\n" +
		`{"kind":"alert","expr":"sum(rate(a{instance=\"x\"}[80s])) > 1"}`)
	require.NoError(t, err)
	require.Len(t, templates[Service], 1)
	m := newTestMix(t, 100, Config{Panels: 5, Alerts: 1, Templates: templates})
	recording := m.PlanRecording()
	for text, expected := range map[string]string{
		`2 * sum(rate(a{service="s",code=~"5.."}[80s])) > 1`: `2 * (sum by () (group:a:sum_rate1m20s{service="s",code=~"5.."})) > 1`,
		`avg by (service) (b)`:                               `(sum by (service) (group:b:sum_{}) / sum by (service) (group:b:count_{}))`,
		`sum(rate(a{zone="z"}[80s]))`:                        `sum(rate(a{zone="z"}[80s]))`,
		`sum(rate(a[5m]))`:                                   `sum(rate(a[5m]))`,
	} {
		require.Equal(t, expected, recording.Rewrite(text))
	}
	files, err := m.MarshalFiles()
	require.NoError(t, err)
	require.Equal(t, 3, strings.Count(string(files["recording.yaml"]), "record:"))
	require.Contains(t, string(files["recording.yaml"]), "expr: sum by (code, service) (rate(a[1m20s]))")
	require.Contains(t, string(files["alerts.yaml"]), `expr: sum(rate(a{instance="x"}[80s])) > 1`)
}

func TestParseTemplatesNamesTheBadLine(t *testing.T) {
	_, err := ParseTemplates("up\n{\"expr\": 1}")
	require.ErrorContains(t, err, "line 2")
	_, err = ParseTemplates("# nothing")
	require.ErrorContains(t, err, "no query")
}

func TestRealClients(t *testing.T) {
	m := newTestMix(t, 6000, Config{Seed: 1, Panels: 4000, Alerts: 800, HasRealClients: true})
	steps, delayedCount := map[float64]bool{}, 0
	for _, panel := range m.ListPanels() {
		_, err := parser.NewParser(parser.Options{}).ParseExpr(panel.Text)
		require.NoError(t, err, panel.Text)
		require.True(t, panel.Step == 0 || panel.Range >= 5*time.Minute && panel.Range <= time.Hour)
		steps[panel.Step.Seconds()] = true
		if panel.Delay == time.Minute {
			delayedCount++
		}
	}
	require.Equal(t, map[float64]bool{0: true, 15: true, 20: true, 30: true, 60: true}, steps)
	require.Equal(t, 400, delayedCount)
}

func TestChangeVariablesKeepsThePanels(t *testing.T) {
	m := newTestMix(t, 6000, Config{Seed: 1, Panels: 1, Templates: Templates{Host: {`$window $instance`}}})
	before := strings.Fields(m.Dashboards[0].Panels[0].Text)
	m.ChangeVariables()
	after := strings.Fields(m.Dashboards[0].Panels[0].Text)
	require.Equal(t, before[0], after[0])
	require.NotEqual(t, before[1], after[1])
}

func TestKubernetesRuleFileDoesNotDependOnTime(t *testing.T) {
	f, err := fleet.New(fleet.Config{Seed: 1, Hosts: 12_000, IsKubernetes: true, PodChurn: 2.5})
	require.NoError(t, err)
	marshalRuleFile := func(seconds int64) string {
		files, err := New(f, Config{Seed: 1, Panels: 4000, Alerts: 800, HasRealClients: true, Time: time.Unix(seconds, 0)}).MarshalFiles()
		require.NoError(t, err)
		return string(files["alerts.yaml"])
	}
	file := marshalRuleFile(1_800_000_000)
	require.Equal(t, file, marshalRuleFile(1_900_000_000))
	require.Equal(t, 227, strings.Count(file, "record:"))
	require.Equal(t, 573, strings.Count(file, "alert:"))
}
