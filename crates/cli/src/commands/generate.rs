//! `crosstap gen`: writes a profile's traffic as one capture file per tap, with its truth.

use std::fs::{self, File};
use std::io::{BufWriter, Write};
use std::path::{Path, PathBuf};

use anyhow::{Context, ensure};
use bytesize::ByteSize;
use crosstap_traffic::{Block, DirectionTruth, Profile, SNAP_LEN, Sample, TapTraffic, Traffic, Truth};
use pcap_file::pcap::{PcapHeader, PcapPacket, PcapWriter};
use pcap_file::{DataLink, Endianness};
use rayon::prelude::*;

/// About what a frame takes in a pcap file, and a connection in truth.csv.
const FRAME_BYTES: u64 = 92;
const TRUTH_BYTES: u64 = 170;

#[derive(clap::Args)]
pub struct Args {
    /// A preset and any settings, such as carrier,seed=7,pps=200k,duration=10s. The presets are demo,
    /// carrier, full, syn-burst, syn-burst-answered, lone-syns, nat, elephant, silences and collide
    #[arg(default_value = "demo")]
    profile: Profile,
    /// A new or empty directory for the capture files and truth.csv
    #[arg(long, value_name = "DIR")]
    out: PathBuf,
    /// Refuse a profile whose files would be larger than this
    #[arg(long, value_name = "SIZE", default_value = "20GiB")]
    max_size: ByteSize,
}

pub fn run(Args { profile, out, max_size }: Args) -> anyhow::Result<()> {
    let traffic = Traffic::new(&profile);
    let size =
        ByteSize(traffic.estimated_frames() * FRAME_BYTES + traffic.estimated_connections() * TRUTH_BYTES);
    ensure!(
        size <= max_size,
        "`{profile}` would write about {size}, more than --max-size {max_size}: add `scale=` or `duration=` to it"
    );
    let cannot_write = |path: &Path| format!("cannot write {}", path.display());
    let mut present =
        fs::create_dir_all(&out).and_then(|()| fs::read_dir(&out)).with_context(|| cannot_write(&out))?;
    ensure!(present.next().is_none(), "{} is not empty", out.display());

    let (path, nats) =
        (out.join("nats.toml"), Vec::from_iter(traffic.nats().iter().map(ToString::to_string)));
    if !nats.is_empty() {
        fs::write(&path, nats.join("\n")).with_context(|| cannot_write(&path))?;
    }
    let names = traffic.tap_names();
    let write_tap = |(index, name): (usize, &String)| {
        let path = out.join(format!("{name}.pcap"));
        write_capture(traffic.tap(index), &path).with_context(|| cannot_write(&path))
    };
    let path = out.join("truth.csv");
    let (frames, connections) = rayon::join(
        || names.par_iter().enumerate().with_max_len(1).map(write_tap).sum::<anyhow::Result<u64>>(),
        || write_truth(&traffic, &names, &path).with_context(|| cannot_write(&path)),
    );
    let (frames, connections, taps) = (frames?, connections?, names.len());
    writeln!(
        std::io::stdout(),
        "{frames} packets of {connections} connections at {taps} taps in {}",
        out.display()
    )?;
    Ok(())
}

fn create(path: &Path) -> std::io::Result<BufWriter<File>> {
    Ok(BufWriter::with_capacity(1 << 18, File::create_new(path)?))
}

fn write_capture(mut tap: TapTraffic, path: &Path) -> anyhow::Result<u64> {
    let (snaplen, datalink, endianness) = (SNAP_LEN as u32, DataLink::ETHERNET, Endianness::Little);
    let header = PcapHeader { snaplen, datalink, endianness, ..PcapHeader::default() };
    let mut writer = PcapWriter::with_header(create(path)?, header)?;
    let (mut block, mut frames) = (Block::default(), 0);
    while tap.fill(&mut block) {
        for frame in block.frames() {
            writer.write_packet(&PcapPacket::new(
                frame.time.since_zero().to_duration(),
                frame.wire_len,
                frame.data,
            )?)?;
            frames += 1;
        }
    }
    writer.into_inner().flush()?;
    Ok(frames)
}

/// No value holds a comma or a quote.
fn write_truth(traffic: &Traffic, names: &[String], path: &Path) -> std::io::Result<u64> {
    const DIRECTION_COLUMNS: &str = "taps,sightings,sighted_bytes,packets,bytes,retransmissions,\
        evident_retransmissions,reordered,lost_before_tap,lost_between_taps,lost_after_tap";
    let mut out = create(path)?;
    write!(
        out,
        "client_ip,client_port,server_ip,server_port,client_isn,first_seen_us,last_seen_us,handshake,rtt_us"
    )?;
    for prefix in ["c2s", "s2c"] {
        DIRECTION_COLUMNS.split(',').try_for_each(|column| write!(out, ",{prefix}_{column}"))?;
    }
    writeln!(out)?;
    let mut connections = 0;
    for truth in traffic.truth(Sample::ALL) {
        let Truth { client, server, client_isn, first_seen, last_seen, handshake, rtt_us, .. } = truth;
        write!(out, "{},{},{},{},", client.ip(), client.port(), server.ip(), server.port())?;
        let [first_seen_us, last_seen_us] = [first_seen, last_seen].map(|time| time.as_micros());
        write!(out, "{client_isn},{first_seen_us},{last_seen_us},{},{rtt_us}", handshake.as_str())?;
        for way in [&truth.c2s, &truth.s2c] {
            let taps: Vec<_> = way.taps().iter().map(|&tap| names[usize::from(tap)].as_str()).collect();
            write!(out, ",{},{},{}", taps.join(" "), way.sightings(), way.sighted_bytes())?;
            let DirectionTruth {
                packets, bytes, retransmissions, evident_retransmissions, reordered, ..
            } = way;
            write!(out, ",{packets},{bytes},{retransmissions},{evident_retransmissions},{reordered}")?;
            write!(out, ",{},{},{}", way.lost_before_tap, way.lost_between_taps, way.lost_after_tap)?;
        }
        writeln!(out)?;
        connections += 1;
    }
    out.flush()?;
    Ok(connections)
}
