import { callApi, getProgress, getTenant } from "./api.js";
import { createCode, createFigures, createMessage, createSection, createText } from "./dom.js";
import { formatBytes, formatCount, formatDuration, formatTime } from "./format.js";
import { createTable } from "./table.js";

const maxProducerCount = 500;

const describeAbility = (isAble) => isAble ? "yes" : createText("bad", "no");
const formatIfKnown = (format, value) => value == null ? createText("warning", "unknown") : format(value);

function describeWatermark(status) {
  return {
    Watermark: status.watermark ? formatTime(status.watermark) : "no sample yet",
    "Behind the clock": status.watermark ? formatDuration(status.clock - status.watermark) : "-",
    Producers: formatCount(status.producers),
    Lagging: formatCount(status.laggingProducers),
    Silent: formatCount(status.silentProducers),
  };
}

export async function renderCluster() {
  // A browser drops its token after a 401.
  if (getTenant() && (await getProgress()).canReadCluster === false) throw new Error("This page requires the read token of the cluster, not that of a tenant.");
  const { data: status } = await callApi("status/cluster");
  const problems = status.problems ?? [];
  const health = createText(status.health === "healthy" ? "good" : "bad", status.health);
  return [
    createSection(null, createFigures({
      Health: health, "Takes writes": describeAbility(status.takesWrites), "Answers queries": describeAbility(status.answersQueries),
      Epoch: formatCount(status.epoch), ...describeWatermark(status),
    }),
      problems.map((problem) => createMessage("bad", problem))),
    ...(status.zones ? [createSection("Zones", createTable("zones", status.zones, "No zone is known.", {
      Zone: (zone) => zone.name,
      Nodes: (zone) => zone.nodes,
      Replicas: (zone) => zone.replicas,
      "Groups that stop without it": (zone) => createText(zone.majorities > 0 && "bad", `${zone.majorities}`),
    }))] : []),
    createSection("Nodes", createTable("nodes", status.nodes, "No node is known.", {
      Node: (node) => node.id === status.coordinator ? `${node.id} (coordinator)` : node.id,
      "Data directory": (node) => createCode(node.dataDirectory),
      State: (node) => node.alive && !node.storageFault
        ? createText("good", node.state)
        : createText("bad", `${node.state}, ${node.alive ? node.storageFault : "unreachable"}`),
      Role: (node) => node.role,
      Release: (node) => node.release,
      "Client address": (node) => node.clientAddress,
      "Peer address": (node) => node.peerAddress,
      Zone: (node) => node.zone,
      Replicas: (node) => node.replicas,
      Leaders: (node) => node.leaders,
      Series: (node) => formatIfKnown(formatCount, node.series),
      Disk: (node) => formatIfKnown(formatBytes, node.diskBytes),
      Free: (node) => formatIfKnown(formatBytes, node.freeBytes),
    })),
    createSection("Partitions", createTable("partitions", status.partitions?.map((group, index) => ({ ...group, index })), "No partition is known.", {
      Partition: (group) => group.index,
      Leader: (group) => group.leader || createText("bad", "none"),
      Replicas: (group) => group.replicas?.join(", "),
      Copies: (group) => createText(group.copies < status.expectedCopies && "bad", `${group.copies} of ${status.expectedCopies}`),
      Missing: (group) => createText("bad", group.missing?.join(", ")),
      "Takes writes": (group) => describeAbility(group.takesWrites),
      "Moving to": (group) => group.target?.join(", "),
      "Waiting for": (group) => createText("bad", group.waitingFor?.join(", ")),
      Series: (group) => formatIfKnown(formatCount, group.series),
      Disk: (group) => formatIfKnown(formatBytes, group.diskBytes),
    })),
  ];
}

export async function renderProducers() {
  // Without a header, the cluster status counts the producers of all tenants.
  const progress = getTenant() ? getProgress() : callApi("status/cluster", undefined, { tenant: "anonymous" }).then(({ data }) => data);
  const [status, { data: producers }] = await Promise.all([progress, callApi("status/lagging_producers")]);
  const emptyText = status.producers > 0 ? "Every producer of the last day has reached the watermark." : "This tenant has no producer: none has written in the last day, or their series have ended.";
  return [
    createSection(null, createFigures(describeWatermark(status))),
    createSection("Producers behind the watermark", createTable("producers", producers, emptyText, {
      Job: (producer) => createCode(producer.job),
      Instance: (producer) => createCode(producer.instance),
      "Newest sample": (producer) => formatTime(producer.newestTimestamp),
      "Behind the watermark": (producer) => formatDuration(status.watermark - producer.newestTimestamp),
      "Last heard": (producer) => [formatIfKnown(formatTime, producer.lastHeard || null), producer.isRefused && createText("bad", " refused as too late")],
      Interval: (producer) => producer.intervalMilliseconds ? formatDuration(producer.intervalMilliseconds) : "unknown",
    }, { limit: maxProducerCount })),
  ];
}
