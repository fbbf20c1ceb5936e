import { getTenantHeaders } from "./api.js";
import { createElement } from "./dom.js";
import {
  EditorView, PromQLExtension, acceptCompletion, autocompletion, bracketMatching, classHighlighter, closeBrackets, defaultKeymap, editHistory,
  historyKeymap, keymap, placeholder, syntaxHighlighting,
} from "./third_party/libraries.js";

const completionRange = 3_600_000;

// The linter would reject panedb's own functions, so errors come from the server.
const createLanguage = () => new PromQLExtension().activateLinter(false)
  .setComplete({ remote: { url: location.pathname.replace(/\/$/, ""), lookbackInterval: completionRange, requestHeaders: new Headers(getTenantHeaders()) } });

const theme = EditorView.theme({
  "&": { border: "1px solid var(--border)", borderRadius: "4px" },
  "&.cm-focused": { outline: "1px solid var(--accent)" },
  "& .cm-scroller": { font: "var(--code)" },
  "& .cm-content": { padding: "8px 4px", caretColor: "var(--text)" },
  "& .cm-tooltip": { background: "var(--surface)", border: "1px solid var(--border)" },
  ".tok-string": { color: "var(--good)" },
  ".tok-number": { color: "var(--warning)" },
  ".tok-keyword, .tok-labelName": { color: "var(--accent)" },
  ".tok-comment": { color: "var(--muted)" },
});

// Returns the element of a PromQL editor, and a function that reads its text. Enter calls submit.
export function createEditor(text, submit, signal) {
  const element = createElement("div", { class: "editor" });
  // In a shadow root the editor needs no inline style sheet, which the security policy forbids.
  const root = element.attachShadow({ mode: "open" });
  const keys = [{ key: "Enter", run: () => (submit(), true) }, { key: "Tab", run: acceptCompletion }, ...defaultKeymap, ...historyKeymap];
  const view = new EditorView({
    root, parent: root, doc: text,
    extensions: [
      createLanguage().asExtension(), theme, syntaxHighlighting(classHighlighter), EditorView.lineWrapping, keymap.of(keys),
      autocompletion({ selectOnOpen: false }), bracketMatching(), closeBrackets(), editHistory(),
      placeholder("sum by (job) (rate(http_requests_total[5m]))"), EditorView.contentAttributes.of({ "aria-label": "PromQL query" }),
    ],
  });
  signal.addEventListener("abort", () => view.destroy());
  return { element, getText: () => view.state.doc.toString() };
}
