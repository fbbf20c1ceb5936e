package condition

import (
	"cmp"
	"context"
	"maps"
	"math"
	"slices"

	"github.com/prometheus/prometheus/model/labels"
	"golang.org/x/sync/errgroup"

	"panedb/internal/compiler"
	"panedb/internal/operator/inputs"
	"panedb/internal/rules/ruleeval"
	"panedb/internal/rules/ruleset"
	"panedb/internal/topology"
	"panedb/internal/work"
)

// InputResult describes the inputs of one rule. Rules share its parts, so the caller must not modify them.
type InputResult struct {
	// Inputs has each selector of the rule, and of the recording rules below it, unless it has a fixed time.
	Inputs []Input
	// FixedInputs has the other selectors, each with only its Selector and the fields of its time.
	FixedInputs []Input
	// OmitsLookups reports that the groups of some of Inputs lack the labels that joins add, and so are larger.
	OmitsLookups bool
	Err          error
}

// InputRequest asks for the inputs of a rule.
type InputRequest struct {
	Rule *ruleset.Rule
	// HasNoAlerts saves the lookups of joined labels, unless another rule reads its ALERTS. Those cost as much as the rule.
	HasNoAlerts bool
	// QuietSince, unless it is the zero value, asks for Input.QuietGaps.
	QuietSince topology.Epoch
}

// Input is the incomplete series of one selector, within the lateness window.
type Input struct {
	Selector string
	// GroupsID is equal for the inputs, of any rules and epochs, that have the same groups and MinAge.
	GroupsID string
	// IsRecorded reports that the selector accepts a recorded name, and IsAlerts that it names the series of alert rules of the set.
	IsRecorded, IsAlerts bool
	// CanStartByAbsence is false unless IsAlerts. It reports that an open gap can add a row, from AbsenceDelay after its Due on.
	CanStartByAbsence bool
	AbsenceDelay      int64
	// OffsetDelay is how long the query offsets of those alert rules keep their samples from the rule's steps.
	OffsetDelay int64
	// CanMissUnknownSeries reports that a series without any saved sample can change a row that others give.
	CanMissUnknownSeries bool
	// IsLowTotal reports that the rule compares the sum or the count of the selector with an upper bound.
	IsLowTotal bool
	Reach
	// These are as in compiler.Input. MinAge has been added to all times of Groups, so that they compare with step times.
	MinAge, MaxAge, WindowAge int64
	// With HasFixedTime, every step reads the samples from FixedMinTime on.
	HasFixedTime bool
	FixedMinTime int64
	// Keys holds the labels by which Groups differ.
	Keys compiler.LabelNames
	// Groups holds the groups with a gap or an end. A row depends only on the group with its GetGroupKey.
	Groups      map[uint64]*Group
	GetGroupKey func(row labels.Labels) uint64
	// QuietGaps is nil unless it was requested, and could be read.
	QuietGaps *QuietGaps
	// Unjoined is nil unless Groups follows from lookups. It is the Input of a request that omits those.
	Unjoined *Input
}

// Group is the series of a selector that agree in the labels that reach a row.
type Group struct {
	// Labels can have others than Input.Keys too.
	Labels labels.Labels
	// SeriesCount is at least that of any Gap. It is counted in a group with a gap that has been open for
	// minStalledAge, and less often in a group without an instance that has minLargeSeries.
	inputs.Group
}

// Gap is a time in which some series lack samples.
type Gap = inputs.Gap

