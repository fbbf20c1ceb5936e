package bench

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"panedb/internal/loadgen/fleet"
)

func TestLongRangeChecksCatchWrongAnswers(t *testing.T) {
	f, err := fleet.New(fleet.Config{Hosts: 1, IsLongRange: true})
	require.NoError(t, err)
	require.Equal(t, fleet.LongRangeSeriesPerHost, f.SeriesCount())
	const scrape = 30_000_000
	data := longRangeData{f, scrape, scrape, time.Unix(60*(scrape+1), 0)}
	const host = `{"__name__":"up","instance":"host-000000:9100","job":"node","node":"host-000000","region":"us-east-1"}`
	formatRow := func(metric string, timestamp int64, value int) string {
		return fmt.Sprintf(`{"resultType":"matrix","result":[{"metric":%s,"values":[[%.3f,"%d"]]}]}`, metric, float64(timestamp)/1000, value)
	}
	timestamp := f.GetScrape(&f.Targets[0], scrape).Timestamp
	for _, test := range []struct {
		request      timedRequest
		right, wrong string
	}{
		{timedRequest{text: `count(up)`}, formatRow("{}", data.end.UnixMilli(), 5), formatRow("{}", data.end.UnixMilli(), 4)},
		{timedRequest{text: `up{job="node"}[1h]`}, formatRow(host, timestamp, 1), formatRow(host, timestamp+1, 1)},
		{timedRequest{path: "/api/v1/label/node/values"}, `["host-000000"]`, `["host-000000","host-000001"]`},
		{timedRequest{path: "/api/v1/labels", text: `up`}, `["__name__","instance","job","node","pod","region"]`, `["__name__"]`},
		{timedRequest{path: seriesPath, text: `up{job="node"}`}, "[" + host + "]", "[" + host + "," + host + "]"},
	} {
		for _, body := range []string{test.right, test.wrong} {
			result, err := data.checkAnswer(t.Context(), test.request, []byte(`{"status":"success","data":`+body+`}`))
			require.NoError(t, err)
			require.Equal(t, body == test.wrong, result.Mismatch != "", "%s: %s", body, result.Mismatch)
		}
	}
}
