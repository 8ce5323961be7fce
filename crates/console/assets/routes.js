// The taps that connections pass on the way out and on the way back, and which of those routes are new.

import { card, exact, html, percent, table } from "./dom.js";
import { chosen } from "./filters.js";
import { Refusal, ask, changed, linkTo, notes, objects, problems, request } from "./query.js";

const ROUTES_LISTED = 25;
const LEADING_ROUTES = 4;
const NEW_PREFIXES = 3;

const RESTS = { unknown: "Unknown, for a gap or a silent side", folded: "Routes that the summaries had no room for" };
const plain = (time) => time.slice(0, 16).replace("T", " ");
const noRoute = (isDoubted) => (isDoubted ? "Unknown." : "No route was seen in this range and with these filters.");
const isNew = (row) => row.change === "new";
// The search for connections knows neither systems nor groups.
const isUnsearchable = (row) => "asn" in row || "group" in row || chosen().asn || chosen().group;
const isLegend = (note) => /^(A > leads|A route is unknown|A way |Summaries keep only the leading routes)/.test(note);

// A search takes one tap of each way, so it gets one that the other way lacks.
function searchLink(row) {
  const [out, back] = [row.way_out, row.way_back].map((way) => (way ?? "").split(/ > |, /).map((tap) => tap.replace(/^\(|\)$/g, "")).filter((tap) => !/^(\[.*\]|\?|)$/.test(tap)));
  const own = (taps, others) => taps.find((tap) => !others.includes(tap));
  const taps = { "c2s-tap": own(out, back) ?? out.at(-1), "s2c-tap": own(back, out) ?? back[0] };
  return linkTo("connections", { address: row.prefix, ...taps, path: row.path === "undetermined" ? null : row.path, established: "on" });
}

function when({ change, since, until }) {
  const texts = { new: () => `since ${plain(since)}`, gone: () => `until ${plain(until)}`, passed: () => `${plain(since)} to ${plain(until)}` };
  return change ? html(change === "new" ? "b" : "span", { class: change === "new" && "warn" }, texts[change]()) : "";
}

function routeTable(rows, place, empty) {
  const way = (text) => html("span", { class: "name" }, text?.replaceAll(" > ", " → ") ?? "no tap");
  const count = (row) => `${row.error_pct >= 1 ? "≈ " : ""}${exact(row.connections)}`;
  return table([
    ...(place ? [place] : []),
    ["Way out", (row) => RESTS[row.path] ?? way(row.way_out)],
    ["Way back", (row) => (row.path in RESTS ? "" : way(row.way_back))],
    ["Path", (row) => (row.path in RESTS ? "" : row.path.replace("_", " "))],
    ["#Connections", (row) => (row.path in RESTS || isUnsearchable(row) ? count(row) : html("a", { href: searchLink(row) }, count(row)))],
    ["#Share", (row) => percent(row.share_pct)],
    ["#Changed (UTC)", when],
  ], rows, empty);
}

const narrowing = (by, text) => (row) => (row[by] == null ? "Others" : html("a", { class: "name", href: changed({ [by]: row[by] }) }, text(row[by])));
const PREFIX = ["Servers' prefix", (row) => row.prefix ?? "Others"];
const PLACES = [
  ["prefix", "By servers' prefix", PREFIX],
  ["asn", "By autonomous system", ["System", narrowing("asn", (asn) => `AS${asn}`)]],
  ["group", "By group", ["Group", narrowing("group", String)]],
];

export async function routes(asked) {
  const sink = await asked;
  if (!sink.latest_minute) return [card("No records yet", "", `Nothing has been exported to ${sink.address}.`)];
  const question = { ...sink.period, ...chosen(), link: null, limit: ROUTES_LISTED + 1 };
  const places = question.group || question.asn ? [] : PLACES;
  const [all, ...byPlace] = await Promise.all(["total", ...places.map(([by]) => by)].map((by) => ask("report/routes", { ...question, by }).then(objects)));
  const legend = [...notes].filter(isLegend);
  legend.forEach((note) => notes.delete(note));
  const list = (title, note, rows, place) => card(title, rows.length > ROUTES_LISTED ? `${note} These are the first ${ROUTES_LISTED}.` : note,
    routeTable(rows.slice(0, ROUTES_LISTED), place, noRoute(problems.size)));
  const whose = question.asn ? `AS${question.asn}` : question.group;
  return [
    list(whose ? `Routes of ${whose}` : "All routes", "The taps that established connections passed, from the client and back. New routes come first, and then the busiest.", all),
    ...places.flatMap(([, title, place], at) => (byPlace[at].length ? [list(title, "A share is of the connections that its first column names.", byPlace[at], place)] : [])),
    ...(legend.length ? [card("How to read routes", legend.join(" ").replace("A >", "An arrow"))] : []),
  ];
}

// The overview's card. What its answers lack stays on it, since the other cards' answers may be whole.
export async function leadingRoutes(question) {
  const askBy = (by, limit) => request("report/routes", { ...question, by, limit });
  const hasPrefixes = !question.group && !question.asn;
  // The overview's own questions say why its filters cannot be applied.
  const [all, prefixes] = await Promise.all([askBy("total", LEADING_ROUTES), hasPrefixes && askBy("prefix", ROUTES_LISTED)])
    .catch((error) => (error instanceof Refusal ? [] : Promise.reject(error)));
  if (!all) return "";
  const moved = prefixes ? objects(prefixes).filter(isNew).slice(0, NEW_PREFIXES) : [];
  const place = moved.length ? [PREFIX[0], (row) => row.prefix ?? "all"] : null;
  const more = html("a", { href: changed({ view: "routes", compare: null }) }, "Show all routes");
  return card("Routes", ["The taps that established connections passed. New routes come first, and then the busiest. ", more],
    all.problems.length ? html("p", { class: "warn" }, `Some routes may be missing: ${all.problems[0]}.`) : null,
    routeTable([...moved, ...objects(all)], place, noRoute(all.problems.length)));
}
