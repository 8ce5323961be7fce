// All links ranked, and one link's incident: when it lost and delayed packets, and whose they were.

import { chart, unitOf } from "./chart.js";
import { linkCutCards } from "./cuts.js";
import { card, compact, errorCard, exact, html, millis, percent, table, tile } from "./dom.js";
import { chosen } from "./filters.js";
import { MINUTE_MS, ask, changed, linkTo, minuteText, objects, problems, report } from "./query.js";

const LINKS_LISTED = 500;
const ADDRESSES_LISTED = 10;
// Addresses are ranked from records, which takes far longer than any report from summaries.
const RANKING_MS = 20_000;
const RANKING_KEPT_MS = 30_000;

const nameOf = (row) => `${row.upstream_tap}>${row.downstream_tap}`;
const titleOf = (row) => `${row.upstream_tap} → ${row.downstream_tap}`;
const isDead = (row) => row.dead_since && !row.dead_until;
const plain = (time, end = 16) => time.slice(0, end).replace("T", " ");
const oneMinute = (time) => ({ range: null, from: minuteText(Date.parse(time)), to: minuteText(Date.parse(time) + MINUTE_MS) });

export const linkAnchor = (row) => html("a", { class: "name", href: linkTo("links", { link: nameOf(row) }) }, titleOf(row));
export const lossRate = (row) => (isDead(row) ? html("span", { class: "bad" }, "dead") : percent(row.lost_pct));

const worstMinute = (row) =>
  row.worst_minute && html("a", { href: linkTo("links", { link: nameOf(row), ...oneMinute(row.worst_minute) }) }, plain(row.worst_minute));

export async function links(asked, showEarly) {
  const sink = await asked;
  if (!sink.latest_minute) return [card("No records yet", "", `Nothing has been exported to ${sink.address}.`)];
  const question = { ...sink.period, ...chosen(), asn: null };
  if (question.link) return oneLink({ ...question, group: null }, question.group, showEarly);
  return question.group ? linkCutCards(question, LINKS_LISTED) : allLinks(question);
}

async function allLinks(question) {
  const rows = await report("links", { ...question, limit: LINKS_LISTED + 1 });
  const more = rows.length > LINKS_LISTED ? ` These are the first ${LINKS_LISTED}. Name a site or a tap for others.` : "";
  return [card("Links", `Two taps that a packet was seen to cross. Dead links come first, then those that lost the most.${more}`,
    table([
      ["Link", linkAnchor],
      ["#Lost", (row) => exact(row.lost_between_taps)],
      ["#Rate", lossRate],
      ["#Segments", (row) => compact(row.segments)],
      ["#Worst minute", worstMinute],
      ["#Lost in it", (row) => exact(row.worst_minute_lost)],
      ["#Delay", (row) => millis(row.delay_mean_us)],
      ["#Round trip", (row) => millis(row.rtt_mean_us)],
      ...(rows.some((row) => row.nat) ? [["NAT", (row) => row.nat], ["#Dropped SYNs", (row) => row.nat && exact(row.dropped_syns)]] : []),
    ], rows.slice(0, LINKS_LISTED), "No packet was seen to cross two taps, in this range and with these filters."))];
}

async function oneLink(question, group, showEarly) {
  const [[link], minutes, groups] = await Promise.all([
    report("links", question), report("links", { ...question, by: unitOf(question) }), linkCutCards({ ...question, group })]);
  const all = html("a", { href: changed({ link: null }) }, "Show all links");
  if (!link) {
    return [card("No such link in this range", "", html("p", { class: "warn name" },
      `No packet was seen to cross ${question.link} in that direction. The upstream tap comes first.`), all)];
  }
  const overTime = (series, format) => chart(minutes, series, format, changed);
  const top = [
    html("div", { class: "title" }, html("h1", { class: "name" }, titleOf(link)), all),
    html("div", { class: "tiles" },
      tile("Loss", lossRate(link), `${exact(link.lost_between_taps)} of ${compact(link.segments)} segments`),
      isDead(link) ? tile("Dead since", link.dead_since.slice(11, 19), `${plain(link.dead_since, 10)} UTC`, "bad") : null,
      link.nat ? tile("Dropped SYNs", exact(link.dropped_syns), `in NAT ${link.nat}, where ${percent(link.paired_pct)} of the legs pair`) : null,
      tile("Worst minute", worstMinute(link) ?? "–", link.worst_minute ? `UTC, with ${exact(link.worst_minute_lost)} lost` : "no loss was seen"),
      tile("Delay", millis(link.delay_mean_us), `${millis(link.delay_min_us)} to ${millis(link.delay_max_us)}`),
      tile("Round trip", millis(link.rtt_mean_us), "end to end, of what crossed it")),
    html("div", { class: "columns" },
      card("Loss", "Per 100 segments that entered the link. Click a point to see only its time.", overTime([["lost", (row) => row.lost_pct]], percent)),
      card("Delay", "From tap to tap. It includes the offset between their clocks, so trust its changes.",
        overTime([["mean", (row) => row.delay_mean_us], ["highest", (row) => row.delay_max_us]], millis))),
    ...groups,
  ];
  const address = location.search;
  if (ranked?.address !== address || Date.now() - ranked.at > RANKING_KEPT_MS) {
    showEarly([...top, ranked?.address === address ? ranked.card : card(AFFECTED, "", "Searching the records…")]);
    const found = await affected({ ...question, link: nameOf(link) });
    ranked = { address, card: found, at: Date.now() };
  }
  return [...top, ranked.card];
}

const AFFECTED = "Who lost segments on it";

// The latest ranking, and the page's address that it is for.
let ranked;

// A connection that reaches beyond the range does not say how much of its loss fell in it.
const lostInRange = ({ lost_in_range_min: least, lost_between_taps: most }) => (least < most ? `${exact(least)} to ${exact(most)}` : exact(least));

async function affected(question) {
  const [deadline, lists] = [AbortSignal.timeout(RANKING_MS), []];
  const connections = (address) => linkTo("connections", { link: question.link, address });
  // An answer's first note says how it was counted, and the others what it may lack.
  const doubts = new Set();
  let method;
  try {
    // One at a time, so that other pages keep their turns at the sink.
    for (const [by, heading] of [["client", "Client"], ["prefix", "Clients' prefix"], ["server", "Server"]]) {
      const answer = await ask("report/links", { ...question, by, limit: ADDRESSES_LISTED }, deadline);
      method = answer.notes[0];
      answer.notes.slice(1).forEach((note) => doubts.add(note));
      lists.push(table([
        [heading, (row) => html("a", { class: "name", href: connections(row[by]) }, row[by])],
        ["#Lost in range", lostInRange],
        ["#Counted up to", (row) => plain(row.last_seen, 19).slice(5)],
        ["#Open", (row) => exact(row.open)],
      ], objects(answer), `${heading}: ${problems.size || doubts.size ? "none in what was searched" : "none"}.`));
    }
  } catch (error) {
    if (error.name === "AbortError") throw error;
    return errorCard(AFFECTED, deadline.aborted ? new Error("Unknown: the search ran out of time. Choose a shorter range, such as the worst minute.") : error);
  }
  return card(AFFECTED, `The worst ${ADDRESSES_LISTED} of each by all that their connections have lost so far, and how many of those are still open. ${method}`,
    [...doubts].map((doubt) => html("p", { class: "warn" }, doubt)),
    html("div", { class: "columns three" }, lists),
    html("p", {}, html("a", { href: connections() }, "Show the connections that lost segments on it")));
}
