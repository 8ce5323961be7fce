// The servers, prefixes and autonomous systems that fare worst.

import { card, compact, exact, html, millis, percent, table } from "./dom.js";
import { linkTo } from "./query.js";

export const ROWS_LISTED = 5;
// The loss report keeps the retries of failed handshakes apart.
export const LOSSY = { established: "on", retransmitted: "on" };

// `ask` takes a report's kind, what its rows are by, and their limit.
export const askRankings = (ask) => Promise.all(
  [["loss", "server"], ["rtt", "server"], ["handshakes", "server"], ["handshakes", "prefix"], ["loss", "asn"]].map(([kind, by]) => ask(kind, by, ROWS_LISTED)));

export function rankingCards([loss, rtt, handshakes, victims, systems], empty) {
  const list = (title, rows, ...columns) => {
    const error = Math.max(0, ...rows.map((row) => row.error_pct ?? 0));
    const note = error >= 100 ? "Some are known from only a part of their traffic." : `Counts may be off by up to ${percent(error)}.`;
    return card(title, error >= 1 ? note : "", table(columns, rows, empty));
  };
  const search = (address, filter) => html("a", { class: "name", href: linkTo("connections", { address, ...filter }) }, address);
  const server = (filter) => ["Server", (row) => search(row.server, filter)];
  const resent = [["#Resent", (row) => exact(row.retransmissions)], ["#Of packets", (row) => percent(row.retransmitted_pct)]];
  return html("div", { class: "columns" },
    list("Servers with the most loss", loss, server(LOSSY), ...resent),
    list("Servers with the most delay", rtt, server(), ["#Round trip", (row) => millis(row.rtt_mean_us)], ["#Base", (row) => millis(row.rtt_base_us)]),
    list("Servers with the most failed handshakes", handshakes, server(),
      ["#Failed", (row) => exact(row.attempts - row.complete - row.inferred)], ["#Established", (row) => percent(row.established_pct)]),
    list("Prefixes with the most failed handshakes", victims, ["Servers' prefix", (row) => search(row.prefix)],
      ["#Failed", (row) => exact(row.failed)], ["#Of all that failed", (row) => percent(row.share_pct)]),
    systems.length > 0 && list("Autonomous systems with the most loss", systems,
      ["System", (row) => html("a", { href: linkTo("overview", { asn: row.asn }) }, `AS${row.asn}`)], ["#Connections", (row) => compact(row.connections)], ...resent));
}
