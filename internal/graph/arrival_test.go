package graph

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestNewRequestsGetTheCommonPeriodWhileMostRepeat(t *testing.T) {
	const period = 30 * time.Second
	var predictor arrivalPredictor
	sendRequests := func(count int) (predictions []prediction) {
		var history arrivalHistory
		for index := range int64(count) {
			start := index * period.Milliseconds()
			predictions = append(predictions, predictor.predictArrival(&history, arrival{time.UnixMilli(start), start}))
		}
		return predictions
	}
	periodic, speculative := prediction{period, 30_000, false}, prediction{period, 30_000, true}
	require.Equal(t, []prediction{{isSpeculative: true}, {}, periodic}, sendRequests(3))
	for range statisticsWindow {
		require.Equal(t, []prediction{speculative, periodic, periodic}, sendRequests(3))
	}
	require.True(t, predictor.expectsRepeats())
	for range statisticsWindow {
		sendRequests(1)
	}
	require.False(t, predictor.expectsRepeats())
}
