package notifier

import (
	"iter"
	"maps"
	"sync"
	"time"

	"github.com/prometheus/prometheus/model/labels"

	"panedb/internal/rules/ruleset"
	"panedb/internal/serieskey"
)

// Source is the evaluator of one rule. The notifier holds no lock while it calls a Source, so a Source
// can hold its own while it calls an Outbox. It must do so to change an alert and add that change in one step.
type Source interface {
	GetProgress() Progress
	ListFiringKeys() []serieskey.Hash
	// FindFiringAlerts returns those of keys that are firing.
	FindFiringAlerts(keys []serieskey.Hash) map[serieskey.Hash]Alert
}

// Progress describes the evaluator of a rule.
type Progress struct {
	Rule *ruleset.Rule
	// EvaluatedAt is the time of its last step.
	EvaluatedAt int64
	// IsClaimed reports that it has committed the rule's state. IsRetired reports that another one may have done so since, and is final.
	IsClaimed, IsRetired bool
	// IsClaiming reports that it has yet to commit a state that can have alerts, and has not failed, as just after it has taken the rule over.
	IsClaiming bool
	// PrecedesReplacements matters once a reload has removed the rule. It reports that the evaluator
	// will soon release the ends of that removal, which the changes of the replacing rules must follow.
	PrecedesReplacements bool
}

func (p Progress) canSend() bool { return p.IsClaimed && !p.IsRetired }

// Log is the part of an Outbox that is saved with the state of its rule.
type Log struct {
	// Changes holds those that some Alertmanager has not acknowledged. FirstSequence is the sequence number of the first.
	Changes       []Change
	FirstSequence uint64
	// Cursors holds, by the name of an Alertmanager, the sequence number of the first change that it has not acknowledged.
	Cursors map[string]uint64
	// RecentEnds holds the ends that are resent, unless their alerts have fired again.
	RecentEnds map[serieskey.Hash]*Change
	// Shifts holds that of the last acknowledged change of each firing or recently ended alert, unless it is zero.
	// An evaluator that restores none resends the true times, which ends a late firing early.
	Shifts map[serieskey.Hash]TimeShift
	// External is the external labels of the firing alerts.
	External LabelSet
}

// NewLog returns an empty log.
func NewLog(external LabelSet) Log {
	return Log{Cursors: map[string]uint64{}, RecentEnds: map[serieskey.Hash]*Change{}, Shifts: map[serieskey.Hash]TimeShift{}, External: external}
}

// GetNextSequence returns the sequence number of the next change.
func (l *Log) GetNextSequence() uint64 { return l.FirstSequence + uint64(len(l.Changes)) }

func (l *Log) getChange(sequence uint64) *Change { return &l.Changes[sequence-l.FirstSequence] }

// OutboxConfig describes the rule of an Outbox.
type OutboxConfig struct {
	RuleID, AlertName string
	Source            Source
	// Validity is how long Alertmanager keeps an alert firing without a resend. It defaults to OutageValidity or AlertValidity.
	Validity time.Duration
	// LinkPath follows Config.ExternalURL in the link of an alert. It defaults to a query of the rule's expression.
	LinkPath string
}

// Outbox holds what one rule has to send. It is safe for concurrent use.
type Outbox struct {
	config OutboxConfig

	// mutex also guards the deliveries. It must not be held while that of another outbox is taken.
	mutex sync.Mutex
	log   Log
	// Only the changes before releasedSequence are committed, and may be sent.
	releasedSequence uint64
	// lastSequences holds the sequence number of the last of log.Changes for each alert.
	lastSequences map[serieskey.Hash]uint64
	// changeWeight and endBytes are the sizes of log.Changes and log.RecentEnds.
	changeWeight, endBytes int64
	isUnsaved              bool

	deliveries map[*sender]*delivery
	// resendAt is zero before the first resend.
	resendAt time.Time
}

// NewOutbox returns an empty outbox for Notifier.AddOutbox. external is the result of Notifier.GetExternalLabels.
func NewOutbox(config OutboxConfig, external LabelSet) *Outbox {
	created := &Outbox{config: config, deliveries: map[*sender]*delivery{}}
	created.Restore(NewLog(external))
	return created
}

// Restore replaces the contents of an outbox that has sent nothing. It releases no change.
func (o *Outbox) Restore(saved Log) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	o.log, o.releasedSequence, o.lastSequences, o.changeWeight, o.endBytes = saved, saved.FirstSequence, map[serieskey.Hash]uint64{}, 0, 0
	for i := range saved.Changes {
		o.lastSequences[saved.Changes[i].Key] = saved.FirstSequence + uint64(i)
		o.changeWeight += saved.Changes[i].getWeight()
	}
	o.log.restoreShifts()
	for _, ended := range saved.RecentEnds {
		o.endBytes += ended.getEndBytes()
	}
}

// Save calls encode, which must neither change nor keep the log. It returns the argument of Release for when that log is committed.
func (o *Outbox) Save(encode func(*Log)) (nextSequence uint64) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	encode(&o.log)
	o.isUnsaved = false
	return o.log.GetNextSequence()
}

// IsUnsaved reports whether the log has changed since Save.
func (o *Outbox) IsUnsaved() bool {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	return o.isUnsaved
}

