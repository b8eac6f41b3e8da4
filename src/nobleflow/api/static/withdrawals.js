// The requests that the page has given up without a receipt. A router may have accepted them, so it must be told.

import { showMessage, sleep } from "./dom.js";
import { isTransient } from "./error_messages.js";
import { loadValue, saveValue } from "./storage.js";

const RETRY_MS = 2000;
const PENDING_MESSAGE = "A request is being withdrawn. Keep this tab open until a router confirms that, or it may be charged.";

export class Withdrawals {
  #client;
  #storageKey;
  #idempotencyKeys;

  /** Continues the withdrawals from before a reload. */
  constructor(client, storageKey) {
    this.#client = client;
    this.#storageKey = storageKey;
    this.#idempotencyKeys = new Set(loadValue(storageKey, []));
    for (const key of this.#idempotencyKeys) this.withdrawRequest(key);
  }

  /** Returns once a router has answered, however long none does. */
  async withdrawRequest(idempotencyKey) {
    this.#idempotencyKeys.add(idempotencyKey);
    saveValue(this.#storageKey, [...this.#idempotencyKeys]);
    const messageTimer = setTimeout(showMessage, RETRY_MS, "withdrawal", PENDING_MESSAGE);
    while (await this.#client.withdrawRequest(idempotencyKey).then(() => false, isTransient)) await sleep(RETRY_MS);
    clearTimeout(messageTimer);
    this.#idempotencyKeys.delete(idempotencyKey);
    saveValue(this.#storageKey, [...this.#idempotencyKeys]);
    if (this.#idempotencyKeys.size === 0) showMessage("withdrawal", null);
  }
}
