// Asymmetric connections by tap pair: a row for the client's tap, and a column for the server's.

import { compact, exact, hideTip, html, percent, share, showTip, svg } from "./dom.js";
import { go, linkTo } from "./query.js";

const SIZE = 600;
// The most asymmetric pairs that the map asks for. That is all of 140 taps.
export const PAIRS_MAPPED = 20_000;
// With more taps than this, only sites are labelled.
const TAPS_LABELLED = 40;
const RAMP = [[254, 240, 190], [253, 187, 92], [238, 106, 50], [186, 34, 72], [104, 18, 104]];

function colour(level) {
  const place = level * (RAMP.length - 1);
  const low = Math.min(Math.floor(place), RAMP.length - 2);
  return `rgb(${RAMP[low].map((from, channel) => from + (RAMP[low + 1][channel] - from) * (place - low))})`;
}

function legend(most, isShaded, unlisted, { tap, site }) {
  const only = tap ?? (site && `each tap of ${site}`);
  const canvas = html("canvas", { width: 64, height: 1 });
  const pen = canvas.getContext("2d");
  for (let at = 0; at < 64; at++) {
    pen.fillStyle = colour(at / 63);
    pen.fillRect(at, 0, 1, 1);
  }
  return html("div", { class: "legend" }, only && `only the row and column of ${only} are filled in; `, unlisted > 0 && `blank: at most ${exact(unlisted)}; `, isShaded > 0 && "shaded: a tap was away; ", "grey: none asymmetric; connections, log scale:", html("span", {}, "1"), canvas, compact(most));
}

// Runs of taps under one label: [label, first, count].
function bands(taps) {
  if (taps.length <= TAPS_LABELLED) return taps.map(({ tap }, index) => [tap, index, 1]);
  const oneSite = taps[0].site === taps.at(-1).site;
  const runs = [];
  taps.forEach(({ tap, site }, index) => {
    const starts = oneSite ? index % Math.ceil(taps.length / 14) === 0 : site !== taps[index - 1]?.site;
    if (starts) runs.push([oneSite ? `${tap}…` : site ?? "", index, 0]);
    runs.at(-1)[2]++;
  });
  return runs;
}

export const pairLink = ({ c2s_tap, s2c_tap }, established) =>
  linkTo("connections", { "c2s-tap": c2s_tap, "s2c-tap": s2c_tap, path: "asymmetric", established });

