//! Tunnels on the ports that an operator has configured, and mirrors with a vendor's header.

use crosstap_timing::Micros;

use super::build::*;
use crate::harness::{crosstap, fail_with, succeed};

fn juniper(ends: Ends, packet: &[u8]) -> Vec<u8> {
    udp(ends, [6502, 6502], &[&[0; 8], packet].concat())
}

/// One direction goes to the port, and the other comes from it.
fn gtp_u(ends: Ends, packet: &[u8]) -> Vec<u8> {
    let ports = if packet.len() > 100 { [3386, 40_000] } else { [40_000, 3386] };
    udp(ends, ports, &[&[0x30, 0xff, 0, packet.len() as u8, 0, 0, 0, 1], packet].concat())
}

#[test]
fn a_tunnel_on_a_configured_port_gives_the_records_of_its_packets() {
    let options = "--tunnel-port vxlan=10800,juniper-mirror=6502 --tunnel-port gtp-u=3386,vxlan=2152";
    type Wrap = fn(Ends, &[u8]) -> Vec<u8>;
    let wraps: [Wrap; 6] = [
        |ends, packet| vxlan(ends, 10800, packet),
        |ends, packet| vxlan(ends, 4789, packet),
        |ends, packet| vxlan(ends, 2152, packet),
        juniper,
        gtp_u,
        |ends, packet| gre(ends, &[&[0, 0, 0x89, 0x49][..], &[0; 22]].concat(), packet),
    ];
    for setting in Setting::all() {
        let taps = setting.taps(&setting.download(1, Micros::ZERO, 3));
        let expected = Captures::of(&taps).records("");
        assert_eq!(expected.len(), 1);
        for (at, wrap) in wraps.iter().enumerate() {
            let taps =
                Vec::from_iter(taps.iter().map(|tap| wrapped(tap, |packet| wrap(setting.carrier(), packet))));
            assert_eq!(Captures::of(&taps).records(options), expected, "{setting:?}, wrapping {at}");
        }
    }
}

#[test]
fn an_unnamed_port_or_a_mistyped_option_is_explained_and_every_command_takes_the_options() {
    let setting = Setting::PLAIN;
    let frames = &setting.taps(&setting.download(1, Micros::ZERO, 3))[0];
    let captures = Captures::of(&[wrapped(frames, |packet| vxlan(setting.carrier(), 10800, packet))]);
    fail_with(&mut captures.command(""), "--tunnel-port KIND=10800");
    fail_with(&mut captures.command("--tunnel-port vlan=10800"), "juniper-mirror");
    fail_with(&mut captures.command("--tunnel-port 10800"), "KIND=PORT");
    fail_with(&mut captures.command("--tunnel-port vxlan=70000"), "65535");
    fail_with(&mut captures.command("--tunnel-port vxlan=10800,geneve=10800"), "port 10800");
    for command in ["analyze", "replay", "tap", "demo"] {
        let help = succeed(&mut crosstap(&format!("{command} --help")));
        assert!(help.contains("--tunnel-port") && help.contains("--tunnel-ends"), "{command}");
    }
}
