import { callApi, getTenant } from "./api.js";
import { createCode, createElement, createSection } from "./dom.js";
import { formatBytes, formatCount, formatDuration } from "./format.js";
import { createTable } from "./table.js";

const describeLimit = (limit) => limit ? formatCount(limit) : "none";

export async function renderTenants() {
  const isOneTenant = getTenant() && !getTenant().includes("|");
  const { data } = await callApi(isOneTenant ? "status/tenant" : "status/tenants");
  return createSection("Usage by tenant", createTable("tenants", [data].flat(), "There is no tenant.", {
    Tenant: (usage) => createElement("a", { href: `?${new URLSearchParams({ tenant: usage.tenant })}#cardinality` }, createCode(usage.tenant)),
    "Active series": (usage) => formatCount(usage.activeSeries),
    "Series limit": (usage) => describeLimit(usage.limits.max_global_series_per_user),
    Samples: (usage) => formatCount(usage.samples),
    "Rate limit": (usage) => describeLimit(usage.limits.ingestion_rate),
    "Over the rate": (usage) => formatCount(usage.rateLimitedSamples),
    Refused: (usage) => formatCount(usage.refusedSamples),
    Dropped: (usage) => formatCount(usage.droppedSamples),
    Queries: (usage) => formatCount(usage.queries),
    Failed: (usage) => formatCount(usage.failedQueries),
    "Query work": (usage) => formatDuration(Math.round(1000 * usage.queryCostSeconds)),
    "Summary memory": (usage) => formatBytes(usage.summaryBytes),
  }));
}
