// The conversation: sends prompts, follows each answer's workers, and shows its settlement.

import { AnswerView } from "./answer_view.js";
import { createElement, formatCount, getElement, showMessage, sleep } from "./dom.js";

const ASSIGNMENT_POLL_MS = 300;
const SETTLEMENT_POLL_MS = 300;

export class Chat extends EventTarget {
  /** The stream in progress, or null. The event `change` reports a new value. */
  stream = null;
  /** Fields added to every request. */
  requestOptions = {};
  #client;
  #messages = [];
  #abortController = null;

  constructor(client) {
    super();
    this.#client = client;
  }

  async start() {
    const form = getElement("composer");
    form.addEventListener("submit", (event) => {
      event.preventDefault();
      const prompt = getElement("prompt").value.trim();
      if (!prompt || this.stream || getElement("send").disabled) return;
      form.reset();
      this.#answerPrompt(prompt).catch(showError);
    });
    getElement("prompt").addEventListener("keydown", (event) => {
      if (event.key !== "Enter" || event.shiftKey || event.isComposing) return;
      event.preventDefault();
      form.requestSubmit();
    });
    getElement("cancel").addEventListener("click", () => this.#cancelAnswer().catch(showError));
    const modelNames = await this.#client.listModels();
    getElement("model").append(...modelNames.map((name) => new Option(name)));
    getElement("model").hidden = false;
    getElement("send").disabled = false;
    await this.#showWallet();
  }

  async #answerPrompt(prompt) {
    const view = new AnswerView();
    const messages = [...this.#messages, { role: "user", content: prompt.toWellFormed() }];
    showMessage("notice", null);
    getElement("introduction").hidden = true;
    getElement("conversation").append(createElement("p", "question", prompt), view.element);
    view.element.scrollIntoView({ block: "end" });
    this.#abortController = new AbortController();
    const request = { model: getElement("model").value, messages, ...this.requestOptions };
    const stream = this.#client.createStream(request, { signal: this.#abortController.signal });
    this.#setStream(stream);
    this.#followAssignments(stream, view).catch(showError);
    await readAnswer(stream, view);
    this.#setStream(null);
    if (view.text) this.#messages = [...messages, { role: "assistant", content: view.text }];
    if (stream.receipt) await this.#showSettlement(stream.receipt, view);
  }

  async #followAssignments(stream, view) {
    while (this.stream === stream) {
      if (stream.receipt) {
        const assignments = await this.#client.getAssignments(stream.receipt);
        keepScrolled(() => view.setAssignments(assignments));
      }
      await sleep(ASSIGNMENT_POLL_MS);
    }
  }

  async #showSettlement(receiptId, view) {
    const assignments = await this.#client.getAssignments(receiptId);
    keepScrolled(() => view.setAssignments(assignments));
    for (;;) {
      const receipt = await this.#client.getReceipt(receiptId);
      keepScrolled(() => view.setReceipt(receiptId, receipt));
      if (receipt.state === "settled") break;
      await sleep(SETTLEMENT_POLL_MS);
    }
    await this.#showWallet();
  }

  async #cancelAnswer() {
    if (this.stream.receipt) await this.#client.cancelStream(this.stream.receipt);
    else this.#abortController.abort(new Error("cancelled before it was accepted"));
  }

  async #showWallet() {
    showMessage("wallet", `${formatCount((await this.#client.getWallet()).available)} credits`);
  }

  #setStream(stream) {
    this.stream = stream;
    getElement("send").hidden = stream !== null;
    getElement("cancel").hidden = stream === null;
    this.dispatchEvent(new Event("change"));
  }
}

export function showError(error) {
  showMessage("notice", error.message);
}

async function readAnswer(stream, view) {
  let reconnectCount = 0;
  try {
    for await (const tokens of stream) {
      if (tokens.offset > 0 && stream.reconnectCount > reconnectCount) view.addRouterChange(stream.routerUrl);
      reconnectCount = stream.reconnectCount;
      keepScrolled(() => view.addTokens(tokens.texts));
    }
    view.finish(`done (${stream.done.reason})`);
  } catch (error) {
    view.finish(error.message, { isFailure: true });
  }
}

/** Runs `update` and follows the conversation's end, unless the user has scrolled up. */
function keepScrolled(update) {
  const conversation = getElement("conversation");
  const isAtEnd = conversation.scrollHeight - conversation.scrollTop - conversation.clientHeight < 60;
  update();
  if (isAtEnd) conversation.scrollTop = conversation.scrollHeight;
}
