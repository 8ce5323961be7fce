//! What reports, traffic metrics and look-ups say of paused shards.

use crosstap_export::summary::PausedShard;
use crosstap_export::{Exporter, seal};
use crosstap_report::text::TextFormat;
use crosstap_report::{ReportKind, lack_notes, latest_traffic, report};
use crosstap_timing::{CaptureTime, MINUTE, SECOND};

use crate::fixture::{Fixture, options};

/// 2027-01-15 08:00.
const START: CaptureTime = CaptureTime::from_secs(1_800_000_000);

/// Of four shards, the last is paused from 08:02 until the sink ends at 08:05:36. The third is from 08:02:30 to 08:04.
async fn paused() -> Fixture {
    let fixture = Fixture::full().await;
    let mut exporter = Exporter::new(fixture.labels.clone());
    for (shard, from_s, until_s) in [(3, 120, 336), (2, 150, 240)] {
        exporter.note_pause(PausedShard { shard, of: 4 }, START + from_s * SECOND..START + until_s * SECOND);
    }
    fixture.publish(&seal("n9-0-1", vec![exporter.cut()])).await;
    fixture
}

#[tokio::test]
async fn a_report_keeps_its_rates_and_says_what_share_they_rest_on() {
    let (whole, paused) = (Fixture::full().await, paused().await);
    let by_minute = &options("--by minute --from 2027-01-15T08:00");
    let rows = paused.report(ReportKind::Loss, by_minute).await;
    let shares = Vec::from_iter(rows.iter().map(|row| row["sampled_pct"].as_f64().unwrap()));
    assert_eq!(shares, [100.0, 100.0, 62.5, 50.0, 75.0, 75.0]);
    for (row, unpaused) in rows.iter().zip(whole.report(ReportKind::Loss, by_minute).await) {
        assert_eq!(row["retransmitted_pct"], unpaused["retransmitted_pct"]);
    }

    let query = &options("--by total --from 2027-01-15T08:03 --to 2027-01-15T08:04");
    for (fixture, is_told) in [(&whole, false), (&paused, true)] {
        let mut text = Vec::new();
        report(&fixture.sink, ReportKind::Asymmetry, query)
            .await
            .unwrap()
            .print(&mut text, TextFormat::Table, None)
            .unwrap();
        let text = String::from_utf8(text).unwrap();
        for words in ["sampled_pct", "up to 2 of 4", "had 50% of the range's traffic"] {
            assert_eq!(text.contains(words), is_told, "{words}: {text}");
        }
    }
}

#[tokio::test]
async fn the_bounds_of_asymmetry_allow_for_any_connections_in_paused_shards() {
    let by_minute = &options("--by minute --from 2027-01-15T08:00");
    let rows = paused().await.report(ReportKind::Asymmetry, by_minute).await;
    for (row, unpaused) in
        rows.iter().zip(Fixture::full().await.report(ReportKind::Asymmetry, by_minute).await)
    {
        let bounds =
            |row: &serde_json::Value| ["min", "max"].map(|end| row[format!("asymmetric_{end}_pct")].as_f64());
        let expected = if row["sampled_pct"] == 100.0 { bounds(&unpaused) } else { [Some(0.0), Some(100.0)] };
        assert_eq!((bounds(row), &row["asymmetric_pct"]), (expected, &unpaused["asymmetric_pct"]));
    }
}

#[tokio::test]
async fn the_traffic_metrics_have_the_share_of_their_minute() {
    let traffic = latest_traffic(&paused().await.sink, START + 60 * MINUTE).await.unwrap().unwrap();
    assert_eq!((traffic.end, traffic.sampled_ratio), (START + 6 * MINUTE, 0.75));
}

#[tokio::test]
async fn a_look_up_is_told_of_the_pauses_in_its_time_and_its_shard() {
    let fixture = &paused().await;
    let notes = async |time, shard| lack_notes(&fixture.sink, options(time), shard).await.unwrap().concat();
    assert!(notes("", None).await.starts_with("Shards, up to 2 of 4, were paused"));
    assert!(notes("--from 2027-01-15T08:04:10", None).await.starts_with("Shard 3 of 4 was paused"));
    let own = notes("", Some(2)).await;
    assert!(own.starts_with("Shard 2 of 4") && own.contains("08:02:30") && own.contains("08:04:00"), "{own}");
    assert_eq!([notes("", Some(1)).await, notes("--to 2027-01-15T08:02", None).await], ["", ""]);
}
