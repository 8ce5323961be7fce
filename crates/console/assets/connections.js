// Searches the open connections and the records, and shows any one of them in full.

import { bytes, card, errorCard, exact, html, millis, table } from "./dom.js";
import { applyForms } from "./filters.js";
import { packetViews } from "./ladder.js";
import { Refusal, ask, objects, patience, problems, state } from "./query.js";

// [parameter, label, kind], where the kind is a text box's width, a list of choices, or "flag".
const FIELDS = [
  ["address", "Address, address:port or prefix", 44],
  ["peer", "Peer", 36],
  ["port", "Port", 5],
  ["isn", "Client's ISN", 10],
  ["tap", "Seen at", 9],
  ["c2s-tap", "Client seen at", 9],
  ["s2c-tap", "Server seen at", 9],
  ["link", "Loss between (A>B)", 48],
  ["handshake", "Handshake", ["complete", "inferred", "refused", "unanswered", "half_open", "midstream"]],
  ["path", "Path", ["symmetric", "asymmetric", "one_way", "no_reply"]],
  ["partial-scope", "Partial scope", ["own_taps", "other_taps", "origin"]],
  ["established", "Established", "flag"],
  ["retransmitted", "Retransmitted", "flag"],
  ["partial", "Partial", "flag"],
];

export const FILTERS = FIELDS.map(([name]) => name);

const isOn = (value) => ["", "on", "true", "yes", "1"].includes(value);

// The filters in the address, as the server takes them.
function chosenFilters() {
  const chosen = FIELDS.map(([name, , kind]) => [name, state()[name], kind === "flag"]);
  const doubtful = chosen.find(([, value, isFlag]) => isFlag && value != null && !isOn(value));
  if (doubtful) throw new Error(`${doubtful[0]}=${doubtful[1]}: this filter can only be on. Leave it out to search without it.`);
  return Object.fromEntries(chosen.filter(([, value, isFlag]) => (isFlag ? isOn(value) : value)).map(([name, value, isFlag]) => [name, isFlag ? "" : value]));
}

export async function connections(sink, draw) {
  const form = html("section", {}, searchForm());
  let filters;
  try {
    const { address, peer, ...others } = chosenFilters();
    // Reports count what happened in a range, so their links must find all that was open in it.
    filters = { active: "", ...others, address: [address, peer].filter(Boolean) };
  } catch (error) {
    return [form, errorCard("The search failed", error)];
  }
  const inRange = sink.then(({ period }) => ({ from: period?.from, to: state().to ? period.to : null, ...filters }));
  // The nodes can be asked without the sink, which only says where a range without an end begins.
  const asTyped = { from: state().from || null, to: state().to || null, ...filters };
  const ofNodes = await Promise.race([inRange.catch((error) => (error instanceof Refusal ? Promise.reject(error) : asTyped)), patience(asTyped)]);

  // Either search may take seconds, so the first to answer is shown at once.
  const found = {};
  const cards = () => [form, ...openCards(found.open), ...exportedCards(found.exported, found.open?.records ?? [], filters)];
  const searches = { open: ask("connections", ofNodes).then(withRecords), exported: inRange.then(searchExported) };
  await Promise.all(Object.entries(searches).map(async ([name, search]) => {
    found[name] = await search.catch((error) => ({ error }));
    draw(cards());
  }));
  return cards();
}

const withRecords = (answer) => answer && { ...answer, records: objects(answer).map((record, at) => ({ ...record, words: answer.words[at] })) };

// `answer` is undefined while it is awaited, and null if the console has no cluster.
function openCards(answer) {
  if (answer === undefined) return [card("Open connections", "Asking the nodes…")];
  if (answer === null) return [];
  if (answer.error) return [errorCard("The open connections are unknown", answer.error)];
  const { records } = answer;
  const note = [
    "Those that the nodes hold now and that overlap the range, each with all its pieces.",
    answer.as_of ? `Packets up to ${answer.as_of.slice(0, 19).replace("T", " ")} UTC are counted.` : "",
    "Click a time for that connection in plain words. One that has ended stays here until its record is exported.",
    answer.stopped_by ? "More match than are shown. Narrow the search, or use crosstap connections." : "",
  ].join(" ");
  const isWhole = !answer.doubts.length && !answer.stopped_by;
  const open = records.filter((record) => record.ending === "open").length;
  const ended = open < records.length ? `, and ${records.length - open} that just ended` : "";
  const title = `${isWhole ? "" : "At least "}${open} open connection${open === 1 ? "" : "s"}${ended}`;
  const doubts = answer.doubts.map((doubt) => html("p", { class: "bad" }, doubt));
  return [card(title, note, doubts, recordTable(records, isWhole ? "No open connection matches." : "Unknown: not everything was searched."))];
}

