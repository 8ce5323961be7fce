// Where routes are asymmetric, where the loss is, and how far the numbers can be trusted.

import { chart } from "./chart.js";
import { bytes, card, compact, exact, html, millis, percent, share, table, tile } from "./dom.js";
import { chosen } from "./filters.js";
import { heatmap, pairLink } from "./heatmap.js";
import { linkAnchor, lossRate } from "./links.js";
import { Refusal, changed, linkTo, notes, problems, report, state } from "./query.js";

const ROWS_LISTED = 5;
const GROUPS_LISTED = 8;
// The loss report keeps the retries of failed handshakes apart.
const LOSSY = { established: "on", retransmitted: "on" };

export const onlyTap = (tap) =>
  (tap ? [html("div", {}, "Only what ", html("b", {}, tap), " saw. ", html("a", { href: changed({ tap: null }) }, "Show all taps"))] : []);

function onlySiteOrGroup(site, group) {
  const line = (before, name, after) => html("div", { class: "name" }, before, html("b", {}, name), after, " The search for connections cannot keep this filter.");
  return [
    ...(site ? [line("Only what the taps of ", site, " saw. Servers are not counted by site.")] : []),
    ...(group ? [line("Only connections with an end in ", group, ". Routes, links and servers are not counted by group.")] : []),
  ];
}

// The sink knows only the groups that had traffic, so a mistyped name looks like a silent group.
function absentGroup(group, groups, empty) {
  const names = groups.map((row, at) => (at < GROUPS_LISTED ? row.group : "and more")).join(", ") || "none";
  return card("No such group in this range", empty,
    html("p", { class: "warn name" }, `The field Group has “${group}”. Groups with traffic: ${names}.`));
}

export async function overview(asked) {
  const sink = await asked;
  if (!sink.latest_minute) {
    return [card("No records yet", "", `Nothing has been exported to ${sink.address}. This page looks again every 10 s.`)];
  }
  const [time, { tap, site, group }] = [sink.period, chosen()];
  const askOfAll = (kind, by, limit, more) => report(kind, { ...time, tap, site, group, by, limit, ...more });
  // A scan or a flood would move loss, delay and asymmetry, so those are of established connections. Summaries before
  // version 4 refuse that. Any other refusal comes again below.
  const established = await askOfAll("asymmetry", "total", null, { established: "" })
    .then(() => "", (error) => (error instanceof Refusal ? null : Promise.reject(error)));
  const ask = (kind, by, limit) => askOfAll(kind, by, limit, kind === "handshakes" ? {} : { established });
  const isNarrowed = tap || site || group;
  const servers = Promise.all((isNarrowed ? [] : ["loss", "rtt", "handshakes"]).map((kind) => ask(kind, "server", ROWS_LISTED)));
  const [pairs, taps, gaps, worstServers, links, lossByMinute, rttByMinute, [routes], [resent], [rtt], [handshakes], [paths], [loss]] = await Promise.all([
    group ? [] : ask("asymmetry", "pair"),
    report("taps", time),
    report("gaps", time),
    servers,
    group ? [] : ask("loss", "link", ROWS_LISTED),
    ask("loss", "minute"),
    ask("rtt", "minute"),
    ...["asymmetry", "loss", "rtt", "handshakes"].map((kind) => ask(kind, "total")),
    ...["asymmetry", "loss"].map((kind) => askOfAll(kind, "total")),
  ]);
  if (established == null) notes.add("Loss, delay and asymmetry include failed handshakes here, since summaries before version 4 do not tell them apart.");
  const only = [...onlyTap(tap), ...onlySiteOrGroup(site, group)];
  const absent = new Set(gaps.map((gap) => gap.tap));
  // An empty list speaks only for the taps that were there, and for the traffic that was used.
  const lacksFiles = problems.size || [...notes].some((note) => /^(Some traffic|The summaries) of/.test(note));
  const isWhole = !lacksFiles && !gaps.some((gap) => gap.state === "missing") && !paths?.partial && !loss?.left_out_packets;
  const empty = isWhole ? "None seen." : "Unknown for what is missing or left out. None seen in the rest.";
  if (!paths && group) return [absentGroup(group, await report("loss", { ...time, by: "group", limit: GROUPS_LISTED + 1 }), empty)];
  if (!paths) return [...only, card(isWhole ? "No traffic" : "Traffic", "", empty)];

  const captureGaps = (row) => (row.retransmitted_pct == null ? null : share(row.capture_gaps, row.packets));
  const lossSeries = [["retransmitted", (row) => row.retransmitted_pct], ["capture gaps", captureGaps]];
  const rttSeries = [["mean", (row) => row.rtt_mean_us], ["base", (row) => row.rtt_base_us]];
  const charts = [
    card("Loss", "Per 100 packets, without handshake retries. Capture gaps are what the taps missed, not what the network lost.",
      chart(lossByMinute, lossSeries, percent, (range) => linkTo("connections", { ...range, tap, ...LOSSY }))),
    card("Round-trip time", "Means over connections. Base is each one's lowest, so the rest is queueing and delayed ACKs.",
      chart(rttByMinute, rttSeries, millis, (range) => linkTo("connections", { ...range, tap, established: "on" }))),
  ];
  const top = [...only, tiles({ paths, loss, handshakes }, { routes, resent, rtt }, established == null ? "" : " established")];
  const linkOfPair = (pair) => pairLink(pair, established == null ? null : "on");
  if (group) return [...top, html("div", { class: "columns" }, charts)];
  return [
    ...top,
    html("div", { class: "columns" },
      card("Asymmetric routes", "Rows saw the client's packets and columns the server's. Click a cell for its connections.",
        heatmap(taps, pairs, absent, tap, linkOfPair)),
      html("div", { class: "stack" }, charts, worstLinks(links, empty))),
    worstPairs(pairs, linkOfPair, routes?.asymmetric_pct == null ? "Unknown." : empty),
    ...(isNarrowed ? [] : [serverCards(worstServers, empty)]),
  ];
}

