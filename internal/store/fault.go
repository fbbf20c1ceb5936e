package store

// handleFault is the panics.FaultHandler of the Store. A page that the kernel
// cannot read counts as corruption, so a peer replaces the replica.
func (s *Store) handleFault(address uintptr) error {
	current := s.acquireView()
	defer current.release()
	for _, stored := range current.listFiles() {
		if offset, isMapped := stored.file.FindOffset(address); isMapped {
			return s.recordError(stored.file.Errorf("the page at offset %d cannot be read", offset))
		}
	}
	return nil
}
