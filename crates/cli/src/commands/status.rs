//! `crosstap status`: the cluster as its leader sees it.

use std::collections::BTreeMap;
use std::io::{self, Write};

use bytesize::ByteSize;
use crosstap_net::{AdminClient, Identity};
use crosstap_protocol::clock::describe_time_ahead;
use crosstap_protocol::messages::{CaptureWay, LongStep};
use crosstap_protocol::status::{
    Abandoned, Membership, NodeStatus, SettingsStatus, Status, StoppedShard, TapState, TapStatus,
};
use crosstap_report::text::{RowPrinter, TextFormat, Value};
use crosstap_timing::{CaptureTime, Micros};

use crate::arguments::ConfigFile;
use crate::counters::MAX_TAPS_LISTED;
use crate::output;

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    config: ConfigFile,
    // Gives programs fields to read. Off, since people read the text. Turn it on in scripts. The gain was not
    // measured. Its `warnings`: journal/bugs/w7-health-by-outcome.md.
    /// Print one JSON object
    #[arg(long)]
    json: bool,
}

#[tokio::main(flavor = "current_thread")]
pub async fn run(args: Args) -> anyhow::Result<()> {
    let status = AdminClient::reader(&args.config.load()?, Identity::Admin)?.fresh_status().await?;
    let mut out = io::stdout().lock();
    if args.json {
        writeln!(out, "{}", serde_json::to_string(&status.with_warnings())?)?;
        return Ok(());
    }
    print_summary(&mut out, &status)?;
    let columns = "node site address role state shards half_open established dormant tables budget busy";
    print_table(&mut out, columns, status.nodes.iter().map(|node| node_row(node, &status)))?;
    let columns = "tap site state lag_ms gaps_ms read skipped counted refused dropped pending capture_drops \
                   clock_us clock_error_us capture";
    Ok(print_table(&mut out, columns, status.taps.iter().map(tap_row))?)
}

