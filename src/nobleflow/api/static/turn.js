// One prompt and its answer, from the request to the settlement. It continues from any saved state.

import { sleep } from "./dom.js";
import { describeStall, describeStreamError, isTransient, isUnanswered } from "./error_messages.js";

const ASSIGNMENT_POLL_MS = 300;
const STALL_MS = 1500;
const INITIAL_RETRY_MS = 300;
const MAX_RETRY_MS = 2000;

export function createTurnState(prompt, request, idempotencyKey) {
  const answer = { receipt: null, texts: [], assignments: [], routerChanges: [], stall: null, end: null, advice: null, charge: null };
  return { prompt, request, model: request.model, idempotencyKey, wasSent: false, isCancelled: false, isReconnecting: false, ...answer };
}

/** The event `change` follows each change of `state`, which is plain JSON. */
export class Turn extends EventTarget {
  #client;
  #connection = null;
  #lastTokenTime = performance.now();

  constructor(client, state) {
    super();
    this.#client = client;
    this.state = state;
  }

  /** Reads the answer to its end. Throws only if the request is refused or cancelled before its receipt arrives. */
  async readAnswer() {
    const { state } = this;
    this.#followAssignments();
    while (!state.end) {
      this.#connection = new AbortController();
      if (state.isCancelled && !state.receipt) throw new Error("the request was cancelled before its receipt arrived");
      try {
        if (state.isCancelled) await this.#client.cancelStream(state.receipt);
        await this.#readStream(this.#connection.signal);
      } catch (error) {
        if (error === this.#connection.signal.reason) continue;
        // A request that got no answer may have been accepted, so it is repeated with its key.
        if (!state.receipt && !isUnanswered(error)) throw error;
        if (isTransient(error)) {
          this.#update({ isReconnecting: true });
          await sleep(MAX_RETRY_MS, this.#connection.signal);
        } else {
          this.#update({ end: { description: describeStreamError(error), isFailure: true } });
        }
      }
    }
  }

  /** The reader detaches first, because nothing is charged without one, and returns for the rest after the cancellation. */
  cancel() {
    this.#update({ isCancelled: true });
    this.#connection.abort();
  }

  setAdvice(advice) {
    this.#update({ advice });
  }

  /** Returns once the charge is final, however long the ledger is down. */
  async waitForSettlement() {
    const { state } = this;
    for (let delayMs = INITIAL_RETRY_MS; !state.charge; delayMs = Math.min(2 * delayMs, MAX_RETRY_MS)) {
      const [receipt] = await Promise.all([
        this.#client.getReceipt(state.receipt).catch((error) => ({ state: isTransient(error) ? "reserved" : "unknown" })),
        this.#refreshAssignments(),
      ]);
      if (receipt.state === "reserved") await sleep(delayMs);
      else this.#update({ charge: receipt });
    }
  }

  async #readStream(signal) {
    const { state } = this;
    const onAccept = (receipt) => {
      this.#update({ receipt, request: null, isReconnecting: false });
      this.#followAssignments();
    };
    const attemptIndex = Number(state.wasSent);
    state.wasSent = true;
    const stream = state.receipt
      ? this.#client.resumeStream(state.receipt, { after: state.texts.length - 1, signal })
      : this.#client.createStream(state.request, { idempotencyKey: state.idempotencyKey, attemptIndex, signal, onAccept });
    let reconnectCount = 0;
    for await (const tokens of stream) {
      if (tokens.offset > 0 && (stream.reconnectCount > reconnectCount || state.isReconnecting)) {
        state.routerChanges.push({ offset: tokens.offset, host: new URL(stream.routerUrl).host });
      }
      reconnectCount = stream.reconnectCount;
      state.texts.push(...tokens.texts);
      this.#lastTokenTime = performance.now();
      this.#update({ isReconnecting: false, stall: null });
    }
    this.#update({ end: { description: `done (${stream.done.reason})`, reason: stream.done.reason } });
  }

  async #followAssignments() {
    while (this.state.receipt && !this.state.end) {
      await Promise.all([this.#refreshAssignments(), this.#refreshStall()]);
      await sleep(ASSIGNMENT_POLL_MS);
    }
  }

  async #refreshAssignments() {
    // The text is complete without them, and the next poll tries again.
    const assignments = await this.#client.getAssignments(this.state.receipt).catch(() => []);
    // Answers to overlapping polls may arrive out of order, and the list only grows.
    if (assignments.length > this.state.assignments.length) this.#update({ assignments });
  }

  async #refreshStall() {
    const lastTokenTime = this.#lastTokenTime;
    if (performance.now() - lastTokenTime < STALL_MS) return;
    const stall = await describeStall(this.#client, this.state.model);
    if (lastTokenTime === this.#lastTokenTime) this.#update({ stall });
  }

  #update(fields) {
    Object.assign(this.state, fields);
    this.dispatchEvent(new Event("change"));
  }
}
