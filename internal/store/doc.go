// Package store holds the series and samples of one partition replica.
//
// # Contract
//
// One goroutine at a time calls the writer methods: the CreateSeries and Append
// methods, PreloadSamples, ReleasePreloadedSamples,
// MatchSeries, RetractSamples, the methods of deletions and savepoints, InvalidateHistory, HasSample, HasValue, ListTimestamps,
// FindLabelValue, ProducerOf,
// FindProducers, SetLateness, SetRetentionCutoff, LowerRetentionCutoff, ApplyBarrier,
// NeedsCheckpoint, Checkpoint and Close. Every other method is safe for concurrent use and does not
// block the writer for longer than an index lookup.
//
// Series IDs, outcomes and the samples visible at an epoch depend only on the
// sequence of writer calls. They do not depend on when checkpoints, compactions
// or restarts happen, so all replicas of one log agree on them.
//
// A Store has no log. Its durable state is the manifest and the files of its
// last Checkpoint; the caller replays the writer calls that followed.
//
// # File lifetime
//
// Files are immutable and their names are never reused. Once a checkpoint has
// listed a file, the caller owns it: the Store never deletes it, and the caller
// may delete it as soon as a newer durable checkpoint no longer lists it, even
// while readers are open. The Store deletes only files that no checkpoint has
// listed.
//
// # Head
//
//	series ID -> cell -> node  -> parent   -> ...   a trie of timestamps, shared between series
//	                  -> chunk -> previous -> ...   7 values in one cache line
//
// The head is outside the Go heap, and readers take no lock. These sizes, in which a
// constant chunk counts once for each use, ask for a checkpoint (invariant I4), and
// then hold back writes, as three failed checkpoints do:
//
//	                                  checkpoint               overload
//	head per active series            2.125 chunks or 1 KiB    twice that
//	memtable                          65,536 series or 32 MiB  four times that
//	all heads, of the node's budget   45%                      60%
//	all memtables                     10%                      20%
//
// A checkpoint also follows an hour of watermark, an expired block, compaction inputs
// that have waited 10 minutes, and costly searches for duplicates. The first head, a
// head after a burst of seals, and the first merge of each level have random sizes,
// which staggers the partitions of a node.
//
// # Epochs, deletion and retention
//
//   - A sample at or before the watermark is tagged with the last barrier's number, and
//     is visible only at later epochs (I2). It causes no extra write, so blocks may
//     overlap. A resent sample is compared however old it is.
//   - An epoch stays readable for Options.EpochRetention, and at most 8,192 barriers.
//   - A deletion is a tombstone over the blocks and heads that precede it. Compaction
//     applies it once no readable epoch shows the samples.
//   - Each barrier carries a retention cutoff. If a log skips an epoch's barrier, a read
//     at that epoch fails if a sample lies between the neighboring cutoffs. A lower
//     cutoff comes with a deletion of everything before the previous one.
//   - Series without samples are retired whenever the cutoff has advanced by an eighth
//     of the retention.
//   - The files of a checkpoint hold nothing after it (I5), and compaction discards only
//     what a replay does not need.
//
// tiers.go describes the index, and docs/storage-formats.md the files.
package store