async function searchExported(wanted) {
  const joined = await ask("records", { ...wanted, joined: "" });
  return joined.stopped_by === "time" ? withRecords(await ask("records", wanted)) : { ...withRecords(joined), isJoined: true };
}

// Whether a row of the nodes' includes an exported one. A table may hold pseudonyms for the addresses.
function includes(open, exported, isFromTable) {
  const ends = ["client_port", "server_port", ...(isFromTable ? [] : ["client_ip", "server_ip"])];
  const began = (record) => record.resumed_from ?? record.first_seen;
  // The sink may have one leg of a NAT, while the nodes still hold the other.
  if (open.nat != null && open.nat === exported.nat && open.public_port != null && open.public_port === exported.public_port) {
    if (open.client_isn != null && open.client_isn === exported.client_isn && open.s2c_first_seq === exported.s2c_first_seq) return true;
  }
  return ends.every((column) => open[column] === exported[column]) && began(open) === began(exported) && open.first_seen <= exported.first_seen;
}

// `open` are the rows that are shown above it.
function exportedCards(answer, open, filters) {
  if (!answer) return [card("Exported connections", "Searching the records…")];
  if (answer.error) return [errorCard(answer.error instanceof Refusal ? "The search failed" : "The exported connections are unknown", answer.error)];
  const note = [
    answer.isJoined ? "Those that were open in the range, each with the totals of all its pieces that have been exported."
      : "There is too much to join here, so a connection that fell silent may have several records, each with its own counts. They need not be the latest.",
    "Click a time for that connection in plain words.",
    answer.table ? `They come from ${answer.table}, which has only what was shipped, and may hold pseudonyms for addresses.` : "",
    "retransmitted" in filters ? "A record does not say when it retransmitted, so some may have done so only before or after the range." : "",
    "path" in filters ? "Reports count only those that began in the range, by the path that they had shown then, so their number can differ." : "",
    "link" in filters ? "A record names only its worst link, and not when it lost there, so these need not be the ones that a report counts." : "",
    "A piece is exported only once its connection has ended or fallen silent. One that was not seen to end may have gone on, so its figures are the least that they can be.",
    {
      count: "More match than are shown. Narrow the search, or use crosstap records --joined --active.",
      time: "The search ran out of time before it had covered the range. Narrow the range, or use crosstap records.",
    }[answer.stopped_by],
    answer.expired,
  ].join(" ");
  const records = answer.records.filter((record) => !open.some((row) => includes(row, record, answer.table)));
  const other = records.length < answer.records.length ? "other " : "";
  const title = `${records.length} ${other}${answer.isJoined ? "connection" : "record"}${records.length === 1 ? "" : "s"}`;
  const isWhole = answer.stopped_by !== "time" && !answer.expired && !answer.notes.length && !problems.size;
  const empty = !isWhole ? "Unknown: not everything was searched." : other ? "Only those above match." : "None matches.";
  return [card(isWhole && !answer.stopped_by ? title : `At least ${title}`, note, recordTable(records, empty))];
}

function searchForm() {
  const field = ([name, label, kind]) => {
    const value = state()[name] ?? "";
    if (kind === "flag") return html("label", {}, html("input", { name, type: "checkbox", checked: isOn(state()[name]) }), label);
    const option = (choice) => html("option", { value: choice, selected: choice === value }, choice || "any");
    return html("label", {}, label,
      Array.isArray(kind) ? html("select", { name }, ["", ...kind].map(option)) : html("input", { name, value, size: Math.max(kind, value.length) }));
  };
  return html("form", { submit: applyForms }, FIELDS.map(field), html("button", { type: "submit" }, "Search"));
}

