package alerting

import (
	"context"
	"encoding/json"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"

	"panedb/internal/compiler"
	"panedb/internal/rules/alertstore"
	"panedb/internal/rules/ruleeval"
	"panedb/internal/rules/ruleset"
	"panedb/internal/rules/timeline"
	"panedb/internal/rules/waiting"
	"panedb/internal/topology"
)

// The markers of a rule stop at its first awaited alert, so one lagging host would delay every alert of its readers.
// A reader therefore asks the rule's node which of the alerts that it selects are awaited. It then runs
// all written steps, and holds only its matching alerts. Without an answer, the markers decide.
//
// A rule that reads its own alerts asks itself. A held alert of it then advances by one step for each answer.

const (
	// WrittenStepsMethod takes a writtenStepsRequest and returns a writtenStepsReply, both as JSON. It needs topology.ClusterVersion4.
	WrittenStepsMethod  = "rules.written-steps.v2"
	writtenStepsTimeout = time.Second
)

type writtenStepsRequest struct {
	// IsEarlier holds ruleset.Prerequisite.IsEarlier by rule ID.
	IsEarlier map[string]bool
	Keys      compiler.LabelNames
	// KeysByRule, if set, replaces Keys, and asks for Epochs and for the alerts that are still changing too. The rules then read MinEpoch.
	KeysByRule map[string]compiler.LabelNames `json:",omitempty"`
	MinEpoch   uint64                         `json:",omitempty"`
	// EarlierSteps restricts IsEarlier of a rule ID to some steps. It needs topology.ClusterVersion6.
	EarlierSteps map[string][]ruleset.TimeRange `json:",omitempty"`
	// Selectors, if set, lets the reply omit the alerts that pass none of them, and asks for Held. It needs topology.ClusterVersion7.
	Selectors []string `json:",omitempty"`
}

// isEarlierAt reports whether the reader's step at stepTime reads the same step of a rule.
func (r writtenStepsRequest) isEarlierAt(ruleID string, stepTime int64) bool {
	ranges, isRestricted := r.EarlierSteps[ruleID]
	if !isRestricted {
		return r.IsEarlier[ruleID]
	}
	return slices.ContainsFunc(ranges, func(steps ruleset.TimeRange) bool { return steps.After < stepTime && stepTime <= steps.Through })
}

// writtenStepsReply says, by rule ID, through which time the steps are written for all alerts but those that hold the reader's Awaited.
type writtenStepsReply struct {
	Through map[string]int64
	Awaited waiting.AwaitedSet
	// Epochs holds, by rule ID, the epoch whose samples those steps reflect.
	Epochs map[string]uint64 `json:",omitempty"`
	// Held, if HasHeld, is the active alerts that lack the samples of some of those steps, for any kind of wait.
	// Ending is those of them whose present rows give an end, from that step on.
	Held, Ending waiting.AwaitedSet `json:",omitempty"`
	HasHeld      bool               `json:",omitempty"`
}

// confirmedSteps is what a writtenStepsReply follows from, once the rule's outputs before outputSequence are written.
type confirmedSteps struct {
	outputSequence uint64
	through        int64
	epoch          uint64
	changing       []timeline.ChangingAlert[*alertstore.Identity]
	held           []timeline.HeldAlert[*alertstore.Identity]
	uncertain      []timeline.UncertainStart[*alertstore.Identity]
	inputs         []waiting.Inputs
	awaited        waiting.AwaitedSet
}

// readableSteps is the replies of a reader's prerequisites.
type readableSteps struct {
	times   ruleeval.SavedTimes
	awaited waiting.AwaitedSet
	// held has all alerts of a rule whose node has not listed them.
	held waiting.AwaitedSet
	// ending then has those of the previous replies too.
	ending waiting.AwaitedSet
}

// mayReadHeldAlert is false if a silent series of ALERTS that a row reads can only be a sender's.
func (r readableSteps) mayReadHeldAlert(row labels.Labels) bool {
	return r.times == nil || r.held.FindFirstTime(row) != math.MaxInt64
}

// trimConfirmedSteps drops those before the last that is written. It requires the mutex.
func (r *alertRule) trimConfirmedSteps() {
	for len(r.confirmed) > 1 && r.confirmed[1].outputSequence <= r.writtenOutputSequence.Load() {
		r.confirmed = slices.Delete(r.confirmed, 0, 1)
	}
}

// HandleWrittenSteps answers WrittenStepsMethod.
func (s *Service) HandleWrittenSteps(_ context.Context, encoded []byte) ([]byte, error) {
	var request writtenStepsRequest
	if err := json.Unmarshal(encoded, &request); err != nil {
		return nil, err
	}
	return json.Marshal(s.describeWrittenSteps(request))
}

