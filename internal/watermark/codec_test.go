package watermark

import (
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"panedb/internal/wire"
)

func encodeTracker(tracker *Tracker) *wire.Decoder {
	var encoder wire.Encoder
	tracker.Encode(&encoder)
	return wire.NewDecoder(encoder.Bytes)
}

func TestReportsMergeAndRoundTrip(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var whole Tracker
		var parts [3]Tracker
		now := int64(0)
		for range rapid.IntRange(0, 60).Draw(t, "writeCount") {
			now += rapid.Int64Range(0, 3*second).Draw(t, "elapsed")
			write := Write{
				Producer: rapid.Uint64Range(0, 12).Draw(t, "producer"), Timestamp: startClock + rapid.Int64Range(-hour, hour).Draw(t, "offset"),
				Samples: 2, StaleMarkers: rapid.Uint32Range(0, 2).Draw(t, "staleMarkers"),
			}
			whole.Observe(now, []Write{write})
			parts[write.Producer%3].Observe(now, []Write{write})
		}
		request := Request{Clock: startClock + minute, Watermark: startClock, LiveWatermark: startClock, Lateness: lateness, ServingFor: now}
		var merged Progress
		for _, index := range rapid.Permutation([]int{0, 1, 2}).Draw(t, "order") {
			var encoder wire.Encoder
			request.Encode(&encoder)
			progress := parts[index].Progress(request, now)
			progress.Encode(&encoder)
			decoder := wire.NewDecoder(encoder.Bytes)
			require.Equal(t, request, DecodeRequest(decoder))
			merged.MergeAt(DecodeProgress(decoder), request.Watermark)
			require.NoError(t, decoder.Finish())
		}
		require.Equal(t, whole.Progress(request, now), merged)

		var restored Tracker
		decoder := encodeTracker(&whole)
		restored.Decode(decoder)
		require.NoError(t, decoder.Finish())
		require.Equal(t, encodeTracker(&whole), encodeTracker(&restored))
		require.Equal(t, whole.ListLagging(request, 100), restored.ListLagging(request, 100))
	})
}

func FuzzDecode(f *testing.F) {
	var tracker Tracker
	tracker.Observe(0, []Write{{Producer: 7, Timestamp: startClock, Samples: 3}})
	f.Add(encodeTracker(&tracker).Rest())
	f.Fuzz(func(_ *testing.T, data []byte) {
		var decoded Tracker
		decoded.Decode(wire.NewDecoder(data))
		progress := decoded.Progress(Request{Clock: startClock, Lateness: lateness}, 0)
		progress.Merge(DecodeProgress(wire.NewDecoder(data)))
		decoded.ApplyBarrier(1, Request{Clock: startClock, Watermark: startClock, LiveWatermark: startClock, Lateness: lateness})
		NewMachine(Config{PaneWidth: paneWidth, Lateness: lateness}, State{}, 0).Observe(Observation{Clock: startClock, Progress: progress, Serving: true})
	})
}

func BenchmarkProgressOf60000Producers(b *testing.B) {
	var tracker Tracker
	for scrape := range int64(3) {
		for id := range int64(60_000) {
			offset := scrape*20*second + id*7919%(20*second)
			tracker.Observe(offset, []Write{{Producer: uint64(id), Timestamp: startClock + offset, Samples: scrapeSize}})
		}
	}
	request := Request{Clock: startClock + 63*second, Watermark: startClock + 45*second, Lateness: lateness, ServingFor: hour}
	for b.Loop() {
		tracker.Progress(request, 63*second)
	}
}

func BenchmarkScrapeAndBarrierOf60000Producers(b *testing.B) {
	var tracker Tracker
	writes := make([]Write, 60_000)
	for clock := startClock; b.Loop(); clock += paneWidth {
		for id := range writes {
			writes[id] = Write{Producer: uint64(id), Timestamp: clock, Samples: scrapeSize}
		}
		tracker.Observe(clock-startClock, writes)
		tracker.ApplyBarrier(uint64(clock), Request{Clock: clock, Watermark: clock, LiveWatermark: clock, Lateness: lateness, ServingFor: hour})
	}
}
