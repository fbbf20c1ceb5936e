package budget

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestPutDropsIdleEntries(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		expiring, lasting := NewCache[string, int](nil, "expiring", 1<<20).WithIdleTimeout(time.Minute), NewCache[string, int](nil, "lasting", 1<<20)
		for _, cache := range []*Cache[string, int]{expiring, lasting} {
			cache.Put("used", 1, 0)
			cache.Put("idle", 2, 0)
			time.Sleep(40 * time.Second)
			cache.Get("used")
			time.Sleep(40 * time.Second)
			cache.Put("new", 3, 0)
		}
		require.Equal(t, []string{"used", "new"}, expiring.entries.Keys())
		require.EqualValues(t, 2*entryOverheadBytes, expiring.account.GetUsedBytes())
		require.Equal(t, []string{"idle", "used", "new"}, lasting.entries.Keys())
	})
}
