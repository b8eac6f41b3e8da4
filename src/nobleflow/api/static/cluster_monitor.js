// Keeps up with what changes without this tab: the balance, the cause of a notice, and the routers to fail over to.

import { formatCount, getElement, showMessage } from "./dom.js";

// Each refresh is a read in the ledger, so a hidden tab makes none.
const REFRESH_INTERVAL_MS = 5000;

export class ClusterMonitor {
  #client;
  #timer;
  #refreshCount = 0;
  #notice = {};

  constructor(client) {
    this.#client = client;
    document.addEventListener("visibilitychange", this.#refreshIfVisible);
  }

  /** Shows `notice.message` until `notice.isResolved` accepts the wallet or the service's status. */
  showNotice(notice) {
    this.#notice = notice;
    showMessage("notice", notice.message);
  }

  /** Shows the wallet and returns it, or null while it cannot be read. */
  async refreshWallet() {
    const refreshCount = ++this.#refreshCount;
    const wallet = await this.#client.getWallet().catch(() => null);
    if (refreshCount === this.#refreshCount) {
      showMessage("wallet", describeWallet(wallet));
      this.#hideResolvedNotice({ wallet });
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
    this.#hideResolvedNotice({ service });
  };

  #hideResolvedNotice(observation) {
    const { message, isResolved } = this.#notice;
    if (getElement("notice").textContent === message && isResolved?.(observation)) this.showNotice({});
  }
}

function describeWallet(wallet) {
  if (!wallet) return "Balance unavailable";
  return `${formatCount(wallet.balance)} credits${wallet.reserved ? `, ${formatCount(wallet.reserved)} held` : ""}`;
}
