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
	"panedb/internal/serieskey"
	"panedb/internal/topology"
)

// The Collector's prometheus receiver adds the labels of a target's own target_info to its resource. A failed scrape has
// none, so its up and its stale markers get another otlp.ResourceHashLabel than the series of the target. The labels of a
// point depend on no state, so the two sets of series stay. But each ends the other:
//
//   - The stale markers of a failure end the live resource that has all attributes of theirs and more, if there is only one.
//   - The first success after that ends the failing resources that have only some of its attributes.
//
// If a write removes or overwrites the hash, the two sets differ only in otlp.PromotedLabels, if at all, and in their target_info.

// scrape is the part of a request with one resource and timestamp, if that has the metric up or a stale marker.
type scrape struct {
	// labels are those of its up, or else of a stale marker. attributes are those of its resource as
	// labels, without those that extra_label sets. With isHashRemoved, they are the promoted ones of labels.
	labels, attributes         labels.Labels
	timestamp                  int64
	sender                     partition.SenderID
	isUp, hasFailed, hasMarker bool
	isHashRemoved              bool
}

// scrapedResource is the up series of one resource, with the labels of its target_info.
type scrapedResource struct {
	*recentSeries
	attributes labels.Labels
}

// failureMetrics matches the series of a failed scrape.
var failureMetrics = labels.MustNewMatcher(labels.MatchRegexp, model.MetricNameLabel, otlp.UpName+"|"+otlp.TargetInfoName+"|scrape_.+")

