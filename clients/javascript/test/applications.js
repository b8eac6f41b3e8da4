// Popular OpenAI clients, used as their manuals show. All given readers run at once, and each part of an answer is
// printed as a JSON line. Mirrors tests/support/integration/applications.py.

import { createFetch } from "nobleflow/fetch";
import OpenAI from "openai";

const { readers, urls, api_key: apiKey, model, max_tokens: maxTokens, resumes } = JSON.parse(process.argv[2]);
// These take seconds to load.
const importFor = (library, name) => (readers.some((reader) => reader.startsWith(library)) ? import(name) : {});
const { createOpenAI } = await importFor("vercel", "@ai-sdk/openai");
const { generateText, streamText } = await importFor("vercel", "ai");
const { ChatOpenAI } = await importFor("langchain", "@langchain/openai");

const prompt = "Tell me about tides.";
const messages = [{ role: "user", content: prompt }];
const createOptions = () => ({ apiKey, baseURL: `${urls[0]}/v1`, fetch: resumes ? createFetch({ routerUrls: urls }) : undefined });

const libraries = {
  async *sdk(api) {
    const sdk = new OpenAI(createOptions());
    if (api === "chat") {
      const chunks = await sdk.chat.completions.create({ model, messages, max_tokens: maxTokens, stream: true });
      for await (const chunk of chunks) yield chunk.choices[0].delta.content ?? "";
    } else if (api === "responses") {
      for await (const event of sdk.responses.stream({ model, input: prompt, max_output_tokens: maxTokens })) yield event.delta ?? "";
    } else {
      yield (await sdk.responses.create({ model, input: prompt, max_output_tokens: maxTokens })).output_text;
    }
  },

  async *langchain(api) {
    const chat = new ChatOpenAI({ model, apiKey, maxTokens, useResponsesApi: api === "responses", configuration: createOptions() });
    if (api === "whole") yield (await chat.invoke(prompt)).text;
    else for await (const chunk of await chat.stream(prompt)) yield chunk.text;
  },

  async *vercel(api) {
    const provider = createOpenAI(createOptions());
    const request = { model: api === "chat" ? provider.chat(model) : provider(model), messages, maxOutputTokens: maxTokens };
    if (api === "whole") {
      yield (await generateText(request)).text;
    } else if (api === "conversation") {
      const { response } = await generateText(request);
      const secondTurn = await generateText({ ...request, messages: [...messages, ...response.messages, ...messages] });
      yield JSON.stringify({ body: secondTurn.request.body, input_tokens: secondTurn.usage.inputTokens });
    } else {
      for await (const part of streamText(request).fullStream) {
        if (part.type === "error") throw part.error;
        if (part.type === "text-delta") yield part.text;
      }
    }
  },

  async *stop() {
    for await (const text of libraries.sdk("chat")) if (text) break;
  },
};

async function printAnswer(reader) {
  const [library, api] = reader.split(" ");
  try {
    for await (const text of libraries[library](api)) console.log(JSON.stringify({ reader, text }));
  } catch (error) {
    console.log(JSON.stringify({ reader, error: error.constructor.name, message: error.message }));
  }
}

console.log(JSON.stringify({ is_loaded: true }));
await Promise.all(readers.map(printAnswer));
