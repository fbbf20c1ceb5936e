package graph

// An answer whose nodes are not worth their memory all the time leases them: its prefetch builds them, and they stay
// until the request has come. That takes the work of an unprepared request, but no client waits for it.
// Leased nodes are shared like all others, and count as the memory of a query (journal/tight-memory.md).

// leaseNodes returns nil if the node lacks the memory, or if the answer has nodes. Otherwise the caller must call release.
func (g *Graph) leaseNodes(user *answer) (nodes []*node, release func()) {
	g.mutex.Lock()
	bytes, isNeeded := user.nodeBytes, user.nodes == nil && user.isMeasured && g.answers[user.key] == user && g.config.Now().UnixNano() >= user.delegatedUntil.Load()
	g.mutex.Unlock()
	if !isNeeded || g.leaseAccount.Reserve(bytes) != nil {
		return nil, nil
	}
	root := new(builder).buildNode(user.plan) // A request has built it without an error.
	g.mutex.Lock()
	defer g.mutex.Unlock()
	nodes = g.listSharedNodes(root)
	for _, member := range nodes {
		member.leaseCount++
		g.nodes[member.id] = member
	}
	return nodes, func() {
		g.leaseAccount.Release(bytes)
		g.mutex.Lock()
		defer g.mutex.Unlock()
		for _, member := range nodes {
			member.leaseCount--
			g.removeIfUnused(member)
		}
	}
}

// removeIfUnused requires the mutex.
func (g *Graph) removeIfUnused(member *node) {
	if member.answerCount > 0 {
		return
	}
	g.account.Release(member.countedBytes)
	if member.countedBytes = 0; member.leaseCount == 0 {
		delete(g.nodes, member.id)
	}
}