// ReadInputs returns the inputs of each of requests. It reports stale markers from minEndTime on.
func (r *Reader) ReadInputs(ctx context.Context, published topology.Published, requests []InputRequest, minEndTime int64) []InputResult {
	ctx = work.WithMeter(ctx, &r.InputWork)
	current, reads := r.getCatalog(), map[*grouping]*groupingRead{}
	omitsLookups := func(request InputRequest, member *grouping) bool {
		return member.unjoined != nil && request.HasNoAlerts && !current.isPrerequisite[request.Rule.RuleID]
	}
	addRead := func(member *grouping, request InputRequest) {
		if reads[member] == nil {
			reads[member] = &groupingRead{requested: member, grouping: member.getCoarsest()}
		}
		reads[member].quietSince = cmp.Or(reads[member].quietSince, request.QuietSince)
	}
	for _, request := range requests {
		for _, member := range current.getCondition(request.Rule).iterateGroupings {
			if member.unjoined != nil {
				addRead(member.unjoined, request)
			}
			if !omitsLookups(request, member) {
				addRead(member, request)
			}
		}
	}
	if err := r.readGroups(ctx, published, slices.Collect(maps.Values(reads)), minEndTime); err != nil {
		return slices.Repeat([]InputResult{{Err: err}}, len(requests))
	}
	r.readQuietGaps(ctx, published, reads)
	results := make([]InputResult, len(requests))
	for i, request := range requests {
		for ages, member := range current.getCondition(request.Rule).iterateGroupings {
			var input Input
			if omitsLookups(request, member) {
				input, results[i].OmitsLookups = reads[member.unjoined].newInput(ages), true
			} else if input = reads[member].newInput(ages); member.unjoined != nil {
				input.Unjoined = new(reads[member.unjoined].newInput(ages))
			}
			results[i].Inputs = append(results[i].Inputs, input)
		}
		for _, member := range current.getCondition(request.Rule).selectors {
			if member.HasTime {
				fixed := Input{Selector: formatMatchers(member.Matchers), HasFixedTime: true, FixedMinTime: member.Time - member.MaxAge}
				results[i].FixedInputs = append(results[i].FixedInputs, fixed)
			}
		}
	}
	return results
}

