package query

import (
	"context"
	"fmt"
	"time"

	"panedb/internal/errid"
	"panedb/internal/topology"
)

// ErrWatermarkBehind reports a watermark that is too old for the request.
var ErrWatermarkBehind = errid.Define("watermark-behind", errid.Unavailable)

// maxWatermarkAge is how far the watermark may be behind both the clock and the
// requested time before an answer counts as incomplete.
const maxWatermarkAge = 2 * time.Minute

// describeOldWatermark returns "" unless the watermark is too old to cover the
// requested time. A new cluster, whose watermark is 0, has nothing to miss.
func (e *Engine) describeOldWatermark(published topology.Published, requested int64) string {
	watermark, now := published.Watermark, e.config.GetClusterTime().UnixMilli()
	if watermark == 0 || min(now, requested) <= watermark+maxWatermarkAge.Milliseconds() {
		return ""
	}
	age := (time.Duration(now-watermark) * time.Millisecond).Round(time.Second)
	return fmt.Sprintf("the watermark %s is %s behind the clock", topology.FormatExactTime(watermark), age)
}

// historyEndTimeout exceeds the 20 s for which the watermark waits for producers that have ended within a history.
const historyEndTimeout = 30 * time.Second

// waitForEndOfHistory reports whether the watermark has followed the senders of a new cluster to about now.
func (e *Engine) waitForEndOfHistory(ctx context.Context, now int64) bool {
	if e.config.IsHistoryEnding == nil || !e.config.IsHistoryEnding() {
		return false
	}
	ctx, cancel := context.WithTimeout(ctx, historyEndTimeout)
	defer cancel()
	_, err := e.config.Epochs.WaitEpoch(ctx, now-maxWatermarkAge.Milliseconds())
	return err == nil
}

// listInfos returns the facts of c that Grafana must show to its user.
func (c Coverage) listInfos() []string {
	var infos []string
	if c.QuantileError > 0 {
		infos = append(infos, c.describeQuantileError())
	}
	if 100*c.LaggingProducers > c.Producers {
		infos = append(infos, fmt.Sprintf("%d of %d producers are lagging behind the watermark %s; their late samples will correct this answer",
			c.LaggingProducers, c.Producers, topology.FormatExactTime(c.Watermark)))
	}
	return infos
}

func (c Coverage) describeQuantileError() string {
	return fmt.Sprintf("the answer is approximate: quantile_over_time_by has a relative error of up to %g%%", 100*c.QuantileError)
}
