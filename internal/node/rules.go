package node

import (
	"fmt"
	"os"
	"os/signal"
	"syscall"

	"panedb/internal/rules"
)

// validateRules refuses a bad rule file before the node opens its data.
func (c Config) validateRules() error {
	for _, address := range c.AlertmanagerURLs {
		if _, err := rules.ParseHTTPURL(address); err != nil {
			return fmt.Errorf("--alertmanager-url: %w", err)
		}
	}
	if _, err := rules.ParseHTTPURL(c.ExternalURL); err != nil && c.ExternalURL != "" {
		return fmt.Errorf("--external-url: %w", err)
	}
	_, err := rules.Load(c.RulePatterns)
	return err
}

// createRules precedes the query engine, which reads the recording rules' views.
func (n *Node) createRules() (err error) {
	externalURL := n.config.ExternalURL
	if externalURL == "" {
		externalURL = "http://" + n.coordinator.Map().Nodes[n.coordinator.LocalNode()].ClientAddress
	}
	n.rules, err = rules.New(rules.Config{
		Patterns:         n.config.RulePatterns,
		AlertmanagerURLs: n.config.AlertmanagerURLs,
		ExternalURL:      externalURL,
		Directory:        n.config.DataDirectory,
		MemoryLimit:      n.config.MemoryLimit,
		Cluster:          n.coordinator,
		Transport:        n.transport,
		Summaries:        n.summaries,
		Logger:           n.config.Logger,
		Registerer:       n.registry,
	})
	return err
}

// startRules evaluates the rules, and reloads them for each signal from hangups.
func (n *Node) startRules(hangups <-chan os.Signal) {
	n.rules.Start(n.engine, n.ingest, hangups)
	n.addCloser(n.rules.Close)
	n.server.HandleRules(n.rules)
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
