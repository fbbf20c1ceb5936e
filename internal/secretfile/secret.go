package secretfile

import (
	"sync/atomic"
	"time"
)

// reloadInterval is the longest time for which a Secret keeps a replaced value.
const reloadInterval = time.Second

// Secret follows the content of a file. A nil *Secret is empty.
type Secret struct {
	path    string
	current atomic.Pointer[reading]
}

type reading struct {
	value string
	time  time.Time
}

// Open reads the file at path as Read does. An empty path gives nil.
func Open(path string) (*Secret, error) {
	value, err := Read(path)
	if value == "" {
		return nil, err
	}
	secret := &Secret{path: path}
	secret.current.Store(&reading{value, time.Now()})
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
	last := s.current.Load()
	if time.Since(last.time) < reloadInterval {
		return last.value
	}
	value, err := Read(s.path)
	if err != nil {
		value = last.value
	}
	s.current.CompareAndSwap(last, &reading{value, time.Now()})
	return value
}
