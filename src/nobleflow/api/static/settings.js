// Credentials and addresses. `nobleflow dev` passes them in the URL's fragment, which no server receives.

import { getElement } from "./dom.js";

const STORAGE_KEY = "nobleflow";

export function loadSettings() {
  if (location.hash.length > 1) {
    // A link replaces all settings, so it cannot send the stored credentials to addresses of its choice.
    sessionStorage.setItem(STORAGE_KEY, location.hash.slice(1));
    history.replaceState(null, "", location.pathname);
  }
  const parameters = readParameters();
  const controlUrl = parameters.get("control_url");
  return {
    apiKey: parameters.get("api_key"),
    adminToken: parameters.get("admin_token"),
    controlUrl: isLoopbackUrl(controlUrl) ? controlUrl : null,
  };
}

export function setUpSettingsDialog({ apiKey, adminToken }) {
  const dialog = getElement("settings");
  getElement("open-settings").addEventListener("click", () => {
    getElement("api-key").value = apiKey ?? "";
    getElement("admin-token").value = adminToken ?? "";
    dialog.showModal();
  });
  getElement("close-settings").addEventListener("click", () => dialog.close());
  dialog.addEventListener("submit", () => {
    const parameters = readParameters();
    const [newApiKey, newAdminToken] = ["api-key", "admin-token"].map((id) => getElement(id).value.trim());
    if (newApiKey === (apiKey ?? "") && newAdminToken === (adminToken ?? "")) return;
    parameters.set("api_key", newApiKey);
    parameters.set("admin_token", newAdminToken);
    sessionStorage.setItem(STORAGE_KEY, parameters.toString());
    location.reload();
  });
  addEventListener("hashchange", () => location.reload());
  if (!apiKey && !adminToken) dialog.showModal();
}

function readParameters() {
  return new URLSearchParams(sessionStorage.getItem(STORAGE_KEY) ?? "");
}

function isLoopbackUrl(url) {
  return /^https?:\/\/(localhost|127(\.\d{1,3}){3}|\[::1\])(:\d{1,5})?$/.test(url);
}
