// A checkout terminal for Node.js 18 or later: node examples/terminal.mjs [AGENT_URL]
// It needs FEDBANDIT_AGENT_TOKEN if the agent has a token.
import { randomBytes } from "node:crypto";
import { uptime } from "node:os"; // Unlike performance.now(), it includes a suspend.

const agentUrl = process.argv[2] ?? "http://127.0.0.1:8750";
const headers = { authorization: `Bearer ${process.env.FEDBANDIT_AGENT_TOKEN}`, "content-type": "application/json" };
const queuedReports = [];
let deliveries = []; // Batches that the agent has taken, until it has synced them.
let ranking = { offers: [], requestedS: 0, view_version: null };
let isConnected = false;
let offlineCount = 0;
let offlinePrefix;

async function callAgent(path, message, timeoutMs) {
  const options = { method: message ? "POST" : "GET", headers, body: JSON.stringify(message) };
  const response = await fetch(agentUrl + path, { ...options, signal: AbortSignal.timeout(timeoutMs) });
  if (!response.ok) throw new Error((await response.json()).error);
  return response.json();
}

function isOlder(version, other) {
  return other !== null && (version === null || (version[0] - other[0] || version[1] - other[1]) < 0);
}

async function refreshRanking(timeoutMs) {
  const reply = { requestedS: uptime(), ...(await callAgent("/v2/ranking", undefined, timeoutMs)) };
  if (isOlder(reply.view_version, ranking.view_version)) throw new Error("its view is older than the terminal's");
  ranking = reply;
}

function confirmDeliveries({ instance_id, synced_count }) {
  deliveries = deliveries.filter(({ reports, progress }) => {
    if (progress.instance_id === instance_id) return synced_count <= progress.started_count;
    queuedReports.push(...reports);
    return false;
  });
}

// Call it every second.
async function synchronizeAgent() {
  const reports = queuedReports.splice(0, 1000);
  try {
    await refreshRanking(1000);
    confirmDeliveries(ranking.save_progress);
    if (reports.length) {
      deliveries.push({ reports, progress: (await callAgent("/v2/reports", { reports }, 1000)).save_progress });
    }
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
      const knownVersion = ranking.view_version;
      const decision = await callAgent("/v2/decisions", { customer_key: customerKey }, 100);
      if (isOlder(knownVersion, decision.view_version)) await refreshRanking(100);
      if (!isOlder(decision.view_version, knownVersion)) return decision;
    } catch {
      isConnected = false;
    }
  }
  const ageS = uptime() - ranking.requestedS;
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
