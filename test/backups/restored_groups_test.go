package backups

import (
	"fmt"
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"panedb/internal/localcluster"
	"panedb/test/harness"
)

// restoreGreenAfterBlue returns a cluster with the backup of source. It has a watermark when green is restored, and so does not adopt its rules.
func (s *site) restoreGreenAfterBlue(source *localcluster.Cluster) *localcluster.Cluster {
	s.requireCommand(source, "backup", s3Target)
	target := s.startCluster(1, map[string]any{"partitions": 2})
	for _, tenantName := range []string{"blue", "green"} {
		s.requireCommand(target, "restore", s3Target, "--tenant", tenantName)
	}
	return target
}

// In each step another series has a point, and that of the step before ends.
func TestRestoredGroupKeepsTheStaleMarkersOfItsFirstStep(t *testing.T) {
	t.Parallel()
	s := newSite(t)
	source := s.startCluster(1, map[string]any{"partitions": 2})
	s.sendAsAdmin(source, http.MethodPost, rulerPath+"/team", "{name: g, rules: [{record: busy, expr: load > 0}]}", "green")
	var text strings.Builder
	for step := range int64(60) {
		timestamp := s.end - (59-step)*minute/4
		fmt.Fprintf(&text, "load{pod=\"%d\"} 1 %d\nload{pod=\"%d\"} 0 %d\n", step, timestamp, step-1, timestamp)
	}
	s.writeText(source, "green", text.String())
	s.writeText(source, "blue", formatScrapes("load", s.end-2*minute, s.end+1))
	const expression = "sum_over_time(count(busy)[15m:15s])"
	require.Contains(t, s.queryTenant(source, "green", expression, s.end), `"60"`)
	require.Contains(t, s.queryTenant(s.restoreGreenAfterBlue(source), "green", expression, s.end), `"60"`)
}

// The edit also ends a series.
func TestRestoredGroupKeepsThePointsBeforeItsLastEdit(t *testing.T) {
	t.Parallel()
	s := newSite(t)
	source, start := s.startCluster(1, map[string]any{"partitions": 2}), s.end-15*minute
	for _, version := range []struct {
		expression string
		end        int64
	}{{"sum by (job) (load)", s.end - 2*minute}, {"100 * sum(load)", s.end}} {
		s.sendAsAdmin(source, http.MethodPost, rulerPath+"/team", "{name: g, rules: [{record: total, expr: '"+version.expression+"'}]}", "green")
		s.writeText(source, "green", formatScrapes(`load{job="a"}`, start, version.end+1))
		s.writeText(source, "blue", formatScrapes("load", version.end-2*minute, version.end+1))
		s.queryTenant(source, "green", "total", version.end)
		start = version.end
	}
	const expression = "sum(total)[15m:15s]"
	expected := s.queryTenant(source, "green", expression, s.end)
	require.Contains(t, expected, `"1"`)
	require.Equal(t, expected, s.queryTenant(s.restoreGreenAfterBlue(source), "green", expression, s.end))
}

// The backup has unstored points that lack the last 4 minutes of a delayed host, whose backlog precedes the restore.
func TestBacklogBeforeARestoreCorrectsThePointsOfARestoredGroup(t *testing.T) {
	t.Parallel()
	s := newSite(t)
	source, target, end := s.startCluster(1, map[string]any{"partitions": 2}), s.startCluster(1, map[string]any{"partitions": 2}), s.end-30*minute
	s.sendAsAdmin(source, http.MethodPost, rulerPath+"/team", hostCountGroup, "anonymous")
	s.writeBeforeDelayedHost(source, "anonymous", end)
	s.requireCommand(source, "backup", s3Target)
	s.writeText(target, "anonymous", formatBacklog(end, s.end))
	harness.AdvanceWatermark(t, target, s.end)
	s.queryTenant(target, "anonymous", "load", s.end)
	s.requireCommand(target, "restore", s3Target)
	require.Equal(t, 2.0, harness.Query(t, target.URLs()[0], "count(count_over_time(load[1m]))", end)["{}"])
	// Both hosts count in the 33 steps from their first scrape on.
	const expression = "sum(sum_over_time(hosts[1h]))"
	require.Equal(t, 66.0, harness.Query(t, target.URLs()[0], expression, end)["{}"])
	s.waitUntilStored(target, s.end)
	require.Equal(t, 66.0, harness.Query(t, target.URLs()[0], expression, end)["{}"])
}

// The source has moved the rule to another group 2 minutes before the backup.
func TestLateSamplesCorrectThePointsOfARestoredGroupBeforeItsRenaming(t *testing.T) {
	t.Parallel()
	s := newSite(t)
	source := s.startCluster(1, map[string]any{"partitions": 2})
	s.sendAsAdmin(source, http.MethodPost, rulerPath+"/old", totalGroup, "green")
	s.writeText(source, "green", formatScrapes("load", s.end-5*minute, s.end-2*minute+1))
	s.queryTenant(source, "green", "total", s.end-2*minute)
	s.sendAsAdmin(source, http.MethodPost, rulerPath+"/new", totalGroup, "green")
	s.sendAsAdmin(source, http.MethodDelete, rulerPath+"/old", "", "green")
	for _, tenantName := range []string{"green", "blue"} {
		s.writeText(source, tenantName, formatScrapes("load", s.end-2*minute, s.end+1))
	}
	s.queryTenant(source, "green", "total", s.end)
	target := s.restoreGreenAfterBlue(source)
	s.writeText(target, "green", formatScrapes(`load{host="delayed"}`, s.end-3*minute, s.end+1))
	require.Contains(t, s.queryTenant(target, "green", "min_over_time(total[3m])", s.end), `"2"`)
}

// The target has a backlog from before the backup, but the oldest inputs of its points have expired.
func TestRestoredGroupKeepsThePointsWhoseInputsHaveExpired(t *testing.T) {
	t.Parallel()
	s, options := newSite(t), map[string]any{"partitions": 2, "retention": "2h"}
	source, target, end := s.startCluster(1, options), s.startCluster(1, options), s.end-55*minute
	s.sendAsAdmin(source, http.MethodPost, rulerPath+"/team", "{name: g, rules: [{record: total, expr: 'sum(count_over_time(load[105m]))'}]}", "green")
	s.writeText(source, "green", formatScrapes("load", end-110*minute, end+1))
	require.Contains(t, s.queryTenant(source, "green", "total", end), `"420"`)
	s.requireCommand(source, "backup", s3Target)
	s.writeText(target, "green", formatScrapes("other", end-5*minute, s.end+1))
	s.queryTenant(target, "green", "other", s.end)
	require.Contains(t, s.requireFailure(target, "restore", s3Target), "restore-samples-refused")
	require.Contains(t, s.queryTenant(target, "green", "total", end), `"420"`)
}
