use crosstap_report::{community_id, find_records};
use crosstap_sink::WalkOrder;
use crosstap_testkit::DuckDb;
use futures::TryStreamExt;

use crate::fixture::{Fixture, options};

#[tokio::test]
async fn each_filter_finds_what_duckdb_finds() {
    let Some(duckdb) = DuckDb::find() else { return };
    let fixture = Fixture::full().await;
    let (client, server) = (fixture.records[4000].client.ip(), fixture.records[4000].server.ip());
    let questions = [
        (String::new(), "true".to_owned()),
        (
            "--link dc2-tap01>dc1-tap01".into(),
            "list_contains([c2s_lost_between, s2c_lost_between], ['dc2-tap01', 'dc1-tap01'])".into(),
        ),
        (format!("--address {server}"), format!("'{server}' IN (client_ip, server_ip)")),
        (
            format!("--address {server} --address {client}"),
            format!("client_ip = '{client}' AND server_ip = '{server}'"),
        ),
        (
            "--prefix 2001:db8::/32 --port 22".into(),
            "client_ip LIKE '2001:db8:%' AND server_port = 22".into(),
        ),
        (
            "--tap dc2-tap02 --partial".into(),
            "list_contains(c2s_taps || s2c_taps, 'dc2-tap02') AND partial".into(),
        ),
        (
            "--c2s-tap dc1-tap01 --s2c-tap dc2-tap01 --path asymmetric".into(),
            "'dc1-tap01' IN c2s_taps AND 'dc2-tap01' IN s2c_taps AND path = 'asymmetric'".into(),
        ),
        (
            "--handshake midstream --retransmitted".into(),
            "handshake = 'midstream' AND (c2s_retransmissions > 0 OR s2c_retransmissions > 0)".into(),
        ),
        (
            "--from 2027-01-15T08:03:02 --to 2027-01-15T08:04:30".into(),
            "last_seen >= '2027-01-15 08:03:02Z' AND last_seen < '2027-01-15 08:04:30Z'".into(),
        ),
    ];
    let select = |(_, condition): &(_, _)| {
        format!(
            "SELECT list(epoch_us(last_seen) ORDER BY last_seen) AS times FROM '{}' WHERE {condition};",
            fixture.glob()
        )
    };
    let answers = duckdb.query(&questions.iter().map(select).collect::<String>());
    assert_eq!(answers.len(), questions.len());
    for ((line, _), answer) in questions.iter().zip(answers) {
        for order in [WalkOrder::OldestFirst, WalkOrder::NewestFirst] {
            let found: Vec<_> =
                find_records(&fixture.sink, options(line), order).unwrap().try_collect().await.unwrap();
            let mut times: Vec<_> =
                found.iter().flat_map(|found| &found.records).map(|r| r.last_seen).collect();
            times.sort_unstable();
            assert_eq!(serde_json::json!(times), answer["times"], "{line}");
        }
    }
}

/// The first is the specification's own example, and the second is as tshark computes it.
#[test]
fn community_ids_match_other_tools_in_both_directions() {
    for (one, other, id) in [
        ("128.232.110.120:34855", "66.35.250.204:80", "1:LQU9qZlK+B5F3KDmev6m5PMibrg="),
        (
            "[2001:470:e5bf:dead:4957:2174:e82c:4887]:63943",
            "[2607:f8b0:400c:c03::1a]:25",
            "1:/qFaeAR+gFe1KYjMzVDsMv+wgU4=",
        ),
    ] {
        let (one, other) = (one.parse().unwrap(), other.parse().unwrap());
        assert_eq!([community_id(one, other), community_id(other, one)], [id, id]);
    }
}

#[tokio::test]
async fn a_link_that_version_1_named_without_loss_does_not_match() {
    let mut fixture = Fixture::empty();
    for (record, lost) in fixture.records.iter_mut().zip([3, 0, 0].into_iter().cycle()) {
        (record.c2s.lost_between, record.c2s.lost_between_taps) = (Some((0, 1)), Some(lost));
        record.s2c.lost_between = None;
    }
    fixture.publish(&fixture.commits().concat()).await;
    let filter = options(&format!("--link {}>{}", fixture.labels.tap_name(0), fixture.labels.tap_name(1)));
    let found: Vec<_> =
        find_records(&fixture.sink, filter, WalkOrder::OldestFirst).unwrap().try_collect().await.unwrap();
    assert_eq!(found.iter().map(|found| found.records.len()).sum::<usize>(), fixture.records.len() / 3);
}
