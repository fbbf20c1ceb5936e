package store

import (
	"math"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"panedb/internal/tenant"
)

func TestScanWindowsReturnsOnlyTheWindowsOfBlocks(t *testing.T) {
	s, random := openTestStore(t, Options{}), rand.New(rand.NewPCG(1, 2))
	ids := s.createHost("host", 20)
	const stepCount = 1500
	for step := range int64(stepCount) {
		s.appendScrape(testStartTime+step*minute+random.Int64N(2), ids[step/200:20-step/150], Saved)
		if step%750 == 749 {
			s.checkpoint()
		}
	}
	s.advance(testStartTime + stepCount*minute)
	reader, err := s.OpenReader(s.epoch, tenant.Anonymous)
	require.NoError(t, err)
	defer reader.Close()
	for range 100 {
		minTime, maxTime := testStartTime+(random.Int64N(600)-100)*minute, s.epoch.Watermark-random.Int64N(300)*minute
		stride := Stride{Width: minute << random.IntN(9)}
		stride.Interval = stride.Width + 1 + random.Int64N(minute<<random.IntN(10))
		var expected, actual [][3]int64
		require.NoError(t, reader.Scan(ids, minTime, maxTime, func(index int, samples *Samples) {
			for i, timestamp := range samples.Timestamps {
				if (timestamp-minTime)%stride.Interval < stride.Width {
					expected = append(expected, [3]int64{int64(index), timestamp, int64(math.Float64bits(samples.Values[i]))})
				}
			}
		}))
		require.NoError(t, reader.ScanWindows(ids, minTime, maxTime, stride, func(index int, samples *Samples) {
			for i, timestamp := range samples.Timestamps {
				actual = append(actual, [3]int64{int64(index), timestamp, int64(math.Float64bits(samples.Values[i]))})
			}
		}))
		require.Equal(t, expected, actual)
	}
}
