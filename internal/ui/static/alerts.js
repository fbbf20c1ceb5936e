import { callApi } from "./api.js";
import { createCode, createDetails, createFigures, createMessage, createQueryLink, createSection, createText } from "./dom.js";
import { formatCount, formatDuration, formatLabels, formatTime, formatValue } from "./format.js";
import { createTable } from "./table.js";

// The rules are listed in this order of states.
const stateClasses = { firing: "bad", failing: "bad", unknown: "warning", pending: "warning", inactive: "good", recording: "muted" };
const createState = (state) => createText(stateClasses[state], state);
const compareStates = (a, b) => Object.keys(stateClasses).indexOf(a.state) - Object.keys(stateClasses).indexOf(b.state);

// A rule that fails, waits, or whose node does not answer is never shown as inactive.
function getState(rule) {
  if (rule.stateUnknown) return "unknown";
  if (rule.state === "firing" || rule.health === "ok") return rule.state ?? "recording";
  return rule.health === "err" ? "failing" : "unknown";
}

// The node's own alert is not evaluated from stored series, so its expression has no answer.
const createExpression = ({ name, query }) => name === "PanedbRuleEvaluationIncomplete" ? createCode(query) : createQueryLink(query);

const describeAlert = (alert) => [alert.state, formatLabels(alert.labels), ...Object.values(alert.annotations ?? {})].join(" ");

function createAlerts(rule) {
  const count = rule.alerts.length;
  return createDetails(`expanded ${rule.key}`, `${formatCount(count)} ${count === 1 ? "alert" : "alerts"}`, () =>
    createTable(`alerts of ${rule.key}`, rule.alerts.sort(compareStates), "", {
      State: (alert) => createState(alert.state),
      Labels: ({ labels: { alertname, ...labels }, annotations }) =>
        [createCode(formatLabels(labels)), Object.entries(annotations ?? {}).map(([name, text]) => createMessage("muted", `${name}: ${text}`))],
      "Active since": (alert) => formatTime(alert.activeAt),
      Value: (alert) => formatValue(alert.value),
    }, { getText: describeAlert }));
}

export async function renderAlerts() {
  const { data: { groups } } = await callApi("rules");
  const rules = groups.flatMap((group) => group.rules.map((rule, index) =>
    ({ ...rule, alerts: rule.alerts ?? [], group: group.name, state: getState(rule), key: `${group.file} ${group.name} ${index}` }))).sort(compareStates);
  const alerts = rules.flatMap((rule) => rule.alerts);
  const countMatches = (items, field, value) => formatCount(items.filter((item) => item[field] === value).length);
  return [
    createSection(null, createFigures({
      Firing: countMatches(alerts, "state", "firing"),
      Pending: countMatches(alerts, "state", "pending"),
      Rules: formatCount(rules.length),
      "Failing rules": countMatches(rules, "health", "err"),
      "Rules of unknown state": countMatches(rules, "health", "unknown"),
    }), rules.some((rule) => rule.health !== "ok") && createMessage("warning", "Some rules are not evaluated, so more alerts may be firing.")),
    createSection("Rules", createTable("rules", rules, "No rule is loaded. Start the nodes with --rules.", {
      State: (rule) => createState(rule.state),
      Rule: (rule) => [rule.name, createMessage("muted", rule.group, rule.duration > 0 && `, for ${formatDuration(rule.duration * 1000)}`)],
      "Expression and alerts": (rule) => [createExpression(rule), rule.lastError && createMessage("bad", rule.lastError), rule.alerts.length > 0 && createAlerts(rule)],
    }, { getText: (rule) => [rule.state, rule.group, rule.name, rule.query, ...rule.alerts.map(describeAlert)].join(" ") })),
  ];
}
