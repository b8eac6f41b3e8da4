// A fetch for OpenAI clients whose requests continue on another router when theirs fails. See docs/openai.md.

// A router answers or refuses within about 4 s, and sends no keepalive before that.
const RESPONSE_TIMEOUT_MS = 6000;
// A request that does not stream is silent until its end, like a paused router. After this it attaches elsewhere.
const WHOLE_ANSWER_TIMEOUT_MS = 10000;
const BACKOFF_MS = 500;
const RESUMABLE_ERROR_CODES = ["unavailable", "concurrency_limit"];
const LAST_EVENT_TYPES = ["response.completed", "response.incomplete"];

/** Every request goes to the routers, whatever the client's base URL. */
export function createFetch({ routerUrls, idleTimeoutMs = 2000, retryTimeoutMs = 60000 }) {
  const urls = [routerUrls].flat().map((url) => new URL(url).href.replace(/\/$/, ""));
  if (urls.length === 0) throw new TypeError("routerUrls must hold at least one URL");
  // The caller may install the result as the global fetch.
  const routers = { urls, idleTimeoutMs, retryTimeoutMs, preferredIndex: 0, fetch: globalThis.fetch.bind(globalThis) };
  return async (input, init) => {
    const request = new Request(input, init);
    return new Call(routers, request, await request.text(), init?.signal ?? input.signal).getResponse();
  };
}

/** One call of the client, as attempts on several routers. */
class Call {
  #routers;
  #method;
  #path;
  #query;
  #headers;
  #body;
  #fields;
  #cancelsOnClose;
  #callerSignal;
  #routerIndex;
  #suggestedIndexes = [];
  #closure = new AbortController();
  #attempt = null;
  #failureCount = 0;
  #firstFailureAt = 0;
  #isStreaming = false;
  #isFinished = false;
  #receipt = null;
  #sequenceNumber = null;

  constructor(routers, request, body, signal) {
    const { pathname, searchParams } = new URL(request.url);
    if (!pathname.includes("/v1/")) throw new TypeError(`the path ${pathname} must contain /v1/`);
    this.#routers = routers;
    this.#routerIndex = routers.preferredIndex;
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
    if (addsKey) this.#headers.set("Idempotency-Key", crypto.getRandomValues(new Uint32Array(4)).join("-"));
    this.#cancelsOnClose = addsKey && !this.#fields?.background;
  }

