//! One connection's packets: the verdict with the ladder, and the file.

use std::net::SocketAddr;

use axum::Json;
use axum::http::StatusCode;
use axum::http::header::{CONTENT_DISPOSITION, CONTENT_TYPE};
use axum::response::IntoResponse;
use crosstap_evidence::{Account, Connection, Fetched, NOT_ORIGINAL, Selection, write_pcapng};
use crosstap_packet::{Flags, Marks};
use crosstap_report::parse_time;
use crosstap_report::text::Value;
use crosstap_timing::CaptureTime;
use crosstap_verdict::Rung;
use futures::future::BoxFuture;
use serde_json::json;

/// Fetches packets in a user's name, as [`crosstap_evidence::Fetcher::fetch`] does.
pub type PacketSource =
    Box<dyn Fn(Selection, String) -> BoxFuture<'static, anyhow::Result<Fetched>> + Send + Sync>;

/// A longer ladder shows so many rungs at each end.
const RUNGS_AT_AN_END: usize = 1000;

/// The parameters by which the page asks for a row's packets.
#[derive(clap::Args)]
pub struct ConnectionOptions {
    /// One for each leg, as are the servers.
    #[arg(long, required = true)]
    client: Vec<SocketAddr>,
    #[arg(long, required = true)]
    server: Vec<SocketAddr>,
    #[arg(long, value_parser = parse_time)]
    from: CaptureTime,
    #[arg(long, value_parser = parse_time)]
    to: CaptureTime,
    #[arg(long)]
    tap: Vec<String>,
    #[arg(long)]
    one_way_tap: Vec<String>,
    #[arg(long)]
    lacks_leg: bool,
}

impl ConnectionOptions {
    pub fn parameters(connection: &Connection) -> serde_json::Value {
        let ends = |end: usize| Vec::from_iter(connection.legs.iter().map(|leg| leg[end].to_string()));
        json!({
            "client": ends(0),
            "server": ends(1),
            "from": Value::Time(connection.time.start),
            "to": Value::Time(connection.time.end),
            "tap": connection.taps,
            "one-way-tap": connection.one_way_taps,
            "lacks-leg": connection.lacks_leg.then_some(""),
        })
    }

    pub fn connection(self) -> Connection {
        let legs = self.client.into_iter().zip(self.server).map(<[_; 2]>::from).collect();
        Connection {
            legs,
            time: self.from..self.to,
            taps: self.tap,
            one_way_taps: self.one_way_tap,
            lacks_leg: self.lacks_leg,
        }
    }
}

pub fn ladder(connection: &Connection, fetched: &Fetched) -> Json<serde_json::Value> {
    let Account { ladder, columns, verdict, missing } = Account::of(connection, fetched);
    let rungs = &ladder.rungs;
    let start = rungs.iter().flat_map(|rung| &rung.passes).map(|pass| pass.time).min().unwrap_or_default();
    // Each end's numbers count from the first that it has sent, or that the other has acknowledged.
    let [of_server, of_client] = [false, true].map(|is_client| {
        let first = rungs.iter().find_map(|Rung { is_from_client, segment, .. }| {
            match *is_from_client == is_client {
                true => Some(segment.seq),
                false => segment.flags.any(Flags::ACK).then_some(segment.ack),
            }
        });
        first.unwrap_or(0)
    });
    let show = |Rung { is_from_client, segment, passes, is_lost, is_repeat, .. }: &Rung| {
        let (own, peers) = if *is_from_client { (of_client, of_server) } else { (of_server, of_client) };
        let letters = "FSRP.UEC".chars().enumerate().filter(|(bit, _)| segment.flags.0 >> bit & 1 != 0);
        let has_block = segment.marks.any(Marks::SACK) && segment.sack_start != segment.sack_end;
        json!({
            "from_client": is_from_client,
            "passes": Vec::from_iter(passes.iter().map(|pass| (pass.column, pass.time.saturating_since(start).as_micros()))),
            "lost": is_lost,
            "repeat": is_repeat,
            "flags": String::from_iter(letters.map(|(_, letter)| letter)),
            "seq": segment.seq.wrapping_sub(own),
            "len": segment.len,
            "ack": segment.flags.any(Flags::ACK).then(|| segment.ack.wrapping_sub(peers)),
            "sack": has_block.then(|| [segment.sack_start, segment.sack_end].map(|edge| edge.wrapping_sub(peers))),
            "window": segment.window,
        })
    };
    let (first, rest) = rungs.split_at(rungs.len().min(RUNGS_AT_AN_END));
    let (left_out, last) = rest.split_at(rest.len().saturating_sub(RUNGS_AT_AN_END));
    Json(json!({
        "verdict": verdict,
        "missing": missing,
        "taps": columns,
        "first": Vec::from_iter(first.iter().map(show)),
        "left_out": left_out.len(),
        "last": Vec::from_iter(last.iter().map(show)),
        "has_packets": fetched.connections() > 0,
        "not_original": NOT_ORIGINAL,
    }))
}

pub fn file(fetched: &Fetched) -> impl IntoResponse + use<> {
    let mut bytes = Vec::new();
    let headers = [
        (CONTENT_TYPE, "application/x-pcapng"),
        (CONTENT_DISPOSITION, "attachment; filename=\"connection.pcapng\""),
    ];
    match write_pcapng(fetched, |_| true, &mut bytes) {
        Ok(()) => Ok((headers, bytes)),
        Err(error) => Err((StatusCode::INTERNAL_SERVER_ERROR, format!("{error:#}"))),
    }
}
