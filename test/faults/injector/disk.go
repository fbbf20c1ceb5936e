package injector

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"time"
)

// tmpfsBytes is the size of a disk that is not full. Only the used part takes memory.
const tmpfsBytes = 8 << 30

func runCommand(name string, arguments ...string) error {
	if output, err := exec.Command(name, arguments...).CombinedOutput(); err != nil {
		return fmt.Errorf("%s %v: %w: %s", name, arguments, err, output)
	}
	return nil
}

func (n *node) createDisk(useTmpfs bool) error {
	err := os.Mkdir(n.getDiskPath(), 0o755)
	if err == nil && useTmpfs {
		err = runCommand("mount", "-t", "tmpfs", "-o", fmt.Sprint("size=", tmpfsBytes), "tmpfs", n.getDiskPath())
		n.isMounted = err == nil
	}
	return err
}

func (n *node) resizeDisk(size uint64) error {
	return runCommand("mount", "-o", fmt.Sprint("remount,size=", size), n.getDiskPath())
}

// runPaused runs action while the node's files do not change.
func (n *node) runPaused(action func() error) error {
	n.Signal(syscall.SIGSTOP)
	defer n.Signal(syscall.SIGCONT)
	time.Sleep(100 * time.Millisecond) // System calls in progress complete.
	return action()
}

// fillDisk shrinks the tmpfs to its contents plus freeBytes.
func (n *node) fillDisk(freeBytes uint64) error {
	return n.runPaused(func() error {
		var usage syscall.Statfs_t
		if err := syscall.Statfs(n.getDiskPath(), &usage); err != nil {
			return err
		}
		return n.resizeDisk((usage.Blocks-usage.Bfree)*uint64(usage.Bsize) + freeBytes)
	})
}

// copyData takes a crash-consistent backup.
func (n *node) copyData() error {
	return n.runPaused(func() error { return replaceDirectory(n.getCopyDirectory(), n.getDataDirectory()) })
}

func (n *node) restoreData() error {
	return replaceDirectory(n.getDataDirectory(), n.getCopyDirectory())
}

func (n *node) wipeData() error {
	return errors.Join(os.RemoveAll(n.getDataDirectory()), os.RemoveAll(n.getCopyDirectory()))
}

func replaceDirectory(destination, source string) error {
	if err := os.RemoveAll(destination); err != nil {
		return err
	}
	return runCommand("cp", "-a", source, destination)
}

// listFiles returns the sorted paths that match pattern under the replica directory.
func (n *node) listFiles(pattern string) []string {
	paths, _ := filepath.Glob(filepath.Join(n.getDataDirectory(), "replicas", pattern)) // The patterns are valid.
	return paths
}

// editFile replaces the contents of a file that is not empty.
func editFile(path string, edit func([]byte) []byte) error {
	content, err := os.ReadFile(path)
	if err != nil || len(content) == 0 {
		return err
	}
	return os.WriteFile(path, edit(content), 0o600)
}

// tearLog truncates the last log segment, or replaces its tail with zeros or random bytes.
func (n *node) tearLog(random *rand.Rand) error {
	segments := n.listFiles("wal/*.wal")
	if len(segments) == 0 {
		return fmt.Errorf("%s has no log segment", n)
	}
	return editFile(segments[len(segments)-1], func(content []byte) []byte {
		keptSize := len(content) - 1 - random.IntN(min(len(content), 1<<random.IntN(18)))
		tail := content[keptSize:]
		switch random.IntN(3) {
		case 0:
			return content[:keptSize]
		case 1:
			clear(tail)
		default:
			for index := range tail {
				tail[index] = byte(random.Uint32())
			}
		}
		return content
	})
}

// flipBits flips one bit in each of up to fileCount files that match pattern, and returns their paths.
func (n *node) flipBits(pattern string, fileCount int, random *rand.Rand) (paths []string, err error) {
	paths = n.listFiles(pattern)
	random.Shuffle(len(paths), func(i, j int) { paths[i], paths[j] = paths[j], paths[i] })
	paths = paths[:min(len(paths), fileCount)]
	for _, path := range paths {
		err = errors.Join(err, editFile(path, func(content []byte) []byte {
			content[random.IntN(len(content))] ^= 1 << random.IntN(8)
			return content
		}))
	}
	return paths, err
}
