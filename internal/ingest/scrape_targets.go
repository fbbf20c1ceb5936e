package ingest

import (
	"cmp"
	"context"
	"regexp"
	"slices"
	"strings"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/model/value"

	"panedb/internal/ingest/batch"
	"panedb/internal/ingest/otlp"
	"panedb/internal/partition"
	"panedb/internal/topology"
)

// The Collector's prometheus receiver adds the labels of a target's own target_info to its resource. A failed scrape has
// none, so its up and its stale markers get another otlp.ResourceHashLabel than the series of the target. The labels of a
// point depend on no state, so the two sets of series stay. But each ends the other:
//
//   - The stale markers of a failure end the live resource that has all attributes of theirs and more, if there is only one.
//   - The first success after that ends the failing resources that have only some of its attributes.

// scrape is the part of a request with one resource and timestamp, if that has the metric up or a stale marker.
type scrape struct {
	// labels are those of one of its rows. attributes are those of its resource as labels, without those that extra_label sets.
	labels, attributes         labels.Labels
	timestamp                  int64
	sender                     partition.SenderID
	isUp, hasFailed, hasMarker bool
}

// scrapedResource is the up series of one resource, with the labels of its target_info.
type scrapedResource struct {
	*recentSeries
	attributes labels.Labels
}

// failureMetrics matches the series of a failed scrape.
var failureMetrics = labels.MustNewMatcher(labels.MatchRegexp, model.MetricNameLabel, otlp.UpName+"|"+otlp.TargetInfoName+"|scrape_.+")

type scrapeKey struct {
	resource  *otlp.Resource
	timestamp int64
}

func (r *request) isStaleMarker(row *batch.Row) bool {
	if sample := r.batch.GetHistogram(row); sample != nil {
		return value.IsStaleNaN(sample.Sum)
	}
	return value.IsStaleNaN(row.Value)
}

// recordFailedScrape adds point to r.failedScrapes if it is an up of 0.
func (r *request) recordFailedScrape(point *otlp.PointRows) {
	if row := &r.batch.Rows[point.Start]; point.Target != nil && row.Value == 0 && !r.isStaleMarker(row) {
		if r.failedScrapes == nil {
			r.failedScrapes = map[scrapeKey]bool{}
		}
		r.failedScrapes[scrapeKey{point.Target, row.Timestamp}] = true
	}
}

func (r *request) listScrapes(points []otlp.PointRows, extraLabels map[string]string) map[topology.PartitionID][]*scrape {
	known, scrapes := map[scrapeKey]*scrape{}, map[topology.PartitionID][]*scrape{}
	for index := range points {
		point := &points[index]
		if point.Target == nil || !r.isRowSaved(point.Start) {
			continue
		}
		row := &r.batch.Rows[point.Start]
		key := scrapeKey{point.Target, row.Timestamp}
		found := known[key]
		if found == nil {
			found = &scrape{labels: r.batch.GetLabels(row), attributes: point.Target.ListLabels(extraLabels, r.batch.GetReplicaLabels()), timestamp: row.Timestamp, sender: row.Sender}
			// A write that removes the hash has only one set of series.
			if known[key] = found; found.labels.Has(r.cluster.PartitionLabel) && found.getHash() == point.Target.GetHash() {
				scrapes[row.Partition] = append(scrapes[row.Partition], found)
			}
		}
		if r.isStaleMarker(row) {
			found.hasMarker = true
		} else {
			found.isUp, found.hasFailed = found.isUp || row.Value != 0, found.hasFailed || row.Value == 0
		}
	}
	return scrapes
}

func (s *scrape) getHash() string { return s.labels.Get(otlp.ResourceHashLabel) }

func (s *scrape) selectMetric(name string, minSeriesCount int) recentSelection {
	matchers := []*labels.Matcher{labels.MustNewMatcher(labels.MatchEqual, model.MetricNameLabel, name)}
	for _, label := range []string{model.JobLabel, model.InstanceLabel} {
		matchers = append(matchers, labels.MustNewMatcher(labels.MatchEqual, label, s.labels.Get(label)))
	}
	return recentSelection{matchers, s.timestamp, minSeriesCount}
}

