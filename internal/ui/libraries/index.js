// The libraries that the pages import. scripts/bundle-ui-libraries bundles them.
export { default as uPlot } from "uplot";
import "uplot/dist/uPlot.min.css";
export { PromQLExtension } from "@prometheus-io/codemirror-promql";
export { acceptCompletion, autocompletion, closeBrackets } from "@codemirror/autocomplete";
export { defaultKeymap, history as editHistory, historyKeymap } from "@codemirror/commands";
export { bracketMatching, syntaxHighlighting } from "@codemirror/language";
export { EditorView, keymap, placeholder } from "@codemirror/view";
export { classHighlighter } from "@lezer/highlight";
