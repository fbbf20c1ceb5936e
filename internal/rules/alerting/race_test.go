//go:build race

package alerting

func init() { subtestDivisor = 8 }
