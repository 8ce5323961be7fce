// Where routes are asymmetric, where the loss is, and how far the numbers can be trusted.

import { chart } from "./chart.js";
import { bytes, card, compact, exact, html, millis, percent, share, table, tile } from "./dom.js";
import { heatmap, pairLink } from "./heatmap.js";
import { changed, linkTo, report, state } from "./query.js";

const ROWS_LISTED = 5;

export async function overview(time, sink) {
  if (!sink.latest_minute) {
    return [card("No records yet", "", `Nothing has been exported to ${sink.address}. This page looks again every 30 s.`)];
  }
  const { tap } = state();
  const ask = (kind, by, limit) => report(kind, { ...time, tap, by, limit });
  const [pairs, taps, links, lossByMinute, rttByMinute, [paths], [loss], [rtt], [handshakes]] = await Promise.all([
    ask("asymmetry", "pair"),
    report("taps", time),
    ask("loss", "link", ROWS_LISTED),
    ask("loss", "minute"),
    ask("rtt", "minute"),
    ...["asymmetry", "loss", "rtt", "handshakes"].map((kind) => ask(kind, "total")),
  ]);
  const only = tap ? [html("div", {}, "Only what ", html("b", {}, tap), " saw. ", html("a", { href: changed({ tap: null }) }, "Show all taps"))] : [];
  if (!paths) return [...only, card("No connections", "", "None ended in this range.")];

  const lossSeries = [["retransmitted", (row) => row.retransmitted_pct], ["capture gaps", (row) => share(row.capture_gaps, row.packets)]];
  const rttSeries = [["mean", (row) => row.rtt_mean_us], ["base", (row) => row.rtt_base_us]];
  return [
    ...only,
    tiles(paths, loss, rtt, handshakes),
    html("div", { class: "columns" },
      card("Asymmetric routes", "Rows saw the client's packets and columns the server's. Click a cell for its connections.",
        heatmap(taps, pairs)),
      html("div", { class: "stack" },
        card("Loss", "Per 100 packets. Capture gaps are what the taps missed, not what the network lost.",
          chart(lossByMinute, lossSeries, percent, (range) => linkTo("connections", { ...range, tap, retransmitted: "on" }))),
        card("Round-trip time", "Means over connections. Base is each one's lowest, so the rest is queueing and delayed ACKs.",
          chart(rttByMinute, rttSeries, millis, (range) => linkTo("connections", { ...range, tap, handshake: "complete" }))),
        html("div", { class: "columns" }, worstPairs(pairs), worstLinks(links)))),
  ];
}

function tiles(paths, loss, rtt, handshakes) {
  return html("div", { class: "tiles" },
    tile("Connections", compact(paths.connections), `${bytes(paths.bytes)} of payload`),
    tile("Established", percent(handshakes.established_pct), `of ${compact(handshakes.attempts)} attempts`),
    tile("Asymmetric", percent(paths.asymmetric_pct), `of ${compact(paths.connections - paths.no_reply)} answered`),
    tile("Retransmitted", percent(loss.retransmitted_pct), `of ${compact(loss.packets)} packets`),
    tile("Round trip", millis(rtt.rtt_mean_us), `base ${millis(rtt.rtt_base_us)}`),
    tile("Partial records", percent(share(paths.partial, paths.partial + paths.connections)),
      html("a", { href: linkTo("connections", { tap: state().tap, partial: "on" }) }, `${compact(paths.partial)}, kept out of rates`),
      paths.partial ? "warn" : "good"));
}

function worstPairs(pairs) {
  const columns = [
    ["Out, back", (pair) => html("a", { href: pairLink(pair) }, `${pair.c2s_tap}, ${pair.s2c_tap}`)],
    ["#Connections", (pair) => exact(pair.asymmetric)],
  ];
  return card("Most asymmetric pairs", "", table(columns, pairs.filter((pair) => pair.asymmetric).slice(0, ROWS_LISTED)));
}

function worstLinks(links) {
  const href = (link) => linkTo("connections", { link: `${link.upstream_tap}>${link.downstream_tap}` });
  const columns = [
    ["Link", (link) => html("a", { href: href(link) }, `${link.upstream_tap} → ${link.downstream_tap}`)],
    ["#Segments", (link) => exact(link.lost_between_taps)],
  ];
  return card("Loss between taps", "", table(columns, links));
}
