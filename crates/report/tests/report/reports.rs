//! Every report equals the same question asked of the raw records in DuckDB.

use crosstap_report::text::TextFormat;
use crosstap_report::{Query, ReportKind, report};
use crosstap_sink::roll_up;
use crosstap_testkit::DuckDb;
use serde_json::Value;

use crate::fixture::{Fixture, options};

/// The measures of one report over rows with `whole`, and `c` and `s` saying which directions count.
fn measures(kind: ReportKind) -> String {
    let sum = |column: &str| {
        let side = |prefix, counts| format!("sum({prefix}_{column}) FILTER (whole AND {counts})");
        let (c2s, s2c) = (side("c2s", "c"), side("s2c", "s"));
        format!("coalesce({c2s} + {s2c}, {c2s}, {s2c})::BIGINT")
    };
    let sums = |columns: &[(&str, &str)]| -> Vec<String> {
        columns.iter().map(|(column, name)| format!("{} AS {name}", sum(column))).collect()
    };
    let count = |condition: &str| format!("count(*) FILTER (whole AND {condition})");
    // The last two values are conclusions from absence.
    let counts = |column: &str, values: &[&str]| -> Vec<String> {
        let (seen, absent) = values.split_at(values.len() - 2);
        let named = |condition: String, name: &str| format!("{} AS \"{name}\"", count(&condition));
        let absent_columns = absent.iter().flat_map(|value| {
            [
                named(format!("{column} = '{value}' AND NOT r.partial"), value),
                named(format!("{column} = '{value}' AND r.partial"), &format!("maybe_{value}")),
            ]
        });
        (seen.iter().map(|value| named(format!("{column} = '{value}'"), value)).chain(absent_columns))
            .chain([named(format!("{column} IN ('{}') AND r.partial", absent.join("', '")), "undetermined")])
            .collect()
    };
    let retries = format!("{} AS handshake_retries", sum("retries"));
    let percent =
        |part: String, whole: String, name: &str| format!("100.0 * {part} / nullif({whole}, 0) AS {name}");
    let left_out = "count(*) FILTER (NOT whole)";
    let left_out_packets =
        "coalesce(sum(c2s_packets * c::INT + s2c_packets * s::INT) FILTER (NOT whole), 0)::BIGINT";
    let has_the_packets =
        format!("{left_out_packets} * 10 <= {left_out_packets} + coalesce({}, 0)", sum("packets"));
    let has_both = format!("{has_the_packets} AND {left_out} * 10 <= count(*)");
    let only_if = |condition: &str, value: String| format!("if({condition}, {value}, NULL)");
    let mean = |column: &str, condition: &str, name: &str| {
        format!("{} AS {name}", only_if(condition, format!("floor(avg(r.{column}) FILTER (whole))::BIGINT")))
    };
    let mut columns = match kind {
        ReportKind::Asymmetry => [
            counts("path", &["symmetric", "asymmetric", "one_way", "no_reply"]),
            {
                let [asymmetric, answered] = ["path = 'asymmetric'", "path != 'no_reply'"].map(count);
                let [one_way, no_reply] =
                    ["one_way", "no_reply"].map(|path| count(&format!("r.partial AND path = '{path}'")));
                let is_known = format!(
                    "4 * {one_way} <= {asymmetric} AND ({asymmetric} > 0 OR {no_reply} = 0) AND {has_both}"
                );
                let symmetric = format!(
                    "least({}, {})",
                    count("(path = 'symmetric' OR path = 'one_way' AND NOT r.partial)"),
                    count("r.partial AND path IN ('symmetric', 'asymmetric')")
                );
                vec![
                    percent(only_if(&is_known, asymmetric.clone()), answered.clone(), "asymmetric_pct"),
                    percent(
                        asymmetric.clone(),
                        format!("{answered} + {no_reply} + {left_out} + max(undecided)"),
                        "asymmetric_min_pct",
                    ),
                    percent(
                        format!("({asymmetric} + {symmetric} + {one_way} + {no_reply} + {left_out} + max(undecided))"),
                        format!("{answered} + {no_reply} + {left_out} + max(undecided)"),
                        "asymmetric_max_pct",
                    ),
                ]
            },
            sums(&[("bytes", "bytes")]),
        ]
        .concat(),
        ReportKind::Loss => [
            sums(&["packets", "retransmissions", "reordered"].map(|name| (name, name))),
            sums(&["lost_before_tap", "lost_between_taps", "lost_after_tap"].map(|name| (name, name))),
            sums(&[
                ("spurious_retransmissions", "spurious"),
                ("gaps", "capture_gaps"),
                ("gap_bytes", "capture_gap_bytes"),
            ]),
            vec![
                percent(
                    only_if(&has_the_packets, sum("retransmissions")),
                    sum("packets"),
                    "retransmitted_pct",
                ),
                retries,
            ],
            vec![format!("{left_out_packets} AS left_out_packets")],
        ]
        .concat(),
        ReportKind::Rtt => vec![
            format!("{} AS measured", count("r.rtt_min_us IS NOT NULL")),
            "min(r.rtt_min_us) FILTER (whole) AS rtt_min_us, max(r.rtt_max_us) FILTER (whole) AS rtt_max_us"
                .into(),
            mean("rtt_min_us", &has_both, "rtt_base_us"),
            mean("rtt_mean_us", &has_the_packets, "rtt_mean_us"),
            mean("handshake_rtt_us", &has_both, "handshake_rtt_us"),
        ],
        ReportKind::Handshakes => {
            let attempts = count("handshake != 'midstream'");
            let established = count("handshake IN ('complete', 'inferred')");
            let ends = counts(
                "handshake",
                &["complete", "inferred", "refused", "midstream", "unanswered", "half_open"],
            );
            [
                ends,
                vec![
                    format!("{attempts} AS attempts"),
                    percent(only_if(&has_both, established), attempts, "established_pct"),
                    retries,
                ],
            ]
            .concat()
        }
        ReportKind::Taps | ReportKind::Gaps | ReportKind::Links | ReportKind::Routes | ReportKind::Changes => {
            sums(&[("packets", "packets"), ("bytes", "bytes"), ("gaps", "capture_gaps")])
        }
    };
    columns.push("count(*) FILTER (whole) AS connections, count(*) FILTER (NOT whole) AS partial".into());
    columns.push(format!("{} AS other_taps", count("r.partial")));
    columns.join(", ")
}

