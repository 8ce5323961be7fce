//! Decides how many tunnels deep each tap is read, if no tunnel ends are named.

use std::hash::BuildHasher;

use anyhow::bail;
use crosstap_packet::{BusiestTunnels, Parsed, Parser, Skip, TcpDepths};
use foldhash::HashMap;
use foldhash::quality::FixedState;

use crate::CapturedTap;

/// About so many packets of a tap are compared inside and outside its tunnels.
const COMPARED_PACKETS: u64 = 1 << 16;

/// Refuses a tap of which that would skip much: its tunnels are then likely real, and the records would mislead.
pub fn choose_depths(taps: &mut [CapturedTap]) -> anyhow::Result<()> {
    let found = Vec::from_iter(taps.iter().map(depths_of));
    // A list holds for all taps, so it must also name the tunnels that would be read without it.
    let mut all = BusiestTunnels::default();
    found.iter().for_each(|depths| all.merge(&depths.tunnels));
    for (tap, depths) in taps.iter_mut().zip(&found) {
        tap.tunnel_depth = depths.least();
        let (name, percent) = (&tap.name, depths.deeper_percent());
        if percent >= TcpDepths::MUCH_PERCENT
            && percent * unique_percent(tap) / 100 >= TcpDepths::MUCH_PERCENT
        {
            bail!(
                "tap {name}: {percent}% of its frames have TCP in tunnels that are not named, beside TCP outside \
                 them. Anyone can send what looks like a tunnel. {}",
                all.advice()
            );
        }
        if tap.tunnel_depth > 0 {
            let option = depths.tunnels.option();
            tracing::warn!(
                "tap {name}: all its TCP is in tunnels, so the outermost are read, as with `{option}`. Check that these \
                 ends are yours, since anyone can send what looks like a tunnel. A live tap needs that option"
            );
        }
    }
    Ok(())
}

/// Of the packets that a tap skips for their tunnels, the share that it does not also show outside them. A mirror of
/// both sides of a tunnel's end shows each packet twice, and skipping the copies loses nothing.
fn unique_percent(tap: &CapturedTap) -> u64 {
    let stride = 1 + tap.files.iter().map(|file| file.contents.order_of(&tap.interfaces).frames).sum::<u64>()
        / COMPARED_PACKETS;
    let (mut shallow, mut deep, mut packet) =
        (Parser::to_depth(tap.tunnel_depth), Parser::default(), Parsed::default());
    // By a packet's hash: whether it was read, and how often it was skipped.
    let mut sample = HashMap::<u64, (bool, u64)>::default();
    let (mut skipped, mut copies) = (0, 0);
    for file in &tap.files {
        file.look_at_frames(&tap.interfaces, |frame| {
            let outcome = shallow.parse_into(frame, &mut packet);
            if outcome.is_ok()
                || (outcome == Err(Skip::Tunnel) && deep.parse_into(frame, &mut packet).is_ok())
            {
                let (flow, identity) = (packet.flow, packet.identity());
                let hash = FixedState::default().hash_one((
                    flow,
                    identity.seq(),
                    identity.end,
                    identity.ack,
                    identity.ts_val,
                ));
                if hash.is_multiple_of(stride) {
                    let (is_read, skips) = sample.entry(hash).or_default();
                    (*is_read, *skips) = (*is_read || outcome.is_ok(), *skips + u64::from(outcome.is_err()));
                }
            }
            true
        });
    }
    for (is_read, skips) in sample.into_values() {
        (skipped, copies) = (skipped + skips, copies + skips * u64::from(is_read));
    }
    100 - 100 * copies / skipped.max(1)
}

fn depths_of(tap: &CapturedTap) -> TcpDepths {
    let mut all = TcpDepths::default();
    for contents in tap.files.iter().map(|file| &file.contents) {
        contents.in_use(&tap.interfaces).into_iter().for_each(|at| all.merge(&contents.depths[at]));
    }
    all
}
