// Package repository keeps a series of backups in a bucket. They share chunks, which are named by their content:
//
//	chunks/AB/ABCDEF...   at most ChunkBytes of one file; the name is their SHA-256
//	chunks/AB/ABCDEF...-N the same, once N earlier keys of that content are retired
//	retired/RANDOM        keys whose deletion may still be applied, and which no backup may use
//	backups/ID.json       a manifest, which is written last and makes its backup complete
//	locks/KIND-RANDOM     a running backup, restore or pruning
//
// Only Prune deletes. It deletes a manifest before its chunks, so every manifest has all its chunks at all times.
package repository

import (
	"context"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"path"
	"regexp"
	"slices"
	"time"

	"github.com/zeebo/xxh3"

	"panedb/internal/backup/bucket"
	"panedb/internal/errid"
	"panedb/internal/retry"
)

// ChunkBytes is the size of every chunk of a file but the last.
const ChunkBytes = 8 << 20

const (
	chunkPrefix    = "chunks/"
	manifestPrefix = "backups/"
	lockPrefix     = "locks/"
	retiredPrefix  = "retired/"
)

// ErrInvalid reports a backup that is incomplete, corrupt or of an unknown version.
var ErrInvalid = errid.Define("backup-invalid", errid.Invalid)

// RetryTimeout bounds the attempts of one operation.
const RetryTimeout = 5 * time.Minute

var retryPolicy = retry.Policy{MinDelay: 250 * time.Millisecond, MaxDelay: 5 * time.Second}

// Checksum is a SHA-256 hash. Its text is hexadecimal.
type Checksum [sha256.Size]byte

