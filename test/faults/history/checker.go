package history

import (
	"fmt"
	"io"
	"sort"
	"strings"
	"time"
)

// The promised limits, in milliseconds.
const (
	visibilityDelay = 30_000
	maxLateness     = 600_000
	maxWatermarkAge = 120_000
	// maxClockSkew is the assumed difference between the recorder's clock and any node's.
	maxClockSkew = 2_000
)

// maxQuantileError is the relative error that a pooled quantile may have.
const maxQuantileError = 0.01

// maxDataHashes bounds the answers that are remembered for RuleSameBytes.
const maxDataHashes = 4096

// Rule names a requirement that a record can violate.
type Rule string

// The rules.
const (
	RuleProtocol      Rule = "protocol"          // statuses, headers and steps are as documented
	RuleLost          Rule = "lost-sample"       // P1, P3: acknowledged 30 s earlier, or before min_watermark
	RuleCountedOnce   Rule = "counted-once"      // P1: the witness is a sum of distinct samples
	RuleNotSaved      Rule = "unsaved-sample"    // P3: nothing unsent or refused is visible
	RuleWriteOutcome  Rule = "write-outcome"     // P1, P3: replies agree with each other and with the watermark
	RuleMonotonic     Rule = "monotonic"         // P2: epoch and watermark never decrease
	RuleOneSet        Rule = "one-set-per-epoch" // P2: an epoch has one set, which later epochs include
	RuleRecomputation Rule = "recomputation"     // P4, P5: the expression equals a recomputation
	RuleSameBytes     Rule = "same-bytes"        // P4: one query and epoch have one data, on any node and under any placement
	RuleLiveness      Rule = "liveness"          // no crash, and convergence after the faults

	RuleSenderLoss         Rule = "sender-loss"         // every sample of a sender with default settings is saved
	RuleReplicaPair        Rule = "replica-pair"        // one of two redundant senders is saved at a time, and the other takes over
	RuleFalseNotification  Rule = "false-notification"  // A1 to A3: the final samples give each notified transition
	RuleMissedNotification Rule = "missed-notification" // A1 to A3: each transition of the final samples is notified
	RuleHealthReported     Rule = "rule-health"         // A3: the rules API shows a failure or a wait within a minute
	RuleAvailability       Rule = "availability"        // one cut link or stopped node interrupts the nodes only briefly

	RuleWriteCounts     Rule = "write-counts"     // P1, P3: a reply counts exactly those of its own samples that are saved
	RuleBackup          Rule = "backup"           // a restored backup holds each sample acknowledged before it began, and nothing unsaved
	RuleTenantIsolation Rule = "tenant-isolation" // T1: a tenant's labels, metadata, rules and status name only its own data
)

// Report sums up a record.
type Report struct {
	// Violations counts by rule. An answer counts at most once per rule.
	Violations map[Rule]int
	// Writes and Queries count by HTTP status; 0 is no response.
	Writes, Queries map[int]int
	// The samples of each kind, counted once.
	AcknowledgedSamples, LateSamples, TooLateSamples, ConflictSamples int
	// CheckedSamples counts the samples whose presence or absence an answer showed.
	CheckedSamples, RecomputedPoints, Epochs int
	// BarePoints are those of RecomputedPoints that had no witness. ComparedAnswers had the query
	// and epoch of an earlier answer.
	BarePoints, ComparedAnswers, ListedSeries int
	// FleetSamples counts the final samples of the fleet, and ExpectedTransitions the starts and ends
	// of alerts that they give. Notifications includes resends.
	FleetSamples, ExpectedTransitions, Notifications, RuleHealthChecks int
	// MaxBacklogSeconds is the greatest age of a sample of the fleet at its final reply.
	MaxBacklogSeconds, MaxInterruptionMilliseconds int64
	// CountedReplies refused some but not all of their samples, and had their counts checked.
	// RestoredSamples counts the samples that the answers of restored clusters showed.
	CountedReplies, RestoredSamples, Listings int
	// StoredTileReads is the most tiles that one node has read from its disk since a restart.
	StoredTileReads int `json:",omitempty"`
	// Tenants holds the report of each named tenant. Violations includes theirs.
	Tenants map[string]Report `json:",omitempty"`
}

// AddTenant adds the report of a named tenant.
func (r *Report) AddTenant(tenant Tenant, report Report) {
	if r.Tenants == nil {
		r.Tenants = map[string]Report{}
	}
	r.Tenants[tenant.GetName()] = report
	for rule, count := range report.Violations {
		r.Violations[rule] += count
	}
}

