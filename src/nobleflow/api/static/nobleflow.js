// The Nobleflow client for browsers and Node.js. It resumes an answer on any router, with no token repeated or skipped.

// A router answers or refuses within about 4 s, and sends no keepalive before that.
const RESPONSE_TIMEOUT_MS = 6000;
const INITIAL_BACKOFF_MS = 100;
const MAX_BACKOFF_MS = 1000;

export class NobleflowError extends Error {
  name = this.constructor.name;
}

/** A router refused the request. */
export class ApiError extends NobleflowError {
  constructor(status, { code, message }) {
    super(`${code}: ${message}`);
    Object.assign(this, { status, code });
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

  constructor({ routerUrls, apiKey, idleTimeoutMs = 3000, retryTimeoutMs = 60000 }) {
    const urls = [routerUrls].flat().map((url) => new URL(url).href.replace(/\/$/, ""));
    if (urls.length === 0) throw new TypeError("routerUrls must hold at least one URL");
    if (!/^[!-~]+$/.test(apiKey ?? "")) throw new TypeError("apiKey must consist of printable ASCII characters");
    this.#pool = { urls, apiKey, idleTimeoutMs, retryTimeoutMs, preferredIndex: 0 };
  }

  /** Returns a stream that is requested on its first iteration. It is billed once, however often it retries. */
  createStream(request, { idempotencyKey = generateKey(), signal } = {}) {
    return new Stream(this.#pool, { body: JSON.stringify(request), idempotencyKey, signal });
  }

  /** Returns the tokens that follow the offset `after`, or all of them. */
  resumeStream(receipt, { after = -1, signal } = {}) {
    return new Stream(this.#pool, { receipt, nextOffset: after + 1, signal });
  }

  /** Ends the stream unless it has ended, and returns its end marker. */
  cancelStream(receipt) {
    return this.fetchJson(`/v1/streams/${encodeURIComponent(receipt)}/cancel`, "POST");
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
  async fetchJson(path, method = "GET") {
    const failover = new Failover(this.#pool);
    for (;;) {
      const attempt = new Attempt(failover);
      try {
        const response = await attempt.sendRequest(path, { method }, RESPONSE_TIMEOUT_MS);
        const document = await attempt.waitFor(response.json(), RESPONSE_TIMEOUT_MS);
        failover.recordProgress();
        return document;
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

  constructor(pool, { body, idempotencyKey, receipt = null, nextOffset = 0, signal }) {
    this.receipt = receipt;
    this.nextOffset = nextOffset;
    this.#failover = new Failover(pool, signal);
    this.#body = body;
    this.#idempotencyKey = idempotencyKey;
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
    const attempt = new Attempt(this.#failover);
    try {
      const reader = (await this.#connect(attempt)).body.getReader();
      const decoder = new TextDecoder();
      let incompleteEvent = "";
      for (;;) {
        const { value, done } = await attempt.waitFor(reader.read(), this.#failover.pool.idleTimeoutMs);
        if (done) throw new Error("the response ended without an end marker");
        const blocks = (incompleteEvent + decoder.decode(value, { stream: true })).split("\n\n");
        incompleteEvent = blocks.pop();
        for (const block of blocks) {
          const tokens = this.#handleEvent(parseEvent(block));
          if (tokens) yield tokens;
          if (this.done) return;
        }
      }
    } finally {
      attempt.abort();
    }
  }

  #connect(attempt) {
    if (this.receipt === null) {
      // The key makes every attempt name the same stream, even one whose answer was lost.
      const headers = { "Content-Type": "application/json", "Idempotency-Key": this.#idempotencyKey };
      return attempt.sendRequest("/v1/streams", { method: "POST", headers, body: this.#body }, RESPONSE_TIMEOUT_MS);
    }
    const path = `/v1/streams/${encodeURIComponent(this.receipt)}?after=${this.nextOffset - 1}`;
    return attempt.sendRequest(path, {}, this.#failover.pool.idleTimeoutMs);
  }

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
  #routerIndex;
  #failureCount = 0;
  #firstFailureTime = 0;

  constructor(pool, signal) {
    this.pool = pool;
    this.signal = signal;
    this.#routerIndex = pool.preferredIndex;
  }

  get routerUrl() {
    return this.pool.urls[this.#routerIndex];
  }

  recordProgress() {
    this.#failureCount = 0;
    this.pool.preferredIndex = this.#routerIndex;
  }

  /** Moves to the next router, and waits once all have failed. Throws if `error` is final or the time is up. */
  async handleFailure(error) {
    this.signal?.throwIfAborted();
    const isOverloaded = error.code === "overloaded";
    if (error instanceof NobleflowError && !(error.status >= 500 || isOverloaded)) throw error;
    if (this.#failureCount++ === 0) this.#firstFailureTime = performance.now();
    const { urls, retryTimeoutMs } = this.pool;
    const roundCount = Math.floor(this.#failureCount / urls.length);
    if (roundCount > 0 && performance.now() - this.#firstFailureTime >= retryTimeoutMs) {
      if (isOverloaded) throw error;
      const message = `no router served the request within retryTimeoutMs=${retryTimeoutMs}`;
      throw new ClusterUnreachableError(`${message}; ${this.routerUrl} failed with: ${error.message}`, { cause: error });
    }
    this.#routerIndex = (this.#routerIndex + 1) % urls.length;
    if (isOverloaded) {
      // Every router draws on the same workers, so asking the next one at once would only add load.
      await sleep(MAX_BACKOFF_MS * (1 + Math.random()));
    } else if (this.#failureCount % urls.length === 0) {
      await sleep(Math.min(INITIAL_BACKOFF_MS * roundCount, MAX_BACKOFF_MS) * (0.5 + Math.random() / 2));
    }
  }
}

/** One HTTP request. Each wait has its own timeout, so time spent in the caller's loop does not count. */
class Attempt {
  #controller = new AbortController();
  #failover;

  constructor(failover) {
    this.#failover = failover;
  }

  async sendRequest(path, { headers, ...options }, timeoutMs) {
    const { pool, routerUrl, signal } = this.#failover;
    signal?.throwIfAborted();
    const request = fetch(routerUrl + path, {
      ...options,
      headers: { ...headers, Authorization: `Bearer ${pool.apiKey}` },
      // Chromium otherwise queues a request behind an identical one that a silent router never answers.
      cache: "no-store",
      signal: this.#controller.signal,
    });
    const response = await this.waitFor(request, timeoutMs);
    if (response.status === 200) return response;
    const document = await this.waitFor(response.json(), timeoutMs).catch(() => null);
    const fallback = { code: "http_error", message: `status=${response.status}, probably from a proxy` };
    throw new ApiError(response.status, document?.error?.code ? document.error : fallback);
  }

  async waitFor(promise, timeoutMs) {
    const { signal } = this.#failover;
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

function parseEvent(block) {
  const lines = block.split("\n");
  const getField = (prefix) => lines.find((line) => line.startsWith(prefix))?.slice(prefix.length);
  return { name: getField("event: "), data: JSON.parse(getField("data: ") ?? "null") };
}

function generateKey() {
  // Unlike `crypto.randomUUID`, this also exists on pages that are not served over TLS.
  return crypto.getRandomValues(new Uint32Array(4)).join("-");
}

function sleep(milliseconds) {
  return new Promise((resolve) => setTimeout(resolve, milliseconds));
}
