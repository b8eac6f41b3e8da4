// One answer: its text colored by epoch, the workers that wrote it, and its charge.

import { createElement, formatCount } from "./dom.js";

const COLOR_COUNT = 5;

export class AnswerView {
  #texts = [];
  #assignments = [];
  #routerChanges = [];
  #receipt = null;
  #status = "waiting for a worker";
  #textElement = createElement("p", "text");
  #partsElement = createElement("ul", "parts");
  #summaryElement = createElement("p", "summary muted");
  element = createElement("article", "answer streaming", this.#textElement, this.#partsElement, this.#summaryElement);

  constructor() {
    this.#render();
  }

  get text() {
    return this.#texts.join("");
  }

  addTokens(texts) {
    this.#texts.push(...texts);
    this.#status = "streaming";
    this.#render();
  }

  addRouterChange(routerUrl) {
    this.#routerChanges.push({ offset: this.#texts.length, host: new URL(routerUrl).host });
  }

  setAssignments(assignments) {
    // Answers to overlapping polls may arrive out of order, and the list only grows.
    if (assignments.length > this.#assignments.length) this.#assignments = assignments;
    this.#render();
  }

  finish(status, { isFailure = false } = {}) {
    this.#status = status;
    this.element.classList.remove("streaming");
    this.#summaryElement.classList.toggle("error", isFailure);
    this.#render();
  }

  setReceipt(id, receipt) {
    this.#receipt = { id, ...receipt };
    this.element.classList.toggle("settled", receipt.state === "settled");
    this.#render();
  }

  #render() {
    const parts = this.#assignments.map((assignment, index) => {
      const next = this.#assignments[index + 1];
      const texts = this.#texts.slice(assignment.start_offset, next?.start_offset);
      return { ...assignment, texts, replacementCause: next?.cause, color: `color-${index % COLOR_COUNT}` };
    });
    const spans = parts.map((part) => {
      const span = createElement("span", `part ${part.color}`, part.texts.join(""));
      span.title = `${part.worker_id}, epoch ${part.epoch}`;
      return span;
    });
    this.#textElement.replaceChildren(...(spans.length > 0 ? spans : [this.text]));
    const rows = [
      ...parts.map((part) => ({ offset: part.start_offset, element: this.#createPartRow(part) })),
      ...this.#routerChanges.map((change) => ({ offset: change.offset, element: createRouterRow(change) })),
    ];
    this.#partsElement.replaceChildren(...rows.sort((a, b) => a.offset - b.offset).map((row) => row.element));
    this.#summaryElement.replaceChildren(...this.#createSummary());
  }

  #createPartRow(part) {
    const lastOffset = part.start_offset + part.texts.length - 1;
    let outcome = "";
    if (part.replacementCause) outcome = `replaced (${part.replacementCause.replaceAll("_", " ")}), earns nothing`;
    else if (this.#receipt?.state === "settled") outcome = `earned ${formatCount(this.#receipt.paid_amount)} credits`;
    return createElement(
      "li",
      `worker ${part.color}`,
      createElement("span", "badge", `epoch ${part.epoch}`),
      createElement("strong", null, part.worker_id),
      createElement("span", null, part.texts.length > 0 ? `tokens ${part.start_offset}–${lastOffset}` : "no tokens"),
      createElement("span", "muted", outcome),
    );
  }

  #createSummary() {
    const items = [createElement("span", null, `${formatCount(this.#texts.length)} tokens, ${this.#status}`)];
    if (this.#receipt) {
      const { id, state, charged, reserved } = this.#receipt;
      const charge = state === "settled" ? `Charged ${formatCount(charged)} credits` : "Settlement pending";
      items.push(createElement("strong", "charge", `${charge} of ${formatCount(reserved)} reserved`));
      items.push(createElement("code", "receipt", id));
    }
    return items;
  }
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
