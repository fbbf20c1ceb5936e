package ingest

import (
	"bytes"
	"context"

	"panedb/internal/topology"
)

// Documents is the part of coordinator.Service that a Service uses.
type Documents interface {
	topology.DocumentReader
	ReplaceDocument(ctx context.Context, key string, previous, value []byte) (isReplaced bool, err error)
	SyncDocuments(ctx context.Context) (topology.Published, error)
}

// updateDocument replaces a document by the result of update, until that equals its argument.
func (s *Service) updateDocument(ctx context.Context, key string, update func(previous []byte) []byte) error {
	ctx, cancel := context.WithTimeout(ctx, s.config.Limits.Timeout)
	defer cancel()
	select {
	case s.documentLock <- struct{}{}:
		defer func() { <-s.documentLock }()
	case <-ctx.Done():
		return ctx.Err()
	}
	for {
		previous, _ := s.config.Documents.GetDocument(key)
		value := update(previous)
		if bytes.Equal(value, previous) {
			return nil
		}
		if isReplaced, err := s.config.Documents.ReplaceDocument(ctx, key, previous, value); isReplaced || err != nil {
			return err
		}
		if err := ctx.Err(); err != nil {
			return err
		}
	}
}
