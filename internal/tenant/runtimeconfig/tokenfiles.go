package runtimeconfig

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"path/filepath"
	"slices"

	"panedb/internal/secretfile"
	"panedb/internal/tenant"
)

// TokenFiles holds the hashes of the tokens in each token file. A key is a hash too, since a token may have been written in place of a path.
// A further key for each file has the tokens that the configuration has listed beside it since it was last read.
type TokenFiles map[string][]string

// Content is the result of Read.
type Content struct {
	// Config has the last known tokens of each deleted token file, so a deletion alone does not change it.
	Config     *Config
	TokenFiles TokenFiles
	// ListedTokens are the hashes of the tokens that the files have now.
	ListedTokens []string
	// DeletionError describes the first known token file that is absent or empty. It is nil if there is none.
	DeletionError error

	incompleteLists map[tokenList]incompleteList
}

// incompleteList has the tokens of the configuration itself for a list whose file is deleted: the present ones, and all since the deletion.
type incompleteList struct{ present, seen []string }

// A role starts the names of the keys of its tokens.
const readRole, writeRole = "read", "write"

// tokenList identifies the ReadTokens or WriteTokens of a tenant.
type tokenList struct {
	tenant tenant.ID
	role   string
}

func (l tokenList) getField(overrides *Overrides) *[]string {
	if l.role == readRole {
		return &overrides.ReadTokens
	}
	return &overrides.WriteTokens
}

// MergeTokens returns c.Config, in which each list whose file is deleted has that file's tokens in current instead of the last known ones.
// Another node may have replaced those.
func (c *Content) MergeTokens(current *Config) *Config {
	merged := &Config{Version: c.Config.Version, Overrides: maps.Clone(c.Config.Overrides)}
	for list, inline := range c.incompleteLists {
		overrides := *merged.Overrides[list.tenant]
		ofFile := slices.DeleteFunc(slices.Clone(*list.getField(current.Get(list.tenant))), func(hash string) bool { return slices.Contains(inline.seen, hash) })
		*list.getField(&overrides), merged.Overrides[list.tenant] = slices.Concat(inline.present, ofFile), &overrides
	}
	return merged
}

// addTokens returns the hashes of entries, and of the file at path, which is empty or relative to directory.
func (c *Content) addTokens(list tokenList, entries []string, directory, path string, known TokenFiles) ([]string, error) {
	hashes, err := hashTokens(list.role, entries...)
	if c.ListedTokens = append(c.ListedTokens, hashes...); err != nil || path == "" {
		return hashes, err
	}
	key := HashToken(fmt.Sprintf("%s %s %s", list.tenant, list.role, path))
	inlineKey, seen := key+" inline", hashes
	fileHashes, err := readTokenFile(list.role, directory, path)
	c.ListedTokens = append(c.ListedTokens, fileHashes...)
	if isAbsent := errors.Is(err, fs.ErrNotExist) || errors.Is(err, secretfile.ErrEmpty); isAbsent && known[key] != nil {
		if c.incompleteLists == nil {
			c.incompleteLists = map[tokenList]incompleteList{}
		}
		seen = slices.Compact(slices.Sorted(slices.Values(slices.Concat(known[inlineKey], hashes))))
		c.incompleteLists[list], c.DeletionError = incompleteList{hashes, seen}, cmp.Or(c.DeletionError, fmt.Errorf("tenant %q: %w", list.tenant, err))
		fileHashes, err = known[key], nil
	}
	c.TokenFiles[key], c.TokenFiles[inlineKey] = fileHashes, seen
	return slices.Concat(hashes, fileHashes), err
}

func readTokenFile(role, directory, path string) (hashes []string, err error) {
	if !filepath.IsAbs(path) {
		path = filepath.Join(directory, path)
	}
	text, err := secretfile.Read(path)
	if pathErr, hasPath := errors.AsType[*fs.PathError](err); hasPath {
		err = pathErr.Err // A token may have been written in place of the path.
	}
	if err != nil {
		return nil, fmt.Errorf("%s_token_file: %w", role, err)
	}
	return hashTokens(role, text)
}

func hashTokens(role string, entries ...string) (hashes []string, err error) {
	for _, entry := range entries {
		tokens, err := secretfile.SplitTokens(entry)
		if err != nil {
			return nil, fmt.Errorf("%s tokens: %w", role, err)
		} else if len(tokens) == 0 {
			return nil, fmt.Errorf("%s_tokens: a token is empty", role)
		}
		for _, token := range tokens {
			hashes = append(hashes, HashToken(token))
		}
	}
	return hashes, nil
}
