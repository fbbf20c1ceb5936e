package secretfile

import (
	"cmp"
	"crypto/subtle"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"panedb/internal/disk"
)

const (
	// reloadInterval is the longest time for which a Secret keeps a replaced token.
	reloadInterval = time.Second
	// maxHistoryLength bounds the tokens that HasListed remembers.
	maxHistoryLength = 100
)

// Secret follows the tokens of a file. It has none while the file is missing, empty or invalid. A nil *Secret has none.
type Secret struct {
	path string
	// isStream is set for a pipe or a device, which gives its content once.
	isStream bool
	current  atomic.Pointer[reading]

	// reloadMutex also guards the fields below.
	reloadMutex sync.Mutex
	// history has the result of HashToken for each token that the file has listed, the newest last.
	history []string
	// historyPath is the argument of KeepHistory, or empty. isHistorySaved is set if that file equals history.
	historyPath    string
	isHistorySaved bool
}

type reading struct {
	tokens []string
	// time is that of the reading, and changedAt that of the first one with tokens, unless that was in Open.
	time, changedAt time.Time
}

// Open reads the file at path as ReadTokens does. An empty path gives nil.
func Open(path string) (*Secret, error) {
	tokens, err := ReadTokens(path)
	if len(tokens) == 0 {
		return nil, err
	}
	info, err := os.Stat(path)
	secret := &Secret{path: path, isStream: err == nil && !info.Mode().IsRegular()}
	secret.current.Store(&reading{tokens: tokens, time: time.Now()})
	secret.addToHistory(tokens)
	return secret, nil
}

// OpenOrCreate is Open, but first writes a random secret if there is no file.
func OpenOrCreate(path string) (*Secret, error) {
	if _, err := ReadOrCreate(path); err != nil {
		return nil, err
	}
	return Open(path)
}

func (s *Secret) listTokens() []string {
	if s == nil {
		return nil
	}
	// A file that is being rewritten is empty only for a moment.
	if last := s.current.Load(); len(last.tokens) == 0 || time.Since(last.time) >= reloadInterval {
		s.Reload()
	}
	return s.current.Load().tokens
}

// GetValue returns the first token, or "".
func (s *Secret) GetValue() string { return cmp.Or(s.listTokens()...) }

// Contains reports whether the file lists token.
func (s *Secret) Contains(token string) bool {
	return slices.ContainsFunc(s.listTokens(), func(listed string) bool { return subtle.ConstantTimeCompare([]byte(token), []byte(listed)) == 1 })
}

// HasListed reports whether the file lists token, or has done so since Open or in the history of KeepHistory.
func (s *Secret) HasListed(token string) bool {
	s.reloadMutex.Lock()
	defer s.reloadMutex.Unlock()
	return slices.Contains(s.history, HashToken(token))
}

// HasChangedWithin reports whether a reading in the last period has found other tokens.
func (s *Secret) HasChangedWithin(period time.Duration) bool {
	return time.Since(s.current.Load().changedAt) < period
}

// Reload reads the file now. The tokens stay after an error that says nothing about the file, such as a lack of descriptors.
func (s *Secret) Reload() {
	s.reloadMutex.Lock()
	defer s.reloadMutex.Unlock()
	next := *s.current.Load()
	tokens, err := next.tokens, error(nil)
	if !s.isStream {
		tokens, err = ReadTokens(s.path)
	}
	_, isFileError := errors.AsType[*fs.PathError](err)
	isKnown := !isFileError || errors.Is(err, fs.ErrNotExist) || errors.Is(err, fs.ErrPermission) || errors.Is(err, ErrEmpty)
	if next.time = time.Now(); isKnown && !slices.Equal(tokens, next.tokens) {
		next.tokens, next.changedAt = tokens, next.time
		s.addToHistory(tokens)
	}
	s.current.Store(&next)
	_ = s.saveHistory() // The next Reload tries again.
}

// KeepHistory makes HasListed cover earlier processes, through the file at path. That has one result of HashToken a line.
func (s *Secret) KeepHistory(path string) error {
	content, err := os.ReadFile(path)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	s.reloadMutex.Lock()
	defer s.reloadMutex.Unlock()
	next, saved := *s.current.Load(), strings.Fields(string(content))
	s.history, s.historyPath = slices.Clone(saved), path
	s.addToHistory(next.tokens)
	if s.isHistorySaved = slices.Equal(s.history, saved); !s.isHistorySaved && len(saved) > 0 {
		next.changedAt = time.Now()
		s.current.Store(&next)
	}
	return s.saveHistory()
}

func (s *Secret) addToHistory(tokens []string) {
	for _, token := range tokens {
		hash := HashToken(token)
		s.history = append(slices.DeleteFunc(s.history, func(older string) bool { return older == hash }), hash)
	}
	s.history, s.isHistorySaved = s.history[max(len(s.history)-maxHistoryLength, 0):], false
}

func (s *Secret) saveHistory() error {
	if s.historyPath == "" || s.isHistorySaved {
		return nil
	}
	err := disk.ReplaceFile(s.historyPath, fmt.Appendln(nil, strings.Join(s.history, "\n")), disk.PrivateFileMode)
	s.isHistorySaved = err == nil
	return err
}
