// Package alerting evaluates alert rules.
//
// A node that may have lost a rule stops sending its alerts. Two nodes can still evaluate one step, but only one can commit it.
//
// A node evaluates its alert rules together after each pane close, in event time, without waiting. Package
// condition reads the new step and what late samples have changed, package waiting finds the alerts whose own
// inputs are overdue, and package timeline confirms the steps of all others. The node commits
// the whole state of a rule to a replicated table, conditional on the previous commit, and
// only then sends notifications and writes ALERTS. The next evaluator continues from exactly
// that state. An evaluation that fails changes no alert. Each start and end of firing
// reaches Alertmanager at least once, in order for one alert.
package alerting
