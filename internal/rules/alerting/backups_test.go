package alerting

import (
	"math"
	"strings"
	"testing"

	"github.com/prometheus/common/model"
	"github.com/stretchr/testify/require"

	"panedb/internal/rules/recording"
	"panedb/internal/rules/rulestest"
	"panedb/internal/store"
)

func (s *scenario) runCommands(commands ...string) {
	for _, line := range commands {
		command, argument, _ := strings.Cut(line, " ")
		s.runCommand(command, argument, line)
	}
}

// restoreBackup does what package backup does for a backup of s, and returns a new cluster that has loaded its rules with rulesCommand.
func (s *scenario) restoreBackup(rulesCommand string) *scenario {
	ctx, target := s.T.Context(), &scenario{Fixture: rulestest.NewFixture(s.T, ""), step: s.step}
	published, state, err := s.node.OpenBackup(ctx)
	require.NoError(s.T, err)
	target.runCommands(rulesCommand)
	target.Clock.Store(published.Watermark)
	_, err = target.node.BeginRestore(ctx, recording.Restore{ID: 1, HistoryEnd: published.Watermark, NewestTime: published.Watermark, SkipsHistory: true, Source: state})
	require.NoError(s.T, err)
	for _, source := range s.Stores {
		reader, err := source.OpenReader(published.Epoch, s.Tenant)
		require.NoError(s.T, err)
		reader.IncludeOpenPanes()
		ids, minTime, maxTime := reader.SelectPendingSamples(0, math.MaxUint64, 0, published.Watermark)
		require.NoError(s.T, reader.Scan(ids, minTime, maxTime, func(index int, samples *store.Samples) {
			series := reader.Labels(ids[index])
			for i := 0; i < len(samples.Timestamps) && !recording.IsStateMetric(series.Get(model.MetricNameLabel)); i++ {
				target.AppendWithFlags(series, samples.Timestamps[i], samples.Values[i], store.BypassLateness|store.Imported)
			}
		}))
		reader.Close()
	}
	require.NoError(s.T, target.node.FinishRestore(ctx, 1))
	target.Publish(published.Watermark)
	return target
}

// This is an expected failure: see docs/known-issues.md. A backup has no state of alerts, and restored rules start at the present. So nothing
// writes the steps that were waiting, and the lookback repeats the last firing sample in them, without a warning.
func TestRestoredClusterShowsAWaitingAlertAsFiringAfterItsEnd(t *testing.T) {
	const rules = `rules {alert: High, expr: load > 1}, {alert: Reader, expr: 'count(ALERTS{alertname="High"})'}`
	const readerQuery = `query ALERTS{alertname="Reader"} => `
	source := &scenario{Fixture: rulestest.NewFixture(t, ""), step: -1}
	source.runCommands(rules, "series load 5x4 0x40", "run 3", "outage 10", "run 12", readerQuery+"0 1 2 3 4 5 6 7 8 9 10 11 12 incomplete")

	target := source.restoreBackup(rules)
	target.runCommands(`query ALERTS{alertname="High"} => 0 1 2 3 4`, readerQuery+"0 1 2 3 4 5 6 7 8 9 10 11 12")
	target.runCommands("series load _x13 0x60", "run 70", readerQuery+"0 1 2 3 4 5 6 7 8 9 10 11 12 13 14 15 16 17 18 19 20 21 22")

	source.runCommands("run 20", readerQuery+"0 1 2 3 4")
	source.restoreBackup(rules).runCommands(readerQuery + "0 1 2 3 4")
}
