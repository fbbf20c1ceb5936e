package coordinator

import (
	"context"
	"fmt"
	"strconv"

	"panedb/internal/coordinator/clusterclock"
	"panedb/internal/coordinator/metadata"
)

// Lost nodes that were a majority of the metadata group can have published any watermark up to the clock, without a
// survivor's knowledge. Moving the watermark there would refuse the senders' backlogs, so answers wait for it instead.

// publishMinAnswerWatermark commits the bound that a forced recovery has saved on this node. It precedes the first epoch
// of a term. A cluster that has never been current gets none, since its watermark need not ever reach the clock.
func (s *Service) publishMinAnswerWatermark(ctx context.Context) error {
	state, bound := s.state.Get(), s.epochFile.record.Get().MinAnswerWatermark
	if state.Opened.LiveWatermark == 0 || bound <= max(state.Published.Watermark, getMinAnswerWatermark(state.Catalog, bound)) {
		return nil
	}
	return s.propose(ctx, metadata.Command{PutDocument: &metadata.PutDocument{Key: metadata.MinAnswerWatermarkKey, Value: strconv.AppendInt(nil, bound, 10)}})
}

// getMinAnswerWatermark returns the lowest watermark that an answer may have. It ignores a bound
// that is ahead of clock: that is from a clock that was fast, and no watermark could reach it.
func getMinAnswerWatermark(catalog *metadata.Catalog, clock int64) int64 {
	if bound := metadata.ParseTimeDocument(catalog.Documents[metadata.MinAnswerWatermarkKey].Value); bound <= clock+2*clusterclock.MaxSkew.Milliseconds() {
		return bound
	}
	return 0
}

func describeMinAnswerWatermark(watermark, bound int64) string {
	return fmt.Sprintf("no query is answered until the watermark, now %s, has reached %s, through which the nodes that were removed by force may have answered; "+
		"it follows the senders' backlogs, and POST /api/v1/admin/watermark ends the wait and refuses the older samples", formatTime(watermark), formatTime(bound))
}

// AnswerEpochs is the Service for clients' queries. It returns no epoch that covers less than an answer of a lost node may have (P2).
type AnswerEpochs struct{ *Service }

// ReadEpoch is Service.ReadEpoch. After a forced recovery it waits for up to coordinatorTimeout.
func (e AnswerEpochs) ReadEpoch(ctx context.Context) (Published, error) {
	published, err := e.Service.ReadEpoch(ctx)
	if err != nil || published.Watermark >= e.getBound() {
		return published, err
	}
	ctx, cancel := context.WithTimeout(ctx, coordinatorTimeout)
	defer cancel()
	return e.waitForBound(ctx)
}

// WaitEpoch is Service.WaitEpoch.
func (e AnswerEpochs) WaitEpoch(ctx context.Context, minWatermark int64) (Published, error) {
	published, err := e.Service.WaitEpoch(ctx, minWatermark)
	if err != nil || published.Watermark >= e.getBound() {
		return published, err
	}
	return e.waitForBound(ctx)
}

// getBound is current after the read of an epoch, which waits for the documents.
func (e AnswerEpochs) getBound() int64 {
	return getMinAnswerWatermark(e.getCatalog(), e.GetClusterTime().UnixMilli())
}

func (e AnswerEpochs) waitForBound(ctx context.Context) (Published, error) {
	bound := e.getBound()
	if _, err := e.published.WaitUntil(ctx, func(published Published) bool { return published.Watermark >= bound }); err != nil {
		return Published{}, ErrWatermarkNotReached.Errorf("%s", describeMinAnswerWatermark(e.published.Get().Watermark, bound))
	}
	return e.ReadEpoch(ctx)
}