  async getResponse() {
    this.#callerSignal?.throwIfAborted();
    this.#callerSignal?.addEventListener("abort", this.#close);
    try {
      const response = await this.#sendAttempts();
      if (!this.#isStreaming) return response;
      const events = this.#readEvents(response);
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
  async #sendAttempts() {
    for (;;) {
      try {
        const response = await this.#sendAttempt();
        const { status, headers } = response;
        const isEventStream = status === 200 && /text\/event-stream/.test(headers.get("Content-Type"));
        const body = isEventStream ? null : await this.#waitFor(response.text(), RESPONSE_TIMEOUT_MS);
        const isRetryable = status >= 500 && headers.get("X-Should-Retry") !== "false";
        if (isRetryable || (this.#isStreaming && !isEventStream)) {
          this.#isFinished = !isRetryable && status !== 429;
          throw new TypeError(`status=${status} with body=${body.slice(0, 400)}`);
        }
        this.#routers.preferredIndex = this.#routerIndex;
        this.#isStreaming = isEventStream;
        return isEventStream ? response : new Response(body || null, response);
      } catch (error) {
        await this.#handleFailure(error);
      }
    }
  }

  #sendAttempt() {
    let [method, path, body] = [this.#method, this.#path, this.#body];
    let timeoutMs = this.#awaitsWholeAnswer ? WHOLE_ANSWER_TIMEOUT_MS : RESPONSE_TIMEOUT_MS;
    if (this.#sequenceNumber !== null) {
      timeoutMs = this.#routers.idleTimeoutMs;
      this.#query.set("stream", true);
      this.#query.set("starting_after", this.#sequenceNumber);
      if (method === "POST") {
        [method, path, body] = ["GET", `${path}/${this.#receipt}`, undefined];
        this.#query.set("include_usage", Boolean(this.#fields.stream_options?.include_usage));
      }
    }
    this.#closure.signal.throwIfAborted();
    this.#attempt = new AbortController();
    const url = `${this.#routers.urls[this.#routerIndex]}${path}${this.#query.size ? "?" : ""}${this.#query}`;
    const init = { method, headers: this.#headers, body, signal: this.#attempt.signal, redirect: "error" };
    return this.#waitFor(this.#routers.fetch(url, init), timeoutMs);
  }

  async *#readEvents(response) {
    try {
      while (!this.#isFinished) {
        try {
          yield* this.#readBody(response);
        } catch (error) {
          if (this.#isFinished && !this.#closure.signal.aborted) return;
          await this.#handleFailure(error);
          response = await this.#sendAttempts();
        }
      }
    } finally {
      this.#finish();
    }
  }

  /** Yields each complete event, so that a cut one is never passed on. Throws if the router cannot continue. */
  async *#readBody(response) {
    const reader = response.body.pipeThrough(new TextDecoderStream()).getReader();
    for (let buffer = ""; ; ) {
      const { done, value } = await this.#waitFor(reader.read(), this.#routers.idleTimeoutMs);
      if (done) break;
      const events = (buffer + value).split("\n\n");
      buffer = events.pop();
      for (const event of events) {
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
      const indexes = (event.error.router_urls ?? []).map((url) => this.#routers.urls.indexOf(url));
      this.#suggestedIndexes = indexes.filter((index) => index >= 0);
      throw new TypeError(event.error.message);
    }
    this.#failureCount = 0;
    this.#receipt ??= (event.response ?? event).id;
    this.#sequenceNumber = event.sequence_number ?? this.#sequenceNumber;
    this.#isFinished ||= data === "[DONE]" || Boolean(event.error) || LAST_EVENT_TYPES.includes(event.type);
  }

  async #waitFor(promise, timeoutMs) {
    const attempt = this.#attempt;
    const timer = setTimeout(() => attempt.abort(new SilenceError(`the router was silent for ${timeoutMs} ms`)), timeoutMs);
    try {
      return await promise;
    } finally {
      clearTimeout(timer);
    }
  }

  /** Selects the next router, and waits once all have failed. Throws if no attempt may follow. */
  async #handleFailure(error) {
    this.#closure.signal.throwIfAborted();
    this.#attempt.abort();
    const { urls, retryTimeoutMs } = this.#routers;
    if (this.#failureCount === 0 || (this.#awaitsWholeAnswer && error instanceof SilenceError)) {
      [this.#failureCount, this.#firstFailureAt] = [0, performance.now()];
    }
    this.#failureCount += 1;
    this.#routerIndex = this.#suggestedIndexes.shift() ?? (this.#routerIndex + 1) % urls.length;
    const isRoundComplete = this.#failureCount % urls.length === 0;
    if (this.#isFinished || (isRoundComplete && performance.now() - this.#firstFailureAt >= retryTimeoutMs)) throw error;
    if (isRoundComplete) await new Promise((resolve) => setTimeout(resolve, (BACKOFF_MS * (1 + Math.random())) / 2));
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
    this.#attempt?.abort(this.#closure.signal.reason);
    const { urls, idleTimeoutMs, fetch } = this.#routers;
    for (let count = 0; needsCancellation && count < urls.length; count += 1) {
      const url = `${urls[(this.#routerIndex + count) % urls.length]}/v1/streams/${this.#receipt}/cancel`;
      const init = { method: "POST", headers: this.#headers, signal: AbortSignal.timeout(idleTimeoutMs), redirect: "error" };
      const response = await fetch(url, init).catch(() => null);
      if (response?.status < 500) return;
    }
  };
}

class SilenceError extends TypeError {}

/** A body that is not JSON is sent as it is, and the router refuses it. */
function parseFields(body) {
  try {
    return JSON.parse(body);
  } catch {
    return null;
  }
}
