package metadata

import (
	"slices"

	"panedb/internal/topology"
)

// Registration is what a node tells the cluster about itself. It can change at every start.
type Registration struct {
	PeerAddress   string `json:"peerAddress"`
	ClientAddress string `json:"clientAddress,omitempty"`
	Zone          string `json:"zone,omitempty"`
	DataDirectory string `json:"dataDirectory,omitempty"`
	Release       string `json:"release,omitempty"`
	// The build can run at the cluster versions from MinVersion to MaxVersion.
	MinVersion topology.ClusterVersion `json:"minVersion,omitempty"`
	MaxVersion topology.ClusterVersion `json:"maxVersion,omitempty"`
}

// firstClusterVersion is the version of catalogs and nodes that state none.
const firstClusterVersion topology.ClusterVersion = 1

// GetClusterVersion returns the version that the members have negotiated.
func (c *Catalog) GetClusterVersion() topology.ClusterVersion {
	return max(c.ClusterVersion, firstClusterVersion)
}

// CheckVersion returns an error unless the node's build can run at the cluster's version.
func (c *Catalog) CheckVersion(node Registration) error {
	switch version := c.GetClusterVersion(); {
	case version > max(node.MaxVersion, firstClusterVersion):
		return ErrMembership.Errorf("the cluster has moved to version %d, and release %s supports at most %d; upgrade this node", version, node.Release, node.MaxVersion)
	case version < node.MinVersion:
		return ErrMembership.Errorf("the cluster is at version %d, and release %s needs at least %d; upgrade its members before you add this node", version, node.Release, node.MinVersion)
	}
	return nil
}

// RaiseClusterVersion moves a catalog that is not shared yet to the highest version that all members support.
func (c *Catalog) RaiseClusterVersion() {
	var versions []topology.ClusterVersion
	for _, node := range c.Nodes {
		if node.State != Lost {
			versions = append(versions, node.MaxVersion)
		}
	}
	if len(versions) > 0 {
		c.ClusterVersion = max(c.ClusterVersion, slices.Min(versions))
	}
}