// readMetric returns the series of name with the job and the instance of each of scrapes. It
// omits a sole one if the scrape has saved its own up.
func (s *Service) readMetric(ctx context.Context, id topology.PartitionID, scrapes []*scrape, name string) ([][]recentSeries, error) {
	selections, found := make([]recentSelection, len(scrapes)), make([][]recentSeries, len(scrapes))
	for index, scrape := range scrapes {
		if selections[index] = scrape.selectMetric(name, 1); name == otlp.UpName && (scrape.isUp || scrape.hasFailed) {
			selections[index].minSeriesCount = 2
		}
	}
	return found, s.readRecentSeries(ctx, id, selections, func(page []recentSeries) error {
		for _, series := range page {
			if index := series.selectionIndex; !haveConflictingLabels(series.labels, scrapes[index].labels) {
				found[index] = append(found[index], series)
			}
		}
		return nil
	})
}

func (s *Service) listTargetEndings(ctx context.Context, id topology.PartitionID, scrapes []*scrape) (endings []seriesEnding, err error) {
	upLists, err := s.readMetric(ctx, id, scrapes, otlp.UpName)
	if err != nil {
		return nil, err
	}
	var split []*scrape
	var splitUpLists [][]recentSeries
	for index, scrape := range scrapes {
		if slices.ContainsFunc(upLists[index], func(up recentSeries) bool { return up.labels.Get(otlp.ResourceHashLabel) != scrape.getHash() }) {
			split, splitUpLists = append(split, scrape), append(splitUpLists, upLists[index])
		}
	}
	infoLists, err := s.readMetric(ctx, id, split, otlp.TargetInfoName)
	for index, scrape := range split {
		own, others := scrape.describeResources(splitUpLists[index], infoLists[index])
		if scrape.isUp {
			endings = append(endings, scrape.endFailures(own, others)...)
		} else {
			endings = append(endings, scrape.endSuccess(own, others)...)
		}
	}
	return endings, err
}

// describeResources omits the other resources whose attributes are not known. own has no samples if its up is not saved.
func (s *scrape) describeResources(ups, infos []recentSeries) (own *recentSeries, others []scrapedResource) {
	own = new(recentSeries)
	for index := range ups {
		up := &ups[index]
		hash := up.labels.Get(otlp.ResourceHashLabel)
		position := slices.IndexFunc(infos, func(info recentSeries) bool { return info.labels.Get(otlp.ResourceHashLabel) == hash })
		switch {
		case hash == s.getHash():
			own = up
		case hash == "":
			others = append(others, scrapedResource{up, labels.EmptyLabels()})
		case position >= 0:
			others = append(others, scrapedResource{up, infos[position].labels})
		}
	}
	return own, others
}

// endFailures acts on every success of a replica, since the other replica can have kept own alive. Its markers end only itself.
func (s *scrape) endFailures(own *recentSeries, others []scrapedResource) (endings []seriesEnding) {
	for _, other := range others {
		// The labels that the write has added are in every series.
		attributes := labels.NewBuilder(other.attributes)
		s.labels.Range(func(label labels.Label) {
			if !s.attributes.Has(label.Name) {
				attributes.Del(label.Name)
			}
		})
		if (s.sender != 0 || resumesAt(own, s.timestamp)) && other.getStateAt(s.timestamp-1) == stateZero && hasAttributes(s.attributes, attributes.Labels()) {
			endings = append(endings, s.newEnding(other.recentSeries, s.timestamp, failureMetrics))
		}
	}
	return endings
}

// resumesAt reports whether a series has ended before timestamp, or has missed two scrapes. A Collector that restarts sends no stale markers.
func resumesAt(up *recentSeries, timestamp int64) bool {
	count, _ := slices.BinarySearchFunc(up.samples, timestamp, func(sample recentSample, target int64) int { return cmp.Compare(sample.timestamp, target) })
	if up.getStateAt(timestamp-1) == stateEnded {
		return true
	} else if count < 2 {
		return false
	}
	last, previous := up.samples[count-1].timestamp, up.samples[count-2].timestamp
	return timestamp-last > (last-previous)*5/2
}

