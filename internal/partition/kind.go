package partition

// The kinds of command. Their values are in logs, and never change.
const (
	kindWrite      byte = iota + 1
	kindOldBarrier      // only in logs of release 0.1
	kindMetadata
	kindBarrier
	// kindOldPairWrite is only in existing logs, whose replay must save the same samples: each of
	// its takeovers doubles the interval of the series.
	kindOldPairWrite
	kindDeletion
	kindPairWrite

	// The kinds below are proposed only from topology.ClusterVersion2 on. Older releases stop at them.

	kindConditional // a command that applies only at the deletion count that it states
	kindAlertState
	kindSenderWrite
	kindBarrier2
	kindMetadata2 // kindMetadata without a limit on the variants of a family
	kindRegister
	kindWriteFence
)
