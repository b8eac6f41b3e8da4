// Abandons a native stream that has no receipt. At its exit, it prints the status that each close report got.

import assert from "node:assert";
import { mock } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { NobleflowClient } from "../nobleflow.js";

const { scenario } = JSON.parse(process.argv[2]);
const [client, controller] = [new NobleflowClient({ routerUrls: "http://router.invalid", apiKey: "key", retryTimeoutMs: 0 }), new AbortController()];
const [reportStatuses, refusals, requestKeys] = [[], [], new Set()];
let createResponse = () => new Response(null, { status: 502 });
globalThis.fetch = async (url, { headers }) => {
  requestKeys.add(headers["Idempotency-Key"]);
  if (!url.endsWith("/close")) return createResponse();
  reportStatuses.push(refusals.shift() ?? 204);
  return new Response(null, { status: reportStatuses.at(-1) });
};
process.on("exit", () => console.log(JSON.stringify(reportStatuses)));

async function failRead(options) {
  const stream = client.createStream({}, { signal: controller.signal, ...options });
  await assert.rejects(stream.readText());
  return stream;
}

async function waitForReport(runStep) {
  for (let count = 0; count < 600 && !reportStatuses.includes(204); count += 1) await sleep(50, runStep?.());
  assert(reportStatuses.includes(204));
}

/** Returns the number of keys after each of four reads that fail. Only the last comes 30 s after the previous one. */
async function readAfterDelays(request) {
  const [stream, keyCounts] = [client.createStream(request), []];
  mock.timers.enable({ apis: ["setTimeout"] });
  for (const delayMs of [0, 29000, 29000, 30000]) {
    mock.timers.tick(delayMs);
    let isPending = true;
    const read = assert.rejects(stream.readText()).finally(() => (isPending = false));
    // A withdrawn request first waits for the release of its credits.
    while (await new Promise(setImmediate).then(() => isPending)) mock.timers.tick(10);
    await read;
    keyCounts.push(requestKeys.size);
  }
  createResponse = () => new Response('event: accepted\ndata: {"receipt": "receipt"}\n\nevent: done\ndata: {}\n\n');
  await stream.readText();
  return keyCounts;
}

const scenarios = {
  async waitAfterTimeout() {
    assert.deepEqual(await readAfterDelays({}), [1, 1, 1, 2]);
  },
  async waitAfterBackgroundTimeout() {
    assert.deepEqual(await readAfterDelays({ background: true }), [1, 1, 1, 1]);
  },
  async repeatRefusedReport() {
    refusals.push(503, 429);
    createResponse = () => Promise.reject(controller.abort() ?? controller.signal.reason);
    await failRead();
    await waitForReport();
  },
  async abortAfterTimeout() {
    globalThis.stream = await failRead();
    controller.abort();
    await waitForReport();
  },
  async dropAfterTimeout() {
    await failRead().then(() => null);
    await waitForReport(gc);
  },
  async exitAfterTimeout() {
    globalThis.stream = await failRead();
  },
  async exitAfterRefusal() {
    createResponse = () => new Response(null, { status: 402 });
    await failRead();
  },
  async exitAfterLateReceipt() {
    const stream = await failRead();
    createResponse = () => new Response('event: accepted\ndata: {"receipt": "receipt"}\n\nevent: done\ndata: {}\n\n');
    await stream.readText();
    controller.abort();
  },
  async exitWithOwnKey() {
    await failRead({ idempotencyKey: "key", attemptIndex: 0 });
  },
};

await scenarios[scenario]();