// `absent` holds the names of the taps that were missing or retired. Only the pairs with a tap that `filter` lets through are known.
// `linkOfPair` gives the address that a cell opens.
export function heatmap(allTaps, pairs, absent, filter, linkOfPair) {
  const only = filter.tap ?? filter.site;
  const isLookedAt = ({ tap, site }) => (filter.tap ?? tap) === tap && (filter.site ?? site) === site;
  const byName = new Intl.Collator("en", { numeric: true }).compare;
  const taps = allTaps.toSorted((a, b) => byName(a.site ?? "", b.site ?? "") || byName(a.tap, b.tap));
  const places = new Map(taps.map(({ tap }, index) => [tap, index]));
  const known = pairs.filter((pair) => places.has(pair.c2s_tap) && places.has(pair.s2c_tap));
  if (!known.length) return html("p", {}, `No connection was seen in both directions${absent.size ? " by the taps that were there" : ""}.`);
  const cells = new Map(known.map((pair) => [places.get(pair.c2s_tap) * taps.length + places.get(pair.s2c_tap), pair]));
  const unlisted = pairs.length < PAIRS_MAPPED ? 0 : pairs.at(-1).asymmetric;
  const most = known.reduce((most, pair) => Math.max(most, pair.asymmetric), 2);

  // A pixel for each pair, which the page scales up.
  const canvas = html("canvas", { width: taps.length, height: taps.length, class: "pairs" });
  const pen = canvas.getContext("2d");
  for (const [cell, pair] of cells) {
    pen.fillStyle = pair.asymmetric ? colour(Math.log(pair.asymmetric) / Math.log(most)) : "#8896aa55";
    pen.fillRect(cell % taps.length, Math.floor(cell / taps.length), 1, 1);
  }

  const runs = bands(taps);
  const side = SIZE / taps.length;
  // Long names tend to begin alike, so what all of them begin with goes first.
  const labels = runs.map(([label]) => label);
  const common = [...labels[0]].findIndex((_, at) => labels.some((label) => label[at] !== labels[0][at]));
  const ownPart = (label) => (common > 1 && labels.some((one) => one.length > 16) ? `…${label.slice(common)}` : label);
  const short = (label) => ownPart(label).replace(/^(.{15}).{2,}$/u, "$1…");
  const margin = 12 + 6.5 * Math.max(...runs.map(([label]) => short(label).length));
  const upright = margin < SIZE / runs.length;
  const top = upright ? 20 : margin;
  const frame = runs.flatMap(([label, first, count]) => {
    const middle = (first + count / 2) * side;
    const above = upright ? { x: middle, y: -7, "text-anchor": "middle" } : { transform: `translate(${middle + 4} -6) rotate(-90)` };
    return [
      svg("path", { class: "grid", d: `M0 ${first * side}H${SIZE}M${first * side} 0V${SIZE}` }),
      svg("text", { x: -7, y: middle + 4, "text-anchor": "end" }, short(label)),
      svg("text", above, short(label)),
    ];
  });

  const shades = taps.flatMap(({ tap }, index) => !absent.has(tap) ? [] : [
    svg("rect", { class: "missing", y: index * side, width: SIZE, height: side }),
    svg("rect", { class: "missing", x: index * side, width: side, height: SIZE }),
  ]);

  const cursor = svg("rect", { class: "cursor", width: side, height: side, visibility: "hidden" });
  const under = (event) => {
    const box = canvas.getBoundingClientRect();
    const index = (offset, length) => Math.max(0, Math.min(taps.length - 1, Math.floor((offset / length) * taps.length)));
    const [row, column] = [index(event.clientY - box.top, box.height), index(event.clientX - box.left, box.width)];
    const empty = { c2s_tap: taps[row].tap, s2c_tap: taps[column].tap, asymmetric: 0, connections: 0 };
    return { row, column, pair: cells.get(row * taps.length + column) ?? empty };
  };
  canvas.onmousemove = (event) => {
    const { row, column, pair } = under(event);
    Object.entries({ x: column * side, y: row * side, visibility: "visible" }).forEach((entry) => cursor.setAttribute(...entry));
    const part = pair.connections ? ` of ${exact(pair.connections)} (${percent(share(pair.asymmetric, pair.connections))})` : "";
    const away = [...new Set([pair.c2s_tap, pair.s2c_tap])].filter((tap) => absent.has(tap));
    const doubt = away.length ? [`unknown while ${away.join(" or ")} was away`] : [];
    const isKnown = [taps[row], taps[column]].some(isLookedAt);
    const seen = unlisted && !cells.has(row * taps.length + column) ? `at most ${exact(unlisted)}` : exact(pair.asymmetric);
    const count = isKnown ? `${seen} seen asymmetric${part}` : `not looked at: this view is of ${only}`;
    showTip(event, [`out at ${pair.c2s_tap}, back at ${pair.s2c_tap}`, count, ...doubt]);
  };
  canvas.onmouseleave = () => {
    cursor.setAttribute("visibility", "hidden");
    hideTip();
  };
  canvas.onclick = (event) => go(linkOfPair(under(event).pair));

  const viewBox = `${-margin} ${-top} ${SIZE + margin + 2} ${SIZE + top + 8}`;
  return html("div", {},
    svg("svg", { viewBox, role: "img", "aria-label": `Heat map of ${taps.length} taps` },
      svg("foreignObject", { width: SIZE, height: SIZE }, canvas),
      shades, frame, svg("rect", { class: "grid", width: SIZE, height: SIZE }), cursor),
    legend(most, shades.length, unlisted, filter));
}