// Checker checks the events of one record, in order.
type Checker struct {
	Report Report
	// MaxPrintedPerRule bounds the log when one bug repeats in every answer.
	MaxPrintedPerRule int

	log     io.Writer
	layout  Layout
	event   Event
	flagged map[Rule]bool // the rules that event violates

	scrapes map[Scrape]*scrapeState
	// epochs and watermarks hold the highest values that answers have shown.
	epochs, watermarks timeline
	// serviceWatermarks counts only the answers that read a service's hosts.
	serviceWatermarks [ServiceCount]timeline
	watermarkByEpoch  map[int64]int64
	dataHashes        map[answerKey]uint64
	// refusingReplies holds the replies with refusals, until the final state of their samples is known.
	refusingReplies []*Reply
	// backupStarts holds the time of each BackupStart.
	backupStarts map[int]int64

	fleet  fleetState
	alerts alertState
}

// NewChecker returns a checker that prints notes and violations to log.
func NewChecker(log io.Writer) *Checker {
	return &Checker{
		Report: Report{Violations: map[Rule]int{}, Writes: map[int]int{}, Queries: map[int]int{}},
		log:    log, flagged: map[Rule]bool{}, scrapes: map[Scrape]*scrapeState{}, watermarkByEpoch: map[int64]int64{},
		dataHashes: map[answerKey]uint64{}, backupStarts: map[int]int64{}, MaxPrintedPerRule: 5,
		alerts: alertState{notified: map[transition]notification{}, latest: map[string]notification{}, incompleteUntil: map[string]int64{}, maxPostedEnds: map[string]int64{}},
	}
}

// Check checks the next event.
func (c *Checker) Check(event Event) {
	c.event = event
	clear(c.flagged)
	switch {
	case event.Layout != nil:
		c.layout = *event.Layout
	case event.Write != nil:
		for _, scrape := range event.Write.Scrapes {
			setOnce(&c.getScrape(scrape).variants[event.Write.Variant].sentAt, event.Time)
		}
	case event.Reply != nil:
		c.checkReply(event.Reply)
	case event.Answer != nil:
		c.checkAnswer(event.Answer)
	case event.Fleet != nil:
		c.startFleet(*event.Fleet)
	case event.Delivery != nil:
		c.checkDelivery(event.Delivery)
	case event.FleetRead != nil && event.FleetRead.Backup != 0:
		c.checkRestoredFleet(event.FleetRead)
	case event.FleetRead != nil:
		c.checkFleetRead(event.FleetRead)
	case event.RuleHealth != nil:
		c.checkRuleHealth(event.RuleHealth)
	case event.Interruption != nil:
		c.checkInterruption(event.Interruption)
	case event.Listing != nil:
		c.checkListing(event.Listing)
	case event.BackupStart != 0:
		c.backupStarts[event.BackupStart] = event.Time
	case event.EndsWrites:
		c.checkWriteCounts()
	case event.Alerts != nil:
		c.addNotifications(event.Alerts)
	case event.EndsNotifications:
		c.checkMissedNotifications()
	case event.Failure != "":
		c.reportViolation(RuleLiveness, "%s", event.Failure)
	default:
		fmt.Fprintf(c.log, "%s %s\n", c.formatLogPrefix(), event.Note)
	}
}

func (c *Checker) reportViolation(rule Rule, format string, arguments ...any) {
	if c.flagged[rule] {
		return
	}
	c.flagged[rule] = true
	if c.Report.Violations[rule]++; c.Report.Violations[rule] > c.MaxPrintedPerRule && rule != RuleLiveness {
		return
	}
	fmt.Fprintf(c.log, "%s VIOLATION %s: %s\n", c.formatLogPrefix(), rule, fmt.Sprintf(format, arguments...))
	if answer := c.event.Answer; answer != nil {
		fmt.Fprintf(c.log, "\tfrom %s, sent %s, epoch %s, watermark %s, %+v: %s\n",
			answer.URL, formatTime(answer.SentAt), answer.Epoch, answer.Watermark, answer.Query, c.layout.FormatQuery(answer.Query))
	}
	if reply := c.event.Reply; reply != nil {
		fmt.Fprintf(c.log, "\tfrom %s, sent %s, status %d: %.400s\n", reply.URL, formatTime(reply.SentAt), reply.Status, reply.Body)
	}
}

// formatLogPrefix returns the time of the event, and the name of the tenant if it has one.
func (c *Checker) formatLogPrefix() string {
	return strings.TrimSpace(formatTime(c.event.Time) + " " + c.layout.Tenant.GetName())
}

func formatTime(microseconds int64) string {
	return time.UnixMicro(microseconds).UTC().Format("15:04:05.000")
}

func setOnce(field *int64, time int64) {
	if *field == 0 {
		*field = time
	}
}

// timeline is a running maximum over time.
type timeline []struct{ time, value int64 }

func (t *timeline) addValue(time, value int64) {
	if value > t.getValueBefore(time+1) {
		*t = append(*t, struct{ time, value int64 }{time, value})
	}
}

func (t timeline) getValueBefore(time int64) int64 {
	if count := sort.Search(len(t), func(i int) bool { return t[i].time >= time }); count > 0 {
		return t[count-1].value
	}
	return 0
}
