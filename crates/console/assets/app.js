// Shows the view that the address names.

import { changes } from "./changes.js";
import { FILTERS, connections } from "./connections.js";
import { age, card, errorCard, hideTip, html, renew } from "./dom.js";
import { showFilters } from "./filters.js";
import { health } from "./health.js";
import { links } from "./links.js";
import { overview } from "./overview.js";
import { Refusal, ask, cancelRequests, changed, go, linkTo, notes, problems, state } from "./query.js";
import { routes } from "./routes.js";

const PLACES = ["site", "tap", "group", "link"];
// `content` takes a promise of the sink's description, and a function that shows a part of the view early.
// A view with `hasForm` shows the fields of its filters itself.
const VIEWS = new Map([
  ["overview", { content: overview, filters: [...PLACES, "asn", "compare"] }],
  ["routes", { content: routes, filters: ["site", "tap", "group", "asn"] }],
  ["changes", { content: changes, filters: [...PLACES, "asn", "compare"] }],
  ["links", { content: links, filters: PLACES }],
  ["health", { content: health, filters: ["tap"] }],
  ["connections", { content: connections, filters: FILTERS, hasForm: true }],
]);
const ALL_FILTERS = [...new Set([...VIEWS.values()].flatMap((view) => view.filters))];
const RANGES = ["15m", "1h", "6h", "24h", "7d"];
const PROBLEMS_SHOWN = 10;
const REFRESH_MS = 10_000;
// A search is too costly to repeat unasked, so after this long it says that it is old.
const SEARCH_FRESH_MS = 25_000;

let refresh;

// A tab keeps even the filters that its view cannot apply, for the way back. One link has no overview.
function tabLink(view) {
  const kept = ALL_FILTERS.filter((name) => view !== "overview" || name !== "link");
  return linkTo(view, Object.fromEntries(kept.map((name) => [name, state()[name]])));
}

function showHeader(view, sink) {
  const { range = "1h", from, to } = state();
  const time = sink?.period;
  const pinned = Boolean(from || to);
  const tab = (text, href, current, title) => html("a", { href, title, "aria-current": current && "page" }, text);
  const title = (name) => name[0].toUpperCase() + name.slice(1);
  document.title = `${title(view)} · crosstap`;
  document.getElementById("views").replaceChildren(...[...VIEWS.keys()].map((name) => tab(title(name), tabLink(name), name === view)));
  document.getElementById("ranges").replaceChildren(
    ...RANGES.map((name) => tab(name, changed({ range: name, from: null, to: null }), !pinned && name === range)),
    ...(sink?.pin ? [tab("Pin", changed({ range: null, ...sink.pin }), pinned, "Fix the finished minutes in the address, to share this view")] : []),
  );
  const plain = (text) => text.slice(0, 16).replace("T", " ");
  document.getElementById("period").textContent =
    time ? `${plain(time.from)} to ${plain(time.to).replace(`${time.from.slice(0, 10)} `, "")} UTC` : "";
}

function problemCard() {
  const more = problems.size - PROBLEMS_SHOWN;
  return card("This view may not be whole", more > 0 ? `${more} more files are not listed.` : "",
    [...problems].slice(0, PROBLEMS_SHOWN).map((problem) => html("p", { class: "bad" }, problem)));
}

// Notes on what happened head the page. These say only how to read any figures, and follow them.
const isGeneral = (note) => /^(A direction that|A minute that|An answer that|What passed only|What is one_way|Traffic is left out)/.test(note);

function footnoteCards() {
  const general = [...notes].filter(isGeneral);
  return general.length ? [card("How to read this view", general.sort().join(" "))] : [];
}

function noteCards() {
  const topic = (note) => (isGeneral(note) ? "general" : note.match(/^(Link|Tap|Shard)/)?.[0]);
  const [links, taps, shards, others] = ["Link", "Tap", "Shard", undefined].map((wanted) => [...notes].filter((note) => topic(note) === wanted));
  const dead = card("Dead links", "", links.map((note) => html("div", { class: "bad" }, note)));
  const open = card("What this view leaves open", "",
    [...shards, ...taps].map((note) => html("div", { class: "warn" }, note)), others.sort().map((note) => html("div", { class: "note" }, note)));
  return [...(links.length ? [dead] : []), ...(shards.length + taps.length + others.length ? [open] : [])];
}

