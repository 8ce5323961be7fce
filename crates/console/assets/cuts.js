// Which groups a link or an autonomous system hurts, and which of those hurt a group.

import { card, compact, exact, html, millis, percent, table } from "./dom.js";
import { linkTo, report } from "./query.js";

const ROWS_LISTED = 10;

const anchor = (view, parameters, text) => html("a", { class: "name", href: linkTo(view, parameters) }, text);
const groupColumn = ["Group", (row) => anchor("overview", { group: row.group }, row.group)];
const linkColumn = ["Link", ({ upstream_tap: up, downstream_tap: down }) => anchor("links", { link: `${up}>${down}` }, `${up} → ${down}`)];
const systemColumn = ["System", (row) => anchor("overview", { asn: row.asn }, `AS${row.asn}`)];

function errorNote(rows) {
  const error = Math.max(0, ...rows.map((row) => row.error_pct));
  return error >= 100 ? " Some are known from only a part of their traffic." : error >= 1 ? ` Counts may be off by up to ${percent(error)}.` : "";
}

// A link's groups, or without a link a group's links. There is no card if no group is named, and none has traffic.
export async function linkCutCards(question, limit = ROWS_LISTED) {
  const { link, group } = question;
  const rows = await report("links", { ...question, by: "group", limit });
  const [title, note] = link ? ["Groups on this link", group ? "The other figures on this page are of all groups." : ""] : [`Links of ${group}`, ""];
  return !rows.length && !group ? [] : [card(title, `Those that lost the most come first. ${note}${errorNote(rows)}`,
    table([
      link ? groupColumn : linkColumn,
      ["#Lost", (row) => exact(row.lost_between_taps)],
      ["#Rate", (row) => percent(row.lost_pct)],
      ["#Segments", (row) => compact(row.segments)],
      ["#Of the link's loss", (row) => percent(row.share_pct)],
    ], rows, "No segment of this group is known to have entered a link, in this range and with these filters."))];
}

// A system's groups, or a group's systems. Of one system and one group, nothing else is counted.
export async function systemCutCards(time, { group, asn }) {
  const [losses, delays] = await Promise.all(["loss", "rtt"].map((kind) => report(kind, { ...time, group, asn, by: asn ? "group" : "asn", limit: ROWS_LISTED })));
  const [key, title] = asn ? [groupColumn, `AS${asn.replace(/^as/i, "")}: groups`] : [systemColumn, `${group}: systems`];
  const list = (what, note, rows, ...columns) => card(`${title} ${what}`, `${note}${errorNote(rows)}`, table([key, ...columns], rows));
  return losses.length ? [html("div", { class: "columns" },
    list("with the most loss", "Of established connections.", losses, ["#Resent", (row) => exact(row.retransmissions)], ["#Of packets", (row) => percent(row.retransmitted_pct)]),
    list("and their round trips", "The busiest come first.", delays, ["#Round trip", (row) => millis(row.rtt_mean_us)], ["#Base", (row) => millis(row.rtt_base_us)]))]
    : group && asn ? [card("No such traffic", "", "No established connection is known between this group and this system, in this range.")] : [];
}