// The first totals are of all connections. The second are of those that `which` names, and absent if there are none.
function tiles({ paths, loss, handshakes }, { routes = {}, resent = {}, rtt = {} }, which) {
  const also = (count, text) => (count ? `; ${compact(count)} ${text}` : "");
  const { asymmetric_pct: asymmetric, asymmetric_min_pct: least, asymmetric_max_pct: most } = routes;
  const asymmetricNote = least === most ? `of ${compact(routes.symmetric + routes.asymmetric + routes.one_way || 0)}${which || " answered"}`
    : `between ${percent(least ?? 0)} and ${percent(most)}, given what no tap saw`;
  const leftOut = loss.left_out_packets == null ? share(paths.partial, paths.partial + paths.connections)
    : share(loss.left_out_packets, loss.left_out_packets + loss.packets);
  const leftOutNote = loss.left_out_packets == null ? "of connections" : `of packets, and ${compact(paths.partial)} connections`;
  const rate = (title, value, format, note) =>
    value == null && leftOut ? tile(title, "Unknown", note, "warn") : tile(title, format(value), note);
  return html("div", { class: "tiles" },
    tile("Connections", compact(paths.connections), `${bytes(paths.bytes)} of payload`),
    rate("Established", handshakes.established_pct, percent,
      `of ${compact(handshakes.attempts)} attempts${also(handshakes.undetermined, "undetermined")}`),
    tile("Asymmetric", asymmetric == null && least !== most ? "Unknown" : percent(asymmetric), asymmetricNote, asymmetric == null && "warn"),
    rate("Retransmitted", resent.retransmitted_pct, percent,
      `of ${compact(resent.packets ?? 0)}${which} packets${also(loss.handshake_retries, "handshake retries apart")}`),
    rate("Round trip", rtt.rtt_mean_us, millis, `base ${millis(rtt.rtt_base_us)}`),
    tile("Left out", percent(leftOut),
      leftOut ? html("a", { href: linkTo("connections", { tap: state().tap, "partial-scope": "own_taps" }) }, leftOutNote) : leftOutNote,
      leftOut ? "warn" : "good"));
}

function worstPairs(pairs, linkOfPair, empty) {
  const columns = [
    ["Out, back", (pair) => html("a", { class: "name", href: linkOfPair(pair) }, `${pair.c2s_tap}, ${pair.s2c_tap}`)],
    ["#Connections", (pair) => exact(pair.asymmetric)],
  ];
  return card("Most asymmetric pairs", "", table(columns, pairs.filter((pair) => pair.asymmetric).slice(0, ROWS_LISTED), empty));
}

function worstLinks(links, empty) {
  const columns = [["Link", linkAnchor], ["#Lost", (link) => exact(link.lost_between_taps)], ["#Rate", lossRate]];
  return card("Loss between taps", "", table(columns, links, empty));
}

function serverCards([loss, rtt, handshakes], empty) {
  const list = (title, rows, filter, ...columns) => {
    const name = (row) => html("a", { class: "name", href: linkTo("connections", { address: row.server, ...filter }) }, row.server);
    const error = Math.max(0, ...rows.map((row) => row.error_pct));
    const note = error >= 100 ? "Some are known from only a part of their traffic." : `Counts may be off by up to ${percent(error)}.`;
    return card(title, error >= 1 ? note : "", table([["Server", name], ...columns], rows, empty));
  };
  const failed = (row) => row.attempts - row.complete - row.inferred;
  return html("div", { class: "columns three" },
    list("Servers with the most loss", loss, LOSSY,
      ["#Resent", (row) => exact(row.retransmissions)], ["#Of packets", (row) => percent(row.retransmitted_pct)]),
    list("Servers with the most delay", rtt, {},
      ["#Round trip", (row) => millis(row.rtt_mean_us)], ["#Base", (row) => millis(row.rtt_base_us)]),
    list("Servers with the most failed handshakes", handshakes, {},
      ["#Failed", (row) => exact(failed(row))], ["#Established", (row) => percent(row.established_pct)]));
}
