// Drives the web page in Chromium: `node browser.js '{"scenario": ..., "url": ...}'`. A failed assertion exits with 1.

import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";

import { chromium } from "playwright-core";

import { recoveryScenarios, saveApiKey, sendPrompt, waitForNewTokens } from "./page_scenarios.js";
import { UnreliableLink } from "./unreliable_link.js";

const parameters = JSON.parse(process.argv[2]);

const scenarios = {
  ...recoveryScenarios,

  /** Presses the fault buttons of `nobleflow dev` during one answer, and prints what the page shows. */
  async faults(page) {
    await sendPrompt(page, "Why does the tide turn?");
    for (const name of parameters.buttons) {
      await waitForNewTokens(page, parameters.tokens_between_faults);
      const rowCount = await page.locator(".parts li").count();
      await page.getByRole("button", { name }).click();
      await page.locator(".parts li").nth(rowCount).waitFor();
    }
    await page.locator(".answer.settled").waitFor();
    await page.locator("#routers tr").nth(2).waitFor();
    if (parameters.screenshot) {
      await page.locator("#totals div", { hasText: /^Open streams0$/ }).waitFor();
      await page.screenshot({ path: parameters.screenshot });
    }
    return {
      receipt: await page.locator(".receipt").textContent(),
      parts: await page.locator(".part").allTextContents(),
      worker_ids: await page.locator(".parts .worker strong").allTextContents(),
      router_change_count: await page.locator(".parts .router").count(),
      charge: await page.locator(".charge").textContent(),
    };
  },

  /** Enters a key by hand, as on a production router, and prints the question and the answer. */
  async chat(page) {
    await saveApiKey(page, parameters.api_key);
    await sendPrompt(page, parameters.prompt);
    await page.locator(".summary", { hasText: "done" }).waitFor();
    assert.equal(await page.locator("#conversation :is(img, script, b)").count(), 0);
    assert.equal(await page.locator("#faults").isVisible(), false);
    assert.equal(await page.locator("#operator").isVisible(), false);
    return { question: await page.locator(".question").textContent(), answer: await page.locator(".text").textContent() };
  },

  /** Chats once the page's own router is gone, and the one at `other_url` does not know it. */
  async chatAtOtherRouter(page) {
    await page.route("**/v1/service", (route) => route.fulfill({ json: { other_router_urls: [parameters.other_url] } }));
    await saveApiKey(page, parameters.api_key);
    await page.locator("#send:enabled").waitFor();
    // Playwright answers preflights by itself while it has a route.
    await page.unrouteAll({ behavior: "wait" });
    await page.evaluate(() => {
      const originalFetch = fetch;
      window.fetch = (url, options) =>
        new URL(url).origin === location.origin ? Promise.reject(new TypeError("Failed to fetch")) : originalFetch(url, options);
    });
    await sendPrompt(page);
    await page.locator(".summary", { hasText: "done" }).or(page.locator("#notice:visible")).waitFor();
    return page.locator(".text").allTextContents();
  },

  /** Reads a stream with a plain EventSource that is never closed, until the server makes it stop. */
  eventSource(page) {
    return page.evaluate(
      (streamUrl) =>
        new Promise((resolve) => {
          const events = [];
          const source = new EventSource(streamUrl);
          source.addEventListener("tokens", (event) => events.push(...JSON.parse(event.data).texts));
          source.addEventListener("done", () => events.push("done"));
          source.addEventListener("error", () => source.readyState === EventSource.CLOSED && resolve({ events }));
        }),
      parameters.stream_url,
    );
  },
};

const browser = await chromium.launch({
  executablePath: execFileSync("which", ["chromium"], { encoding: "utf8" }).trim(),
  args: ["--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1, EXCLUDE localhost"],
});
const link = parameters.has_unreliable_link ? new UnreliableLink() : null;
try {
  const proxy = link ? { server: await link.start(), bypass: "<-loopback>" } : undefined;
  const page = await browser.newPage({ viewport: { width: 1360, height: 860 }, deviceScaleFactor: 1.5, proxy, ...parameters.page });
  page.setDefaultTimeout(45_000);
  const scriptErrors = [];
  page.on("pageerror", (error) => scriptErrors.push(error.message));
  page.on("requestfailed", (request) => console.error(request.url(), request.failure().errorText));
  await page.goto(parameters.url);
  const result = await scenarios[parameters.scenario](page, parameters, link);
  assert.deepEqual(scriptErrors, []);
  assert.equal(new URL(page.url()).hash, "", "the credentials must leave the address bar");
  console.log(JSON.stringify(result));
} finally {
  await browser.close();
  link?.close();
}
