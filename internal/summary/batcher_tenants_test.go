package summary

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"panedb/internal/syncutil"
	"panedb/internal/tenant"
)

// timedRequest runs for its duration, and joins no batch.
type timedRequest time.Duration

func (timedRequest) canJoin(timedRequest, time.Duration) bool { return false }

func TestScanDoesNotWaitForThoseOfAnotherTenant(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b := &batcher[timedRequest]{tasks: syncutil.NewTaskGroup(), run: func(_ context.Context, requests []timedRequest, _ func()) { time.Sleep(time.Duration(requests[0])) }}
		start, flooding := time.Now(), batchOrder{tenant: tenant.MustParse("flooding")}
		for range 3 {
			go b.submit(t.Context(), timedRequest(time.Minute), flooding) //nolint:errcheck // The last call below follows these.
		}
		synctest.Wait()
		for range 2 {
			require.NoError(t, b.submit(t.Context(), timedRequest(time.Second), batchOrder{}))
		}
		require.Equal(t, 2*time.Second, time.Since(start))
		require.NoError(t, b.submit(t.Context(), timedRequest(time.Minute), flooding))
		require.Equal(t, 4*time.Minute, time.Since(start))
	})
}
