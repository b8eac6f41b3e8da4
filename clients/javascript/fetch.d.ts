export interface FetchOptions {
  /** Without `/v1`. They are tried in this order. */
  routerUrls: string | string[];
  /** With "key_hash", the API key decides which router is tried first. Default: "order". */
  routerChoice?: "order" | "key_hash";
  /** The silence after which a stream is also read from another router; null turns that off. Default: 1200. */
  hedgeAfterMs?: number | null;
  /** The silence after which a connection has failed. Default: 3000. */
  idleTimeoutMs?: number;
  /** The time without progress after which a request fails. Default: 60000. */
  retryTimeoutMs?: number;
}

/** Returns a `fetch` for OpenAI clients whose requests continue on another router when theirs fails. */
export function createFetch(options: FetchOptions): typeof fetch;
