package summary

import (
	"context"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"panedb/internal/operator"
	"panedb/internal/topology"
)

func TestNewestLiveWaiterIsAdmittedFirst(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		semaphore := &orderedSemaphore{freeCount: 1}
		require.NoError(t, semaphore.acquire(t.Context(), newestFirst))
		admitted := make(chan int, 4)
		for index := range cap(admitted) {
			ctx, cancel := context.WithCancel(t.Context())
			defer cancel()
			go func() {
				if semaphore.acquire(ctx, newestFirst) == nil {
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

func TestOldestWaiterIsAdmittedFirstIfRequested(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		semaphore, admitted := &orderedSemaphore{}, make(chan int, 3)
		for index := range cap(admitted) {
			go func() {
				if semaphore.acquire(t.Context(), oldestFirst) == nil {
					admitted <- index
					semaphore.release()
				}
			}()
			synctest.Wait()
		}
		semaphore.release()
		require.Equal(t, []int{0, 1, 2}, []int{<-admitted, <-admitted, <-admitted})
	})
}

func TestAdmissionOrderDependsOnClassAndClusterSize(t *testing.T) {
	small := topology.NewStaticMap(make([]string, maxSmallClusterSize), 1, 1)
	large := topology.NewStaticMap(make([]string, maxSmallClusterSize+1), 1, 1)
	require.Equal(t, oldestFirst, getAdmissionOrder(small, classWarmUp, false))
	require.Equal(t, newestFirst, getAdmissionOrder(small, classStandard, false))
	require.Equal(t, oldestFirst, getAdmissionOrder(large, classStandard, false))
	require.Equal(t, newestFirst, getAdmissionOrder(large, classStandard, true))
	require.Equal(t, newestFirst, getAdmissionOrder(large, classPinned, false))
}

func TestRebuildsThatFillTheirClassYieldToWarmUps(t *testing.T) {
	s := &Service{serveSlots: newSlots(), config: Config{View: topology.StaticView{}}}
	occupy := func(class class, count int64) { s.serveSlots[class].freeCount -= count }
	occupy(classCheap, slotCounts[classCheap])
	occupy(classStandard, 1)
	require.Equal(t, operator.PriorityQuery, s.choosePriority(classCheap))
	occupy(classWarmUp, 1)
	require.Equal(t, operator.PriorityRebuild, s.choosePriority(classCheap))
	require.Equal(t, operator.PriorityQuery, s.choosePriority(classStandard))
}
