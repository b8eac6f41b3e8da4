// Reads a native stream of the text "abcd" in unusual ways, and prints what each read returns.

import { setTimeout as sleep } from "node:timers/promises";
import { NobleflowClient } from "../nobleflow.js";

const { scenario } = JSON.parse(process.argv[2]);
const client = new NobleflowClient({ routerUrls: "http://router.invalid", apiKey: "key", hedgeAfterMs: null, idleTimeoutMs: 600000 });
const describeError = (error) => error.message;

async function* generateEvents(firstOffset) {
  for (let offset = firstOffset; offset < 4; offset += 1) {
    await sleep(1);
    yield Buffer.from(`event: tokens\ndata: ${JSON.stringify({ offset, token_ids: [offset], texts: ["abcd"[offset]] })}\n\n`);
  }
  yield Buffer.from("event: done\ndata: {}\n\n");
}
const respondWithEvents = async (url) => new Response(generateEvents(Number(new URL(url).searchParams.get("after")) + 1));
globalThis.fetch = respondWithEvents;

const scenarios = {
  readConcurrently() {
    const stream = client.resumeStream("receipt");
    return Promise.all([stream.readText(), stream.readText().catch(describeError)]);
  },
  async readAfterSuspendedIteration() {
    const stream = client.resumeStream("receipt");
    const iterator = stream[Symbol.asyncIterator]();
    return [(await iterator.next()).value.text, await stream.readText(), await iterator.next().catch(describeError)];
  },
  async resumeAfterString() {
    return [await client.resumeStream("receipt", { after: "1" }).readText()];
  },
  async resumeAfterProxyRefusal() {
    globalThis.fetch = async () => {
      globalThis.fetch = respondWithEvents;
      return new Response(null, { status: 429 });
    };
    return [await client.resumeStream("receipt").readText()];
  },
};

console.log(JSON.stringify(await scenarios[scenario]()));
