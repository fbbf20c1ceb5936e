package workload

import (
	"context"
	"strings"

	"panedb/test/faults/history"
)

// ReadRestored reads every sample, and the output of each recording rule, from a cluster that was restored from the
// backup with a number. It follows Drive. The watermark of that cluster must reach the time end, in milliseconds.
func (w *Workload) ReadRestored(ctx context.Context, urls []string, end int64, backup int) {
	if !w.config.OmitsWitnesses {
		w.readEverything(ctx, urls, end, backup)
		for index, expression := range history.Expressions {
			// Alerts start again after a restore.
			if w.config.HasRules && expression.Recorded != "" && !strings.Contains(expression.Recorded, "ALERTS") {
				w.requireAnswer(ctx, urls[index%len(urls)], history.Query{Expression: index, Service: history.All, Start: w.layout.Origin, End: end, Backup: backup})
			}
		}
	}
	w.readFleet(ctx, urls[0], backup)
}
