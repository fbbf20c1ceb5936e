package secretfile

import (
	"sync"
	"sync/atomic"
	"time"
)

// reloadInterval is the longest time for which a Secret keeps a replaced value.
const reloadInterval = time.Second

// Secret follows the content of a file. A nil *Secret is empty.
type Secret struct {
	path        string
	current     atomic.Pointer[reading]
	reloadMutex sync.Mutex
}

type reading struct {
	// previous is the last value that differed from value, or "".
	value, previous string
	// time is that of the reading, and changedAt that of the first one with value, unless previous is "".
	time, changedAt time.Time
}

// Open reads the file at path as Read does. An empty path gives nil.
func Open(path string) (*Secret, error) {
	value, err := Read(path)
	if value == "" {
		return nil, err
	}
	secret := &Secret{path: path}
	secret.current.Store(&reading{value: value, time: time.Now()})
	return secret, nil
}

// OpenOrCreate is Open, but first writes a random secret if there is no file.
func OpenOrCreate(path string) (*Secret, error) {
	if _, err := ReadOrCreate(path); err != nil {
		return nil, err
	}
	return Open(path)
}

// GetValue returns the secret. While its file is missing or empty, as during a
// replacement, the last value stays in force.
func (s *Secret) GetValue() string {
	if s == nil {
		return ""
	}
	if last := s.current.Load(); time.Since(last.time) < reloadInterval {
		return last.value
	}
	current, _ := s.Reload()
	return current
}

// HasChangedWithin reports whether a reading in the last period has found a new value.
func (s *Secret) HasChangedWithin(period time.Duration) bool {
	return time.Since(s.current.Load().changedAt) < period
}

// Reload reads the file now. It returns the secret, and the one that it has replaced since Open or "".
func (s *Secret) Reload() (current, previous string) {
	s.reloadMutex.Lock()
	defer s.reloadMutex.Unlock()
	next := *s.current.Load()
	if value, err := Read(s.path); err == nil && value != next.value {
		next.value, next.previous, next.changedAt = value, next.value, time.Now()
	}
	next.time = time.Now()
	s.current.Store(&next)
	return next.value, next.previous
}
