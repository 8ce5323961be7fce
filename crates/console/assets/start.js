// A cluster's first moments. Its taps are missing until their agents run, and what began about then is partial.

import { html, share } from "./dom.js";
import { MINUTE_MS, ask, minuteText, objects } from "./query.js";

// A tap that takes longer has a fault.
const LONGEST_MS = 30_000;
// The start has no effect on later minutes than these.
const MINUTES_SPOILT = 3;
const MOST_LEFT_OUT_PCT = 10;

// Null unless the period holds the sink's start, and all taps were missing briefly then and at no other time. Else it gives when
// they were `watching`, and the `period` after the minutes that this spoilt, which is null until there is one.
export async function startOf({ first_minute: first, period }) {
  if (first < period.from || first >= period.to) return null;
  const end = Math.min(Date.parse(period.to), Date.parse(first) + (MINUTES_SPOILT + 1) * MINUTE_MS);
  const early = { from: first, to: minuteText(end) };
  // The view gathers the notes of its own questions.
  const rows = async (kind, question) => objects(await ask(`report/${kind}`, question, new AbortController().signal));
  const [gaps, taps, minutes] = await Promise.all([rows("gaps", period), rows("taps", early), rows("loss", { ...early, by: "minute" })]);
  const isOfStart = ({ state, from, to, exact, ongoing }) => state === "missing" && exact && !ongoing && from === gaps[0].from
    && Date.parse(from) < Date.parse(first) + MINUTE_MS && Date.parse(to) - Date.parse(from) <= LONGEST_MS;
  if (!gaps.length || gaps.length < taps.length || !gaps.every(isOfStart)) return null;
  const isClear = (row) => !row.missing_taps.length && row.connections > 0
    && Math.max(share(row.left_out_packets, row.packets), share(row.partial, row.connections)) <= MOST_LEFT_OUT_PCT && row.packets > 0;
  const clear = minutes.find(isClear);
  if (!clear && Date.parse(period.to) - Date.parse(first) > MINUTES_SPOILT * MINUTE_MS) return null;
  return { watching: gaps.map((gap) => gap.to).sort().at(-1), period: clear ? { from: clear.minute, to: period.to } : null };
}

// It stands in for the notes on the missing taps.
export const isAboutStart = (note) => /^(Taps? .* (was|were) missing|While one of its taps|`crosstap report gaps`)/.test(note);

export function startLine({ watching, period }) {
  const rates = period ? `so the four rates are from ${period.from.slice(11, 16)} on` : "so the rates wait for a minute that is free of that";
  return html("div", { class: "note" }, `The taps have been watching since ${watching.slice(0, 19).replace("T", " ")} UTC. What began about then is left out, ${rates}.`);
}