var upAndInfoMetrics = labels.MustNewMatcher(labels.MatchRegexp, model.MetricNameLabel, otlp.UpName+"|"+otlp.TargetInfoName)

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
	// The scrapes of one resource share their labels.
	attributes, seriesLabels := map[*otlp.Resource]labels.Labels{}, map[serieskey.Hash]labels.Labels{}
	for index := range points {
		point := &points[index]
		if point.Target == nil || !r.isRowSaved(point.Start) {
			continue
		}
		row := &r.batch.Rows[point.Start]
		key := scrapeKey{point.Target, row.Timestamp}
		found, isKnown := known[key]
		if !isKnown {
			found = &scrape{timestamp: row.Timestamp, sender: row.Sender}
			known[key] = found
		}
		if !isKnown || found.hasOnlyMarkers() && !r.isStaleMarker(row) {
			if seriesLabels[row.Hash].IsEmpty() {
				seriesLabels[row.Hash] = r.batch.GetLabels(row)
			}
			found.labels = seriesLabels[row.Hash]
			if found.isHashRemoved = point.Target.IsScraped() && found.getHash() != point.Target.GetHash(); found.isHashRemoved {
				found.attributes = found.labels.MatchLabels(true, otlp.PromotedLabels...)
			} else if found.attributes = attributes[point.Target]; found.attributes.IsEmpty() {
				found.attributes = point.Target.ListLabels(extraLabels, r.batch.GetReplicaLabels())
				attributes[point.Target] = found.attributes
			}
		}
		if !isKnown && found.labels.Has(r.cluster.PartitionLabel) && (found.isHashRemoved || found.getHash() == point.Target.GetHash()) {
			scrapes[row.Partition] = append(scrapes[row.Partition], found)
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

func (s *scrape) hasOnlyMarkers() bool { return !s.isUp && !s.hasFailed }

// hasResourceOf takes the labels of an up with the job and the instance of s.
func (s *scrape) hasResourceOf(set labels.Labels) bool {
	return set.Get(otlp.ResourceHashLabel) == s.getHash() &&
		(!s.isHashRemoved || !slices.ContainsFunc(otlp.PromotedLabels, func(name string) bool { return set.Get(name) != s.labels.Get(name) }))
}

// mayAffect is false if the state of up makes it of no interest to endFailures or endSuccess.
func (s *scrape) mayAffect(up *recentSeries) bool {
	if s.isUp {
		return up.getStateAt(s.timestamp-1) == stateZero || up.findSampleAfter(s.timestamp, stateZero) >= 0
	}
	return s.hasMarker && up.getStateAt(s.timestamp-1) == stateNonzero || up.findSampleAfter(s.timestamp, stateNonzero) >= 0
}

// endTargets passes end the endings that the scrapes of one partition imply.
func (s *Service) endTargets(ctx context.Context, id topology.PartitionID, scrapes []*scrape, end func(...seriesEnding) error) error {
	for _, scrape := range scrapes {
		if scrape.isHashRemoved && !scrape.hasOnlyMarkers() {
			ending := scrape.newEnding(scrape.labels, scrape.timestamp, upAndInfoMetrics)
			ending.minSeriesCount, ending.up = 3, scrape.labels
			if err := end(ending); err != nil {
				return err
			}
		}
	}
	scrapes, err := s.removeSteadySuccesses(ctx, id, scrapes)
	if err != nil {
		return err
	}
	return s.readNeighbors(ctx, id, scrapes, func(group *scrapeGroup) error {
		infos := map[string][]labels.Labels{}
		for _, info := range group.infos {
			hash := info.labels.Get(otlp.ResourceHashLabel)
			infos[hash] = append(infos[hash], info.labels)
		}
		for _, scrape := range group.scrapes {
			listEndings := scrape.endSuccess
			if scrape.isUp {
				listEndings = scrape.endFailures
			}
			if err := cmp.Or(end(listEndings(scrape.describeResources(group.ups, infos))...), ctx.Err()); err != nil {
				return err
			}
		}
		return nil
	})
}

// isReplacedInfo reports whether the last sample of info is from an earlier scrape of the target of
// ending, and the one at its timestamp has had another target_info. Both are sought in page.
func isReplacedInfo(info *recentSeries, page []recentSeries, ending *seriesEnding) bool {
	isInfo := func(series *recentSeries) bool {
		return series.labels.Get(model.MetricNameLabel) == otlp.TargetInfoName
	}
	count, _ := info.searchSamples(ending.timestamp)
	lastTime, isOfTarget, hasSuccessor := info.samples[count-1].timestamp, false, false
	for index := range page {
		if other := &page[index]; other.selectionIndex == info.selectionIndex {
			isOfTarget = isOfTarget || other.hasValueAt(lastTime) && labels.Equal(other.labels, ending.up)
			hasSuccessor = hasSuccessor || other.hasValueAt(ending.timestamp) && !other.hasValueAt(lastTime) && isInfo(other)
		}
	}
	return isOfTarget && hasSuccessor && isInfo(info)
}

// describeResources takes the labels of target_info by their hash. It omits the other resources
// whose attributes are not known. own has no samples if its up is not saved.
func (s *scrape) describeResources(ups []recentSeries, infos map[string][]labels.Labels) (own *recentSeries, others []scrapedResource) {
	own = new(recentSeries)
	isOfTarget := func(set labels.Labels) bool { return !haveConflictingLabels(set, s.labels) }
	for index := range ups {
		up := &ups[index]
		switch isOwn, hash := s.hasResourceOf(up.labels), up.labels.Get(otlp.ResourceHashLabel); {
		case !isOwn && !s.mayAffect(up) || s.isHashRemoved && hash != s.getHash() || !isOfTarget(up.labels):
		case isOwn:
			own = up
		case s.isHashRemoved:
			others = append(others, scrapedResource{up, up.labels.MatchLabels(true, otlp.PromotedLabels...)})
		case hash == "":
			others = append(others, scrapedResource{up, labels.EmptyLabels()})
		default:
			if position := slices.IndexFunc(infos[hash], isOfTarget); position >= 0 {
				others = append(others, scrapedResource{up, infos[hash][position]})
			}
		}
	}
	return own, others
}

// endFailures acts on every success of a replica, since the other replica can have kept own alive. Its markers end only itself.
// It also ends own at a first failure that has arrived before s.
func (s *scrape) endFailures(own *recentSeries, others []scrapedResource) (endings []seriesEnding) {
	for _, other := range others {
		// The labels that the write has added are in every series.
		attributes := labels.NewBuilder(other.attributes)
		s.labels.Range(func(label labels.Label) {
			if !s.attributes.Has(label.Name) {
				attributes.Del(label.Name)
			}
		})
		if !hasAttributes(s.attributes, attributes.Labels()) {
			continue
		} else if (s.sender != 0 || resumesAt(own, s.timestamp)) && other.getStateAt(s.timestamp-1) == stateZero {
			endings = append(endings, s.newEnding(other.labels, s.timestamp, failureMetrics))
		}
		if next := other.findSampleAfter(s.timestamp, stateZero); next >= 0 && own.canEndAt(other.samples[next].timestamp) {
			endings = append(endings, s.endAtLaterFailure(own, other.recentSeries, other.samples[next].timestamp)...)
		}
	}
	return endings
}

// endAtLaterFailure does what the scrape of failed at failureTime would have done after s, provided that it had stale markers.
func (s *scrape) endAtLaterFailure(own, failed *recentSeries, failureTime int64) []seriesEnding {
	endings := []seriesEnding{s.newEnding(own.labels, failureTime)}
	if next := own.findSampleAfter(failureTime, stateNonzero); next >= 0 {
		endings = append(endings, s.newEnding(failed.labels, own.samples[next].timestamp, failureMetrics))
	}
	for index := range endings {
		endings[index].markedSeries = new(s.newEnding(failed.labels, failureTime).recentSelection)
	}
	return endings
}

// resumesAt reports whether a series has ended before timestamp, or has missed two scrapes. A Collector that restarts sends no stale markers.
func resumesAt(up *recentSeries, timestamp int64) bool {
	count, _ := up.searchSamples(timestamp)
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
	if liveIndex >= 0 && (!s.hasMarker || !s.hasFailed && own.getStateAt(s.timestamp-1) == stateZero || slices.ContainsFunc(others[liveIndex+1:], isLive)) {
		return nil
	} else if liveIndex >= 0 {
		endings = append(endings, s.newEnding(others[liveIndex].labels, s.timestamp))
	}
	for _, other := range others {
		if next := other.findSampleAfter(s.timestamp, stateNonzero); next >= 0 && own.getStateAt(other.samples[next].timestamp-1) == stateZero {
			endings = append(endings, s.newEnding(own.labels, other.samples[next].timestamp, failureMetrics))
		}
	}
	return endings
}

// newEnding selects the series of the resource of up.
func (s *scrape) newEnding(up labels.Labels, timestamp int64, restrictions ...*labels.Matcher) seriesEnding {
	matchers := append(restrictions, labels.MustNewMatcher(labels.MatchEqual, otlp.ResourceHashLabel, up.Get(otlp.ResourceHashLabel)))
	for _, name := range otlp.PromotedLabels {
		if s.isHashRemoved && !up.Has(name) {
			matchers = append(matchers, labels.MustNewMatcher(labels.MatchEqual, name, ""))
		}
	}
	up.Range(func(label labels.Label) {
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
	if len(joined) <= len(text) {
		return joined == text
	}
	return strings.Contains(otlp.ValueSeparator+joined+otlp.ValueSeparator, otlp.ValueSeparator+text+otlp.ValueSeparator)
}
