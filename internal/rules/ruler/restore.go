package ruler

import (
	"context"
	"maps"
	"slices"

	"panedb/internal/rules/recording"
	"panedb/internal/rules/ruleset"
	"panedb/internal/tenant"
)

// restoreGroups adds the groups of a backup whose names are free. Their recording rules continue where the backup ends.
func (r *Ruler) restoreGroups(ctx context.Context, restore recording.Restore) error {
	current, err := r.GetNamespaces(ctx)
	var groupHashes []string
	for namespace, group := range restore.Source.Namespaces.ListGroups() {
		if current.FindGroup(namespace, group.Name) < 0 {
			groupHashes = append(groupHashes, ruleset.HashGroup(namespace, group))
		}
	}
	if err != nil || len(groupHashes) == 0 {
		return err
	} else if err := r.getService(ctx).AnnounceGroups(ctx, restore, groupHashes); err != nil {
		return err
	}
	history, err := r.getService(ctx).DescribeRestoredHistory(ctx, restore)
	if err != nil {
		return err
	}
	return r.updateNamespaces(ruleset.WithRestoredHistory(ctx, history), func(namespaces ruleset.Namespaces) error {
		for namespace, group := range restore.Source.Namespaces.ListGroups() {
			if namespaces.FindGroup(namespace, group.Name) < 0 {
				namespaces.PutGroup(namespace, group)
			}
		}
		return nil
	}, 0)
}

// EndRestores ends the unfinished restores with ids, in all tenants. With revertsRules it first removes
// the rules that they have added, except groups that have been changed since. The documents must be current.
func (r *Ruler) EndRestores(ctx context.Context, ids []int64, revertsRules bool) error {
	for _, owner := range r.config.Tenants.ListTenants() {
		ctx := tenant.NewContext(ctx, owner)
		for _, id := range ids {
			groupHashes, isFound := r.anonymous.FindRestore(owner, id)
			if !isFound {
				continue
			} else if revertsRules {
				if err := r.revertRules(ctx, groupHashes); err != nil {
					return err
				}
			}
			if err := r.FinishRestore(ctx, id); err != nil {
				return err
			}
		}
	}
	return nil
}

// HandOverRestores precedes the EndRestores of replacedIDs. Their tenants get a lease for successorID, so that no step is stored in between.
func (r *Ruler) HandOverRestores(ctx context.Context, replacedIDs []int64, successorID int64) error {
	for _, owner := range r.config.Tenants.ListTenants() {
		if !slices.ContainsFunc(replacedIDs, func(id int64) bool {
			_, isFound := r.anonymous.FindRestore(owner, id)
			return isFound
		}) {
			continue
		}
		ctx := tenant.NewContext(ctx, owner)
		if err := r.getService(ctx).ReserveRestore(ctx, successorID); err != nil {
			return err
		}
	}
	return nil
}

func (r *Ruler) revertRules(ctx context.Context, groupHashes []string) (err error) {
	if len(groupHashes) > 0 {
		err = r.updateNamespaces(ctx, func(namespaces ruleset.Namespaces) error {
			for namespace, group := range maps.Clone(namespaces).ListGroups() {
				if slices.Contains(groupHashes, ruleset.HashGroup(namespace, group)) {
					namespaces.DeleteGroup(namespace, group.Name)
				}
			}
			return nil
		}, 0)
	}
	if err != nil {
		return err
	}
	return r.getService(ctx).RevertAdoption(ctx)
}
