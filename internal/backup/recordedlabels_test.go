package backup

import (
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"
)

func TestFilteredPageKeepsItsSenders(t *testing.T) {
	encoder := pageEncoder{hasSenders: true}
	for _, series := range []Series{{Labels: labels.FromStrings("a", "single")}, {Labels: labels.FromStrings("a", "pair"), Sender: 7}} {
		series.Timestamps, series.Values = []int64{1}, []float64{1}
		encoder.addSeries(series)
	}
	senders := map[string]uint64{}
	require.NoError(t, rangeMatcher{}.filterPage(encoder.finish(), func(page []byte) error {
		return decodePage(page, func(series Series) error {
			senders[series.Labels.Get("a")] = uint64(series.Sender)
			return nil
		})
	}))
	require.Equal(t, map[string]uint64{"single": 0, "pair": 7}, senders)
}
