package ingest

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"panedb/internal/partition"
	"panedb/internal/topology"
	"panedb/internal/wire"
)

// deliveryCheckInterval is how often an unanswered delivery checks for new leaders and for requests that have ended.
// An overloaded node has thousands, so the interval grows to 1/checkAgeDivisor of the delivery's age, up to maxDeliveryCheckInterval.
const (
	deliveryCheckInterval    = 100 * time.Millisecond
	maxDeliveryCheckInterval = 500 * time.Millisecond
	checkAgeDivisor          = 8
)

// delivery takes the shares that a round has for one node through one session with that node.
type delivery struct {
	service *Service
	target  topology.NodeID
	// isDelayed is set if the shares have waited for the end of a round.
	isDelayed bool
	startedAt time.Time
	ctx       context.Context
	cancel    context.CancelFunc
	header    messageHeader // of the next message
	local     session       // if target is this node

	// mutex is held except during the wait for the target. The request of a member reuses its memory once the
	// member has its reply, so the samples of sent must not be read after that wait.
	mutex sync.Mutex
	timer *time.Timer
	// sent has the shares of the session, in the order of their replies.
	sent []*share
	*deliveryBuffers
}

// deliveryBuffers is the memory of a delivery that is reused.
type deliveryBuffers struct {
	shares   sharePool
	columns  partition.Samples
	commands []byte // of the shares that local followers have resolved
	message  wire.Encoder
}

var deliveryBuffersPool = sync.Pool{New: func() any { return new(deliveryBuffers) }}

// sharePool holds the shares that are in use. Its capacity holds earlier ones.
type sharePool []*share

// acquireShare returns a share with arbitrary contents.
func (p *sharePool) acquireShare() *share {
	index := len(*p)
	if *p = slices.Grow(*p, 1)[:index+1]; (*p)[index] == nil {
		(*p)[index] = new(share)
	}
	return (*p)[index]
}

// runDelivery gives a reply to each of members, which have one target and the order of sortShares.
func (s *Service) runDelivery(members []*share, isDelayed bool) {
	d := &delivery{service: s, target: members[0].route.target, isDelayed: isDelayed, startedAt: time.Now(), deliveryBuffers: deliveryBuffersPool.Get().(*deliveryBuffers)}
	if members[0].request.usesRounds() {
		d.header.kind = messageStep
	}
	if isDelayed {
		d.header.delayedCount = countRequests(members)
	}
	d.ctx, d.cancel = context.WithCancel(context.Background())
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.timer = time.AfterFunc(deliveryCheckInterval, d.releaseMembers)
	for isInFlight := false; isInFlight || len(members) > 0; {
		isInFlight = d.exchangeShares(d.prepareShares(members))
		members, d.header.delayedCount = d.settleShares(d.sent), 0
		if !isInFlight {
			d.sent = nil
		}
	}
	d.finish()
}

func countRequests(shares []*share) int {
	var requests []*request
	for _, share := range shares {
		if !slices.Contains(requests, share.request) {
			if requests = append(requests, share.request); len(requests) == maxDelayedCount {
				break
			}
		}
	}
	return len(requests)
}

func (d *delivery) finish() {
	d.cancel()
	d.timer.Stop()
	for _, used := range d.shares {
		*used = share{members: used.members}
	}
	d.shares, d.commands = d.shares[:0], d.commands[:0]
	d.columns.Reset()
	if cap(d.message.Bytes) <= maxPooledBytes {
		deliveryBuffersPool.Put(d.deliveryBuffers)
	}
}

// prepareShares returns the shares to send for members.
func (d *delivery) prepareShares(members []*share) (prepared []*share) {
	for len(members) > 0 {
		count, combined := countCombinableShares(members), d.shares.acquireShare()
		combined.combineShares(members[:count], &d.columns)
		if members = members[count:]; d.resolveOnFollower(combined) {
			prepared = append(prepared, combined)
		} else {
			prepared = append(prepared, d.prepareShares(d.settleShares([]*share{combined}))...)
		}
	}
	return prepared
}

// settleShares passes the replies of shares to their members, unless they are in flight. It returns
// the members that must be sent again at once, because keys were missing.
func (d *delivery) settleShares(shares []*share) (repeated []*share) {
	for _, sent := range shares {
		if sent.reply.kind == replyInFlight {
			continue
		}
		sent.splitReply(func(member *share) {
			if member.reply.kind == replyNewSeries && (len(member.reply.indexes) == 0 || member.request.supplyKeys(member)) {
				repeated = append(repeated, member)
			} else {
				member.request.unanswered.Done()
			}
		})
	}
	return repeated
}

// exchangeShares sends one message, and updates the replies of d.sent. It reports whether the session continues.
func (d *delivery) exchangeShares(shares []*share) (isInFlight bool) {
	s := d.service
	for _, share := range shares {
		share.reply = shareReply{kind: replyInFlight}
	}
	d.sent = append(slices.Clip(shares), d.sent...)
	if d.target == s.config.View.LocalNode() {
		d.local.addProposal(s.proposeShares(d.ctx, shares, s.getLocalFlushDelay(d.isDelayed)))
		d.mutex.Unlock()
		d.local.wait(d.ctx, messageStep)
		d.mutex.Lock()
		return d.local.collectReplies(d.ctx.Err() != nil)
	}
	encodeRequest(&d.message, d.header, shares)
	d.mutex.Unlock()
	response, err := s.callWrite(d.ctx, d.target, d.message.Bytes)
	d.mutex.Lock()
	if err == nil {
		d.header.ticket, err = s.decodeResponse(d.target, response, d.sent)
	}
	for _, share := range d.sent {
		if err != nil || d.header.ticket == 0 && share.reply.kind == replyInFlight {
			d.header.ticket, share.reply = 0, shareReply{err: cmp.Or(err, errNotConfirmed)}
		}
	}
	d.header.kind = d.header.getNextKind()
	return d.header.ticket != 0
}

// releaseMembers fails the members whose requests have ended, or for whose partitions the View names a
// new leader: a paused or unreachable target gives no error of its own. With the last one it ends the delivery.
func (d *delivery) releaseMembers() {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	isAwaited := false
	for _, sent := range d.sent {
		for index, part := range sent.members {
			if part.share == nil {
				continue
			}
			leader := d.service.config.View.Leader(sent.partition)
			if part.share.request.ctx.Err() == nil && (leader == 0 || leader == d.target || leader == part.share.route.presumedLeader) {
				isAwaited = true
				continue
			}
			sent.members[index].share, part.share.reply = nil, shareReply{err: errNotConfirmed}
			part.share.request.unanswered.Done()
		}
	}
	if isAwaited {
		d.timer.Reset(min(max(time.Since(d.startedAt)/checkAgeDivisor, deliveryCheckInterval), maxDeliveryCheckInterval))
	} else {
		d.cancel()
	}
}
