//go:build !linux

package pool

import "time"

const canLowerPriority = false

func lowerThreadPriority() {}

func getThreadCPUTime() time.Duration { return 0 }
