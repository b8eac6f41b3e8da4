// One answer: its text colored by epoch, the workers that wrote it, and its charge.

import { createElement, formatCount, updateChildren } from "./dom.js";

const COLOR_COUNT = 5;

/** Updates the article `element` from a turn's state. */
export function renderAnswer(element, state) {
  const parts = listParts(state);
  const spans = parts.map(createPartSpan);
  if (spans.length === 0 && state.texts.length > 0) spans.push(createElement("span", null, state.texts.join("")));
  const rows = [
    ...parts.map((part) => ({ offset: part.start_offset, element: createPartRow(part, state.charge) })),
    ...state.routerChanges.map((change) => ({ offset: change.offset, element: createRouterRow(change) })),
  ];
  element.classList.toggle("streaming", !state.end);
  element.classList.toggle("settled", state.charge?.state === "settled");
  updateChildren(element, [
    createElement("p", "text", ...spans),
    createElement("ul", "parts", ...rows.sort((a, b) => a.offset - b.offset).map((row) => row.element)),
    createSummary(state),
    createElement("p", "advice error", state.advice ?? ""),
  ]);
}

function listParts({ assignments, texts }) {
  return assignments.map((assignment, index) => {
    const next = assignments[index + 1];
    const partTexts = texts.slice(assignment.start_offset, next?.start_offset);
    return { ...assignment, texts: partTexts, replacementCause: next?.cause, color: `color-${index % COLOR_COUNT}` };
  });
}

function createPartSpan(part) {
  const span = createElement("span", `part ${part.color}`, part.texts.join(""));
  span.title = `${part.worker_id}, epoch ${part.epoch}`;
  return span;
}

function createPartRow(part, charge) {
  const lastOffset = part.start_offset + part.texts.length - 1;
  let outcome = "";
  if (part.replacementCause) outcome = `replaced (${part.replacementCause.replaceAll("_", " ")}), earns nothing`;
  else if (charge?.state === "settled") outcome = `earned ${formatCount(charge.paid_amount)} credits`;
  return createElement(
    "li",
    `worker ${part.color}`,
    createElement("span", "badge", `epoch ${part.epoch}`),
    createElement("strong", null, part.worker_id),
    createElement("span", null, part.texts.length > 0 ? `tokens ${part.start_offset}–${lastOffset}` : "no tokens"),
    createElement("span", "muted", outcome),
  );
}

function createSummary(state) {
  const items = [createElement("span", null, `${formatCount(state.texts.length)} tokens, ${describeStatus(state)}`)];
  if (state.end) {
    items.push(createElement("strong", "charge", describeCharge(state.charge)));
    items.push(createElement("code", "receipt", state.receipt));
  }
  return createElement("p", `summary muted${state.end?.isFailure ? " error" : ""}`, ...items);
}

function describeStatus({ end, isCancelled, isReconnecting, receipt, stall, texts }) {
  if (end) return end.description;
  if (isCancelled) return isReconnecting ? "cancelling; keep this tab open until a router answers" : "cancelling";
  if (isReconnecting && !receipt) return "no router answers; check your connection; retrying";
  if (isReconnecting) return "no router can serve it now; retrying";
  return stall ?? (texts.length > 0 ? "streaming" : "waiting for tokens");
}

function describeCharge(charge) {
  if (charge?.state === "unknown") return "The charge cannot be read with this API key";
  if (charge?.state !== "settled") return "Settlement pending";
  return `Charged ${formatCount(charge.charged)} credits of ${formatCount(charge.reserved)} reserved`;
}

function createRouterRow({ offset, host }) {
  return createElement(
    "li",
    "router",
    createElement("span", "badge", "router"),
    createElement("strong", null, host),
    createElement("span", null, `from token ${offset}`),
    createElement("span", "muted", "resumed here after the connection was lost"),
  );
}