// MarshalText implements encoding.TextMarshaler.
func (c Checksum) MarshalText() ([]byte, error) { return hex.AppendEncode(nil, c[:]), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (c *Checksum) UnmarshalText(text []byte) error {
	if len(text) != hex.EncodedLen(len(c)) {
		return fmt.Errorf("checksum %.80q has %d characters, expected %d", text, len(text), hex.EncodedLen(len(c)))
	}
	_, err := hex.Decode(c[:], text)
	return err
}

// Chunk is a part of a file.
type Chunk struct {
	Checksum Checksum `json:"checksum"`
	Offset   int64    `json:"offset"`
	Size     int64    `json:"size"`
	// generation selects the key.
	generation int
}

// GetKey returns the key of the chunk's object.
func (c Chunk) GetKey() string {
	key := fmt.Sprintf("%s%x/%x", chunkPrefix, c.Checksum[:1], c.Checksum)
	if c.generation > 0 {
		return fmt.Sprint(key, "-", c.generation)
	}
	return key
}

// temporarySuffixPattern matches what an interrupted bucket.Bucket.Put adds to a key.
const temporarySuffixPattern = `(\.[0-9]+\.tmp)?`

var chunkKeyPattern = regexp.MustCompile(`^` + chunkPrefix + `[0-9a-f]{2}/[0-9a-f]{64}(-[0-9]+)?` + temporarySuffixPattern + `$`)

// HasContent reports whether content is that of the chunk.
func (c Chunk) HasContent(content []byte) bool { return sha256.Sum256(content) == c.Checksum }

// File is the concatenation of its chunks.
type File struct {
	Name string `json:"name"`
	Size int64  `json:"size"`
	// ContentID, optional, is a hash that the owner of the file has without reading it.
	ContentID string     `json:"contentId,omitempty"`
	Checksums []Checksum `json:"chunks"`
	// Generations holds, by the index of a chunk, the number of its retired keys, unless that is 0.
	Generations map[int]int `json:"generations,omitempty"`
}

// ListChunks returns the chunks by ascending offset.
func (f File) ListChunks() []Chunk {
	chunks := make([]Chunk, len(f.Checksums))
	for index, checksum := range f.Checksums {
		offset := int64(index) * ChunkBytes
		chunks[index] = Chunk{checksum, offset, min(ChunkBytes, f.Size-offset), f.Generations[index]}
	}
	return chunks
}

// Validate returns an error unless Name is a base name, and Checksums covers Size.
func (f File) Validate() error {
	if f.Name != path.Base(f.Name) || f.Name == "." || f.Name == ".." || f.Name == "/" {
		return ErrInvalid.Errorf("file name %.200q is not a base name", f.Name)
	} else if f.Size < 0 || int64(len(f.Checksums)) != (f.Size+ChunkBytes-1)/ChunkBytes {
		return ErrInvalid.Errorf("file %.200q has %d bytes in %d chunks", f.Name, f.Size, len(f.Checksums))
	}
	return nil
}

// Repository is safe for concurrent use. It retries after bucket.ErrUnavailable.
type Repository struct {
	Bucket bucket.Bucket
	// ReportDelay, optional, is called with the cause of each retry or wait, and with nil at its end.
	ReportDelay func(error)
}

func (r *Repository) reportDelay(cause error) {
	if r.ReportDelay != nil {
		r.ReportDelay(cause)
	}
}

func (r *Repository) retryRequest(ctx context.Context, request func(context.Context) error) error {
	retryContext, cancel := context.WithTimeout(ctx, RetryTimeout)
	defer cancel()
	isDelayed := false
	err := retryPolicy.Run(retryContext, func() error {
		if ctx.Err() != nil {
			return retry.MarkPermanent(context.Cause(ctx))
		}
		ctx, cancel := context.WithTimeout(ctx, bucket.RequestTimeout)
		defer cancel()
		err := request(ctx)
		if !errors.Is(err, bucket.ErrUnavailable) {
			return retry.MarkPermanent(err)
		}
		isDelayed = true
		r.reportDelay(err)
		return err
	})
	if isDelayed {
		r.reportDelay(nil)
	}
	return err
}

func (r *Repository) putObject(ctx context.Context, key string, content []byte) error {
	return r.retryRequest(ctx, func(ctx context.Context) error { return r.Bucket.Put(ctx, key, content) })
}

func (r *Repository) getObject(ctx context.Context, key string, buffer []byte) (content []byte, err error) {
	err = r.retryRequest(ctx, func(ctx context.Context) (err error) {
		content, err = r.Bucket.Get(ctx, key, buffer)
		return err
	})
	return content, err
}

// listObjects returns the objects below prefix whose keys match pattern. Any other is not of a Repository.
func (r *Repository) listObjects(ctx context.Context, prefix string, pattern *regexp.Regexp) (objects []bucket.Object, err error) {
	for token, isFirst := "", true; isFirst || token != ""; isFirst = false {
		err := r.retryRequest(ctx, func(ctx context.Context) error {
			page, nextToken, err := r.Bucket.List(ctx, prefix, token)
			if err == nil {
				objects, token = append(objects, page...), nextToken
			}
			return err
		})
		if err != nil {
			return nil, err
		}
	}
	return slices.DeleteFunc(objects, func(object bucket.Object) bool { return !pattern.MatchString(object.Key) }), nil
}

// PutChunk requires a Lock of LockForBackup. It returns ErrInvalid if content is not that of chunk.
func (r *Repository) PutChunk(ctx context.Context, chunk Chunk, content []byte) error {
	if !chunk.HasContent(content) {
		return ErrInvalid.Errorf("the content for %s fails its checksum", chunk.GetKey())
	}
	return r.putObject(ctx, chunk.GetKey(), content)
}

// GetChunk returns ErrInvalid if the chunk is missing or damaged.
func (r *Repository) GetChunk(ctx context.Context, chunk Chunk) ([]byte, error) {
	content, err := r.AppendUnverifiedChunk(ctx, nil, chunk)
	if err == nil && !chunk.HasContent(content) {
		return nil, ErrInvalid.Errorf("%s/%s fails its checksum", r.Bucket, chunk.GetKey())
	}
	return content, err
}

// AppendUnverifiedChunk is GetChunk for a caller whose receiver checks the content.
func (r *Repository) AppendUnverifiedChunk(ctx context.Context, buffer []byte, chunk Chunk) ([]byte, error) {
	extended, err := r.getObject(ctx, chunk.GetKey(), buffer)
	if errors.Is(err, bucket.ErrNotFound) || err == nil && int64(len(extended)-len(buffer)) != chunk.Size {
		return nil, ErrInvalid.Errorf("%s/%s is missing or does not have %d bytes", r.Bucket, chunk.GetKey(), chunk.Size)
	}
	return extended, err
}

// ChunkSet holds the object of each stored chunk, by its key.
type ChunkSet map[string]bucket.Object

// HasChunk is false also for a truncated chunk.
func (s ChunkSet) HasChunk(chunk Chunk) bool { return s[chunk.GetKey()].Size == chunk.Size }

// GetFingerprint returns a hash that changes whenever the object with key is written, or 0 if that has no ETag.
func (s ChunkSet) GetFingerprint(key string) uint64 {
	object := s[key]
	if object.ETag == "" {
		return 0
	}
	return xxh3.HashString(fmt.Sprintf("%s %q %d", key, object.ETag, object.ModifiedAt.UnixMilli())) | 1
}

// ListChunks returns the stored chunks, without reading them.
func (r *Repository) ListChunks(ctx context.Context) (ChunkSet, error) {
	objects, err := r.listObjects(ctx, chunkPrefix, chunkKeyPattern)
	chunks := make(ChunkSet, len(objects))
	for _, object := range objects {
		chunks[object.Key] = object
	}
	return chunks, err
}

// CheckChunks returns ErrInvalid if a chunk of the backup is missing or has another size.
func (r *Repository) CheckChunks(ctx context.Context, manifest *Manifest) error {
	stored, err := r.ListChunks(ctx)
	if err != nil {
		return err
	}
	for _, file := range manifest.ListFiles() {
		for _, chunk := range file.ListChunks() {
			if !stored.HasChunk(chunk) {
				return ErrInvalid.Errorf("%s/%s, a part of file %s, is missing or does not have %d bytes", r.Bucket, chunk.GetKey(), file.Name, chunk.Size)
			}
		}
	}
	return nil
}
