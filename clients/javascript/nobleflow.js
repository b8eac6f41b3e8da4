// The Nobleflow client for browsers and Node.js. It resumes an answer on any router, with no token repeated or skipped.

// A router answers or refuses within about 4 s, and sends no keepalive before that.
export const RESPONSE_TIMEOUT_MS = 6000;
const UPLOAD_BYTES_PER_MS = 64;
const MIN_UPLOAD_BYTES_PER_MS = 8;
const MAX_UPLOAD_MS = 10000;
// At MIN_UPLOAD_BYTES_PER_MS, more bytes leave a router less than its 4 s of RESPONSE_TIMEOUT_MS.
const LARGE_BODY_BYTES = 16000;
// Also covers the upload, and the 10 s for which a router may have workers check a long prompt.
const SLOW_RESPONSE_TIMEOUT_MS = 26000;
const INITIAL_BACKOFF_MS = 100;
const MAX_BACKOFF_MS = 1000;
// After this many answers of 503, their cause is probably common to all routers. See journal/ledger-overload.md.
const IMMEDIATE_RETRY_COUNT = 2;
const MIN_UNAVAILABLE_BACKOFF_MS = 200;
const MIN_OVERLOAD_BACKOFF_MS = 1000;
// An SDK waits at most 8 s before it repeats a call, unless Retry-After asks for more.
const OVERLOAD_AVOIDANCE_MS = 10000;
const MAX_REFUSAL_BACKOFF_MS = 4000;
// A request without a receipt is withdrawn after this time without a read, since a garbage collection may never come.
const UNREAD_REQUEST_MS = 30000;
// A router cancels a stream 2 s after its close report, and then releases its credits.
const RELEASE_MS = 3000;
// Tokens are charged until the cancellation arrives.
const CANCELLATION_HEDGE_AFTER_MS = 250;
// A hedge that is silent for this long stays open, since its router may be busy, and the next router gets one too.
const HEDGE_INTERVAL_MS = 1200;
// A hedge that does not win costs 1, and each operation earns HEDGE_BUDGET_PER_OPERATION. See journal/router-stalls.md.
const MAX_HEDGE_BUDGET = 10;
const MAX_LOAD_RATIO = 1.05;
const MIN_BOUNDED_LOAD = 32;
const TYPICAL_STREAM_MS = 15000;
const DETOUR_MS = 600000;
const HEDGE_BUDGET_PER_OPERATION = 0.1;
// The routers' default resume window, after which they release the reservation themselves.
const REPORT_TIMEOUT_MS = 300000;
const REPORT_BACKOFF_MS = 1000;
const MAX_REPORT_BACKOFF_MS = 24000;
const MAX_CONCURRENT_REPEATS = 16;
const EXIT_TIMEOUT_MS = 1000;
// An unanswered report then also goes to the next router, so that several fit in EXIT_TIMEOUT_MS.
const REPORT_HEDGE_MS = 250;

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

  // `originToken` is for the routers' own web page. See api/cors.py.
  constructor({ apiKey, originToken, ...options }) {
    this.#pool = { ...createRouterPool(options), apiKey, originToken };
    if (!/^[!-~]+$/.test(apiKey ?? "")) throw new TypeError("apiKey must consist of printable ASCII characters");
  }

  /** Adds routers to which this client's operations, open ones included, can fail over. */
  addRouterUrls(routerUrls) {
    this.#pool.urls = normalizeUrls([...this.#pool.urls, routerUrls]);
  }

  /**
   * Returns a stream that is requested on its first iteration. It is billed once, however often it retries.
   * With `attemptIndex`, which is 0 unless `idempotencyKey` was sent before, that key counts as a generated one.
   */
  createStream(request, { idempotencyKey, attemptIndex, signal, onAccept } = {}) {
    return new Stream(this.#pool, { body: JSON.stringify(request), isBackground: request.background, idempotencyKey, attemptIndex, signal, onAccept });
  }

  /** Returns the tokens that follow the offset `after`, or all of them. */
  resumeStream(receipt, { after, signal } = {}) {
    const nextOffset = Number(after ?? -1) + 1;
    if (after === "" || !Number.isInteger(nextOffset) || nextOffset < 0) throw new TypeError(`after=${after} must be a token's offset`);
    return new Stream(this.#pool, { receipt, nextOffset, signal });
  }

  /** Ends the stream unless it has ended, and returns its end marker. */
  cancelStream(receipt) {
    return fetchDocument(this.#pool, `/v1/streams/${encodeURIComponent(receipt)}/cancel`, { method: "POST" }, CANCELLATION_HEDGE_AFTER_MS);
  }

  /** Withdraws a request with `attemptIndex` whose receipt never arrived. It ends, and is not charged. */
  async withdrawRequest(idempotencyKey) {
    await fetchDocument(this.#pool, "/v1/streams/close", buildCloseOptions(idempotencyKey), CANCELLATION_HEDGE_AFTER_MS);
  }

  /** Returns the answer of a stream that has ended, with its tool calls. */
  getMessage(receipt) {
    return this.fetchJson(`/v1/streams/${encodeURIComponent(receipt)}/message`);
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
  fetchJson(path, method = "GET", hedgeAfterMs = null) {
    return fetchDocument(this.#pool, path, { method }, hedgeAfterMs);
  }
}

async function fetchDocument(pool, path, options, hedgeAfterMs, signal) {
  const failover = new Failover(pool, signal);
  const createAttempt = (routerUrl) => new DocumentAttempt(failover, routerUrl, path, options, RESPONSE_TIMEOUT_MS);
  const reader = new HedgedReader(failover, createAttempt);
  for (;;) {
    try {
      const value = await reader.read(hedgeAfterMs);
      failover.recordProgress();
      return value;
    } catch (error) {
      await handleFailure(failover, error);
    }
  }
}

/**
 * An asynchronous iterable of `{offset, token_ids, texts, text}`. It ends only at the done marker; every other outcome
 * throws. Leaving the loop or aborting `signal` disconnects, which pauses billing but does not cancel the stream.
 * An abort with neither a receipt nor the caller's own idempotency key does cancel it, because nothing could resume it.
 * So does dropping it, or the program's end. A read throws while another is in progress.
 */
class Stream {
  resumeToken = null;
  serviceTier = null;
  done = null;
  #failureCount = 0;
  // The connection of a move repeats the tokens that the previous one delivered while it was being opened.
  #hasMoved = false;
  #failover;
  #reader;
  #body;
  #idempotencyKey;
  // Null for the caller's own key, which an earlier call may have sent.
  #attemptCount;
  #closeReport;
  #hasGeneratedKey;
  #isBackground;
  #isReading = false;
  // That of the latest read.
  #generator = null;
  #onAccept;
  #receivedCount;
  // What `readText` had read before it threw.
  #unreturnedTokens = [];

  constructor(pool, { body, isBackground, idempotencyKey, attemptIndex = null, onAccept, receipt = null, nextOffset = 0, signal }) {
    this.receipt = receipt;
    this.#receivedCount = nextOffset;
    this.#failover = new Failover(pool, signal, body);
    this.#reader = new HedgedReader(this.#failover, this.#createAttempt);
    this.#body = body;
    this.#idempotencyKey = idempotencyKey ?? generateKey();
    this.#attemptCount = this.#idempotencyKey === idempotencyKey ? attemptIndex : 0;
    this.#hasGeneratedKey = this.#idempotencyKey !== idempotencyKey;
    this.#closeReport = new CloseReport(this.#failover, this.#idempotencyKey, this.#attemptCount > 0);
    this.#isBackground = isBackground;
    this.#onAccept = onAccept;
  }

  /** That of the first token that no read has returned. */
  get nextOffset() {
    return this.#unreturnedTokens[0]?.offset ?? this.#receivedCount;
  }

  /** The router that serves the stream now. */
  get routerUrl() {
    return this.#failover.routerUrl;
  }

  get reconnectCount() {
    return this.#failureCount + this.#reader.switchCount;
  }

  async *[Symbol.asyncIterator]() {
    const generator = await this.#startRead();
    try {
      for await (const tokens of generator) {
        this.#isReading = false;
        yield tokens;
        if (this.#generator !== generator) throw new NobleflowError("a later read has continued this stream");
        this.#isReading = true;
      }
    } finally {
      if (this.#generator === generator) this.#isReading = false;
    }
  }

  /** Returns the rest of the answer, including what an earlier call had read before it threw. */
  async readText() {
    const [generator, batches] = [await this.#startRead(), []];
    try {
      for await (const tokens of generator) batches.push(tokens);
    } catch (error) {
      this.#unreturnedTokens = batches;
      throw error;
    } finally {
      this.#isReading = false;
    }
    return batches.map((tokens) => tokens.text).join("");
  }

  /** Ends an earlier iteration that is suspended, since two would each get a part of the tokens. */
  async #startRead() {
    if (this.#isReading) throw new NobleflowError("another read of this stream is in progress");
    const previousGenerator = this.#generator;
    [this.#isReading, this.#generator] = [true, this.#readTokens()];
    await previousGenerator?.return();
    return this.#generator;
  }

  async *#readTokens() {
    this.#closeReport.stopTimer();
    if (this.#closeReport.hasExpired) {
      // The report may still be in its backoff, and the new request may need the credits that it frees.
      const { pool, signal } = this.#failover;
      await fetchDocument(pool, "/v1/streams/close", buildCloseOptions(this.#idempotencyKey), CANCELLATION_HEDGE_AFTER_MS, signal);
      await sleep(RELEASE_MS, signal);
      [this.#idempotencyKey, this.#attemptCount] = [generateKey(), 0];
      this.#closeReport = new CloseReport(this.#failover, this.#idempotencyKey, false);
    }
    while (this.#unreturnedTokens.length) yield this.#unreturnedTokens.shift();
    try {
      while (!this.done) {
        try {
          yield* this.#readConnection();
        } catch (error) {
          await handleFailure(this.#failover, error);
          this.#failureCount += 1;
        }
      }
    } finally {
      if (this.#failover.signal?.aborted) this.#closeReport.sendReport();
      // With a key of its own, the caller may continue the request in another stream.
      else if (this.#hasGeneratedKey) this.#closeReport.sendWhenAbandoned(this, this.#isBackground);
    }
  }

  async *#readConnection() {
    // The application may abort while its loop body runs, when no read is in progress.
    const { signal } = this.#failover;
    const abortReader = () => this.#reader.abort(signal.reason);
    try {
      while (!this.done) {
        for (const event of await this.#reader.read(this.#failover.hedgeAfterMs)) {
          const tokens = this.#handleEvent(event);
          if (!tokens) continue;
          signal?.addEventListener("abort", abortReader);
          if (signal?.aborted) abortReader();
          yield tokens;
          signal?.removeEventListener("abort", abortReader);
          signal?.throwIfAborted();
        }
      }
    } finally {
      signal?.removeEventListener("abort", abortReader);
      this.#reader.abort();
    }
  }

  #createAttempt = (routerUrl) => {
    const failover = this.#failover;
    if (this.receipt === null) {
      // The key makes every attempt name the same stream, even one whose answer was lost.
      const headers = { "Content-Type": "application/json", "Idempotency-Key": this.#idempotencyKey };
      Object.assign(headers, failover.takeRedirectHeaders());
      if (this.#attemptCount !== null) headers["Nobleflow-Attempt"] = this.#attemptCount++;
      const options = { method: "POST", headers, body: this.#body };
      const attempt = new EventAttempt(failover, routerUrl, "/v1/streams", options, failover.responseTimeoutMs);
      if (this.#attemptCount !== null && !failover.signal?.aborted) this.#closeReport.outcomes.push(attempt.outcome);
      return attempt;
    }
    const path = `/v1/streams/${encodeURIComponent(this.receipt)}?after=${this.#receivedCount - 1}`;
    return new EventAttempt(failover, routerUrl, path, {}, failover.pool.idleTimeoutMs);
  };

  #handleEvent({ name, data }) {
    switch (name) {
      case "tokens":
        return this.#takeNewTokens(data);
      case "move":
        this.#failover.suggestedUrls = data;
        this.#hasMoved = true;
        this.#reader.startMove();
        return null;
      case "accepted":
        this.receipt = data.receipt;
        this.#closeReport.discardReport();
        this.resumeToken = data.resume_token;
        this.serviceTier = data.service_tier ?? null;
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

  #takeNewTokens({ offset, token_ids: tokenIds, texts }) {
    const repeatedCount = this.#receivedCount - offset;
    if (repeatedCount < 0 || (repeatedCount > 0 && !this.#hasMoved)) {
      throw new NobleflowError(`received offset=${offset}, expected offset=${this.#receivedCount}`);
    }
    this.#failover.recordProgress();
    const tokens = { offset: this.#receivedCount, token_ids: tokenIds.slice(repeatedCount), texts: texts.slice(repeatedCount) };
    this.#receivedCount += tokens.token_ids.length;
    return tokens.token_ids.length ? { ...tokens, text: tokens.texts.join("") } : null;
  }
}

const droppedStreams = new FinalizationRegistry((closeReport) => closeReport.sendReport());

/** The close report of a native request that has no receipt. It does not refer to its stream. */
class CloseReport {
  // Those of the attempts. An attempt itself refers to the stream, through the stack of its abort's reason.
  outcomes;
  hasExpired = false;
  #timer;
  #failover;
  #idempotencyKey;

  constructor(failover, idempotencyKey, wasSent) {
    this.outcomes = wasSent ? [{ isRejected: false }] : [];
    this.#failover = failover;
    this.#idempotencyKey = idempotencyKey;
  }

  get #mayBeAccepted() {
    return this.outcomes.some((outcome) => !outcome.isRejected);
  }

  /** After a failed read, the application may read `stream` again until it aborts, drops it, exits or waits too long. */
  sendWhenAbandoned(stream, isBackground) {
    if (!this.#mayBeAccepted) return;
    // No report ends a running background stream, so its request must keep its key.
    this.#timer = isBackground ? undefined : setTimeout(this.#handleTimeout, UNREAD_REQUEST_MS);
    this.#timer?.unref?.();
    this.#failover.signal?.addEventListener("abort", this.#handleAbort);
    addExitCallback(this.sendReport);
    droppedStreams.register(stream, this, this);
  }

  stopTimer() {
    clearTimeout(this.#timer);
  }

  discardReport() {
    this.stopTimer();
    this.outcomes = [];
    this.#failover.signal?.removeEventListener("abort", this.#handleAbort);
    removeExitCallback(this.sendReport);
    droppedStreams.unregister(this);
  }

  sendReport = (isExiting = false) => {
    const { pool, routerUrl } = this.#failover;
    const mayBeAccepted = this.#mayBeAccepted;
    this.discardReport();
    if (mayBeAccepted) sendCloseReport([...new Set([routerUrl, ...pool.urls])], this.#postReport, pool.idleTimeoutMs, isExiting);
  };

  #handleAbort = () => this.sendReport();

  #handleTimeout = () => {
    this.hasExpired = true;
    this.sendReport();
  };

  #postReport = async (routerUrl, signal) => {
    const { pool } = this.#failover;
    const attempt = new Attempt({ pool, signal }, routerUrl, "/v1/streams/close", buildCloseOptions(this.#idempotencyKey), pool.idleTimeoutMs);
    const response = await attempt.sendRequest().catch((error) => error);
    attempt.abort();
    return isFinalReportStatus(response?.status);
  };
}

function buildCloseOptions(idempotencyKey) {
  return { method: "POST", headers: { "Idempotency-Key": idempotencyKey, "Nobleflow-Attempt": "0" } };
}

/** Moves to the next router, after any backoff. Throws if `error` is final or the time is up. */
async function handleFailure(failover, error) {
  failover.signal?.throwIfAborted();
  const isOverloaded = error.code === "overloaded" || (error.status === 429 && error.code === "http_error");
  if (error instanceof NobleflowError && !(error.status >= 500 || isOverloaded)) throw error;
  if (await failover.selectNextRouter(error.routerUrls, error.status, error.retryAfterMs)) return;
  if (isOverloaded) throw error;
  const message = `no router served the request within retryTimeoutMs=${failover.pool.retryTimeoutMs}`;
  throw new ClusterUnreachableError(`${message}; ${failover.routerUrl} failed with: ${error.message}`, { cause: error });
}

// The exports that nobleflow.d.ts does not declare are for fetch.js.

const exitCallbacks = new Set();
const runExitCallbacks = () => exitCallbacks.forEach((callback) => callback(true));

function addExitCallback(callback) {
  if (!exitCallbacks.size) globalThis.process?.on?.("beforeExit", runExitCallbacks);
  exitCallbacks.add(callback);
}

/** Returns whether `callback` was registered. */
function removeExitCallback(callback) {
  const wasRegistered = exitCallbacks.delete(callback);
  if (wasRegistered && !exitCallbacks.size) globalThis.process?.off?.("beforeExit", runExitCallbacks);
  return wasRegistered;
}

/** Does not keep Node.js running. If the program has nothing left to do, `callback` runs early, with `isExiting`. */
export function runAfterDelayOrAtExit(callback, delayMs) {
  const runOnce = (isExiting = false) => removeExitCallback(runOnce) && callback(isExiting);
  addExitCallback(runOnce);
  setTimeout(runOnce, delayMs).unref?.();
}

export function isFinalReportStatus(status) {
  return status < 500 && status !== 408 && status !== 429;
}

/**
 * Calls `postReport` for each of `urls` until it returns true. If it never does, repeats that in the background for
 * REPORT_TIMEOUT_MS, or once more at exit. See journal/close-report-delivery.md.
 */
export async function sendCloseReport(urls, postReport, idleTimeoutMs, isExiting) {
  const deadline = performance.now() + REPORT_TIMEOUT_MS;
  const sendRound = (isLastRound) => sendReportRound(urls, postReport, isLastRound ? EXIT_TIMEOUT_MS : urls.length * REPORT_HEDGE_MS + idleTimeoutMs);
  if ((await sendRound(isExiting)) || isExiting) return;
  unansweredReports.push({ sendRound, deadline });
  if (!isRepeatingReports) scheduleRepeats(REPORT_BACKOFF_MS);
}

// All reports share one backoff, in which Node.js is idle and can exit. Overlapping rounds would keep it running.
let [unansweredReports, isRepeatingReports] = [[], false];

function scheduleRepeats(delayMs) {
  isRepeatingReports = true;
  runAfterDelayOrAtExit(async (isExiting) => {
    const reports = unansweredReports.splice(0).filter(({ deadline }) => performance.now() < deadline);
    const failedReports = [];
    let hasAnswer = false;
    const sendUntilFailure = async () => {
      for (let report; (report = reports.shift()); hasAnswer = true) {
        if (!(await report.sendRound(isExiting))) return failedReports.push(report);
      }
    };
    await Promise.all(Array.from({ length: MAX_CONCURRENT_REPEATS }, sendUntilFailure));
    unansweredReports = isExiting ? [] : [...reports, ...unansweredReports, ...failedReports];
    isRepeatingReports = false;
    if (unansweredReports.length) scheduleRepeats(Math.min((hasAnswer ? 0 : delayMs) + REPORT_BACKOFF_MS, MAX_REPORT_BACKOFF_MS));
  }, delayMs);
}

/** Returns whether a router has answered. A slow request stays open beside the next router's. */
async function sendReportRound(urls, postReport, timeoutMs) {
  const [controller, results] = [new AbortController(), []];
  const timers = [setTimeout(() => controller.abort(), timeoutMs)];
  for (const url of urls) {
    if (controller.signal.aborted) break;
    const result = postReport(url, controller.signal);
    results.push(result);
    const delay = new Promise((resolve) => timers.push(setTimeout(resolve, REPORT_HEDGE_MS)));
    await Promise.race([result.then((isAnswered) => isAnswered && controller.abort()), delay]);
  }
  const isAnswered = (await Promise.all(results)).includes(true);
  timers.forEach((timer) => clearTimeout(timer));
  return isAnswered;
}

/** Returns what the operations of one client share. */
export function createRouterPool({ routerUrls, hedgeAfterMs = 1200, idleTimeoutMs = 3000, retryTimeoutMs = 60000, routerChoice = "order" }) {
  const urls = normalizeUrls([routerUrls]);
  if (urls.length === 0) throw new TypeError("routerUrls must hold at least one URL");
  if (!["order", "key_hash"].includes(routerChoice)) throw new TypeError(`routerChoice=${routerChoice} must be "order" or "key_hash"`);
  const keyHashing = routerChoice === "key_hash" ? new KeyHashing() : null;
  return { urls, hedgeAfterMs, idleTimeoutMs, retryTimeoutMs, keyHashing, preferredUrl: urls[0], hedgeBudget: MAX_HEDGE_BUDGET, overloadTimes: new Map() };
}

/** Returns the first router from `url` on without a recent overload, or else the one with the earliest. */
function skipOverloadedRouters({ urls, overloadTimes }, url) {
  const orderedUrls = [...urls.slice(urls.indexOf(url)), ...urls];
  const expiryTime = performance.now() - OVERLOAD_AVOIDANCE_MS;
  const times = orderedUrls.map((otherUrl) => Math.max(overloadTimes.get(otherUrl) ?? expiryTime, expiryTime));
  return orderedUrls[times.indexOf(Math.min(...times))];
}

/** Chooses an operation's first router by rendezvous hashing of its API key, with bounded load. See client/key_hashing.py. */
class KeyHashing {
  #loads = new Map();
  #decayTime = performance.now();
  #detours = new Map();

  /** Returns the key's router, and the one to use for it. */
  selectRouter(urls, apiKey, startsStream) {
    const now = performance.now();
    const decayFactor = Math.exp((this.#decayTime - now) / TYPICAL_STREAM_MS);
    this.#decayTime = now;
    const loads = (this.#loads = new Map(urls.map((url) => [url, (this.#loads.get(url) ?? 0) * decayFactor])));
    const meanLoad = [...loads.values()].reduce((sum, load) => sum + load) / urls.length;
    const maxLoad = startsStream ? Math.max(MIN_BOUNDED_LOAD, MAX_LOAD_RATIO * meanLoad) : Infinity;
    const scores = urls.map((url) => (loads.get(url) <= maxLoad ? hashText(`${url} ${apiKey}`) : -1));
    const url = urls[scores.indexOf(Math.max(...scores))];
    loads.set(url, loads.get(url) + Number(startsStream));
    const detour = this.#detours.get(url);
    return [url, now < detour?.expiryTime ? detour.url : url];
  }

  recordDetour(url, answeringUrl) {
    this.#detours.set(url, { url: answeringUrl, expiryTime: performance.now() + DETOUR_MS });
  }
}

/** The platform's hashes are asynchronous, and missing on pages that are not served over TLS. */
function hashText(text) {
  let hash = 0;
  for (const character of text) {
    hash = Math.imul(hash ^ character.codePointAt(0), 0x9e3779b1);
    hash ^= hash >>> 15;
  }
  return hash >>> 0;
}

/** Also removes the suffix of an SDK's base URL. */
function normalizeUrls(urls) {
  return [...new Set(urls.flat().map((url) => new URL(url).href.replace(/(\/v1)?\/*$/, "")))];
}

/** Chooses the router for each attempt of one operation, and decides when to give up. */
export class Failover {
  suggestedUrls = [];
  /** The routers whose hedges got no answer during the current wait. If that wait fails, so have they. */
  hedgedUrls = new Set();
  #waitStartTime = performance.now();
  #failedUrls = new Set();
  #roundCount = 0;
  #firstFailureTime = null;
  #lastFailureTime = performance.now();
  #hasProgressed = false;
  #hasSentRequest = false;
  #hasGivenUp = false;
  #hasExtendedTimeouts = false;
  #unavailableCount = 0;
  #refusalBackoffMs = 0;
  #bodyBytes;
  #uploadMs;
  #hashedUrl;
  #expectedUrl;

  constructor(pool, signal, body = "", apiKey = pool.apiKey) {
    this.pool = pool;
    this.#bodyBytes = new TextEncoder().encode(body).length;
    this.#uploadMs = Math.min(this.#bodyBytes / UPLOAD_BYTES_PER_MS, MAX_UPLOAD_MS);
    // It grows once a request's body has timed out at every router, because the request itself may be slow.
    this.responseTimeoutMs = RESPONSE_TIMEOUT_MS + this.#uploadMs;
    this.signal = signal;
    [this.#hashedUrl, this.routerUrl] = pool.keyHashing?.selectRouter(pool.urls, apiKey, this.#bodyBytes > 0) ?? [null, pool.preferredUrl];
    if (this.#bodyBytes) this.routerUrl = skipOverloadedRouters(pool, this.routerUrl);
    this.#expectedUrl = this.routerUrl;
    pool.hedgeBudget = Math.min(pool.hedgeBudget + HEDGE_BUDGET_PER_OPERATION, MAX_HEDGE_BUDGET);
  }

  /** A hedge would compete with the upload for the same link, so it waits for that. */
  get hedgeAfterMs() {
    return this.pool.hedgeAfterMs === null ? null : this.pool.hedgeAfterMs + this.#uploadMs;
  }

  get mayHedge() {
    return this.pool.hedgeBudget >= 1 && this.#refusalBackoffMs === 0;
  }

  /** A busy router may send a new stream's first attempt to another. A single URL may be a load balancer's. */
  takeRedirectHeaders() {
    const allowsRedirect = this.pool.urls.length > 1 && !this.#hasSentRequest;
    this.#hasSentRequest = true;
    return allowsRedirect ? { "Nobleflow-Redirect": "true" } : {};
  }

  startWait() {
    // The application reads again.
    if (this.#hasGivenUp) this.forgetFailures();
    this.#hasGivenUp = false;
    this.#waitStartTime = performance.now();
    this.hedgedUrls.clear();
  }

  recordProgress() {
    this.forgetFailures();
    this.#hasProgressed = true;
    this.#refusalBackoffMs = 0;
    this.#uploadMs = 0;
    this.pool.preferredUrl = this.routerUrl;
    if (this.routerUrl !== this.#expectedUrl) this.pool.keyHashing?.recordDetour(this.#hashedUrl, this.routerUrl);
    this.#expectedUrl = this.routerUrl;
  }

  /** Even a keepalive ends an outage, once its connection has outlasted the time in which a router refuses. */
  recordData() {
    if (performance.now() - this.#lastFailureTime > RESPONSE_TIMEOUT_MS) this.forgetFailures();
  }

  forgetFailures() {
    this.#failedUrls.clear();
    this.#roundCount = 0;
    this.#firstFailureTime = null;
  }

  /** The current wait has itself failed on every router, and for the retry timeout. */
  giveUp() {
    this.#hasGivenUp = true;
  }

  /** Records a failure, with its HTTP `status` if any, and backs off. Returns false once the retry timeout has passed. */
  async selectNextRouter(suggestedUrls, status = 0, retryAfterMs = 0) {
    if (this.#hasGivenUp) return false;
    const { urls, retryTimeoutMs } = this.pool;
    this.#lastFailureTime = performance.now();
    // The silence before the failure counts, but a suspension of this machine must not use up the timeout.
    this.#firstFailureTime ??= Math.max(this.#waitStartTime, performance.now() - RESPONSE_TIMEOUT_MS);
    for (const url of this.hedgedUrls) this.#failedUrls.add(url);
    if (suggestedUrls?.length) this.suggestedUrls = suggestedUrls;
    const isRoundComplete = this.#failedUrls.add(this.routerUrl).size === urls.length;
    if (isRoundComplete) {
      this.#failedUrls.clear();
      this.#roundCount += 1;
    }
    const isBackingOff = this.#recordRefusal(status);
    const remainingMs = this.#firstFailureTime + retryTimeoutMs - performance.now();
    const hasTimedOut = !status && performance.now() - this.#waitStartTime > RESPONSE_TIMEOUT_MS / 2;
    if (isRoundComplete && hasTimedOut && this.#bodyBytes && !this.#hasProgressed) this.#extendTimeouts(remainingMs);
    if (remainingMs <= 0 && (isBackingOff || this.#roundCount > 0)) {
      this.#hasGivenUp = true;
      return false;
    }
    const otherUrls = this.#listOtherUrls();
    // Adjacent routers may share a fault.
    this.routerUrl = otherUrls[isBackingOff ? Math.floor(Math.random() * otherUrls.length) : 0] ?? this.routerUrl;
    if (isBackingOff) {
      // A 503 is about one router, and the next attempt goes to another.
      const requestedMs = status === 429 ? retryAfterMs * (1 + Math.random() / 4) : 0;
      await sleep(Math.min(Math.max(this.#refusalBackoffMs * (1 + Math.random()), requestedMs), remainingMs), this.signal);
    } else if (isRoundComplete) {
      await sleep(Math.min(INITIAL_BACKOFF_MS * this.#roundCount, MAX_BACKOFF_MS) * (0.5 + Math.random() / 2), this.signal);
    }
    return true;
  }

  /** A single URL may be a load balancer's, where another connection reaches another router. */
  listHedgeUrls() {
    return this.pool.urls.length === 1 ? this.pool.urls : this.#listOtherUrls();
  }

  #extendTimeouts(remainingMs) {
    // The hedges have shared the link.
    if (this.#bodyBytes * (1 + this.hedgedUrls.size) > LARGE_BODY_BYTES && !this.#hasExtendedTimeouts) {
      // Perhaps no router has received the whole body, so another round follows even after the retry timeout.
      this.#roundCount = 0;
      this.responseTimeoutMs = SLOW_RESPONSE_TIMEOUT_MS;
    }
    this.#hasExtendedTimeouts = true;
    this.responseTimeoutMs = Math.max(Math.min(SLOW_RESPONSE_TIMEOUT_MS, remainingMs), this.responseTimeoutMs);
    this.#uploadMs = Math.min(this.#bodyBytes / MIN_UPLOAD_BYTES_PER_MS, MAX_UPLOAD_MS);
  }

  /** Returns whether `status` starts or doubles the backoff. An accepted stream adds no load by resuming. */
  #recordRefusal(status) {
    if (status !== 429 && (status < 500 || this.#hasProgressed)) return false;
    if (status !== 429 && !this.#refusalBackoffMs && this.#unavailableCount++ < IMMEDIATE_RETRY_COUNT) return false;
    const minMs = status === 429 ? MIN_OVERLOAD_BACKOFF_MS : MIN_UNAVAILABLE_BACKOFF_MS;
    this.#refusalBackoffMs = Math.max(minMs, Math.min(2 * this.#refusalBackoffMs, MAX_REFUSAL_BACKOFF_MS));
    return true;
  }

  /** Returns the configured routers that have not failed in this round: the suggested ones, then the others in turn. */
  #listOtherUrls() {
    const { urls } = this.pool;
    const index = urls.indexOf(this.routerUrl);
    const ordered = new Set([...this.suggestedUrls, ...urls.slice(index), ...urls]);
    return [...ordered].filter((url) => urls.includes(url) && url !== this.routerUrl && !this.#failedUrls.has(url));
  }
}

/**
 * Reads from one router, and from others while the first is silent or drains. An attempt has `read` and `abort`.
 * After an error or `abort`, the next `read` starts an attempt on the failover's router.
 */
export class HedgedReader {
  switchCount = 0;
  #failover;
  #createAttempt;
  #current = null;
  #hedges = [];
  #hasRefusedHedge = false;
  // A hedge of the current read timed out or failed, so its router may have accepted the request.
  #hasUnansweredHedge = false;

  constructor(failover, createAttempt) {
    this.#failover = failover;
    this.#createAttempt = createAttempt;
  }

  /** Opens a second attempt now. Reads continue on the first until that one answers, so it may repeat values. */
  startMove() {
    const [routerUrl] = this.#failover.listHedgeUrls();
    if (routerUrl && !this.#hedges.length) this.#startHedge(routerUrl);
  }

  /** Returns the first value that arrives. After `hedgeAfterMs`, it also asks the other routers in turn. */
  read(hedgeAfterMs) {
    return this.#read((read) => this.#sendHedges(read, hedgeAfterMs));
  }

  /**
   * Silence proves nothing here, so the first attempt stays open while a second visits the others in turn.
   * The read fails once those attempts, and the probes of the silent routers, have failed for the retry timeout.
   * `probeRouter(routerUrl, signal)` rejects unless that router answers. With `mayQueueProbes`, its timeout is no failure.
   */
  readWithoutKeepalives(intervalMs, probeRouter, mayQueueProbes) {
    const rotateHedges = (read) => this.#rotateHedges(read, intervalMs, probeRouter, mayQueueProbes);
    return this.#read(rotateHedges, rotateHedges);
  }

  abort(reason) {
    for (const read of [this.#current, ...this.#hedges.splice(0)]) read?.attempt.abort(reason);
    this.#current = null;
  }

  async #read(sendHedges, sendHedgesOfRepeat) {
    const { routerUrl } = this.#failover;
    let read = (this.#current = startRead(this.#current?.attempt ?? this.#createAttempt(routerUrl), routerUrl));
    this.#failover.startWait();
    this.#hasUnansweredHedge = this.#hasRefusedHedge = false;
    try {
      read = (await this.#raceAttempts(read, null)) ?? (await sendHedges(read)) ?? read;
      await read.settlement;
      if (read.isRefused && this.#hasUnansweredHedge && this.#current === read) {
        // If that hedge was accepted, the idempotency key attaches this repeat to its stream.
        read = this.#current = startRead(this.#createAttempt(routerUrl), routerUrl);
        read = (await sendHedgesOfRepeat?.(read)) ?? read;
      }
      const value = await read.result;
      this.#failover.recordData();
      return value;
    } catch (error) {
      this.abort();
      throw error;
    }
  }

  async #sendHedges(read, hedgeAfterMs) {
    if (hedgeAfterMs === null) return null;
    await waitForAnyRead([read], hedgeAfterMs);
    const { pool } = this.#failover;
    for (const routerUrl of read.state === "pending" ? this.#failover.listHedgeUrls() : []) {
      // A router that refuses works, and has answered what any other would.
      if (read.state !== "pending" || !this.#failover.mayHedge || this.#hasRefusedHedge) break;
      const hedge = this.#startHedge(routerUrl);
      if (await this.#raceAttempts(read, HEDGE_INTERVAL_MS)) return this.#current;
      pool.hedgeBudget -= 1;
      if (!hedge.isRefused) this.#failover.hedgedUrls.add(routerUrl);
    }
    while (this.#hedges.length && read.state === "pending") {
      if (await this.#raceAttempts(read, null)) return this.#current;
    }
    // Otherwise any open attempt is that of a move.
    if (this.#failover.hedgedUrls.size) this.#discardHedges(this.#hedges);
    return null;
  }

  async #rotateHedges(read, minIntervalMs, probeRouter, mayQueueProbes) {
    let [intervalMs, overloadStartTime, failureStartTime] = [minIntervalMs, null, null];
    for (let roundTime = performance.now() + intervalMs; !(await waitForAnyRead([read], roundTime - performance.now())); ) {
      roundTime = performance.now() + intervalMs;
      this.#failover.forgetFailures();
      let [silentUrls, hasRefusal] = [[], false];
      for (const routerUrl of this.#failover.listHedgeUrls()) {
        if (read.state !== "pending") return null;
        const hedge = this.#startHedge(routerUrl);
        // These attempts have no response timeout, so the interval also bounds the wait after a refusal.
        if (await this.#raceAttempts(read, intervalMs, intervalMs)) return hedge;
        if (hedge.state === "pending") silentUrls.push(routerUrl);
        hasRefusal ||= hedge.isRefused;
        this.#discardHedges(this.#hedges);
        // A router may answer 429 before it has read the body, so only a lasting overload ends the call.
        overloadStartTime = hedge.error?.status === 429 ? (overloadStartTime ?? performance.now()) : null;
        const isFinal = overloadStartTime === null || performance.now() - overloadStartTime >= this.#failover.pool.retryTimeoutMs;
        if (hedge.isRefused && isFinal && !(await waitForAnyRead([read], intervalMs))) {
          this.#failover.routerUrl = routerUrl;
          throw hedge.error;
        }
      }
      const [probeTime, timeoutMs] = [performance.now(), Math.min(minIntervalMs, RESPONSE_TIMEOUT_MS)];
      if (!hasRefusal && (await areRoutersSilent(new Set([read.routerUrl, ...silentUrls]), probeRouter, mayQueueProbes, timeoutMs, read))) {
        [failureStartTime, intervalMs] = [failureStartTime ?? probeTime, minIntervalMs];
        roundTime = Math.min(roundTime, probeTime + intervalMs);
        if (performance.now() - failureStartTime >= this.#failover.pool.retryTimeoutMs) {
          this.#failover.giveUp();
          throw new TypeError(`every router has failed for ${this.#failover.pool.retryTimeoutMs} ms`);
        }
      } else {
        failureStartTime = null;
        // An answer starts anew after both attempts were on silent routers, so one interval must finally hold it.
        if (silentUrls.length && overloadStartTime === null) intervalMs *= 2;
      }
    }
    return null;
  }

  /** Waits until an attempt ends. Returns the hedge that has replaced `first`, if any. Those that fail are aborted. */
  async #raceAttempts(first, timeoutMs, timeoutAfterRefusalMs = null) {
    const hedges = this.#hedges;
    if (!hedges.length) return null;
    const findWinner = () => hedges.find((hedge) => hedge.state === "succeeded");
    await waitForAnyRead([first, ...hedges], timeoutMs);
    if (first.state === "succeeded" && !findWinner()) return null;
    if (first.state === "failed") {
      const firstSuccess = startRead({ read: () => Promise.any(hedges.map((hedge) => hedge.result)) });
      await waitForAnyRead([firstSuccess], first.isRefused ? timeoutAfterRefusalMs : timeoutMs);
    }
    const winner = findWinner();
    if (winner) {
      [hedges[hedges.indexOf(winner)], this.#current] = [first, winner];
      this.#failover.routerUrl = winner.routerUrl;
      this.switchCount += 1;
    }
    this.#discardHedges(hedges.filter((hedge) => winner || hedge.state === "failed"));
    return winner;
  }

  #startHedge(routerUrl) {
    this.#hedges.push(startRead(this.#createAttempt(routerUrl), routerUrl));
    return this.#hedges.at(-1);
  }

  #discardHedges(hedges) {
    this.#hedges = this.#hedges.filter((hedge) => !hedges.includes(hedge));
    for (const hedge of hedges) {
      if (hedge.isRefused) this.#hasRefusedHedge = true;
      else this.#hasUnansweredHedge = true;
      hedge.attempt.abort();
    }
  }
}

/** Returns whether one of the reads has succeeded or failed within `timeoutMs`, which may be null. */
async function waitForAnyRead(reads, timeoutMs) {
  let timer;
  const timeout = new Promise((resolve) => (timer = timeoutMs === null ? null : setTimeout(resolve, Math.max(timeoutMs, 0))));
  await Promise.race([...reads.map((read) => read.settlement), timeout]);
  clearTimeout(timer);
  return reads.some((read) => read.state !== "pending");
}

/** Returns whether no probe succeeds within `timeoutMs`, and `read` stays pending meanwhile. */
async function areRoutersSilent(routerUrls, probeRouter, mayQueueProbes, timeoutMs, read) {
  if (read.state !== "pending") return false;
  const controller = new AbortController();
  const probes = startRead({ read: () => Promise.any([...routerUrls].map((url) => probeRouter(url, controller.signal))) });
  await waitForAnyRead([read, probes], timeoutMs);
  const isSilent = read.state === "pending" && (probes.state === "pending" ? !mayQueueProbes : probes.state !== "succeeded");
  controller.abort();
  return isSilent;
}

function startRead(attempt, routerUrl) {
  const read = { attempt, routerUrl, state: "pending", result: attempt.read() };
  read.settlement = read.result.then(
    () => (read.state = "succeeded"),
    (error) => Object.assign(read, { state: "failed", error, isRefused: error?.status < 500 }),
  );
  return read;
}

/** One HTTP request. Each wait has its own timeout, so time spent in the caller's loop does not count. */
class Attempt {
  /** The router refused or redirected the request. After any other 503, its stream may still be accepted. */
  outcome = { isRejected: false };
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
    const url = new URL(this.#routerUrl + this.#path);
    if (pool.originToken && url.origin !== location.origin) url.searchParams.set("origin_token", pool.originToken);
    const request = fetch(url.href, {
      ...this.#options,
      headers: { ...this.#options.headers, Authorization: `Bearer ${pool.apiKey}` },
      // Chromium otherwise queues a request behind an identical one that a silent router never answers.
      cache: "no-store",
      signal: this.#controller.signal,
    });
    const response = await this.waitFor(request, this.#responseTimeoutMs);
    if (response.status === 200 || response.status === 204) return response;
    const document = await this.waitFor(response.json(), this.#responseTimeoutMs).catch(() => null);
    const fallback = { code: "http_error", message: `status=${response.status}, probably from a proxy` };
    const error = new ApiError(response.status, document?.error?.code ? document.error : fallback);
    this.outcome.isRejected = error.status < 500 || error.code === "redirected";
    throw Object.assign(error, { retryAfterMs: 1000 * Number(response.headers.get("Retry-After")) || 0 });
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
    const response = await this.sendRequest();
    return response.status === 204 ? null : JSON.parse(await readBodyText(response, this.waitFor.bind(this)));
  }
}

/** `waitFor(promise, timeoutMs)` applies to each chunk, so a slow download continues. */
export async function readBodyText(response, waitFor) {
  const [reader, decoder] = [response.body?.getReader(), new TextDecoder()];
  let text = "";
  for (let chunk; reader && !(chunk = await waitFor(reader.read(), RESPONSE_TIMEOUT_MS)).done; ) {
    text += decoder.decode(chunk.value, { stream: true });
  }
  return text + decoder.decode();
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
  if (block.startsWith(": move")) return { name: "move", data: block.split(" ").slice(2) };
  const lines = block.split("\n");
  const getField = (prefix) => lines.find((line) => line.startsWith(prefix))?.slice(prefix.length);
  return { name: getField("event: "), data: JSON.parse(getField("data: ") ?? "null") };
}

/** Returns a new idempotency key. */
export function generateKey() {
  // Unlike `crypto.randomUUID`, this also exists on pages that are not served over TLS.
  return crypto.getRandomValues(new Uint32Array(4)).join("-");
}

/** Returns early if `signal` aborts. */
function sleep(milliseconds, signal) {
  return new Promise((resolve) => {
    const endSleep = () => {
      clearTimeout(timer);
      signal?.removeEventListener("abort", endSleep);
      resolve();
    };
    const timer = setTimeout(endSleep, milliseconds);
    signal?.addEventListener("abort", endSleep);
  });
}
