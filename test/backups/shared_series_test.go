package backups

import (
	"testing"

	"github.com/stretchr/testify/require"

	"panedb/internal/localcluster"
	"panedb/test/harness"
)

// backUpSharedSeries backs up 21 unstored points of total through end, and 20 samples that a client has written between them as clientSeries.
func (s *site) backUpSharedSeries(clientSeries string, end int64) (options map[string]any) {
	options = map[string]any{"partitions": 2, "rules": []string{writeTotalRule(s.t)}}
	source := s.startCluster(1, options)
	s.writeText(source, "anonymous", formatScrapes("load", end-5*minute, end+1)+formatScrapes(clientSeries, end-5*minute+7000, end))
	s.queryTenant(source, "anonymous", "total", end)
	require.Equal(s.t, 41.0, s.countTotals(source, end))
	s.requireCommand(source, "backup", s3Target)
	return options
}

// countTotals returns the number of samples of total in the 10 minutes through end.
func (s *site) countTotals(cluster *localcluster.Cluster, end int64) float64 {
	return harness.Query(s.t, cluster.URLs()[0], "sum(count_over_time(total[10m]))", end)["{}"]
}

// A Prometheus forwards a series that the rule records too, and has reached the target before the restore.
func TestRestoreBesideSendersSavesClientSamplesOfARecordedSeries(t *testing.T) {
	t.Parallel()
	for _, clientSeries := range []string{"total", `total{prometheus_replica="a"}`} {
		t.Run(clientSeries, func(t *testing.T) {
			t.Parallel()
			s := newSite(t)
			end := s.end - hour
			target := s.startCluster(1, s.backUpSharedSeries(clientSeries, end))
			s.writeText(target, "anonymous", formatScrapes("other", s.end-minute, s.end+1)+formatScrapes(clientSeries, s.end-minute+7000, s.end))
			s.queryTenant(target, "anonymous", "other", s.end)
			for range 2 {
				s.requireCommand(target, "restore", s3Target)
				require.Equal(t, 41.0, s.countTotals(target, end))
			}
		})
	}
}

// The target has that series from a third source, at the same times.
func TestRestoreRefusesClientSamplesOfARecordedSeriesBesideAnotherSource(t *testing.T) {
	t.Parallel()
	s := newSite(t)
	end := s.end - hour
	target := s.startCluster(1, s.backUpSharedSeries("total", end))
	s.writeText(target, "anonymous", formatScrapes("other", s.end-minute, s.end+1))
	s.queryTenant(target, "anonymous", "other", s.end)
	s.importScrapes(target, end-5*minute+4000, end, "total")
	require.Contains(t, s.requireFailure(target, "restore", s3Target), "import-sources-merge: 20 refused")
}
