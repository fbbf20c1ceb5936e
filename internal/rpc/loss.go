package rpc

import (
	"net"
	"syscall"

	"golang.org/x/sys/unix"
)

// TCP hides packet loss as stalls of random length, between which a link passes any check. So loss
// is read from the kernel's counts of retransmissions. Unlike delays, those do not grow when a
// process is paused or short of CPU.

const (
	// toleratedLossRate is the share of the segments that a link may lose indefinitely.
	toleratedLossRate = 0.05
	// A link is lossy once it has lost lossyExcess segments beyond that rate. One tick adds at most
	// maxExcessPerTick, so that a single burst does not suffice.
	lossyExcess      = 7
	maxExcessPerTick = 3
)

// segmentCounts counts TCP segments with data.
type segmentCounts struct{ sent, lost int32 }

// lossScore is a cumulative-sum test of a link's loss rate.
type lossScore struct {
	isLossy bool
	excess  float64
}

func (s *lossScore) recordSegments(counts segmentCounts) {
	added := min(float64(counts.lost)-toleratedLossRate*float64(counts.sent), maxExcessPerTick)
	s.excess = min(max(s.excess+added, 0), lossyExcess)
	s.isLossy = s.isLossy || s.excess >= lossyExcess
}

// segmentCounter reads the counts of one socket. The zero value counts nothing.
type segmentCounter struct {
	socket     syscall.RawConn
	total      segmentCounts
	ackedBytes uint64
}

// newSegmentCounter returns the counter of the TCP socket under a stream.
func newSegmentCounter(stream net.Conn) (counter segmentCounter) {
	if socket, isSocket := unwrapStream(stream).(syscall.Conn); isSocket {
		counter.socket, _ = socket.SyscallConn() // It is nil after an error.
	}
	return counter
}

// readInfo returns nil unless the socket is open.
func (c *segmentCounter) readInfo() (info *unix.TCPInfo) {
	if c.socket != nil {
		_ = c.socket.Control(func(descriptor uintptr) { // It fails for a closed socket.
			if read, err := unix.GetsockoptTCPInfo(int(descriptor), unix.IPPROTO_TCP, unix.TCP_INFO); err == nil {
				info = read
			}
		})
	}
	return info
}

// isRetransmitting reports whether the oldest unacknowledged segment has timed out repeatedly.
func (c *segmentCounter) isRetransmitting() bool {
	info := c.readInfo()
	return info != nil && info.Retransmits > 1
}

// takeCounts returns the segments since its last result. Those of a socket that delivers nothing are
// left for later, because its peer may be down.
func (c *segmentCounter) takeCounts() segmentCounts {
	info, previous := c.readInfo(), c.total
	if info == nil || info.Bytes_acked == c.ackedBytes {
		return segmentCounts{}
	}
	// A retransmission that the peer reports as a duplicate was no loss.
	c.total, c.ackedBytes = segmentCounts{sent: int32(info.Data_segs_out), lost: int32(info.Total_retrans - info.Dsack_dups)}, info.Bytes_acked
	return segmentCounts{sent: c.total.sent - previous.sent, lost: c.total.lost - previous.lost}
}
