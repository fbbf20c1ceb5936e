package watermark

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestRefusedRequestIsReportedUntilItCompletesOrIsOverdue(t *testing.T) {
	var log RefusalLog
	first, other := RequestKey{ContentLength: 1}, RequestKey{ContentLength: 2}
	summarize := func(now int64) Refusals { return log.Summarize(Request{}, now) }
	log.RecordRefusal(first, startClock, 0, 0)
	require.Equal(t, Refusals{IsRecent: true, HasNewRequest: true, Oldest: startClock}, summarize(second))
	require.Zero(t, summarize(minHoldTimeout), "the retry may have succeeded on another node")

	log.RecordRefusal(first, 0, minute, minute)
	log.RecordRefusal(other, startClock+second, minute, minute)
	require.Equal(t, Refusals{Oldest: startClock, Duration: minute}, summarize(minute+10*second))
	log.RecordCompletion(first, minute+10*second, minute+10*second)
	require.Equal(t, Refusals{Oldest: startClock + second}, summarize(minute+10*second))

	log.RecordCompletion(other, 2*minute, 2*minute+6*second)
	require.Equal(t, Refusals{HasSlowWrite: true}, summarize(2*minute+6*second))
}

func TestRefusedSampleOfAnUnknownProducerDoesNotBecomeTooLate(t *testing.T) {
	t.Parallel()
	f := newLiveFleet(8)
	write := Write{Producer: 100, Timestamp: f.getWatermark() - lateness + 10*second, Samples: 1}
	for backoff := second; backoff < 90*second; backoff *= 2 {
		f.refusals.RecordRefusal(RequestKey{}, write.Timestamp, f.getNow(), f.getNow())
		f.run(backoff)
	}
	f.save(write)
	f.refusals.RecordCompletion(RequestKey{}, f.getNow(), f.getNow())
	require.Empty(t, f.refusedIDs)
	f.run(2 * minute)
	require.LessOrEqual(t, f.getAge(), 30*second)
}

// The retry after the outage succeeds on another node, so this one goes on reporting the request.
func TestRequestThatAnOutageRefusedDoesNotProlongIt(t *testing.T) {
	t.Parallel()
	f := newLiveFleet(8)
	f.isDown[1] = true
	for elapsed := int64(0); elapsed <= 12*minute+5*second; elapsed += 5 * second {
		f.isDown[1] = elapsed < 12*minute
		f.refusals.RecordRefusal(RequestKey{}, 0, f.getNow(), f.getNow())
		f.run(5 * second)
	}
	f.run(maxHoldTimeout)
	require.LessOrEqual(t, f.getAge(), 30*second)
}

func TestOccasionalRefusalsDoNotHoldTheWatermarkForDeadProducers(t *testing.T) {
	t.Parallel()
	f := newLiveFleet(40)
	for index, s := range f.senders[:30] {
		s.end = f.clock
		f.refusals.RecordRefusal(RequestKey{ContentLength: int64(index)}, f.clock, f.getNow(), f.getNow())
		f.run(minute)
	}
	require.LessOrEqual(t, f.maxAge, 30*second)
}

func TestSenderThatSlowWritesKeepBehindIsNotAbandoned(t *testing.T) {
	t.Parallel()
	f := newLiveFleet(8)
	s := f.addQueueSender(queueSender{id: 100, interval: 5 * second, rate: 0.25})
	for range 300 {
		f.run(6 * second)
		f.refusals.RecordCompletion(RequestKey{}, f.getNow()-6*second, f.getNow())
		_, isOpen := f.machine.GetFault(f.getNow())
		require.False(t, isOpen)
	}
	s.rate = 10
	f.requireRecovery(t)
}

// blockSender refuses one request every 5 s. oldest is as in RecordRefusal.
func (f *fleet) blockSender(duration, oldest int64) {
	for range duration / (5 * second) {
		f.refusals.RecordRefusal(RequestKey{ContentLength: -2}, oldest, f.getNow(), f.getNow())
		f.run(5 * second)
	}
}

