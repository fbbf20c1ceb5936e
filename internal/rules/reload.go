package rules

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"time"

	"panedb/internal/syncutil"
)

const (
	digestFileName      = "rules-digest"
	publishTimeout      = 30 * time.Second
	publishDelayPerNode = 20 * time.Millisecond
)

// installedRuleSet is the decoded form of one version of the document.
type installedRuleSet struct {
	encoded []byte
	set     *ruleSet
}

// getRuleSet returns the cluster's rule set, as far as this node knows it.
func (s *Service) getRuleSet() *ruleSet {
	encoded, _ := s.config.Cluster.GetDocument(documentKey)
	// Slices with the same address compare in constant time.
	if installed := s.installed.Load(); bytes.Equal(installed.encoded, encoded) {
		return installed.set
	}
	s.installMutex.Lock()
	defer s.installMutex.Unlock()
	encoded, _ = s.config.Cluster.GetDocument(documentKey)
	previous := s.installed.Load()
	if bytes.Equal(previous.encoded, encoded) {
		return previous.set
	}
	decoded, err := decodeDocument(encoded)
	var set *ruleSet
	if err == nil {
		set, err = newRuleSet(decoded)
	}
	if err != nil {
		s.config.Logger.Error("This node cannot read the cluster's rule set, and keeps the previous one", "err", err)
		set = previous.set
	} else {
		set.version = previous.set.version + 1
	}
	s.installed.Store(&installedRuleSet{encoded, set})
	return set
}

// Reload makes this node's rule files the rule set of the cluster. After an
// error the running rules stay.
func (s *Service) Reload(ctx context.Context) error {
	s.reloadMutex.Lock()
	defer s.reloadMutex.Unlock()
	definitions, err := Load(s.config.Patterns)
	if err == nil && len(s.config.Patterns) == 0 {
		err = ErrInvalidRules.Errorf("this node has no --rules; reload a node that has the rule files")
	}
	if err == nil {
		err = s.publish(ctx, newDocument(definitions, s.config.AlertmanagerURLs), func(document) bool { return true })
	}
	if err != nil {
		s.metrics.reloadSuccessful.Set(0)
		s.config.Logger.Error("Reloading the rule files failed; the running rules stay", "err", err)
		return err
	}
	s.metrics.reloadSuccessful.Set(1)
	return nil
}

func (s *Service) runReloads(ctx context.Context, reloads <-chan os.Signal) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-reloads:
			_ = s.Reload(ctx) // It logs its error.
		}
	}
}

// publishAtStart replaces the rule set if the cluster has none, or if this
// node's files have changed since it last loaded them. So neither a restart nor
// a new node with old files undoes a reload on another node.
func (s *Service) publishAtStart(ctx context.Context) {
	loaded := newDocument(s.startDefinitions, s.config.AlertmanagerURLs)
	// Nodes that start together would each commit the same document.
	if !syncutil.Sleep(ctx, rand.N(time.Duration(1+len(s.config.Cluster.Map().Nodes))*publishDelayPerNode)) {
		return
	}
	for {
		if s.reloadMutex.Lock(); s.hasLoaded {
			s.reloadMutex.Unlock()
			return
		}
		lastDigest, readErr := os.ReadFile(filepath.Join(s.config.Directory, digestFileName))
		err := s.publish(ctx, loaded, func(current document) bool {
			hasChanged := readErr == nil && string(lastDigest) != s.getFilesDigest(loaded)
			return hasChanged || current.Version == 0 && len(s.config.Patterns) > 0
		})
		s.reloadMutex.Unlock()
		if err == nil || ctx.Err() != nil {
			return
		}
		s.logLimiter.Do(func() { s.config.Logger.Warn("Publishing the rules failed; retrying", "err", err) })
		syncutil.Sleep(ctx, retryInterval) // The next attempt tests ctx.
	}
}

// getFilesDigest is empty on a node without --rules.
func (s *Service) getFilesDigest(loaded document) string {
	if len(s.config.Patterns) == 0 {
		return ""
	}
	return loaded.Digest
}

// publish requires reloadMutex. It makes loaded the rule set if shouldReplace accepts the current one.
func (s *Service) publish(ctx context.Context, loaded document, shouldReplace func(current document) bool) error {
	ctx, cancel := context.WithTimeout(ctx, publishTimeout)
	defer cancel()
	published, err := s.config.Cluster.SyncDocuments(ctx)
	if err != nil {
		return err
	}
	switch current := s.getRuleSet(); {
	case current.Digest == loaded.Digest:
	case shouldReplace(current.document):
		ruleCount := len(loaded.Rules)
		if err := loaded.succeed(current, published.Watermark); err != nil {
			return err
		}
		encoded, _ := json.Marshal(loaded) // Strings, integers and their containers always marshal.
		if err := s.config.Cluster.PutDocument(ctx, documentKey, encoded); err != nil {
			return fmt.Errorf("replicate the rule set: %w", err)
		}
		s.config.Logger.Info("Loaded the cluster's rules", "rules", ruleCount, "patterns", s.config.Patterns)
	case len(s.config.Patterns) > 0:
		s.config.Logger.Warn("This node's rule files differ from the cluster's rule set, which stays; reload this node to replace it")
	}
	s.hasLoaded = true
	return os.WriteFile(filepath.Join(s.config.Directory, digestFileName), []byte(s.getFilesDigest(loaded)), 0o600)
}
