package rpc

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestWindowFillsALinkWithAShortQueue(t *testing.T) {
	for _, bytesPerSecond := range []int{50e6, 500e6} {
		for _, roundTrip := range []time.Duration{200 * time.Microsecond, 4 * time.Millisecond, 40 * time.Millisecond} {
			var window fragmentWindow
			var now, busyUntil, queueDelay time.Duration
			var ackTimes []time.Duration
			sentBytes := 0
			for now < 10*time.Second {
				for window.isOpen() {
					queueDelay = max(busyUntil-now, 0)
					busyUntil = now + queueDelay + maxFragmentBytes*time.Second/time.Duration(bytesPerSecond)
					ackTimes, sentBytes = append(ackTimes, busyUntil+roundTrip), sentBytes+maxFragmentBytes
					window.recordSent(maxFragmentBytes, time.Time{}.Add(now))
				}
				now, ackTimes = ackTimes[0], ackTimes[1:]
				window.recordAck(time.Time{}.Add(now))
				if now > time.Second {
					require.Less(t, queueDelay, 10*time.Millisecond+roundTrip/2, "%d bytes/s, %s", bytesPerSecond, roundTrip)
				}
			}
			require.Greater(t, sentBytes, 9*bytesPerSecond, "%s", roundTrip)
		}
	}
}
