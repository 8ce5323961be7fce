// The form above every view, with its filters and its time range. It stands outside the view, so a refresh leaves it alone.

import { html } from "./dom.js";
import { changed, go, state } from "./query.js";

// [parameter, label, example]
const FILTERS = [["site", "Site"], ["tap", "Tap"], ["group", "Group"], ["asn", "AS number"], ["link", "Link", "from>to"]];
const TIMES = [["from", "From (UTC)", "2027-01-05 09:30"], ["to", "To (UTC)", "the latest minute"], ["range", "Range", "1h"]];
const COMPARE = ["compare", "Compare with earlier", "such as 1d"];
// A longer value, such as a link between two long names, gets a line of its own.
const SHORT_VALUE = 24;
// The pages print a period, and a connection's ends, as one text. Pasted into the first field, it fills in both.
const PAIRS = [["from", " to ", "to"], ["address", " → ", "peer"]];

// Applies what was typed in every form of the page, whichever of them was submitted.
export function applyForms(event) {
  event.preventDefault();
  const valueOf = (field) => ((field.type !== "checkbox" || field.checked) && field.value.trim()) || null;
  const fields = [...document.querySelectorAll("#filters [name], main form [name]")];
  const typed = Object.fromEntries(fields.map((field) => [field.name, valueOf(field)]));
  for (const [first, between, second] of PAIRS) {
    const ends = typed[first]?.split(between);
    if (ends?.length === 2) [typed[first], typed[second]] = ends;
  }
  go(changed(typed));
}

// `names` are the filters that the view takes from this form.
export function showFilters(names) {
  const taken = (fields) => fields.filter(([name]) => names.includes(name));
  const fields = [...taken(FILTERS), ...TIMES, ...taken([COMPARE])];
  const field = ([name, label, placeholder]) =>
    html("label", { class: state()[name]?.length > SHORT_VALUE ? "long" : "" }, label, html("input", { name, placeholder, value: state()[name] ?? "", spellcheck: "false" }));
  document.getElementById("filters").replaceChildren(
    html("form", { submit: applyForms, "aria-label": "Filters" }, fields.map(field), html("button", { type: "submit" }, "Apply")));
}

// The filters in the address, as reports take them. An empty one is none.
export const chosen = () => Object.fromEntries(FILTERS.map(([name]) => [name, state()[name] || null]));
