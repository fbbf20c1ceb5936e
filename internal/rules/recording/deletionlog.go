package recording

import (
	"context"
	"slices"
	"strings"
	"sync"

	"panedb/internal/compiler"
	"panedb/internal/ingest"
	"panedb/internal/rules/ruleeval"
	"panedb/internal/topology"
)

// Alert rules evaluate a step again when its samples change, and must not do so because of a deletion. So each
// command that removes samples is logged before any epoch shows it, and stays until its steps are settled.

const (
	deletionLogKey = "recent-deletions"
	// maxLoggedBytes bounds the selectors of the log, and maxPendingDeletions its entries.
	maxLoggedBytes = 256 << 10
)

// deletionLog is the document deletionLogKey. It needs topology.ClusterVersion3.
type deletionLog struct {
	// No step after the Watermark of an entry has read its samples. One without Selectors stands for any series.
	Entries []loggedDeletion `json:"entries"`

	parseOnce sync.Once
	parsed    []ruleeval.RecentDeletion
}

type loggedDeletion struct {
	Deletion
	// EpochWatermark, unless it is 0, is that of the epoch with the number ID, which still shows the samples. It needs topology.ClusterVersion7.
	EpochWatermark int64 `json:"epochWatermark,omitempty"`
}

// ListRecentDeletions returns the deletions whose samples an unsettled step can have read. The caller must not modify them.
func (s *Service) ListRecentDeletions() []ruleeval.RecentDeletion {
	log := s.deletionLog.getValue()
	log.parseOnce.Do(func() {
		for _, entry := range log.Entries {
			matcherSets, _ := compiler.Parser().ParseMetricSelectors(entry.Selectors) // ruleset.FormatSelector has printed them.
			log.parsed = append(log.parsed, ruleeval.RecentDeletion{
				ID: entry.ID, EpochWatermark: entry.EpochWatermark, MatcherSets: matcherSets, MinTime: entry.MinTime, MaxTime: entry.MaxTime, Watermark: entry.Watermark,
			})
		}
	})
	return log.parsed
}

// putEntry replaces an entry with the ID and key of added. Beyond the limits, it merges the oldest entries.
func (l *deletionLog) putEntry(added loggedDeletion, settledTime int64) {
	l.Entries = append(slices.DeleteFunc(l.Entries, func(entry loggedDeletion) bool {
		return entry.Watermark <= settledTime || entry.ID == added.ID && entry.getKey() == added.getKey()
	}), added)
	size := 0
	for index, merged := range slices.Backward(l.Entries) {
		if size += len(strings.Join(merged.Selectors, "")); size > maxLoggedBytes || len(l.Entries)-index > maxPendingDeletions {
			for _, older := range l.Entries[:index] {
				merged.MinTime, merged.MaxTime, merged.Watermark = min(merged.MinTime, older.MinTime), max(merged.MaxTime, older.MaxTime), max(merged.Watermark, older.Watermark)
			}
			merged.Selectors, merged.EpochWatermark = nil, 0
			l.Entries = slices.Replace(l.Entries, 0, index+1, merged)
			return
		}
	}
}

// newLogEntry describes a command that removes the samples of deletion through maxTime.
func newLogEntry(deletion Deletion, maxTime int64) Deletion {
	return Deletion{Selectors: deletion.Selectors, MinTime: deletion.MinTime, MaxTime: min(deletion.MaxTime, maxTime)}
}

// sendLoggedCommand calls sendCommand, which removes the samples of entries.
func (s *Service) sendLoggedCommand(ctx context.Context, sendCommand func() error, entries ...Deletion) error {
	if len(s.GetRuleSet().AlertsByID) == 0 || !s.hasVersion3() {
		return sendCommand()
	}
	published, err := s.Config.Cluster.SyncDocuments(ctx)
	if err != nil {
		return err
	}
	// The first watermark stays if this node fails.
	id, watermark := published.Number, published.Watermark+deletionTimeout.Milliseconds()
	var epochWatermark int64
	if s.Config.Cluster.Map().ClusterVersion >= topology.ClusterVersion7 {
		epochWatermark = published.Watermark
	}
	putEntry := func(next *deletionLog) error {
		for _, entry := range entries {
			entry.ID, entry.Watermark = id, watermark
			next.putEntry(loggedDeletion{entry, epochWatermark}, published.GetSettledTime())
		}
		return nil
	}
	if err := s.deletionLog.updateValue(ctx, putEntry); err != nil {
		return err
	} else if _, err := s.Config.Cluster.SyncDocuments(ctx); err != nil {
		return err
	} else if err := sendCommand(); err != nil {
		return err
	} else if published, err = s.Config.Cluster.WaitEpoch(ctx, 0); err != nil {
		return newUnconfirmedError(err)
	}
	watermark = published.Watermark
	return s.deletionLog.updateValue(ctx, putEntry)
}

func newUnconfirmedError(err error) error {
	return ingest.ErrUnavailable.Errorf("the samples are deleted, but no epoch confirms that queries omit them; repeat the call: %w", err)
}