func (s *Service) describeWrittenSteps(request writtenStepsRequest) writtenStepsReply {
	reply := writtenStepsReply{Through: map[string]int64{}, Epochs: map[string]uint64{}, HasHeld: request.Selectors != nil && request.KeysByRule == nil}
	matcherSets, _ := compiler.Parser().ParseMetricSelectors(request.Selectors) // ruleset.FormatSelector has printed them.
	for id := range request.IsEarlier {
		if state := (*s.alertRules.Load())[id]; state != nil {
			state.addWrittenSteps(&reply, request, matcherSets)
		}
	}
	return reply
}

func (r *alertRule) addWrittenSteps(reply *writtenStepsReply, request writtenStepsRequest, matcherSets [][]*labels.Matcher) {
	var written confirmedSteps
	r.mutex.Lock()
	if r.trimConfirmedSteps(); len(r.confirmed) > 0 && r.confirmed[0].outputSequence <= r.writtenOutputSequence.Load() {
		written = r.confirmed[0]
	}
	rule, postponed := r.rule, r.postponed
	keys, isVerification := request.KeysByRule[rule.RuleID]
	if isVerification {
		r.requestedEpoch.Store(max(r.requestedEpoch.Load(), request.MinEpoch))
		if reply.Epochs[rule.RuleID] = written.epoch; r.isRestored() && !r.hasUnsettledSteps() && len(r.confirmed) <= 1 && r.queuedPoints.Load() == 0 {
			reply.Epochs[rule.RuleID] = max(written.epoch, request.MinEpoch)
		}
	} else {
		keys = request.Keys
	}
	isHeldUnknown := !r.isRestored() || written.through == 0 && r.hasUnsettledSteps()
	r.mutex.Unlock()
	unwrittenNames := compiler.LabelNames{Names: slices.AppendSeq([]string{model.AlertNameLabel, ruleset.AlertStateLabel}, maps.Keys(rule.Labels))}
	keys = keys.Intersect(unwrittenNames)
	isSelected := newAlertFilter(rule, unwrittenNames, matcherSets)
	getReaderTime := func(groupKeys compiler.LabelNames, group waiting.AwaitedGroup) int64 {
		switch stepTime, version := ruleeval.FindNextStep(rule, max(group.FirstTime-1, rule.Since)); {
		case version == nil || stepTime > written.through || !isSelected(groupKeys, group.Labels):
			return math.MaxInt64
		case request.isEarlierAt(rule.RuleID, stepTime):
			return stepTime
		default:
			return stepTime + 1
		}
	}
	addAlert := func(set *waiting.AwaitedSet, row labels.Labels, from int64) {
		if time := getReaderTime(unwrittenNames, waiting.AwaitedGroup{Labels: row, FirstTime: from}); time != math.MaxInt64 {
			set.AddGroup(keys, waiting.AwaitedGroup{Labels: row, FirstTime: time})
		}
	}
	reply.Awaited.AddMappedSet(written.awaited, keys, getReaderTime)
	for _, inputs := range written.inputs {
		reply.Awaited.AddMappedSet(inputs.ListAwaitedAlerts(), keys, getReaderTime)
	}
	for _, start := range written.uncertain {
		if start.IsAwaited {
			addAlert(&reply.Awaited, start.Labels.Source.Value(), start.From)
		}
	}
	for _, output := range postponed {
		for _, point := range output.Points {
			addAlert(&reply.Awaited, point.Source.Value(), point.Time)
		}
	}
	for i := 0; isVerification && i < len(written.changing); i++ {
		addAlert(&reply.Awaited, written.changing[i].Labels.Source.Value(), written.changing[i].From)
	}
	for i := 0; reply.HasHeld && i < len(written.held); i++ {
		held := &written.held[i]
		if addAlert(&reply.Held, held.Labels.Source.Value(), held.From); held.EndTime != timeline.NotEnded {
			addAlert(&reply.Ending, held.Labels.Source.Value(), held.EndTime)
		}
	}
	if reply.HasHeld && isHeldUnknown && rule.Until == 0 {
		reply.Held.AddAllAlerts(ruleset.MinTime)
		reply.Ending.AddAllAlerts(ruleset.MinTime) // A reader that has restarted too knows no previous reply.
	}
	reply.Through[rule.RuleID] = written.through
}

// newAlertFilter returns whether any of matcherSets, unless that is empty, can select an alert of rule whose row equals row in keys.
func newAlertFilter(rule *ruleset.Rule, unwrittenNames compiler.LabelNames, matcherSets [][]*labels.Matcher) func(keys compiler.LabelNames, row labels.Labels) bool {
	applicable := slices.DeleteFunc(slices.Clone(matcherSets), func(matchers []*labels.Matcher) bool { return !rule.CanHaveAlerts(matchers) })
	return func(keys compiler.LabelNames, row labels.Labels) bool {
		return len(applicable) == 0 || slices.ContainsFunc(applicable, func(matchers []*labels.Matcher) bool {
			return !slices.ContainsFunc(matchers, func(m *labels.Matcher) bool {
				return keys.Contains(m.Name) && unwrittenNames.Contains(m.Name) && !m.Matches(row.Get(m.Name))
			})
		})
	}
}

