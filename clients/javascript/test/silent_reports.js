// Sends 40 close reports that get no answer, and ends. At its exit, it prints the repeats' peak concurrency and count.

import { setTimeout as sleep } from "node:timers/promises";
import { sendCloseReport } from "../nobleflow.js";

let [openCount, maxOpenCount, repeatCount] = [0, 0, 0];
process.on("exit", () => console.log(JSON.stringify({ maxOpenCount, repeatCount })));

for (let index = 0; index < 40; index += 1) {
  let isRepeat = false;
  const postReport = async (_, signal) => {
    if (isRepeat) {
      [maxOpenCount, repeatCount] = [Math.max(maxOpenCount, (openCount += 1)), repeatCount + 1];
      await new Promise((resolve) => signal.addEventListener("abort", resolve));
      openCount -= 1;
    }
    isRepeat = true;
    return false;
  };
  sendCloseReport(["http://router.invalid"], postReport, 2000, false);
  await sleep(30);
}
