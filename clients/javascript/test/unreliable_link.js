// A SOCKS5 proxy between the browser and the loopback routers, which a scenario can cut.

import { once } from "node:events";
import net from "node:net";

export class UnreliableLink {
  #server = net.createServer((socket) => this.#serveConnection(socket).catch(() => socket.destroy()));
  #browserSockets = new Set();
  #routerSockets = new Set();
  #isCut = false;
  #handleCut = null;

  /** Returns the proxy's URL. */
  async start() {
    await once(this.#server.listen(0, "127.0.0.1"), "listening");
    return `socks5://127.0.0.1:${this.#server.address().port}`;
  }

  /**
   * Cuts the link once a router has accepted the next stream, and returns that stream's receipt. The router's
   * connection stays open and is still read, so the router takes its caller for present.
   */
  cutAtAcceptance() {
    return new Promise((resolve) => (this.#handleCut = resolve));
  }

  restore() {
    this.#isCut = false;
  }

  close() {
    for (const socket of [...this.#browserSockets, ...this.#routerSockets]) socket.destroy();
    this.#server.close();
  }

  async #serveConnection(browser) {
    this.#browserSockets.add(browser.on("error", () => null));
    await once(browser, "data");
    browser.write(Buffer.from([5, 0]));
    const [request] = await once(browser, "data");
    if (this.#isCut) throw new Error("the link is cut");
    const router = net.connect(request.readUInt16BE(request.length - 2), "127.0.0.1");
    this.#routerSockets.add(router.on("error", () => null));
    await once(router, "connect");
    browser.write(Buffer.from([5, 0, 0, 1, 0, 0, 0, 0, 0, 0]));
    let isSilent = false;
    browser.on("data", (data) => isSilent || router.write(data));
    browser.on("close", () => isSilent || router.destroy());
    router.on("close", () => isSilent || browser.end());
    router.on("data", (data) => {
      const receipt = this.#handleCut && /event: accepted\ndata: \{"receipt":"(\w+)"/.exec(data)?.[1];
      if (receipt) {
        isSilent = this.#isCut = true;
        for (const socket of this.#browserSockets) if (socket !== browser) socket.destroy();
        this.#handleCut(receipt);
        this.#handleCut = null;
      }
      if (!isSilent) browser.write(data);
    });
  }
}