// askPrerequisites uses markers for each prerequisite of a reader whose node gives no later answer.
func (e *evaluator) askPrerequisites(ctx context.Context, reader *alertRule, markers ruleeval.SavedTimes) readableSteps {
	readable, prerequisites, hasHeld := readableSteps{times: maps.Clone(markers)}, reader.listPrerequisites(), map[string]bool{}
	request := writtenStepsRequest{Keys: e.conditions.FindAlertKeys(reader.rule), EarlierSteps: reader.listEarlierSteps(), Selectors: e.conditions.FormatAlertSelectors(reader.rule)}
	for _, reply := range e.askOwners(ctx, prerequisites, request) {
		for id, through := range reply.Through {
			if request.Keys.IsEmpty() { // All rows would wait, so the steps do instead. The awaited step is at its time, or 1 ms before it.
				through = min(through, reply.Awaited.GetFirstTime()-2)
			}
			if hasHeld[id] = reply.HasHeld; markers[id] == nil || through > markers[id].CompleteThrough {
				readable.times[id] = &ruleeval.SavedState{CompleteThrough: through}
			}
		}
		readable.ending.AddSet(reply.Ending, request.Keys)
		if readable.held.AddSet(reply.Held, request.Keys); !request.Keys.IsEmpty() {
			readable.awaited.AddSet(reply.Awaited, request.Keys)
		}
	}
	// A removed rule holds no alert for silent inputs.
	if slices.ContainsFunc(prerequisites, func(input ruleset.Prerequisite) bool { return input.Rule.Until == 0 && !hasHeld[input.Rule.RuleID] }) {
		readable.held.AddAllAlerts(ruleset.MinTime)
	}
	if readable.held.GetFirstTime() == ruleset.MinTime {
		readable.ending.AddSet(reader.readable.ending, request.Keys)
	}
	return readable
}

func (r *alertRule) listPrerequisites() (prerequisites []ruleset.Prerequisite) {
	for _, next := range r.segments {
		prerequisites = slices.Concat(prerequisites, next.definition.Prerequisites, next.definition.RemovedPrerequisites)
	}
	return prerequisites
}

// listEarlierSteps returns nil for a rule with one segment. A reload can reverse the order of two rules. If each
// counted the other as earlier at all steps, both would await the same step of the other until it is settled.
func (r *alertRule) listEarlierSteps() map[string][]ruleset.TimeRange {
	if len(r.segments) < 2 {
		return nil
	}
	ranges := map[string][]ruleset.TimeRange{}
	for _, next := range r.segments {
		for _, input := range slices.Concat(next.definition.Prerequisites, next.definition.RemovedPrerequisites) {
			if input.IsEarlier {
				ranges[input.Rule.RuleID] = append(ranges[input.Rule.RuleID], next.TimeRange)
			}
		}
	}
	return ranges
}

// askOwners sends template to the nodes of rules, each with the IsEarlier of its own rules.
func (s *Service) askOwners(ctx context.Context, rules []ruleset.Prerequisite, template writtenStepsRequest) (replies []writtenStepsReply) {
	ctx, cancel := context.WithTimeout(ctx, writtenStepsTimeout)
	defer cancel()
	owners, isEarlier := s.GetAssignment(), map[topology.NodeID]map[string]bool{}
	for _, input := range rules {
		owner, id := owners.GetOwner(input.Rule), input.Rule.RuleID
		if isEarlier[owner] == nil {
			isEarlier[owner] = map[string]bool{}
		}
		isEarlier[owner][id] = isEarlier[owner][id] || input.IsEarlier
	}
	received := make(chan writtenStepsReply, len(isEarlier))
	for owner := range isEarlier {
		request := template
		request.IsEarlier = isEarlier[owner]
		go func() { received <- s.askWrittenSteps(ctx, owners.ClusterMap, owner, request) }()
	}
	for range isEarlier {
		replies = append(replies, <-received)
	}
	return replies
}

// askWrittenSteps returns the zero reply after any error.
func (s *Service) askWrittenSteps(ctx context.Context, cluster *topology.Map, owner topology.NodeID, request writtenStepsRequest) (reply writtenStepsReply) {
	if owner == s.Config.Cluster.LocalNode() || s.transport == nil || cluster.ClusterVersion < topology.ClusterVersion4 {
		return s.describeWrittenSteps(request)
	}
	if cluster.ClusterVersion < topology.ClusterVersion6 {
		request.EarlierSteps = nil
	}
	if cluster.ClusterVersion < topology.ClusterVersion7 {
		request.Selectors = nil
	}
	encoded, _ := json.Marshal(request) // Strings always marshal.
	if encoded, err := s.transport.Call(ctx, cluster.Nodes[owner].PeerAddress, ruleeval.QualifyKey(s.Config.Tenant, WrittenStepsMethod), encoded); err != nil || json.Unmarshal(encoded, &reply) != nil {
		return writtenStepsReply{}
	}
	return reply
}
