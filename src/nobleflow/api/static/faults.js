// Buttons that kill or pause a node. They call the control endpoint of `nobleflow dev`; routers have no such route.

import { getElement, showMessage } from "./dom.js";

const RECOVERY_SECONDS = 10;
const LONG_ANSWER = { max_tokens: 400, ignore_eos: true };
const ACTIONS = {
  kill: { query: `restart_after_seconds=${RECOVERY_SECONDS}`, result: "killed; it restarts" },
  pause: { query: `resume_after_seconds=${RECOVERY_SECONDS}`, result: "paused; it wakes" },
};

export function setUpFaultButtons(chat, adminClient, { controlUrl, adminToken }) {
  const buttons = getElement("faults").querySelectorAll("button");
  const longAnswer = getElement("long-answer");

  async function injectFault({ kind, action }) {
    const { receipt } = chat.openTurn.state;
    if (!receipt) throw new Error("the request has not been accepted yet");
    const stream = await adminClient.fetchJson(`/admin/streams/${receipt}`);
    const nodeId = kind === "router" ? stream.leader_router_id : stream.assignments.at(-1)?.worker_id;
    if (!nodeId) throw new Error(`the answer has no ${kind} yet`);
    const url = `${controlUrl}/nodes/${encodeURIComponent(nodeId)}/${action}?${ACTIONS[action].query}`;
    const response = await fetch(url, { method: "POST", headers: { Authorization: `Bearer ${adminToken}` } });
    if (!response.ok) throw new Error(`${action} of ${nodeId} failed with status=${response.status}`);
    return `${nodeId} ${ACTIONS[action].result} after ${RECOVERY_SECONDS} s`;
  }

  function updateControls() {
    chat.requestOptions = longAnswer.checked ? LONG_ANSWER : {};
    for (const button of buttons) button.disabled = chat.openTurn === null;
    showMessage("fault-result", null);
  }

  for (const button of buttons) {
    button.addEventListener("click", async () => {
      showMessage("fault-result", await injectFault(button.dataset).catch((error) => error.message));
    });
  }
  chat.addEventListener("change", updateControls);
  longAnswer.addEventListener("change", updateControls);
  updateControls();
  getElement("faults").hidden = false;
}
