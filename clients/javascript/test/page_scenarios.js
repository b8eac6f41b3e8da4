// What users do to the web page while it answers, or while the cluster fails. tests/integration/test_web_page.py runs them.

import assert from "node:assert/strict";

const PROMPT = "Why does the tide turn?";

export async function sendPrompt(page, prompt = PROMPT) {
  await page.getByLabel("Prompt").fill(prompt);
  await page.getByRole("button", { name: "Send" }).click();
}

export async function saveApiKey(page, apiKey) {
  await page.getByLabel("API key").fill(apiKey);
  await Promise.all([page.waitForEvent("load"), page.getByRole("button", { name: "Save" }).click()]);
}

export async function waitForNewTokens(page, tokenCount) {
  await page.waitForFunction(
    (expectedCount) => parseInt([...document.querySelectorAll(".summary")].at(-1).textContent) >= expectedCount,
    (await countTokens(page)) + tokenCount,
  );
}

async function countTokens(page) {
  return parseInt(await page.locator(".summary").last().textContent());
}

async function cancelAnswer(page) {
  await page.getByRole("button", { name: "Cancel" }).click();
  await page.getByRole("button", { name: "Cancel" }).waitFor({ state: "hidden" });
}

/** Returns each turn once the last is settled. */
async function readTurns(page) {
  await page.locator(".answer:last-child.settled").waitFor();
  await page.locator(".answer:not(.settled)").waitFor({ state: "detached" });
  return page.locator(".answer").evaluateAll((answers) =>
    answers.map((answer) => ({
      question: answer.previousSibling.textContent,
      text: answer.querySelector(".text").textContent,
      status: answer.querySelector(".summary span").textContent,
      charge: answer.querySelector(".charge").textContent,
      receipt: answer.querySelector(".receipt").textContent,
    })),
  );
}

async function controlNodes({ control_url: controlUrl, admin_token: adminToken }, action, ...nodeIds) {
  for (const nodeId of nodeIds) {
    const headers = { Authorization: `Bearer ${adminToken}` };
    assert.ok((await fetch(`${controlUrl}/nodes/${nodeId}/${action}`, { method: "POST", headers })).ok);
  }
}

/** Lets each new stream reach the router, and withholds the response until `release` is called. */
async function withholdAcceptance(page) {
  await page.evaluate(() => {
    const originalFetch = fetch;
    const release = Promise.withResolvers();
    window.releaseAcceptance = release.resolve;
    window.fetch = async (url, options) => {
      const response = await originalFetch(url, options);
      if (new URL(url).pathname === "/v1/streams") {
        window.isAccepted = true;
        await release.promise;
      }
      return response;
    };
  });
  return {
    waitForRouter: () => page.waitForFunction(() => window.isAccepted),
    release: () => page.evaluate(() => window.releaseAcceptance()),
  };
}

async function assertRefusal(page, expectedMessage) {
  await page.locator("#notice", { hasText: expectedMessage }).waitFor({ timeout: 20_000 });
  assert.equal(await page.getByLabel("Prompt").inputValue(), PROMPT);
  assert.equal(await page.locator(".question").count(), 0);
}

/** With `reloads`, the user first reloads the page during the outage. */
async function restoreLink(page, { reloads }, link) {
  if (reloads) await Promise.all([page.waitForEvent("load"), assert.rejects(page.reload())]);
  link.restore();
  if (reloads) await page.reload();
}

/** Waits until a router has confirmed the withdrawal of the last turn, whose prompt is back in the composer. */
async function waitForWithdrawal(page) {
  await page.locator("#send:enabled").waitFor();
  const hasPendingKey = ([name, value]) => name.startsWith("nobleflow:withdrawals") && value !== "[]";
  while ((await page.evaluate(() => Object.entries(sessionStorage))).some(hasPendingKey)) await page.waitForTimeout(100);
  assert.equal(await page.locator("#withdrawal").isVisible(), false);
  assert.equal(await page.getByLabel("Prompt").inputValue(), PROMPT);
}

