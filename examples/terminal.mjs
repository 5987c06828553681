// A checkout terminal for Node.js 18 or later: node examples/terminal.mjs [AGENT_URL]
// It needs FEDBANDIT_AGENT_TOKEN if the agent has a token.
import { randomBytes } from "node:crypto";

const agentUrl = process.argv[2] ?? "http://127.0.0.1:8750";
const headers = { authorization: `Bearer ${process.env.FEDBANDIT_AGENT_TOKEN}`, "content-type": "application/json" };
const queuedReports = [];
let ranking = { offers: [], requestedMs: 0 };
let isConnected = false;
let offlineCount = 0;
let offlinePrefix;

async function callAgent(path, message, timeoutMs) {
  const options = { method: message ? "POST" : "GET", headers, body: JSON.stringify(message) };
  const response = await fetch(agentUrl + path, { ...options, signal: AbortSignal.timeout(timeoutMs) });
  if (!response.ok) throw new Error((await response.json()).error);
  return response.json();
}

// Call it every second.
async function synchronizeAgent() {
  const reports = queuedReports.splice(0, 1000);
  try {
    if (reports.length) await callAgent("/v2/reports", { reports }, 1000);
    ranking = { requestedMs: performance.now(), ...(await callAgent("/v2/ranking", undefined, 1000)) };
    isConnected = true;
  } catch (error) {
    console.error(`the agent is unavailable: ${error.message}`);
    queuedReports.unshift(...reports);
    isConnected = false;
  }
}

async function selectOffer(customerKey) {
  if (isConnected) {
    try {
      return await callAgent("/v2/decisions", { customer_key: customerKey }, 100);
    } catch {
      isConnected = false;
    }
  }
  const ageS = (performance.now() - ranking.requestedMs) / 1000;
  const offer = ranking.offers.find((each) => each.ends_in_s === null || ageS < each.ends_in_s);
  if (!offer) return { decision_id: null, offer_id: null };
  if (offlineCount % 100 === 0) offlinePrefix = `t${ranking.store_tag}${randomBytes(5).toString("hex")}`;
  const decision_id = `${offlinePrefix}-${offlineCount++ % 100}:${offer.offer_id}`;
  queuedReports.push({ decision_id });
  return { decision_id, offer_id: offer.offer_id };
}

await synchronizeAgent();
const decision = await selectOffer("card-4711");
console.log(JSON.stringify(decision));
if (decision.decision_id) queuedReports.push({ decision_id: decision.decision_id, redeemed: true });
await synchronizeAgent();
