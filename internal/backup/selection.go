package backup

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"panedb/internal/backup/bucket"
	"panedb/internal/errid"
	"panedb/internal/panics"
)

// ErrAmbiguous reports a target whose newest backup may be of the wrong cluster.
var ErrAmbiguous = errid.Define("backup-ambiguous", errid.Invalid)

// listBackups describes the backups with ids, and omits those that have been pruned since their listing.
func (s *targetSession) listBackups(ctx context.Context, ids []string) ([]Listed, error) {
	backups := make([]Listed, len(ids))
	group, ctx := panics.NewGroup(ctx)
	group.SetLimit(cap(s.relaySlots))
	for index, id := range ids {
		group.Go(func() error {
			switch backup, err := s.repository.ReadManifest(ctx, id); {
			case err == nil:
				backups[index] = Listed{Result: describeBackup(backup), ClusterID: backup.ClusterID, restoredBackups: backup.RestoredBackups}
			case errors.Is(err, ErrInvalid):
				backups[index] = Listed{Result: Result{ID: id}, Err: err}
			case !errors.Is(err, bucket.ErrNotFound):
				return err
			}
			return nil
		})
	}
	err := group.Wait()
	return slices.DeleteFunc(backups, func(listed Listed) bool { return listed.ID == "" }), err
}

// listChoices returns the newest of each cluster among backups, newest first, or nil if the last of backups is the evident
// choice. It is if its cluster is not ownClusterID and had restored the newest of every other, or if there is no other.
func listChoices(backups []Listed, ownClusterID string) (choices []Listed) {
	if len(backups) == 0 || backups[len(backups)-1].Err != nil { // The restore reports the damage.
		return nil
	}
	newest, isEvident := backups[len(backups)-1], true
	for _, listed := range slices.Backward(backups) {
		// A backup without a cluster is damaged or of an earlier release. It can be the only one of a lost cluster.
		if slices.ContainsFunc(choices, func(choice Listed) bool { return choice.ClusterID == listed.ClusterID }) || listed.ClusterID == "" && newest.ClusterID != ownClusterID {
			continue
		}
		choices = append(choices, listed)
		isEvident = isEvident && (listed.ID == newest.ID || newest.ClusterID != ownClusterID && slices.Contains(newest.restoredBackups, listed.ID))
	}
	if isEvident {
		return nil
	}
	return choices
}

// checkNewestBackup returns ErrAmbiguous unless the last of ids is the evident choice. ownClusterID is empty for a command without a cluster.
func (s *targetSession) checkNewestBackup(ctx context.Context, ids []string, ownClusterID string) error {
	backups, err := s.listBackups(ctx, ids)
	if err != nil {
		return err
	} else if legacy, err := readLegacyManifest(s.options.Target); err == nil {
		backups = slices.Insert(backups, 0, Listed{Result: legacy.describeBackup(), legacyID: legacy.getID()})
	}
	var commands strings.Builder
	for _, choice := range listChoices(backups, ownClusterID) {
		source := "cluster " + choice.ClusterID
		switch {
		case choice.Err != nil:
			fmt.Fprintf(&commands, "\n  (backup %s is damaged)", choice.ID)
			continue
		case choice.legacyID != "":
			choice.ID, source = choice.legacyID, "an earlier release"
		case choice.ClusterID == ownClusterID:
			source = "this cluster itself"
		}
		fmt.Fprintf(&commands, "\n  --backup %s  (of %s: %d samples, up to %s)", choice.ID, source, choice.SampleCount, formatTime(choice.NewestTime))
	}
	if commands.Len() == 0 {
		return nil
	}
	return ErrAmbiguous.Errorf("%s has backups of several clusters; run the command again with one of:%s\n", s.repository.Bucket, &commands)
}
