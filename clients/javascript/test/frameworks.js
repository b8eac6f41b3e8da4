// Frameworks that use tools or schemas, as their manuals show. Each checks its result, and the output tokens that it was
// told of are printed as a JSON line. Mirrors tests/support/integration/agent_frameworks.py.

import assert from "node:assert/strict";
import { createOpenAI } from "@ai-sdk/openai";
import { generateText, Output, stepCountIs, streamText, tool } from "ai";
import { createFetch } from "nobleflow/fetch";
import OpenAI from "openai";
import { zodResponseFormat } from "openai/helpers/zod";
import { z } from "zod";

const { api_keys: apiKeys, urls, model, crew_size: crewSize } = JSON.parse(process.argv[2]);
const prompt = "Who is on the boat?";
const Crew = z.object({ sailors: z.array(z.object({ name: z.string(), age: z.number().int().min(16).max(99) })).length(crewSize) });

const applications = {
  async parseChat(options) {
    const messages = [{ role: "user", content: prompt }];
    const completion = await new OpenAI(options).chat.completions.parse({ model, messages, response_format: zodResponseFormat(Crew, "crew") });
    assert.equal(completion.choices[0].message.parsed.sailors.length, crewSize);
    return completion.usage.completion_tokens;
  },

  async streamVercelTools(options) {
    const crews = [];
    const registerCrew = tool({ description: "Register the crew.", inputSchema: Crew, execute: (crew) => crews.push(crew) });
    const result = streamText({
      model: createOpenAI(options)(model),
      prompt,
      tools: { registerCrew },
      stopWhen: stepCountIs(3),
      providerOptions: { openai: { parallelToolCalls: false } },
    });
    for await (const part of result.fullStream) if (part.type.endsWith("error")) throw part.error;
    assert.deepEqual([crews.length, (await result.steps).length, await result.finishReason], [1, 2, "stop"]);
    return (await result.totalUsage).outputTokens;
  },

  async generateVercelObject(options) {
    const result = await generateText({ model: createOpenAI(options).chat(model), prompt, output: Output.object({ schema: Crew }) });
    assert.equal(result.output.sailors.length, crewSize);
    return result.usage.outputTokens;
  },
};

console.log(JSON.stringify({ is_loaded: true }));
await Promise.all(
  Object.entries(apiKeys).map(async ([name, apiKey]) => {
    const tokenCount = await applications[name]({ apiKey, baseURL: `${urls[0]}/v1`, fetch: createFetch({ routerUrls: urls }) });
    console.log(JSON.stringify({ name, token_count: tokenCount }));
  }),
);
