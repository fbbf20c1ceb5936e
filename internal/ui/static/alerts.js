import { callApi } from "./api.js";
import { createCode, createFigures, createMessage, createQueryLink, createSection, createTable, createText } from "./dom.js";
import { formatCount, formatDuration, formatLabels, formatNumber, formatTime } from "./format.js";

const stateClasses = { firing: "bad", pending: "warning", inactive: "good" };
const createState = (state) => createText(stateClasses[state] ?? "muted", state);

export async function renderAlerts() {
  const { data: { groups } } = await callApi("rules");
  const rules = groups.flatMap((group) => group.rules.map((rule) => ({ ...rule, group: group.name })));
  const alerts = rules.flatMap((rule) => rule.alerts ?? []).sort((a, b) => a.state.localeCompare(b.state));
  const countAlerts = (state) => formatCount(alerts.filter((alert) => alert.state === state).length);
  return [
    createSection(null, createFigures({
      Firing: countAlerts("firing"),
      Pending: countAlerts("pending"),
      Rules: formatCount(rules.length),
      "Failing rules": formatCount(rules.filter((rule) => rule.lastError).length),
    })),
    createSection("Alerts", createTable(alerts, "No alert is pending or firing.", {
      State: (alert) => createState(alert.state),
      Alert: (alert) => alert.labels.alertname,
      Labels: ({ labels: { alertname, ...labels }, annotations }) =>
        [createCode(formatLabels(labels)), annotations?.summary && createMessage("muted", annotations.summary)],
      "Active since": (alert) => formatTime(alert.activeAt),
      Value: (alert) => formatNumber(Number(alert.value)),
    })),
    createSection("Rules", createTable(rules, "No rule is loaded. Start the nodes with --rules.", {
      State: (rule) => createState(rule.state ?? rule.type),
      Group: (rule) => rule.group,
      Rule: (rule) => rule.name,
      Expression: (rule) => [createQueryLink(rule.query), rule.lastError && createMessage("bad", rule.lastError)],
      For: (rule) => rule.duration > 0 && formatDuration(rule.duration * 1000),
    })),
  ];
}
