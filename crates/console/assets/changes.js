// What has got worse in the range, against the time before it.

import { card, exact, html, millis, percent, table } from "./dom.js";
import { chosen } from "./filters.js";
import { ask, linkTo, notes, objects, state } from "./query.js";

const ROWS_LISTED = 200;

const fromMillis = (value) => millis(value * 1000);
const seconds = (value) => (value == null ? "–" : `${exact(value)} s`);
// Each measure's title, and the format of its values.
const MEASURES = {
  dead_seconds: ["Dead", seconds],
  route_pct: ["On the new route", percent],
  lost_pct: ["Loss", percent],
  retransmitted_pct: ["Retransmissions", percent],
  dropped_syns_pct: ["Dropped SYNs", percent],
  failed_pct: ["Failed handshakes", percent],
  delay_mean_ms: ["Delay", fromMillis],
  rtt_mean_ms: ["Round trip", fromMillis],
};
const KINDS = { link: "Link", route: "Route", tap: "Tap", site: "Site", asn: "System", group: "Group", total: "All traffic" };

const plain = (time) => time.slice(0, 16).replace("T", " ");

function movedRoute({ name, places, left_taps: left, joined_taps: joined }) {
  const taps = (verb, text) => text && html("div", { class: "note name" }, `${verb} `, html("span", {}, text));
  return html("div", {}, html("span", { class: "name" }, name ?? KINDS.total), places > 1 && ` and ${exact(places - 1)} more`, taps("left", left), taps("joined", joined));
}

function subject({ kind, name }) {
  const href = linkTo(kind === "link" ? "links" : "overview", { [kind]: name });
  return name && html("a", { class: "name", href }, kind === "link" ? name.replace(">", " → ") : name);
}

export async function changes(asked) {
  const sink = await asked;
  if (!sink.latest_minute) return [card("No records yet", "", `Nothing has been exported to ${sink.address}.`)];
  const answer = await ask("report/changes", { ...sink.period, ...chosen(), compare: state().compare || null, limit: ROWS_LISTED + 1 });
  const rows = objects(answer);
  // This note says what the table is, and leaves nothing open.
  const compared = answer.notes.find((note) => note.startsWith("Compared "));
  notes.delete(compared);
  const more = rows.length > ROWS_LISTED ? ` These are the first ${ROWS_LISTED}.` : "";
  const value = (side) => (row) => MEASURES[row.measure][1](row[side]);
  return [card("What got worse", `${compared ?? ""}${more}`,
    table([
      ["Kind", (row) => KINDS[row.kind]],
      ["Name", (row) => (row.kind === "route" ? movedRoute(row) : subject(row))],
      ["Measure", (row) => MEASURES[row.measure][0]],
      ["#Before", value("before")],
      ["#After", (row) => html("b", { class: row.ongoing && "bad" }, value("after")(row))],
      ["#From (UTC)", (row) => plain(row.from)],
      ["#To", (row) => (row.ongoing ? "ongoing" : plain(row.to))],
    ], rows.slice(0, ROWS_LISTED), compared ? "Nothing that could be compared got worse by more than chance explains." : "Unknown. Choose a range that has traffic before it, and check the filters."))];
}
