package secretfile

import (
	"fmt"
	"os"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestSecretKeepsTheTokenOfAPipe(t *testing.T) {
	reader, writer, err := os.Pipe()
	require.NoError(t, err)
	defer reader.Close()
	_, err = writer.WriteString("token\n")
	require.NoError(t, err)
	require.NoError(t, writer.Close())
	secret, err := Open(fmt.Sprintf("/dev/fd/%d", reader.Fd()))
	require.NoError(t, err)
	secret.Reload()
	require.True(t, secret.Contains("token"))
}
