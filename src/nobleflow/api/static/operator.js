// The operator view: the cluster's status, polled with the admin token.

import { createElement, formatCount, getElement, showMessage, sleep, updateChildren } from "./dom.js";

const POLL_MS = 1000;
// A router waits 1 s for the status of one that is silent.
const HEDGE_AFTER_MS = 1200;
const STALE_AFTER_MS = 4000;

export async function runOperatorView(adminClient) {
  getElement("operator").hidden = false;
  for (;;) {
    // Paused routers fail a request only at its timeout.
    const staleTimer = setTimeout(showOperatorError, STALE_AFTER_MS);
    try {
      const status = await adminClient.fetchJson("/admin/status", "GET", HEDGE_AFTER_MS);
      renderStatus(status);
      showMessage("operator-error", listWarnings(status).join("\n"));
    } catch (error) {
      showOperatorError(error);
      if (error.status === 401) return;
    } finally {
      clearTimeout(staleTimer);
    }
    await sleep(POLL_MS);
  }
}

/** Shows that the status cannot be read, and withdraws the last states. */
export function showOperatorError(error) {
  const wrongToken = "The admin token is wrong. Enter a valid one under Credentials.";
  showMessage("operator-error", error?.status === 401 ? wrongToken : "No router answers. The figures are outdated.");
  getElement("operator").hidden = false;
  for (const state of getElement("operator").querySelectorAll(".state")) state.textContent = state.dataset.state = "unknown";
  for (const figure of getElement("totals").querySelectorAll("dd")) figure.textContent = "–";
}

function listConfigWarnings(routers, values) {
  const describeGroups = (setting) =>
    values.filter((value) => value.setting === setting).map((value) => value.router_ids.join(", ")).join(" versus ");
  return [
    ...new Set(values.map(({ setting }) => `The routers differ in ${setting}: ${describeGroups(setting)}.`)),
    ...routers.flatMap(({ router_id: id, config_error: error, restart_settings: settings }) => [
      error && `${id} has not applied its configuration: ${error}.`,
      settings?.length > 0 && `${id} needs a restart to apply ${settings.join(", ")}.`,
    ]),
  ];
}

function listWarnings({ routers, totals, models = [], differing_settings: differingSettings = [] }) {
  const failedIds = routers.filter((router) => router.state !== "serving").map((router) => router.router_id);
  const outage = formatDuration(totals.ledger_outage_seconds);
  return [
    totals.ledger_outage_seconds > 0 && `The ledger has not answered for ${outage}. New streams and settlements wait.`,
    failedIds.length > 0 && `Not serving: ${failedIds.join(", ")}.`,
    totals.worker_count === 0 && "No worker is connected.",
    ...models.map(({ model, state }) => totals.worker_count > 0 && state === "down" && `${model} has lost all its workers.`),
    totals.unavailable_segment_count > 0 && "Some streams wait, because their segment has no leader.",
    totals.degraded_segment_count + totals.missing_copy_count > 0 && "Some streams have fewer than three copies.",
    ...listConfigWarnings(routers, differingSettings),
  ].filter(Boolean);
}

function renderStatus({ routers, totals, models = [], stall_seconds: stalls }) {
  const figures = {
    Workers: formatCount(totals.worker_count),
    "Free slots": formatCount(totals.free_slot_count),
    "Open streams": formatCount(totals.stream_count),
    "Tokens delivered": formatCount(totals.delivered_token_count),
    Handoffs: formatCount(totals.handoff_count),
    Ledger: totals.ledger_outage_seconds > 0 ? "down" : "available",
    "Settlement backlog": formatCount(totals.pending_settlement_count),
    "Stall p50": formatDuration(stalls.p50),
    "Stall p99": formatDuration(stalls.p99),
  };
  updateChildren(
    getElement("totals"),
    Object.entries(figures).map(([name, value]) =>
      createElement("div", null, createElement("dt", "muted", name), createElement("dd", null, value)),
    ),
  );
  updateChildren(getElement("models"), models.map(createModelRow));
  updateChildren(getElement("routers"), routers.map(createRouterRow));
}

function createModelRow(model) {
  const load = model.slot_count ? `${Math.round((100 * model.used_slot_count) / model.slot_count)}%` : "–";
  const title = `${formatCount(model.spare_slot_count)} spare slots`;
  return createRow(model.model, model.state, title, [formatCount(model.worker_count), load, formatCount(model.denial_count)]);
}

function createRouterRow(router) {
  const load = [router.worker_count, router.stream_count].map(formatCount);
  load.push(`${Math.round(router.cpu_utilization * 100)}%`);
  const figures = load.map((value) => (router.state === "down" ? "–" : value));
  return createRow(router.router_id, router.state, router.failed_checks.join(", "), figures);
}

function createRow(name, stateName, stateTitle, figures) {
  const state = createElement("span", "state", stateName);
  state.dataset.state = stateName;
  state.title = stateTitle;
  return createElement("tr", null, ...[name, state, ...figures].map((cell) => createElement("td", null, cell)));
}

function formatDuration(seconds) {
  if (seconds === null) return "–";
  return seconds < 1 ? `${Math.round(seconds * 1000)} ms` : `${seconds.toFixed(1)} s`;
}
