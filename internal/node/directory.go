package node

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strconv"

	"golang.org/x/sys/unix"

	"panedb/internal/secretfile"
)

// openDataDirectory takes the directory for this process, writes the pid file,
// and fills in the secrets that the configuration leaves out.
func (n *Node) openDataDirectory() error {
	directory := n.config.DataDirectory
	if err := os.MkdirAll(directory, 0o750); err != nil {
		return err
	}
	lock, err := os.Open(directory)
	if err != nil {
		return err
	}
	n.addCloser(lock.Close)
	if err := unix.Flock(int(lock.Fd()), unix.LOCK_EX|unix.LOCK_NB); err != nil {
		return fmt.Errorf("another process uses --data-dir %s: %w", directory, err)
	}

	var pidError, tokenError, keyError error
	if n.config.PidFile != "" {
		pidError = os.WriteFile(n.config.PidFile, []byte(strconv.Itoa(os.Getpid())+"\n"), 0o644)
	}
	if n.config.Tokens.Admin == "" {
		n.config.Tokens.Admin, tokenError = secretfile.ReadOrCreate(filepath.Join(directory, "admin-token"))
	}
	if n.config.ClusterKey == "" {
		n.config.ClusterKey, keyError = secretfile.ReadOrCreate(filepath.Join(directory, "cluster-key"))
	}
	return errors.Join(pidError, tokenError, keyError)
}
