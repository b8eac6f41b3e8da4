// The operator view: the cluster's status, polled with the admin token.

import { createElement, formatCount, getElement, showMessage, sleep } from "./dom.js";

const POLL_MS = 1000;

export async function runOperatorView(adminClient) {
  getElement("operator").hidden = false;
  for (;;) {
    try {
      renderStatus(await adminClient.fetchJson("/admin/status"));
      showMessage("operator-error", null);
    } catch (error) {
      showMessage("operator-error", error.message);
      if (error.status === 401) return;
    }
    await sleep(POLL_MS);
  }
}

function renderStatus({ routers, totals, stall_seconds: stalls }) {
  const figures = {
    Workers: formatCount(totals.worker_count),
    "Free slots": formatCount(totals.free_slot_count),
    "Open streams": formatCount(totals.stream_count),
    "Tokens delivered": formatCount(totals.delivered_token_count),
    Handoffs: formatCount(totals.handoff_count),
    "Settlement backlog": formatCount(totals.pending_settlement_count),
    "Stall p50": formatDuration(stalls.p50),
    "Stall p99": formatDuration(stalls.p99),
  };
  getElement("totals").replaceChildren(
    ...Object.entries(figures).map(([name, value]) =>
      createElement("div", null, createElement("dt", "muted", name), createElement("dd", null, value)),
    ),
  );
  getElement("routers").replaceChildren(...routers.map(createRouterRow));
}

function createRouterRow(router) {
  const state = createElement("span", "state", router.state);
  state.dataset.state = router.state;
  state.title = router.failed_checks.join(", ");
  const load = [router.worker_count, router.stream_count].map(formatCount);
  load.push(`${Math.round(router.cpu_utilization * 100)}%`);
  const cells = [router.router_id, state, ...load.map((value) => (router.state === "down" ? "–" : value))];
  return createElement("tr", null, ...cells.map((cell) => createElement("td", null, cell)));
}

function formatDuration(seconds) {
  if (seconds === null) return "–";
  return seconds < 1 ? `${Math.round(seconds * 1000)} ms` : `${seconds.toFixed(1)} s`;
}
