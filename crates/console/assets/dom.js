// Builds elements. Strings only ever become text nodes or attribute values, never markup.

function fill(element, attributes, children) {
  for (const [name, value] of Object.entries(attributes)) {
    if (typeof value === "function") element.addEventListener(name, value);
    else if (value !== false && value != null) element.setAttribute(name, value);
  }
  element.append(...children.flat().filter((child) => child != null && child !== false));
  return element;
}

export const html = (tag, attributes = {}, ...children) => fill(document.createElement(tag), attributes, children);

export const svg = (tag, attributes = {}, ...children) =>
  fill(document.createElementNS("http://www.w3.org/2000/svg", tag), attributes, children);

export const card = (title, note, ...children) =>
  html("section", {}, html("h2", {}, title), html("p", { class: "note" }, note), ...children);

export const errorCard = (title, error) => card(title, "", html("p", { class: "bad" }, error.message));

export const tile = (title, value, note, tone) =>
  html("div", { class: "tile" }, html("span", {}, title), html("b", { class: tone }, value), html("small", {}, note));

// Each column is [heading, row => content]; a heading that starts with # is aligned as a number.
// `empty` is what it means to have no rows.
export function table(columns, rows, empty) {
  const align = (heading) => ({ class: heading.startsWith("#") && "number" });
  const head = columns.map(([heading]) => html("th", align(heading), heading.replace(/^#/, "")));
  const line = (row) => html("tr", {}, columns.map(([heading, cell]) => html("td", align(heading), cell(row) ?? "–")));
  if (!rows.length) return html("p", {}, empty);
  return html("div", { class: "scroll" },
    html("table", {}, html("thead", {}, html("tr", {}, head)), html("tbody", {}, rows.map(line))));
}

// Replaces what `parent` holds, and leaves the page's scroll, each table's, and the focus where they were.
export function renew(parent, children) {
  const focused = parent.contains(document.activeElement) ? document.activeElement : null;
  const identity = (element) => element.getAttribute("href") ?? element.getAttribute("name") ?? element.textContent;
  const alike = () => (focused ? [...parent.querySelectorAll(focused.localName)].filter((other) => identity(other) === identity(focused)) : []);
  const tables = () => [...parent.querySelectorAll(".scroll")];
  const [place, offsets, position] = [alike().indexOf(focused), tables().map((table) => table.scrollLeft), [scrollX, scrollY]];
  parent.replaceChildren(...children);
  tables().forEach((table, at) => (table.scrollLeft = offsets[at] ?? 0));
  scrollTo(...position);
  (alike()[place] ?? alike()[0])?.focus({ preventScroll: true });
}

export function showTip(event, lines) {
  const tip = document.getElementById("tip");
  tip.textContent = lines.join("\n");
  tip.hidden = false;
  tip.style.left = `${Math.min(event.clientX + 14, innerWidth - tip.offsetWidth - 20)}px`;
  tip.style.top = `${Math.min(event.clientY + 14, innerHeight - tip.offsetHeight - 8)}px`;
}

export function hideTip() {
  document.getElementById("tip").hidden = true;
}

// What cannot be known is shown as a dash, never as zero.
const formatter = (options, scale = 1, unit = "") => {
  const format = new Intl.NumberFormat("en-US", options);
  return (value) => (value == null ? "–" : format.format(value / scale) + unit);
};
export const exact = formatter({});
export const compact = formatter({ notation: "compact", maximumSignificantDigits: 3 });
const roundPercent = formatter({ maximumSignificantDigits: 3, maximumFractionDigits: 4, roundingPriority: "lessPrecision" }, 1, "%");
// Rounding never makes "none" of some, or "all" of most.
export function percent(value) {
  const text = roundPercent(value);
  return text === "100%" && value < 100 ? ">99.9%" : text === "0%" && value > 0 ? "<0.0001%" : text;
}
export const millis = formatter({ maximumSignificantDigits: 3, maximumFractionDigits: 0, roundingPriority: "morePrecision" }, 1000, " ms");

export function bytes(count) {
  const power = Math.min(5, Math.floor(Math.log10(Math.max(1, count ?? 1)) / 3));
  return formatter({ maximumSignificantDigits: 3 }, 1000 ** power, ` ${["", "k", "M", "G", "T", "P"][power]}B`)(count);
}

export function age(seconds) {
  const [unit, length] = [["days", 86_400], ["hours", 3600], ["minutes", 60]].find(([, length]) => seconds >= 2 * length) ?? ["seconds", 1];
  return `${exact(Math.floor(seconds / length))} ${unit}`;
}

export const share = (part, whole) => (part == null || !whole ? null : (100 * part) / whole);
