// The cluster as it is now, and each tap over the time range.

import { bytes, card, compact, errorCard, exact, html, millis, percent, share, table, tile } from "./dom.js";
import { onlyTap } from "./overview.js";
import { ask, linkTo, patience, problems, report, state } from "./query.js";

const TAP_TONES = { live: "good", file: "good", silent: "warn", awaited: "warn", missing: "bad" };

const GAPS_LISTED = 10;
const UNANSWERED = { error: new Error("There is no answer yet.") };

const stateOf = (text, tone = "") => html("span", { class: `state ${tone}` }, text);
const breakable = (text) => text && html("span", { class: "name" }, text);
const flagged = (value, text) => html("span", { class: value > 0 && "warn" }, text);

// Neither half waits for the other: the cluster matters most when the sink is away.
export async function health(sink, draw) {
  const { tap } = state();
  const reports = sink.then(({ period }) => Promise.all(["taps", "gaps"].map((kind) => report(kind, { ...period, tap }))));
  const answers = [ask("status"), reports].map((asked) => asked.then((value) => ({ value }), (error) => ({ error })));
  const known = [];
  const both = Promise.all(answers.map(async (answer, index) => (known[index] = await answer)));
  await Promise.race([both, patience()]);
  if (known.filter(Boolean).length === 1) draw(cards(known, tap));
  return cards(await both, tap);
}

function cards([status = UNANSWERED, reports = UNANSWERED], tap) {
  const [taps, gaps] = reports.value ?? [[], []];
  const present = status.value?.taps.filter(({ name }) => !tap || name === tap);
  return [
    ...clusterCards(status),
    ...onlyTap(tap),
    ...(reports.error ? [errorCard("The taps over the time range", reports.error)] : []),
    ...(gaps.length ? [gapList(gaps)] : []),
    ...(reports.value || present?.length ? [tapHealth(taps, present)] : []),
  ];
}

function clusterCards({ value: status, error }) {
  if (error) return [errorCard("Cluster", error)];
  if (!status) return [card("Cluster", "", "Start the console with --config to see the nodes and the taps' present state.")];
  const alarms = (status.warnings ?? []).map((warning) => html("div", { class: "bad" }, warning));
  return [clusterTiles(status), ...(alarms.length ? [card("Alarms", "crosstap status has the details.", alarms)] : []), nodeHealth(status)];
}

function clusterTiles({ ready, leader, nodes, taps, totals, outbox_files, outbox_bytes }) {
  const members = nodes.filter((node) => node.standing.toLowerCase() !== "retired");
  const up = members.filter((node) => node.up).length;
  const troubled = taps.filter((tap) => ["warn", "bad"].includes(TAP_TONES[tap.state])).length;
  return html("div", { class: "tiles" },
    tile("Cluster", ready ? "Ready" : "Not ready", leader ? `led by ${leader}` : "no leader", ready ? "good" : "bad"),
    tile("Nodes up", `${up} of ${members.length}`, "", up < members.length && "bad"),
    tile("Taps not feeding", `${troubled} of ${taps.length}`, "awaited, silent or missing", troubled > 0 && "warn"),
    tile("Records", compact(totals.records), `${compact(totals.partial_records)} partial, ${compact(totals.evicted_records)} evicted`),
    tile("Late records", compact(totals.late_records), `worst delay ${(totals.worst_delay_us / 1e6).toFixed(1)} s`, totals.late_records > 0 && "warn"),
    tile("Waiting for the sink", bytes(outbox_bytes), `${exact(outbox_files)} files`));
}