// IsEmpty reports that the outbox has no change and no end to resend.
func (o *Outbox) IsEmpty() bool {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	return len(o.log.Changes)+len(o.log.RecentEnds) == 0
}

// Release allows the next Dispatch to send the changes before nextSequence.
func (o *Outbox) Release(nextSequence uint64) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	o.releasedSequence = nextSequence
}

// HasUnreleasedChanges reports changes that wait for a commit.
func (o *Outbox) HasUnreleasedChanges() bool {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	return o.releasedSequence < o.log.GetNextSequence()
}

// AddChange appends the start or the end of a firing.
func (o *Outbox) AddChange(changed Alert) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	o.appendChange(changed)
}

func (o *Outbox) appendChange(changed Alert) {
	added := Change{Alert: changed, External: o.log.External}
	if ended := o.log.RecentEnds[added.Key]; ended != nil && !added.isEnd() && added.FiredAt < ended.ResolvedAt && added.External == ended.External {
		added.superseded = firingTimes{ended.FiredAt, ended.ResolvedAt}
	}
	o.lastSequences[added.Key] = o.log.GetNextSequence()
	o.log.Changes, o.changeWeight, o.isUnsaved = append(o.log.Changes, added), o.changeWeight+added.getWeight(), true
	if added.isEnd() {
		o.putRecentEnd(added)
	} else {
		o.removeRecentEnd(added.Key)
	}
}

func (o *Outbox) putRecentEnd(ended Change) {
	o.removeRecentEnd(ended.Key)
	o.log.RecentEnds[ended.Key], o.endBytes = &ended, o.endBytes+ended.getEndBytes()
}

// stopResending removes an ended alert that has not fired again.
func (o *Outbox) stopResending(key serieskey.Hash) {
	if o.removeRecentEnd(key); o.log.Shifts[key].HasEnded { // Otherwise the unsent end needs the shift of its start.
		delete(o.log.Shifts, key)
	}
}

func (o *Outbox) removeRecentEnd(key serieskey.Hash) {
	if ended := o.log.RecentEnds[key]; ended != nil {
		delete(o.log.RecentEnds, key)
		o.endBytes, o.isUnsaved = o.endBytes-ended.getEndBytes(), true
	}
}

// SetExternalLabels ends the firing alerts at stepTime under the labels that Alertmanager has, and starts them under the new ones.
func (o *Outbox) SetExternalLabels(external LabelSet, firing iter.Seq[Alert], stepTime int64) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	if external == o.log.External {
		return
	}
	var relabeled []Alert
	builder := labels.NewBuilder(labels.EmptyLabels())
	for current := range firing {
		if !labels.Equal(current.buildWithExternal(builder, o.log.External), current.buildWithExternal(builder, external)) {
			relabeled = append(relabeled, current)
			current.ResolvedAt = stepTime
			o.appendChange(current)
		}
	}
	o.log.External, o.isUnsaved = external, true
	for _, current := range relabeled {
		o.appendChange(current)
	}
}

// removeChanges removes the changes before endSequence. It requires the mutex.
func (o *Outbox) removeChanges(endSequence uint64) {
	if endSequence <= o.log.FirstSequence {
		return
	}
	for sequence := o.log.FirstSequence; sequence < endSequence; sequence++ {
		removed := o.log.getChange(sequence)
		if o.changeWeight -= removed.getWeight(); o.lastSequences[removed.Key] == sequence {
			delete(o.lastSequences, removed.Key)
		}
	}
	o.log.Changes, o.log.FirstSequence, o.isUnsaved = o.log.Changes[endSequence-o.log.FirstSequence:], endSequence, true
	if len(o.log.Changes) == 0 {
		o.log.Changes, o.lastSequences = nil, map[serieskey.Hash]uint64{}
	}
}

// removeAcknowledged removes the changes that all Alertmanagers have. It requires the mutex.
func (o *Outbox) removeAcknowledged() {
	acknowledged := o.releasedSequence
	for _, cursor := range o.log.Cursors {
		acknowledged = min(acknowledged, cursor)
	}
	o.removeChanges(acknowledged)
}

// setSenders starts a new Alertmanager at the oldest change. It requires the mutex.
func (o *Outbox) setSenders(senders map[string]*sender) {
	maps.DeleteFunc(o.log.Cursors, func(name string, _ uint64) bool { return senders[name] == nil })
	maps.DeleteFunc(o.deliveries, func(target *sender, _ *delivery) bool { return senders[target.name] != target })
	for name, target := range senders {
		if o.deliveries[target] == nil {
			o.deliveries[target] = &delivery{outbox: o, sender: target, knownEnds: keySet{}}
			o.log.Cursors[name] = o.getCursor(target)
		}
	}
}

// getCursor requires the mutex.
func (o *Outbox) getCursor(target *sender) uint64 {
	return max(o.log.Cursors[target.name], o.log.FirstSequence)
}

// hasUnsentChange reports a change of an alert, released or not, that target has not acknowledged. It requires the mutex.
func (o *Outbox) hasUnsentChange(target *sender, key serieskey.Hash) bool {
	sequence, found := o.lastSequences[key]
	return found && sequence >= o.getCursor(target)
}
