// The Nobleflow client for browsers and Node.js. It resumes an answer on any router, with no token repeated or skipped.

// A router answers or refuses within about 4 s, and sends no keepalive before that.
const RESPONSE_TIMEOUT_MS = 6000;
const INITIAL_BACKOFF_MS = 100;
const MAX_BACKOFF_MS = 1000;
// Tokens are charged until the cancellation arrives.
const CANCELLATION_HEDGE_AFTER_MS = 250;
// A hedge that does not win costs 1, and each operation earns HEDGE_BUDGET_PER_OPERATION. See journal/router-stalls.md.
const MAX_HEDGE_BUDGET = 10;
const HEDGE_BUDGET_PER_OPERATION = 0.1;

export class NobleflowError extends Error {
  name = this.constructor.name;
}

/** A router refused the request. */
export class ApiError extends NobleflowError {
  constructor(status, { code, message, router_urls: routerUrls = [] }) {
    super(`${code}: ${message}`);
    Object.assign(this, { status, code, routerUrls });
  }
}

/** The answer ended early and for good. Its `tokenCount` tokens were delivered and are charged. */
export class StreamInterruptedError extends NobleflowError {
  constructor(tokenCount, { code, message }) {
    super(`interrupted after ${tokenCount} tokens: ${code}: ${message}`);
    Object.assign(this, { tokenCount, code });
  }
}

/** No router served the request within the retry timeout. An accepted stream can still be resumed later. */
export class ClusterUnreachableError extends NobleflowError {}

export class NobleflowClient {
  #pool;

  constructor({ routerUrls, apiKey, hedgeAfterMs = 1200, idleTimeoutMs = 3000, retryTimeoutMs = 60000 }) {
    const urls = [...new Set([routerUrls].flat().map((url) => new URL(url).href.replace(/\/$/, "")))];
    if (urls.length === 0) throw new TypeError("routerUrls must hold at least one URL");
    if (!/^[!-~]+$/.test(apiKey ?? "")) throw new TypeError("apiKey must consist of printable ASCII characters");
    this.#pool = { urls, apiKey, hedgeAfterMs, idleTimeoutMs, retryTimeoutMs, preferredUrl: urls[0] };
    this.#pool.hedgeBudget = MAX_HEDGE_BUDGET;
  }

