package repository

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"maps"
	"regexp"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	"panedb/internal/backup/bucket"
	"panedb/internal/panics"
)

// A store can apply a deletion long after its error, or after the end of the process that sent it. So a pruning lists the keys
// in an object before it deletes them, and removes that only if each request has succeeded. Later backups give those chunks other keys.

const (
	// maxConcurrentDeletions bounds the requests of Prune, and maxRetiredKeys the keys that it retires at a time.
	maxConcurrentDeletions, maxRetiredKeys = 16, 1000
	// retirementLifetime is how long a key stays retired.
	retirementLifetime = 30 * 24 * time.Hour
)

var retiredKeyPattern = regexp.MustCompile(`^` + retiredPrefix + randomNamePattern + temporarySuffixPattern + `$`)

// retirements holds the time, in Unix seconds of the store, at which each key was retired. An object has a line "KEY TIME" for each.
type retirements map[string]int64

// readRetirements returns the union of all objects below retiredPrefix, and those objects.
func (r *Repository) readRetirements(ctx context.Context) (retirements, []bucket.Object, error) {
	objects, err := r.listObjects(ctx, retiredPrefix, retiredKeyPattern)
	retired := retirements{}
	for _, object := range objects {
		content, err := r.getObject(ctx, object.Key, nil)
		if err != nil && !errors.Is(err, bucket.ErrNotFound) {
			return nil, nil, err
		}
		for line := range strings.Lines(string(content)) {
			key, text, _ := strings.Cut(strings.TrimSpace(line), " ")
			seconds, _ := strconv.ParseInt(text, 10, 64) // Only an interrupted Put has no time, and no deletion has followed that.
			retired[key] = max(retired[key], seconds)
		}
	}
	return retired, objects, err
}

// writeRetirements returns the key of the new object.
func (l *Lock) writeRetirements(retired retirements) (string, error) {
	var content []byte
	for key, seconds := range retired {
		content = fmt.Appendln(content, key, seconds)
	}
	key := retiredPrefix + rand.Text()
	return key, l.retryWhileHeld(func(ctx context.Context) error { return l.repository.Bucket.Put(ctx, key, content) })
}

func (r retirements) hasChunk(chunk Chunk) bool {
	_, found := r[chunk.GetKey()]
	return found
}

// AssignKeys sets the Generations of a file of a new backup. l is of LockForBackup.
func (l *Lock) AssignKeys(file *File) {
	generations := map[int]int{}
	for index, checksum := range file.Checksums {
		for l.retired.hasChunk(Chunk{Checksum: checksum, generation: generations[index]}) {
			generations[index]++
		}
	}
	if file.Generations = nil; len(generations) > 0 {
		file.Generations = generations
	}
}

// deleteChunks takes at most maxRetiredKeys objects.
func (l *Lock) deleteChunks(objects []bucket.Object) error {
	retired := retirements{}
	for _, object := range objects {
		retired[object.Key] = l.listedAt.Unix()
	}
	listKey, err := l.writeRetirements(retired)
	if err != nil {
		return err
	}
	var hasFailed atomic.Bool
	group, ctx := panics.NewGroup(l.Context)
	group.SetLimit(maxConcurrentDeletions)
	for index := 0; index < len(objects) && ctx.Err() == nil; index++ {
		group.Go(func() error {
			return l.retryWhileHeld(func(ctx context.Context) error {
				err := l.repository.Bucket.Delete(ctx, objects[index].Key)
				hasFailed.CompareAndSwap(false, err != nil)
				return err
			})
		})
	}
	if err := errors.Join(group.Wait(), context.Cause(l.Context)); err != nil || hasFailed.Load() {
		return err
	}
	return l.deleteObject(listKey)
}

// compactRetirements leaves at most one object, without the expired keys, since every backup reads all.
func (l *Lock) compactRetirements() error {
	retired, objects, err := l.repository.readRetirements(l.Context)
	previousCount := len(retired)
	maps.DeleteFunc(retired, func(_ string, seconds int64) bool { return l.listedAt.Sub(time.Unix(seconds, 0)) > retirementLifetime })
	if err != nil || len(objects) <= 1 && len(retired) == previousCount {
		return err
	}
	if len(retired) > 0 {
		_, err = l.writeRetirements(retired)
	}
	for index := 0; err == nil && index < len(objects); index++ {
		err = l.deleteObject(objects[index].Key)
	}
	return err
}
