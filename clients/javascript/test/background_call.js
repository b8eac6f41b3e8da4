// Creates a background response through our fetch, and prints its id or the error's status.

import OpenAI from "openai";
import { createFetch } from "../fetch.js";

const { url, api_key: apiKey } = JSON.parse(process.argv[2]);
const sdk = new OpenAI({ apiKey, baseURL: url, fetch: createFetch({ routerUrls: [url], hedgeAfterMs: null }) });
const response = sdk.responses.create({ model: "model", input: "Hello", background: true });
console.log(JSON.stringify(await response.then(({ id }) => id, ({ status }) => status)));
