package timeline

// State prints as in the API and the alertstate label. Its values are in saved state, and never change.
type State uint8

// The states of an alert.
const (
	Inactive State = iota
	Pending
	Firing
)

func (s State) String() string { return [...]string{"inactive", "pending", "firing"}[s] }

// Status is the variables of Prometheus's state machine for one alert. It is zero while the alert is inactive.
type Status struct {
	State                              State
	ActiveAt, FiredAt, KeepFiringSince int64
}

// Phase is the Status of an alert from the step at Since until its next Phase.
type Phase struct {
	Since int64
	Status
}

// Step is one evaluation of a rule, with the settings that the rule had then. Durations are in milliseconds.
type Step struct {
	Time               int64
	For, KeepFiringFor int64
	// A step with more rows than a positive Limit only ends alerts.
	Limit int
	// EndsPendingAlerts marks a failed step that stands for skipped ones, at which the condition of a pending alert may not have held.
	EndsPendingAlerts bool
}

// outcome says how far the rows of a step count.
type outcome uint8

const (
	outcomeFailed outcome = iota
	outcomeOverLimit
	outcomeSucceeded
)

// applyStep is the transition function of Prometheus, for a step that has not failed.
func (s Status) applyStep(step Step, hasRow, isOverLimit bool) Status {
	switch {
	case hasRow && isOverLimit:
		s.KeepFiringSince = 0
		return s
	case hasRow && s.State == Inactive:
		s = Status{State: Pending, ActiveAt: step.Time}
	case hasRow:
		s.KeepFiringSince = 0
	case s.KeepFiringSince == 0:
		s.KeepFiringSince = step.Time
	}
	switch {
	case !hasRow && (s.State != Firing || step.Time-s.KeepFiringSince >= step.KeepFiringFor):
		return Status{}
	case isOverLimit:
	case step.Time-s.ActiveAt < step.For:
		return Status{State: Pending, ActiveAt: s.ActiveAt}
	case s.State == Pending:
		s.State, s.FiredAt = Firing, step.Time
	}
	return s
}

// findPhase returns the index of the phase that holds at a time, or 0 if all begin later.
func findPhase(phases []Phase, time int64) int {
	index := len(phases) - 1
	for index > 0 && phases[index].Since > time {
		index--
	}
	return index
}

// appendPhase appends status, unless the last of phases has it.
func appendPhase(phases []Phase, time int64, status Status) []Phase {
	if phases[len(phases)-1].Status == status {
		return phases
	}
	return append(phases, Phase{time, status})
}