func TestBlockedRequestHoldsTheWatermarkOnlyWhileItIsProtected(t *testing.T) {
	t.Parallel()
	for _, isDecoded := range []bool{false, true} {
		f := newLiveFleet(8)
		write, oldest := Write{Producer: 100, Timestamp: f.clock, Samples: 1}, int64(0)
		if isDecoded {
			oldest = write.Timestamp
		}
		f.blockSender(9*minute, oldest)
		require.LessOrEqual(t, f.maxAge, 30*second, "its samples are within the lateness window")
		f.blockSender(maxBlockedTime-9*minute, oldest)
		require.LessOrEqual(t, f.getWatermark()-lateness, write.Timestamp)

		f.blockSender(maxHoldTimeout+15*second, oldest)
		f.maxAge = 0
		f.blockSender(hour, oldest)
		require.LessOrEqual(t, f.maxAge, 30*second)
		_, isOpen := f.machine.GetFault(f.getNow())
		require.False(t, isOpen, "a fault delays every alert")
	}
}

func TestBlockedFleetIsProtectedWithoutATimeout(t *testing.T) {
	t.Parallel()
	for _, interval := range []int64{20 * second, 6 * minute} {
		f := newFleet()
		f.addSenders(8, sender{interval: interval, next: startClock, speed: 500})
		f.run(20 * minute)
		for _, s := range f.senders {
			s.resumeAt = f.clock + 2*hour
		}
		f.blockSender(2*hour, 0)
		f.run(10 * minute)
		require.Empty(t, f.refusedIDs, "interval of %d s", interval/second)
		require.LessOrEqual(t, f.getAge(), 30*second)
	}
}

func TestPostponedRequestIsProtectedButIsNoFault(t *testing.T) {
	var log RefusalLog
	log.RecordPostponement(RequestKey{}, startClock, 0, 0)
	log.RecordPostponement(RequestKey{}, startClock, 10*minute, 10*minute)
	require.Equal(t, Refusals{Oldest: startClock - maxHoldTimeout, HasSlowWrite: true}, log.Summarize(Request{}, 10*minute))
	require.Equal(t, Refusals{Oldest: startClock - maxHoldTimeout}, log.Summarize(Request{}, 11*minute))
	log.RecordRefusal(RequestKey{}, startClock, 11*minute, 11*minute)
	require.Equal(t, Refusals{Oldest: startClock, Duration: minute, IsRecent: true}, log.Summarize(Request{}, 11*minute))
}

func TestRequestThatAServingNodeRefusesIsProtectedUntilAnOperatorMovesTheWatermark(t *testing.T) {
	t.Parallel()
	f := newLiveFleet(8)
	f.addQueueSender(queueSender{id: 101, interval: 5 * second, rate: 100})
	timestamp := f.clock
	f.blockSender(2*hour, 0)
	require.LessOrEqual(t, f.getWatermark()-lateness, timestamp)
	require.Equal(t, WaitRefusedRequest, f.machine.GetWait())

	f.minWatermark = f.clock
	f.blockSender(maxHoldTimeout+15*second, 0)
	f.maxAge = 0
	f.blockSender(hour, 0)
	require.LessOrEqual(t, f.maxAge, 30*second)
}

func TestOverloadOfANodesOnlySenderRefusesNoSample(t *testing.T) {
	t.Parallel()
	for _, duration := range []int64{15 * minute, 35 * minute, 2 * hour} {
		f := runOverloadOfOneSender(duration)
		require.Empty(t, f.refusedIDs, "overload of %d s", duration/second)
		require.LessOrEqual(t, f.getAge(), 30*second, "overload of %d s", duration/second)
	}
}

func TestOperatorEndsTheWaitForAnOverloadedNode(t *testing.T) {
	t.Parallel()
	f := newLiveFleet(8)
	f.addQueueSender(queueSender{id: 100, interval: 15 * second, rate: 100, backoff: 5 * second})
	f.isOverloaded[0] = true
	f.run(hour)
	require.Equal(t, WaitRefusedRequest, f.machine.GetWait())
	f.minWatermark = f.clock
	f.run(maxHoldTimeout + 15*second)
	f.maxAge = 0
	f.run(hour)
	require.LessOrEqual(t, f.maxAge, 30*second)
}
