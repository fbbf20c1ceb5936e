// Package cpu gives access to two memory operations that Go does not expose:
// Prefetch, a load that does not wait, and StoreRelease, a store without a fence.
package cpu
