package watermark

import (
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"panedb/internal/wire"
)

// partitionLog feeds one Tracker with a barrier each second, 5 s after which a pane closes.
type partitionLog struct {
	Tracker
	request Request
	epoch   uint64
}

func newPartitionLog() *partitionLog {
	l := &partitionLog{request: Request{Clock: startClock - second, Lateness: lateness, ServingFor: hour}}
	l.run(second, nil)
	return l
}

// run calls send, if not nil, after each barrier with the time since startClock.
func (l *partitionLog) run(duration int64, send func(offset int64)) {
	for range duration / second {
		l.epoch++
		l.request.Clock += second
		l.request.ServingFor += second
		l.request.Watermark = floorTo(l.request.Clock-5*second, paneWidth)
		l.request.LiveWatermark = l.request.Watermark
		l.ApplyBarrier(l.epoch, l.request)
		if send != nil {
			send(l.request.Clock - startClock)
		}
	}
}

func (l *partitionLog) write(offset int64, samples uint32) {
	l.Observe(l.request.Clock-startClock, []Write{{Producer: 1, Timestamp: startClock + offset, Samples: samples}})
}

func (l *partitionLog) sendEvery10Seconds(offset int64) {
	if offset%(10*second) == 0 {
		l.write(offset, 4)
	}
}

func (l *partitionLog) restartAfter(downtime int64) {
	l.Decode(encodeTracker(&l.Tracker))
	l.request.Clock += downtime
	l.request.ServingFor = 0
}

func (l *partitionLog) listBehind() []BehindProducer {
	behind, _ := l.ListBehind(l.epoch)
	return behind
}

func TestCompleteTimeStopsAtTheFirstGapOfABacklog(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		l := newPartitionLog()
		l.run(minute, l.sendEvery10Seconds)
		l.restartAfter(4 * minute)
		missingParts := map[int64]int{}
		var parts []int64
		for offset := 70 * second; offset <= 5*minute; offset += 10 * second {
			parts, missingParts[offset] = append(parts, offset, offset), 2
		}
		for _, offset := range rapid.Permutation(parts).Draw(t, "order") {
			l.write(offset, 2)
			missingParts[offset]--
			if rapid.Bool().Draw(t, "skipsBarrier") {
				continue
			}
			l.run(second, nil)
			var expected []BehindProducer
			for gap := 70 * second; expected == nil && startClock+gap <= l.request.Watermark; gap += 10 * second {
				if missingParts[gap] > 0 || gap > 5*minute {
					expected = []BehindProducer{{Producer: 1, FirstSeen: startClock + 10*second, IsRecovering: true, CompleteThrough: startClock + gap - 1}}
				}
			}
			require.Equal(t, expected, l.listBehind())
		}
	})
}

func TestOutagesDoNotCountAsSilence(t *testing.T) {
	l := newPartitionLog()
	l.run(minute, l.sendEvery10Seconds)
	l.run(25*second, nil)
	beforeOutage := l.epoch
	l.restartAfter(hour)
	l.run(silenceTimeout, nil)
	expected := BehindProducer{Producer: 1, FirstSeen: startClock + 10*second, IsRecovering: true, CompleteThrough: startClock + 70*second - 1}
	require.Equal(t, []BehindProducer{expected}, l.listBehind())
	l.run(second, nil)
	earlier, _ := l.ListBehind(l.epoch - 1)
	require.Equal(t, []BehindProducer{expected}, earlier)
	expected.IsSilent = true
	require.Equal(t, []BehindProducer{expected}, l.listBehind())
	_, isRecorded := l.ListBehind(beforeOutage)
	require.False(t, isRecorded)
}

func TestGapThatIsNeverFilledTimesOut(t *testing.T) {
	l := newPartitionLog()
	l.run(minute, l.sendEvery10Seconds)
	l.restartAfter(5 * minute)
	l.run(silenceTimeout, l.sendEvery10Seconds)
	require.Equal(t, []BehindProducer{{Producer: 1, FirstSeen: startClock + 10*second, IsRecovering: true, CompleteThrough: startClock + 70*second - 1}}, l.listBehind())
	l.run(20*second, l.sendEvery10Seconds)
	require.Empty(t, l.listBehind())
}

