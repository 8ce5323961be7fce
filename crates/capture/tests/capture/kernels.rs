//! Boots other kernels under software emulation, and captures in them. Each has a verifier of its own.

use std::fs;
use std::io::Write;
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};
use std::process::Command;

use crosstap_capture::{CapturePath, Interface, InterfaceOptions};
use crosstap_packet::{Frame, Parser};
use crosstap_testkit::{enter_namespace, find_program, skip};
use crosstap_timing::CaptureTime;

use crate::live::{
    SMALL, assert_whole_connections, catch_up, far_listener, name_tunnel_ends, raw_pair, transfer,
};
use crate::xdp::{keep_only_the_units_capabilities, read_all, wrapped_frames};

const GUEST_TEST: &str = "kernels::each_path_counts_every_frame_with_only_the_units_capabilities";

#[test]
fn each_path_counts_every_frame_with_only_the_units_capabilities() {
    if !enter_namespace() {
        return;
    }
    let (mut wire, listener) = (raw_pair(), far_listener("link set far up"));
    name_tunnel_ends();
    keep_only_the_units_capabilities();
    let sent =
        [(0, 0), (3, 1), (3, 100), (10, 1000)].map(|(options, len)| wrapped_frames(options, len)).concat();
    let parse = |data: &[u8], wire_len| {
        Parser::default().parse(&Frame { time: CaptureTime::ZERO, link_type: 1, wire_len, data }).unwrap()
    };
    for path in [CapturePath::Xdp, CapturePath::Packet] {
        // The second is a successor.
        let mut captures =
            [(); 2].map(|()| Interface::open("b", InterfaceOptions { path, ..SMALL }).unwrap());
        // They fill several chunks.
        sent.iter().cycle().take(5 * sent.len()).for_each(|frame| wire.write_all(frame).unwrap());
        for capture in &mut captures {
            assert_eq!(capture.why_no_xdp().is_none(), path == CapturePath::Xdp);
            let found = read_all(capture);
            assert_eq!(found.len(), 5 * sent.len());
            for (sent, (_, wire_len, data)) in sent.iter().cycle().zip(found) {
                assert_eq!(parse(&data, wire_len), parse(sent, sent.len() as u32));
            }
        }
    }
    // The rings' filter notes the size of merged segments.
    let mut capture = Interface::open("near", SMALL).unwrap();
    transfer(&listener, &["10.9.0.2", "fd09::2"]);
    let seen = catch_up(&mut capture).unwrap();
    assert_whole_connections(&seen, 2);
    assert!(seen.merged > 0 && seen.packets.iter().all(|packet| packet.segment.len <= 1448));
}

#[test]
fn each_path_counts_every_frame_on_linux_6_1() {
    boot("linux-image-cloud-amd64", "6.1.");
}

#[test]
fn each_path_counts_every_frame_on_linux_6_12() {
    boot("linux-image-6.12-cloud-amd64", "6.12.");
}

/// Runs [`GUEST_TEST`] in a kernel that `.ci/fetch-kernels` has fetched, and whose release must begin in this way.
fn boot(package: &str, release: &str) {
    let Some(kernel) = std::env::var_os("CROSSTAP_KERNELS").map(|all| PathBuf::from(all).join(package))
    else {
        return skip("CROSSTAP_KERNELS names no folder of .ci/fetch-kernels");
    };
    let [Some(qemu), Some(busybox), Some(ip)] = ["qemu-system-x86_64", "busybox", "ip"].map(find_program)
    else {
        return;
    };
    let dir = tempfile::tempdir().unwrap();
    let root = dir.path().join("root");
    for (program, name) in [(busybox, "busybox"), (ip, "ip"), (std::env::current_exe().unwrap(), "tests")] {
        copy(&program, &root.join("bin").join(name));
        let libraries = String::from_utf8(Command::new("ldd").arg(program).output().unwrap().stdout).unwrap();
        for library in libraries.split_whitespace().filter_map(|word| word.strip_prefix('/')) {
            copy(&Path::new("/").join(library), &root.join(library));
        }
    }
    copy(&kernel.join("veth.ko"), &root.join("veth.ko"));
    let init = format!(
        "#!/bin/busybox sh
         export PATH=/bin CI=true
         busybox mkdir -p /proc /sys /dev
         busybox mount -t proc proc /proc; busybox mount -t sysfs sys /sys; busybox mount -t devtmpfs dev /dev
         busybox insmod /veth.ko
         echo Linux $(busybox uname -r)
         tests --color never --exact {GUEST_TEST}
         busybox poweroff -f\n"
    );
    fs::write(root.join("init"), init).unwrap();
    fs::set_permissions(root.join("init"), fs::Permissions::from_mode(0o755)).unwrap();
    let pack = "find . | busybox cpio -o -H newc >../initrd";
    assert!(Command::new("sh").args(["-c", pack]).current_dir(&root).output().unwrap().status.success());

    // The guest's clock follows its instructions, so a busy host changes nothing in it.
    // With only one possible CPU, the programs would have less to prove.
    let machine = "-accel tcg -icount shift=0,sleep=off -cpu max -smp 1,maxcpus=8 -m 2048 -nodefaults -display none -serial stdio -no-reboot";
    let mut command = Command::new("timeout");
    command.arg("30m").arg(qemu).args(machine.split(' ')).arg("-kernel").arg(kernel.join("vmlinuz"));
    command.args(["-initrd", "initrd", "-append", "console=ttyS0 quiet panic=-1"]);
    let output = command.current_dir(&dir).output().unwrap();
    let console = String::from_utf8_lossy(&[output.stdout, output.stderr].concat()).into_owned();
    assert!(console.contains(&format!("Linux {release}")) && console.contains("ok. 1 passed"), "{console}");
}

fn copy(from: &Path, to: &Path) {
    fs::create_dir_all(to.parent().unwrap()).unwrap();
    fs::copy(from, to).unwrap();
}
