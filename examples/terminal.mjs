// A checkout terminal for Node.js 18 or later: node examples/terminal.mjs [AGENT_URL [STATE_PATH [BLOCKLIST_PATH]]]
// It needs FEDBANDIT_AGENT_TOKEN if the agent has a token. docs/agent.md describes the rules that it follows.
// The agent must be at least as new as this file.
import { createHash, randomBytes } from "node:crypto";
import fs from "node:fs";
import http from "node:http";
import https from "node:https";
import { hostname, networkInterfaces, uptime } from "node:os"; // Unlike performance.now(), uptime() includes a suspend.
import { dirname } from "node:path";
import { json } from "node:stream/consumers";
import { setTimeout as sleep } from "node:timers/promises";
import { fileURLToPath } from "node:url";
import { inspect } from "node:util";

const DECISION_TIMEOUT_MS = 100;
const BACKGROUND_TIMEOUT_MS = 5000;
const BLOCKLIST_TIMEOUT_MS = 5000;
const READ_RETRY_DELAYS_MS = [50, 250];
const CLOSE_TIMEOUT_S = 8;
const MIN_BATCH_REPORT_COUNT = 16;
const MAX_BATCH_REPORT_COUNT = 1000;
const MAX_QUEUED_REPORT_COUNT = 200_000;
const DROPPED_BATCH_COUNT = 100; // Each removal moves the whole queue.
const MAX_BLOCKLIST_BYTES = 2 ** 20;
const MIN_APPENDED_STATE_BYTES = 4096; // A smaller state is rewritten, which takes one page too.
const REWRITTEN_BYTES_PER_S = 500;
const RANKING_SAVE_INTERVAL_S = 60;
const MAX_MATCH_LEVEL = 7;
const MAX_LEVELS_BYTES = 900_000; // The agent refuses a body above 1 MiB.
const OFFER_ID_PATTERN = /^\P{Surrogate}{1,64}$/u;
const WALL_CLOCK_TOLERANCE_S = 5;
const SENT_KEY_PATTERN = /^\P{Surrogate}{1,10000}$/u; // Any other key is sent as its digest.
const SENT_ID_PATTERN = /^\P{Surrogate}{1,128}$/u; // The agent refuses a whole batch for one other ID.
const DECISION_ID_PATTERN = /^t?[0-9a-f]{16,20}-[0-9]+((\.[0-7])?:[^\n]+)?$/;
const CODE_ALPHABET = "0123456789ABCDEFGHJKMNPQRSTVWXYZ";

export class Terminal {
  isConnected = false;
  droppedReportCount = 0;
  #options;
  #terminalId = drawHex(12);
  #ranking = { offers: [], view_version: null, requestedS: 0 };
  #savedVersion; // Undefined while a restart would find no ranking.
  #file; // What the state file holds. Undefined if the next save must rewrite it.
  #addedReportCount = 0;
  #lastSave = Promise.resolve();
  #queuedSave;
  #rankingSave; // Resolves once the latest revision is saved, or after `timeoutMs`.
  #queuedReports = [];
  #deliveries = []; // Batches that the agent has taken, until it has synced them.
  #saveProgress = {};
  #runningDelivery;
  #batchReportCount = MIN_BATCH_REPORT_COUNT;
  #idleStreams = [];
  #offlineCount = 0;
  #offlinePrefix;
  #isBlocked; // Undefined until a read of the blocklist has completed, and while one hangs.
  #blocklistRead;
  #blocklistPath;
  #hadBlocklist = false;

