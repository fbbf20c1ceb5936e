package summary

import (
	"context"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"
)

func TestNewestLiveWaiterIsAdmittedFirst(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		semaphore := &stackSemaphore{freeCount: 1}
		require.NoError(t, semaphore.acquire(t.Context()))
		admitted := make(chan int, 4)
		for index := range cap(admitted) {
			ctx, cancel := context.WithCancel(t.Context())
			defer cancel()
			go func() {
				if semaphore.acquire(ctx) == nil {
					admitted <- index
					semaphore.release()
				}
			}()
			synctest.Wait()
			if index == 2 {
				cancel()
				synctest.Wait()
			}
		}
		semaphore.release()
		require.Equal(t, []int{3, 1, 0}, []int{<-admitted, <-admitted, <-admitted})
		synctest.Wait()
		require.EqualValues(t, 1, semaphore.freeCount)
	})
}
