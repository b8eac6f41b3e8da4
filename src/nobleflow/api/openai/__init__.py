"""The OpenAI-compatible encodings of streams: Chat Completions, Responses and the model list."""
