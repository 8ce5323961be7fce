// A line chart with a point for each minute, hour or day.

import { hideTip, html, showTip, svg } from "./dom.js";
import { MINUTE_MS, minuteText } from "./query.js";

const [WIDTH, HEIGHT, LEFT, TOP, BOTTOM] = [680, 150, 58, 8, 20];
const TONES = ["first", "second"];

// The least of 1, 2, 2.5, 5, 10, 20... that is at least `value`.
function roundUp(value) {
  const power = 10 ** Math.floor(Math.log10(value));
  return [1, 2, 2.5, 5, 10].find((step) => step * power >= value) * power;
}

const UNITS_MS = { minute: MINUTE_MS, hour: 60 * MINUTE_MS, day: 1440 * MINUTE_MS };
const MOST_POINTS = 360;

// What a chart of this period has its rows by.
export const unitOf = ({ from, to }) => Object.keys(UNITS_MS).find((unit) => Date.parse(to) - Date.parse(from) <= MOST_POINTS * UNITS_MS[unit]) ?? "day";

// `series` holds [name, row => value] pairs, and `link` makes the link for one point's range.
export function chart(rows, series, format, link) {
  if (!rows.length) return html("p", {}, "Nothing was measured.");
  const [unit, unitMs] = Object.entries(UNITS_MS).find(([name]) => name in rows[0]);
  const times = rows.map((row) => Date.parse(row[unit]));
  const points = (times.at(-1) - times[0]) / unitMs + 1;
  const minutes = (points * unitMs) / MINUTE_MS;
  const slot = (WIDTH - LEFT) / points;
  // A link's delay is below zero if its far tap's clock is behind.
  const values = rows.flatMap((row) => series.map(([, value]) => value(row) ?? 0));
  const [low, high] = [Math.min(0, ...values), Math.max(0, ...values)];
  const step = roundUp((high - low || 1) / (low < 0 ? 3 : 4));
  const lowestLine = Math.floor(low / step);
  const x = (time) => LEFT + ((time - times[0]) / unitMs + 0.5) * slot;
  const y = (value) => HEIGHT - BOTTOM - ((value / step - lowestLine) / 4) * (HEIGHT - BOTTOM - TOP);

  const grid = [0, 1, 2, 3, 4].map((line) => lowestLine + line).flatMap((line) => [
    svg("path", { class: "grid", d: `M${LEFT} ${y(line * step)}H${WIDTH}` }),
    svg("text", { x: LEFT - 8, y: y(line * step) + 4, "text-anchor": "end" }, format(line * step)),
  ]);
  const every = [1, 2, 5, 10, 15, 30, 60, 120, 240, 720].find((gap) => minutes / gap <= 8) ?? Math.ceil(minutes / 8 / 1440) * 1440;
  for (let minute = Math.ceil(times[0] / MINUTE_MS / every) * every; minute * MINUTE_MS <= times.at(-1); minute += every) {
    const label = minuteText(minute * MINUTE_MS).slice(...(every < 1440 ? [11, 16] : [5, 10]));
    grid.push(svg("text", { x: Math.min(x(minute * MINUTE_MS), WIDTH - 16), y: HEIGHT - 3, "text-anchor": "middle" }, label));
  }

  const lines = series.map(([, value], index) => {
    const known = rows.map((row, at) => [times[at], value(row)]).filter(([, number]) => number != null);
    // A minute without a value breaks the line; "h0" makes a dot of a lone point.
    const joins = (at) => known[at][0] - known[at - 1]?.[0] === unitMs;
    const d = known.map(([time, number], at) => `${joins(at) ? "L" : "M"}${x(time)} ${y(number)}h0`).join("");
    const dots = points <= 30 ? known.map(([time, number]) => svg("circle", { cx: x(time), cy: y(number), r: 2.5 })) : [];
    return svg("g", { class: TONES[index] }, svg("path", { class: "series", d }), dots);
  });

  const targets = rows.map((row, at) => {
    const range = { range: null, from: minuteText(times[at]), to: minuteText(times[at] + unitMs) };
    const tip = [range.from.replace("T", " "), ...series.map(([name, value]) => `${name}: ${format(value(row))}`)];
    if (row.missing_taps.length) tip.push(`missing: ${row.missing_taps.join(", ")}`);
    const area = { class: row.missing_taps.length ? "minute missing" : "minute", x: x(times[at]) - slot / 2, y: TOP, width: slot, height: HEIGHT - BOTTOM - TOP };
    return svg("a", { href: link(range), tabindex: -1 }, svg("rect", { ...area, mousemove: (event) => showTip(event, tip) }));
  });

  const legend = series.map(([name], index) => html("span", { class: `state ${TONES[index]}` }, name));
  if (rows.some((row) => row.missing_taps.length)) legend.push(html("span", {}, "shaded: a tap was missing"));
  const label = `${series.map(([name]) => name).join(" and ")} by ${unit}`;
  return html("div", {},
    svg("svg", { viewBox: `0 0 ${WIDTH} ${HEIGHT}`, role: "img", "aria-label": label, mouseleave: hideTip }, grid, lines, targets),
    html("div", { class: "legend" }, legend));
}
