import { Chat, restoreDraft } from "./chat.js";
import { showMessage, sleep } from "./dom.js";
import { isTransient, NO_ROUTER, WRONG_KEY } from "./error_messages.js";
import { setUpFaultButtons } from "./faults.js";
import { NobleflowClient } from "./nobleflow.js";
import { runOperatorView, showOperatorError } from "./operator.js";
import { loadSettings, setUpSettingsDialog } from "./settings.js";

// A failure is shown after this time. What must outlast it, such as an accepted answer, is retried by its caller.
const RETRY_TIMEOUT_MS = 2000;

/** Returns a client of the page's own router and of those that `listOtherUrls` learns from it. */
async function connectClient(apiKey, listOtherUrls) {
  const options = { apiKey, retryTimeoutMs: RETRY_TIMEOUT_MS };
  const ownRouter = new NobleflowClient({ routerUrls: location.origin, ...options });
  const queryOwnRouter = () => Promise.all([listOtherUrls(ownRouter), ownRouter.fetchJson("/origin-token")]);
  const [otherUrls, { origin_token: originToken }] = await retryUntilServed(queryOwnRouter);
  return new NobleflowClient({ routerUrls: [location.origin, ...otherUrls], originToken, ...options });
}

async function listUrlsAsUser(client) {
  return (await client.fetchJson("/v1/service")).other_router_urls;
}

async function listUrlsAsAdmin(client) {
  const { routers, answering_router_id: ownId } = await client.fetchJson("/admin/status");
  routers.sort((a, b) => (a.state === "down") - (b.state === "down"));
  return routers.filter((router) => router.router_id !== ownId).map((router) => router.url);
}

async function retryUntilServed(sendRequest) {
  for (let hasFailed = false; ; hasFailed = true) {
    try {
      const result = await sendRequest();
      if (hasFailed) showMessage("notice", null);
      return result;
    } catch (error) {
      if (!isTransient(error)) throw error;
      showMessage("notice", NO_ROUTER);
      await sleep(RETRY_TIMEOUT_MS);
    }
  }
}

async function startChat(settings, adminClient) {
  if (!settings.apiKey) throw new Error("Enter an API key under Credentials to chat.");
  const client = await connectClient(settings.apiKey, listUrlsAsUser);
  const chat = new Chat(client, settings.apiKey);
  if (adminClient && settings.controlUrl) setUpFaultButtons(chat, adminClient, settings);
  chat.start(await retryUntilServed(() => client.listModels()));
}

const settings = loadSettings();
restoreDraft();
setUpSettingsDialog(settings);
const { adminToken } = settings;
const adminClient = adminToken && (await connectClient(adminToken, listUrlsAsAdmin).catch(showOperatorError));
if (adminClient) runOperatorView(adminClient);
startChat(settings, adminClient).catch((error) => showMessage("notice", error.status === 401 ? WRONG_KEY : error.message));
