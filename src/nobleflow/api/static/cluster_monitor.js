// Keeps up with what changes without this tab: the balance, and the routers to which it can fail over.

import { formatCount, getElement, showMessage } from "./dom.js";
import { NO_LEDGER, NO_ROUTER } from "./error_messages.js";

// Each refresh is a read in the ledger, so a hidden tab makes none.
const REFRESH_INTERVAL_MS = 5000;

export class ClusterMonitor {
  #client;
  #timer;
  #refreshCount = 0;

  constructor(client) {
    this.#client = client;
    document.addEventListener("visibilitychange", this.#refreshIfVisible);
  }

  /** Shows the wallet and returns it, or null while it cannot be read. */
  async refreshWallet() {
    const refreshCount = ++this.#refreshCount;
    const wallet = await this.#client.getWallet().catch(() => null);
    if (refreshCount === this.#refreshCount) {
      showMessage("wallet", describeWallet(wallet));
      // A router and the ledger have just answered.
      if (wallet && [NO_ROUTER, NO_LEDGER].includes(getElement("notice").textContent)) showMessage("notice", null);
      clearTimeout(this.#timer);
      this.#timer = setTimeout(this.#refreshIfVisible, REFRESH_INTERVAL_MS);
    }
    return wallet;
  }

  #refreshIfVisible = async () => {
    if (document.hidden) return;
    this.refreshWallet();
    const service = await this.#client.fetchJson("/v1/service").catch(() => null);
    this.#client.addRouterUrls(service?.other_router_urls ?? []);
  };
}

function describeWallet(wallet) {
  if (!wallet) return "Balance unavailable";
  return `${formatCount(wallet.balance)} credits${wallet.reserved ? `, ${formatCount(wallet.reserved)} held` : ""}`;
}
