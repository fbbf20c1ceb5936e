package history

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/prometheus/prometheus/promql"
)

const (
	recordedName = "fault:left:sum"
	// recordedRateName has one series per series of fault_left.
	recordedRateName = "fault:left:rate1m"
	// failingName is a recording rule whose match has a duplicate from failureStart to failureEnd
	// milliseconds into each failurePeriod after Fleet.Origin.
	failingName   = "fleet:joined"
	failureStart  = 90_000
	failureEnd    = 210_000
	failurePeriod = 300_000
	// meanThreshold is near the mean of fleet_level, and too far from any actual mean for rounding to matter.
	meanThreshold = "4.5000001"
	// ruleInterval is the interval of all rules, in milliseconds.
	ruleInterval = 15_000
)

// witnessRules has recording rules, whose points are computed at first and stored later, an alert
// whose timer no failover may reset, and an alert that is only load.
const witnessRules = `groups:
  - name: faults
    rules:
      - record: ` + recordedName + `
        expr: sum by (job, service, shard) (sum_over_time(fault_left[15s]))
      - record: ` + recordedRateName + `
        expr: rate(fault_left[1m])
      - alert: FaultValueHigh
        expr: max_over_time(fault_right{shard="0"}[30s]) > 1e12
        for: 30s
      - alert: FaultAlwaysActive
        expr: vector(1)
        for: 1m
`

// fleetAlert is an alert rule over the fleet. Durations are in milliseconds.
type fleetAlert struct {
	name, text string
	// reference, if set, is recomputed in place of text, which reads the output of other rules.
	reference                  string
	holdDuration, keepDuration int64
}

// delayedAlertName is a rule that must wait for the Delayed sender.
const delayedAlertName = "FleetTraffic_delayed"

var fleetAlerts = listFleetAlerts()

func listFleetAlerts() []fleetAlert {
	alerts := []fleetAlert{
		{name: "FleetUp", text: `fleet_up > 0`, holdDuration: 30_000},
		{name: "FleetHostTraffic", text: `rate(fleet_requests_total[1m]) > 400`},
		{name: "FleetLevelHigh", text: `fleet_level > 6`},
		{name: "FleetLevelHeld", text: `fleet_level > 3`, holdDuration: 30_000},
		{name: "FleetLevelKept", text: `fleet_level > 7`, keepDuration: 30_000},
		{
			name:      "FleetLevelMedium",
			text:      `fleet_level > 3 unless on (job, instance) ALERTS{alertname="FleetLevelHigh"}`,
			reference: `fleet_level > 3 <= 6`,
		},
		// The Delayed sender is a minority of the fleet, so no rule over all senders waits for it.
		{name: "FleetTotalHigh", text: `avg by (run) (fleet_level{sender!="delayed"}) > ` + meanThreshold},
		{name: "FleetRecordedHigh", text: `fleet:level:mean > ` + meanThreshold, reference: `avg by (run, sender) (fleet_level{sender="parallel"}) > ` + meanThreshold},
		{name: "FleetJoined", text: failingName + ` > 0`, reference: `fleet_up{sender="sharded"} > 0`},
		{name: "FleetStopped", text: `absent_over_time(fleet_heartbeat[30s])`},
	}
	for sender := range Stopped {
		addAlert := func(name, format string) {
			alerts = append(alerts, fleetAlert{name: name + "_" + sender.String(), text: fmt.Sprintf(format, sender)})
		}
		addAlert("FleetAbsent", `absent_over_time(fleet_up{sender="%s"}[45s])`)
		addAlert("FleetTraffic", `avg by (run) (rate(fleet_requests_total{sender="%s"}[1m])) > 400`)
		addAlert("FleetHostHigh", `sum by (run) (fleet_level{instance="%s-1"}) > 4`)
		// Without a fault, a step waits for most producers only, so it may lack the last delayed scrapes.
		if sender != Delayed {
			addAlert("FleetMeanHigh", `avg by (run) (fleet_level{sender="%s"}) > `+meanThreshold)
		}
	}
	return alerts
}

// FormatRuleFile returns the rules that the nodes must load.
func FormatRuleFile() string {
	var text strings.Builder
	fmt.Fprintf(&text, `%s  - name: fleet
    interval: %dms
    rules:
      - record: fleet:level:mean
        expr: avg by (run, sender) (fleet_level{sender="parallel"})
      - record: %s
        expr: >-
          fleet_up{sender="sharded"} * on (job) group_left () (fleet_up{instance="sharded-0"}
          or fleet_requests_total{instance="sharded-1"} %% %d > %d < %d)
`, witnessRules, ruleInterval, failingName, failurePeriod, failureStart, failureEnd)
	for _, alert := range fleetAlerts {
		fmt.Fprintf(&text, `      - alert: %s
        expr: %s
        for: %dms
        keep_firing_for: %dms
        annotations: {value: '{{ $value }}'}
`, alert.name, alert.text, alert.holdDuration, alert.keepDuration)
	}
	return text.String()
}

// transition is the start or the end of an alert's firing, at a step.
type transition struct {
	point
	isEnd bool
}

func (t transition) String() string {
	kind := "start"
	if t.isEnd {
		kind = "end"
	}
	return fmt.Sprintf("the %s of %s at %s", kind, t.labels, formatTime(t.time*1000))
}

func compareTransitions(a, b transition) int {
	return cmp.Or(cmp.Compare(a.time, b.time), cmp.Compare(a.labels, b.labels))
}

// getWarmUp returns for how long after its first complete step the transitions of the rule may still
// depend on earlier steps.
func (a fleetAlert) getWarmUp() int64 { return a.holdDuration + a.keepDuration + ruleInterval }

// recomputeTransitions applies the rule as Prometheus does, at the steps from start to end.
func (a fleetAlert) recomputeTransitions(series []promql.Series, start, end int64) (transitions []transition, err error) {
	text := fmt.Sprintf(`label_replace(1 * (%s), "alertname", %q, "", "")`, cmp.Or(a.reference, a.text), a.name)
	points, err := recompute(series, Expression{Text: text}, start, end, ruleInterval)
	labelSets := map[string]bool{}
	for key := range points {
		labelSets[key.labels] = true
	}
	for _, labelSet := range slices.Sorted(maps.Keys(labelSets)) {
		var activeSince, missingSince int64
		isFiring := false
		for key := (point{labelSet, start}); key.time <= end; key.time += ruleInterval {
			wasFiring := isFiring
			if _, isPresent := points[key]; isPresent {
				activeSince, missingSince = cmp.Or(activeSince, key.time), 0
				isFiring = isFiring || key.time-activeSince >= a.holdDuration
			} else {
				activeSince, missingSince = 0, cmp.Or(missingSince, key.time)
				isFiring = isFiring && key.time-missingSince < a.keepDuration
			}
			if isFiring != wasFiring {
				transitions = append(transitions, transition{key, wasFiring})
			}
		}
	}
	return transitions, err
}