const endpoint = (address, port) => (address.includes(":") ? `[${address}]:${port}` : `${address}:${port}`);

// The client and the server, and below the end that a NAT translates, what it is on the other side.
function endpoints(r) {
  const ends = [endpoint(r.client_ip, r.client_port), endpoint(r.server_ip, r.server_port)];
  if (r.nat == null) return ends;
  const isJoined = r.leg === "inside" && r.public_ip != null;
  const other = isJoined ? `as ${endpoint(r.public_ip, r.public_port)}` : `only ${r.leg} ${r.nat}`;
  return ends.toSpliced(r.nat_end === "client" ? 1 : 2, 0, other);
}

const plain = (value) => (value == null ? null : [value].flat().join(", ") || "none");
const lines = (items, tone) => items.map((item) => html("div", { class: tone }, item));

// A missing tap may have seen what a record lacks.
const concluded = (record, column) =>
  record.partial_reasons.some((reason) => reason !== "after_gap") && ["unanswered", "half_open", "one_way", "no_reply"].includes(record[column]) ? `maybe ${record[column]}` : record[column];

// The sink has nothing of a piece that is still open.
const isUpToDate = (record) => ["fin", "reset", "open"].includes(record.ending);

function recordTable(records, empty) {
  const atLeast = (r, text) => (isUpToDate(r) ? text : `≥ ${text}`);
  const resent = (r) => [r.c2s_retransmissions, r.s2c_retransmissions].map((count) => (count == null ? exact(count) : atLeast(r, exact(count)))).join(" / ");
  const beginning = (r) => (r.resumed_from ? `continues from ${r.resumed_from.slice(5, 19).replace("T", " ")}` : concluded(r, "handshake"));
  return table([
    ["Last seen", (r) => html("button", { title: "Explain this connection", click: () => showRecord(r) }, r.last_seen.slice(5, 19).replace("T", " "))],
    ["#Lasted", (r) => atLeast(r, `${exact(Math.round((Date.parse(r.last_seen) - Date.parse(r.first_seen)) / 1000))} s`)],
    ["Ending", (r) => (isUpToDate(r) ? r.ending : `${r.ending}, may have gone on`)],
    ["Client, server", (r) => lines(endpoints(r), "endpoint")],
    ["Handshake, path", (r) => lines([beginning(r), concluded(r, "path")])],
    ["Out at", (r) => lines(r.words.routes[0])],
    ["Back at", (r) => lines(r.words.routes[1])],
    ["#Payload", (r) => atLeast(r, bytes(r.words.payload_bytes))],
    ["#Resent", resent],
    ["#Lowest RTT", (r) => millis(r.rtt_min_us)],
    ["Partial", (r) => (r.partial_scope === "other_taps" && !r.partial_reasons.some((reason) => ["unwatched", "skipped_tunnel"].includes(reason)) ? "other taps only"
      : lines(r.partial_reasons, r.partial_scope === "own_taps" ? "warn" : ""))],
  ], records, empty);
}

function showRecord({ words, ...record }) {
  const names = Object.keys(record);
  const whole = names.filter((name) => !/^(c2s|s2c)_/.test(name));
  const directed = names.filter((name) => name.startsWith("c2s_")).map((name) => name.slice(4));
  const side = (prefix) => [`#${prefix}`, (name) => plain(record[`${prefix}_${name}`])];
  const [verdict, ladder] = words.packets ? packetViews(words.packets) : [];
  const dialog = html("dialog", { close: () => dialog.remove() },
    html("form", { method: "dialog" }, html("button", {}, "Close")),
    html("h2", {}, words.title),
    verdict,
    html("dl", {}, words.topics.flatMap(([heading, sentences]) => [html("dt", {}, heading), html("dd", {}, lines(sentences))])),
    ladder,
    html("details", {},
      html("summary", {}, "All columns"),
      html("p", { class: "note" }, "A dash is a value that cannot be known."),
      html("div", { class: "columns" },
        table([["Connection", (name) => name], ["", (name) => plain(record[name])]], whole),
        table([["Direction", (name) => name], side("c2s"), side("s2c")], directed))));
  document.body.append(dialog);
  dialog.showModal();
}
