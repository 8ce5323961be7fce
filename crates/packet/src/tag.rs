//! The tags, labels and other headers that an EtherType announces.

use crate::layer::{Layer, NextLayer, Rest, be16, out_of_line, typed};
use crate::{Skip, guess};

pub(crate) mod ether_type {
    /// Values up to this one are IEEE 802.3 lengths.
    pub const MAX_LENGTH: u16 = 1500;
    pub const IPV4: u16 = 0x0800;
    pub const CONGESTION_TAG: u16 = 0x22e9;
    pub const TRILL: u16 = 0x22f3;
    pub const BRIDGED_ETHERNET: u16 = 0x6558;
    pub const VLAN: u16 = 0x8100;
    pub const IPV6: u16 = 0x86dd;
    pub const PPP: u16 = 0x880b;
    pub const MPLS: u16 = 0x8847;
    pub const MPLS_MULTICAST: u16 = 0x8848;
    pub const PPPOE_SESSION: u16 = 0x8864;
    pub const LLC: u16 = 0x8870;
    pub const SERVICE_VLAN: u16 = 0x88a8;
    pub const MACSEC: u16 = 0x88e5;
    pub const BACKBONE_BRIDGE: u16 = 0x88e7;
    pub const FABRIC_PATH: u16 = 0x8903;
    pub const CISCO_METADATA: u16 = 0x8909;
    pub const VN_TAG: u16 = 0x8926;
    pub const HSR: u16 = 0x892f;
    pub const E_TAG: u16 = 0x893f;
    pub const NSH: u16 = 0x894f;
    pub const QINQ_9100: u16 = 0x9100;
    pub const QINQ_9200: u16 = 0x9200;
    pub const QINQ_9300: u16 = 0x9300;
    pub const ARISTA: u16 = 0xd28b;
    pub const REDUNDANCY_TAG: u16 = 0xf1c1;

    /// The types that IP may follow in an Ethernet frame.
    #[rustfmt::skip]
    pub const BEFORE_IP: [u16; 24] = [
        IPV4, CONGESTION_TAG, TRILL, BRIDGED_ETHERNET, VLAN, IPV6, PPP, MPLS, MPLS_MULTICAST, PPPOE_SESSION,
        LLC, SERVICE_VLAN, MACSEC, BACKBONE_BRIDGE, FABRIC_PATH, CISCO_METADATA, VN_TAG, HSR, E_TAG, NSH,
        QINQ_9100, QINQ_9200, QINQ_9300, ARISTA,
    ];

    /// ARP, RARP, flow control, LACP, PPPoE discovery, EAPOL, LLDP, PTP, CFM and loopback tests.
    pub const WITHOUT_IP: [u16; 10] =
        [0x0806, 0x8035, 0x8808, 0x8809, 0x8863, 0x888e, 0x88cc, 0x88f7, 0x8902, 0x9000];
}

#[inline(always)]
pub(crate) fn is_vlan(kind: u16) -> bool {
    use ether_type::*;
    matches!(kind, VLAN | SERVICE_VLAN | QINQ_9100 | QINQ_9200 | QINQ_9300)
}

/// Steps over the header that `kind` announces, which is not IP.
#[inline(always)]
pub(crate) fn enter(kind: u16, rest: Rest<'_>) -> NextLayer<'_> {
    match kind {
        ether_type::MPLS | ether_type::MPLS_MULTICAST => guess::under_labels(after_labels(rest)?),
        _ if is_vlan(kind) => typed::<4>(rest, 2),
        _ => out_of_line(less_common(kind, rest)),
    }
}

#[inline(never)]
fn less_common(kind: u16, rest: Rest<'_>) -> NextLayer<'_> {
    use ether_type::*;
    match kind {
        CONGESTION_TAG => typed::<4>(rest, 2),
        VN_TAG | HSR | REDUNDANCY_TAG => typed::<6>(rest, 4),
        E_TAG => typed::<8>(rest, 6),
        // Its length counts the words of options after the version and the length itself.
        CISCO_METADATA => typed::<2>(rest.skip(2 + 4 * usize::from(rest.peek::<2>()?[1].max(1))), 0),
        ARISTA => arista_timestamp(rest),
        MACSEC => macsec(rest),
        PPPOE_SESSION => {
            let len = be16(rest.peek::<6>()?, 4);
            Ok((Layer::Serial, Rest { binding: true, ..rest.skip(6).limit(len.into()) }))
        }
        PPP => Ok((Layer::Serial, rest)),
        BRIDGED_ETHERNET => Ok((Layer::Ethernet, rest)),
        BACKBONE_BRIDGE => Ok((Layer::Ethernet, rest.skip(4))),
        FABRIC_PATH => Ok((Layer::Ethernet, rest.skip(2))),
        // RFC 6325, 3.
        TRILL => {
            Ok((Layer::Ethernet, rest.skip(6 + 4 * usize::from(be16(rest.peek::<2>()?, 0) >> 6 & 0x1f))))
        }
        NSH => {
            // RFC 8300, 2.2.
            let &[_, words, _, protocol] = rest.peek()?;
            match usize::from(words & 0x3f) {
                0 | 1 => Err(Skip::Malformed),
                words => Ok((next_protocol(protocol).ok_or(Skip::NotIp)?, rest.skip(4 * words))),
            }
        }
        0..=MAX_LENGTH | LLC => match rest.data {
            // SNAP (RFC 1042, IEEE 802.1H), and bridged Ethernet in it (RFC 2684).
            [0xaa, 0xaa, 3, 0, 0, 0x00 | 0xf8, ..] => typed::<8>(rest, 6),
            [0xaa, 0xaa, 3, 0, 0x80, 0xc2, 0, 1 | 7, ..] => Ok((Layer::Ethernet, rest.skip(10))),
            _ => Err(Skip::NotIp),
        },
        _ => Err(Skip::NotIp),
    }
}

/// The numbers that NSH and VXLAN-GPE share.
#[inline(always)]
pub(crate) fn next_protocol(number: u8) -> Option<Layer> {
    match number {
        1 | 2 => Some(Layer::Ip),
        3 => Some(Layer::Ethernet),
        4 => Some(Layer::Typed(ether_type::NSH)),
        5 => Some(Layer::Typed(ether_type::MPLS)),
        _ => None,
    }
}

/// Steps over an MPLS label stack (RFC 3032).
#[inline(always)]
pub(crate) fn after_labels(mut rest: Rest<'_>) -> Result<Rest<'_>, Skip> {
    while rest.peek::<4>()?[2] & 1 == 0 {
        rest = rest.skip(4);
    }
    Ok(rest.skip(4))
}

/// The version's second-lowest digit says whether the timestamp has 64 bits or 48.
fn arista_timestamp(rest: Rest<'_>) -> NextLayer<'_> {
    match *rest.peek()? {
        [0, 1, _, 0x10..=0x1f] => typed::<14>(rest, 12),
        [0, 1, _, 0x20..=0x2f] => typed::<12>(rest, 10),
        _ => Err(Skip::NotIp),
    }
}

/// IEEE 802.1AE, where it protects integrity only.
fn macsec(rest: Rest<'_>) -> NextLayer<'_> {
    const CHANNEL_IDENTIFIER: u8 = 0x20;
    const ENCRYPTED: u8 = 0x08;
    match rest.peek::<1>()?[0] & (CHANNEL_IDENTIFIER | ENCRYPTED) {
        0 => typed::<8>(rest, 6),
        CHANNEL_IDENTIFIER => typed::<16>(rest, 14),
        _ => Err(Skip::NotIp),
    }
}
