package work

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"panedb/internal/wire"
)

func TestAgeIsSentOnlyIfSetAndIsBounded(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const version, nextByte = 6, 5
		var encoder wire.Encoder
		EncodeAge(t.Context(), &encoder, version)
		require.Empty(t, encoder.Bytes)
		_, found := GetAge(DecodeAge(t.Context(), wire.NewDecoder([]byte{nextByte}), version))
		require.False(t, found)

		ctx := WithAge(t.Context(), time.Second)
		time.Sleep(2 * time.Second)
		EncodeAge(ctx, &encoder, version)
		decoder := wire.NewDecoder(append(encoder.Bytes, nextByte))
		ctx = DecodeAge(t.Context(), decoder, version)
		require.Equal(t, []byte{nextByte}, decoder.Rest())
		age, _ := GetAge(ctx)
		require.Equal(t, 3*time.Second, age)
		time.Sleep(time.Hour)
		age, _ = GetAge(ctx)
		require.Equal(t, MaxAge, age)
	})
}
