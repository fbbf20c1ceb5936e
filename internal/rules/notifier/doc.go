// Package notifier delivers the starts and ends of alerts to a list of Alertmanagers.
//
// # Contract
//
// The evaluator of a rule adds its changes to an Outbox, saves the outbox with the rule's state, and then
// releases them. Each released change reaches each Alertmanager at least once, in order for one rule. Firing
// alerts and recent ends are sent again every minute, and such a resend never overtakes a change.
// An end is not sent again to an Alertmanager that shows that it has it.
//
// Each Alertmanager has its own position in each outbox, so a failing one delays no other. If it falls so far
// behind that the outbox is full, it gets the difference between the present state and what it has acknowledged.
//
// Alertmanager identifies an alert by its labels alone, so no end is sent while another rule has that alert firing.
// A late start is sent with the present time and its true time in an annotation, and fires for its true duration,
// or for longer if that alone lets it escape an inhibition that its true times would have escaped.
package notifier