function nodeHealth({ nodes, leader }) {
  const nodeState = ({ standing, up }) => {
    const name = standing.toLowerCase();
    if (name === "retired") return stateOf(name);
    return up ? stateOf(name === "active" ? "up" : name, name === "active" ? "good" : "warn") : stateOf("down", "bad");
  };
  return card("Nodes", "", table([
    ["Node", (node) => breakable(node.name)],
    ["Site", (node) => breakable(node.site)],
    ["Address", (node) => breakable(node.address)],
    ["State", nodeState],
    ["Role", (node) => (node.name === leader ? "leader" : node.voter ? "voter" : "member")],
    ["#Shards", (node) => exact(node.shards)],
    ["#Half-open", (node) => exact(node.load?.half_open)],
    ["#Established", (node) => exact(node.load?.established)],
    ["#Dormant", (node) => exact(node.load?.dormant)],
    ["#Tables", (node) => bytes(node.load?.table_bytes)],
    ["#Budget", (node) => bytes(node.load?.budget_bytes)],
  ], nodes, "The cluster has no nodes."));
}

function gapList(gaps) {
  const when = (column) => (gap) => `${gap.exact ? "" : "about "}${gap[column].slice(0, 19).replace("T", " ")}`;
  return card("Gaps", gaps.length > GAPS_LISTED ? `The last to end, of ${gaps.length}. crosstap report gaps lists them all.` : "", table([
    ["Tap", (gap) => html("span", { class: "name" }, gap.tap)],
    ["State", (gap) => stateOf(gap.state, TAP_TONES[gap.state])],
    ["From", when("from")],
    ["To", (gap) => `${gap.ongoing ? "not back by " : ""}${when("to")(gap)}`],
  ], gaps.toSorted((a, b) => b.to.localeCompare(a.to)).slice(0, GAPS_LISTED)));
}

function tapHealth(reported, present) {
  const taps = new Map(reported.map((row) => [row.tap, row]));
  for (const now of present ?? []) taps.set(now.name, { tap: now.name, site: now.site, ...taps.get(now.name), now });
  const wrongClock = (tap) => Math.abs(tap.clock_offset_us ?? 0) > (tap.clock_error_us ?? 0);
  const trouble = (tap) =>
    2 * (tap.now?.state === "missing") + Boolean(tap.made_partial || tap.feed_gap_ms || tap.dropped || wrongClock(tap) || TAP_TONES[tap.now?.state] === "warn");
  const fromMillis = (value) => millis(value == null ? null : value * 1000);
  const tenths = (us) => (us == null ? "?" : (us / 1000).toFixed(1));
  const clock = (tap) => tap.clock_offset_us == null ? null :
    flagged(wrongClock(tap), `${tenths(tap.clock_offset_us)} ± ${tenths(tap.clock_error_us)} ms`);
  const now = [["State", (tap) => tap.now && stateOf(tap.now.state, TAP_TONES[tap.now.state])], ["#Lag now", (tap) => millis(tap.now?.lag_us)]];
  return card("Taps", "Over the time range, troubled ones first. A tap's name opens the overview of what it saw. A mirror's loss is the share of the bytes that arrived and that this tap did not show.", table([
    ["Tap", (tap) => html("a", { class: "name", href: linkTo("overview", { tap: tap.tap }) }, tap.tap)],
    ["Site", (tap) => breakable(tap.site)],
    ...(present ? now : []),
    ["#Connections", (tap) => html("a", { href: linkTo("connections", { tap: tap.tap }) }, exact(tap.connections))],
    ["#Payload", (tap) => bytes(tap.bytes)],
    ["#Capture gaps", (tap) => percent(share(tap.capture_gaps, tap.packets))],
    ["#Mirror's loss", (tap) => percent(tap.missed_pct)],
    ["#Worst lag", (tap) => fromMillis(tap.max_lag_ms)],
    ["#Feed gaps", (tap) => flagged(tap.feed_gap_ms, fromMillis(tap.feed_gap_ms))],
    ["#Refused", (tap) => flagged(tap.refused, exact(tap.refused))],
    ["#Dropped", (tap) => flagged(tap.dropped, exact(tap.dropped))],
    ["#Made partial", (tap) => flagged(tap.made_partial, exact(tap.made_partial))],
    ["#Clock offset", clock],
  ], [...taps.values()].sort((a, b) => trouble(b) - trouble(a)), problems.size ? "Unknown." : "No tap was heard in this range."));
}
