package work

import (
	"context"
	"strconv"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestGateLimitsOnlyColdQueriesOfASaturatedNode(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		queue := NewQueue(1)
		gate := NewGate(queue, nil)
		answer := func() error { return nil }
		// countAdmitted sends 100 cold queries that time out, and the warm one beside them.
		countAdmitted := func() int64 {
			var admittedCount atomic.Int64
			for index := range 100 {
				go func() {
					_ = gate.Run(strconv.Itoa(index), func() error {
						admittedCount.Add(1)
						time.Sleep(2 * wastedDuration)
						return context.Canceled
					})
				}()
			}
			synctest.Wait()
			require.NoError(t, gate.Run("warm", answer))
			time.Sleep(3 * wastedDuration)
			return admittedCount.Load()
		}
		require.EqualValues(t, 100, countAdmitted())
		require.EqualValues(t, 100, countAdmitted())

		for range 2 {
			go func() { _, _ = queue.Admit(t.Context(), time.Second) }()
		}
		require.EqualValues(t, 100, countAdmitted())
		require.EqualValues(t, minColdLimit, countAdmitted())
		time.Sleep(limitDuration)
		require.EqualValues(t, 100, countAdmitted())
	})
}
