package injector

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"slices"
	"strconv"
	"strings"
	"syscall"
)

// A proxy cannot lose packets. So in a run with zones each node has a network namespace, the
// namespace of this process routes between them, and nftables drops packets there.

const (
	// routerAddress is the address at which the nodes reach this process.
	routerAddress = "10.1.0.1"
	// maxRoutedNodeCount is the number of subnets.
	maxRoutedNodeCount = 256
	// namespaceVariable holds the ID of the process for which EnterRouterNamespace has created a namespace.
	namespaceVariable = "FAULTCHECK_NAMESPACE_PID"
)

func isInRouterNamespace() bool { return os.Getenv(namespaceVariable) == strconv.Itoa(os.Getpid()) }

// EnterRouterNamespace executes this program again in new network and mount namespaces, so that no interface, mount or
// rule of the machine changes. It returns nil in that execution. A run with zones requires it.
func EnterRouterNamespace() error {
	if isInRouterNamespace() {
		return nil
	}
	path, err := exec.LookPath("unshare")
	if err != nil {
		return err
	}
	if err := os.Setenv(namespaceVariable, strconv.Itoa(os.Getpid())); err != nil {
		return err
	}
	return syscall.Exec(path, slices.Concat([]string{"unshare", "--net", "--mount", "--map-root-user"}, os.Args), os.Environ())
}

// getIP returns the address of a node behind the router.
func (n *node) getIP() string { return fmt.Sprintf("10.0.%d.2", n.index) }

// connectRouter creates the namespace of each node, and moves the node's addresses there.
func connectRouter(nodes []*node) error {
	if !isInRouterNamespace() {
		return errors.New("a run with zones must call EnterRouterNamespace first")
	}
	err := errors.Join(
		runScript("link set lo up\naddr add "+routerAddress+"/32 dev lo\n", "ip", "-batch"),
		os.WriteFile("/proc/sys/net/ipv4/ip_forward", []byte("1"), 0))
	for _, n := range nodes {
		if err == nil {
			err = n.createInterface()
		}
		n.URL, n.PeerAddress = strings.Replace(n.URL, "127.0.0.1", n.getIP(), 1), strings.Replace(n.PeerAddress, "127.0.0.1", n.getIP(), 1)
		n.advertisedAddress = n.PeerAddress
	}
	return err
}

func (n *node) createInterface() (err error) {
	if n.namespace, err = createNamespace(); err != nil {
		return fmt.Errorf("create the network namespace of %v: %w", n, err)
	}
	routerScript := fmt.Sprintf("link add veth%[1]d type veth peer name eth0 netns /proc/%[2]d/fd/%[3]d\naddr add 10.0.%[1]d.1/24 dev veth%[1]d\nlink set veth%[1]d up\n", n.index, os.Getpid(), n.namespace.Fd())
	if err := runScript(routerScript, "ip", "-batch"); err != nil {
		return err
	}
	nodeScript := fmt.Sprintf("link set lo up\naddr add %s/24 dev eth0\nlink set eth0 up\nroute add default via 10.0.%d.1\n", n.getIP(), n.index)
	return runInNamespace(n.namespace, func() error { return runScript(nodeScript, "ip", "-batch") })
}

// setPacketRules replaces the nftables rules for the packets between nodes.
func setPacketRules(rules ...string) error {
	const script = "table ip faults\ndelete table ip faults\ntable ip faults {\nchain forward {\ntype filter hook forward priority 0\n%s\n}\n}\n"
	return runScript(fmt.Sprintf(script, strings.Join(rules, "\n")), "nft", "-f")
}

// runScript runs a program whose option takes the name of a script.
func runScript(script, program, option string) error {
	command := exec.Command(program, option, "-")
	command.Stdin = strings.NewReader(script)
	if output, err := command.CombinedOutput(); err != nil {
		return fmt.Errorf("%s %s with %q: %w: %s", program, option, script, err, output)
	}
	return nil
}
