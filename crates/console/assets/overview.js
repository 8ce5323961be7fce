// Where routes are asymmetric, where the loss is, and how far the numbers can be trusted.

import { chart, unitOf } from "./chart.js";
import { systemCutCards } from "./cuts.js";
import { bytes, card, compact, exact, html, millis, percent, share, table, tile } from "./dom.js";
import { chosen } from "./filters.js";
import { PAIRS_MAPPED, heatmap, pairLink } from "./heatmap.js";
import { linkAnchor, lossRate } from "./links.js";
import { Refusal, changed, linkTo, notes, problems, report, state } from "./query.js";
import { LOSSY, ROWS_LISTED, askRankings, rankingCards } from "./rankings.js";
import { leadingRoutes } from "./routes.js";
import { isAboutStart, startLine, startOf } from "./start.js";

const GROUPS_LISTED = 8;

export const onlyTap = (tap) =>
  (tap ? [html("div", {}, "Only what ", html("b", {}, tap), " saw. ", html("a", { href: changed({ tap: null }) }, "Show all taps"))] : []);

function onlyPlace(site, group, asn) {
  const line = (before, name, after) => html("div", { class: "name" }, before, html("b", {}, name), after, " The search for connections cannot keep this filter.");
  return [
    ...(site ? [line("Only what the taps of ", site, " saw. Servers are not counted by site.")] : []),
    ...(group ? [line("Only connections with an end in ", group, ". Servers are not counted by group, and its links are under Links.")] : []),
    ...(asn ? [line("Only connections with an end in autonomous system ", asn, ". Pairs of taps, links and servers are not counted by system.")] : []),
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
  const [time, { tap, site, group, asn }] = [sink.period, chosen()];
  if (group && asn) return systemCutCards({ ...time, tap, site }, { group, asn });
  const askOfAll = (kind, by, limit, more) => report(kind, { ...time, tap, site, group, asn, by, limit, ...more });
  // A scan or a flood would move loss, delay and asymmetry, so those are of established connections. Summaries before
  // version 4 refuse that. Any other refusal comes again below.
  const established = await askOfAll("asymmetry", "total", null, { established: "" })
    .then(() => "", (error) => (error instanceof Refusal ? null : Promise.reject(error)));
  const start = await startOf(sink);
  const leading = (kind) => (kind === "handshakes" ? {} : { established });
  const ask = (kind, by, limit) => askOfAll(kind, by, limit, leading(kind));
  const compare = state().compare || null;
  const hasPairs = !group && !asn;
  // Servers are not counted by tap, but an alert of a flood at one tap leads here, and its victim is the next question.
  const servers = hasPairs && askRankings((kind, by, limit) => report(kind, { ...time, by, limit, ...leading(kind) }));
  const [routeCard, pairs, taps, gaps, worstServers, links, lossOverTime, rttOverTime, handshakesOverTime, [routes], [resent], [rtt], [handshakes], [paths], [loss]] = await Promise.all([
    leadingRoutes({ ...time, tap, site, group, asn }),
    hasPairs ? ask("asymmetry", "pair", PAIRS_MAPPED) : [],
    report("taps", time),
    report("gaps", time),
    servers,
    hasPairs ? ask("loss", "link", ROWS_LISTED) : [],
    ask("loss", unitOf(time)),
    ask("rtt", unitOf(time)),
    ask("handshakes", unitOf(time)),
    ...["asymmetry", "loss", "rtt", "handshakes"].map((kind) => askOfAll(kind, "total", null, { ...leading(kind), compare, ...start?.period })),
    ...["asymmetry", "loss"].map((kind) => askOfAll(kind, "total", null, { compare })),
  ]);
  if (established == null) notes.add("Loss, delay and asymmetry include failed handshakes here, since summaries before version 4 do not tell them apart.");
  if (start) [...notes].filter(isAboutStart).forEach((note) => notes.delete(note));
  const only = [...onlyTap(tap), ...onlyPlace(site, group, asn), ...(start ? [startLine(start)] : [])];
  const absent = new Set(start ? [] : gaps.map((gap) => gap.tap));
  // An empty list speaks only for the taps that were there, and for the traffic that was used.
  const lacksTraffic = problems.size || [...notes].some((note) => /^(Some traffic|The summaries) of|^Shard|have expired/.test(note));
  const isWhole = !lacksTraffic && !gaps.some((gap) => gap.state === "missing") && !paths?.partial && !loss?.left_out_packets;
  const empty = isWhole ? "None seen." : "Unknown for what is missing or left out. None seen in the rest.";
  if (!paths && group) return [absentGroup(group, await report("loss", { ...time, by: "group", limit: GROUPS_LISTED + 1 }), empty)];
  if (paths?.connections == null) return [...only, card(isWhole ? "No traffic" : "Traffic", "", empty)];

  const captureGaps = (row) => (row.retransmitted_pct == null ? null : share(row.capture_gaps, row.packets));
  const lossSeries = [["retransmitted", (row) => row.retransmitted_pct], ["capture gaps", captureGaps]];
  const rttSeries = [["mean", (row) => row.rtt_mean_us], ["base", (row) => row.rtt_base_us]];
  const handshakeSeries = [["attempts", (row) => row.attempts], ["established", (row) => (row.complete == null ? null : row.complete + row.inferred)]];
  const charts = [
    card("Loss", "Per 100 packets, without handshake retries. Capture gaps are what the taps missed, not what the network lost.",
      chart(lossOverTime, lossSeries, percent, (range) => linkTo("connections", { ...range, tap, ...LOSSY }))),
    card("Round-trip time", "Means over connections. Base is each one's lowest, so the rest is queueing and delayed ACKs.",
      chart(rttOverTime, rttSeries, millis, (range) => linkTo("connections", { ...range, tap, established: "on" }))),
    card("Handshakes", "Every attempt to connect. A flood raises the attempts, and an outage lowers the established ones. The latest point is too low until its time is over.",
      chart(handshakesOverTime, handshakeSeries, compact, (range) => linkTo("connections", { ...range, tap }))),
  ];
  const top = [...only, tiles({ paths, loss, handshakes }, { routes, resent, rtt }, established == null ? "" : " established", start)];
  const linkOfPair = (pair) => pairLink(pair, established == null ? null : "on");
  if (!hasPairs) return [...top, routeCard, html("div", { class: "columns" }, charts, group && percentileCard(rtt)), ...await systemCutCards(time, { group, asn })];
  return [
    ...top,
    routeCard,
    html("div", { class: "columns" },
      card("Asymmetric routes", "Rows saw the client's packets and columns the server's. Click a cell for its connections.",
        heatmap(taps, pairs, absent, { tap, site }, linkOfPair)),
      html("div", { class: "stack" }, charts)),
    html("div", { class: "columns" },
      worstPairs(pairs, linkOfPair, routes?.asymmetric_pct == null ? "Unknown." : empty), worstLinks(links, empty)),
    percentileCard(rtt),
    ...(tap || site ? [html("h1", {}, "At all taps together")] : []),
    rankingCards(worstServers, empty),
  ];
}

// The first totals are of all connections. The second are of those that `which` names, and absent if there are none.
function tiles({ paths, loss, handshakes = {} }, { routes = {}, resent = {}, rtt = {} }, which, start) {
  const also = (count, text) => (count ? `; ${compact(count)} ${text}` : "");
  const { asymmetric_pct: asymmetric, asymmetric_min_pct: least, asymmetric_max_pct: most } = routes;
  const asymmetricNote = percent(least) === percent(most) ? `of ${compact(routes.symmetric + routes.asymmetric + routes.one_way || 0)}${which || " answered"}`
    : `${least ? `between ${percent(least)} and` : "at most"} ${percent(most)}, given what no tap saw`;
  const leftOut = loss.left_out_packets == null ? share(paths.partial, paths.partial + paths.connections)
    : share(loss.left_out_packets, loss.left_out_packets + loss.packets);
  const leftOutNote = loss.left_out_packets == null ? "of connections" : `of packets, and ${compact(paths.partial)} connections`;
  const earlier = (row, column, format) => (state().compare ? html("div", {}, `${state().compare} earlier: ${format(row[`earlier_${column}`])}`) : null);
  const isTooSoon = (value) => start && !start.period && value == null;
  const awaited = (title) => tile(title, "–", "too soon after the start");
  const rate = (title, row, column, format, note) => {
    if (isTooSoon(row[column])) return awaited(title);
    const isUnknown = row[column] == null && leftOut > 0;
    return tile(title, isUnknown ? "Unknown" : format(row[column]), [note, earlier(row, column, format)], isUnknown && "warn");
  };
  return html("div", { class: "tiles" },
    tile("Connections", compact(paths.connections), [`${bytes(paths.bytes)} of payload`, earlier(paths, "connections", compact)]),
    rate("Established", handshakes, "established_pct", percent,
      `of ${compact(handshakes.attempts)} attempts${also(handshakes.undetermined, "undetermined")}`),
    isTooSoon(asymmetric) ? awaited("Asymmetric") : tile("Asymmetric", asymmetric == null && least !== most ? "Unknown" : percent(asymmetric),
      [asymmetricNote, earlier(routes, "asymmetric_pct", percent)], asymmetric == null && "warn"),
    rate("Retransmitted", resent, "retransmitted_pct", percent,
      `of ${compact(resent.packets ?? 0)}${which} packets, ACKs included${also(loss.handshake_retries, "handshake retries apart")}`),
    rate("Round trip", rtt, "rtt_mean_us", millis, `base ${millis(rtt.rtt_base_us)}`),
    tile("Left out", percent(leftOut),
      leftOut ? html("a", { href: linkTo("connections", { tap: state().tap, "partial-scope": "own_taps" }) }, leftOutNote) : leftOutNote,
      !leftOut ? "good" : start && !(start.period && resent.left_out_packets) ? null : "warn"));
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

function percentileCard(rtt = {}) {
  const column = (rank, heading) => [heading, ([, prefix]) => millis(rtt[`${prefix}rtt_p${rank}_us`])];
  const clocks = rtt.two_clocks_pct ? ` Two taps' clocks timed ${percent(rtt.two_clocks_pct)} of the sides, which then include their offset.` : "";
  return card("Where the round trip is spent", `A side is each connection's shortest time from the taps to that end and back.${clocks}`,
    table([["", ([name]) => name], column(50, "#Median"), column(90, "#90th percentile"), column(99, "#99th percentile")],
      [["End to end", ""], ["Client's side", "client_"], ["Server's side", "server_"]]));
}
