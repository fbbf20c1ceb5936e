package backup

import (
	"panedb/internal/rules/recording"
	"panedb/internal/topology"
)

// Without confirmDeletion, a restored deletion would remove the late samples of senders too. So a
// cluster or a command that lacks it restores no pending deletion.

// checkDeletionSupport fails if a cluster at version could adopt restore, and could not confirm its deletions.
func checkDeletionSupport(version topology.ClusterVersion, restore recording.Restore, hasAdopted bool) error {
	mayAdopt := hasAdopted || restore.SkipsHistory && len(restore.Source.Definitions) > 0 && version >= topology.ClusterVersion3
	if mayAdopt && len(restore.Source.Deletions) > 0 && version < topology.ClusterVersion5 {
		return newDeletionVersionError(version)
	}
	return nil
}

func newDeletionVersionError(version topology.ClusterVersion) error {
	return ErrInvalid.Errorf("the backup has a pending deletion, which needs cluster version %d to spare the samples of senders, and the cluster is at %d; "+
		"upgrade all its nodes, and run the restore again", topology.ClusterVersion5, version)
}

// checkRestoredDeletion fails unless the command that has sent restored can confirm it.
func checkRestoredDeletion(version topology.ClusterVersion, restored recording.Deletion) error {
	if version < topology.ClusterVersion5 {
		return newDeletionVersionError(version)
	} else if restored.UnconfirmedBy == 0 {
		return ErrInvalid.Errorf("the backup has a pending deletion, with which this release of `panedb restore` could remove the samples of senders; " +
			"run the command of the cluster's release, which continues this restore")
	}
	return nil
}
