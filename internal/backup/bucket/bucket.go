// Package bucket stores objects by key, in a directory or in S3.
//
// An object appears whole or not at all, and is durable once Put has returned. Every operation
// sees the operations that ended before it began. No error or name contains a credential.
package bucket

import (
	"bytes"
	"context"
	"io"
	"regexp"
	"time"

	"panedb/internal/errid"
)

var (
	// ErrNotFound reports a key without an object.
	ErrNotFound = errid.Define("backup-object-missing", errid.Invalid)
	// ErrRefused reports a failure that a retry does not repair, such as a wrong credential or a full disk.
	ErrRefused = errid.Define("backup-target-refused", errid.Invalid)
	// ErrUnavailable reports a failure that a retry may repair.
	ErrUnavailable = errid.Define("backup-target-unavailable", errid.Unavailable)
)

// Object is one entry of a listing.
type Object struct {
	Key  string
	Size int64
	// ModifiedAt is by the clock of the store.
	ModifiedAt time.Time
	// ETag changes with the content. It is empty in a directory, whose file system may not notice a damaged medium.
	ETag string
}

// Bucket is safe for concurrent use. Its methods make one attempt. A key is a relative path with slashes.
type Bucket interface {
	// String names the target for messages.
	String() string
	Put(ctx context.Context, key string, content []byte) error
	// Get appends the object to buffer.
	Get(ctx context.Context, key string, buffer []byte) ([]byte, error)
	// List returns one page of the objects whose keys start with prefix, which ends with a slash, in no order.
	// The token of the first page is empty, and so is nextToken after the last.
	List(ctx context.Context, prefix, token string) (objects []Object, nextToken string, err error)
	// Delete succeeds also if there is no such object.
	Delete(ctx context.Context, key string) error
}

// Signer is a Bucket that other processes can access without its credentials.
type Signer interface {
	// SignPut allows only a content with the SHA-256 checksum.
	SignPut(ctx context.Context, key string, checksum [32]byte) (SignedRequest, error)
	SignGet(ctx context.Context, key string) (SignedRequest, error)
}

var urlPattern = regexp.MustCompile(`^[A-Za-z][A-Za-z0-9+.-]*://`)

// appendContent reads source, which probably has expectedSize bytes, with at most one allocation.
func appendContent(buffer []byte, source io.Reader, expectedSize int64) ([]byte, error) {
	const maxExpectedSize = 64 << 20
	content := bytes.NewBuffer(buffer)
	content.Grow(int(min(max(expectedSize, 0), maxExpectedSize)) + bytes.MinRead)
	_, err := content.ReadFrom(source)
	return content.Bytes(), err
}

// IsURL reports whether target has a scheme, and so is no path.
func IsURL(target string) bool { return urlPattern.MatchString(target) }

// Open returns the bucket of a directory, or of s3://BUCKET/PREFIX. It sends no request.
func Open(ctx context.Context, target string) (Bucket, error) {
	if IsURL(target) {
		return openS3(ctx, target)
	} else if target == "" {
		return nil, ErrRefused.Errorf("the target is empty, expected a directory or s3://BUCKET/PREFIX")
	}
	return directory(target), nil
}
