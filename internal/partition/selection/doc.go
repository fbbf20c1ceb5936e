// Package selection decides which samples of one partition a deletion removes: those that
// were saved before its call, and that no client has sent again since. It needs topology.ClusterVersion6.
//
// # Delayed deletions
//
// A deletion reaches a partition that was down only after its first reply, and then races with the senders'
// retries. So the log has a clock, which barriers advance and which the leader advances before a write. A gap in
// that clock creates a store.Savepoint before the next write. A call that takes long, or fails, also creates one in
// each partition that it reaches. A deletion selects at the first savepoint that is surely after its call:
//
//	call     MaxClockSkew     SavepointDelay     MinReplyDelay
//	  |-----------|-----------------|-----------------|--------------------->
//	              a savepoint from here on is used    the earliest reply of a call that some partition has missed
//
// A partition that has taken writes after that reply, with no savepoint, was cut off from the caller. It keeps
// the samples whose timestamps are after the call, and those that its ArrivalLog lists as later. If that has
// evicted some, it keeps all samples from their oldest timestamp on, and reports the deletion as partial.
//
// # Later writes
//
// The store excludes a resent sample from the pending deletions. The end of a deletion also removes
// the points that rules have stored meanwhile, so the clients' samples of those series are listed and excluded.
package selection
