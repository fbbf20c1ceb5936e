package coordinator

import (
	"context"
	"slices"
	"strconv"
	"time"

	"panedb/internal/coordinator/epoch"
	"panedb/internal/coordinator/metadata"
	"panedb/internal/replica"
)

// RaiseHistoryEnd makes the watermark cover the imported or restored samples up to newestTime, or up to the
// clock if that is earlier. The watermark still waits for the backlogs of senders.
func (s *Service) RaiseHistoryEnd(ctx context.Context, newestTime int64) error {
	return s.raiseTimeDocument(ctx, metadata.HistoryEndKey, newestTime)
}

// AdvanceWatermark closes the panes that end by target and by the clock, whatever senders still have to send.
func (s *Service) AdvanceWatermark(ctx context.Context, target int64) error {
	return s.raiseTimeDocument(ctx, metadata.MinWatermarkKey, target)
}

// IsLoadingHistory reports whether the cluster has a watermark and has never been current. That follows the slowest sender.
func (s *Service) IsLoadingHistory() bool {
	directive, _ := s.agent.getDirective()
	return directive.Request.Watermark != 0 && directive.Request.LiveWatermark == 0
}

// HasLiveWatermark reports whether this node knows that the cluster has had a current watermark.
func (s *Service) HasLiveWatermark() bool {
	directive, _ := s.agent.getDirective()
	return directive.Request.LiveWatermark != 0
}

// GetMinRetention returns this node's Config.Retention. That of the cluster is no shorter, unless a size limit applies.
func (s *Service) GetMinRetention() time.Duration { return s.config.Retention }

// IsHistoryEnding reports whether the cluster's first current watermark is about to be published, or has just been.
// A node without partitions learns that only from the coordinator.
func (s *Service) IsHistoryEnding() bool {
	directive, age := s.agent.getDirective()
	if age >= epoch.MaxDirectiveAge {
		return false
	}
	request := directive.Request
	if request.LiveWatermark != 0 {
		return request.IsCurrent(request.Watermark)
	}
	return slices.ContainsFunc(s.host.Statuses(), func(status replica.Status) bool {
		if status.Group == replica.MetadataGroup {
			return false
		}
		progress := s.config.Partitions.Progress(status.Group.Partition(), request)
		return progress.HasCurrentSamples(request)
	})
}

func (s *Service) raiseTimeDocument(ctx context.Context, key string, target int64) error {
	target = min(target, s.GetClusterTime().UnixMilli())
	for {
		previous, _ := s.GetDocument(key)
		if metadata.ParseTimeDocument(previous) >= target {
			return nil
		}
		isReplaced, err := s.ReplaceDocument(ctx, key, previous, strconv.AppendInt(nil, target, 10))
		if isReplaced || err != nil {
			return err
		}
		if _, err := s.SyncDocuments(ctx); err != nil {
			return err
		}
	}
}
