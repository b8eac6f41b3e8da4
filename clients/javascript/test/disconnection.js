// The JavaScript cases of tests/unit/client/test_disconnection.py.

import OpenAI from "openai";
import { createFetch } from "../fetch.js";
import { NobleflowClient } from "../nobleflow.js";

const { scenario, urls: routerUrls, api_key: apiKey, receipt, request } = JSON.parse(process.argv[2]);

const scenarios = {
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
