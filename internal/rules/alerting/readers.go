package alerting

import (
	"context"
	"encoding/json"
	"maps"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/prometheus/common/model"

	"panedb/internal/compiler"
	"panedb/internal/rules/ruleeval"
	"panedb/internal/rules/ruleset"
	"panedb/internal/rules/waiting"
	"panedb/internal/topology"
)

// The markers of a rule stop at its first awaited alert, so one lagging host would delay every alert of its readers.
// A reader whose rows depend only on alerts with some equal labels therefore asks the rule's node which alerts are
// awaited. It then runs all written steps, and holds only its matching alerts. Without an answer, the markers decide.

const (
	// WrittenStepsMethod takes a writtenStepsRequest and returns a writtenStepsReply, both as JSON. It needs topology.ClusterVersion3.
	WrittenStepsMethod  = "rules.written-steps.v1"
	writtenStepsTimeout = time.Second
	// maxAskedRules bounds the calls of one reader at each step.
	maxAskedRules = 32
)

type writtenStepsRequest struct {
	RuleID string
	Keys   compiler.LabelNames
}

// writtenStepsReply says that the rule's steps through a time are written for all alerts but Awaited. It is zero if that is unknown.
type writtenStepsReply struct {
	Through int64
	Awaited []waiting.AwaitedAlerts
}

// confirmedSteps is what a writtenStepsReply follows from, once the rule's outputs before outputSequence are written.
type confirmedSteps struct {
	outputSequence uint64
	through        int64
	inputs         []waiting.Inputs
}

// readableSteps is the replies of a reader's prerequisites, which hold for the epochs since one with a watermark.
type readableSteps struct {
	watermark int64
	times     ruleeval.SavedTimes
	awaited   []waiting.AwaitedAlerts
}

// getAwaitedTime returns the first time at which any alert is awaited.
func (r readableSteps) getAwaitedTime() int64 {
	first := int64(math.MaxInt64)
	for _, awaited := range r.awaited {
		for _, time := range awaited.FirstTimes {
			first = min(first, time)
		}
	}
	return first
}

// findReaderKeys returns the labels in which each row of a rule equals the alerts that it depends on. canAsk is
// false if there are none, or if the rule reads its own alerts, whose steps must then be confirmed one by one.
func findReaderKeys(rule *ruleset.Rule) (keys compiler.LabelNames, canAsk bool) {
	for _, version := range ruleeval.ListVersions(rule) {
		prerequisites := slices.Concat(version.Prerequisites, version.RemovedPrerequisites)
		if len(prerequisites) == 0 {
			continue
		}
		readsItself := slices.ContainsFunc(prerequisites, func(input ruleset.Prerequisite) bool { return input.Rule.RuleID == rule.RuleID })
		readsIndirectly := slices.ContainsFunc(version.Inputs, func(input *ruleset.Rule) bool { return input.IsRecording && len(input.Prerequisites) > 0 })
		if canAsk = !readsItself && !readsIndirectly && len(prerequisites) <= maxAskedRules; !canAsk {
			return keys, false
		}
		keys = keys.Intersect(compiler.IntersectKeys(listAlertInputs(version.Tree)))
	}
	return keys, canAsk && (!keys.IsFinite || len(keys.Names) > 0)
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

func (s *Service) describeWrittenSteps(request writtenStepsRequest) (reply writtenStepsReply) {
	state := (*s.alertRules.Load())[request.RuleID]
	if state == nil {
		return reply
	}
	var written confirmedSteps
	state.mutex.Lock()
	if state.trimConfirmedSteps(); len(state.confirmed) > 0 && state.confirmed[0].outputSequence <= state.writtenOutputSequence.Load() {
		written = state.confirmed[0]
	}
	addedNames := slices.AppendSeq([]string{model.AlertNameLabel, alertStateLabel}, maps.Keys(state.rule.Labels))
	state.mutex.Unlock()
	reply.Through = written.through
	for _, inputs := range written.inputs {
		reply.Awaited = append(reply.Awaited, inputs.ListAwaitedAlerts(request.Keys.Intersect(compiler.LabelNames{Names: addedNames}))...)
	}
	return reply
}

// askPrerequisites uses markers for each prerequisite of a reader whose node gives no later answer.
func (e *evaluator) askPrerequisites(ctx context.Context, reader *alertRule, markers ruleeval.SavedTimes) readableSteps {
	ctx, cancel := context.WithTimeout(ctx, writtenStepsTimeout)
	defer cancel()
	keys, _ := findReaderKeys(reader.rule)
	replies := map[string]*writtenStepsReply{}
	var calls sync.WaitGroup
	for _, next := range reader.segments {
		for _, input := range slices.Concat(next.definition.Prerequisites, next.definition.RemovedPrerequisites) {
			if reply := new(writtenStepsReply); replies[input.Rule.RuleID] == nil {
				replies[input.Rule.RuleID] = reply
				calls.Go(func() { *reply = e.askWrittenSteps(ctx, input.Rule, keys) })
			}
		}
	}
	calls.Wait()
	readable := readableSteps{times: maps.Clone(markers)}
	for id, reply := range replies {
		if markers[id] == nil || reply.Through > markers[id].CompleteThrough {
			readable.times[id], readable.awaited = &ruleeval.SavedState{CompleteThrough: reply.Through}, append(readable.awaited, reply.Awaited...)
		}
	}
	return readable
}

// askWrittenSteps returns the zero reply after any error.
func (s *Service) askWrittenSteps(ctx context.Context, rule *ruleset.Rule, keys compiler.LabelNames) (reply writtenStepsReply) {
	owners, request := s.GetAssignment(), writtenStepsRequest{rule.RuleID, keys}
	owner := owners.ClusterMap.Nodes[owners.GetOwner(rule)]
	if owner.ID == s.Config.Cluster.LocalNode() || s.transport == nil || owners.ClusterMap.ClusterVersion < topology.ClusterVersion3 {
		return s.describeWrittenSteps(request)
	}
	encoded, _ := json.Marshal(request) // Strings always marshal.
	if encoded, err := s.transport.Call(ctx, owner.PeerAddress, WrittenStepsMethod, encoded); err != nil || json.Unmarshal(encoded, &reply) != nil {
		return writtenStepsReply{}
	}
	return reply
}
