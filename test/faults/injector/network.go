package injector

import (
	"fmt"
	"net"
	"slices"
	"sync"

	"github.com/prometheus/procfs"
)

// link is the connections that one node dials to another. Nodes are named by their index.
type link struct{ dialer, target int }

// linkFault holds back the bytes of a link, as a network that drops its packets does.
type linkFault struct{ holdsRequests, holdsReplies bool }

// network is a TCP proxy in front of each node's peer port.
type network struct {
	// getPids returns the process ID of each node, or 0.
	getPids func() []int

	mutex       sync.Mutex
	changed     *sync.Cond
	faults      map[link]linkFault
	connections map[net.Conn]link
	listeners   []net.Listener
	goroutines  sync.WaitGroup
}

func newNetwork(getPids func() []int) *network {
	n := &network{getPids: getPids, faults: map[link]linkFault{}, connections: map[net.Conn]link{}}
	n.changed = sync.NewCond(&n.mutex)
	return n
}

// addProxy forwards the connections to address to the node target at targetAddress.
func (n *network) addProxy(address string, target int, targetAddress string) error {
	listener, err := net.Listen("tcp", address)
	if err != nil {
		return err
	}
	n.listeners = append(n.listeners, listener)
	n.goroutines.Go(func() {
		for {
			incoming, err := listener.Accept()
			if err != nil {
				return
			}
			n.goroutines.Go(func() { n.serveConnection(incoming, target, targetAddress) })
		}
	})
	return nil
}

func (n *network) serveConnection(incoming net.Conn, target int, targetAddress string) {
	defer incoming.Close()
	outgoing, err := net.Dial("tcp", targetAddress)
	if err != nil {
		return
	}
	defer outgoing.Close()
	route := link{n.findDialer(incoming), target}
	if route.dialer < 0 {
		return
	}
	n.mutex.Lock()
	n.connections[incoming] = route
	n.mutex.Unlock()

	var requests sync.WaitGroup
	requests.Go(func() { n.forwardBytes(incoming, outgoing, func() bool { return n.faults[route].holdsRequests }) })
	n.forwardBytes(outgoing, incoming, func() bool { return n.faults[route].holdsReplies })
	requests.Wait()

	n.mutex.Lock()
	delete(n.connections, incoming)
	n.mutex.Unlock()
}

// forwardBytes copies until an error, which closes destination. isHeld runs under the mutex.
func (n *network) forwardBytes(source, destination net.Conn, isHeld func() bool) {
	defer destination.Close()
	buffer := make([]byte, 32<<10)
	for {
		size, readError := source.Read(buffer)
		n.mutex.Lock()
		for isHeld() {
			n.changed.Wait()
		}
		n.mutex.Unlock()
		if _, err := destination.Write(buffer[:size]); err != nil || readError != nil {
			return
		}
	}
}

// findDialer returns the node that owns the other end of a connection, or -1. All nodes dial from
// 127.0.0.1, so only the socket's inode tells them apart.
func (n *network) findDialer(connection net.Conn) int {
	inode, err := findSocketInode(connection.RemoteAddr().(*net.TCPAddr), connection.LocalAddr().(*net.TCPAddr))
	if err != nil {
		return -1 // The dialer has closed the socket.
	}
	for index, pid := range n.getPids() {
		if process, err := procfs.NewProc(pid); err == nil {
			if targets, _ := process.FileDescriptorTargets(); slices.Contains(targets, fmt.Sprintf("socket:[%d]", inode)) {
				return index
			}
		}
	}
	return -1
}

func (n *network) setFault(route link, fault linkFault) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.faults[route] = fault
	n.changed.Broadcast()
}

// healLinks ends all faults. The held bytes are then delivered or, with reset, lost with their connections.
func (n *network) healLinks(reset bool) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	for connection, route := range n.connections {
		if reset && n.faults[route] != (linkFault{}) {
			connection.Close()
		}
	}
	clear(n.faults)
	n.changed.Broadcast()
}

// close must be called after the nodes have exited.
func (n *network) close() {
	for _, listener := range n.listeners {
		listener.Close()
	}
	n.healLinks(true)
	n.goroutines.Wait()
}
