// A fetch for OpenAI clients whose requests continue on another router when theirs fails. See docs/openai.md.

import { createRouterPool, Failover, generateKey, HedgedReader, RESPONSE_TIMEOUT_MS } from "./nobleflow.js";

// A request that does not stream is silent until its end, like a paused router. After this it attaches elsewhere.
const WHOLE_ANSWER_TIMEOUT_MS = 10000;
const RESUMABLE_ERROR_CODES = ["unavailable", "concurrency_limit"];
const LAST_EVENT_TYPES = ["response.completed", "response.incomplete"];

/** Every request goes to the routers, whatever the client's base URL. */
export function createFetch(options) {
  // The caller may install the result as the global fetch.
  const pool = { ...createRouterPool(options), fetch: globalThis.fetch.bind(globalThis) };
  return async (input, init) => {
    const request = new Request(input, init);
    return new Call(pool, request, await request.text(), init?.signal ?? input.signal).getResponse();
  };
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
  #callerSignal;
  #closure = new AbortController();
  #isStreaming = false;
  #isFinished = false;
  #receipt = null;
  #sequenceNumber = null;

  constructor(pool, request, body, signal) {
    const { pathname, searchParams } = new URL(request.url);
    if (!pathname.includes("/v1/")) throw new TypeError(`the path ${pathname} must contain /v1/`);
    this.#pool = pool;
    this.#failover = new Failover(pool);
    this.#reader = new HedgedReader(this.#failover, this.#createAttempt);
    this.#method = request.method;
    this.#path = pathname.slice(pathname.indexOf("/v1/"));
    this.#query = searchParams;
    this.#body = body || undefined;
    this.#fields = parseFields(body);
    this.#callerSignal = signal;
    this.#headers = new Headers(request.headers);
    this.#headers.delete("Content-Length");
    this.#headers.set("Nobleflow-Resumable", "true");
    const addsKey = request.method === "POST" && !request.headers.has("Idempotency-Key");
    if (addsKey) this.#headers.set("Idempotency-Key", generateKey());
    this.#cancelsOnClose = addsKey && !this.#fields?.background;
  }

  async getResponse() {
    this.#callerSignal?.throwIfAborted();
    this.#callerSignal?.addEventListener("abort", this.#close);
    try {
      const response = await this.#readResponse();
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
        const response = await this.#reader.read(null);
        this.#failover.recordProgress();
        this.#isStreaming = isEventStream(response);
        return response;
      } catch (error) {
        await this.#handleFailure(error);
      }
    }
  }

  #createAttempt = (routerUrl) => {
    let [method, path, body] = [this.#method, this.#path, this.#body];
    let timeoutMs = this.#awaitsWholeAnswer ? WHOLE_ANSWER_TIMEOUT_MS : RESPONSE_TIMEOUT_MS;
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
    return new Attempt(this.#pool, url, { method, headers: this.#headers, body }, timeoutMs, this.#isStreaming);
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
      this.#finish();
    }
  }

  /** Yields each complete event, so that a cut one is never passed on. Throws if the router cannot continue. */
  async *#readBody() {
    for (;;) {
      // Only a stream that has begun is hedged, because a second request for a new one would hold a second slot.
      const result = await this.#reader.read(this.#sequenceNumber === null || this.#isFinished ? null : this.#pool.hedgeAfterMs);
      if (result === null) break;
      for (const event of Array.isArray(result) ? result : []) {
        const data = event.split("\n").find((line) => line.startsWith("data: "));
        if (!data) continue;
        this.#recordEvent(data.slice("data: ".length));
        yield `${event}\n\n`;
      }
    }
    // A caller that resumes after the last event gets no event.
    this.#isFinished ||= this.#method === "GET" && this.#sequenceNumber === null;
    if (!this.#isFinished) throw new TypeError("the response ended before its last event");
  }

  #recordEvent(data) {
    const event = data === "[DONE]" ? {} : JSON.parse(data);
    if (RESUMABLE_ERROR_CODES.includes(event.error?.code)) {
      throw Object.assign(new TypeError(event.error.message), { routerUrls: event.error.router_urls });
    }
    this.#failover.recordProgress();
    this.#receipt ??= (event.response ?? event).id;
    this.#sequenceNumber = event.sequence_number ?? this.#sequenceNumber;
    this.#isFinished ||= data === "[DONE]" || Boolean(event.error) || LAST_EVENT_TYPES.includes(event.type);
  }

  /** Selects the next router, and waits once all have failed. Throws if no attempt may follow. */
  async #handleFailure(error) {
    this.#closure.signal.throwIfAborted();
    this.#reader.abort();
    if (this.#awaitsWholeAnswer && error instanceof SilenceError) this.#failover.forgetFailures();
    if (error instanceof RefusalError || !(await this.#failover.selectNextRouter(error.routerUrls))) throw error;
  }

  #finish() {
    this.#isFinished = true;
    this.#callerSignal?.removeEventListener("abort", this.#close);
  }

  /** Closing cancels a request only if it has no key, so the close of one whose key was added here must. */
  #close = async () => {
    const needsCancellation = this.#cancelsOnClose && this.#receipt && !this.#isFinished;
    this.#finish();
    this.#closure.abort(this.#callerSignal?.reason);
    this.#reader.abort(this.#closure.signal.reason);
    const { urls, idleTimeoutMs, fetch } = this.#pool;
    for (const routerUrl of needsCancellation ? new Set([this.#failover.routerUrl, ...urls]) : []) {
      const url = `${routerUrl}/v1/streams/${this.#receipt}/cancel`;
      const init = { method: "POST", headers: this.#headers, signal: AbortSignal.timeout(idleTimeoutMs), redirect: "manual" };
      const response = await fetch(url, init).catch(() => null);
      if (response?.status < 500) return;
    }
  };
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

  async *#readValues(pool, url, init, timeoutMs, isResuming) {
    // With `redirect: "error"`, Node.js 20 ignores the signal once the garbage collector has run.
    const request = pool.fetch(url, { ...init, signal: this.#controller.signal, redirect: "manual" });
    const response = await this.#waitFor(request, timeoutMs);
    if (!isEventStream(response)) {
      const { status, headers } = response;
      const body = await this.#waitFor(response.text(), RESPONSE_TIMEOUT_MS);
      const isRetryable = status >= 500 && headers.get("X-Should-Retry") !== "false";
      if (!isRetryable && !isResuming) return new Response(body || null, response);
      throw new (isRetryable || status === 429 ? TypeError : RefusalError)(`status=${status} with body=${body.slice(0, 400)}`);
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
    const timer = setTimeout(() => this.abort(new SilenceError(`the router was silent for ${timeoutMs} ms`)), timeoutMs);
    try {
      return await promise;
    } finally {
      clearTimeout(timer);
    }
  }
}

class SilenceError extends TypeError {}

/** A router refused to resume the stream, and every other would too. */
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