fn print_summary(out: &mut impl Write, status: &Status) -> io::Result<()> {
    let Status { totals, .. } = status;
    let state = if status.ready { "ready" } else { "NOT READY" };
    let leader = status.leader.as_deref().unwrap_or("none");
    writeln!(
        out,
        "cluster    {state}; leader {leader}; {} shards; as node {} sees it",
        status.shards, status.node
    )?;
    for harm in status.harms() {
        writeln!(out, "WARNING    {harm}")?;
    }
    writeln!(out, "settings   {}", describe_settings(status))?;
    if status.committed > CaptureTime::ZERO {
        let time = humantime::format_rfc3339_millis(output::system_time(status.committed));
        writeln!(out, "committed  {} packets, up to {time}", totals.packets)?;
    }
    writeln!(
        out,
        "records    {}: {} partial, {} evicted, {} late; worst delay {:.1} s",
        totals.records,
        totals.partial_records,
        totals.evicted_records,
        totals.late_records,
        totals.worst_delay.as_secs_f64()
    )?;
    if let Abandoned { connections, files } = status.abandoned
        && connections + files > 0
    {
        let lost = format!("{connections} open connections and {files} files");
        writeln!(out, "abandoned  {lost}; their packets count as committed, but are in no record")?;
    }
    if totals.evicted_dormant > 0 {
        writeln!(out, "dormant    {} evicted, so their connections may count again", totals.evicted_dormant)?;
    }
    write!(out, "outbox     {} files, {}", status.outbox_files, ByteSize(status.outbox_bytes))?;
    match status.overdue_records {
        0 => writeln!(out)?,
        records => writeln!(out, ", with {records} of the late records")?,
    }
    let down: Vec<_> = status.nodes.iter().filter(|node| !node.up).map(|node| &*node.name).collect();
    if !down.is_empty() {
        writeln!(out, "down       {}", crosstap_config::some_of(&down))?;
    }
    for NodeStatus { name, awaited_taps, .. } in status.nodes.iter().filter(|node| node.up && !node.admitted)
    {
        let taps: Vec<_> = awaited_taps.iter().map(String::as_str).collect();
        let taps = if taps.is_empty() { "every live tap".into() } else { crosstap_config::some_of(&taps) };
        writeln!(
            out,
            "idle       {name} gets no shards until it hears {taps}.\n           \
             If a tap is dead, and could reach it, run `crosstap admin admit-node {name}`."
        )?;
    }
    for (state, effect) in [
        (TapState::Awaited, "no agent has connected yet"),
        (TapState::Silent, "records are held back"),
        (TapState::Missing, "records are partial; reports use what the other taps saw"),
    ] {
        let taps: Vec<_> =
            status.taps.iter().filter(|tap| tap.state == state).map(|tap| &*tap.name).collect();
        if !taps.is_empty() {
            writeln!(out, "{:<11}{}: {effect}", state.as_str(), crosstap_config::some_of(&taps))?;
        }
    }
    for (node, error) in status.nodes.iter().filter_map(|node| Some((node, node.clock_error?))) {
        let error_s = (error.as_micros() as f64 / 1e5).round() / 10.0;
        writeln!(out, "clock      {} is {error_s:+} s off the other nodes and taps", node.name)?;
    }
    for (tap, offset) in status.taps.iter().filter_map(|tap| Some((tap, tap.wrong_clock()?))) {
        let taken = tap.clock_correction.filter(|taken| !taken.is_zero());
        let effect = taken
            .map_or("not corrected".into(), |taken| format!("corrected by {:+.6} s", -taken.as_secs_f64()));
        writeln!(out, "clock      that of tap {} is {offset}; {effect}", tap.name)?;
    }
    if let Some(ahead) = status.time_ahead {
        writeln!(out, "AHEAD      {}", describe_time_ahead(ahead))?;
    }
    let mut print_taps = |label: &str, is_chosen: fn(&TapStatus) -> bool, effect: &str| {
        let taps: Vec<_> = status.taps.iter().filter(|tap| is_chosen(tap)).map(|tap| &*tap.name).collect();
        if taps.is_empty() {
            Ok(())
        } else {
            writeln!(out, "{label:<11}{}: {effect}", crosstap_config::some_of(&taps))
        }
    };
    print_taps("REFUSED", |tap| tap.all_refused, "none of the packets is being counted")?;
    print_taps(
        "DARK",
        |tap| tap.dark,
        "a busy mirror has fallen silent, or lost a direction. If it is gone for good, run `crosstap admin forget-mirrors TAP`",
    )?;
    print_taps("spool full", TapStatus::has_full_spool, "packets that are not counted are lost")?;
    print_tunnels(out, &status.taps)?;
    print_capture_ways(out, &status.taps)?;
    if status.pieces_short_of_copies > 0 {
        writeln!(
            out,
            "copies     {} pieces are on fewer than {} running nodes that have confirmed them",
            status.pieces_short_of_copies,
            if status.settings.copies > 2 { "three" } else { "two" }
        )?;
    }
    for node in &status.nodes {
        if let Some(fault) = &node.disk_fault {
            writeln!(out, "DISK       that of {} {fault}", node.name)?;
        }
    }
    if let Some(risk) = vote_risk(status) {
        writeln!(out, "VOTES      {risk}")?;
    }
    if let Some(expiry) = crate::certificates::describe_expiry(&status.certificates) {
        let is_near = status.certificates.iter().any(|used| used.needs_renewal());
        writeln!(out, "{:<11}{expiry}", if is_near { "EXPIRY" } else { "expiry" })?;
    }
    match &status.restart_obstacle {
        None => writeln!(out, "restart    safe for any one node")?,
        Some(obstacle) => writeln!(out, "restart    wait: {obstacle}")?,
    }
    if status.unfetched_shards > 0 {
        let count = status.unfetched_shards;
        writeln!(out, "loading    {count} shards wait for state that a running node may have")?;
    }
    if !(status.unreadable_shards.is_empty() && status.unreadable_files.is_empty()) {
        writeln!(
            out,
            "STOPPED    no copy can be read of {} shards and {} unpublished files.\n           \
             Bring back a node that is down, or see `crosstap admin abandon`.",
            status.unreadable_shards.len(),
            status.unreadable_files.len()
        )?;
    }
    for node in &status.nodes {
        let Some(LongStep { shard, packets, key, taken, hangs, .. }) = &node.long_step else { continue };
        let (label, name, taken_s) = (if *hangs { "HANGS" } else { "busy" }, &node.name, taken.as_secs());
        writeln!(
            out,
            "{label:<11}{name} has been on one batch of shard {shard} for {taken_s} s: {packets} packets, the most between {key}"
        )?;
    }
    if let Some(since_time) = status.paused_since {
        let (paused, all) = (status.paused_shards, status.shards);
        let since = humantime::format_rfc3339_seconds(output::system_time(since_time));
        writeln!(
            out,
            "PAUSED     the highest {paused} of {all} shards, for overload since {since}.\n           \
             Their packets are refused, and spooled at the taps. They return by themselves."
        )?;
    }
    print_stopped(out, &status.stopped_shards)
}