func TestSeveralScrapePathsAreNotLagging(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		phases := rapid.SliceOfN(rapid.Int64Range(0, 29), 2, 4).Draw(t, "phases")
		l := newPartitionLog()
		scrapePaths := func(offset int64) {
			for path, phase := range phases {
				if offset/second%30 == phase {
					l.write(offset, uint32(10+100*path))
				}
			}
		}
		l.run(4*minute, scrapePaths)
		l.run(3*minute, func(offset int64) {
			require.Zero(t, l.Progress(l.request, offset).Lagging)
			require.Empty(t, l.listBehind())
			scrapePaths(offset)
		})
		l.run(50*second, nil)
		require.Len(t, l.ListLagging(l.request, 10), 1)
	})
}

func TestBurstsOfScrapesDoNotLengthenThePeriod(t *testing.T) {
	for _, ages := range [][]int64{{5 * second, 0}, {0, 5 * second}} {
		l := newPartitionLog()
		l.run(minute, func(offset int64) {
			if offset%(5*second) == 0 {
				l.write(offset, 4)
			}
		})
		l.run(40*second, func(offset int64) {
			if offset%(10*second) == 0 {
				l.write(offset-ages[0], 4)
				l.write(offset-ages[1], 4)
			}
		})
		l.run(10*second, nil)
		require.Equal(t, []BehindProducer{{Producer: 1, FirstSeen: startClock + 5*second, CompleteThrough: startClock + 105*second - 1}}, l.listBehind(), ages)
	}
}

func TestOneOffPushIsNotExpectedBack(t *testing.T) {
	l := newPartitionLog()
	var writes []Write
	for age := minute; age >= 0; age -= 10 * second {
		writes = append(writes, Write{Producer: 1, Timestamp: startClock - age, Samples: 1})
	}
	l.Observe(0, writes)
	l.run(35*second, nil)
	l.run(minute, func(int64) {
		require.Empty(t, l.ListLagging(l.request, 10))
		require.Len(t, l.listBehind(), 1, "it may be the first batch of a sender")
		require.True(t, l.listBehind()[0].IsSilent, "it holds no step")
	})
	l.run(10*second, nil)
	l.run(12*minute, func(int64) {
		require.Empty(t, l.ListLagging(l.request, 10))
		require.Empty(t, l.listBehind())
	})
}

func TestSilentAndRefusedProducersAreListedForADay(t *testing.T) {
	l := newPartitionLog()
	l.run(minute, l.sendEvery10Seconds)
	l.run(hour, nil)
	l.restartAfter(minute)
	expected := LaggingProducer{Newest: startClock + minute, Interval: 10 * second, LastHeard: startClock + minute}
	require.Equal(t, []LaggingProducer{expected}, l.ListLagging(l.request, 10))

	l.run(second, nil)
	l.Observe(0, []Write{{Producer: 1, Timestamp: startClock + 70*second, Samples: 4, IsRefused: true}})
	expected.LastHeard, expected.IsRefused = l.request.Clock, true
	l.run(24*hour, nil)
	require.Equal(t, []LaggingProducer{expected}, l.ListLagging(l.request, 10))
	require.Equal(t, Progress{Silent: 1}, l.Progress(l.request, 0))
	l.run(minute, nil)
	require.Empty(t, l.ListLagging(l.request, 10))
}

func TestSilentProducersAreBoundedUnderChurn(t *testing.T) {
	l := newPartitionLog()
	var lastID uint64
	l.run(20*minute, func(offset int64) {
		for range 10 {
			lastID++
			for age := 2 * second; age >= 0; age -= second {
				l.Observe(offset, []Write{{Producer: lastID, Timestamp: startClock + offset - age, Samples: 1}})
			}
		}
	})
	l.run(11*minute, nil)
	require.Empty(t, l.producers)
	require.InDelta(t, maxSilentProducers*15/16, len(l.silent), maxSilentProducers/16)
	require.Contains(t, l.silent, lastID)
}