const ESTABLISHED: &str = "handshake IN ('complete', 'inferred', 'midstream')";
const BOTH: &str = "SELECT *, true AS c, true AS s";
const BY_TAP: &str = "SELECT *, list_contains(c2s_taps, tap) AS c, list_contains(s2c_taps, tap) AS s
    FROM (SELECT *, unnest(list_distinct(c2s_taps || s2c_taps)) AS tap FROM records)";
const BY_SITE: &str =
    "SELECT *, list_contains(sites(c2s_taps), site) AS c, list_contains(sites(s2c_taps), site) AS s
    FROM (SELECT *, unnest(list_distinct(sites(c2s_taps || s2c_taps))) AS site FROM records)";
const BY_PAIR: &str = "SELECT *, true AS c, true AS s, unnest(or_none(s2c_taps)) AS s2c_tap
    FROM (SELECT *, unnest(or_none(c2s_taps)) AS c2s_tap FROM records)";
const BY_SERVER: &str = "SELECT *, true AS c, true AS s, server_ip AS server FROM records";
const BY_GROUP: &str = "SELECT *, true AS c, true AS s,
    unnest(list_distinct([group_of(client_ip), group_of(server_ip)])) AS \"group\" FROM records";

fn preamble(fixture: &Fixture) -> String {
    format!(
        "CREATE MACRO sites(taps) AS list_transform(taps, lambda tap: split_part(tap, '-', 1));
         CREATE MACRO or_none(taps) AS if(len(taps) = 0, [NULL], taps);
         CREATE MACRO octet(ip, n) AS try_cast(split_part(ip, '.', n) AS INT);
         CREATE MACRO group_of(ip) AS CASE WHEN ip LIKE '2001:db8:%' THEN 'subscribers'
             WHEN octet(ip, 1) = 100 AND octet(ip, 2) BETWEEN 64 AND 79 THEN 'business'
             WHEN octet(ip, 1) = 100 AND octet(ip, 2) BETWEEN 80 AND 127 THEN 'subscribers'
             WHEN octet(ip, 1) >= 128 THEN '=upper()' END;
         CREATE TABLE records AS SELECT *, partial_scope IS DISTINCT FROM 'own_taps' AS whole, epoch_us(last_seen) AS last_us,
             if(handshake IN ('refused', 'unanswered', 'half_open'), coalesce(c2s_retransmissions, 0), 0) AS c2s_retries,
             0 AS s2c_retries,
             strftime(make_timestamp(epoch_us(last_seen)), '%Y-%m-%dT%H:%M:00.000000Z') AS minute FROM '{}';",
        fixture.glob()
    )
}

