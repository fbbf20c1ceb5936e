package workload

import (
	"context"
	"net/http"

	"panedb/test/faults/history"
)

// IsAvailable is IsServing with a query at the published epoch, which must be under 30 s old.
func (w *Workload) IsAvailable(ctx context.Context, nodeURL string) bool {
	return w.deliverBlock(ctx, nodeURL, w.fleet.ListSamples(w.fleet.Senders[0], 0, 0)) == http.StatusNoContent &&
		w.sendQuery(ctx, nodeURL, history.Query{Service: history.All, End: w.watermark.Load()}).Status == http.StatusOK
}
