package backfill

import (
	"context"
	"time"

	"github.com/prometheus/prometheus/model/labels"

	"panedb/internal/api"
	"panedb/internal/coordinator"
	"panedb/internal/ingest"
	"panedb/internal/rules"
)

const deletionTimeout = time.Minute

// RegisterDeletion serves delete_series. It replies once every later query omits the samples.
func RegisterDeletion(server *api.Server, epochs *coordinator.Service, writes *ingest.Service, recorder *rules.Service) {
	server.HandleDeletion(func(ctx context.Context, matcherSets [][]*labels.Matcher, minTime, maxTime int64) error {
		// A node that cannot confirm the deletion, such as a removed one, refuses it before it has any effect.
		// A restarted node gets the current rules, which recorder reads.
		checkContext, cancelCheck := context.WithTimeout(ctx, deletionTimeout)
		defer cancelCheck()
		if _, err := epochs.SyncDocuments(checkContext); err != nil {
			return err
		}
		matcherSets = recorder.ExcludeMarkers(matcherSets)
		if err := recorder.KeepRecordedPoints(ctx, matcherSets, minTime, maxTime); err != nil { // It has its own timeouts.
			return err
		}
		ctx, cancel := context.WithTimeout(ctx, deletionTimeout)
		defer cancel()
		if err := writes.DeleteSeries(ctx, matcherSets, minTime, maxTime); err != nil {
			return err
		}
		if _, err := epochs.WaitEpoch(ctx, 0); err != nil {
			return ingest.ErrUnavailable.Errorf("the samples are deleted, but no epoch confirms that queries omit them; repeat the call: %w", err)
		}
		return nil
	})
}
