// One connection's packets: the verdict, a ladder with a column for each tap, and the file.

import { exact, html, svg } from "./dom.js";
import { addressOf, ask } from "./query.js";

const [WIDTH, TIME_WIDTH, LABEL_WIDTH, ROW] = [920, 90, 330, 16];

// Two elements, which are filled once the taps have answered: the verdict, and the ladder.
export function packetViews(parameters) {
  const verdict = html("div", { class: "verdict" }, html("p", { class: "note" }, "Asking the taps…"));
  const ladder = html("div");
  ask("packets", parameters).then(
    (answer) => {
      verdict.replaceChildren(...verdictLines(answer));
      ladder.replaceChildren(...packetSection(answer, parameters));
    },
    (error) => verdict.replaceChildren(html("p", { class: "warn" }, `The packets are unknown: ${error.message}`)));
  return [verdict, ladder];
}

function verdictLines({ verdict, missing, first }) {
  const none = !verdict.length && first.length > 0;
  return [
    ...verdict.map((sentence) => html("p", { class: "bad" }, sentence)),
    ...(none ? [html("p", { class: "note" }, "No verdict: the packets show no cause of trouble.")] : []),
    ...missing.map((lack) => html("p", { class: "warn" }, `Not judged: ${lack}`)),
  ];
}

function packetSection(answer, parameters) {
  if (!answer.has_packets) return [];
  const file = html("a", { href: addressOf("packets.pcapng", parameters), title: answer.not_original }, "Download as pcapng");
  const note = "Time runs down, in seconds since the first packet. A dot is a sighting at a tap. A lost segment's arrow ends in a cross at its last tap, and a repeat is orange.";
  return [html("h2", {}, "Packets"), html("p", { class: "note" }, note, " ", file), ...(answer.first.length ? [drawLadder(answer)] : [])];
}

function drawLadder({ taps, first, left_out, last }) {
  const names = ["client", ...taps, "server"];
  const gap = (WIDTH - TIME_WIDTH - LABEL_WIDTH) / names.length;
  // Column -1 is the client.
  const x = (column) => TIME_WIDTH + gap * (column + 1.5);
  const rows = [...first, ...(left_out ? [null] : []), ...last];
  const height = ROW * (rows.length + 0.5);
  // Names alternate between two lines, so that long ones fit.
  const head = names.map((name, at) => svg("text", { x: x(at - 1), y: at % 2 ? 26 : 12, "text-anchor": "middle" }, name));
  const rails = names.map((_, at) => svg("line", { class: "grid", x1: x(at - 1), x2: x(at - 1), y1: 0, y2: height }));
  const omission = (y) => svg("text", { x: x(-1), y: y + 4 }, `${exact(left_out)} segments are left out here. The file has them.`);
  const drawn = rows.map((rung, at) => (rung ? drawRung(rung, taps, x, ROW * (at + 0.75)) : omission(ROW * (at + 0.75))));
  return html("div", { class: "ladder" },
    svg("svg", { class: "columns-head", viewBox: `0 0 ${WIDTH} 32` }, head),
    svg("svg", { viewBox: `0 0 ${WIDTH} ${height}` }, rails, drawn));
}

const seconds = (micros) => (micros / 1e6).toFixed(6);

function drawRung(rung, taps, x, y) {
  const [sender, receiver, way] = rung.from_client ? [-1, taps.length, 1] : [taps.length, -1, -1];
  const end = x(rung.lost ? rung.passes.at(-1)[0] : receiver);
  const tip = rung.lost ? `M${end - 5} ${y - 5}l10 10m0 -10l-10 10` : `M${end - 6 * way} ${y - 3}L${end} ${y}L${end - 6 * way} ${y + 3}`;
  const kind = rung.lost ? "lost bad" : rung.repeat ? "second" : rung.len ? "first" : "bare";
  return svg("g", { class: `rung ${kind}` },
    svg("title", {}, [...rung.passes.map(([column, time]) => `${taps[column]} ${seconds(time)}`), `unscaled window ${rung.window}`].join("\n")),
    svg("text", { x: TIME_WIDTH - 8, y: y + 4, "text-anchor": "end" }, seconds(rung.passes[0][1])),
    svg("line", { x1: x(sender), x2: end, y1: y, y2: y }),
    svg("path", { d: tip }),
    rung.passes.map(([column]) => svg("circle", { cx: x(column), cy: y, r: 2.5 })),
    svg("text", { x: WIDTH - LABEL_WIDTH, y: y + 4 }, label(rung)));
}

const FLAGS = { S: "SYN", F: "FIN", R: "RST" };

function label({ flags, seq, len, ack, sack, window, lost, repeat }) {
  return [
    ...[...flags].map((letter) => FLAGS[letter]),
    len && `${seq}–${seq + len} (${len} B)`,
    ack != null && !len && `ACK ${ack}`,
    sack && `SACK ${sack.join("–")}`,
    window === 0 && !flags.includes("R") && "zero window",
    repeat && "again",
    lost && "lost",
  ].filter(Boolean).join(" ");
}
