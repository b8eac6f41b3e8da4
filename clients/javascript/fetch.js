// A fetch for OpenAI clients whose requests continue on another router when theirs fails. See docs/openai.md.

import { createRouterPool, Failover, generateKey, HedgedReader, isFinalReportStatus, readBodyText, runAfterDelayOrAtExit, sendCloseReport } from "./nobleflow.js";

// A request that does not stream is silent until its end, like a paused router. After this it also goes elsewhere.
const WHOLE_ANSWER_HEDGE_MS = 10000;
// The SDK waits at most 8 s before it repeats a call that got no response.
const FAILED_CALL_RETENTION_MS = 10000;
// It finds the last route in a path. The base URL may have one too, and the SDK escapes the slashes of an id.
const ROUTE_PATTERN = /.*(\/(chat\/completions|responses|models)(\/.*)?)$/;
const RESUMABLE_ERROR_CODES = ["unavailable", "concurrency_limit"];
// The repeat of an accepted request never gets these.
const WALLET_LIMIT_CODES = ["concurrency_limit", "rate_limit_exceeded"];
const LAST_EVENT_TYPES = ["response.completed", "response.incomplete"];
// All that a caller gets if it resumes after the last event.
const END_COMMENT = ": end";

/** Every request goes to the routers, whatever the client's base URL. */
export function createFetch(options) {
  // The caller may install the result as the global fetch.
  const pool = { ...createRouterPool(options), fetch: globalThis.fetch.bind(globalThis), failedCalls: new FailedCalls() };
  return async (input, init) => {
    const request = new Request(input, init);
    return new Call(pool, request, await request.text(), { redirect: request.redirect, signal: input.signal, ...init }).getResponse();
  };
}

/** Tells the SDK's retry how the call that it repeats has failed. Identical calls are interchangeable. */
class FailedCalls {
  #entries = new Set();

