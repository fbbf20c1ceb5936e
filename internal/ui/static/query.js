import { renderAnswer } from "./answer.js";
import { getProgress } from "./api.js";
import { createButton, createElement, createMessage, createSection, replaceChildren } from "./dom.js";
import { createEditor } from "./editor.js";
import { formatTime, parseDuration } from "./format.js";
import { renderSummaryGraph } from "./placement.js";

const paneWidth = 15_000;
const defaultStepCount = 240;
const suggestedRanges = ["5m", "15m", "1h", "6h", "1d", "7d", "instant"];

// Returns the request that the URL parameters describe. One step is at the newest time that the
// answer can cover, and none is after the end, or after the open pane. The browser's clock plays no part.
async function createRequest({ query, range, end, step }, signal) {
  const time = end ? Date.parse(end) : undefined;
  if (Number.isNaN(time)) throw new Error(`invalid end "${end}": expected an RFC 3339 time`);
  if (range === "instant") return { query, time };
  const duration = parseDuration("range", range);
  const interval = step ? parseDuration("step", step) : paneWidth * Math.ceil(duration / defaultStepCount / paneWidth);
  const { watermark, clock } = await getProgress({ signal });
  // Steps at the ends of panes can be served by maintained summaries.
  const anchor = Math.min(Math.floor((time ?? clock) / paneWidth) * paneWidth, watermark || Infinity);
  const lastStep = anchor + interval * Math.floor(((time ?? clock + paneWidth - 1) - anchor) / interval);
  return { query, steps: { start: lastStep - Math.ceil(duration / interval) * interval, end: lastStep, step: interval } };
}

const rangeVectorError = /invalid expression type "range vector"/;

// Each pattern matches the server's error text.
const remedies = [
  [/\((no-coordinator|stale-coordinator|partitions-unavailable|not-ready|peer-unreachable)\)$/, "A part of the cluster is unavailable. The Cluster page shows which."],
  [/did not finish within|deadline exceeded/, "Run it again, since finished steps are kept. Otherwise shorten the range, increase the step, add label matchers, or raise --query-timeout."],
  [/expected type range vector in call to function "(quantile_over_time\w*|predict_linear|double_exponential_smoothing)"/, "Add a window to the series, as in x[5m], and keep the other arguments. After an expression, use a subquery: [5m:]."],
  [/expected type range vector in call to function "(\w+)"/, ([, name]) => `Add a window to the argument, as in ${name}(x[5m]). After an expression, use a subquery: [5m:].`],
  [rangeVectorError, 'A graph needs one value per step. Apply a function, as in rate(x[5m]), or select the range "instant" to list the raw samples.'],
];

function describeError({ message }) {
  const [pattern, remedy] = remedies.find(([pattern]) => pattern.test(message)) ?? [];
  return [
    createMessage("bad", message.replace(/: context deadline exceeded$/, "")),
    remedy && createElement("p", {}, typeof remedy === "string" ? remedy : remedy(message.match(pattern))),
  ];
}

// state becomes history.state: draft is the editor's text, and unzoomed is the range and end before the first zoom.
function openQuery(fields, state = null, isRedirect = false) {
  history[isRedirect ? "replaceState" : "pushState"](state, "", "#query?" + new URLSearchParams(Object.entries(fields).filter(([, value]) => value)));
  dispatchEvent(new Event("hashchange"));
}

// The form shows the end in the local time zone, and the URL holds it in UTC.
function createForm(fields, signal) {
  let { range, end, step } = fields;
  const { draft = fields.query, unzoomed } = history.state ?? {};
  const editor = createEditor(draft, () => form.requestSubmit(), signal);
  const submit = (event) => {
    event.preventDefault();
    openQuery({ query: editor.getText(), range: form.range.value, end, step: form.step.value.trim() }, end === fields.end ? { unzoomed } : null);
  };
  const change = ({ target }) => end = target.value && new Date(target.value).toISOString();
  const ranges = [...new Set([...suggestedRanges, range])].map((name) => createElement("option", { selected: name === range }, name));
  const form = createElement("form", { class: "controls", submit }, editor.element,
    createElement("label", {}, "Range ", createElement("select", { name: "range" }, ranges)),
    createElement("label", {}, `End (${Intl.DateTimeFormat().resolvedOptions().timeZone}; empty for now) `,
      createElement("input", { name: "end", type: "datetime-local", step: 1, value: end && formatTime(end), change })),
    createElement("label", {}, "Step ", createElement("input", { name: "step", size: 5, placeholder: "auto", value: step })),
    createElement("button", { type: "submit" }, "Run"),
    unzoomed && createButton("Reset zoom", () => openQuery({ ...fields, ...unzoomed }, { draft: editor.getText() })));
  const zoom = (startTime, endTime) => openQuery(
    { ...fields, range: `${Math.ceil((endTime - startTime) / 1000)}s`, end: new Date(endTime).toISOString() },
    { draft: editor.getText(), unzoomed: unzoomed ?? { range: fields.range, end: fields.end } });
  return { form, zoom };
}

// Without hasRange, as after a link from another page, a query that has no graph runs as an instant query.
async function showAnswer(output, fields, hasRange, zoom, pageSignal) {
  const cancellation = new AbortController(), signal = AbortSignal.any([pageSignal, cancellation.signal]);
  replaceChildren(output, createSection(null, createMessage("muted", "Running… ", createButton("Cancel", () => cancellation.abort()))));
  try {
    replaceChildren(output, await renderAnswer(await createRequest(fields, signal), zoom, signal));
  } catch (error) {
    if (!hasRange && rangeVectorError.test(error.message)) openQuery({ ...fields, range: "instant" }, null, true);
    else replaceChildren(output, createSection(null, describeError(error)));
    return;
  }
  output.append(createSection("Summary graph", createMessage("muted", "The plan for future runs. It does not describe the run above."), await renderSummaryGraph(fields.query, signal).catch((error) => createMessage("bad", error.message))));
}

export async function renderQuery(parameters, signal) {
  const fields = { query: "", range: "1h", end: "", step: "", ...Object.fromEntries(parameters) };
  const output = createElement("div"), { form, zoom } = createForm(fields, signal);
  if (fields.query.trim()) showAnswer(output, fields, parameters.has("range"), zoom, signal);
  return [createSection(null, form), output];
}
