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
      if (url.endsWith("/v1/streams")) {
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

export const recoveryScenarios = {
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

    const request = page.waitForRequest("**/v1/streams");
    await sendPrompt(page, "four");
    const expectedContents = [...turns.flatMap((turn) => [turn.question, turn.text]), "four"];
    assert.deepEqual((await request).postDataJSON().messages.map((message) => message.content), expectedContents);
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
    return readTurns(page);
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
    await controlNodes(parameters, "kill", ...parameters.router_ids);
    await send();
    await assertRefusal(page, "No router answers");
    return {};
  },

  /** The wallet has 5 credits. */
  async smallWallet(page) {
    await sendPrompt(page);
    await assertRefusal(page, "The wallet has 5 credits available, and a long answer reserves 400");
    await page.getByLabel("Long answers").uncheck();
    await sendPrompt(page);
    await page.locator("#notice", { hasText: "The answer stopped because the wallet is empty" }).waitFor();
    return readTurns(page);
  },

  async operatorWarnings(page, parameters) {
    const warning = page.locator("#operator-error");
    await page.locator("[data-state=serving]").nth(2).waitFor();
    await warning.waitFor({ state: "hidden" });
    await controlNodes(parameters, "kill", parameters.ledger_id);
    await warning.filter({ hasText: "The ledger has not answered" }).waitFor();
    await controlNodes(parameters, "kill", ...parameters.router_ids);
    await warning.filter({ hasText: "No router answers" }).waitFor();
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
