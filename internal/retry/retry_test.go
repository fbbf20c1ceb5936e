package retry

import (
	"context"
	"io"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestRunReturnsTheResultOfTheLastAttempt(t *testing.T) {
	for name, test := range map[string]struct {
		thirdResult, expected error
		cancels               bool
	}{
		"success":   {},
		"permanent": {thirdResult: MarkPermanent(io.EOF), expected: io.EOF},
		"canceled":  {thirdResult: io.EOF, expected: io.EOF, cancels: true},
	} {
		ctx, cancel := context.WithCancel(t.Context())
		attemptCount := 0
		err := Policy{MinDelay: time.Microsecond}.Run(ctx, func() error {
			attemptCount++
			if attemptCount < 3 {
				return io.ErrNoProgress
			}
			if test.cancels {
				cancel()
			}
			return test.thirdResult
		})
		cancel()
		require.Equal(t, test.expected, err, name)
		require.Equal(t, 3, attemptCount, name)
	}
}
