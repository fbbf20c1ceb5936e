package alerting

import (
	"context"
	"maps"
	"slices"
	"time"

	"panedb/internal/compiler"
	"panedb/internal/rules/alertstore"
	"panedb/internal/rules/ruleeval"
	"panedb/internal/rules/ruleset"
	"panedb/internal/rules/timeline"
	"panedb/internal/rules/waiting"
	"panedb/internal/topology"
)

// verification is the progress of the timeline.Verification of a reader of ALERTS. Only the evaluator uses it.
type verification struct {
	deferredCount int
	// The oldest deferral began at the step oldestAt, when the clock was since.
	oldestAt int64
	since    time.Time
	// The rounds of its alerts began from the epoch oldestRound, which is 0 if there are none, through newestRound.
	oldestRound uint64
	newestRound topology.Epoch
	// askedEpoch is the last MinEpoch that it has sent.
	askedEpoch uint64
	verifiedAlerts
}

// verifiedAlerts is the replies of the rules that a reader depends on.
type verifiedAlerts struct {
	// They have written what the samples of epoch give, except for the alerts that hold incomplete.
	epoch      uint64
	incomplete waiting.AwaitedSet
}

func (v *verification) observeDeferrals(deferrals timeline.Deferrals[*alertstore.Identity], epoch topology.Epoch, now time.Time) {
	if v.oldestAt != deferrals.OldestAt {
		v.oldestAt, v.since = deferrals.OldestAt, now
	}
	if v.deferredCount, v.oldestRound = deferrals.Count, deferrals.OldestEpoch; deferrals.NewestEpoch == epoch.Number {
		v.newestRound = epoch
	}
}

// completesRound reports whether a read that follows replies completes a round.
func (v *verification) completesRound(replies verifiedAlerts) bool {
	return v.oldestRound != 0 && v.oldestRound <= replies.epoch
}

// isAdvancedBy reports whether next allows a round or a notification that the present replies do not. It is false for those replies.
func (v *verification) isAdvancedBy(next verifiedAlerts) bool {
	return v.completesRound(next) && !v.completesRound(v.verifiedAlerts) || v.incomplete.IsAdvancedBy(next.incomplete)
}

// prepareVerification defers nothing while a failover would lose the deferred notifications.
func (r *groupRun) prepareVerification(state *alertRule) timeline.Verification[*alertstore.Identity] {
	if max(r.Config.Cluster.Map().ClusterVersion, state.minClusterVersion) < alertstore.NotifiedClusterVersion || len(state.listPrerequisites()) == 0 {
		return timeline.Verification[*alertstore.Identity]{}
	}
	verified := state.verification.verifiedAlerts
	return timeline.Verification[*alertstore.Identity]{
		RoundCount: r.listDependencies(state).depth, Epoch: r.published.Number, VerifiedEpoch: verified.epoch,
		FindIncompleteTime: func(row *alertstore.Identity) int64 { return verified.incomplete.FindFirstTime(row.Source.Value()) },
	}
}

// dependencies is the alert rules whose ALERTS a rule reads, directly or through other alert rules.
type dependencies struct {
	rules []ruleset.Prerequisite
	// keys holds, by rule ID, the labels in which a row equals the alerts of that rule that it depends on.
	keys map[string]compiler.LabelNames
	// readers holds those of rules that have prerequisites.
	readers []*ruleset.Rule
	// depth is the number of rules that a correction passes on the longest path, with each cycle once.
	depth int
}

func (s *Service) listDependencies(reader *alertRule) dependencies {
	listed, depths := dependencies{keys: map[string]compiler.LabelNames{}}, map[string]int{reader.rule.RuleID: 0}
	var visit func(prerequisites []ruleset.Prerequisite, keys compiler.LabelNames, isDirect bool) (depth int)
	visit = func(prerequisites []ruleset.Prerequisite, keys compiler.LabelNames, isDirect bool) (depth int) {
		for _, input := range prerequisites {
			rule, id := input.Rule, input.Rule.RuleID
			known, isListed := listed.keys[id]
			if listed.keys[id] = known.Intersect(keys); !isListed || isDirect {
				listed.rules = append(listed.rules, ruleset.Prerequisite{Rule: rule, IsEarlier: isDirect && input.IsEarlier})
			}
			// A further path to a rule matters only if it has fewer keys.
			below := slices.Concat(rule.Prerequisites, rule.RemovedPrerequisites)
			if len(below) > 0 && (!isListed || !known.Intersect(keys.Invert()).IsEmpty()) {
				listed.readers = append(listed.readers, rule)
				unwritten := compiler.LabelNames{Names: slices.Collect(maps.Keys(rule.Labels))}
				if belowDepth := visit(below, listed.keys[id].Intersect(unwritten).Intersect(s.conditions.FindAlertKeys(rule)), false); id != reader.rule.RuleID {
					depths[id] = max(depths[id], belowDepth)
				}
			}
			depth = max(depth, 1+depths[id])
		}
		return depth
	}
	listed.depth = visit(reader.listPrerequisites(), s.conditions.FindAlertKeys(reader.rule), true)
	return listed
}

// isVerifiedWithoutReply reports that a rule has read the epoch round and awaits no input, or that none of its steps can change.
// marker may be nil. A removed rule corrects its steps like any other, but has no later step to prove that.
func isVerifiedWithoutReply(rule *ruleset.Rule, marker *ruleeval.SavedState, round topology.Epoch, settledTime int64) bool {
	if rule.Until != 0 {
		return !slices.ContainsFunc(ruleeval.ListVersions(rule), func(version *ruleset.Rule) bool { return version.GetStepEnd()+version.Lookahead > settledTime })
	}
	return marker != nil && marker.CompleteThrough+rule.QueryOffset.Milliseconds() > round.Watermark
}

// askDependencies makes the rules that reader depends on read the epoch of its newest round.
func (e *evaluator) askDependencies(ctx context.Context, reader *alertRule, markers ruleeval.SavedTimes) verifiedAlerts {
	listed, round, epochs := e.listDependencies(reader), reader.verification.newestRound, map[string]uint64{}
	verified := verifiedAlerts{epoch: round.Number}
	request := writtenStepsRequest{KeysByRule: listed.keys, MinEpoch: round.Number, Selectors: e.conditions.FormatAlertSelectors(append(listed.readers, reader.rule)...)}
	for _, reply := range e.askOwners(ctx, listed.rules, request) {
		maps.Copy(epochs, reply.Epochs)
		verified.incomplete.AddSet(reply.Awaited, compiler.LabelNames{})
	}
	for _, next := range reader.segments {
		// Those steps can also precede a rule that is behind as a whole, and so lists no awaited alert.
		if limit, _ := reader.readable.getTimes(markers).GetLimit(next.definition); next.ignoresPrerequisites && limit < next.Through {
			verified.incomplete.AddAllAlerts(limit + 1)
		}
	}
	for _, input := range listed.rules {
		rule := input.Rule
		if epoch, hasAnswered := epochs[rule.RuleID]; hasAnswered {
			verified.epoch = min(verified.epoch, epoch)
		} else if !isVerifiedWithoutReply(rule, markers[rule.RuleID], round, e.published.GetSettledTime()) {
			verified.epoch = 0
		}
	}
	if verified.epoch == 0 { // A rule's node is unreachable or has just taken it over, so its incomplete alerts are not listed.
		verified.incomplete.AddSet(reader.verification.incomplete, compiler.LabelNames{})
	}
	return verified
}
