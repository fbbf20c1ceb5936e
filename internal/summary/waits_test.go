package summary

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"panedb/internal/tenant"
	"panedb/internal/work"
)

// runSharedReads admits arrivalCount reads of one window function in each second, and serves servedCount, until one is refused.
func runSharedReads(t *testing.T, b *backlog, arrivalCount, servedCount int, duration time.Duration) (waiting []*admission, refusedAfter time.Duration) {
	for start := time.Now(); time.Since(start) < duration; time.Sleep(time.Second) {
		for range arrivalCount {
			admitted, err := b.admit(work.WithAge(t.Context(), 0), newCostedRequest(1, 1, 10*time.Millisecond), 64)
			if err != nil {
				require.ErrorIs(t, err, work.ErrOverloaded)
				return waiting, time.Since(start)
			}
			waiting = append(waiting, admitted)
		}
		for range min(servedCount, len(waiting)) {
			b.release(waiting[0], true)
			waiting = waiting[1:]
		}
	}
	return waiting, 0
}

func TestLastingOverloadRefusesNewQueriesAtOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var b backlog
		waiting, refusedAfter := runSharedReads(t, &b, 100, 50, 5*time.Minute)
		require.InDelta(t, (2*longWait + coldStartDuration).Seconds(), refusedAfter.Seconds(), 2)

		requireAdmission := func(age time.Duration, request *fillRequest, cause string) {
			admitted, err := b.admit(work.WithAge(t.Context(), age), request, 64)
			require.NoError(t, err, cause)
			b.release(admitted, true)
		}
		requireAdmission(longWait, newCostedRequest(1, 1, 10*time.Millisecond), "the next scan of a running query")
		requireAdmission(0, newCostedRequest(1, 1, time.Millisecond), "a cheaper read")
		foreign := newCostedRequest(1, 1, 10*time.Millisecond)
		foreign.origin.Tenant = tenant.MustParse("other")
		requireAdmission(0, foreign, "a read of another tenant")
		for _, served := range waiting[:len(waiting)-500] {
			b.release(served, true)
		}
		requireAdmission(0, newCostedRequest(1, 1, 10*time.Millisecond), "the remaining reads have waited for 5 s")
	})
}

func TestSharedScansAreNotReservedDuringALastingOverload(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		o, request := &owner{service: &Service{}}, newCostedRequest(1, 1, 0)
		isReserved := func() bool { return o.chooseOrigin([]*fillRequest{request, request}, []*fill{{}}).IsReserved }
		runSharedReads(t, &o.backlog, 100, 50, time.Minute)
		require.True(t, isReserved(), "a cold start")
		_, refusedAfter := runSharedReads(t, &o.backlog, 100, 50, time.Minute)
		require.Positive(t, refusedAfter)
		require.False(t, isReserved())
		time.Sleep(congestionTimeout)
		require.True(t, isReserved())
	})
}

func TestLongQueueWithShortWaitsRefusesNothing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var b backlog
		slow, err := b.admit(t.Context(), newCostedRequest(1, 1, 10*time.Millisecond), 64)
		require.NoError(t, err)
		_, refusedAfter := runSharedReads(t, &b, 100, 100, 5*time.Minute)
		require.Zero(t, refusedAfter, "one slow read is no overload")
		b.release(slow, true)
	})
}

// This is an expected failure: the correct result is a refusal, since the read will not be served within Grafana's timeout.
func TestFirstMinuteOfAnOverloadAdmitsHopelessReads(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var b backlog
		waiting, refusedAfter := runSharedReads(t, &b, 100, 20, time.Minute)
		require.Zero(t, refusedAfter, "unexpected pass: the bug is fixed")
		require.Greater(t, len(waiting)/20, int(work.MaxAge.Seconds()))
	})
}
