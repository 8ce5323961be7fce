//! Names and addresses as people type them.

use crosstap_report::{RecordFilter, ReportKind, find_records, report};
use crosstap_sink::WalkOrder;
use futures::TryStreamExt;

use crate::fixture::{Fixture, options};

#[tokio::test]
async fn an_unknown_tap_site_or_link_is_named_and_a_known_one_passes() {
    let fixture = Fixture::full().await;
    for (line, cause) in [
        ("--tap dc1-tap1", "no tap \"dc1-tap1\" in this range. Its taps: dc1-tap01, "),
        ("--tap dc1", "no tap \"dc1\""),
        ("--site DC1", "no site \"DC1\" in this range. Its sites: dc1, "),
        ("--link dc1-tap01>nowhere", "no tap \"nowhere\""),
    ] {
        let error =
            report(&fixture.sink, ReportKind::Loss, &options(line)).await.expect_err(line).to_string();
        assert!(error.contains(cause), "{error}");
    }
    for line in ["--tap dc1-tap01 --from 2030-01-01", "--site dc1", "--link dc2-tap01\u{2192}dc1-tap01"] {
        report(&fixture.sink, ReportKind::Loss, &options(line)).await.expect(line);
    }
    for (line, is_known) in
        [("--s2c-tap typo", false), ("--link typo>dc1-tap01", false), ("--tap dc1-tap01", true)]
    {
        assert_eq!(
            options::<RecordFilter>(line).check_names(&fixture.sink).await.is_ok(),
            is_known,
            "{line}"
        );
    }
}

#[tokio::test]
async fn a_mapped_address_finds_the_connections_of_its_ipv4_address() {
    let fixture = Fixture::full().await;
    let address = fixture.records.iter().map(|record| record.server.ip()).find(|ip| ip.is_ipv4()).unwrap();
    let expected =
        fixture.records.iter().filter(|r| [r.client.ip(), r.server.ip()].contains(&address)).count();
    for line in [format!("--address ::ffff:{address}"), format!("--address ::ffff:{address}/128")] {
        let search = find_records(&fixture.sink, options(&line), WalkOrder::OldestFirst).unwrap();
        let found: Vec<_> = search.try_collect().await.unwrap();
        assert_eq!(found.iter().map(|found| found.records.len()).sum::<usize>(), expected, "{line}");
    }
}
