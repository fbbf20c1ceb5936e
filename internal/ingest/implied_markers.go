package ingest

import (
	"context"
	"math"
	"slices"
	"strings"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/model/value"
	"golang.org/x/sync/errgroup"

	"panedb/internal/ingest/batch"
	"panedb/internal/ingest/otlp"
	"panedb/internal/partition"
	"panedb/internal/topology"
)

// Some OTLP points end series whose labels they do not have. After such points are saved, the node looks
// those series up, and saves a stale marker in each. A resend repeats both steps.

// seriesEnding ends the live series of a selection at its timestamp.
type seriesEnding struct {
	recentSelection
	sender partition.SenderID
	// labelCount, unless it is 0, skips the series with another number of labels.
	labelCount int
	// up, unless it is empty, is one of the selection. It skips all series but those that isReplacedInfo finds for it.
	up labels.Labels
	// markedSeries, if it is set, skips all unless one of those has a stale marker at the timestamp of that selection.
	markedSeries *recentSelection
}

// maxConcurrentEndings bounds the partitions in which one request ends series at once.
const maxConcurrentEndings = 8

// saveImpliedMarkers follows the saving of points.
func (r *request) saveImpliedMarkers(ctx context.Context, points []otlp.PointRows, extraLabels map[string]string) error {
	if r.cluster.ClusterVersion < topology.ClusterVersion7 {
		return nil
	}
	scrapes, endings := r.listScrapes(points, extraLabels), map[topology.PartitionID][]seriesEnding{}
	for index := range points {
		if point := &points[index]; point.OmittedLabel != "" && r.isRowSaved(point.Start+1) {
			r.addBoundEndings(endings, &r.batch.Rows[point.Start+1], point.OmittedLabel)
		}
	}
	if len(scrapes)+len(endings) == 0 {
		return nil
	}
	var group errgroup.Group
	group.SetLimit(maxConcurrentEndings)
	for id := range topology.PartitionID(len(r.cluster.Partitions)) {
		if len(scrapes[id])+len(endings[id]) > 0 {
			group.Go(func() error { return r.service.endPartitionSeries(ctx, id, endings[id], scrapes[id]) })
		}
	}
	return group.Wait()
}

func (s *Service) endPartitionSeries(ctx context.Context, id topology.PartitionID, pending []seriesEnding, scrapes []*scrape) error {
	err := s.endTargets(ctx, id, scrapes, func(added ...seriesEnding) (err error) {
		if pending = append(pending, added...); len(pending) >= maxRecentSelections {
			pending, err = nil, s.endSeries(ctx, id, pending)
		}
		return err
	})
	if err != nil {
		return err
	}
	return s.endSeries(ctx, id, pending)
}

func (r *request) isRowSaved(index int) bool {
	return !r.isRowRefused[index] && !r.batch.Rows[index].IsDropped()
}

// addBoundEndings takes the _count of an ended histogram or summary, which lacks the values of boundLabel.
func (r *request) addBoundEndings(endings map[topology.PartitionID][]seriesEnding, count *batch.Row, boundLabel string) {
	set := r.batch.GetLabels(count)
	name, isCount := strings.CutSuffix(set.Get(model.MetricNameLabel), "_count")
	if !isCount {
		return
	} else if boundLabel == model.BucketLabel {
		name += "_bucket"
	}
	matchers := append(listEqualMatchers(labels.NewBuilder(set).Set(model.MetricNameLabel, name).Labels()), labels.MustNewMatcher(labels.MatchNotEqual, boundLabel, ""))
	ending := seriesEnding{recentSelection: recentSelection{matchers: matchers, timestamp: count.Timestamp}, sender: count.Sender, labelCount: len(matchers)}
	for id := range topology.PartitionID(len(r.cluster.Partitions)) {
		// Without the partition label, each quantile has a partition of its own.
		if id == count.Partition || boundLabel == model.QuantileLabel && !set.Has(r.cluster.PartitionLabel) {
			endings[id] = append(endings[id], ending)
		}
	}
}

func listEqualMatchers(set labels.Labels) (matchers []*labels.Matcher) {
	set.Range(func(label labels.Label) {
		matchers = append(matchers, labels.MustNewMatcher(labels.MatchEqual, label.Name, label.Value))
	})
	return matchers
}

// removeUnmarkedEndings applies seriesEnding.markedSeries.
func (s *Service) removeUnmarkedEndings(ctx context.Context, id topology.PartitionID, endings []seriesEnding) ([]seriesEnding, error) {
	var conditional []*seriesEnding
	var selections []recentSelection
	for index := range endings {
		if ending := &endings[index]; ending.markedSeries != nil {
			conditional, selections = append(conditional, ending), append(selections, *ending.markedSeries)
		}
	}
	err := s.readRecentSeries(ctx, id, selections, func(page []recentSeries) error {
		for _, series := range page {
			if index, hasSample := series.searchSamples(selections[series.selectionIndex].timestamp); hasSample && series.samples[index].state == stateEnded {
				conditional[series.selectionIndex].markedSeries = nil
			}
		}
		return nil
	})
	return slices.DeleteFunc(endings, func(ending seriesEnding) bool { return ending.markedSeries != nil }), err
}

func (s *Service) endSeries(ctx context.Context, id topology.PartitionID, endings []seriesEnding) error {
	endings, err := s.removeUnmarkedEndings(ctx, id, endings)
	if err != nil {
		return err
	}
	selections := make([]recentSelection, len(endings))
	for index := range endings {
		selections[index] = endings[index].recentSelection
	}
	return s.readRecentSeries(ctx, id, selections, func(page []recentSeries) error {
		if len(page) == 0 {
			return nil
		}
		markers, err := s.startRequest()
		if err != nil {
			return err
		}
		defer markers.release()
		markers.acquireBuffer()
		output := &markers.batch
		output.SetTenant(getTenant(ctx))
		for index := range page {
			found, ending := &page[index], &endings[page[index].selectionIndex]
			if found.canEndAt(ending.timestamp) && (ending.labelCount == 0 || found.labels.Len() == ending.labelCount) && (ending.up.IsEmpty() || isReplacedInfo(found, page, ending)) {
				series := output.BindLabels(found.labels)
				series.Sender, output.HasSenders = ending.sender, output.HasSenders || ending.sender != 0
				output.AddFloat(&series, ending.timestamp, math.Float64frombits(value.StaleNaN))
			}
		}
		if output.SeriesMajor = true; output.Err() != nil {
			return output.Err()
		}
		return markers.saveSamples(ctx) // The sender has not sent them, so their refusals are none of its own.
	})
}
