package syncutil

// IsClosed reports, without blocking, whether done has been closed. It is false for nil.
func IsClosed(done <-chan struct{}) bool {
	select {
	case <-done:
		return true
	default:
		return false
	}
}
