//! Watches the members of a bond or team, and the cards below an interface. Each may bring a part of the mirror that no other does.

use std::collections::BTreeMap;

use super::link::{InterfaceState, LinkId};

/// The members that have had a carrier, each with how often that has changed. A spare that never had one lacks nothing.
#[derive(Default)]
pub(super) struct Members(BTreeMap<LinkId, u32>);

impl Members {
    /// Whether all of them have kept their carrier and their place since the last call.
    pub fn have_stayed_up(&mut self, members: &[InterfaceState]) -> bool {
        let (mut before, mut are_up) = (std::mem::take(&mut self.0), true);
        for link in members {
            let (known, changes) = (before.remove(&link.id), link.counters.carrier_changes);
            // A driver may begin by turning the carrier off. A second change shows that it was on, also before this agent ran.
            if link.has_carrier || known.is_some() || changes > 1 {
                are_up &= link.has_carrier && known.is_none_or(|known| known == changes);
                self.0.insert(link.id, changes);
            }
        }
        are_up && before.is_empty()
    }
}

#[cfg(test)]
mod tests {
    use crosstap_testkit::{enter_namespace, ip};

    use super::super::link::Links;
    use super::*;

    /// A bridge stands for the bond, which not every kernel has.
    #[test]
    fn a_member_is_missed_from_the_loss_of_its_carrier_until_it_is_back_or_taken_out() {
        if !enter_namespace() {
            return;
        }
        ip("link add name bundle index 77 type bridge");
        for name in ["one", "two", "spare"] {
            ip(&format!("link add name {name} master bundle up type veth peer name {name}-far"));
        }
        let (mut links, mut members) = (Links::new().unwrap(), Members::default());
        for (change, are_up) in [
            ("link set one-far up; link set two-far up", [true, true]),
            ("link set one-far down", [false, false]),
            ("link set one-far up", [false, true]),
            ("link set two-far down; link set two-far up", [false, true]),
            ("link set two-far down; link set two nomaster", [false, true]),
        ] {
            ip(change);
            let found = links.members(LinkId::here(77)).unwrap();
            assert_eq!([(); 2].map(|()| members.have_stayed_up(&found)), are_up, "{change}");
            let after_restart = Members::default().have_stayed_up(&found);
            assert_eq!(after_restart, are_up[1], "{change}");
        }
    }
}
