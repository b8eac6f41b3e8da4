// The conversation: the composer and the turns, which a reload restores.

import { renderAnswer } from "./answer_view.js";
import { ClusterMonitor } from "./cluster_monitor.js";
import { createElement, getElement, showMessage } from "./dom.js";
import { describeEnd, describeExhaustion, describeRefusal } from "./error_messages.js";
import { generateKey } from "./nobleflow.js";
import { createScrollFollower } from "./scrolling.js";
import { loadValue, saveValue } from "./storage.js";
import { createTurnState, Turn } from "./turn.js";
import { Withdrawals } from "./withdrawals.js";

/** Keeps the unsent prompt across reloads, whatever the credentials. */
export function restoreDraft() {
  getElement("prompt").value ||= loadValue("draft", "");
  addEventListener("pagehide", () => saveValue("draft", getElement("prompt").value));
}

export class Chat extends EventTarget {
  /** The turn whose answer is in progress, or null. The event `change` reports a new value. */
  openTurn = null;
  /** Fields added to every request. */
  requestOptions = {};
  #client;
  #monitor;
  #keepScrolled = createScrollFollower(getElement("conversation"));
  #storageKey;
  #withdrawals;
  #states;

  /** Each API key has a conversation of its own, because a receipt is readable only by its wallet. */
  constructor(client, apiKey) {
    super();
    this.#client = client;
    this.#monitor = new ClusterMonitor(client);
    this.#storageKey = `conversation:${apiKey}`;
    this.#withdrawals = new Withdrawals(client, `withdrawals:${apiKey}`);
    this.#states = loadValue(this.#storageKey, []);
  }

  start(modelNames) {
    const form = getElement("composer");
    form.addEventListener("submit", (event) => {
      event.preventDefault();
      if (!this.openTurn) this.#sendPrompt();
    });
    getElement("prompt").addEventListener("keydown", (event) => {
      if (event.key !== "Enter" || event.shiftKey || event.isComposing) return;
      event.preventDefault();
      form.requestSubmit();
    });
    getElement("cancel").addEventListener("click", () => this.openTurn?.cancel());
    getElement("new-chat").addEventListener("click", () => this.#clearConversation());
    addEventListener("pagehide", () => this.#saveConversation());
    const lastModel = loadValue("model", null);
    getElement("model").append(...modelNames.map((name) => new Option(name, name, false, name === lastModel)));
    getElement("model").hidden = false;
    this.#setOpenTurn(null);
    for (const state of this.#states) this.#runTurn(state);
    this.#monitor.refreshWallet().then((wallet) => preferAllowedModel(wallet?.key?.models));
  }

  #sendPrompt() {
    const prompt = getElement("prompt").value.trim().toWellFormed();
    if (!prompt) return;
    const messages = [...this.#states.flatMap(listMessages), { role: "user", content: prompt }];
    const request = { model: getElement("model").value, messages, ...this.requestOptions };
    const state = createTurnState(prompt, request, generateKey());
    this.#states.push(state);
    getElement("composer").reset();
    showMessage("notice", null);
    saveValue("model", request.model);
    this.#saveConversation();
    this.#runTurn(state);
  }

  async #runTurn(state) {
    const turn = new Turn(this.#client, state);
    const answer = createElement("article", "answer");
    const elements = [createElement("p", "question", state.prompt), answer];
    renderAnswer(answer, state);
    turn.addEventListener("change", () => this.#keepScrolled(() => renderAnswer(answer, state)));
    getElement("conversation").append(...elements);
    answer.scrollIntoView({ block: "end" });
    if (!state.end) {
      this.#setOpenTurn(turn);
      try {
        await turn.readAnswer();
      } catch (error) {
        const notice = state.isCancelled ? {} : await describeRefusal(this.#client, state.request, error);
        for (const element of elements) element.remove();
        this.#withdrawTurn(state);
        this.#monitor.showNotice(notice);
        return;
      } finally {
        this.#saveConversation();
        this.#setOpenTurn(null);
      }
    }
    if (state.charge) return;
    // A cancellation is explained at once. Whether the wallet is empty is known only after the settlement.
    turn.setAdvice(await describeEnd(this.#client, state));
    await turn.waitForSettlement();
    const wallet = await this.#monitor.refreshWallet();
    if (state.end.reason === "length") turn.setAdvice(describeExhaustion(wallet, state.charge?.output_credits_per_token ?? 1));
    this.#saveConversation();
  }

  /** Returns the prompt of a request without a receipt to the composer. Even a refusal may follow an accepted attempt. */
  #withdrawTurn(state) {
    this.#states.pop();
    this.#withdrawals.withdrawRequest(state.idempotencyKey).then(() => this.#monitor.refreshWallet());
    const input = getElement("prompt");
    input.value = [state.prompt, input.value].filter(Boolean).join("\n");
  }

  #clearConversation() {
    this.#states = [];
    this.#saveConversation();
    getElement("conversation").replaceChildren(getElement("introduction"));
    showMessage("notice", null);
    this.#setOpenTurn(null);
  }

  #saveConversation() {
    saveValue(this.#storageKey, this.#states);
  }

  #setOpenTurn(turn) {
    this.openTurn = turn;
    const focusedElement = document.activeElement;
    // Send keeps its position, so the second click of a double click cannot hit Cancel.
    getElement("send").disabled = turn !== null;
    getElement("cancel").hidden = turn === null;
    getElement("new-chat").disabled = turn !== null || this.#states.length === 0;
    getElement("introduction").hidden = this.#states.length > 0;
    if (focusedElement?.disabled || focusedElement?.hidden) getElement("prompt").focus();
    this.dispatchEvent(new Event("change"));
  }
}

/** The other models stay selectable, because the key's limits may change. */
function preferAllowedModel(allowedNames) {
  const picker = getElement("model");
  if (!allowedNames || allowedNames.includes(picker.value)) return;
  picker.value = [...picker.options].find((option) => allowedNames.includes(option.value))?.value ?? picker.value;
}

function listMessages({ prompt, texts }) {
  const answer = texts.join("");
  return answer ? [{ role: "user", content: prompt }, { role: "assistant", content: answer }] : [];
}
