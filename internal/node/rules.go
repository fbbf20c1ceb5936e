package node

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/signal"
	"strings"
	"syscall"
	"unicode/utf8"

	"panedb/internal/coordinator/metadata"
	"panedb/internal/partition"
	"panedb/internal/rules"
	"panedb/internal/rules/alertstore"
	"panedb/internal/rules/notifier"
	"panedb/internal/rules/recording"
	"panedb/internal/rules/ruler"
	"panedb/internal/rules/ruleset"
)

// validateRules refuses a bad rule file only if the node is a new cluster of one. Any other cluster may have valid rules to run instead.
func (c Config) validateRules() error {
	for _, address := range c.AlertmanagerURLs {
		if _, err := notifier.ParseHTTPURL(address); err != nil {
			return fmt.Errorf("--alertmanager-url: %w", err)
		}
	}
	if _, err := notifier.ParseHTTPURL(c.ExternalURL); err != nil && c.ExternalURL != "" {
		return fmt.Errorf("--external-url: %w", err)
	}
	if _, err := parseExternalLabels(c.ExternalLabels); err != nil {
		return err
	}
	if entries, _ := os.ReadDir(c.DataDirectory); len(entries)+len(c.Cluster.InitialPeers)+len(c.Cluster.Seeds) > 0 {
		return nil
	}
	_, err := ruleset.Load(c.RulePatterns)
	return err
}

func parseExternalLabels(pairs []string) (map[string]string, error) {
	parsed := map[string]string{}
	for _, pair := range pairs {
		name, value, _ := strings.Cut(pair, "=")
		if name == "" || value == "" || !utf8.ValidString(pair) {
			return nil, fmt.Errorf("--external-label: expected name=value, not %q", pair)
		} else if parsed[name] != "" {
			return nil, fmt.Errorf("--external-label: the name %q is repeated", name)
		}
		parsed[name] = value
	}
	return parsed, nil
}

// createRules precedes the query engine, which reads the recording rules' views.
func (n *Node) createRules() (err error) {
	externalURL := n.config.ExternalURL
	if externalURL == "" {
		externalURL = "http://" + n.coordinator.Map().Nodes[n.coordinator.LocalNode()].ClientAddress
	}
	externalLabels, err := parseExternalLabels(n.config.ExternalLabels)
	if err != nil {
		return err
	}
	n.transport.Handle(partition.LegacyBehindMethod, n.partitions.HandleLegacyBehindCall)
	config := rules.Config{
		Patterns:         n.config.RulePatterns,
		AlertmanagerURLs: n.config.AlertmanagerURLs,
		ExternalURL:      externalURL,
		ExternalLabels:   externalLabels,
		Directory:        n.config.DataDirectory,
		Fail:             n.fail,
		IsRemoved:        func() bool { return errors.Is(n.coordinator.CheckMember(), metadata.ErrNodeRemoved) },
		MemoryLimit:      n.config.MemoryLimit,
		Budget:           n.memory,
		StateTable:       alertstore.NewClusterTable(n.coordinator, n.transport, n.coordinator.Host(), n.partitions),
		Cluster:          n.coordinator,
		GetClusterTime:   n.coordinator.GetClusterTime,
		Transport:        n.transport,
		Summaries:        n.summaries,
		Logger:           n.config.Logger,
	}
	watch := &recording.Watch{SetList: n.partitions.WatchMetrics, GetTimes: n.coordinator.GetWatchedTimes}
	n.rules, err = ruler.New(ruler.Config{Config: config, Tenants: n.tenants, Watch: watch, EraseTiles: n.summaries.GetTileStore().EraseTiles, CoreCount: n.workerCount})
	return err
}

// startRules evaluates the rules, and reloads them for each signal from hangups.
func (n *Node) startRules(hangups <-chan os.Signal) {
	n.rules.Connect(n.engine, n.ingest)
	n.rules.Start(hangups)
	n.addCloser(n.rules.Close)
	n.server.HandleRules(reloadingRules{n.rules, n})
	n.server.HandleRuler(n.rules)
}

// reloadingRules implements api.Rules.
type reloadingRules struct {
	*ruler.Ruler
	node *Node
}

// Reload loads the rule files and the runtime configuration. An error in one does not keep the other from loading.
func (r reloadingRules) Reload(ctx context.Context) error {
	if config := r.node.config; config.Tenants.ConfigFile != "" && len(config.RulePatterns) == 0 {
		return r.node.tenants.Reload(ctx)
	}
	return errors.Join(r.node.tenants.Reload(ctx), r.Ruler.Reload(ctx))
}

// notifyHangups keeps SIGHUP from ending the process, also while the node starts.
func (n *Node) notifyHangups() <-chan os.Signal {
	hangups := make(chan os.Signal, 1)
	signal.Notify(hangups, syscall.SIGHUP)
	n.addCloser(func() error {
		signal.Stop(hangups)
		return nil
	})
	return hangups
}