  constructor({ url = "http://127.0.0.1:8750", statePath, blocklistPath, timeoutMs = DECISION_TIMEOUT_MS } = {}) {
    this.#options = { url, statePath, blocklistPath, timeoutMs };
    if (!statePath) return;
    try {
      const { terminalId, ranking, measuredAgeS, unixTimeS, reports } = parseState(readFileWithRetries(statePath));
      [this.#terminalId, this.#queuedReports, this.#savedVersion] = [terminalId, reports, ranking.view_version];
      this.#ranking = { ...ranking, requestedS: uptime() - measuredAgeS, restoredUnixTimeS: unixTimeS };
    } catch (error) {
      if (isMissing(error)) return;
      logError(`cannot read ${statePath}, so nothing is saved; move it away and restart: ${error.message}`);
      this.#options.statePath = undefined;
    }
  }

  // `matchLevels` is an object or a Map from offer IDs to levels from 0 to 7.
  async selectOffer(customerKey, matchLevels) {
    if (customerKey != null && !(typeof customerKey === "string" && customerKey)) {
      throw new TypeError("customerKey must be a non-empty string, null or undefined");
    }
    if (customerKey != null && !SENT_KEY_PATTERN.test(customerKey)) {
      customerKey = `sha256:${createHash("sha256").update(customerKey, "utf16le").digest("hex")}`;
    }
    const levels = checkMatchLevels(matchLevels);
    let decision = this.isConnected && (await this.#requestDecision(customerKey, levels));
    if (!decision) {
      await this.#reloadBlocklist().checkoutWait;
      decision = this.#selectFromRanking(levels);
    }
    await this.#rankingSave;
    const isUnsaved = this.#savedVersion !== undefined && isOlder(this.#savedVersion, decision.view_version);
    return isUnsaved ? { ...decision, view_version: this.#savedVersion } : decision;
  }

  // Returns false, and queues nothing, for null or for a text that can be no decision ID or coupon code.
  recordOutcome(decisionId, redeemed) {
    if (decisionId !== null && typeof decisionId !== "string") throw new TypeError("decisionId must be a string or null");
    if (typeof redeemed !== "boolean") throw new TypeError("redeemed must be true or false");
    const text = decisionId?.trim() ?? "";
    const decision_id = DECISION_ID_PATTERN.test(text) ? SENT_ID_PATTERN.test(text) && text : parseCouponCode(text);
    if (decision_id) this.#queueReport({ decision_id, redeemed, time_s: this.#estimateTimeS() });
    return Boolean(decision_id);
  }

  // Call it every second, also while `synchronizeAgent` waits. It resolves to whether the state is on disk. Calls
  // during a write share the next one.
  saveState() {
    return (this.#queuedSave ??= this.#lastSave = this.#lastSave.then(() => {
      this.#queuedSave = undefined;
      return this.#writeState();
    }));
  }

  // Call it every second, once the last call has returned. The agent times its seals by the refreshes, so it only
  // starts the delivery of reports, and does not depend on it.
  async synchronizeAgent() {
    this.#startDelivery();
    try {
      await this.#refreshRanking(BACKGROUND_TIMEOUT_MS, this.#getIdHeader(), true);
      this.isConnected = true;
    } catch (error) {
      logError(`the agent is unavailable: ${error.message}`);
      this.isConnected = false;
    }
    const [isFirstRead, { startWait }] = [!this.#blocklistRead, this.#reloadBlocklist()];
    if (isFirstRead) await startWait;
  }

  // Call it after the last `synchronizeAgent` has returned. Throws unless this terminal or the agent saved every report.
  async close() {
    const [endS, headers] = [uptime() + CLOSE_TIMEOUT_S, this.#getIdHeader()];
    const departure = this.#callAgent("/v2/departures", {}, BACKGROUND_TIMEOUT_MS, headers).catch((error) => {
      logError(`cannot send the departure: ${error.message}`);
    });
    const isKept = async () => (await this.saveState()) || this.#hasAgentWrittenAll();
    await this.#runningDelivery;
    while ((await this.#startDelivery()) && uptime() < endS && (this.#queuedReports.length || !(await isKept()))) {
      await sleep(100);
    }
    await departure;
    await fs.promises.stat(this.#options.statePath).catch(() => (this.#file = undefined)); // It may have been deleted.
    if (await isKept()) return;
    throw new Error("reports are lost, because neither this terminal nor the agent has saved them");
  }

  // The agent does not wait for the return of an ID of 24 hex digits.
  #getIdHeader() {
    return { "terminal-id": `${this.#options.statePath ? "saved-" : ""}${this.#terminalId}` };
  }

  // The retained reports are always the newest ones, so a change needs only the added reports and their total number.
  async #writeState() {
    const { statePath } = this.#options;
    if (!statePath) return false;
    const [ranking, measuredAgeS, file] = [this.#ranking, uptime() - this.#ranking.requestedS, this.#file];
    const unixTimeS = ranking.restoredUnixTimeS ?? Date.now() / 1000 - measuredAgeS;
    const reports = [...this.#deliveries.flatMap((each) => each.reports), ...this.#queuedReports];
    const next = { ...file, addedCount: this.#addedReportCount, reportCount: reports.length };
    const limits = describeLimits(ranking);
    const isRankingDue = limits !== file?.limits || uptime() > file.rankingSavedS + RANKING_SAVE_INTERVAL_S;
    if (!isRankingDue && next.addedCount === file.addedCount && next.reportCount === file.reportCount) return true;
    // A rewrite saves the current order, and erases the confirmed reports.
    const isOutdated = file && uptime() > file.rewrittenS + file.stateBytes / REWRITTEN_BYTES_PER_S;
    const isRewrite = !file || isOutdated || file.stateBytes < MIN_APPENDED_STATE_BYTES;
    const state = isRewrite || isRankingDue ? { ranking, measuredAgeS, unixTimeS } : {};
    if (state.ranking) Object.assign(next, { limits, rankingSavedS: uptime(), ranking, ends: describeEnds(ranking) });
    this.#file = undefined;
    try {
      if (isRewrite) {
        const text = `${JSON.stringify({ terminalId: this.#terminalId, ...state, reports })}\n`;
        await writeAtomically(statePath, text);
        [next.stateBytes, next.rewrittenS] = [text.length, uptime()];
      } else {
        if (state.ranking) {
          const payloads = ranking.payloads_tag === file.ranking.payloads_tag ? undefined : ranking.payloads;
          const omitted = next.ends === file.ends ? { offers: undefined, level_ranks: undefined, capped_offer_ids: undefined } : {};
          state.ranking = { ...ranking, payloads, ...omitted };
        }
        const added = reports.slice(Math.max(0, reports.length - (next.addedCount - file.addedCount)));
        const text = `${JSON.stringify({ ...state, reports: added, reportCount: reports.length })}\n`;
        await syncFile(statePath, fs.constants.O_WRONLY | fs.constants.O_APPEND, text);
      }
    } catch (error) {
      logError(`cannot write ${statePath}: ${error.message}`);
      return false;
    }
    [this.#file, this.#savedVersion] = [next, ranking.view_version];
    return true;
  }

  // A full queue drops its oldest reports: first a batch that the agent has taken, and then a batch of unsent ones.
  #queueReport(report) {
    this.#queuedReports.push(report);
    this.#addedReportCount++;
    const count = this.#deliveries.reduce((sum, each) => sum + each.reports.length, this.#queuedReports.length);
    if (count <= MAX_QUEUED_REPORT_COUNT || this.#deliveries.shift()) return;
    this.droppedReportCount += this.#queuedReports.splice(0, DROPPED_BATCH_COUNT).length;
    logError("the full queue has dropped its oldest reports");
  }

  async #requestDecision(customerKey, levels) {
    const stream = this.#idleStreams.pop() ?? { id: drawHex(12), count: 0 };
    const [checkoutId, knownVersion] = [`c${stream.id}-${++stream.count}`, this.#ranking.view_version];
    const message = { customer_key: customerKey, match_levels: levels && this.#limitLevels(levels) };
    const { timeoutMs } = this.#options;
    try {
      const decision = await this.#callAgent("/v2/decisions", message, timeoutMs, { "checkout-id": checkoutId });
      if (isOlder(decision.view_version, knownVersion)) throw new Error("its view is older than the terminal's");
      if (describeRevision(decision) !== describeRevision(this.#ranking)) await this.#refreshRanking(timeoutMs);
      this.#idleStreams.push(stream);
      return decision;
    } catch {
      this.#queueReport({ decision_id: checkoutId }); // The agent may decide it all the same.
      this.isConnected = false;
      return null;
    }
  }

  // A refused request would make the agent's count of checkouts depend on the levels. Unknown IDs are dropped first.
  #limitLevels(levels) {
    const rankedIds = new Set([...this.#ranking.offers.map((each) => each.offer_id), ...(this.#ranking.capped_offer_ids ?? [])]);
    const entries = [...levels].filter(([offerId]) => OFFER_ID_PATTERN.test(offerId));
    entries.sort(([first], [second]) => rankedIds.has(second) - rankedIds.has(first));
    let byteCount = 0;
    const fits = (entry) => (byteCount += Buffer.byteLength(JSON.stringify(entry))) <= MAX_LEVELS_BYTES;
    return Object.fromEntries(entries.filter(fits));
  }

  #selectFromRanking(levels) {
    const { store_tag, view_version, allowed, level_ranks = [], payloads = {} } = this.#ranking;
    const getLevel = (offer) => levels?.get(offer.offer_id) ?? 0;
    const offers = this.#ranking.offers
      .map((offer, index) => ({ ...offer, rank: (levels && level_ranks[index]?.[getLevel(offer)]) ?? index }))
      .sort((first, second) => first.rank - second.rank);
    const [minAgeS, isClockBehind] = this.#measureAge();
    const hasEnded = (offer) => offer.ends_in_s !== null && (isClockBehind || minAgeS >= offer.ends_in_s);
    const isBlocked = this.#isBlocked ?? (() => true);
    const allowedIds = new Set((allowed?.offers ?? offers).filter((each) => !hasEnded(each)).map((each) => each.offer_id));
    for (const offerId of this.#ranking.blockedIds ?? []) allowedIds.delete(offerId);
    const offer = offers.find((each) => !hasEnded(each) && allowedIds.has(each.offer_id) && !isBlocked(each.offer_id));
    const view_age_s = view_version && this.#ranking.view_age_s + minAgeS;
    const common = { view_version, view_age_s, uses_existing_system: this.#ranking.uses_existing_system ?? false };
    if (!offer) return { decision_id: null, offer_id: null, coupon_code: null, payload: null, ...common };
    if (this.#offlineCount % 100 === 0) this.#offlinePrefix = `t${store_tag}${drawHex(5)}`;
    const index = this.#offlineCount++ % 100;
    const decision_id = `${this.#offlinePrefix}-${index}${levels ? `.${getLevel(offer)}` : ""}:${offer.offer_id}`;
    const coupon_code = formatOfflineCouponCode(this.#offlinePrefix.slice(1), index);
    const payload = Object.hasOwn(payloads, offer.offer_id) ? payloads[offer.offer_id] : null;
    this.#queueReport({ decision_id, time_s: this.#estimateTimeS() });
    return { decision_id, offer_id: offer.offer_id, coupon_code, payload, ...common };
  }

  // Returns the agent's campaign time, or undefined without a ranking.
  #estimateTimeS() {
    return this.#ranking.time_s && this.#ranking.time_s + this.#measureAge()[0];
  }

  // Returns the ranking's age, and whether it is only a lower bound, because the wall clock has gone back.
  #measureAge() {
    const { requestedS, restoredUnixTimeS } = this.#ranking;
    const measuredAgeS = uptime() - requestedS;
    const wallAgeS = restoredUnixTimeS === undefined ? measuredAgeS : Date.now() / 1000 - restoredUnixTimeS;
    return [Math.max(measuredAgeS, wallAgeS), wallAgeS < measuredAgeS - WALL_CLOCK_TOLERANCE_S];
  }

  // An agent that cannot save never adopts a newer view, but it receives recalls.
  async #refreshAllowedOffers(timeoutMs, isBackground) {
    const [ranking, [ageS]] = [this.#ranking, this.#measureAge()];
    const message = { offer_ids: ranking.offers.map((each) => each.offer_id) };
    const reply = await this.#callAgent("/v2/allowed-offers", message, timeoutMs, {}, isBackground);
    const { catalogue_version, offers } = reply;
    ranking.blockedIds = reply.blocked_offer_ids;
    if (isOlder(catalogue_version, getCatalogueVersion(ranking))) return;
    ranking.allowed = { catalogue_version, offers: shiftEnds(offers, ageS) };
  }

  // Starts a read unless one is running. Both waits end with that read, or after their timeouts.
  #reloadBlocklist() {
    if (this.#blocklistRead?.isRunning) return this.#blocklistRead;
    const timer = setTimeout(() => {
      logError("the read of the blocklist does not return, so every offer is withheld");
      this.#isBlocked = undefined;
    }, BLOCKLIST_TIMEOUT_MS);
    const completion = (async () => {
      this.#blocklistPath ??= this.#options.blocklistPath ?? (await this.#findAgentBlocklist());
      const isBlocked = await readBlocklist(this.#blocklistPath, this.#hadBlocklist);
      [this.#isBlocked, this.#hadBlocklist] = [isBlocked ?? (() => false), isBlocked !== undefined];
      this.#blocklistRead.isRunning = false;
      clearTimeout(timer);
    })();
    const limitWait = (timeoutMs) => Promise.race([completion, sleep(timeoutMs, undefined, { ref: false })]);
    const [checkoutWait, startWait] = [this.#options.timeoutMs, BLOCKLIST_TIMEOUT_MS].map(limitWait);
    return (this.#blocklistRead = { isRunning: true, checkoutWait, startWait });
  }

  async #findAgentBlocklist() {
    const path = this.#ranking.blocklist_path;
    if (!path || !(this.#ranking.is_local || isLocalHost(new URL(this.#options.url).hostname))) return undefined;
    const error = await fs.promises.access(`${dirname(path)}/.`).catch((each) => each);
    const isForbidden = ["EACCES", "EPERM"].includes(error?.code);
    if (isForbidden) logError(`this user may not read ${path}, so offline decisions ignore it; pass blocklistPath`);
    return error && (isForbidden || isMissing(error)) ? undefined : path;
  }

  async #refreshRanking(timeoutMs, extraHeaders, isBackground) {
    const known = this.#ranking;
    const headers = { ...extraHeaders, "payloads-tag": known.payloads_tag ?? "", "ranking-tag": known.ranking_tag ?? "" };
    const [requestedS, knownVersion] = [uptime(), this.#ranking.view_version];
    const knownCatalogueVersion = getCatalogueVersion(this.#ranking);
    const reply = await this.#callAgent("/v2/ranking", undefined, timeoutMs, headers, isBackground);
    const previous = this.#ranking;
    const isBehind = isOlder(reply.view_version, knownVersion) || isOlder(getCatalogueVersion(reply), knownCatalogueVersion);
    if (isBehind && reply.store_tag === known.store_tag) { // Another store's versions say nothing about these.
      await this.#refreshAllowedOffers(timeoutMs, isBackground);
      throw new Error("its view is older than the terminal's");
    }
    const [[instanceId, number], previousRevision] = [reply.offers_revision, previous.offers_revision];
    const isOvertaken = instanceId === previousRevision?.[0] && number < previousRevision[1];
    if (isOvertaken || (reply.store_tag === previous.store_tag && isOlder(reply.view_version, previous.view_version))) return;
    const { level_ranks, capped_offer_ids } = reply.is_unchanged ? known : reply;
    const listedOffers = [...reply.offers, ...reply.substitute_offers];
    const offers = reply.is_unchanged ? shiftEnds(known.offers, known.time_s - reply.time_s) : listedOffers;
    const payloads = reply.payloads ?? known.payloads;
    this.#ranking = { ...reply, offers, level_ranks, capped_offer_ids, payloads, requestedS };
    if (describeRevision(reply) === describeRevision(previous)) return;
    this.#rankingSave = Promise.race([this.saveState(), sleep(this.#options.timeoutMs, false, { ref: false })]);
  }

  // Resolves to false after a failure. Concurrent calls share one delivery.
  #startDelivery() {
    return (this.#runningDelivery ??= this.#deliverReports().finally(() => (this.#runningDelivery = undefined)));
  }

  async #deliverReports() {
    try {
      this.#confirmDeliveries((this.#saveProgress = await this.#postReports([])));
      const endS = uptime() + 1;
      while (this.#queuedReports.length && uptime() < endS) await this.#sendBatch();
      return true;
    } catch (error) {
      logError(`cannot deliver reports: ${error.message}`);
      this.#batchReportCount = MIN_BATCH_REPORT_COUNT;
      return false;
    }
  }

  async #sendBatch() {
    const [reports, startS] = [this.#queuedReports.slice(0, this.#batchReportCount), uptime()];
    const droppedCount = this.droppedReportCount;
    const progress = await this.#postReports(reports);
    const keptCount = Math.max(0, reports.length - (this.droppedReportCount - droppedCount));
    this.#deliveries.push({ reports: this.#queuedReports.splice(0, keptCount), progress });
    const count = uptime() - startS > 1 ? reports.length >> 1 : 2 * reports.length;
    this.#batchReportCount = Math.min(MAX_BATCH_REPORT_COUNT, Math.max(MIN_BATCH_REPORT_COUNT, count));
  }

  #confirmDeliveries({ instance_id, synced_count }) {
    if (this.#deliveries.some(({ progress }) => progress.instance_id !== instance_id)) {
      this.#queuedReports = [...this.#deliveries.splice(0).flatMap((each) => each.reports), ...this.#queuedReports];
    }
    this.#deliveries = this.#deliveries.filter((each) => synced_count <= each.progress.started_count);
  }

  #hasAgentWrittenAll() {
    const { instance_id, written_count } = this.#saveProgress;
    const isWritten = ({ progress }) => progress.instance_id === instance_id && written_count > progress.started_count;
    return !this.#queuedReports.length && this.#deliveries.every(isWritten);
  }

  // It avoids `fetch`, whose connections must stay free for refreshes and checkouts. Resolves to `save_progress`.
  async #postReports(reports) {
    const url = new URL(`${this.#options.url}/v2/reports`);
    const options = { method: "POST", headers: buildHeaders(), signal: AbortSignal.timeout(BACKGROUND_TIMEOUT_MS) };
    const response = await new Promise((resolve, reject) => {
      const request = (url.protocol === "https:" ? https : http).request(url, options, resolve);
      request.on("error", reject).end(JSON.stringify({ reports }));
    });
    const reply = await json(response);
    if (response.statusCode !== 200) throw new Error(reply.error);
    return reply.save_progress;
  }

  async #callAgent(path, message, timeoutMs, extraHeaders, isBackground = false) {
    const headers = { ...buildHeaders(), ...extraHeaders };
    const options = { method: message ? "POST" : "GET", headers, body: JSON.stringify(message) };
    const [controller, chunks] = [new AbortController(), []];
    const timer = setTimeout(() => controller.abort(), timeoutMs);
    try {
      const response = await fetch(this.#options.url + path, { ...options, signal: controller.signal });
      for await (const chunk of response.body) {
        chunks.push(chunk);
        if (isBackground) timer.refresh(); // A large ranking on a slow link must arrive, because it can hold a recall.
      }
      const reply = JSON.parse(Buffer.concat(chunks));
      if (!response.ok) throw new Error(reply.error);
      return reply;
    } finally {
      clearTimeout(timer);
    }
  }
}

// Returns a Map, or undefined for a checkout without levels.
function checkMatchLevels(matchLevels) {
  if (matchLevels == null) return undefined;
  if (typeof matchLevels !== "object" || Array.isArray(matchLevels)) {
    throw new TypeError(`matchLevels must be an object or a Map from offer IDs to levels, not ${inspect(matchLevels)}`);
  }
  const levels = new Map(matchLevels instanceof Map ? matchLevels : Object.entries(matchLevels));
  for (const [offerId, level] of levels) {
    if (typeof offerId !== "string") throw new TypeError(`the keys of matchLevels must be strings, not ${inspect(offerId)}`);
    if (!Number.isInteger(level) || level < 0 || level > MAX_MATCH_LEVEL) {
      throw new TypeError(`matchLevels[${inspect(offerId)}] must be an integer from 0 to 7, not ${inspect(level)}`);
    }
  }
  return levels;
}

function buildHeaders() {
  return { "content-type": "application/json", authorization: `Bearer ${process.env.FEDBANDIT_AGENT_TOKEN}` };
}

function drawHex(byteCount) {
  return randomBytes(byteCount).toString("hex");
}

// Crockford's base 32 of the prefix, the offline flag and a 14-bit index, then a check digit over GF(32).
function formatOfflineCouponCode(prefix, index) {
  const number = (BigInt(`0x${prefix}`) << 15n) | BigInt(0x4000 | index);
  const digits = [...number.toString(32).padStart(19, "0")].map((each) => parseInt(each, 32));
  return [...digits, computeCheckDigit(digits)].map((each) => CODE_ALPHABET[each]).join("");
}

function computeCheckDigit(digits) {
  let checkDigit = 0;
  for (const digit of digits) {
    checkDigit = (checkDigit ^ digit) << 1;
    if (checkDigit & 32) checkDigit ^= 0b100101;
  }
  return checkDigit;
}

// Ignores case, hyphens and white space, and reads O as 0, and I and L as 1. Returns false for a mistyped code.
function parseCouponCode(text) {
  const code = text.replace(/[-\s]/g, "").toUpperCase().replace(/O/g, "0").replace(/[IL]/g, "1");
  const digits = [...code.slice(0, 21)].map((each) => CODE_ALPHABET.indexOf(each));
  return digits.length === 20 && !digits.includes(-1) && digits.pop() === computeCheckDigit(digits) && code;
}

function getCatalogueVersion({ allowed, view_version, recall_version = null }) {
  return allowed?.catalogue_version ?? (isOlder(view_version, recall_version) ? recall_version : view_version);
}

function isOlder(version, other) {
  return other !== null && (version === null || (version[0] - other[0] || version[1] - other[1]) < 0);
}

function shiftEnds(offers, durationS) {
  return offers.map((each) => (each.ends_in_s === null ? each : { ...each, ends_in_s: each.ends_in_s + durationS }));
}

// What must be saved at once. The order and the durations change at every refresh.
function describeLimits(ranking) {
  const { store_tag, is_local, recall_version, payloads_tag, blockedIds, allowed } = ranking;
  const allowedIds = allowed?.offers.map((each) => each.offer_id).sort();
  const limits = [recall_version, blockedIds?.slice().sort(), allowed?.catalogue_version, allowedIds];
  return JSON.stringify([describeRevision(ranking), store_tag, is_local, payloads_tag, ...limits]);
}

// Only a store's learned order may be outdated. A holdout has no `level_ranks`, and its order is its rule.
function describeEnds({ offers, time_s, store_tag, level_ranks = [], capped_offer_ids = [] }) {
  const ends = offers.map((each) => `${each.offer_id} ${each.ends_in_s === null || (time_s + each.ends_in_s).toFixed(2)}`);
  return JSON.stringify([store_tag, level_ranks.length, level_ranks.length ? ends.sort() : ends, [...capped_offer_ids].sort()]);
}

// The first line is a whole state, and each other one has changes. A power cut can leave the last one incomplete.
function parseState(text) {
  const [first, ...changes] = text.split("\n");
  const state = JSON.parse(first);
  for (const line of changes.slice(0, -1)) {
    const { ranking, reports, ...fields } = JSON.parse(line);
    Object.assign(state, fields);
    if (ranking) {
      const { offers, time_s, level_ranks, capped_offer_ids, payloads } = state.ranking;
      const kept = { offers: shiftEnds(offers, time_s - ranking.time_s), level_ranks, capped_offer_ids, payloads };
      state.ranking = { ...kept, ...ranking };
    }
    for (const report of reports) state.reports.push(report);
  }
  return { ...state, reports: state.reports.slice(state.reports.length - (state.reportCount ?? state.reports.length)) };
}

// `console.error` blocks while a console is stalled. A message is skipped during a write, and if it was logged within a minute.
const errorLog = { isWriting: false, messages: new Set(), endS: 0 };
function logError(message) {
  if (uptime() > errorLog.endS) [errorLog.messages, errorLog.endS] = [new Set(), uptime() + 60];
  if (errorLog.isWriting || errorLog.messages.has(message)) return;
  errorLog.messages.add(message);
  errorLog.isWriting = true;
  fs.write(2, `${message}\n`, () => (errorLog.isWriting = false));
}

function describeRevision({ view_version, offers_revision }) {
  return JSON.stringify([view_version, offers_revision]);
}

// It resolves no name, because an offline terminal cannot rely on DNS.
function isLocalHost(host) {
  try {
    if (/^(localhost|127\.[0-9.]+|\[::1\])$/.test(host) || host === hostname().toLowerCase()) return true;
    return Object.values(networkInterfaces()).flat().some(({ address }) => [address, `[${address}]`].includes(host));
  } catch {
    return false; // A sandbox can forbid listing the interfaces.
  }
}

function isMissing(error) {
  return ["ENOENT", "ENOTDIR"].includes(error.code);
}

function readFileWithRetries(path) {
  for (const delayMs of READ_RETRY_DELAYS_MS) {
    try {
      return fs.readFileSync(path, "utf8");
    } catch (error) {
      if (isMissing(error)) throw error;
      Atomics.wait(new Int32Array(new SharedArrayBuffer(4)), 0, 0, delayMs); // A constructor cannot await `sleep`.
    }
  }
  return fs.readFileSync(path, "utf8");
}

// Throws if the nearest existing directory above `path` is a symbolic link whose target is missing.
async function checkParentLinks(path) {
  if (await fs.promises.lstat(dirname(path)).then(() => false, isMissing)) return checkParentLinks(dirname(path));
  await fs.promises.stat(dirname(path));
}

// Returns a predicate on offer IDs, or undefined without a file. One that is unreadable or not UTF-8 blocks every offer.
async function readBlocklist(path, hadFile) {
  try {
    if (!path || (await fs.promises.lstat(path).then(() => false, isMissing))) {
      return hadFile ? await checkParentLinks(path) : undefined;
    }
    const status = await fs.promises.stat(path);
    if (!status.isFile() || status.size > MAX_BLOCKLIST_BYTES) {
      throw new Error(`it is not a regular file of at most ${MAX_BLOCKLIST_BYTES} bytes`);
    }
    const text = new TextDecoder("utf-8", { fatal: true }).decode(await fs.promises.readFile(path));
    if (/[\0-\x08\x0e-\x1f]/.test(text)) throw new Error("it is not UTF-8");
    const normalizeId = (line) => line.replace(/\p{Cf}/gu, "").normalize().trim();
    const offerIds = new Set(text.split(/[\n\v\f\r\x85\u2028\u2029\uFEFF]/).map(normalizeId));
    return (offerId) => offerIds.has(normalizeId(offerId));
  } catch (error) {
    logError(`cannot read the blocklist ${path}, so every offer is withheld: ${error.message}`);
    return () => true;
  }
}

async function syncFile(path, flags, text = "") {
  const file = await fs.promises.open(path, flags);
  await file.writeFile(text).then(() => file.sync()).finally(() => file.close());
}

async function writeAtomically(path, text) {
  await fs.promises.writeFile(`${path}.tmp`, text, { mode: 0o600 });
  await syncFile(`${path}.tmp`, "r+");
  await fs.promises.rename(`${path}.tmp`, path);
  if (process.platform !== "win32") await syncFile(dirname(path), "r");
}

if (fs.existsSync(process.argv[1] ?? "") && fs.realpathSync(process.argv[1]) === fileURLToPath(import.meta.url)) {
  const [url, statePath, blocklistPath] = process.argv.slice(2);
  const terminal = new Terminal({ url, statePath, blocklistPath });
  await terminal.synchronizeAgent();
  const decision = await terminal.selectOffer("card-4711");
  console.log(JSON.stringify(decision));
  terminal.recordOutcome(decision.decision_id, true);
  await terminal.close();
}