async function saveScreenshot(page, name) {
  if (process.env.SCREENSHOT_DIRECTORY) await page.screenshot({ path: `${process.env.SCREENSHOT_DIRECTORY}/${name}.png` });
}

async function changeWallet({ wallet_url: walletUrl, management_token: token }, method, path, body) {
  const response = await fetch(walletUrl + path, { method, headers: { Authorization: `Bearer ${token}` }, body: JSON.stringify(body) });
  assert.ok(response.ok);
}

async function assertLastingAdvice(page, expectedAdvice) {
  await page.locator(".advice", { hasText: expectedAdvice }).waitFor();
  await readTurns(page);
  await page.reload();
  await page.locator(".advice", { hasText: expectedAdvice }).waitFor();
}

function measureHiddenPixels(page) {
  return page.locator("#conversation").evaluate((element) => element.scrollHeight - element.scrollTop - element.clientHeight);
}

export const recoveryScenarios = {
  /** The wallet has 400 credits, and changes without this tab. */
  async sharedWallet(page, parameters) {
    const waitForBalance = (text) => page.locator("#wallet", { hasText: text }).waitFor();
    await waitForBalance(/^400 credits$/);
    const otherTab = await page.context().browser().newPage();
    await otherTab.goto(parameters.url);
    await sendPrompt(otherTab);
    await waitForNewTokens(otherTab, 1);
    await otherTab.close();
    await waitForBalance("400 credits, 400 held");
    await sendPrompt(page);
    await assertRefusal(page, "400 of the wallet's 400 credits are held by another answer");
    await saveScreenshot(page, "held");

    await controlNodes(parameters, "kill", parameters.ledger_id);
    await waitForBalance("Balance unavailable");
    await controlNodes(parameters, "restart", parameters.ledger_id);
    await waitForBalance("400 credits");
    await changeWallet(parameters, "POST", "/deposits", { deposit_id: "first", amount: 1000 });
    await waitForBalance("1,400 credits");
    return {};
  },

  /** The resume window is 3 s. The model's context is 1,000 tokens. */
  async earlyEnds(page, parameters) {
    await sendPrompt(page);
    await waitForNewTokens(page, 3);
    await page.goto(new URL("/healthz", page.url()).href);
    const [walletUrl, headers] = [new URL("/v1/wallet", page.url()), { Authorization: `Bearer ${parameters.api_key}` }];
    while ((await (await fetch(walletUrl, { headers })).json()).reserved) await page.waitForTimeout(200);
    await page.goBack();
    await assertLastingAdvice(page, "closed or offline for too long. Send the prompt again.");

    await sendPrompt(page, "word ".repeat(1000));
    await assertLastingAdvice(page, "The model cannot take this conversation");

    await sendPrompt(page);
    await waitForNewTokens(page, 3);
    await changeWallet(parameters, "DELETE", "/keys/default");
    await page.locator(".advice", { hasText: "the API key was revoked. Enter a valid one" }).waitFor();
    await saveScreenshot(page, "ends");
    return {};
  },

  async noWorkers(page, parameters) {
    await sendPrompt(page);
    await waitForNewTokens(page, 3);
    await Promise.all(parameters.worker_ids.map((workerId) => controlNodes(parameters, "kill", workerId)));
    await page.locator(".summary", { hasText: "no worker is online" }).waitFor();
    await saveScreenshot(page, "no-workers");
    return readTurns(page);
  },

  /** The page is 320 pixels wide, and was opened while only the first router ran. */
  async phoneAfterOutage(page, parameters) {
    const [ownRouterId, ...otherRouterIds] = parameters.router_ids;
    await saveApiKey(page, parameters.api_key);
    await page.locator("#send:enabled").waitFor();
    await controlNodes(parameters, "restart", ...otherRouterIds);
    for (const url of parameters.router_urls) {
      while (!(await fetch(`${url}/readyz`).catch(() => null))?.ok) await page.waitForTimeout(200);
    }
    // Without a worker, the page's own router would refuse, and another would serve the answer from its start.
    const headers = { Authorization: `Bearer ${parameters.api_key}` };
    const getService = async () => (await fetch(`${parameters.router_urls[0]}/v1/service`, { headers })).json();
    while (!(await getService()).online_models.length) await page.waitForTimeout(200);
    // A hedge that wins would have the same effect.
    const isOtherRoutersStream = (url) => url.origin !== parameters.router_urls[0] && url.pathname.startsWith("/v1/streams");
    await page.route(isOtherRoutersStream, (route) => route.abort());
    await sendPrompt(page, PROMPT.repeat(12));
    await waitForNewTokens(page, 5);
    await page.unroute(isOtherRoutersStream);
    await controlNodes(parameters, "kill", ownRouterId);
    await page.locator(".parts .router").waitFor();
    const heights = await page.locator(".parts li > *").evaluateAll((cells) => cells.map((cell) => cell.offsetHeight));
    assert.ok(Math.max(...heights) <= 40, `a cell has more than two lines: ${heights}`);

    await page.getByLabel("Prompt").fill("pasted ".repeat(10));
    await waitForNewTokens(page, 20);
    assert.ok((await measureHiddenPixels(page)) < 2);
    assert.ok((await page.getByLabel("Prompt").boundingBox()).width > 250);
    assert.ok(await page.evaluate(() => document.documentElement.scrollHeight <= innerHeight));
    await saveScreenshot(page, "phone");
    await page.locator("#conversation").evaluate((element) => (element.scrollTop -= 30));
    await waitForNewTokens(page, 5);
    assert.ok((await measureHiddenPixels(page)) >= 29);
    await cancelAnswer(page);
    return readTurns(page);
  },

  /** Three turns, of which the last is reloaded before its acceptance and mid-answer, and left for another page. */
  async reload(page) {
    await page.locator("#send:enabled").waitFor();
    for (const prompt of ["one", "two"]) {
      await sendPrompt(page, prompt);
      await waitForNewTokens(page, 3);
      await cancelAnswer(page);
    }
    const acceptance = await withholdAcceptance(page);
    await sendPrompt(page, "three");
    await acceptance.waitForRouter();
    await page.reload();
    await waitForNewTokens(page, 10);
    await page.getByLabel("Prompt").fill("a draft");
    await page.reload();
    await waitForNewTokens(page, 10);
    await page.goto(new URL("/healthz", page.url()).href);
    await page.goBack();
    await waitForNewTokens(page, 10);
    await cancelAnswer(page);
    const turns = await readTurns(page);
    await page.reload();
    assert.deepEqual(await readTurns(page), turns);
    assert.equal(await page.getByLabel("Prompt").inputValue(), "a draft");

    const request = page.waitForRequest("**/v1/streams*");
    await sendPrompt(page, "four");
    const expectedContents = [...turns.flatMap((turn) => [turn.question, turn.text]), "four"];
    assert.deepEqual((await request).postDataJSON().messages.map((message) => message.content), expectedContents);
    await waitForNewTokens(page, 1);
    await cancelAnswer(page);
    const allTurns = await readTurns(page);
    await page.getByRole("button", { name: "New chat" }).click();
    await page.reload();
    await page.locator("#send:enabled").waitFor();
    assert.equal(await page.locator(".question").count(), 0);
    return allTurns;
  },

  /** A double click on Send, and then Cancel, each while the acceptance is on its way. */
  async slowAcceptance(page) {
    await page.getByLabel("Long answers").uncheck();
    let acceptance = await withholdAcceptance(page);
    await page.getByLabel("Prompt").fill(PROMPT);
    await page.getByRole("button", { name: "Send" }).dblclick({ delay: 50 });
    await acceptance.waitForRouter();
    await acceptance.release();
    await readTurns(page);

    await page.reload();
    acceptance = await withholdAcceptance(page);
    await sendPrompt(page);
    await acceptance.waitForRouter();
    await page.getByRole("button", { name: "Cancel" }).click();
    await acceptance.release();
    await waitForWithdrawal(page);
    return readTurns(page);
  },

  /** The link is cut between the acceptance and the receipt's arrival. */
  async outageAfterSend(page, parameters, link) {
    await page.locator("#send:enabled").waitFor();
    const [receipt] = await Promise.all([link.cutAtAcceptance(), sendPrompt(page)]);
    await page.locator(".summary", { hasText: "check your connection" }).waitFor();
    assert.deepEqual(await page.locator(".question").allTextContents(), [PROMPT]);
    assert.equal(await page.locator("#notice").isVisible(), false);
    await restoreLink(page, parameters, link);
    return { receipt, turns: await readTurns(page) };
  },

  /** With `is_long`, the Cancel follows the request's timeout, and the outage lasts until the answer is settled. */
  async cancelDuringOutage(page, parameters, link) {
    await page.locator("#send:enabled").waitFor();
    const [receipt] = await Promise.all([link.cutAtAcceptance(), sendPrompt(page)]);
    if (parameters.is_long) await page.locator(".summary", { hasText: "check your connection" }).waitFor();
    await cancelAnswer(page);
    await page.locator("#withdrawal", { hasText: "Keep this tab open" }).waitFor();
    await saveScreenshot(page, "withdrawal");
    const [receiptUrl, headers] = [new URL(`/v1/receipts/${receipt}`, page.url()), { Authorization: `Bearer ${parameters.api_key}` }];
    const isSettled = async () => (await (await fetch(receiptUrl, { headers })).json()).state === "settled";
    while (parameters.is_long && !(await isSettled())) await page.waitForTimeout(200);
    await restoreLink(page, parameters, link);
    await waitForWithdrawal(page);
    await page.locator("#wallet", { hasText: /^100,000 credits$/ }).waitFor();
    return receipt;
  },

  /** The uplink has 4,000 bytes/s, which the request shares with its hedges. */
  async slowUpload(page) {
    await page.getByLabel("Long answers").uncheck();
    await page.locator("#send:enabled").waitFor();
    const session = await page.context().newCDPSession(page);
    await session.send("Network.enable");
    await session.send("Network.emulateNetworkConditions", { offline: false, latency: 0, downloadThroughput: -1, uploadThroughput: 4000 });
    await sendPrompt(page, "word ".repeat(3000));
    await waitForNewTokens(page, 1);
    await page.evaluate(() => document.getElementById("cancel").click());
    return readTurns(page);
  },

  /** The page is 320 pixels wide. */
  async controls(page) {
    const getFocusedId = () => page.evaluate(() => document.activeElement.id);
    await sendPrompt(page);
    assert.equal(await getFocusedId(), "prompt");
    await waitForNewTokens(page, 1);
    await cancelAnswer(page);
    assert.equal(await getFocusedId(), "prompt");

    await page.getByRole("button", { name: "Credentials" }).click();
    const apiKey = await page.getByLabel("API key").inputValue();
    await page.getByLabel("API key").fill("discarded");
    await page.getByRole("button", { name: "Close" }).click();
    await page.getByRole("button", { name: "Credentials" }).click();
    assert.equal(await page.getByLabel("API key").inputValue(), apiKey);
    return page.locator("header :is(button, select)").evaluateAll((controls) => controls.map((control) => control.offsetHeight));
  },

  /** The wallet has 5 credits, and the cluster has one worker. */
  async resolvedNotices(page, parameters) {
    const waitUntilResolved = () => page.locator("#notice").waitFor({ state: "hidden" });
    await sendPrompt(page);
    await assertRefusal(page, "The wallet has 5 credits available");
    await changeWallet(parameters, "POST", "/deposits", { deposit_id: "first", amount: 1000 });
    await waitUntilResolved();
    await controlNodes(parameters, "kill", parameters.worker_id);
    await page.locator("#operator-error", { hasText: "No worker is connected" }).waitFor();
    const headers = { Authorization: `Bearer ${parameters.api_key}` };
    for (const url of parameters.router_urls) {
      while ((await (await fetch(`${url}/v1/service`, { headers })).json()).online_models.length) await page.waitForTimeout(200);
    }
    await sendPrompt(page);
    await assertRefusal(page, "No worker of nobleflow-sim is online");
    await controlNodes(parameters, "restart", parameters.worker_id);
    await waitUntilResolved();
    return {};
  },

  async killOwnRouter(page, parameters) {
    await saveApiKey(page, parameters.api_key);
    await sendPrompt(page);
    await page.locator(".summary", { hasText: "streaming" }).waitFor();
    await controlNodes(parameters, "kill", parameters.router_ids[0]);
    await page.locator(".parts .router").waitFor();
    return readTurns(page);
  },

  async cancelOnPausedRouter(page, parameters) {
    await sendPrompt(page);
    await waitForNewTokens(page, 20);
    await controlNodes(parameters, "pause", parameters.router_ids[0]);
    const shownTokenCount = await page.evaluate(() => {
      document.getElementById("cancel").click();
      return parseInt(document.querySelector(".summary").textContent);
    });
    return { shown_token_count: shownTokenCount, turns: await readTurns(page) };
  },

  /** The cluster has no workers. Each refusal must name its cause and leave the prompt in the composer. */
  async refusals(page, parameters) {
    await page.getByLabel("Prompt").fill(PROMPT);
    await page.getByRole("button", { name: "Credentials" }).click();
    await saveApiKey(page, "wrong-key");
    await assertRefusal(page, "The API key is wrong");
    await page.getByRole("button", { name: "Credentials" }).click();
    await saveApiKey(page, parameters.api_key);
    const send = () => page.getByRole("button", { name: "Send" }).click();
    await send();
    await assertRefusal(page, "No worker of nobleflow-sim is online");
    await controlNodes(parameters, "kill", parameters.ledger_id);
    await send();
    await assertRefusal(page, "The ledger is down");
    await controlNodes(parameters, "restart", parameters.ledger_id);
    await page.locator("#notice").waitFor({ state: "hidden", timeout: 60_000 });
    await controlNodes(parameters, "kill", ...parameters.router_ids);
    await send();
    await page.locator(".summary", { hasText: "no router answers; check your connection" }).waitFor();
    await cancelAnswer(page);
    await controlNodes(parameters, "restart", ...parameters.router_ids);
    await waitForWithdrawal(page);
    return {};
  },

  /** The wallet has 30 credits. A token costs 4, and the prompt of 9 tokens costs 9. */
  async smallWallet(page) {
    await sendPrompt(page);
    await assertRefusal(page, "The wallet has 30 credits available, and a long answer reserves 1,609");
    await page.getByLabel("Long answers").uncheck();
    await sendPrompt(page);
    await page.locator(".advice", { hasText: "The answer stopped because the wallet is empty" }).waitFor();
    return readTurns(page);
  },

  /** Each of `api_keys` has one limit. */
  async limitedKeys(page, { api_keys: apiKeys }) {
    const useKey = async (apiKey) => {
      await page.getByRole("button", { name: "Credentials" }).click();
      await saveApiKey(page, apiKey);
    };
    await useKey(apiKeys.tokens);
    await page.locator("#model").selectOption("nobleflow-sim");
    await sendPrompt(page);
    await assertRefusal(page, "more tokens than the API key may use in a minute. Turn off Long answers");

    await useKey(apiKeys.models);
    await page.waitForFunction(() => document.getElementById("model").value === "second");
    await page.locator("#model").selectOption("nobleflow-sim");
    await sendPrompt(page);
    await assertRefusal(page, "The API key may not use nobleflow-sim. Choose another model");

    await useKey(apiKeys.budget);
    await sendPrompt(page);
    await assertRefusal(page, "The API key's budget has 5 credits left. Have it raised, or turn off Long answers.");
    await page.getByLabel("Long answers").uncheck();
    await sendPrompt(page);
    await page.locator(".advice", { hasText: "The answer stopped because the API key's budget is used up" }).waitFor();
    return {};
  },

  async cancelOffline(page, parameters) {
    await sendPrompt(page);
    await waitForNewTokens(page, 1);
    await controlNodes(parameters, "kill", ...parameters.router_ids);
    await page.locator(".summary", { hasText: "retrying" }).waitFor();
    await page.getByRole("button", { name: "Cancel" }).click();
    await page.locator(".summary", { hasText: "cancelling; keep this tab open" }).waitFor();
    return {};
  },

  /** Returns whether the page asked another router while its own had not yet timed out. */
  async pausedOwnRouter(page) {
    await page.locator("#routers [data-state=serving]").nth(2).waitFor();
    let heldRequest = null;
    await page.route(`${new URL(page.url()).origin}/admin/status`, (route) => (heldRequest = route.request()));
    await page.waitForRequest((request) => heldRequest && request !== heldRequest && request.url().includes("/admin/status"));
    return heldRequest.failure() === null;
  },

  async operatorWarnings(page, parameters) {
    const warning = page.locator("#operator-error");
    await page.locator("#routers [data-state=serving]").nth(2).waitFor();
    await page.locator("#models tr", { hasText: /^nobleflow-simserving40%0$/ }).waitFor();
    await warning.waitFor({ state: "hidden" });
    await page.locator("#totals div", { hasText: /^Ledgeravailable$/ }).waitFor();
    await controlNodes(parameters, "kill", parameters.ledger_id);
    await warning.filter({ hasText: "The ledger has not answered" }).waitFor();
    await page.locator("#totals div", { hasText: /^Ledgerdown$/ }).waitFor();
    await controlNodes(parameters, "kill", ...parameters.router_ids);
    await warning.filter({ hasText: "No router answers" }).waitFor();
    await page.locator("#totals div", { hasText: /^Ledger–$/ }).waitFor();
    return page.locator(".state").allTextContents();
  },

  /** Selects streaming text, saves unchanged credentials, and ends the answer during a long outage of the ledger. */
  async undisturbedAnswer(page, parameters) {
    await page.clock.install();
    await page.reload();
    await sendPrompt(page);
    await waitForNewTokens(page, 5);
    const selectedText = await page.locator(".text").evaluate((element) => {
      const node = element.firstChild.firstChild;
      getSelection().setBaseAndExtent(node, 1, node, 8);
      return getSelection().toString();
    });
    await waitForNewTokens(page, 30);
    assert.equal(selectedText.length, 7);
    assert.equal(await page.evaluate(() => getSelection().toString()), selectedText);

    await page.getByRole("button", { name: "Credentials" }).click();
    await page.getByRole("button", { name: "Save" }).click();
    await waitForNewTokens(page, 5);

    await controlNodes(parameters, "kill", parameters.ledger_id);
    const refusal = page.waitForResponse((response) => response.url().includes("/v1/receipts/") && response.status() === 503);
    await cancelAnswer(page);
    await refusal;
    assert.equal(await page.locator(".charge").textContent(), "Settlement pending");
    await page.clock.fastForward(120_000);
    // The first request after a failed round of the three routers.
    for (let count = 0; count < 3; count += 1) await page.waitForRequest("**/v1/receipts/*");
    await controlNodes(parameters, "restart", parameters.ledger_id);
    return readTurns(page);
  },
};