pub fn vote_risk(status: &Status) -> Option<String> {
    let staying = status.nodes.iter().filter(|node| node.standing != Membership::Retired);
    crosstap_config::vote_risk(staying.map(|node| (&*node.site, node.voter)), status.settings.copies)
}

pub fn describe_settings(status: &Status) -> String {
    let SettingsStatus { idle_timeout: idle, resume_window: window, from: from_time, max_lag: lag, .. } =
        status.settings;
    let [idle_timeout, resume_window, max_lag] =
        [idle, window, lag].map(|setting| humantime::format_duration(setting.to_duration()));
    let from = match from_time {
        CaptureTime::ZERO => String::new(),
        _ => format!(" from {}", humantime::format_rfc3339_millis(output::system_time(from_time))),
    };
    let source = if status.settings.max_lag_from_file { "from the file" } else { "by `admin set`" };
    let copies = if status.settings.copies > 2 { "; three copies" } else { "" };
    format!(
        "idle-timeout {idle_timeout} and resume-window {resume_window}{from}; max-lag {max_lag} {source}{copies}"
    )
}

/// Names the ends of the tunnels that taps skip, the taps that skip most first.
fn print_tunnels(out: &mut impl Write, taps: &[TapStatus]) -> io::Result<()> {
    let skipped = |tap: &TapStatus| tap.books.as_ref().map_or(0, |books| books.skipped.tunnels());
    let mut taps =
        Vec::from_iter(taps.iter().filter(|tap| tap.state != TapState::Retired && skipped(tap) > 0));
    taps.sort_by_key(|tap| std::cmp::Reverse((tap.needs_tunnel_ends(), skipped(tap))));
    for (tap, books) in taps.iter().filter_map(|tap| Some((tap, tap.books.as_ref()?))).take(MAX_TAPS_LISTED) {
        let label = if tap.needs_tunnel_ends() { "TUNNELS" } else { "tunnels" };
        let (name, frames, option) = (&tap.name, skipped(tap), books.unnamed_tunnels.option());
        writeln!(
            out,
            "{label:<11}{name}: skipped {frames} frames with TCP in unnamed tunnels. The busiest: `{option}`"
        )?;
    }
    Ok(())
}

fn capture_way(tap: &TapStatus) -> Option<&CaptureWay> {
    tap.books.as_ref().filter(|_| tap.state != TapState::Retired)?.capture.as_ref()
}

/// Says which taps capture their interfaces in which way, and why.
fn print_capture_ways(out: &mut impl Write, taps: &[TapStatus]) -> io::Result<()> {
    let mut ways = BTreeMap::<_, Vec<_>>::new();
    for (way, tap) in taps.iter().filter_map(|tap| Some((capture_way(tap)?, tap))) {
        ways.entry(way).or_default().push(tap.name.as_str());
    }
    for (CaptureWay { path, reason }, names) in ways {
        writeln!(out, "capture    {path} at {}: {reason}", crosstap_config::some_of(&names))?;
    }
    Ok(())
}

