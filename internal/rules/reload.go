package rules

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math/bits"
	"os"
	"path/filepath"
	"slices"
	"time"

	"panedb/internal/disk"
	"panedb/internal/retry"
)

const (
	digestFileName = "rules-digest"
	// filesDigestFileName holds the digest of the rule files alone.
	filesDigestFileName = "rule-files-digest"
	publishTimeout      = 30 * time.Second
	// epochsPerTurn is the number of epochs after which twice as many nodes try to publish their rules.
	epochsPerTurn = 2
)

var publishRetryPolicy = retry.Policy{MinDelay: time.Second, MaxDelay: 30 * time.Second}

// installedRuleSet is the decoded form of one version of the document, the startDocument and the deletions.
type installedRuleSet struct {
	encoded, encodedStart, encodedDeletions []byte
	hasDeltas                               bool
	set                                     *ruleSet
}

func (s *Service) getDocuments() (documents installedRuleSet) {
	documents.encoded, _ = s.config.Cluster.GetDocument(documentKey)
	documents.encodedStart, _ = s.config.Cluster.GetDocument(startDocumentKey)
	documents.encodedDeletions, _ = s.config.Cluster.GetDocument(deletionsDocumentKey)
	documents.hasDeltas = s.config.HasDeltas != nil && s.config.HasDeltas()
	return documents
}

// hasDocuments takes constant time for slices with the same address.
func (i *installedRuleSet) hasDocuments(other installedRuleSet) bool {
	return bytes.Equal(i.encoded, other.encoded) && bytes.Equal(i.encodedStart, other.encodedStart) &&
		bytes.Equal(i.encodedDeletions, other.encodedDeletions) && i.hasDeltas == other.hasDeltas
}

// getRuleSet returns the cluster's rule set, as far as this node knows it.
func (s *Service) getRuleSet() *ruleSet { return s.getInstalledRuleSet().set }

func (s *Service) getInstalledRuleSet() *installedRuleSet {
	if installed := s.installed.Load(); installed.hasDocuments(s.getDocuments()) {
		return installed
	}
	s.installMutex.Lock()
	defer s.installMutex.Unlock()
	previous, documents := s.installed.Load(), s.getDocuments()
	if previous.hasDocuments(documents) {
		return previous
	}
	decoded, err := decodeDocument(documents.encoded)
	var set *ruleSet
	if err = cmp.Or(err, decoded.applyStart(documents.encodedStart)); err == nil {
		set, err = newRuleSet(decoded)
	}
	if err == nil {
		err = set.applyDeletions(documents.encodedDeletions)
	}
	if err == nil && documents.hasDeltas {
		set.addDeltaRisks()
	}
	if err != nil {
		s.config.Logger.Error("This node cannot read the cluster's rule set, and keeps the previous one", "err", err)
		set = previous.set
	} else {
		set.version = previous.set.version + 1
	}
	documents.set = set
	s.installed.Store(&documents)
	return &documents
}

