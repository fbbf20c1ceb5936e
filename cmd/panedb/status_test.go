package main

import (
	"testing"

	"github.com/stretchr/testify/require"

	"panedb/internal/node"
)

func TestStatusWithProducersAndNoWatermarkNamesTheWait(t *testing.T) {
	var status node.Status
	require.Contains(t, describeWatermark(status), "no sample has arrived")
	status.Producers = 1
	require.Contains(t, describeWatermark(status), "awaits further senders")
}