/// They have tests of their own.
const MISSING_COLUMNS: usize = 4;

/// So have these.
fn has_own_tests(column: &str) -> bool {
    column.contains("rtt_p")
        || ["two_clocks_pct", "missed_bytes", "missed_pct", "sampled_pct"].contains(&column)
        || ["nat", "dropped_syns", "paired_pct"].contains(&column)
}

/// Compares the columns that `expected` has, and ignores the order of rows.
fn assert_same(question: &str, actual: Vec<Value>, expected: &[Value], unchecked: usize) {
    assert!(!expected.is_empty(), "{question}");
    let columns: Vec<&String> = expected[0].as_object().unwrap().keys().collect();
    assert_eq!(
        actual[0].as_object().unwrap().keys().filter(|name| !has_own_tests(name)).count(),
        columns.len() + unchecked + MISSING_COLUMNS,
        "{question}"
    );
    let show = |rows: &[Value]| {
        let cell = |value: &Value| {
            if value.is_f64() { format!("{:.6}", value.as_f64().unwrap()) } else { value.to_string() }
        };
        let row = |row: &Value| columns.iter().map(|&name| format!("{name}={} ", cell(&row[name]))).collect();
        let mut rows: Vec<String> = rows.iter().map(row).collect();
        rows.sort();
        rows
    };
    assert_eq!(show(&actual), show(expected), "{question}");
}

