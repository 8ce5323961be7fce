// Shows the view that the address names.

import { connections } from "./connections.js";
import { card, hideTip, html } from "./dom.js";
import { health } from "./health.js";
import { overview } from "./overview.js";
import { ask, cancelRequests, changed, go, linkTo, notes, problems, state } from "./query.js";

const VIEWS = new Map([["overview", overview], ["health", health], ["connections", connections]]);
const RANGES = ["15m", "1h", "6h", "24h"];
const PROBLEMS_SHOWN = 10;
const REFRESH_MS = 10_000;

let refresh;

function showHeader(view, time) {
  const { range = "1h", from, to } = state();
  const pinned = Boolean(from || to);
  const tab = (text, href, current, title) => html("a", { href, title, "aria-current": current && "page" }, text);
  const title = (name) => name[0].toUpperCase() + name.slice(1);
  document.title = `${title(view)} · crosstap`;
  document.getElementById("views").replaceChildren(...[...VIEWS.keys()].map((name) => tab(title(name), linkTo(name), name === view)));
  document.getElementById("ranges").replaceChildren(
    ...RANGES.map((name) => tab(name, changed({ range: name, from: null, to: null }), !pinned && name === range)),
    tab("Pin", changed({ range: null, ...time }), pinned, "Fix these times in the address, to share this view"),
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

function noteCards() {
  const topic = (note) => note.match(/^(Link|Tap)/)?.[0];
  const [links, taps, others] = ["Link", "Tap", undefined].map((wanted) => [...notes].filter((note) => topic(note) === wanted));
  const dead = card("Dead links", "", links.map((note) => html("div", { class: "bad" }, note)));
  const open = card("What this view leaves open", "",
    taps.map((note) => html("div", { class: "warn" }, note)), html("div", { class: "note" }, others.sort().join(" ")));
  return [...(links.length ? [dead] : []), ...(notes.size > links.length ? [open] : [])];
}

async function show() {
  const main = document.getElementById("main");
  const view = VIEWS.has(state().view) ? state().view : "overview";
  cancelRequests();
  clearTimeout(refresh);
  let content, time;
  try {
    // Only the server reads what users type as times, so they mean the same as on the command line.
    const { range, from, to } = state();
    const sink = await ask("sink", { range: range || null, from: from || null, to: to || null });
    time = sink.period ?? undefined;
    content = await VIEWS.get(view)(time, sink);
  } catch (error) {
    if (error.name === "AbortError") return;
    content = [card("This view cannot be shown", "", html("p", { class: "bad" }, error.message))];
  }
  showHeader(view, time);
  hideTip();
  main.replaceChildren(...(problems.size ? [problemCard()] : []), ...noteCards(), ...content);
  main.removeAttribute("aria-busy");
  if (view !== "connections" && !state().to) refresh = setTimeout(showWhenVisible, REFRESH_MS);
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
  show();
});
show();
