// Reads one answer and prints a JSON line for each part, while the Python test that started it injects faults.
// The SDK readers mirror those in tests/integration/test_openai_sdks.py.

import { NobleflowClient } from "nobleflow";
import { createFetch } from "nobleflow/fetch";
import OpenAI from "openai";

const { reader, urls, api_key: apiKey, model, max_tokens: maxTokens, options } = JSON.parse(process.argv[2]);
const messages = [{ role: "user", content: "Tell me about tides." }];
const request = { model, messages, max_tokens: maxTokens, ignore_eos: true };
const sdks = urls.map((url) => new OpenAI({ baseURL: `${url}/v1`, apiKey }));

const readers = {
  async *native() {
    const stream = new NobleflowClient({ routerUrls: urls, apiKey, ...options }).createStream(request);
    for await (const tokens of stream) yield { receipt: stream.receipt, text: tokens.text };
    yield { token_count: stream.done.token_count };
  },

  async *cancellation() {
    const client = new NobleflowClient({ routerUrls: urls, apiKey, ...options });
    const stream = client.createStream(request);
    for await (const tokens of stream) {
      yield { text: tokens.text };
      break;
    }
    yield { token_count: (await client.cancelStream(stream.receipt)).token_count };
  },

  async *transport() {
    // An aborted connection must close even after a collection.
    setInterval(gc, 20).unref();
    const sdk = new OpenAI({ apiKey, fetch: createFetch({ routerUrls: urls, ...options }), maxRetries: 0 });
    for await (const { choices } of await sdk.chat.completions.create({ ...request, stream: true })) {
      if (choices[0].delta.content) yield { text: choices[0].delta.content };
    }
  },

  async *chat() {
    const chunks = await sdks[0].chat.completions.create({ ...request, stream: true, stream_options: { include_usage: true } });
    for await (const { id, choices, usage } of chunks) {
      yield usage ? { token_count: usage.completion_tokens } : { receipt: id, text: choices[0].delta.content ?? "" };
    }
  },

  async *completion() {
    const { id, choices, usage } = await sdks[0].chat.completions.create(request);
    yield { receipt: id, text: choices[0].message.content, token_count: usage.completion_tokens };
  },

  async *responses() {
    let receipt = null;
    let cursor = -1;
    for (const sdk of sdks) {
      try {
        const events = receipt
          ? await sdk.responses.retrieve(receipt, { stream: true, starting_after: cursor }, { maxRetries: 8 })
          : await sdk.responses.create({ model, input: messages, max_output_tokens: maxTokens, ignore_eos: true, stream: true });
        for await (const event of events) {
          receipt ??= event.response.id;
          cursor = event.sequence_number;
          yield { receipt, text: event.delta ?? "", sequence_number: cursor, token_count: event.response?.usage?.output_tokens };
        }
        return;
      } catch (error) {
        if (error.code === "no_replacement" || sdk === sdks.at(-1)) throw error;
      }
    }
  },

  async *responseHelper() {
    const response = await sdks[0].responses.stream({ model, input: messages }).finalResponse();
    yield { receipt: response.id, text: response.output_text, token_count: response.usage.output_tokens };
  },
};

try {
  for await (const record of readers[reader]()) console.log(JSON.stringify(record));
} catch (error) {
  console.log(JSON.stringify({ error: error.constructor.name, code: error.code, message: error.message }));
}
