export interface Message {
  role: "system" | "user" | "assistant" | "tool";
  content: string;
  tool_calls?: { id: string; type: "function"; function: { name: string; arguments: string } }[];
  tool_call_id?: string;
}

export interface StreamRequest {
  model: string;
  messages?: Message[];
  prompt_token_ids?: number[];
  max_tokens?: number;
  background?: boolean;
  stop?: string | string[];
  ignore_eos?: boolean;
  temperature?: number;
  top_p?: number;
  top_k?: number;
  seed?: number;
  frequency_penalty?: number;
  presence_penalty?: number;
  service_tier?: string;
  /** These four are as in OpenAI's Chat Completions. */
  response_format?: object;
  tools?: object[];
  tool_choice?: string | object;
  parallel_tool_calls?: boolean;
}

export interface Tokens {
  offset: number;
  token_ids: number[];
  texts: string[];
  text: string;
}

export interface Done {
  token_count: number;
  reason: "stop" | "length" | "invalid_prompt" | "cancelled" | "abandoned";
}

export interface Stream extends AsyncIterable<Tokens> {
  readonly receipt: string | null;
  readonly resumeToken: string | null;
  readonly serviceTier: "priority" | "default" | null;
  readonly nextOffset: number;
  readonly done: Done | null;
  readonly routerUrl: string;
  readonly reconnectCount: number;
  readText(): Promise<string>;
}

export interface Assignment {
  epoch: number;
  worker_id: string;
  start_offset: number;
  cause: string;
  assigned_at: number;
}

export interface Receipt {
  state: "reserved" | "settled";
  reserved: number;
  token_count: number;
  charged: number;
  refunded: number;
  paid_worker_id: string | null;
  paid_amount: number;
  prompt_token_count: number;
  prompt_credits: number;
  output_credits_per_token: number;
  worker_share_percent: number;
}

export class NobleflowClient {
  constructor(options: {
    routerUrls: string | string[];
    apiKey: string;
    routerChoice?: "order" | "key_hash";
    hedgeAfterMs?: number | null;
    idleTimeoutMs?: number;
    retryTimeoutMs?: number;
  });
  createStream(
    request: StreamRequest,
    options?: { idempotencyKey?: string; attemptIndex?: number; signal?: AbortSignal; onAccept?: (receipt: string) => void },
  ): Stream;
  resumeStream(receipt: string, options?: { after?: number; signal?: AbortSignal }): Stream;
  cancelStream(receipt: string): Promise<{ receipt: string; token_count: number; reason?: Done["reason"] }>;
  withdrawRequest(idempotencyKey: string): Promise<void>;
  getMessage(receipt: string): Promise<Message & { reasoning_content?: string }>;
  getAssignments(receipt: string): Promise<Assignment[]>;
  getReceipt(receipt: string): Promise<Receipt>;
  addRouterUrls(routerUrls: string | string[]): void;
  getWallet(): Promise<{
    balance: number;
    reserved: number;
    available: number;
    key?: { balance: number; available: number; models: string[] | null; tokens_per_minute: number | null };
  }>;
  listModels(): Promise<string[]>;
  fetchJson(path: string, method?: "GET" | "POST", hedgeAfterMs?: number | null): Promise<unknown>;
}

export function generateKey(): string;

export class NobleflowError extends Error {}
export class ApiError extends NobleflowError {
  readonly status: number;
  readonly routerUrls: string[];
  readonly code: string;
}
export class StreamInterruptedError extends NobleflowError {
  readonly tokenCount: number;
  readonly code: string;
}
export class ClusterUnreachableError extends NobleflowError {}
