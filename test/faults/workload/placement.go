package workload

import (
	"context"
	"math/rand/v2"
	"net/http"
	"net/url"
	"time"

	"panedb/internal/api"
)

// The bounds of the time between two changes of the placement mode.
const (
	minFlipInterval = 5 * time.Second
	maxFlipInterval = 40 * time.Second
)

// flipPlacement cycles through the modes, which warms up and drops every summary. A call may fail
// during a fault.
func (w *Workload) flipPlacement(ctx context.Context) {
	random := rand.New(rand.NewPCG(w.config.Seed, 1+readerCount))
	modes := []string{"maintain-all", "rebuild-all", "maintain-all", "auto"}
	for turn := 0; Sleep(ctx, minFlipInterval+time.Duration(random.Int64N(int64(maxFlipInterval-minFlipInterval)))); turn++ {
		mode := modes[turn%len(modes)]
		client := api.Client{URL: w.pickURL(random), Token: w.config.AdminToken, HTTP: w.client}
		err := client.Call(ctx, http.MethodPost, "/api/v1/admin/placement", url.Values{"mode": {mode}}, nil)
		w.Recorder.RecordNote("placement %s, error: %v", mode, err)
	}
}
