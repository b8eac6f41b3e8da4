// Tells the user why something failed, and what to do next.

import { formatCount } from "./dom.js";
import { ClusterUnreachableError, StreamInterruptedError } from "./nobleflow.js";

export const WRONG_KEY = "The API key is wrong or revoked. Enter a valid one under Credentials.";
export const NO_ROUTER = "No router answers. Check your connection, or wait until the service is back.";

export function isTransient(error) {
  return error instanceof ClusterUnreachableError || error.status === 429;
}

/** Explains why `request` was not accepted. `client` is asked for the cause where the error code leaves it open. */
export async function describeRefusal(client, request, error) {
  if (error.code === "unauthorized") return WRONG_KEY;
  if (error.code === "insufficient_balance") return describeBalance(client, request);
  if (error.code === "concurrency_limit") return "The wallet has too many open answers. Send again when one has ended.";
  if (error.code === "too_large") return "The conversation is too long for the model. Shorten the prompt, or start a new chat.";
  if (!isTransient(error)) return `The request was refused: ${error.message}`;
  const service = await client.fetchJson("/v1/service").catch(() => null);
  if (!service) return NO_ROUTER;
  if (!service.is_ledger_available) return "The ledger is down, so no credits can be reserved. Send again in a minute.";
  if (!service.online_models.includes(request.model)) {
    return `No worker of ${request.model} is online. Send again later, or choose another model.`;
  }
  if (error.code === "overloaded") return "All workers are busy. Send again in a moment.";
  return "The routers cannot store a new answer now. Send again in a moment.";
}

/** Explains why an accepted answer cannot be read to its end. */
export function describeStreamError(error) {
  if (error instanceof StreamInterruptedError) {
    const cause = error.code === "no_replacement" ? "no worker was found to continue" : "its routers were lost";
    return `interrupted, because ${cause}. Send the prompt again.`;
  }
  if (error.code === "expired") return "and the rest has expired. Send the prompt again.";
  return `stopped. ${error.code === "unauthorized" ? WRONG_KEY : error.message}`;
}

/** Returns what the user must know about an answer that ended with `reason`, or null. */
export function describeEnd(reason, availableCredits) {
  if (reason === "invalid_prompt") return "The model cannot take this conversation. Shorten the prompt, or start a new chat.";
  if (reason === "length" && availableCredits === 0) return "The answer stopped because the wallet is empty. Deposit credits.";
  return null;
}

async function describeBalance(client, { max_tokens: maxTokens }) {
  const wallet = await client.getWallet().catch(() => null);
  const balance = wallet ? `${formatCount(wallet.available)} credits` : "too few credits";
  if (!maxTokens) return `The wallet has ${balance} available. Deposit credits, then send again.`;
  const need = `a long answer reserves ${formatCount(maxTokens)}`;
  return `The wallet has ${balance} available, and ${need}. Deposit credits, or turn off Long answers.`;
}
