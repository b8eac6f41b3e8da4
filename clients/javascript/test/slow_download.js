// Prints the content of one message, without any retry.

import { NobleflowClient } from "../nobleflow.js";

const { url } = JSON.parse(process.argv[2]);
const client = new NobleflowClient({ routerUrls: [url], apiKey: "key", retryTimeoutMs: 0 });
console.log(JSON.stringify((await client.getMessage("receipt")).content));