// What the address asks for, and the view does not do.
function unappliedCards(name) {
  const known = ["range", "from", "to", ...VIEWS.get(name).filters];
  const isApplied = ([key, value]) => (key === "view" ? value === name : known.includes(key) && value === state()[key]);
  const others = [...new URLSearchParams(location.search)].filter((entry) => !isApplied(entry));
  const text = others.map((entry) => entry.join("=")).join(", ");
  const areKept = others.every(([key]) => ALL_FILTERS.includes(key) && !known.includes(key));
  const without = changed(Object.fromEntries(others.map(([key]) => [key, known.includes(key) ? state()[key] : null])));
  const unknown = card("Not applied", areKept ? "This view has no such filter. It is kept for the other tabs." : "This view does not know this part of its address.",
    html("p", {}, html("span", { class: "warn name" }, text), " ", html("a", { href: without }, "Remove")));
  const unused = state().range && state().from ? [card("Not applied", "", html("p", { class: "warn" }, "Range has no effect while From is filled in."))] : [];
  return others.length ? [unknown, ...unused] : unused;
}

// The warning is in the header, so that it shows however far the page is scrolled. A range with an end never grows old.
function warnOfAge(text) {
  const warning = document.getElementById("old");
  warning.hidden = !text || Boolean(state().to);
  warning.textContent = warning.hidden ? "" : `Not the present: ${text}`;
}

const viewName = () => (VIEWS.has(state().view) ? state().view : "overview");

// Shows a new address, where `show` alone renews what is shown.
function open() {
  // One link has no overview but its own page.
  if (state().link && (state().view ?? "overview") === "overview") history.replaceState(null, "", changed({ view: "links" }));
  const { filters, hasForm } = VIEWS.get(viewName());
  showFilters(hasForm ? [] : filters);
  show();
}

async function show() {
  const main = document.getElementById("main");
  const waiting = document.getElementById("waiting");
  const name = viewName();
  const signal = cancelRequests();
  clearTimeout(refresh);
  waiting.hidden = false;
  const askedAt = `${new Date().toISOString().slice(11, 19)} UTC`;
  let sink;
  const draw = (content) => {
    if (signal.aborted) return;
    showHeader(name, sink);
    warnOfAge(sink?.silent_seconds && `the newest data in the sink is ${age(sink.silent_seconds)} old.`);
    hideTip();
    renew(main, [...(problems.size ? [problemCard()] : []), ...unappliedCards(name), ...noteCards(), ...content, ...footnoteCards()]);
    main.dataset.view = name;
    main.removeAttribute("aria-busy");
    waiting.textContent = `The console has not answered. What is below is from ${askedAt}.`;
  };
  // Only the server reads what users type as times, so they mean the same as on the command line.
  const { range, from, to } = state();
  const asked = ask("sink", { range: range || null, from: from || null, to: to || null }).then((answer) => (sink = answer));
  const failed = (error) => [errorCard(error instanceof Refusal ? "The form above cannot be applied" : "This view cannot be shown", error)];
  draw(await VIEWS.get(name).content(asked, draw).catch(failed));
  if (signal.aborted) return;
  waiting.hidden = true;
  if (name !== "connections") refresh = setTimeout(showWhenVisible, REFRESH_MS);
  else if (!sink?.silent_seconds) refresh = setTimeout(warnOfAge, SEARCH_FRESH_MS, `this search is from ${askedAt}. Search again to renew it.`);
}

function showWhenVisible() {
  if (document.hidden) refresh = setTimeout(showWhenVisible, 1000);
  else show();
}

addEventListener("click", (event) => {
  const href = event.target.closest("a")?.getAttribute("href");
  if (href?.startsWith("?") && !(event.ctrlKey || event.metaKey || event.shiftKey)) {
    event.preventDefault();
    go(href);
  }
});
addEventListener("popstate", () => {
  document.getElementById("main").setAttribute("aria-busy", "true");
  open();
});
open();