// endSuccess also ends own at a success that has arrived before s. A target that was failing already has stale markers only when it is removed.
func (s *scrape) endSuccess(own *recentSeries, others []scrapedResource) (endings []seriesEnding) {
	if own.getStateAt(s.timestamp-1) == stateNonzero || own.getStateAt(s.timestamp) == stateNonzero {
		return nil
	}
	others = slices.DeleteFunc(others, func(other scrapedResource) bool { return !hasAttributes(other.attributes, s.attributes) })
	isLive := func(other scrapedResource) bool { return other.getStateAt(s.timestamp-1) == stateNonzero }
	liveIndex := slices.IndexFunc(others, isLive)
	if liveIndex >= 0 && (!s.hasMarker || own.getStateAt(s.timestamp-1) == stateZero || slices.ContainsFunc(others[liveIndex+1:], isLive)) {
		return nil
	} else if liveIndex >= 0 {
		endings = append(endings, s.newEnding(others[liveIndex].recentSeries, s.timestamp))
	}
	for _, other := range others {
		next := slices.IndexFunc(other.samples, func(sample recentSample) bool { return sample.timestamp > s.timestamp && sample.state == stateNonzero })
		if next >= 0 && own.getStateAt(other.samples[next].timestamp-1) == stateZero {
			endings = append(endings, s.newEnding(own, other.samples[next].timestamp, failureMetrics))
		}
	}
	return endings
}

// newEnding selects the series of the resource of up.
func (s *scrape) newEnding(up *recentSeries, timestamp int64, restrictions ...*labels.Matcher) seriesEnding {
	matchers := append(restrictions, labels.MustNewMatcher(labels.MatchEqual, otlp.ResourceHashLabel, up.labels.Get(otlp.ResourceHashLabel)))
	up.labels.Range(func(label labels.Label) {
		switch {
		case isResourceSpecific(label.Name):
		case label.Name == model.JobLabel || label.Name == model.InstanceLabel:
			matchers = append(matchers, labels.MustNewMatcher(labels.MatchEqual, label.Name, label.Value))
		default: // target_info can lack the labels of the target, which are attributes of points, or have joined values.
			matchers = append(matchers, labels.MustNewMatcher(labels.MatchRegexp, label.Name, "(.*;)?"+regexp.QuoteMeta(label.Value)+"(;.*)?|"))
		}
	})
	return seriesEnding{recentSelection: recentSelection{matchers: matchers, timestamp: timestamp}, sender: s.sender}
}

// isResourceSpecific is true for the labels in which the series of one target differ.
func isResourceSpecific(name string) bool {
	return name == model.MetricNameLabel || name == otlp.ResourceHashLabel || strings.HasPrefix(name, otlp.ScopeLabelPrefix)
}

// haveConflictingLabels reports whether two series are of different targets, such as those of two values of an extra_label.
func haveConflictingLabels(first, second labels.Labels) (haveConflict bool) {
	first.Range(func(label labels.Label) {
		other := second.Get(label.Name)
		haveConflict = haveConflict || other != "" && !isResourceSpecific(label.Name) && !containsValue(other, label.Value) && !containsValue(label.Value, other)
	})
	return haveConflict
}

// hasAttributes reports whether all has each label of some.
func hasAttributes(all, some labels.Labels) (hasAll bool) {
	hasAll = true
	some.Range(func(label labels.Label) {
		hasAll = hasAll && (isResourceSpecific(label.Name) || containsValue(all.Get(label.Name), label.Value))
	})
	return hasAll
}

// containsValue allows for the joined values of attributes such as k8s.pod.name and k8s_pod_name.
func containsValue(joined, text string) bool {
	return strings.Contains(otlp.ValueSeparator+joined+otlp.ValueSeparator, otlp.ValueSeparator+text+otlp.ValueSeparator)
}
