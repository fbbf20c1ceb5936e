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
// answer can cover, and none is after the end. The browser's clock plays no part.
async function createRequest({ query, range, end, step }, signal) {
  const time = end ? Date.parse(end) : undefined;
  if (Number.isNaN(time)) throw new Error(`invalid end "${end}": expected an RFC 3339 time`);
  if (range === "instant") return { query, time };
  const duration = parseDuration("range", range);
  const interval = step ? parseDuration("step", step) : paneWidth * Math.ceil(duration / defaultStepCount / paneWidth);
  const { watermark, clock } = await getProgress({ signal });
  // Steps at the ends of panes can be served by maintained summaries.
  const anchor = Math.min(Math.floor((time ?? clock) / paneWidth) * paneWidth, watermark || Infinity);
  const lastStep = anchor + interval * (end ? Math.floor((time - anchor) / interval) : Math.ceil((clock - anchor) / interval));
  return { query, steps: { start: lastStep - Math.ceil(duration / interval) * interval, end: lastStep, step: interval } };
}

function openQuery(fields) {
  history.pushState(null, "", "#query?" + new URLSearchParams(Object.entries(fields).filter(([, value]) => value)));
  dispatchEvent(new Event("hashchange"));
}

// The form shows the end in the local time zone, and the URL holds it in UTC.
function createForm({ query, range, end, step }, signal) {
  const editor = createEditor(query, () => form.requestSubmit(), signal);
  const submit = (event) => {
    event.preventDefault();
    openQuery({ query: editor.getText(), range: form.range.value, end, step: form.step.value.trim() });
  };
  const change = ({ target }) => end = target.value && new Date(target.value).toISOString();
  const ranges = [...new Set([...suggestedRanges, range])].map((name) => createElement("option", { selected: name === range }, name));
  const form = createElement("form", { class: "controls", submit }, editor.element,
    createElement("label", {}, "Range ", createElement("select", { name: "range" }, ranges)),
    createElement("label", {}, `End (${Intl.DateTimeFormat().resolvedOptions().timeZone}; empty for now) `,
      createElement("input", { name: "end", type: "datetime-local", step: 1, value: end && formatTime(end), change })),
    createElement("label", {}, "Step ", createElement("input", { name: "step", size: 5, placeholder: "auto", value: step })),
    createElement("button", { type: "submit" }, "Run"));
  return form;
}

async function showAnswer(output, fields, pageSignal) {
  const cancellation = new AbortController(), signal = AbortSignal.any([pageSignal, cancellation.signal]);
  const zoom = (start, end) => openQuery({ ...fields, range: `${Math.ceil((end - start) / 1000)}s`, end: new Date(end).toISOString() });
  replaceChildren(output, createSection(null, createMessage("muted", "Running… ", createButton("Cancel", () => cancellation.abort()))));
  try {
    replaceChildren(output, await renderAnswer(await createRequest(fields, signal), zoom, signal));
  } catch (error) {
    replaceChildren(output, createSection(null, createMessage("bad", error.message)));
    return;
  }
  output.append(createSection("Summary graph", await renderSummaryGraph(fields.query, signal).catch((error) => createMessage("bad", error.message))));
}

export async function renderQuery(parameters, signal) {
  const fields = { query: "", range: "1h", end: "", step: "", ...Object.fromEntries(parameters) };
  const output = createElement("div");
  if (fields.query.trim()) showAnswer(output, fields, signal);
  return [createSection(null, createForm(fields, signal)), output];
}
