package errid

import (
	"context"
	"fmt"
	"io"
	"testing"

	"github.com/stretchr/testify/require"
)

var errExample = Define("example", Limit)

func TestErrorfKeepsIDAndCause(t *testing.T) {
	err := fmt.Errorf("outer: %w", errExample.Errorf("read %d bytes: %w", 3, io.EOF))
	require.EqualError(t, err, "outer: read 3 bytes: EOF (example)")
	require.ErrorIs(t, err, errExample)
	require.ErrorIs(t, err, io.EOF)
}

func TestFrom(t *testing.T) {
	for expected, err := range map[ID]error{
		errExample:  errExample.Errorf("wrapped: %w", ErrTimeout.Errorf("inner")),
		ErrTimeout:  context.DeadlineExceeded,
		ErrCanceled: context.Canceled,
		ErrInternal: io.EOF,
	} {
		id, kind := From(err)
		require.Equal(t, expected, id)
		require.Equal(t, expected.Kind(), kind)
	}
}
