//go:build !linux

package injector

import "errors"

func startWithSyncHook(func() error, func()) error { return errors.ErrUnsupported }