// readGroups completes pending. Further rounds apply the first interval of a source, read coarser groups, and count those whose sizes are outdated.
func (r *Reader) readGroups(ctx context.Context, published topology.Published, pending []*groupingRead, minEndTime int64) error {
	for len(pending) > 0 && published.Watermark != 0 {
		batch := gapBatch{published: published, template: inputs.ReportRequest{MinEndTime: minEndTime, MaxGroups: r.maxGroups}}
		batch.addReads(pending)
		reports, err := r.environment.Config.Summaries.ListGaps(ctx, published.Epoch, r.environment.Config.Tenant, batch.requests)
		if err == nil {
			pending, err = batch.acceptReports(reports, r.newRowEvaluator(ctx, published))
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (r *groupingRead) newInput(ages selector) Input {
	return Input{
		Selector: r.text, GroupsID: r.id, IsRecorded: r.isRecorded, IsAlerts: r.isAlerts, CanMissUnknownSeries: ages.canMissUnknownSeries(), IsLowTotal: ages.isLowTotal,
		CanStartByAbsence: ages.isAlerts && canAbsenceAddRows(ages.Input), AbsenceDelay: ages.absenceDelay, OffsetDelay: ages.offsetDelay, Reach: ages.reach,
		MinAge: ages.MinAge, MaxAge: ages.MaxAge, WindowAge: ages.WindowAge, Keys: r.keys, Groups: r.groups, GetGroupKey: r.getGroupKey, QuietGaps: r.quietGaps,
	}
}

// iterateGroupings yields the selectors without a fixed time.
func (c *preparedCondition) iterateGroupings(yield func(selector, *grouping) bool) {
	for i, member := range c.selectors {
		if !member.HasTime && !yield(member, c.groupings[i]) {
			return
		}
	}
}

// groupingRead is the search for the groups of requested, for which grouping stands.
type groupingRead struct {
	*grouping
	requested  *grouping
	count      *countRequest
	groups     map[uint64]*Group
	isComplete bool
	quietSince topology.Epoch
	quietGaps  *QuietGaps
}

// gapBatch is the requests of some reads. Those of one source share a request, and if they can a report.
type gapBatch struct {
	published topology.Published
	template  inputs.ReportRequest
	requests  []inputs.GapRequest
	reads     map[reportIndex][]*groupingRead
}

type reportIndex struct{ request, report int }

func (b *gapBatch) addReads(reads []*groupingRead) {
	window := inputs.TimeRange{MinTime: b.published.GetSettledTime() + 1, MaxTime: b.published.Watermark}
	requestIndexes := map[*trackedSource]int{}
	b.reads = map[reportIndex][]*groupingRead{}
	for _, read := range reads {
		if _, found := requestIndexes[read.source]; !found {
			requestIndexes[read.source] = len(b.requests)
			b.requests = append(b.requests, inputs.GapRequest{Source: read.source.Source, Window: window, DefaultInterval: read.source.interval.Load()})
		}
		request, needed := &b.requests[requestIndexes[read.source]], read.newRequest(b.template)
		index := reportIndex{requestIndexes[read.source], slices.IndexFunc(request.Reports, needed.Equal)}
		if index.report < 0 {
			index.report, request.Reports = len(request.Reports), append(request.Reports, needed)
		}
		b.reads[index] = append(b.reads[index], read)
	}
}

func (r *groupingRead) newRequest(request inputs.ReportRequest) inputs.ReportRequest {
	if request.Projection = r.projection; r.count != nil {
		request.CountsSeries, request.CountedKeys = true, r.count.scope
	}
	if r.count != nil || !r.canOverflow() {
		request.MaxGroups = 0
	}
	if r.requested.hasSingleSeries() { // No other series can succeed an ended one in its row.
		request.MinEndTime = math.MaxInt64
	}
	return request
}

// maxConcurrentRoutes bounds the lookups of one gapBatch that run at once.
const maxConcurrentRoutes = 16

// acceptReports returns the reads that need another round.
func (b *gapBatch) acceptReports(reports [][]inputs.Report, evaluate evaluateRows) (pending []*groupingRead, _ error) {
	var accepts errgroup.Group
	accepts.SetLimit(maxConcurrentRoutes)
	for index, reads := range b.reads {
		request, report := &b.requests[index.request], reports[index.request][index.report]
		pending = append(pending, reads...)
		if request.Reports[index.report].IsExceededBy(report) {
			for _, read := range reads {
				read.beginOverflow(report)
				read.grouping = read.getCoarsest()
			}
			continue
		}
		parts := newLabelIndex(report.Groups)
		for _, read := range reads {
			matched := parts.listMatches(read.selector)
			accepts.Go(func() error { return read.acceptReport(request, report, matched, evaluate) })
		}
	}
	err := accepts.Wait()
	return slices.DeleteFunc(pending, func(read *groupingRead) bool { return read.isComplete }), err
}

// acceptReport returns a transient error.
func (r *groupingRead) acceptReport(request *inputs.GapRequest, report inputs.Report, parts []seriesPart, evaluate evaluateRows) error {
	if report.Interval > 0 {
		if r.source.interval.Store(report.UpdateInterval(request.DefaultInterval)); request.DefaultInterval == 0 {
			return nil
		}
	}
	parts, err := r.routeParts(parts, request.Window.MaxTime, evaluate)
	if ruleeval.IsTransient(err) {
		return err
	} else if err != nil { // The rows of a failed lookup share a group, in this read.
		r.setOverflow(r.Keys, math.MaxInt)
		r.grouping, r.count = r.getCoarsest(), nil
		return nil
	}
	isCounted, watermark := r.count != nil, request.Window.MaxTime
	if isCounted {
		r.storeSizes(r.count, parts, watermark, report.SeriesCount)
	}
	r.requested.endOverflow(report.IncompleteCount)
	r.groups = r.buildGroups(parts)
	r.count = r.setSizes(r.groups, watermark, report.SeriesCount)
	r.isComplete = isCounted || r.count == nil
	return nil
}