  /** `entry` has the retry's `identity`, and the `key` to continue with or the `error` that ended all attempts. */
  addCall(entry, handleMissingRetry) {
    this.#entries.add(entry);
    runAfterDelayOrAtExit((isExiting) => this.#entries.delete(entry) && handleMissingRetry(isExiting), FAILED_CALL_RETENTION_MS);
  }

  takeCall(identity) {
    const entry = [...this.#entries].findLast((candidate) => candidate.identity === identity);
    this.#entries.delete(entry);
    return entry;
  }

  hasCall(entry) {
    return this.#entries.has(entry);
  }
}

/** One call of the client, as attempts on several routers. */
class Call {
  #pool;
  #failover;
  #reader;
  #method;
  #path;
  #query;
  #headers;
  #body;
  #fields;
  #cancelsOnClose;
  #init;
  #describeIdentity;
  #ownsKey;
  #attemptCount = 0;
  #finalErrorCount = 0;
  #closure = new AbortController();
  #isStreaming = false;
  #isFinished = false;
  #receipt = null;
  #sequenceNumber = null;

  constructor(pool, request, body, init) {
    const { pathname, searchParams } = new URL(request.url);
    this.#pool = pool;
    this.#failover = new Failover(pool, this.#closure.signal, body, request.headers.get("Authorization")?.replace(/^Bearer /, ""));
    this.#reader = new HedgedReader(this.#failover, this.#createAttempt);
    this.#method = request.method;
    // The path of the client's base URL, which may come from its environment, is replaced with /v1.
    this.#path = `/v1${ROUTE_PATTERN.exec(pathname)?.[1] ?? pathname.split("/v1").at(-1)}`;
    this.#query = searchParams;
    this.#body = body || undefined;
    this.#fields = parseFields(body);
    // With `redirect: "error"`, Node.js 20 ignores the signal once the garbage collector has run.
    this.#init = { ...init, redirect: init.redirect === "error" ? "manual" : init.redirect };
    const retryCount = Number(request.headers.get("X-Stainless-Retry-Count"));
    const identityHeaders = ["Authorization", "Idempotency-Key"].map((name) => request.headers.get(name));
    this.#describeIdentity = (increment) => `${retryCount + increment} ${request.url} ${identityHeaders} ${body}`;
    this.#headers = new Headers(request.headers);
    this.#headers.delete("Content-Length");
    this.#headers.set("Nobleflow-Resumable", "true");
    this.#ownsKey = request.method === "POST" && !request.headers.has("Idempotency-Key");
    this.#cancelsOnClose = this.#ownsKey && this.#fields !== null && !this.#fields.background;
  }

  async getResponse() {
    const { signal } = this.#init;
    signal?.throwIfAborted();
    signal?.addEventListener("abort", this.#close);
    const earlierCall = this.#pool.failedCalls.takeCall(this.#describeIdentity(0));
    const key = earlierCall?.key ?? generateKey();
    const startTime = performance.now();
    if (this.#ownsKey) this.#headers.set("Idempotency-Key", key);
    if (earlierCall) this.#attemptCount = 1;
    try {
      // The SDK's retries would otherwise multiply the retry timeout.
      if (earlierCall?.error) throw earlierCall.error;
      const response = await this.#readResponse();
      // After an error status, the SDK's retry gets a new key.
      if (!response.ok) this.#reportCloseByKey();
      if (!this.#isStreaming) return response;
      const events = this.#readEvents();
      const body = new ReadableStream({
        async pull(controller) {
          const { done, value } = await events.next();
          if (done) controller.close();
          else controller.enqueue(new TextEncoder().encode(value));
        },
        cancel: this.#close,
      });
      return new Response(body, response);
    } catch (error) {
      const entry = { identity: this.#describeIdentity(1), key, error: signal?.aborted ? null : error };
      this.#pool.failedCalls.addCall(entry, (isExiting) => this.#reportCloseByKey(isExiting));
      // The SDK's retry then starts at another router, because this one may be paused.
      if (signal?.aborted && performance.now() - startTime > this.#pool.idleTimeoutMs) {
        this.#pool.overloadTimes.set(this.#failover.routerUrl, performance.now());
      }
      // An abort may be the SDK's timeout. After a failed attempt, its retry might not arrive before the cancellation.
      if (signal?.aborted && this.#attemptCount === 1) this.#sendRevocableReport(entry);
      throw error;
    } finally {
      if (!this.#isStreaming) this.#finish();
    }
  }

  get #awaitsWholeAnswer() {
    return this.#fields !== null && !this.#fields.stream && !this.#fields.background;
  }

  /** Returns the first event stream or complete response that needs no retry. */
  async #readResponse() {
    for (;;) {
      try {
        const response = await (this.#awaitsWholeAnswer
          ? this.#reader.readWithoutKeepalives(WHOLE_ANSWER_HEDGE_MS, this.#probeRouter, this.#mayQueueProbes)
          : this.#reader.read(this.#failover.hedgeAfterMs));
        this.#failover.recordProgress();
        this.#isStreaming = isEventStream(response);
        this.#receipt = this.#isStreaming ? response.headers.get("X-Request-Id") : null;
        return response;
      } catch (error) {
        if (error instanceof RefusalError) {
          this.#failover.recordProgress();
          // The SDK's retry is a new call, which then starts at another router.
          if (error.errorCode === "overloaded") this.#pool.overloadTimes.set(this.#failover.routerUrl, performance.now());
          return error.response;
        }
        await this.#handleFailure(error);
      }
    }
  }

  #createAttempt = (routerUrl) => {
    let [method, path, body] = [this.#method, this.#path, this.#body];
    if (this.#ownsKey || method === "DELETE") this.#headers.set("Nobleflow-Attempt", this.#attemptCount++);
    let timeoutMs = this.#awaitsWholeAnswer ? null : this.#failover.responseTimeoutMs;
    if (this.#sequenceNumber !== null) {
      timeoutMs = this.#pool.idleTimeoutMs;
      this.#query.set("stream", true);
      this.#query.set("starting_after", this.#sequenceNumber);
      if (method === "POST") {
        [method, path, body] = ["GET", `${path}/${this.#receipt}`, undefined];
        this.#query.set("include_usage", Boolean(this.#fields.stream_options?.include_usage));
      }
    }
    this.#closure.signal.throwIfAborted();
    const url = `${routerUrl}${path}${this.#query.size ? "?" : ""}${this.#query}`;
    const redirectHeaders = method === "POST" ? this.#failover.takeRedirectHeaders() : {};
    const headers = new Headers([...this.#headers, ...Object.entries(redirectHeaders)]);
    const init = { ...this.#init, method, headers, body };
    const countFinalError = () => this.#finalErrorCount++;
    return new Attempt(this.#pool, url, init, timeoutMs, this.#isStreaming, countFinalError, this.#hidesEarlierOutcome);
  };

  /** A dispatcher or a browser may limit its connections, and a probe then waits behind healthy calls. */
  get #mayQueueProbes() {
    return Boolean(this.#init.dispatcher) || !globalThis.process?.versions?.node;
  }

  /** A router answers it without the ledger or a quorum, also behind a load balancer. */
  #probeRouter = async (routerUrl, signal) => {
    const response = await this.#pool.fetch(`${routerUrl}/v1/models`, { ...this.#init, method: "GET", headers: this.#headers, body: null, signal });
    await response.text();
    if (response.status >= 500) throw new TypeError(`routerUrl=${routerUrl} answered with status=${response.status}`);
  };

  /**
   * Whether a refusal came before the key's lookup, although no close report would end an earlier attempt.
   * The SDK would repeat the call with a new key, and start a second stream.
   */
  #hidesEarlierOutcome = (status, code) => {
    const isBeforeLookup = [408, 429].includes(status) && !WALLET_LIMIT_CODES.includes(code);
    return isBeforeLookup && this.#ownsKey && !this.#cancelsOnClose && this.#attemptCount > this.#finalErrorCount + 1;
  };

  async *#readEvents() {
    try {
      while (!this.#isFinished) {
        try {
          yield* this.#readBody();
        } catch (error) {
          if (this.#isFinished && !this.#closure.signal.aborted) return;
          await this.#handleFailure(error);
        }
      }
    } finally {
      this.#finishAndReport();
    }
  }

  /** Yields each complete event, so that a cut one is never passed on. Throws if the router cannot continue. */
  async *#readBody() {
    for (;;) {
      const result = await this.#reader.read(this.#isFinished ? null : this.#pool.hedgeAfterMs);
      if (result === null) break;
      for (const event of Array.isArray(result) ? result : []) {
        const data = event.split("\n").find((line) => line.startsWith("data: "));
        if (!data) {
          this.#isFinished ||= event.endsWith(END_COMMENT);
          continue;
        }
        this.#recordEvent(data.slice("data: ".length));
        yield `${event}\n\n`;
      }
    }
    if (!this.#isFinished) throw new TypeError("the response ended before its last event");
  }

  #recordEvent(data) {
    const event = data === "[DONE]" ? {} : JSON.parse(data);
    if (RESUMABLE_ERROR_CODES.includes(event.error?.code)) {
      throw Object.assign(new TypeError(event.error.message), { routerUrls: event.error.router_urls });
    }
    this.#failover.recordProgress();
    this.#receipt = (event.response ?? event).id ?? this.#receipt;
    this.#sequenceNumber = event.sequence_number ?? this.#sequenceNumber;
    this.#isFinished ||= data === "[DONE]" || Boolean(event.error) || LAST_EVENT_TYPES.includes(event.type);
  }

  /** Selects the next router, after any backoff. Throws if no attempt may follow. */
  async #handleFailure(error) {
    this.#closure.signal.throwIfAborted();
    this.#reader.abort();
    if (error instanceof RefusalError || !(await this.#failover.selectNextRouter(error.routerUrls, error.retryableStatus))) {
      this.#closure.signal.throwIfAborted();
      this.#isFinished ||= this.#isStreaming; // With the receipt, the application can still resume the stream.
      throw error;
    }
    this.#closure.signal.throwIfAborted();
  }

  #finish() {
    this.#isFinished = true;
    this.#init.signal?.removeEventListener("abort", this.#close);
  }

  #close = async () => {
    this.#closure.abort(this.#init.signal?.reason);
    this.#reader.abort(this.#closure.signal.reason);
    await this.#finishAndReport();
  };

  /** A router takes the close of a stream with a key for a failure, so any end before the last event is reported. */
  async #finishAndReport() {
    const needsReport = this.#cancelsOnClose && this.#receipt && !this.#isFinished;
    this.#finish();
    this.#headers.set("Nobleflow-Closed", "true");
    if (needsReport) await this.#sendReport(`/v1/streams/${this.#receipt}/cancel`);
  }

  /** Any attempt without a final error status may have started a stream. */
  #reportCloseByKey(isExiting = false) {
    if (!this.#cancelsOnClose || this.#attemptCount <= this.#finalErrorCount) return;
    // It makes the report final. A retry of the SDK may have failed without an attempt that would have set it.
    this.#headers.set("Nobleflow-Attempt", this.#attemptCount - 1);
    this.#sendReport("/v1/streams/close", isExiting);
  }

  /**
   * Without the attempt's number, the report lets a retry continue the stream within 2 s. A non-streaming retry
   * needs WHOLE_ANSWER_HEDGE_MS to get past a silent router, so such a call sends only the final report.
   */
  async #sendRevocableReport(entry) {
    if (!this.#cancelsOnClose || !this.#fields.stream) return;
    const headers = new Headers(this.#headers);
    headers.delete("Nobleflow-Attempt");
    for (const url of this.#listReportUrls("/v1/streams/close")) {
      if (!this.#pool.failedCalls.hasCall(entry)) return;
      if (await this.#postReport(url, headers, AbortSignal.timeout(this.#pool.idleTimeoutMs))) return;
    }
  }

  #sendReport(path, isExiting = false) {
    const postReport = (url, signal) => this.#postReport(url, this.#headers, signal);
    return sendCloseReport(this.#listReportUrls(path), postReport, this.#pool.idleTimeoutMs, isExiting);
  }

  #listReportUrls(path) {
    return [...new Set([this.#failover.routerUrl, ...this.#pool.urls])].map((routerUrl) => `${routerUrl}${path}`);
  }

  /** Returns whether the router's answer is final. */
  async #postReport(url, headers, signal) {
    const response = await this.#pool.fetch(url, { ...this.#init, method: "POST", headers, body: null, signal }).catch(() => null);
    response?.body?.cancel().catch(() => null);
    return isFinalReportStatus(response?.status);
  }
}

/** One request. `read` returns the response, then the events that each part of its body completes, then null. */
class Attempt {
  #controller = new AbortController();
  #values;

  constructor(...parameters) {
    this.#values = this.#readValues(...parameters);
  }

  async read() {
    return (await this.#values.next()).value ?? null;
  }

  abort(reason) {
    this.#controller.abort(reason);
  }

  async *#readValues(pool, url, init, timeoutMs, isResuming, countFinalError, hidesEarlierOutcome) {
    const request = pool.fetch(url, { ...init, signal: this.#controller.signal });
    const response = await this.#waitFor(request, timeoutMs);
    if (!isEventStream(response)) {
      const { status, headers } = response;
      const body = await readBodyText(response, this.#waitFor.bind(this));
      const isRetryable = (status >= 500 && headers.get("X-Should-Retry") !== "false") || (isResuming && status === 429);
      const message = `status=${status} with body=${body.slice(0, 400)}`;
      const { code, router_urls: routerUrls } = parseFields(body)?.error ?? {};
      const isOutcomeHidden = hidesEarlierOutcome(status, code);
      if (isRetryable || isOutcomeHidden) {
        if (code === "redirected" || isOutcomeHidden) countFinalError();
        throw Object.assign(new TypeError(message), { retryableStatus: status, routerUrls });
      }
      if (status >= 400) countFinalError();
      const result = new Response(body || null, response);
      // The final 5xx of a whole answer is the stream's result, which every attempt would get.
      const isRefusal = status >= 400 && (status < 500 || timeoutMs !== null);
      if (isResuming || isRefusal) throw Object.assign(new RefusalError(message), { status, errorCode: code, response: result });
      return result;
    }
    yield response;
    const reader = response.body.pipeThrough(new TextDecoderStream()).getReader();
    for (let incompleteEvent = ""; ; ) {
      const { done, value } = await this.#waitFor(reader.read(), pool.idleTimeoutMs);
      if (done) return null;
      const events = (incompleteEvent + value).split("\n\n");
      incompleteEvent = events.pop();
      yield events;
    }
  }

  async #waitFor(promise, timeoutMs) {
    const timer = timeoutMs && setTimeout(() => this.abort(new TypeError(`the router was silent for ${timeoutMs} ms`)), timeoutMs);
    try {
      return await promise;
    } finally {
      clearTimeout(timer);
    }
  }
}

/** A router refused the request with `response`. That is final, unless another attempt is accepted. */
class RefusalError extends TypeError {}

function isEventStream({ status, headers }) {
  return status === 200 && /text\/event-stream/.test(headers.get("Content-Type"));
}

/** A body that is not JSON is sent as it is, and the router refuses it. */
function parseFields(body) {
  try {
    return JSON.parse(body);
  } catch {
    return null;
  }
}
