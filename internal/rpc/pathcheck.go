package rpc

import (
	"bytes"
	"context"
	"errors"
	"slices"
	"time"
)

const (
	// echoMethod returns its request. A path check sends echoBytes, more than any MTU, because a
	// link that drops only large packets still completes handshakes.
	echoMethod = "route.echo"
	echoBytes  = 16 << 10
	// A lossy link has healed once losslessEchoCount consecutive echoes need no retransmission.
	losslessEchoCount = 10

	relayedCheckTimeout   = 2 * time.Second
	minDirectCheckTimeout = time.Second
	// A cut between zones also affects many relays. So a check tries up to maxRelayCandidates, each
	// once the previous one has failed or has taken relayAttemptDelay.
	maxRelayCandidates = 3
	relayAttemptDelay  = 700 * time.Millisecond
)

// path is the way to a peer. The zero value is the direct one.
type path struct {
	relay string
	// isReversed is set if the peer cannot be dialed, so the connections that it has dialed carry all lanes.
	isReversed bool
}

// checkResult is how far the check of a path got.
type checkResult uint8

const (
	checkFailed checkResult = iota
	checkShookHands
	checkPassed
	checkPassedWithoutLoss
)

func echoRequest(_ context.Context, request []byte) ([]byte, error) { return bytes.Clone(request), nil }

// choosePath returns the path to a peer after current has failed, and false if none works.
// isCut is set if TCP has shown that the direct path fails. hasRecovered reports progress on current.
func (t *Transport) choosePath(address string, directory Directory, current path, isCut bool, hasRecovered func() bool) (path, bool) {
	startedAt := time.Now()
	fallback, timeout := path{relay: t.findRelay(address, directory, current.relay)}, relayedCheckTimeout
	switch isLossy := t.copyLink(address).loss.isLossy; {
	case fallback.relay != "" && (isCut || isLossy || current != path{}):
		return fallback, true
	case fallback.relay != "":
		timeout = min(max(minDirectCheckTimeout, 2*time.Since(startedAt)), relayedCheckTimeout)
	case current.relay != "" && hasRecovered():
		return current, true // Only new connections are slow.
	case !isLossy && t.canReachInReverse(address):
		fallback.isReversed = true
	default:
		return path{relay: current.relay}, false
	}
	// The direct path is tried last, so a peer that has just started or resumed is not relayed.
	switch result := t.checkPath(t.ctx, address, "", timeout, false); {
	case result == checkPassed, result == checkShookHands && fallback.isReversed:
		return path{}, true
	case result == checkFailed && fallback.relay != "" && hasRecovered():
		return path{}, true
	}
	return fallback, true
}

// findRelay returns the first relay whose path passes its check, or "". It tries current, unless that is "", and a few random ones.
func (t *Transport) findRelay(address string, directory Directory, current string) string {
	var candidates []string
	if current != "" {
		candidates = append(candidates, current)
	}
	for draw := 0; draw < 4*maxRelayCandidates && len(candidates) < maxRelayCandidates; draw++ {
		if relay := directory.ChooseRelay(address); relay != "" && !slices.Contains(candidates, relay) && !t.copyLink(relay).isFaulty {
			candidates = append(candidates, relay)
		}
	}
	ctx, cancel := context.WithCancel(t.ctx)
	defer cancel()
	results := make(chan string, len(candidates))
	for pendingCount := 0; pendingCount+len(candidates) > 0; {
		var nextAttempt <-chan time.Time
		if len(candidates) > 0 {
			relay, timeout := candidates[0], max(relayedCheckTimeout-time.Duration(pendingCount)*relayAttemptDelay, minDirectCheckTimeout)
			candidates, nextAttempt = candidates[1:], time.After(relayAttemptDelay)
			pendingCount++
			t.goroutines.Go(func() {
				if t.checkPath(ctx, address, relay, timeout, false) != checkPassed {
					relay = ""
				}
				results <- relay
			})
		}
		select {
		case relay := <-results:
			if pendingCount--; relay != "" {
				return relay
			}
		case <-nextAttempt:
		}
	}
	return ""
}

// checkPath dials a peer, which needs both directions, within timeout, and then has a large frame echoed within twice that.
// With measuresLoss it repeats the echo until a segment is lost, up to losslessEchoCount times.
func (t *Transport) checkPath(ctx context.Context, address, relay string, timeout time.Duration, measuresLoss bool) checkResult {
	dialContext, cancelDial := context.WithTimeout(ctx, timeout)
	defer cancelDial()
	stream, err := t.dialPeer(dialContext, address, relay)
	if err != nil {
		return checkFailed
	}
	ctx, cancel := context.WithTimeout(ctx, 2*timeout)
	defer cancel()
	context.AfterFunc(ctx, func() { closeSocket(stream) })
	request := frame{kind: kindRequest, name: echoMethod, payload: make([]byte, echoBytes)}
	reader, counter := newFrameReader(stream, func(uint64, int) bool { return false }), newSegmentCounter(stream)
	for request.callID = range uint64(losslessEchoCount) {
		_, writeError := stream.Write(request.appendTo(nil))
		if _, readError := reader.readFrame(); errors.Join(writeError, readError) != nil {
			return checkShookHands
		}
		if !measuresLoss || counter.takeCounts().lost > 0 {
			return checkPassed
		}
	}
	return checkPassedWithoutLoss
}

// canReachInReverse reports whether a peer answers on a connection that it has dialed.
func (t *Transport) canReachInReverse(address string) bool {
	t.mutex.RLock()
	c := t.findAccepted(address, "")
	t.mutex.RUnlock()
	if c == nil {
		return false
	}
	ctx, cancel := context.WithTimeout(t.ctx, minDirectCheckTimeout)
	defer cancel()
	_, err := c.call(ctx, echoMethod, nil, nil)
	return err == nil
}

// findAccepted returns the newest connection that a peer has dialed for a lane, else for any shared
// lane, else nil. It requires t.mutex.
func (t *Transport) findAccepted(address, lane string) (found *connection) {
	for _, c := range t.accepted[address] {
		if found == nil || found.key.lane != lane || c.key.lane == lane {
			found = c
		}
	}
	return found
}
