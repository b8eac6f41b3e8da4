// The JavaScript cases of tests/unit/client/test_disconnection.py.

import OpenAI from "openai";
import { createFetch } from "../fetch.js";
import { createRouterPool, Failover, NobleflowClient } from "../nobleflow.js";

const { scenario, urls: routerUrls, api_key: apiKey, receipt, request, body_bytes: bodyBytes, is_hedged: isHedged } = JSON.parse(process.argv[2]);

function buildEventResponse(body) {
  return new Response(body, { headers: { "Content-Type": "text/event-stream", "X-Request-Id": "receipt" } });
}

const scenarios = {
  /** The first request is accepted. The second and the first report of the close fail. */
  async abortDuringBackoff() {
    const [controller, paths] = [new AbortController(), []];
    globalThis.fetch = async (url) => {
      const requestCount = paths.push(new URL(url).pathname);
      if (requestCount === 2) setImmediate(() => controller.abort());
      if ([2, 3].includes(requestCount)) throw new TypeError("fetch failed");
      return buildEventResponse('data: {"sequence_number": 1}\n\n');
    };
    const init = { method: "POST", body: '{"stream": true}', signal: controller.signal };
    const response = await createFetch({ routerUrls })(`${routerUrls[0]}/v1/responses`, init);
    const error = await response.text().then(() => null, ({ name }) => name);
    for (let count = 0; count < 200 && paths.length < 4; count += 1) await new Promise((resolve) => setTimeout(resolve, 50));
    return { error, paths: paths.slice(2) };
  },

  async iterateAfterFailedReadText() {
    const encodeTokens = (offset) => `event: tokens\ndata: ${JSON.stringify({ offset, token_ids: [1], texts: ["a"] })}\n\n`;
    const bodies = [encodeTokens(0), `${encodeTokens(1)}event: done\ndata: {}\n\n`];
    globalThis.fetch = async () => buildEventResponse(bodies.shift());
    const stream = new NobleflowClient({ routerUrls, apiKey, retryTimeoutMs: 0 }).resumeStream("receipt");
    const result = { error: await stream.readText().catch(({ name }) => name), next_offset: stream.nextOffset, offsets: [] };
    for await (const { offset } of stream) result.offsets.push(offset);
    return result;
  },

  /** Returns the timeout of each attempt, in seconds, while none gets a response. */
  async listAttemptTimeouts() {
    let now = 0;
    performance.now = () => now;
    const failover = new Failover(createRouterPool({ routerUrls, retryTimeoutMs: 2000 }), undefined, "x".repeat(bodyBytes));
    const timeouts = [];
    do {
      failover.startWait();
      if (isHedged) failover.hedgedUrls.add(routerUrls[0]);
      timeouts.push(failover.responseTimeoutMs / 1000);
      now += failover.responseTimeoutMs;
    } while (await failover.selectNextRouter());
    return timeouts;
  },

  async readById() {
    const client = new OpenAI({ apiKey, baseURL: routerUrls[0], fetch: createFetch({ routerUrls }) });
    const readEvents = async (cursor) => {
      const events = [];
      for await (const event of await client.responses.retrieve(receipt, { stream: true, starting_after: cursor })) events.push(event);
      return events;
    };
    const events = await readEvents(3);
    const eventsAfterEnd = await readEvents(events.at(-1).sequence_number);
    return { types: events.map(({ type }) => type), types_after_end: eventsAfterEnd.map(({ type }) => type) };
  },

  async abortInLoopBody() {
    const [controller, originalFetch, result] = [new AbortController(), fetch, {}];
    let requestSignal;
    globalThis.fetch = (url, options) => {
      requestSignal = options.signal;
      return originalFetch(url, options);
    };
    try {
      for await (const _ of new NobleflowClient({ routerUrls, apiKey }).createStream(request, { signal: controller.signal })) {
        controller.abort();
        result.is_request_aborted = requestSignal.aborted;
      }
    } catch (error) {
      result.error = error.name;
    }
    return result;
  },
};

console.log(JSON.stringify(await scenarios[scenario]()));
