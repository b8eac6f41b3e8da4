// Makes calls of the OpenAI SDK through our fetch, one after the other. Mirrors tests/support/transport_calls.py.

import { createFetch } from "nobleflow/fetch";
import OpenAI from "openai";

const { urls, api_key: apiKey, base_url: baseURL, model, calls, options } = JSON.parse(process.argv[2]);
const sdk = new OpenAI({ apiKey, baseURL, fetch: createFetch({ routerUrls: urls, ...options }) });

async function readText({ max_tokens, stream, closes_at_once: closesAtOnce, timeout_seconds: timeoutSeconds, max_retries: maxRetries }) {
  const request = { model, messages: [{ role: "user", content: "Hello" }], max_tokens, stream, ignore_eos: true };
  const result = await sdk.chat.completions.create(request, { timeout: 1000 * timeoutSeconds, maxRetries });
  if (!stream) return result.choices[0].message.content;
  let text = "";
  if (closesAtOnce) result.controller.abort();
  else for await (const chunk of result) text += chunk.choices[0].delta.content ?? "";
  return text;
}

for (const call of calls) console.log(JSON.stringify(await readText(call).catch((error) => error.constructor.name)));
