package alerting

import (
	"iter"
	"sync"
	"sync/atomic"
	"time"

	"panedb/internal/rules/alertstore"
	"panedb/internal/rules/notifier"
	"panedb/internal/rules/ruleeval"
	"panedb/internal/rules/ruleset"
	"panedb/internal/rules/timeline"
	"panedb/internal/rules/waiting"
	"panedb/internal/topology"
)

// alertRule is the state of one alert rule on its evaluating node.
type alertRule struct {
	// mutex guards the fields, and the contents of timeline. Only the evaluator changes
	// those before outbox, so it reads them without it.
	mutex sync.Mutex
	rule  *ruleset.Rule
	// table is nil until the saved state has been read.
	table    *savedTable
	timeline *timeline.Timeline[*alertstore.Identity]
	// minClusterVersion is that of the saved state. The node's map can be older.
	minClusterVersion topology.ClusterVersion
	// segments divides the steps that are not settled by their definitions, in order. Only the evaluator uses it.
	segments []*segment
	// evaluatedAt is the last step as of the last confirmation. hasFinalStep reports that it ends the alerts of a removed rule.
	evaluatedAt  int64
	hasFinalStep bool
	// finalStepTimes holds those of all such steps that are not settled. No definition implies them once the rule is added again.
	finalStepTimes []int64
	// advancedAt is when evaluatedAt last increased on this node, or was restored, or the steps of the rule changed, or their wait ended.
	advancedAt time.Time
	// finalThrough is the result of getFinalAlertsTime for the last batch. No later step is settled.
	finalThrough int64
	// skippedThrough is the last step that was too old to evaluate.
	skippedThrough int64
	// forgottenThrough is the last step at which this node has dropped the ended alerts.
	forgottenThrough int64
	// delayedThrough is the last step that has waited for another rule or for a backlog.
	delayedThrough int64
	// readEpoch is that of the last batch with the rule. One before minEpoch lacks samples that the saved state reflects.
	readEpoch, minEpoch topology.Epoch

	progress  waiting.Progress
	held      heldAlerts
	uncertain uncertainStarts
	sizes     ruleSizes
	// rowCount is the size of the last result, admitted or not; -1 before the first.
	rowCount int
	// lastAlerts is parallel to the rows of the last whole result, with nil for its new alerts. Results are in label
	// order, so most rows find their alerts here, without a hash. Only the evaluator uses it.
	lastAlerts []*alertstore.Alert

	// readable is for the rule as a reader of ALERTS, and confirmed, in order, for its own readers.
	readable     readableSteps
	verification verification
	confirmed    []confirmedSteps
	// requestedEpoch is the newest epoch that one of its readers needs it to read.
	requestedEpoch atomic.Uint64

	// outputs holds, in order, those that may not be written. The writer has been given those before queuedOutputSequence.
	outputs                                  []alertstore.Output
	nextOutputSequence, queuedOutputSequence uint64
	// markedThrough is the time of the last sample of ruleeval.EvaluatedMetric.
	markedThrough    int64
	markerRepeatedAt time.Time
	// The last sample of ruleeval.HeldMetric is at heldMarkedAt. isMarkedAsHeld is false only if that is 0, or there is none.
	heldMarkedAt   int64
	isMarkedAsHeld bool

	health      ruleeval.Health
	lateFailure ruleeval.LateFailure
	// isHistorySlow restricts the steps of a history load to those that decide the present state.
	isHistorySlow bool
	// isolatedGroup is nil for a rule of the main group.
	isolatedGroup *ruleGroup

	outbox *notifier.Outbox
	// isUnsaved reports changes since the last transaction began. isClaimed reports that one of this evaluator is committed.
	isUnsaved, isClaimed bool
	// postponed holds the parts of finished outputs that the writer keeps for the next pane, in order. Those outputs stay saved.
	postponed []alertstore.Output
	// The writer has finished the outputs before writtenOutputSequence, and has queuedPoints of the others.
	writtenOutputSequence atomic.Uint64
	queuedPoints          atomic.Int64
	// isKnownEmpty reports that the node has had the rule since before the first watermark, so it has no saved state.
	isKnownEmpty atomic.Bool
	// isRetired is set by the fence.
	isRetired atomic.Bool
}

func newAlertRule(definition *ruleset.Rule) *alertRule {
	return &alertRule{rule: definition, timeline: timeline.New[*alertstore.Identity](0), rowCount: -1}
}

func (r *alertRule) isRestored() bool { return r.table != nil }

func (r *alertRule) hasUnsettledSteps() bool {
	return r.timeline.GetSettledTime() < r.timeline.GetLastStepTime()
}

// iterateNotifiedAlerts yields the alerts that Alertmanager has as firing, with their starts. It requires the mutex.
func (r *alertRule) iterateNotifiedAlerts(yield func(*alertstore.Alert, int64) bool) {
	for _, alert := range r.timeline.ListAlerts() {
		if start := alert.GetNotifiedStart(); start != 0 && !yield(alert, start) {
			return
		}
	}
}

// iterateAlerts yields the alerts in at least a state. It requires the mutex.
func (r *alertRule) iterateAlerts(minState timeline.State) iter.Seq[*alertstore.Alert] {
	return func(yield func(*alertstore.Alert) bool) {
		for _, alert := range r.timeline.ListAlerts() {
			if alert.GetStatus().State >= minState && !yield(alert) {
				return
			}
		}
	}
}