// Reload makes this node's rule files the rule set of the cluster. After an
// error the running rules stay.
func (s *Service) Reload(ctx context.Context) error {
	s.reloadMutex.Lock()
	defer s.reloadMutex.Unlock()
	definitions, err := loadFiles(s.config.Patterns, s.config.Logger)
	if err == nil && len(listUnmatchedPatterns(s.config.Patterns)) > 0 { // lacksFiles needs the current rule set.
		syncContext, cancel := context.WithTimeout(ctx, publishTimeout)
		defer cancel()
		_, err = s.config.Cluster.SyncDocuments(syncContext)
	}
	switch {
	case err != nil:
	case len(s.config.Patterns) == 0:
		err = ErrInvalidRules.Errorf("this node has no --rules; reload a node that has the rule files")
	case s.lacksFiles(s.getRuleSet()) && len(s.getRuleSet().rules) > 0:
		err = ErrInvalidRules.Errorf("no file matches --rules %q; to remove their rules, load a file there that holds \"groups: []\"", listUnmatchedPatterns(s.config.Patterns))
	default:
		loaded := newDocument(definitions, s.config)
		err = s.publish(ctx, &loaded, func(*ruleSet) *document { return &loaded })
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

// listUnmatchedPatterns returns the patterns that match no file.
func listUnmatchedPatterns(patterns []string) []string {
	return slices.DeleteFunc(slices.Clone(patterns), func(pattern string) bool {
		matches, _ := filepath.Glob(pattern) // Loading has reported a malformed pattern.
		return len(matches) > 0
	})
}

// lacksFiles reports whether this node has no rule file at all, or none for a pattern that rules of current came from.
func (s *Service) lacksFiles(current *ruleSet) bool {
	unmatched := listUnmatchedPatterns(s.config.Patterns)
	return len(unmatched) == len(s.config.Patterns) || slices.ContainsFunc(unmatched, func(pattern string) bool {
		return slices.ContainsFunc(current.rules, func(member *rule) bool {
			isMatch, _ := filepath.Match(filepath.Clean(pattern), filepath.Clean(member.File))
			return isMatch
		})
	})
}

// publishAtStart replaces the rule set if the cluster has none, or if this
// node's files have changed since it last loaded them. So neither a restart nor
// a new node with old files undoes a reload on another node. Missing files remove no rule.
func (s *Service) publishAtStart(ctx context.Context) {
	if _, err := os.Stat(s.getDigestPath()); err != nil && len(s.config.Patterns) == 0 {
		_ = os.WriteFile(s.getDigestPath(), nil, 0o600) // It makes a later start with --rules a change. A reload does so too.
	}
	if len(s.config.Patterns) == 0 {
		return
	}
	published, err := s.config.Cluster.WaitPublished(ctx, 0)
	if err != nil {
		return
	} else if s.lacksFiles(s.getRuleSet()) {
		s.config.Logger.Warn("No file matches --rules, so the cluster's rule set stays", "patterns", listUnmatchedPatterns(s.config.Patterns))
		return
	}
	initial := newDocument(s.startDefinitions, s.config)
	loaded := initial
	lastDigest, readErr := os.ReadFile(s.getDigestPath())
	lastFilesDigest, _ := os.ReadFile(s.getFilesDigestPath())
	getReplacement := func(current *ruleSet) *document {
		if current.Version != 0 && readErr != nil && loaded.Digest != current.Digest {
			loaded = initial // This start publishes nothing, so the next one must detect a change of the files since initial.
		}
		replacement := loaded
		if current.Version != 0 && (readErr != nil || string(lastDigest) == loaded.Digest) {
			return nil
		} else if current.Version != 0 && string(lastFilesDigest) == loaded.getFilesDigest()+string(lastDigest) { // Only the flags have changed.
			replacement = newDocument(current.Rules[:len(current.rules)], s.config)
		}
		if replacement.Digest == current.Digest {
			return nil
		}
		return &replacement
	}
	// Turns are counted in epochs, so that no further node calls a coordinator that is in trouble.
	for delay := epochsPerTurn * bits.Len(s.countPrecedingNodes()); delay > 0 && err == nil && getReplacement(s.getRuleSet()) != nil; delay-- {
		published, err = s.config.Cluster.WaitPublished(ctx, published.Number)
	}
	_ = publishRetryPolicy.Run(ctx, func() (err error) { // It fails only when ctx ends.
		s.reloadMutex.Lock()
		defer s.reloadMutex.Unlock()
		if !s.hasLoaded {
			// The files can have changed since the start, and another node can have loaded them.
			if definitions, loadErr := loadFiles(s.config.Patterns, s.config.Logger); loadErr == nil && !s.lacksFiles(s.getRuleSet()) {
				loaded = newDocument(definitions, s.config)
			}
			err = s.publish(ctx, &loaded, getReplacement)
		}
		if err != nil && ctx.Err() == nil {
			s.config.Logger.Warn("Publishing the rules failed; retrying", "err", err)
		}
		return err
	})
}

// countPrecedingNodes returns the number of live nodes with a lower ID than this one.
func (s *Service) countPrecedingNodes() (count uint) {
	for id, node := range s.config.Cluster.Map().Nodes {
		if node.Alive && id < s.config.Cluster.LocalNode() {
			count++
		}
	}
	return count
}

// publish requires reloadMutex. It replaces the rule set unless getReplacement returns nil, calls the
// coordinator only if that is not so for this node's copy, and records that this node has loaded a document.
// getReplacement can change loaded.
func (s *Service) publish(ctx context.Context, loaded *document, getReplacement func(current *ruleSet) *document) error {
	if current := s.getRuleSet(); getReplacement(current) != nil {
		if err := s.replaceRuleSet(ctx, getReplacement); err != nil {
			return err
		}
	} else if current.Digest != loaded.Digest {
		s.config.Logger.Warn("This node's rule files differ from the cluster's rule set, which stays; reload this node to replace it")
	}
	s.hasLoaded = true
	// This file is first, since it alone keeps a restart after a crash from publishing.
	if err := writeDigestFile(s.getDigestPath(), loaded.Digest); err != nil {
		return err
	}
	// The suffix invalidates this file if a downgraded node replaces only the other.
	return writeDigestFile(s.getFilesDigestPath(), loaded.getFilesDigest()+loaded.Digest)
}

// writeDigestFile replaces the file at path. If that fails, as on a full disk, it overwrites the existing block.
// digest fits in one sector and the file is never emptied, so a crash leaves the old or the new digest.
func writeDigestFile(path, digest string) error {
	replaceErr := disk.ReplaceFile(path, []byte(digest), 0o600)
	if replaceErr == nil {
		return nil
	}
	file, err := os.OpenFile(path, os.O_WRONLY, 0)
	if err != nil {
		return replaceErr
	}
	if _, err = file.WriteString(digest); err == nil {
		err = file.Truncate(int64(len(digest)))
	}
	return errors.Join(err, disk.SyncFile(file), file.Close())
}

// replaceRuleSet starts again if another node replaces the rule set meanwhile, so that the rules of that set are ended too.
func (s *Service) replaceRuleSet(ctx context.Context, getReplacement func(current *ruleSet) *document) error {
	ctx, cancel := context.WithTimeout(ctx, publishTimeout)
	defer cancel()
	for {
		published, err := s.config.Cluster.SyncDocuments(ctx)
		current := s.getInstalledRuleSet()
		replacement := getReplacement(current.set)
		if err != nil || replacement == nil {
			return err
		}
		loaded, ruleCount := s.inheritAlertmanagers(*replacement, current.set), len(replacement.Rules)
		if loaded.Digest == current.set.Digest {
			// The proposal of a failed reload can still be in transit, and must not take effect after this one.
			if isFenced, err := s.config.Cluster.ReplaceDocument(ctx, documentKey, current.encoded, current.encoded); err != nil || isFenced {
				return err
			}
			continue
		}
		loaded.Rules = slices.Clone(loaded.Rules)
		isStored := func(ended *rule) bool { // After an error, a later reload removes the rule.
			boundary, err := s.getBoundary(ctx, published, ended)
			return err == nil && boundary >= ended.recorded.EndTime
		}
		if err := loaded.prepareToReplace(current.set, published.Watermark, s.getClusterTime(), isStored); err != nil {
			return err
		}
		encoded, _ := json.Marshal(loaded) // Strings, integers and their containers always marshal.
		if isReplaced, err := s.config.Cluster.ReplaceDocument(ctx, documentKey, current.encoded, encoded); err != nil {
			return fmt.Errorf("replicate the rule set: %w", err)
		} else if isReplaced {
			s.config.Logger.Info("Loaded the cluster's rules", "rules", ruleCount, "patterns", s.config.Patterns)
			return nil
		}
	}
}

// inheritAlertmanagers keeps those of another node if this one has none, since the nodes without any use them.
func (s *Service) inheritAlertmanagers(loaded document, current *ruleSet) document {
	source := s.config.Cluster.LocalNode()
	if len(loaded.AlertmanagerURLs) == 0 && current.AlertmanagerSource != 0 && current.AlertmanagerSource != source {
		source, loaded = current.AlertmanagerSource, newDocument(loaded.Rules, Config{AlertmanagerURLs: current.AlertmanagerURLs, ExternalLabels: loaded.ExternalLabels})
	}
	loaded.AlertmanagerSource = source
	return loaded
}

func (s *Service) getDigestPath() string { return filepath.Join(s.config.Directory, digestFileName) }

func (s *Service) getFilesDigestPath() string {
	return filepath.Join(s.config.Directory, filesDigestFileName)
}