#[tokio::test]
async fn every_report_equals_duckdb_on_the_records() {
    let Some(duckdb) = DuckDb::find() else { return };
    let fixture = Fixture::empty();
    let commits = fixture.commits();
    // Some minutes end up rolled up, some not, and some with late files beside their roll-up.
    fixture.publish(&commits[..8].concat()).await;
    assert!(roll_up(&fixture.sink).await.unwrap() > 0);
    fixture.publish(&commits[5..].concat()).await;

    let all = format!("{BOTH} FROM records");
    let in_range = "minute >= '2027-01-15T08:01' AND minute < '2027-01-15T08:04'";
    let questions = [
        ("--by total", &*all, "", "true"),
        ("--by minute", &all, "minute,", "true"),
        ("--by total --from 2027-01-15T08:01 --to 2027-01-15T08:03:20", &all, "", in_range),
        ("--by tap", BY_TAP, "tap,", "true"),
        ("--by tap --site dc2", BY_TAP, "tap,", "tap LIKE 'dc2-%'"),
        ("--by minute --tap dc3-tap01", BY_TAP, "minute,", "tap = 'dc3-tap01'"),
        ("--by site", BY_SITE, "site,", "true"),
        ("--by minute --site dc1", BY_SITE, "minute,", "site = 'dc1'"),
        ("--by pair", BY_PAIR, "c2s_tap, s2c_tap,", "true"),
        ("--by pair --tap dc2-tap02", BY_PAIR, "c2s_tap, s2c_tap,", "'dc2-tap02' IN (c2s_tap, s2c_tap)"),
        ("--by group", BY_GROUP, "\"group\",", "true"),
        ("--by total --established", &all, "", ESTABLISHED),
        ("--by minute --established", &all, "minute,", ESTABLISHED),
        ("--by tap --established", BY_TAP, "tap,", ESTABLISHED),
        ("--by site --established", BY_SITE, "site,", ESTABLISHED),
        ("--by pair --established", BY_PAIR, "c2s_tap, s2c_tap,", ESTABLISHED),
        ("--by group --established", BY_GROUP, "\"group\",", ESTABLISHED),
        ("--by minute --group business", BY_GROUP, "minute,", "\"group\" = 'business'"),
    ];
    let kinds = [ReportKind::Asymmetry, ReportKind::Loss, ReportKind::Rtt, ReportKind::Handshakes];
    let asked: Vec<_> =
        kinds.iter().flat_map(|&kind| questions.iter().map(move |question| (kind, question))).collect();
    let select = |&(kind, (_, rows, keys, condition)): &(ReportKind, &(&str, &str, &str, &str))| {
        // The attempts that `--established` takes out of a row, and that may have succeeded unseen.
        let undecided = format!(
            "count(*) FILTER ({} AND NOT {ESTABLISHED} AND (NOT whole OR partial AND handshake != 'refused'))
             OVER (PARTITION BY {keys} 1) AS undecided",
            *condition == ESTABLISHED
        );
        let select = format!(
            "SELECT {keys} {} FROM (SELECT *, {undecided} FROM ({rows})) r WHERE {condition} GROUP BY ALL",
            measures(kind)
        );
        format!("SELECT list(answer) AS rows FROM ({select}) answer;")
    };
    // All of them would be too long for one command line.
    let ask = |some: &[_]| duckdb.query(&(preamble(&fixture) + &some.iter().map(select).collect::<String>()));
    let answers = Vec::from_iter(asked.chunks(questions.len()).flat_map(ask));
    assert_eq!(answers.len(), asked.len());
    for ((kind, (line, ..)), answer) in asked.into_iter().zip(answers) {
        let actual = fixture.report(kind, &options(line)).await;
        let of_links =
            ["lossy_links", "dead_links"].iter().filter(|&name| actual[0].get(name).is_some()).count();
        assert_same(&format!("{kind:?} {line}"), actual, answer["rows"].as_array().unwrap(), of_links);
    }

    let links = duckdb.query(&(preamble(&fixture)
        + "SELECT link[1] AS upstream_tap, link[2] AS downstream_tap, sum(lost)::BIGINT AS lost_between_taps,
               count(*) AS directions
           FROM (SELECT c2s_lost_between AS link, c2s_lost_between_taps AS lost FROM records WHERE whole UNION ALL
                 SELECT s2c_lost_between, s2c_lost_between_taps FROM records WHERE whole)
           WHERE lost > 0 GROUP BY ALL ORDER BY 3 DESC, 1, 2"));
    let actual = fixture.report(ReportKind::Loss, &options("--by link")).await;
    assert!(actual.is_sorted_by_key(|link| -link["lost_between_taps"].as_i64().unwrap()));
    let rate_and_death = 5;
    assert_same("links", actual, &links, rate_and_death);
    let worst = links[..3]
        .iter()
        .map(|link| format!("{}>{}", link["upstream_tap"], link["downstream_tap"]).replace('"', ""));
    assert_eq!(
        fixture.report(ReportKind::Loss, &options("--by total")).await[0]["lossy_links"],
        Value::from_iter(worst)
    );

    let taps = duckdb.query(&format!(
        "{} SELECT *, split_part(tap, '-', 1) AS site,
                (SELECT count(*) FROM records WHERE list_contains(missing_taps, tap)) AS made_partial
            FROM (SELECT tap, {} FROM ({BY_TAP}) r GROUP BY ALL)",
        preamble(&fixture),
        measures(ReportKind::Taps),
    ));
    let health_and_clock = 6;
    assert_same("taps", fixture.report(ReportKind::Taps, &Query::default()).await, &taps, health_and_clock);
}

#[tokio::test]
async fn the_worst_servers_lead_and_equal_duckdb_on_the_records() {
    let Some(duckdb) = DuckDb::find() else { return };
    let mut fixture = Fixture::empty();
    // Five busy servers, among more than the table holds.
    for (record, number) in fixture.records.iter_mut().step_by(2).zip((0..5).cycle()) {
        record.server.set_ip([192, 0, 2, number].into());
    }
    fixture.publish(&fixture.commits().concat()).await;
    roll_up(&fixture.sink).await.unwrap();
    for (kind, rank) in [
        (ReportKind::Loss, "retransmissions"),
        (ReportKind::Handshakes, "attempts"),
        (ReportKind::Rtt, "rtt_mean_us"),
    ] {
        let mut rows = fixture.report(kind, &options("--by server")).await;
        assert!(
            rows[..5].is_sorted_by_key(|row| -row[rank].as_i64().unwrap()) || kind == ReportKind::Handshakes
        );
        let is_busy = |row: &Value| row["server"].as_str().unwrap().starts_with("192.0.2.");
        assert!(rows[..5].iter().all(is_busy) || kind == ReportKind::Rtt, "{kind:?}");
        rows.retain(is_busy);
        let expected = duckdb.query(&format!(
            "{} SELECT server, {} FROM ({BY_SERVER}) r WHERE server LIKE '192.0.2.%' GROUP BY ALL",
            preamble(&fixture),
            measures(kind)
        ));
        assert_same(&format!("{kind:?}"), rows, &expected, 1);
    }
}

#[tokio::test]
async fn a_links_minutes_add_up_to_its_row() {
    let fixture = Fixture::full().await;
    let worst = fixture.report(ReportKind::Loss, &options("--by link")).await.remove(0);
    let link = format!("--link {}>{}", worst["upstream_tap"], worst["downstream_tap"]).replace('"', "");
    let minutes = fixture.report(ReportKind::Loss, &options(&format!("{link} --by minute"))).await;
    let lost: Vec<u64> = minutes.iter().filter_map(|row| row["lost_between_taps"].as_u64()).collect();
    assert!(lost.len() > 1 && worst["lost_between_taps"] == lost.iter().sum::<u64>(), "{minutes:?}");
    assert_eq!(fixture.report(ReportKind::Loss, &options(&link)).await, [worst]);
}

#[tokio::test]
async fn names_stay_text_in_csv() {
    let fixture = Fixture::full().await;
    let mut text = Vec::new();
    report(&fixture.sink, ReportKind::Rtt, &options("--group =upper()"))
        .await
        .unwrap()
        .print(&mut text, TextFormat::Csv, None)
        .unwrap();
    let text = String::from_utf8(text).unwrap();
    assert!(text.starts_with("group,connections,") && text.contains("\n'=upper(),"), "{text}");
}

#[tokio::test]
async fn a_question_that_summaries_cannot_answer_is_refused() {
    let fixture = Fixture::empty();
    for (kind, line) in [
        (ReportKind::Loss, "--by tap --group business"),
        (ReportKind::Loss, "--group business --site dc1"),
        (ReportKind::Loss, "--by site --tap dc1-tap01"),
        (ReportKind::Handshakes, "--by link"),
        (ReportKind::Handshakes, "--link a>b --by minute"),
        (ReportKind::Loss, "--link a>b --by tap"),
        (ReportKind::Loss, "--link a>b --site dc1"),
        (ReportKind::Asymmetry, "--by server"),
        (ReportKind::Loss, "--by server --tap dc1-tap01"),
        (ReportKind::Gaps, "--by minute"),
        (ReportKind::Taps, "--by pair"),
        (ReportKind::Rtt, "--from 2027-01-02 --to 2027-01-01"),
    ] {
        assert!(report(&fixture.sink, kind, &options(line)).await.is_err(), "{line}");
    }
    let table = report(&fixture.sink, ReportKind::Taps, &Query::default()).await.unwrap();
    assert!(table.rows.is_empty() && table.columns.contains(&"clock_offset_us"));
}
