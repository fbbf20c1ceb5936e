package node

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"time"

	"golang.org/x/sys/unix"

	"panedb/internal/disk"
	"panedb/internal/secretfile"
)

// lockTimeout is how long a start waits for the previous process. After kill -9,
// that process holds its files until the kernel has freed its memory.
const lockTimeout = 15 * time.Second

func lockFile(file *os.File) error {
	for deadline := time.Now().Add(lockTimeout); ; time.Sleep(50 * time.Millisecond) {
		err := unix.Flock(int(file.Fd()), unix.LOCK_EX|unix.LOCK_NB)
		if !errors.Is(err, unix.EWOULDBLOCK) || time.Now().After(deadline) {
			return err
		}
	}
}

// openDataDirectory takes the directory for this process, writes the pid file,
// and fills in the secrets that the configuration leaves out.
func (n *Node) openDataDirectory() error {
	directory := n.config.DataDirectory
	if err := disk.CreateDirectory(directory); err != nil {
		return err
	}
	lock, err := os.Open(directory)
	if err != nil {
		return err
	}
	n.addCloser(lock.Close)
	if err := lockFile(lock); err != nil {
		return fmt.Errorf("another process uses --data-dir %s: %w", directory, err)
	}

	var pidError, tokenError, keyError error
	if n.config.PidFile != "" {
		pidError = os.WriteFile(n.config.PidFile, []byte(strconv.Itoa(os.Getpid())+"\n"), 0o644)
	}
	if n.config.Tokens.Admin == nil {
		n.config.Tokens.Admin, tokenError = secretfile.OpenOrCreate(filepath.Join(directory, "admin-token"))
	}
	if n.config.ClusterKey == "" {
		n.config.ClusterKey, keyError = secretfile.ReadOrCreate(filepath.Join(directory, "cluster-key"))
	}
	if token := n.config.Tokens.Write; token != nil {
		if err := token.KeepHistory(filepath.Join(directory, "write-token-hashes")); err != nil {
			n.config.Logger.Warn("Cannot keep the hashes of replaced write tokens across restarts", "err", err)
		}
	}
	return errors.Join(pidError, tokenError, keyError)
}
