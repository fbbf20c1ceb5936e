package topology

// Role is the job to which a large cluster dedicates a node. Such a node leads no partition.
type Role string

// The roles. In a small cluster every node has RoleAny.
const (
	RoleAny Role = ""
	// RoleStorage nodes hold and lead the partitions.
	RoleStorage Role = "storage"
	// RoleMetadata nodes are the voters of the metadata group.
	RoleMetadata Role = "metadata"
	// RoleOwner nodes hold the maintained summaries and evaluate the rules.
	RoleOwner Role = "owner"
	// RoleGateway nodes receive a large share of the clients' requests.
	RoleGateway Role = "gateway"
)

// IsDedicated reports whether the node should lead no partition.
func (r Role) IsDedicated() bool { return r != RoleAny && r != RoleStorage }

// CanOwn reports whether summaries and rules may be assigned to the node. Epochs wait for no other.
func (r Role) CanOwn() bool { return r == RoleAny || r == RoleOwner }
