package topology

// The documents of package tenancy, from ClusterVersion5 on.
const (
	// TenantsEnabledDocument exists once a node of an upgraded cluster has run with --tenants.
	TenantsEnabledDocument = "tenants/enabled"
	// HeaderIgnoredDocument is not empty once an upgraded cluster has ignored the tenant of a request. A new cluster that takes it from
	// a backup ignores the header too, until it has TenantsEnabledDocument.
	HeaderIgnoredDocument = "tenants/header-ignored"
	// TenantNamesDocument is the JSON list of the tenants that have written, without the anonymous one.
	TenantNamesDocument = "tenants/names"
	// RuntimeConfigDocument has the tenants' tokens and limits.
	RuntimeConfigDocument = "tenants/runtime-config"
	// UnlistedTokensDocument, from ClusterVersion6 on, is the sorted JSON list of the token hashes in RuntimeConfigDocument that no node's files list.
	UnlistedTokensDocument = "tenants/unlisted-tokens"
)
