package injector

import (
	"context"
	"errors"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"

	"panedb/internal/api"
)

var tileReadsPattern = regexp.MustCompile(`panedb_tile_store_events_total\{event="read"\} (\d+)`)

func (n *node) getTileDirectory() string { return filepath.Join(n.getDataDirectory(), "tiles") }

// listTileFiles returns the tile files of all members.
func (i *injector) listTileFiles() (paths []string) {
	for _, member := range i.listMembers() {
		matches, _ := filepath.Glob(filepath.Join(member.getTileDirectory(), "*")) // The pattern is valid.
		paths = append(paths, matches...)
	}
	return paths
}

// archiveTiles keeps the first version of each tile file. It runs before each fault.
func (i *injector) archiveTiles() {
	for _, path := range i.listTileFiles() {
		if name := filepath.Base(path); len(i.oldTiles[name]) == 0 {
			i.oldTiles[name], _ = os.ReadFile(path) // A file that was just deleted becomes an empty one.
		}
	}
}

// damageTiles kills all nodes, passes the paths of their tile files to damage, and reads the
// dashboards after the restart. Tiles are only a cache, so the limit of one damaged node does not
// apply. Only maintain-all is certain to save any.
func (i *injector) damageTiles(damage func(paths []string) error) error {
	err := i.waitUntil(func(context.Context) error {
		if len(i.listTileFiles()) == 0 && i.config.NodeOptions["placement"] == "maintain-all" {
			return errors.New("no node has saved a tile")
		}
		return nil
	})
	i.killNodes(i.listMembers()...)
	i.archiveTiles()
	paths := i.listTileFiles()
	i.recordStep("damage %d tile files", len(paths))
	if err := errors.Join(err, damage(paths), i.healFaults()); err != nil {
		return err
	}
	i.load.RefreshDashboards(i.ctx)
	return nil
}

// refreshDashboards follows a restart of all nodes, so the tiles that they read from disk have survived it.
func (i *injector) refreshDashboards() {
	for _, load := range i.loads {
		load.RefreshDashboards(i.ctx)
	}
	for _, member := range i.listMembers() {
		client := api.Client{URL: member.URL, HTTP: adminHTTPClient}
		metrics, _ := client.Send(i.ctx, http.MethodGet, "/metrics", nil, nil) // A failure counts as no read.
		if match := tileReadsPattern.FindSubmatch(metrics); match != nil {
			count, _ := strconv.Atoi(string(match[1])) // The pattern matches only digits.
			i.storedTileReads = max(i.storedTileReads, count)
		}
	}
}

func (i *injector) deleteTiles() error { return i.damageTiles(i.deleteHalfOfFiles) }

// deleteHalfOfFiles leaves gaps between the tiles of a summary.
func (i *injector) deleteHalfOfFiles(paths []string) (err error) {
	for _, path := range paths {
		if i.random.IntN(2) == 0 {
			err = errors.Join(err, os.Remove(path))
		}
	}
	return err
}

// corruptTiles flips a bit in each file, truncates it, or gives it the contents of another.
func (i *injector) corruptTiles() error {
	var previous []byte
	corruptContent := func(content []byte) []byte {
		other := previous
		previous = slices.Clone(content)
		switch i.random.IntN(6) {
		case 0:
			return content[:i.random.IntN(len(content))]
		case 1:
			return other
		}
		content[i.random.IntN(len(content))] ^= 1 << i.random.IntN(8)
		return content
	}
	return i.damageTiles(func(paths []string) (err error) {
		for _, path := range paths {
			err = errors.Join(err, editFile(path, corruptContent))
		}
		return err
	})
}

// restoreOldTiles gives every node the first version of each file that any node has had.
func (i *injector) restoreOldTiles() error {
	return i.damageTiles(func(paths []string) error {
		err := i.deleteHalfOfFiles(paths)
		for _, member := range i.listMembers() {
			err = errors.Join(err, os.MkdirAll(member.getTileDirectory(), 0o700))
			for name, content := range i.oldTiles {
				err = errors.Join(err, os.WriteFile(filepath.Join(member.getTileDirectory(), name), content, 0o600))
			}
		}
		return err
	})
}
