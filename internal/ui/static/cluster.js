import { callApi } from "./api.js";
import { createCode, createFigures, createMessage, createSection, createText } from "./dom.js";
import { formatBytes, formatCount, formatDuration, formatTime } from "./format.js";
import { createTable } from "./table.js";

function describeWatermark(status) {
  return {
    Watermark: status.watermark ? formatTime(status.watermark) : "no sample yet",
    "Behind the clock": status.watermark ? formatDuration(status.clock - status.watermark) : "-",
    Producers: formatCount(status.producers),
    Lagging: formatCount(status.laggingProducers),
  };
}

export async function renderCluster() {
  const { data: status } = await callApi("status/cluster");
  const problems = status.problems ?? [];
  const health = problems.length ? createText("bad", "degraded") : createText("good", "healthy");
  return [
    createSection(null, createFigures({ Health: health, Epoch: formatCount(status.epoch), ...describeWatermark(status) }),
      problems.map((problem) => createMessage("bad", problem))),
    createSection("Nodes", createTable("nodes", status.nodes, "No node is known.", {
      Node: (node) => node.id === status.coordinator ? `${node.id} (coordinator)` : node.id,
      State: (node) => node.alive ? createText("good", node.state) : createText("bad", `${node.state}, unreachable`),
      "Client address": (node) => node.clientAddress,
      "Peer address": (node) => node.peerAddress,
      Zone: (node) => node.zone,
      Replicas: (node) => node.replicas,
      Leaders: (node) => node.leaders,
      Series: (node) => formatCount(node.series),
      Disk: (node) => formatBytes(node.diskBytes),
    })),
    createSection("Partitions", createTable("partitions", status.partitions?.map((group, index) => ({ ...group, index })), "No partition is known.", {
      Partition: (group) => group.index,
      Leader: (group) => group.leader || createText("bad", "none"),
      Replicas: (group) => group.replicas?.join(", "),
      "Moving to": (group) => group.target?.join(", "),
      "Waiting for": (group) => createText("bad", group.waitingFor?.join(", ")),
      Series: (group) => formatCount(group.series),
      Disk: (group) => formatBytes(group.diskBytes),
    })),
  ];
}

export async function renderProducers() {
  const [{ data: status }, { data: producers }] = await Promise.all([callApi("status/cluster"), callApi("status/lagging_producers")]);
  return [
    createSection(null, createFigures(describeWatermark(status))),
    createSection("Producers behind the watermark", createTable("producers", producers, "Every producer has reached the watermark.", {
      Job: (producer) => createCode(producer.job),
      Instance: (producer) => createCode(producer.instance),
      "Newest sample": (producer) => formatTime(producer.newestTimestamp),
      "Behind the watermark": (producer) => formatDuration(status.watermark - producer.newestTimestamp),
      Interval: (producer) => producer.intervalMilliseconds ? formatDuration(producer.intervalMilliseconds) : "unknown",
    })),
  ];
}
