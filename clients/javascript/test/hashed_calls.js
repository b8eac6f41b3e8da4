// Makes calls with `routerChoice: "key_hash"`, as tests/unit/client/test_key_hashing.py does in Python.

import { NobleflowClient } from "nobleflow";
import { createFetch } from "nobleflow/fetch";
import OpenAI from "openai";

const { reader, urls, calls, model } = JSON.parse(process.argv[2]);
const request = { model, messages: [{ role: "user", content: "Hello" }] };
const options = { routerUrls: urls, routerChoice: "key_hash", hedgeAfterMs: null };
const fetch = createFetch(options);

for (const [apiKey, callCount] of calls) {
  const client = new NobleflowClient({ apiKey, ...options });
  const sdk = new OpenAI({ apiKey, fetch, maxRetries: 0 });
  for (let index = 0; index < callCount; index++) {
    await (reader === "native" ? client.createStream(request).readText() : sdk.chat.completions.create(request));
  }
}
