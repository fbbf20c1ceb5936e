package ruler

import (
	"context"
	"errors"
	"maps"
	"time"

	"panedb/internal/errid"
	"panedb/internal/rules/ruleset"
	"panedb/internal/tenant"
	"panedb/internal/topology"
)

var (
	// ErrNotFound reports a missing namespace or group.
	ErrNotFound    = errid.Define("rule-group-not-found", errid.NotFound)
	errRuleLimit   = errid.Define("too-many-rules", errid.Invalid)
	errUnavailable = errid.Define("ruler-unavailable", errid.Unavailable)
)

// maxRuleSetBytes bounds the growth of a rule set by the ruler API. Every node holds the sets of all tenants. The rest
// of the size of a document is left for removals, and for the rule files.
const maxRuleSetBytes = 8 << 20

// Each change replicates the tenant's whole rule set, through the log that also publishes the epochs of all tenants.
const updateBytesPerSecond, updateBurstBytes = 2 << 20, 32 << 20

// GetNamespaces returns those of the newest epoch. The caller must not modify them.
func (r *Ruler) GetNamespaces(ctx context.Context) (ruleset.Namespaces, error) {
	if err := r.anonymous.ConfirmRuleSet(ctx); err != nil {
		return nil, err
	} else if m := r.findMember(getTenant(ctx)); m != nil {
		return m.GetRuleSet().Namespaces, nil
	}
	return nil, nil
}

// FindGroup returns ErrNotFound if namespaces lacks the group.
func FindGroup(namespaces ruleset.Namespaces, namespace, name string) (ruleset.Group, error) {
	if index := namespaces.FindGroup(namespace, name); index >= 0 {
		return namespaces[namespace][index], nil
	}
	// Grafana looks for the first words.
	return ruleset.Group{}, ErrNotFound.Errorf("group does not exist: namespace %.200q has no group %.200q", namespace, name)
}

// PutGroup adds or replaces the group whose YAML is content. After an error the running rules stay.
func (r *Ruler) PutGroup(ctx context.Context, namespace string, content []byte) error {
	id := getTenant(ctx)
	release := func() {}
	group, err := ruleset.ParseGroup(namespace, content, func(group ruleset.Group) error {
		reserved, err := r.reserveGrowth(id, namespace, group)
		if err == nil {
			release = reserved
		}
		return err
	})
	defer release()
	if err != nil {
		return err
	}
	limits := r.config.Tenants.GetConfig().Get(id)
	if limit := limits.MaxRulesPerGroup; limit > 0 && len(group.Rules) > limit {
		return errRuleLimit.Errorf("the group has %d rules, and ruler_max_rules_per_rule_group of tenant %q is %d (--runtime-config)", len(group.Rules), id, limit)
	}
	return r.updateNamespaces(ctx, func(namespaces ruleset.Namespaces) error {
		groupCount := 0
		for _, groups := range namespaces {
			groupCount += len(groups)
		}
		if limit := limits.MaxRuleGroups; limit > 0 && groupCount >= limit && namespaces.FindGroup(namespace, group.Name) < 0 {
			return errRuleLimit.Errorf("tenant %q has %d rule groups, and its ruler_max_rule_groups_per_tenant is %d (--runtime-config)", id, groupCount, limit)
		}
		namespaces.PutGroup(namespace, group)
		return nil
	}, maxRuleSetBytes)
}

// DeleteGroups removes the group with name, or the whole namespace if name is empty. Their alerts are resolved.
func (r *Ruler) DeleteGroups(ctx context.Context, namespace, name string) error {
	remove := func(namespaces ruleset.Namespaces) (err error) {
		if name != "" {
			if _, err = FindGroup(namespaces, namespace, name); err == nil {
				namespaces.DeleteGroup(namespace, name)
			}
		} else if namespaces[namespace] == nil {
			err = ErrNotFound.Errorf("group namespace does not exist: %.200q", namespace)
		} else {
			delete(namespaces, namespace)
		}
		return err
	}
	if namespaces, err := r.GetNamespaces(ctx); err != nil {
		return err
	} else if err := remove(maps.Clone(namespaces)); err != nil { // This call must not create a tenant.
		return err
	}
	return r.updateNamespaces(ctx, remove, 0)
}

// updateNamespaces returns once every later read of any node has the change. Unless maxBytes is 0, the rule set may not grow beyond it.
func (r *Ruler) updateNamespaces(ctx context.Context, change func(ruleset.Namespaces) error, maxBytes int) error {
	id := getTenant(ctx)
	if r.config.Cluster.Map().ClusterVersion < topology.ClusterVersion5 {
		return errUnavailable.Errorf("rule groups cannot be stored until every node of the cluster is upgraded")
	} else if err := r.config.Tenants.RegisterTenant(ctx, id); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, ruleset.PublishTimeout)
	defer cancel()
	m := r.getMember(id)
	select {
	case m.updateSlot <- struct{}{}:
		defer func() { <-m.updateSlot }()
	case <-ctx.Done():
		return errUnavailable.Errorf("earlier changes of the rules of tenant %q have not finished; repeat the call", id)
	}
	if err := m.updateBytes.Wait(ctx); err != nil {
		return errUnavailable.Errorf("tenant %q changes its rules too often; repeat the call", id)
	}
	err := m.SkipLostAlertSteps(ctx)
	if err == nil { // tenant.Anonymous always runs, so skipOtherHistory has reached it.
		err = m.SkipImportedAlertSteps(ctx, r.anonymous.GetRuleSet().Start.AlertSince)
	}
	if err == nil {
		err = m.UpdateNamespaces(ctx, change, func(currentBytes, nextBytes int) error {
			m.updateBytes.ReserveN(time.Now(), nextBytes) // The next change waits for it.
			return checkSize(id, currentBytes, nextBytes, maxBytes)
		})
	}
	if err == nil {
		_, err = r.config.Cluster.SyncDocuments(ctx)
	}
	if errors.Is(err, context.DeadlineExceeded) {
		return errUnavailable.Errorf("the cluster has not confirmed the change; repeat the call: %v", err)
	}
	return err
}

func checkSize(id tenant.ID, currentBytes, nextBytes, maxBytes int) error {
	if maxBytes > 0 && nextBytes > max(maxBytes, currentBytes) {
		return errRuleLimit.Errorf("the rules of tenant %q, with those that were removed or changed in the last day, would have %d bytes; the limit is %d", id, nextBytes, maxBytes)
	}
	return nil
}
