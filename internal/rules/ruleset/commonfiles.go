package ruleset

import (
	"context"
	"time"

	"panedb/internal/syncutil"
)

// The first start of a node replaces no rule set, since its files can be older than a reload. But once every member
// with rule files has joined since the last load, and all have the same files, nothing is left of that load.

// commonFilesInterval is how often a node looks for that. The last member with other files can leave at any time.
const commonFilesInterval = 5 * time.Second

// RunCommonFilesPublisher calls PublishCommonFiles until ctx ends.
func (l *Loader) RunCommonFilesPublisher(ctx context.Context) {
	for len(l.config.Patterns) > 0 && syncutil.Sleep(ctx, commonFilesInterval) {
		if err := l.PublishCommonFiles(ctx); err != nil && ctx.Err() == nil {
			l.store.logger.Warn("Publishing the rule files that all members have failed; retrying", "err", err)
		}
	}
}

// PublishCommonFiles replaces the rule set with the files of this node's start, if all members with files have joined with those since its load.
func (l *Loader) PublishCommonFiles(ctx context.Context) error {
	l.reloadMutex.Lock()
	defer l.reloadMutex.Unlock()
	if !l.hasLoaded || l.startErr != nil || l.findCommonFilesDigest(l.store.GetRuleSet()) == "" {
		return nil
	}
	loaded := newDocument(l.startDefinitions, l.config)
	getReplacement := func(current *Set) *Document {
		running := Document{Rules: current.ListFileRules()}
		if digest := l.findCommonFilesDigest(current); digest != loaded.getFilesDigest() || digest == running.getFilesDigest() {
			return nil
		}
		return &loaded
	}
	if getReplacement(l.store.GetRuleSet()) == nil {
		return nil
	}
	return l.publish(ctx, &loaded, getReplacement)
}

// findCommonFilesDigest returns "" unless this node and all other members with files have joined with equal ones while current was running.
func (l *Loader) findCommonFilesDigest(current *Set) string {
	own, _ := l.readLoadRecord(l.store.documents.LocalNode(), current)
	if own.RunningDigest == "" || own.RunningDigest != current.Digest {
		return ""
	}
	for id := range l.store.documents.Map().Nodes {
		if record, _ := l.readLoadRecord(id, current); record.Sequence > 0 && (record.RunningDigest != current.Digest || record.FilesDigest != own.FilesDigest) {
			return ""
		}
	}
	return own.FilesDigest
}
