"""The load of applications: plain OpenAI SDKs, conversations, tools, schemas, prices and limits of keys."""
