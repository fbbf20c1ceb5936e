// Package secretfile keeps a token or a cluster key in a file of its own, so
// that it appears in no command line and no configuration file.
package secretfile

import (
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
)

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
		return "", fmt.Errorf("the secret file %s is empty", path)
	}
	return secret, nil
}

// ReadOrCreate is Read, but first writes a random secret if there is no file.
func ReadOrCreate(path string) (string, error) {
	secret, err := Read(path)
	if !errors.Is(err, fs.ErrNotExist) {
		return secret, err
	}
	// The rename makes the file appear complete or not at all after a power loss.
	file, err := os.CreateTemp(filepath.Dir(path), ".secret")
	if err != nil {
		return "", err
	}
	secret = rand.Text()
	_, err = file.WriteString(secret + "\n")
	if err = errors.Join(err, file.Sync(), file.Close()); err != nil {
		return "", err
	}
	return secret, os.Rename(file.Name(), path)
}
