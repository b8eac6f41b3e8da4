// What the page keeps across a reload. It stays in this browser tab.

import { showMessage } from "./dom.js";

export function loadValue(key, defaultValue) {
  return JSON.parse(sessionStorage.getItem(`nobleflow:${key}`)) ?? defaultValue;
}

export function saveValue(key, value) {
  try {
    sessionStorage.setItem(`nobleflow:${key}`, JSON.stringify(value));
  } catch (error) {
    if (error.name !== "QuotaExceededError") throw error;
    showMessage("notice", "This tab's storage is full, so a reload would lose the latest text. Start a new chat.");
  }
}
