const statusTimeout = 10_000;
const clusterStatusPath = "status/cluster";

// Returns the value of X-Scope-OrgID, which is empty for the anonymous tenant.
export const getTenant = () => new URLSearchParams(location.search).get("tenant")?.trim() ?? "";

export function getTenantHeaders(tenant = getTenant()) {
  checkHeaderValue("The tenant name", tenant);
  return tenant ? { "X-Scope-OrgID": tenant } : {};
}

// fetch rejects such a header value with the same error type as a network failure.
export function checkHeaderValue(description, value) {
  if (/[^\x00-\xff]/.test(value)) throw new Error(`${description} has a character that an HTTP header cannot contain.`);
}

// The cluster status needs no peer, so it tells whether the call of path has waited for this node or for another.
async function describeTimeout(path) {
  const text = `This node does not answer within ${statusTimeout / 1000} s (${location.host}).`;
  const status = path !== clusterStatusPath && !getTenant() && await callApi(clusterStatusPath).catch(() => null);
  if (!status) return text;
  const names = status.data.nodes.filter((node) => !node.alive).map((node) => `node ${node.id} (${node.clientAddress})`);
  return names.length ? `${text} It may be waiting for an unreachable node: ${names.join(", ")}.` : `${text} All nodes are reachable now.`;
}

async function describeFailure(path, error, cause) {
  if (error.name === "AbortError") return new Error("The request was canceled.");
  if (error.name === "TimeoutError") return new Error(await describeTimeout(path));
  return new Error(`${cause}: ${error.message}`);
}

// Returns the body of a successful response, and throws the server's error text
// otherwise. A call without a signal of its own fails after statusTimeout.
export async function callApi(path, parameters, options = {}) {
  const form = parameters && { method: "POST", body: new URLSearchParams(parameters) };
  const headers = { ...options.headers, ...getTenantHeaders(options.tenant) };
  const response = await fetch("api/v1/" + path, { signal: AbortSignal.timeout(statusTimeout), ...form, ...options, headers }).catch(async (error) => {
    throw await describeFailure(path, error, "This node does not answer");
  });
  if (response.headers.get("Content-Type") !== "application/json") throw new Error(`${path}: ${response.status} ${await response.text()}`);
  const body = await response.json().catch(async (error) => {
    throw await describeFailure(path, error, "The answer was cut off, or is too large for the browser; select fewer series or steps");
  });
  if (body.status !== "success") throw new Error(body.error);
  return body;
}

// Returns the watermark, the clock and the counts of producers. A tenant's token does not work for the cluster status.
export async function getProgress(options) {
  const [name] = getTenant().split("|");
  return (await callApi(name ? "status/tenant" : clusterStatusPath, undefined, { ...options, tenant: name })).data;
}
