# Each tenant with rules had its own peer connections

- **Found by:** a model's review of the code, and one run.
- **Showed as:** listing the rules of 50 tenants on three nodes raised the peer connections from 23 to 143. At 1,000 tenants that could exhaust the file descriptors.
- **Cause:** the lane of a method was the text before its first dot, and a tenant's methods are named `tenant/NAME/rules.status`.
- **Fix:** the lane ignores a prefix that ends in a slash. The names stay, so nodes of both releases serve each other.
- **Test:** `TestMethodsOfAllTenantsShareTheirLane`.