fn print_stopped(out: &mut impl Write, shards: &[StoppedShard]) -> io::Result<()> {
    let Some(first) = shards.iter().min_by_key(|stop| stop.since) else { return Ok(()) };
    let list = |frozen_only: bool| {
        let chosen = shards.iter().filter(|stop| stop.frozen || !frozen_only);
        let numbers: Vec<_> = chosen.map(|stop| stop.shard.to_string()).collect();
        crosstap_config::some_of(&numbers.iter().map(String::as_str).collect::<Vec<_>>())
    };
    writeln!(out, "STOPPED    shard {}: packets are refused, and spooled at the taps", list(false))?;
    writeln!(out, "           Shard {} panicked: {}", first.shard, first.reason)?;
    if shards.iter().any(|stop| stop.frozen) {
        writeln!(out, "           The open connections of shard {} are frozen on disk.", list(true))?;
    }
    writeln!(out, "           Go on with `crosstap admin resume-shards`.")
}

fn print_table(
    out: &mut impl Write,
    columns: &str,
    rows: impl Iterator<Item = Vec<Value>>,
) -> io::Result<()> {
    writeln!(out)?;
    let mut table = RowPrinter::new(out, TextFormat::Table, columns.split(' ').map(String::from).collect())?;
    table.fit(output::screen_width(), 1);
    for row in rows {
        table.print(&row)?;
    }
    table.finish()
}

fn node_row(node: &NodeStatus, status: &Status) -> Vec<Value> {
    let role = match node.voter {
        _ if status.leader.as_ref() == Some(&node.name) => "leader",
        true => "voter",
        false => "member",
    };
    let state = match node.standing {
        _ if node.drained => "drained",
        _ if !node.up => "down",
        Membership::Draining => "draining",
        _ => "up",
    };
    let mut row = Vec::from([&*node.name, &node.site, &node.address, role, state].map(text));
    let load = node.load.as_ref();
    row.extend(
        [
            Some(node.shards as u64),
            load.map(|l| l.half_open),
            load.map(|l| l.established),
            load.map(|l| l.dormant),
        ]
        .map(number),
    );
    let sizes = [load.map(|l| l.table_bytes), load.map(|l| l.budget_bytes)];
    row.extend(sizes.map(|bytes| bytes.map_or(Value::Null, |bytes| text(&ByteSize(bytes).to_string()))));
    let busy = node.usage.map(|usage| format!("{}%", usage.workers_percent.max(usage.link_percent)));
    row.push(busy.map_or(Value::Null, |busy| text(&busy)));
    row
}

fn tap_row(tap: &TapStatus) -> Vec<Value> {
    let mut row = Vec::from([&*tap.name, &tap.site, tap.state.as_str()].map(text));
    row.extend([tap.lag, Some(tap.gap)].map(|time| number(time.map(Micros::as_millis))));
    let counters = tap.books.as_ref().map_or(vec![None; 7], |b| {
        let books = [b.read, b.skipped.total(), b.counted, b.refused, b.dropped, b.pending];
        books.map(Some).into_iter().chain([b.capture_drops]).collect()
    });
    row.extend(counters.into_iter().map(number));
    row.push(tap.clock_offset.map_or(Value::Null, |offset| Value::Number(offset.ahead.as_micros())));
    row.push(number(tap.clock_offset.and_then(|offset| offset.error).map(|error| error.as_micros())));
    row.push(capture_way(tap).map_or(Value::Null, |way| text(&way.path)));
    row
}

fn text(text: &str) -> Value {
    Value::Text(text.into())
}

fn number(number: Option<u64>) -> Value {
    number.map_or(Value::Null, |number| Value::Number(number as i64))
}
