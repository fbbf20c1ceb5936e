// Package pair turns the samples of redundant senders into one series each.
//
// Redundant senders scrape the same series, and differ only in a replica label. Each series takes
// the values of one of them at a time. The election is per series because nothing else shows which
// senders are redundant: two pairs can share a job, an instance and their replica names. It reads
// the timestamps of every sender's samples, saved or not, and so follows from the log.
//
//   - A value is dropped only if a saved one is within getMinSpacing, or if the elected sender is
//     about to deliver one. If it does not, the newest such value is saved after all.
//   - A stale marker ends only its sender. The series ends once every sender has ended or is overdue.
//     If an overdue one had only stalled, the marker is retracted.
//
// A standby that scrapes within takeoverDelay after the elected sender could take over only
// with its third sample after that sender's last. The series is therefore handed over to it
// while both are alive, which leaves the roles in which the second sample suffices.
//
// Terms: a sender is one value of the replica labels. The elected sender of a series is the one
// whose values are saved, and the others are standbys. A value is a sample that is no stale marker.
// Senders forward if they relay the samples of one source, and are independent if each measures its own.
package pair
