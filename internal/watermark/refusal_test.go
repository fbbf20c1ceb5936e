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
