// Tells the user why something failed, and what to do next.

import { formatCount, sleep } from "./dom.js";
import { ClusterUnreachableError, StreamInterruptedError } from "./nobleflow.js";

export const WRONG_KEY = "The API key is wrong or revoked. Enter a valid one under Credentials.";
export const NO_ROUTER = "No router answers. Check your connection, or wait until the service is back.";
const NO_LEDGER = "The ledger is down, so no credits can be reserved. Send again in a minute.";
const RELEASE_ADVICE = "Send again when it has ended, or cancel it in its tab. If that tab was closed, it ends within minutes.";
// The router that is asked may learn of a revocation this much later than the one that cancelled the answer.
const REVOCATION_DELAY_MS = 1500;

export function isTransient(error) {
  return error instanceof ClusterUnreachableError || error.status === 429;
}

/** Returns whether the last attempt ended without a router's response. A proxy's error is none. */
export function isUnanswered(error) {
  return error instanceof ClusterUnreachableError && error.cause.code !== "unavailable";
}

/**
 * Explains why `request` was refused, as a notice for `ClusterMonitor`. `client` is asked for the cause where the
 * error code leaves it open.
 */
export async function describeRefusal(client, request, error) {
  if (error.code === "unauthorized") return { message: WRONG_KEY };
  if (error.code === "insufficient_balance") return describeBalance(client, request);
  if (error.code === "budget_exceeded") return describeBudget(client, request);
  if (error.code === "model_not_allowed") return { message: `The API key may not use ${request.model}. Choose another model, or enter another key under Credentials.` };
  if (error.code === "concurrency_limit") return { message: "The wallet has too many open answers. Send again when one has ended." };
  if (error.code === "rate_limit_exceeded") return { message: "The API key has reached its limit for this minute. Send again later." };
  if (error.code === "content_policy_violation") {
    return { message: "The conversation breaks the service's content policy, and nothing was charged. Change the prompt, or start a new chat." };
  }
  if (error.code === "too_large" && error.message.includes("tokens_per_minute=")) {
    const step = request.max_tokens ? "Turn off Long answers" : "Shorten the prompt, start a new chat";
    return { message: `The request needs more tokens than the API key may use in a minute. ${step}, or have the key's limit raised.` };
  }
  if (error.code === "too_large") {
    return { message: "The conversation is too long for the model. Shorten the prompt, or start a new chat." };
  }
  if (!isTransient(error)) return { message: `The request was refused: ${error.message}` };
  const service = await client.fetchJson("/v1/service").catch(() => null);
  // Only a router that reaches the ledger can read the wallet.
  if (!service?.is_ledger_available) return { message: service ? NO_LEDGER : NO_ROUTER, isResolved: ({ wallet }) => Boolean(wallet) };
  const hasWorker = (observation) => observation.service?.online_models.includes(request.model);
  if (!hasWorker({ service })) {
    return { message: `No worker of ${request.model} is online. Send again later, or choose another model.`, isResolved: hasWorker };
  }
  if (error.code === "overloaded") return { message: "All workers are busy. Send again in a moment." };
  return { message: "The service cannot start a new answer now. Send again in a moment." };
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

/** Returns the cause and the next step for an answer that ended early without the user's doing, or null. */
export async function describeEnd(client, { end: { reason }, isCancelled }) {
  if (reason === "invalid_prompt") return "The model cannot take this conversation. Shorten the prompt, or start a new chat.";
  if (reason === "abandoned") return "The answer ended because this page was closed or offline for too long. Send the prompt again.";
  if (reason !== "cancelled" || isCancelled) return null;
  await sleep(REVOCATION_DELAY_MS);
  const isRevoked = await client.fetchJson("/v1/service").then(() => false, (error) => error.status === 401);
  if (isRevoked) return "The answer stopped because the API key was revoked. Enter a valid one under Credentials.";
  return "The answer was cancelled from outside this tab. Send the prompt again.";
}

/** Explains why an open answer gets no tokens. */
export async function describeStall(client, model) {
  const service = await client.fetchJson("/v1/service").catch(() => null);
  if (!service) return "reconnecting";
  if (service.online_models.includes(model)) return "waiting for tokens";
  return "no worker is online; the answer ends unless one joins within 10 seconds";
}

/** Explains why an answer stopped for lack of credits. Returns null if another token is affordable. */
export function describeExhaustion(wallet, tokenCredits) {
  if (wallet?.available < tokenCredits) return describeEmptyWallet(wallet);
  if (!(wallet?.key?.available < tokenCredits)) return null;
  if (wallet.key.balance < tokenCredits) return "The answer stopped because the API key's budget is used up. Have the budget raised.";
  return `The answer stopped because the rest of the API key's budget is held by another answer. ${RELEASE_ADVICE}`;
}

function describeEmptyWallet({ reserved }) {
  if (!reserved) return "The answer stopped because the wallet is empty. Deposit credits.";
  return `The answer stopped because the remaining credits are held by another answer. ${RELEASE_ADVICE}`;
}

/** Returns the fewest credits with which `request` is accepted. See docs/prices.md. */
async function computeRequiredCredits(client, { model, messages, max_tokens: maxTokens }) {
  const price = (await client.fetchJson(`/v1/models/${encodeURIComponent(model)}`).catch(() => null))?.price;
  const byteCount = new Blob(messages.map((message) => message.content)).size;
  const promptTokenCount = Math.floor(byteCount / 4) + 4 * messages.length;
  const promptCredits = Math.ceil((promptTokenCount * (price?.prompt_credits_per_thousand_tokens ?? 0)) / 1000);
  return promptCredits + (maxTokens ?? 1) * (price?.output_credits_per_token ?? 1);
}

async function describeBalance(client, request) {
  const [wallet, requiredCredits] = await Promise.all([client.getWallet().catch(() => null), computeRequiredCredits(client, request)]);
  const isResolved = (observation) => observation.wallet?.available >= requiredCredits;
  if (isResolved({ wallet })) return { message: "The credits were held by another answer, and are free now. Send again." };
  return { message: describeMissingCredits(wallet, requiredCredits, request.max_tokens), isResolved };
}

async function describeBudget(client, request) {
  const [wallet, requiredCredits] = await Promise.all([client.getWallet().catch(() => null), computeRequiredCredits(client, request)]);
  const isResolved = (observation) => observation.wallet?.key?.available >= requiredCredits;
  if (isResolved({ wallet })) return { message: "The API key's budget was held by another answer, and is free now. Send again." };
  if (wallet?.key?.balance >= requiredCredits) return { message: `The API key's budget is held by another answer. ${RELEASE_ADVICE}`, isResolved };
  const remainder = wallet?.key ? `${formatCount(wallet.key.balance)} credits` : "too few credits";
  const step = request.max_tokens && wallet?.key?.balance !== 0 ? "Have it raised, or turn off Long answers" : "Have it raised, then send again";
  return { message: `The API key's budget has ${remainder} left. ${step}.`, isResolved };
}

function describeMissingCredits(wallet, requiredCredits, maxTokens) {
  if (wallet?.balance >= requiredCredits) {
    return `${formatCount(wallet.reserved)} of the wallet's ${formatCount(wallet.balance)} credits are held by another answer. ${RELEASE_ADVICE}`;
  }
  const balance = wallet ? `${formatCount(wallet.available)} credits` : "too few credits";
  if (!maxTokens) return `The wallet has ${balance} available. Deposit credits, then send again.`;
  const need = `a long answer reserves ${formatCount(requiredCredits)}`;
  return `The wallet has ${balance} available, and ${need}. Deposit credits, or turn off Long answers.`;
}
