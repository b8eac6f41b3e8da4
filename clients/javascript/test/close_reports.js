// Closes a stream, and prints the path of every request. The mock `fetch` answers before any timer can run.

import { createFetch } from "../fetch.js";

const paths = [];
globalThis.fetch = async (url) => {
  paths.push(new URL(url).pathname);
  if (paths.length > 1) return new Response(null, { status: 204 });
  return new Response(new ReadableStream(), { headers: { "Content-Type": "text/event-stream", "X-Request-Id": "receipt" } });
};
process.on("exit", () => console.log(JSON.stringify(paths)));

const routerUrls = ["http://first.invalid", "http://second.invalid"];
const body = JSON.stringify({ stream: true });
const response = await createFetch({ routerUrls })(`${routerUrls[0]}/v1/chat/completions`, { method: "POST", body });
await response.body.cancel();
