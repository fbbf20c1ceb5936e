package workload

import (
	"context"
	"net/http"
	"strconv"

	"panedb/test/faults/history"
)

// ProbeEpoch is IsServing with a query at the published epoch, which must be under 30 s old. It
// returns that epoch's number, or 0 if the node does not serve.
func (w *Workload) ProbeEpoch(ctx context.Context, nodeURL string) uint64 {
	if w.deliverBlock(ctx, nodeURL, w.fleet.ListSamples(w.fleet.Senders[0], 0, 0)) != http.StatusNoContent {
		return 0
	}
	answer := w.sendQuery(ctx, nodeURL, history.Query{Service: history.All, End: w.watermark.Load()})
	if number, err := strconv.ParseUint(answer.Epoch, 10, 64); err == nil && answer.Status == http.StatusOK {
		return number
	}
	return 0
}
