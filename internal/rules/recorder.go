package rules

import (
	"context"
	"maps"
	"math"
	"time"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"

	"panedb/internal/ingest"
	"panedb/internal/topology"
)

const (
	// boundaryMetric has a sample at each time through which the points of a recorded
	// name, its ruleLabel, are stored. The value is an epoch that holds those points:
	// barriers reach partitions at different moments, so an earlier epoch can hold
	// this sample without them.
	boundaryMetric = "panedb_rule_stored"
	// Final points are stored in units of storeInterval, and at most maxStoreRange
	// at a time. Both are milliseconds of event time.
	storeInterval = 60_000
	maxStoreRange = 600_000
)

// ruleHealth is the health of one recording rule.
type ruleHealth struct {
	rule   *rule
	health health
}

// recorder stores the final points of this node's recording rules.
type recorder struct {
	service *Service
	set     *ruleSet
	owners  *assignment
	owned   []*recording
	// boundaries holds the time through which each owned name is stored, once that is known.
	boundaries map[string]int64
	// health holds the current rules of the owned names by ID.
	health map[string]ruleHealth
}

func (s *Service) runRecorder(ctx context.Context) {
	r := recorder{service: s}
	s.visitEpochs(ctx, func(published topology.Published) {
		if r.assignRecordings(); published.Watermark != 0 && len(r.owned) > 0 {
			r.storeFinalPoints(ctx, published)
		}
	})
}

func (r *recorder) assignRecordings() {
	owners := r.service.getAssignment()
	if owners == r.owners {
		return
	}
	previous, set := *r, owners.set
	r.set, r.owners, r.owned, r.boundaries, r.health = set, owners, nil, map[string]int64{}, map[string]ruleHealth{}
	for name, candidate := range set.recordings {
		if owners.getOwner(candidate.rules[0]) != r.service.config.Cluster.LocalNode() {
			continue
		}
		r.owned = append(r.owned, candidate)
		if boundary, found := previous.boundaries[name]; found {
			r.boundaries[name] = boundary
		}
		for _, member := range candidate.rules {
			if member.Until == 0 && set == previous.set {
				r.health[member.id] = ruleHealth{member, previous.health[member.id].health}
			} else if member.Until == 0 {
				r.health[member.id] = ruleHealth{rule: member}
			}
		}
	}
	r.publishHealth()
}

func (r *recorder) publishHealth() { r.service.recordingHealth.Store(new(maps.Clone(r.health))) }

func (r *recorder) storeFinalPoints(ctx context.Context, published topology.Published) {
	start := time.Now()
	evaluationCtx, cancel := context.WithTimeout(ctx, evaluationTimeout)
	defer cancel()
	if err := r.loadBoundaries(evaluationCtx, published); err != nil {
		for _, failed := range r.owned {
			r.updateHealth(&pointRequest{recording: failed, err: err}, start)
		}
		r.publishHealth()
		return
	}
	due, probes := r.listRequests(published.Watermark)
	if len(due)+len(probes) == 0 {
		return
	}
	r.service.computePoints(evaluationCtx, published, append(probes, due...))
	for _, request := range append(probes, due...) {
		r.updateHealth(request, start)
	}
	r.publishHealth()
	var markers []ingest.Sample
	for _, request := range due {
		if request.err == nil && r.savePoints(ctx, request) == nil {
			name := request.recording.name
			r.boundaries[name] = request.through
			markers = append(markers, ingest.Sample{Labels: labels.FromStrings(model.MetricNameLabel, boundaryMetric, ruleLabel, name), Timestamp: request.through})
		}
	}
	if len(markers) > 0 {
		r.saveMarkers(ctx, markers)
	}
}

// listRequests returns the final points to store next. A name with none, whose
// rules have no health yet, gets a probe of its newest step instead.
func (r *recorder) listRequests(watermark int64) (due, probes []*pointRequest) {
	finalTime := roundDown(topology.GetSettledTime(watermark), storeInterval)
	for _, owned := range r.owned {
		since, needsProbe := int64(math.MaxInt64), false
		for _, member := range owned.rules {
			since = min(since, member.Since)
			needsProbe = needsProbe || member.Until == 0 && r.health[member.id].health.finishedAt.IsZero()
		}
		after := max(r.boundaries[owned.name], since, finalTime-maxRecordingBacklog)
		if after < finalTime {
			due = append(due, &pointRequest{recording: owned, after: after, through: min(finalTime, after+maxStoreRange)})
		} else if needsProbe {
			probes = append(probes, &pointRequest{recording: owned, after: watermark, through: watermark})
		}
	}
	return due, probes
}

func (r *recorder) updateHealth(request *pointRequest, start time.Time) {
	for _, member := range request.recording.rules {
		if current, found := r.health[member.id]; found && member.Until == 0 {
			err, hasOwnError := request.ruleErrors[member]
			if !hasOwnError {
				err = request.err
			}
			r.service.updateHealth(member, &current.health, start, err)
			r.health[member.id] = current
		}
	}
}

func (r *recorder) loadBoundaries(ctx context.Context, published topology.Published) error {
	if len(r.boundaries) == len(r.owned) {
		return nil
	}
	stored, err := r.service.readBoundaries(ctx, published, maxRecordingBacklog)
	for i := 0; err == nil && i < len(r.owned); i++ {
		name := r.owned[i].name
		r.boundaries[name] = max(r.boundaries[name], stored[name])
	}
	return err
}

// readBoundaries returns, by recorded name, the time through which the epoch
// holds its points. It omits those more than maxAge before the final time.
func (s *Service) readBoundaries(ctx context.Context, published topology.Published, maxAge int64) (map[string]int64, error) {
	markers, err := s.readSeries(ctx, published, boundaryMetric, topology.GetSettledTime(published.Watermark)-maxAge)
	boundaries := map[string]int64{}
	for _, series := range markers {
		for i, epochNumber := range series.Values {
			if epochNumber <= float64(published.Number) {
				boundaries[series.Labels.Get(ruleLabel)] = series.Timestamps[i]
			}
		}
	}
	return boundaries, err
}

// savePoints may repeat the writes of an earlier evaluator. Final points are
// deterministic, so the store discards those as duplicates.
func (r *recorder) savePoints(ctx context.Context, request *pointRequest) error {
	var samples []ingest.Sample
	for i, series := range request.series {
		for index, timestamp := range series.Timestamps {
			samples = append(samples, ingest.Sample{Labels: series.Labels, Timestamp: timestamp, Value: series.Values[index], Histogram: getHistogram(series, index)})
		}
		if len(samples) >= maxConcurrentWrites*appendBatchSize || i == len(request.series)-1 {
			if err := r.service.saveSamples(ctx, samples); err != nil {
				return err
			}
			samples = samples[:0]
		}
	}
	return nil
}

// saveMarkers may fail without harm: views compute more until the next markers.
func (r *recorder) saveMarkers(ctx context.Context, markers []ingest.Sample) {
	ctx, cancel := context.WithTimeout(ctx, evaluationTimeout)
	defer cancel()
	published, err := r.service.config.Cluster.WaitEpoch(ctx, 0)
	if err != nil {
		return
	}
	for i := range markers {
		markers[i].Value = float64(published.Number)
	}
	_ = r.service.saveSamples(ctx, markers)
}