  /** Returns a stream that is requested on its first iteration. It is billed once, however often it retries. */
  createStream(request, { idempotencyKey = generateKey(), signal, onAccept } = {}) {
    return new Stream(this.#pool, { body: JSON.stringify(request), idempotencyKey, signal, onAccept });
  }

  /** Returns the tokens that follow the offset `after`, or all of them. */
  resumeStream(receipt, { after = -1, signal } = {}) {
    return new Stream(this.#pool, { receipt, nextOffset: after + 1, signal });
  }

  /** Ends the stream unless it has ended, and returns its end marker. */
  cancelStream(receipt) {
    return this.#fetchDocument(`/v1/streams/${encodeURIComponent(receipt)}/cancel`, "POST", CANCELLATION_HEDGE_AFTER_MS);
  }

  async getAssignments(receipt) {
    return (await this.fetchJson(`/v1/streams/${encodeURIComponent(receipt)}/assignments`)).assignments;
  }

  getReceipt(receipt) {
    return this.fetchJson(`/v1/receipts/${encodeURIComponent(receipt)}`);
  }

  getWallet() {
    return this.fetchJson("/v1/wallet");
  }

  async listModels() {
    return (await this.fetchJson("/v1/models")).data.map((model) => model.id);
  }

  /** Sends an idempotent request without a body to the routers in turn. */
  fetchJson(path, method = "GET") {
    return this.#fetchDocument(path, method, null);
  }

  async #fetchDocument(path, method, hedgeAfterMs) {
    const failover = new Failover(this.#pool);
    const createAttempt = (routerUrl) => new DocumentAttempt(failover, routerUrl, path, { method }, RESPONSE_TIMEOUT_MS);
    for (;;) {
      try {
        const { value } = await failover.readHedged(createAttempt(failover.routerUrl), createAttempt, hedgeAfterMs);
        failover.recordProgress();
        return value;
      } catch (error) {
        await failover.handleFailure(error);
      }
    }
  }
}

/**
 * An asynchronous iterable of `{offset, token_ids, texts, text}`. It ends only at the done marker; every other outcome
 * throws. Leaving the loop or aborting `signal` disconnects, which pauses billing but does not cancel the stream.
 */
class Stream {
  resumeToken = null;
  done = null;
  reconnectCount = 0;
  #failover;
  #body;
  #idempotencyKey;
  #onAccept;

  constructor(pool, { body, idempotencyKey, onAccept, receipt = null, nextOffset = 0, signal }) {
    this.receipt = receipt;
    this.nextOffset = nextOffset;
    this.#failover = new Failover(pool, signal);
    this.#body = body;
    this.#idempotencyKey = idempotencyKey;
    this.#onAccept = onAccept;
  }

  /** The router that serves the stream now. */
  get routerUrl() {
    return this.#failover.routerUrl;
  }

  async *[Symbol.asyncIterator]() {
    while (!this.done) {
      try {
        yield* this.#readConnection();
      } catch (error) {
        await this.#failover.handleFailure(error);
        this.reconnectCount += 1;
      }
    }
  }

  /** Returns the rest of the answer. */
  async readText() {
    let text = "";
    for await (const tokens of this) text += tokens.text;
    return text;
  }

  async *#readConnection() {
    const failover = this.#failover;
    let attempt = this.#createAttempt(failover.routerUrl);
    try {
      while (!this.done) {
        // A slow acceptance is a sign of overload, and a second request would hold a second slot.
        const hedgeAfterMs = this.receipt === null ? null : failover.pool.hedgeAfterMs;
        const result = await failover.readHedged(attempt, this.#createAttempt, hedgeAfterMs);
        if (result.attempt !== attempt) this.reconnectCount += 1;
        attempt = result.attempt;
        for (const event of result.value) {
          const tokens = this.#handleEvent(event);
          if (tokens) yield tokens;
        }
      }
    } finally {
      attempt.abort();
    }
  }

  #createAttempt = (routerUrl) => {
    const failover = this.#failover;
    if (this.receipt === null) {
      // The key makes every attempt name the same stream, even one whose answer was lost.
      const headers = { "Content-Type": "application/json", "Idempotency-Key": this.#idempotencyKey };
      const options = { method: "POST", headers, body: this.#body };
      return new EventAttempt(failover, routerUrl, "/v1/streams", options, RESPONSE_TIMEOUT_MS);
    }
    const path = `/v1/streams/${encodeURIComponent(this.receipt)}?after=${this.nextOffset - 1}`;
    return new EventAttempt(failover, routerUrl, path, {}, failover.pool.idleTimeoutMs);
  };

  #handleEvent({ name, data }) {
    switch (name) {
      case "tokens":
        if (data.offset !== this.nextOffset) {
          throw new NobleflowError(`received offset=${data.offset}, expected offset=${this.nextOffset}`);
        }
        this.nextOffset += data.token_ids.length;
        this.#failover.recordProgress();
        return { ...data, text: data.texts.join("") };
      case "accepted":
        this.receipt = data.receipt;
        this.resumeToken = data.resume_token;
        this.#failover.recordProgress();
        this.#onAccept?.(this.receipt);
        return null;
      case "done":
        this.done = data;
        return null;
      case "interrupted":
        throw new StreamInterruptedError(data.token_count, data.error);
      case "error":
        throw new ApiError(data.error.code === "unavailable" ? 503 : 400, data.error);
      default:
        return null;
    }
  }
}

/** Chooses the router for each attempt of one operation, and decides when to give up. */
class Failover {
  #failedUrls = new Set();
  #roundCount = 0;
  #firstFailureTime = null;
  #suggestedUrls = [];

  constructor(pool, signal) {
    this.pool = pool;
    this.signal = signal;
    this.routerUrl = pool.preferredUrl;
    pool.hedgeBudget = Math.min(pool.hedgeBudget + HEDGE_BUDGET_PER_OPERATION, MAX_HEDGE_BUDGET);
  }

  recordProgress() {
    this.#failedUrls.clear();
    this.#roundCount = 0;
    this.#firstFailureTime = null;
    this.pool.preferredUrl = this.routerUrl;
  }

  /**
   * Reads from `attempt`. After `hedgeAfterMs` of silence it also tries the other routers, one at a time.
   * Returns the first `{attempt, value}` that arrives, and aborts the other attempt.
   */
  async readHedged(attempt, createAttempt, hedgeAfterMs) {
    const read = async (source) => ({ attempt: source, value: await source.read() });
    let isPending = true;
    const result = read(attempt).finally(() => (isPending = false));
    if (hedgeAfterMs === null) return result;
    let timer;
    await Promise.race([result, new Promise((resolve) => (timer = setTimeout(resolve, hedgeAfterMs)))]).finally(() =>
      clearTimeout(timer),
    );
    for (const routerUrl of isPending ? this.#listHedgeUrls() : []) {
      if (!isPending || this.pool.hedgeBudget < 1) break;
      const hedge = createAttempt(routerUrl);
      const hedgeResult = read(hedge);
      const winner = await Promise.race([result.catch(() => hedgeResult), hedgeResult]).catch(() => null);
      if (winner?.attempt === hedge) {
        attempt.abort();
        this.routerUrl = routerUrl;
        return winner;
      }
      hedge.abort();
      this.pool.hedgeBudget -= 1;
    }
    return result;
  }

  /** Moves to the next router, and waits once all have failed. Throws if `error` is final or the time is up. */
  async handleFailure(error) {
    this.signal?.throwIfAborted();
    const isOverloaded = error.code === "overloaded";
    if (error instanceof NobleflowError && !(error.status >= 500 || isOverloaded)) throw error;
    const { urls, retryTimeoutMs } = this.pool;
    this.#firstFailureTime ??= performance.now();
    this.#suggestedUrls = error.routerUrls?.length ? error.routerUrls : this.#suggestedUrls;
    const isRoundComplete = this.#failedUrls.add(this.routerUrl).size === urls.length;
    if (isRoundComplete) {
      this.#failedUrls.clear();
      this.#roundCount += 1;
    }
    if (performance.now() - this.#firstFailureTime >= retryTimeoutMs && (this.#roundCount > 0 || isOverloaded)) {
      if (isOverloaded) throw error;
      const message = `no router served the request within retryTimeoutMs=${retryTimeoutMs}`;
      throw new ClusterUnreachableError(`${message}; ${this.routerUrl} failed with: ${error.message}`, { cause: error });
    }
    this.routerUrl = this.#listOtherUrls()[0] ?? this.routerUrl;
    if (isOverloaded) {
      // Every router draws on the same workers, so asking the next one at once would only add load.
      await sleep(MAX_BACKOFF_MS * (1 + Math.random()));
    } else if (isRoundComplete) {
      await sleep(Math.min(INITIAL_BACKOFF_MS * this.#roundCount, MAX_BACKOFF_MS) * (0.5 + Math.random() / 2));
    }
  }

  /** A single URL may be a load balancer's, where another connection reaches another router. */
  #listHedgeUrls() {
    return this.pool.urls.length === 1 ? this.pool.urls : this.#listOtherUrls();
  }

  /** Returns the configured routers that have not failed in this round: the suggested ones, then the others in turn. */
  #listOtherUrls() {
    const { urls } = this.pool;
    const index = urls.indexOf(this.routerUrl);
    const ordered = new Set([...this.#suggestedUrls, ...urls.slice(index), ...urls]);
    return [...ordered].filter((url) => urls.includes(url) && url !== this.routerUrl && !this.#failedUrls.has(url));
  }
}

/** One HTTP request. Each wait has its own timeout, so time spent in the caller's loop does not count. */
class Attempt {
  #controller = new AbortController();
  #routerUrl;
  #path;
  #options;
  #responseTimeoutMs;

  constructor(failover, routerUrl, path, options, responseTimeoutMs) {
    this.failover = failover;
    this.#routerUrl = routerUrl;
    this.#path = path;
    this.#options = options;
    this.#responseTimeoutMs = responseTimeoutMs;
  }

  async sendRequest() {
    const { pool, signal } = this.failover;
    signal?.throwIfAborted();
    const request = fetch(this.#routerUrl + this.#path, {
      ...this.#options,
      headers: { ...this.#options.headers, Authorization: `Bearer ${pool.apiKey}` },
      // Chromium otherwise queues a request behind an identical one that a silent router never answers.
      cache: "no-store",
      signal: this.#controller.signal,
    });
    const response = await this.waitFor(request, this.#responseTimeoutMs);
    if (response.status === 200) return response;
    const document = await this.waitFor(response.json(), this.#responseTimeoutMs).catch(() => null);
    const fallback = { code: "http_error", message: `status=${response.status}, probably from a proxy` };
    throw new ApiError(response.status, document?.error?.code ? document.error : fallback);
  }

  async waitFor(promise, timeoutMs) {
    const { signal } = this.failover;
    const timer = setTimeout(() => this.abort(new Error(`no data for ${timeoutMs} ms`)), timeoutMs);
    const forwardAbort = () => this.abort(signal.reason);
    if (signal?.aborted) forwardAbort();
    signal?.addEventListener("abort", forwardAbort);
    try {
      return await promise;
    } finally {
      clearTimeout(timer);
      signal?.removeEventListener("abort", forwardAbort);
    }
  }

  abort(reason) {
    this.#controller.abort(reason);
  }
}

class DocumentAttempt extends Attempt {
  async read() {
    return this.waitFor((await this.sendRequest()).json(), RESPONSE_TIMEOUT_MS);
  }
}

class EventAttempt extends Attempt {
  #reader = null;
  #decoder = new TextDecoder();
  #incompleteEvent = "";

  /** Returns the events that the next bytes complete. */
  async read() {
    this.#reader ??= (await this.sendRequest()).body.getReader();
    const { value, done } = await this.waitFor(this.#reader.read(), this.failover.pool.idleTimeoutMs);
    if (done) throw new Error("the response ended without an end marker");
    const blocks = (this.#incompleteEvent + this.#decoder.decode(value, { stream: true })).split("\n\n");
    this.#incompleteEvent = blocks.pop();
    return blocks.map(parseEvent);
  }
}

function parseEvent(block) {
  const lines = block.split("\n");
  const getField = (prefix) => lines.find((line) => line.startsWith(prefix))?.slice(prefix.length);
  return { name: getField("event: "), data: JSON.parse(getField("data: ") ?? "null") };
}

/** Returns a new idempotency key. */
export function generateKey() {
  // Unlike `crypto.randomUUID`, this also exists on pages that are not served over TLS.
  return crypto.getRandomValues(new Uint32Array(4)).join("-");
}

function sleep(milliseconds) {
  return new Promise((resolve) => setTimeout(resolve, milliseconds));
}
