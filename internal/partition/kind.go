package partition

// The kinds of command. Their values are in logs, and never change. The legacy kinds are
// only in logs from before topology.ClusterVersion2, whose replay must save the same samples.
const (
	kindWrite byte = iota + 1
	kindLegacyShortBarrier
	kindLegacyMetadata
	kindLegacyBarrier
	kindLegacyDoublingPairWrite // each of its takeovers doubles the interval of the series
	kindDeletion
	kindLegacyPairWrite
	kindConditional // a command that applies only at the deletion count that it states
	kindAlertState
	kindSenderWrite
	kindBarrier2
	kindMetadata2
	kindRegister
	kindWriteFence

	// The kinds below are proposed only from topology.ClusterVersion3 on. Older releases stop at
	// them. The first one in a log sets Replica.hasVersion3.

	kindWrite3
	kindBarrier3
	kindMetadata3
	kindDeletionBegin
	kindDeletionFinish
	kindDeletionSweep

	// The kinds below are proposed only from topology.ClusterVersion4 on.

	kindStateRestore

	// The kinds below are proposed only from topology.ClusterVersion5 on.

	kindInstall

	// The kinds below are proposed only from topology.ClusterVersion6 on.

	kindDeletionBatch
	kindClock

	// The kinds below are proposed only from topology.ClusterVersion7 on.

	kindMetadata7
)

const firstVersion3Kind = kindWrite3
