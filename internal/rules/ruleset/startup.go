package ruleset

import (
	"context"
	"errors"
	"math/bits"
	"time"

	"panedb/internal/retry"
	"panedb/internal/topology"
)

// epochsPerTurn is the number of epochs after which twice as many nodes try to publish their rules.
const epochsPerTurn = 2

var publishRetryPolicy = retry.Policy{MinDelay: time.Second, MaxDelay: 30 * time.Second}

// PublishAtStart replaces the rule set if the cluster has none, or if this
// node's files have changed since it last loaded them. So neither a restart nor
// a new node with old files undoes a reload on another node. Missing or invalid files remove no rule.
// It fails only if the files are invalid and the cluster has no rule set to run instead.
func (l *Loader) PublishAtStart(ctx context.Context) error {
	defer l.hasTriedStart.Store(true)
	if len(l.config.Patterns) == 0 {
		l.recordStartWithoutRules()
		return nil
	}
	published, err := l.store.documents.WaitPublished(ctx, 0)
	switch current := l.store.GetRuleSet(); {
	case err != nil: // The node stops.
	case l.startErr != nil && current.Digest == "":
		return l.startErr
	case l.startErr != nil:
		l.store.logger.Error("This node's rule files are invalid, so it runs the cluster's rule set; correct them and reload it", "err", l.startErr)
	case l.lacksFiles(current):
		l.store.logger.Warn("No file matches --rules, so the cluster's rule set stays", "patterns", listUnmatchedPatterns(l.config.Patterns))
	default:
		l.publishChangedFiles(ctx, published)
	}
	return nil
}

// Ready returns an error while this node is about to publish the cluster's first rule set. Until then a query
// of a recorded name is empty, and a rule would start after the samples that arrive meanwhile.
func (l *Loader) Ready() error {
	if len(l.startDefinitions) > 0 && !l.hasTriedStart.Load() && l.store.GetRuleSet().Digest == "" {
		return errors.New("the cluster has not loaded --rules yet")
	}
	return nil
}

// selectReplacement returns nil unless a start with the files and flags of loaded must replace current.
func (l *Loader) selectReplacement(loaded Document, current *Set) *Document {
	switch last, _, found := l.findLastLoad(current); {
	case current.Digest == "":
	case !found || last.Digest == loaded.Digest:
		return nil
	case last.FilesDigest == loaded.getFilesDigest(): // Only the flags have changed.
		loaded = newDocument(current.ListFileRules(), l.config)
	}
	if loaded.Digest == current.Digest {
		return nil
	}
	return &loaded
}

func (l *Loader) publishChangedFiles(ctx context.Context, published topology.Published) {
	initial := newDocument(l.startDefinitions, l.config)
	loaded := initial
	getReplacement := func(current *Set) *Document {
		if _, _, found := l.findLastLoad(current); !found && current.Digest != "" && loaded.Digest != current.Digest {
			loaded = initial // This start publishes nothing, so the next one must detect a change of the files since initial.
		}
		return l.selectReplacement(loaded, current)
	}
	// Turns are counted in epochs, so that no further node calls a coordinator that is in trouble.
	var err error
	for delay := epochsPerTurn * bits.Len(l.store.CountPrecedingNodes()); delay > 0 && err == nil && getReplacement(l.store.GetRuleSet()) != nil; delay-- {
		published, err = l.store.documents.WaitPublished(ctx, published.Number)
	}
	_ = publishRetryPolicy.Run(ctx, func() (err error) { // It fails only when ctx ends.
		l.reloadMutex.Lock()
		defer l.reloadMutex.Unlock()
		if !l.hasLoaded {
			// The files can have changed since the start, and another node can have loaded them.
			if definitions, loadErr := loadFiles(l.config.Patterns, l.store.logger); loadErr == nil && !l.lacksFiles(l.store.GetRuleSet()) {
				loaded = newDocument(definitions, l.config)
			}
			err = l.publish(ctx, &loaded, getReplacement)
		}
		l.hasTriedStart.Store(true)
		if err != nil && ctx.Err() == nil {
			l.store.logger.Warn("Publishing the rules failed; retrying", "err", err)
		}
		return err
	})
}
