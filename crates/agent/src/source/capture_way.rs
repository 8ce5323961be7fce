//! Tells the operator whether an interface is captured through XDP, and says when to change over to that.

use crosstap_capture::{CapturePath, Interface, NoXdp, PollRound};
use crosstap_protocol::messages::CaptureWay;

use crate::shared::SharedTap;

/// What has been said last: whether it is XDP, and whether that passes all frames.
#[derive(Default)]
pub(super) struct WayReport(Option<(bool, bool)>);

impl WayReport {
    /// Logs any change, and has `status` show it.
    pub fn update(&mut self, name: &str, wanted: CapturePath, interface: &Interface, shared: &SharedTap) {
        let now = (interface.why_no_xdp().is_none(), interface.is_shared());
        if self.0.replace(now) == Some(now) {
            return;
        }
        let (path, reason) = match (interface.why_no_xdp(), wanted) {
            (Some(why), _) => ("packet", why.to_string()),
            _ if now.1 => {
                ("xdp", "slowed, since another capture or interface wants all of the port's frames".into())
            }
            (None, CapturePath::Auto) => ("xdp", "the port is dedicated to a mirror".into()),
            (None, _) => ("xdp", "it was asked for".into()),
        };
        let through = if now.0 { "XDP" } else { "the packet rings" };
        tracing::info!(tap = shared.name, "capturing {name} through {through}: {reason}");
        if interface.drops_service_tags() {
            tracing::error!(
                tap = shared.name,
                "{name}'s card drops all frames with an 802.1ad tag; run `ethtool -K CARD rxvlan off`, or give the \
                 agent CAP_NET_ADMIN"
            );
        }
        shared.state.lock().buffer.counters_mut().capture = Some(CaptureWay { path: path.into(), reason });
    }
}

/// The change is a gap. So unless XDP was asked for, or the tap ran on it before, it waits until there is one anyway.
pub(super) fn is_time_for_xdp(wanted: CapturePath, interface: &Interface, round: &PollRound) -> bool {
    let is_urgent = wanted == CapturePath::Xdp || matches!(interface.why_no_xdp(), Some(NoXdp::OtherAgent));
    interface.could_take_xdp() && round.is_up && (is_urgent || round.gap_until.is_some())
}
