//! Refuses a tap of which nothing can be read. It would pass for a quiet link, and make the others'
//! connections look one-way.

use anyhow::anyhow;
use crosstap_capture::Interfaces;
use crosstap_packet::{ParserStop, TcpSearch};

use crate::CapturedTap;

/// Reads until the first TCP segment, which is nearly always the first frame.
pub fn check(tap: &CapturedTap) -> anyhow::Result<()> {
    if tap.interfaces == Interfaces::All && tap.files.first().is_some_and(|file| file.head.is_readable) {
        return Ok(());
    }
    let own = search(tap, &tap.interfaces);
    if let Some(warning) = own.warning() {
        tracing::warn!("tap {}: {warning}", tap.name);
    }
    let Some(obstacle) = own.obstacle() else { return Ok(()) };
    if tap.interfaces == Interfaces::All || !search(tap, &Interfaces::All).has_found() {
        return Err(fault(tap, obstacle));
    }
    tracing::warn!("tap {}: no TCP could be read from this interface: {obstacle}", tap.name);
    Ok(())
}

fn search(tap: &CapturedTap, interfaces: &Interfaces) -> TcpSearch {
    let mut search = TcpSearch::default();
    for file in &tap.files {
        if !search.is_done() {
            file.look_at_frames(interfaces, |frame| {
                search.add(*frame);
                !search.is_done()
            });
        }
    }
    search
}

fn fault(tap: &CapturedTap, obstacle: ParserStop) -> anyhow::Error {
    let obstacle = obstacle.with_advice();
    match &tap.files[..] {
        [file] => anyhow!("{}: no TCP could be read: {obstacle}", file.name()),
        _ => anyhow!("tap {}: no TCP could be read from its files: {obstacle}", tap.name),
    }
}
