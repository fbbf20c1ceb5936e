// Package secretfile keeps a token or a cluster key in a file of its own, so
// that it appears in no command line and no configuration file.
package secretfile

import (
	"crypto/rand"
	"errors"
	"io/fs"
	"os"
	"strings"

	"panedb/internal/disk"
)

// ErrEmpty reports a file without a secret.
var ErrEmpty = errors.New("the secret file is empty")

// Read returns the secret in the file at path, without surrounding white space
// or a byte-order mark. An empty path gives an empty secret.
func Read(path string) (string, error) {
	if path == "" {
		return "", nil
	}
	content, err := os.ReadFile(path)
	if err != nil {
		return "", err
	}
	secret := strings.TrimSpace(strings.TrimPrefix(string(content), "\ufeff"))
	if secret == "" {
		return "", &fs.PathError{Op: "read", Path: path, Err: ErrEmpty}
	}
	return secret, nil
}

// ReadOrCreate is Read, but first writes a random secret if there is no file.
func ReadOrCreate(path string) (string, error) {
	secret, err := Read(path)
	if !errors.Is(err, fs.ErrNotExist) {
		return secret, err
	}
	secret = rand.Text()
	return secret, disk.ReplaceFile(path, []byte(secret+"\n"), disk.PrivateFileMode)
}
