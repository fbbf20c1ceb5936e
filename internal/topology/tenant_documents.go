package topology

// The documents of package tenancy, from ClusterVersion5 on.
const (
	// TenantsEnabledDocument exists once a node of an upgraded cluster has run with --tenants.
	TenantsEnabledDocument = "tenants/enabled"
	// TenantHeaderIgnoredDocument, from ClusterVersion8 on, exists once an upgraded cluster has served a client as the anonymous tenant in spite of its header.
	TenantHeaderIgnoredDocument = "tenants/header-ignored"
	// TenantNamesDocument is the JSON list of the tenants that have written, without the anonymous one.
	TenantNamesDocument = "tenants/names"
	// RuntimeConfigDocument has the tenants' tokens and limits.
	RuntimeConfigDocument = "tenants/runtime-config"
	// UnlistedTokensDocument, from ClusterVersion6 on, is the sorted JSON list of the token hashes in RuntimeConfigDocument that no node's files list.
	UnlistedTokensDocument = "tenants/unlisted-tokens"
)
