package tenancy

import (
	"context"
	"encoding/json"
	"errors"
	"maps"
	"os"
	"path/filepath"
	"slices"

	"panedb/internal/disk"
	"panedb/internal/syncutil"
	"panedb/internal/tenant/runtimeconfig"
	"panedb/internal/topology"
)

// A token can leave all files without a change to publish: its token file is deleted, --runtime-config is removed, or the
// nodes that list it are removed or replaced. One node cannot tell that from a lost mount. So one member keeps asking all
// others, and marks the tokens that none lists as unlisted. They give no access until a node's file lists them again. The limits stay.
//
// A member that is down may list any token, so that check waits for it. Only a deleted token file does not wait: its node
// knows which tokens it had, and marks those that no live member lists.

// The messages of unlistedMethod, from topology.ClusterVersion6 on:
//
//	request = JSON list of token hashes
//	reply   = JSON list of those that the receiver's files do not list
const unlistedMethod = "tenancy.unlisted"

// IsUnlisted reports whether a token of GetConfig, given as a result of runtimeconfig.HashToken, is in no node's files.
func (s *Service) IsUnlisted(hash string) bool {
	_, isUnlisted := slices.BinarySearch(s.getState().unlisted, hash)
	return isUnlisted
}

// removeListed returns those of hashes that this node's files do not list. An invalid file may list any.
func (s *Service) removeListed(hashes []string) []string {
	content, err := s.loadContent()
	if err != nil {
		return nil
	}
	return subtractTokens(hashes, content.ListedTokens)
}

func subtractTokens(hashes, removed []string) []string {
	removed = slices.Sorted(slices.Values(removed))
	return slices.DeleteFunc(slices.Clone(hashes), func(hash string) bool {
		_, isRemoved := slices.BinarySearch(removed, hash)
		return isRemoved
	})
}

// tokenFilesRecord holds loader.tokenFiles as JSON. It tells a deleted token file from a wrong path.
const tokenFilesRecord = "runtime-config-token-files"

func readTokenFiles(path string) *runtimeconfig.TokenFiles {
	var files runtimeconfig.TokenFiles
	content, _ := os.ReadFile(path)
	_ = json.Unmarshal(content, &files) // A node without a record knows none.
	return &files
}

// recordTokenFiles follows a valid read of the file.
func (s *Service) recordTokenFiles(files runtimeconfig.TokenFiles) {
	if previous := s.loader.tokenFiles.Swap(&files); !maps.EqualFunc(*previous, files, slices.Equal) {
		content, _ := json.Marshal(files) // Strings always encode.
		if err := disk.ReplaceFile(filepath.Join(s.config.Directory, tokenFilesRecord), content, disk.PrivateFileMode); err != nil {
			s.config.Logger.Warn("Cannot record the token files of --runtime-config", "err", err)
		}
	}
}

func (s *Service) serveUnlisted(_ context.Context, request []byte) ([]byte, error) {
	var hashes []string
	if err := json.Unmarshal(request, &hashes); err != nil {
		return nil, err
	}
	return json.Marshal(s.removeListed(hashes))
}

// isCheckingListings holds for the member with the least ID. Its check needs all members, so it needs no substitute.
func (s *Service) isCheckingListings() bool {
	members := slices.Sorted(maps.Keys(s.config.Cluster.Map().Nodes))
	return s.hasVersion6() && len(members) > 0 && members[0] == s.config.Cluster.LocalNode()
}

// markDeleted marks the tokens of this node's deleted token files while a minority of the members is down. It requires the loader's semaphore.
func (s *Service) markDeleted(ctx context.Context) error {
	content, members := s.loader.content, s.config.Cluster.Map().Nodes
	if !s.hasVersion6() || content == nil || content.DeletionError == nil {
		return nil
	}
	liveMembers := maps.Clone(members)
	maps.DeleteFunc(liveMembers, func(_ topology.NodeID, node topology.Node) bool { return !node.Alive })
	if len(liveMembers) == len(members) || 2*len(liveMembers) <= len(members) {
		return nil
	}
	deleted := subtractTokens(content.Config.ListTokens(), content.ListedTokens)
	obsolete := subtractTokens(deleted, s.GetConfig().ListTokens())
	return s.markUnlisted(ctx, subtractTokens(deleted, obsolete), liveMembers)
}

// markUnlisted marks those of hashes that neither this node nor any of members lists. It fails while one that could list a token does not answer.
func (s *Service) markUnlisted(ctx context.Context, hashes []string, members map[topology.NodeID]topology.Node) error {
	current := s.getState()
	hashes, err := s.findUnlisted(ctx, subtractTokens(hashes, current.unlisted), members)
	if len(hashes) == 0 || !syncutil.Sleep(ctx, settleDelay) { // A file can lack tokens while it is rewritten.
		return err
	} else if err := s.renewLease(ctx); err != nil {
		return err
	} else if hashes, err = s.findUnlisted(ctx, hashes, members); len(hashes) == 0 {
		return err
	}
	s.config.Logger.Warn("Refusing the tenants' tokens that no node's files list any more", "tokens", len(hashes))
	return s.replaceUnlisted(ctx, current, slices.Compact(slices.Sorted(slices.Values(slices.Concat(current.unlisted, hashes)))))
}

// findUnlisted returns those of hashes that the files of neither this node nor any of members list.
func (s *Service) findUnlisted(ctx context.Context, hashes []string, members map[topology.NodeID]topology.Node) ([]string, error) {
	if len(hashes) > 0 {
		hashes = s.removeListed(hashes)
	}
	for id, node := range members {
		if id == s.config.Cluster.LocalNode() || len(hashes) == 0 {
			continue
		}
		request, _ := json.Marshal(hashes) // Strings always encode.
		callCtx, cancel := context.WithTimeout(ctx, usageTimeout)
		reply, err := s.callPeer(callCtx, node.PeerAddress, unlistedMethod, request)
		if cancel(); err == nil {
			err = json.Unmarshal(reply, &hashes)
		}
		if err != nil {
			return nil, err
		}
	}
	return hashes, nil
}

// unmarkListed takes the hashes of the tokens that this node's files list.
func (s *Service) unmarkListed(ctx context.Context, listed []string) error {
	current := s.getState()
	if len(current.unlisted) == 0 {
		return nil
	}
	obsolete := subtractTokens(current.unlisted, current.config.ListTokens())
	remaining := subtractTokens(current.unlisted, append(obsolete, listed...))
	if len(remaining) == len(current.unlisted) {
		return nil
	} else if err := s.renewLease(ctx); err != nil {
		return err
	}
	return s.replaceUnlisted(ctx, current, remaining)
}

func (s *Service) replaceUnlisted(ctx context.Context, previous *state, hashes []string) error {
	document, _ := json.Marshal(hashes) // Strings always encode.
	isReplaced, err := s.config.Cluster.ReplaceDocument(ctx, topology.UnlistedTokensDocument, previous.unlistedDocument, document)
	if isReplaced {
		_, err = s.config.Cluster.SyncDocuments(ctx)
	} else if err == nil {
		err = errors.New("another node has changed it")
	}
	if err != nil {
		return errUnavailable.Errorf("the cluster has not confirmed the list of unlisted tokens: %v", err)
	}
	return nil
}
