package coordinator

import (
	"context"
	"testing"

	"github.com/stretchr/testify/assert"

	"panedb/internal/tenant"
)

func TestTimeoutOfLaggingProducersNamesTheLeader(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3)
	ctx, cancel := context.WithTimeout(c.ctx, 0)
	defer cancel()
	c.waitUntil(func(t *assert.CollectT) {
		if _, err := c.nodes[0].ListLaggingProducers(ctx, tenant.Anonymous, 10); assert.ErrorIs(t, err, context.DeadlineExceeded) {
			assert.Regexp(t, `node [123]\b`, err.Error())
		}
	})
}
