import { Chat, showError } from "./chat.js";
import { setUpFaultButtons } from "./faults.js";
import { NobleflowClient } from "./nobleflow.js";
import { runOperatorView } from "./operator.js";
import { loadSettings, setUpSettingsDialog } from "./settings.js";

const STATUS_RETRY_TIMEOUT_MS = 3000;

async function startPage() {
  const settings = loadSettings();
  const { routerUrls, apiKey, adminToken, controlUrl } = settings;
  setUpSettingsDialog(settings);
  const adminClient =
    adminToken && new NobleflowClient({ routerUrls, apiKey: adminToken, retryTimeoutMs: STATUS_RETRY_TIMEOUT_MS });
  if (adminClient) runOperatorView(adminClient);
  if (!apiKey) throw new Error("Enter an API key under Credentials to chat.");
  const chat = new Chat(new NobleflowClient({ routerUrls, apiKey }));
  if (adminClient && controlUrl) setUpFaultButtons(chat, adminClient, settings);
  await chat.start();
}

startPage().catch(showError);
