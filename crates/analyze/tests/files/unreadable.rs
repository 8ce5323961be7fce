//! Captures that give no TCP.

use crate::build::*;

/// A capture with the byte at `at` of each changed.
fn changed(at: usize, byte: u8) -> Vec<u8> {
    let mut file = pcap(&download(1, 0, 10, 1000));
    file[24..].chunks_mut(16 + 54).for_each(|record| record[16 + at] = byte);
    file
}

fn wireless(mut file: Vec<u8>) -> Vec<u8> {
    file[20] = 127;
    file
}

#[test]
fn a_tap_of_which_nothing_can_be_read_is_refused_by_its_link_type_or_tunnel() {
    let good = pcap(&download(1, 0, 10, 1000));
    let folder = Folder::of(&[("wifi", wireless(good.clone())), ("esp", changed(23, 50)), ("good", good)]);
    let error = |arguments| folder.try_run(arguments).err().unwrap().to_string();
    assert!(
        error("wifi")
            .ends_with("wifi: no TCP could be read: link type 127 (802.11 with radiotap) is not supported")
    );
    assert!(error("good esp").contains("esp: no TCP could be read: IP protocol 50 (IPsec ESP"));
}

#[test]
fn a_long_pipe_is_refused_like_a_file() {
    let folder = Folder::of(&[]);
    folder.add_pipe("pipe", wireless(pcap(&download(1, 0, 20_000, 100))));
    assert!(folder.try_run("pipe").is_err_and(|error| error.to_string().contains("link type 127")));
}

#[test]
fn traffic_without_tcp_and_a_quiet_file_of_a_rotation_are_no_fault() {
    let later = pcap(&download(2, SECOND, 10, 1000));
    let folder = Folder::of(&[("icmp", changed(23, 1)), ("esp", changed(23, 50)), ("later", later)]);
    for (arguments, records) in [("icmp", 0), ("a=esp a=later", 1)] {
        let run = folder.run(arguments);
        assert_eq!((run.records.len(), run.faults.len()), (records, 0));
    }
}
