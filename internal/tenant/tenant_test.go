package tenant_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"unicode/utf8"

	"github.com/stretchr/testify/require"
	"github.com/zeebo/xxh3"

	"panedb/internal/serieskey"
	"panedb/internal/tenant"
	"panedb/internal/wire"
)

func TestParseRefusesInvalidNames(t *testing.T) {
	for _, name := range []string{"", ".", "..", "a|b", "a/b", "a b", "a\n", "é", strings.Repeat("a", 151)} {
		_, err := tenant.Parse(name)
		require.Error(t, err, "%q", name)
	}
	require.Equal(t, tenant.Anonymous, tenant.MustParse("anonymous"))
	require.Equal(t, "Team-1_(a).b", tenant.MustParse("Team-1_(a).b").String())
}

func TestAnonymousChangesNoBytes(t *testing.T) {
	var encoder wire.Encoder
	tenant.Anonymous.Encode(&encoder)
	require.Empty(t, encoder.Bytes)
	require.Empty(t, tenant.Anonymous.AppendLabel(nil))
	require.Zero(t, tenant.Anonymous.Hash())
	require.Equal(t, "up", tenant.Anonymous.QualifyName("up"))
}

func TestLabelFollowsEveryClientLabel(t *testing.T) {
	require.False(t, utf8.ValidString(tenant.Label))
	require.Greater(t, tenant.Label, strings.Repeat(string(utf8.MaxRune), 4))
	require.Equal(t, "a", string(serieskey.FindValue(tenant.MustParse("a").AppendLabel(nil), tenant.Label)))
}

func TestWireFormPrecedesAnyVarint(t *testing.T) {
	for _, id := range []tenant.ID{tenant.Anonymous, tenant.MustParse("a")} {
		for _, number := range []uint64{0, 1, 127, 128, 256, 1 << 14, 1 << 63} {
			var encoder wire.Encoder
			id.Encode(&encoder)
			encoder.Uvarint(number)
			id.Encode(&encoder)
			decoder := wire.NewDecoder(encoder.Bytes)
			require.Equal(t, []any{id, number, id}, []any{tenant.Decode(decoder), decoder.Uvarint(), tenant.Decode(decoder)})
			require.NoError(t, decoder.Finish())
		}
	}
}

func TestZeroIDIsNeverAnonymous(t *testing.T) {
	var id tenant.ID
	require.ErrorIs(t, id.Validate(), tenant.ErrMissing)
	require.Panics(t, func() { id.AppendLabel(nil) })
	require.NotZero(t, id.Hash())
	require.NotEqual(t, "up", id.QualifyName("up"))
	var encoder wire.Encoder
	id.Encode(&encoder)
	decoder := wire.NewDecoder(encoder.Bytes)
	tenant.Decode(decoder)
	require.ErrorIs(t, decoder.Err(), wire.ErrMalformed)
}

func TestClientKeyHashesToItsOwnTenantOnly(t *testing.T) {
	owner := tenant.MustParse("a")
	for _, value := range []string{"up", strings.Repeat("x", 255), string(owner.AppendLabel(nil))} {
		key := serieskey.AppendLabel(nil, "__name__", value)
		stored := owner.AppendLabel(slices.Clip(key))
		require.Equal(t, serieskey.Sum(key), xxh3.Hash128(key))
		require.Equal(t, serieskey.Sum(stored), serieskey.NewTenantHasher([]byte("a")).SumKey(key))
		require.NotEqual(t, serieskey.Sum(stored), serieskey.Sum(key))
		require.NotEqual(t, serieskey.Sum(stored), serieskey.TenantHasher{}.SumKey(stored))
	}
}

func TestAnonymousHashesAreDisjointFromThoseOfOtherTenants(t *testing.T) {
	markedKey := serieskey.AppendLabel(nil, "__name__", "marked")
	marker := uint32(xxh3.Hash128(markedKey).Hi)
	require.NotEqual(t, marker, uint32(serieskey.Sum(markedKey).Hi))
	for index := range 100 {
		key := tenant.MustParse(fmt.Sprint("t", index%10)).AppendLabel(serieskey.AppendLabel(nil, "__name__", fmt.Sprint("m", index)))
		require.Equal(t, marker, uint32(serieskey.Sum(key).Hi))
	}
}

func BenchmarkSumKey(b *testing.B) {
	key := serieskey.AppendLabel(nil, "__name__", strings.Repeat("x", 180))
	for _, value := range []string{"", "a"} {
		b.Run(fmt.Sprintf("tenant=%q", value), func(b *testing.B) {
			hasher := serieskey.NewTenantHasher([]byte(value))
			for b.Loop() {
				hasher.SumKey(key)
			}
		})
	}
}