func TestVersion1CheckpointOpens(t *testing.T) {
	encoder := wire.Encoder{Bytes: []byte{1, 1}}
	encoder.Uint64(9)
	encoder.Uvarint(7)
	encoder.Varint(startClock)
	for _, value := range []uint64{15_000, 15_000, 3, 0, 3} {
		encoder.Uvarint(value)
	}
	var tracker Tracker
	decoder := wire.NewDecoder(encoder.Bytes)
	tracker.Decode(decoder)
	require.NoError(t, decoder.Finish())
	request := Request{Clock: startClock + hour, Watermark: startClock + 15*second, LiveWatermark: startClock, Lateness: lateness}
	require.Equal(t, []LaggingProducer{{Series: 7, Newest: startClock, Interval: 15_000, LastHeard: startClock}}, tracker.ListLagging(request, 10))
	require.True(t, tracker.Progress(request, 0).isStalled)
	tracker.ApplyBarrier(1, request)
	require.Equal(t, request.getRefusalLimit(startClock), tracker.Progress(request, 0).hold)
}

func TestGapsAndEndedProducersOfLoadedHistoryAreNoBacklog(t *testing.T) {
	var tracker Tracker
	request := Request{Clock: startClock - 16*second, Lateness: lateness, ServingFor: hour}
	for offset := -15 * minute; offset <= 0; offset += 10 * second {
		if offset != -10*minute {
			tracker.Observe(0, []Write{{Producer: 1, Timestamp: startClock + offset, Samples: 4}})
		}
		if offset < -9*minute {
			tracker.Observe(0, []Write{{Producer: 2, Timestamp: startClock + offset, Samples: 4}})
		}
		if offset%minute == 0 {
			request.Clock, request.Watermark = request.Clock+second, startClock+offset
			tracker.ApplyBarrier(uint64(request.Clock), request)
		}
	}
	request = Request{Clock: startClock + minute, Watermark: startClock, LiveWatermark: startClock, Lateness: lateness}
	tracker.ApplyBarrier(uint64(request.Clock), request)
	tracker.Observe(minute, []Write{{Producer: 2, Timestamp: startClock - 595*second, Samples: 1}})
	require.Equal(t, request.getRefusalLimit(startClock), tracker.Progress(request, minute).hold)
}

// The producer has not paused, since its older scrapes have kept arriving.
func TestOneLateScrapeOfASilentProducerIsNoBacklog(t *testing.T) {
	for scrapeCount, expectedHold := range map[int64]int64{1: Unbounded, 5: startClock + 110*second + lateness - lateness/20} {
		l := newPartitionLog()
		l.run(minute, l.sendEvery10Seconds)
		l.run(7*minute, nil)
		l.write(5*second, 4)
		l.run(minute, nil)
		for scrape := range scrapeCount {
			l.write(70*second+scrape*10*second, 4)
		}
		l.request.Clock += minute
		l.run(second, nil)
		require.Equal(t, expectedHold, l.producers[0].getHold(l.request, l.request.Clock-startClock, l.servingTime), "%d scrapes", scrapeCount)
	}
}

func TestSlowPublicationIsNoOutage(t *testing.T) {
	l := newPartitionLog()
	l.run(minute, l.sendEvery10Seconds)
	l.request.Clock += 27 * second
	require.False(t, l.Progress(l.request, 87*second).isStalled)
	l.run(second, nil)
	require.Equal(t, []BehindProducer{{Producer: 1, FirstSeen: startClock + 10*second, CompleteThrough: startClock + 70*second - 1}}, l.listBehind())
}

func TestDelayedProducerIsListedAmongManyThatHaveStopped(t *testing.T) {
	delayed := LaggingProducer{Instance: "delayed", Newest: hour - 3*minute, LastHeard: hour}
	lagging := []LaggingProducer{delayed}
	for index := range int64(600) {
		lagging = append(lagging, LaggingProducer{Newest: index, LastHeard: index + second})
	}
	listed := TruncateLagging(lagging, 500)
	require.Len(t, listed, 500)
	require.Equal(t, []LaggingProducer{{LastHeard: second}, delayed}, []LaggingProducer{listed[0], listed[499]})
}
