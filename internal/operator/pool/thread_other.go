//go:build !linux

package pool

import "time"

const canLowerPriority = false

func lowerThreadPriority() {}

func readRunQueueTime() (time.Duration, error) { return 0, nil }
