//go:build !linux

package injector

import (
	"errors"
	"net"
)

func findSocketInode(_, _ *net.TCPAddr) (uint32, error) { return 0, errors.ErrUnsupported }
