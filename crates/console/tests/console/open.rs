//! The open connections in the Connections view, from nodes whose answers the test gives.

use std::sync::{Arc, Mutex};

use crosstap_connections::{NodeAnswer, ShardAnswer, Survey};
use crosstap_protocol::ids::ShardId;
use crosstap_record::{Ending, Record};
use crosstap_testkit::find_program;
use crosstap_timing::{CaptureTime, SECOND};
use serde_json::{Value, json};

use crate::browser::render;
use crate::server::{MARKUP_TAP, Server};

type Answers = Arc<Mutex<Vec<Result<NodeAnswer, String>>>>;

/// A cluster of two shards. It fails while there are no answers.
async fn start() -> (Server, Answers) {
    let answers = Answers::default();
    let given = answers.clone();
    let ask = move || {
        let answers = given.lock().unwrap().clone();
        anyhow::ensure!(!answers.is_empty(), "no node can give the cluster's status");
        Ok(Survey::of(2, &[], answers))
    };
    (
        Server::with_nodes(None, None, Some(Box::new(move |_, _| Box::pin(std::future::ready(ask()))))).await,
        answers,
    )
}

fn answer(shard: u16, records: Vec<Record>) -> Result<NodeAnswer, String> {
    let shards = vec![ShardAnswer {
        owing: Vec::new(),
        shard: ShardId(shard),
        position: CaptureTime::from_secs(1_800_000_600),
        records,
        nats: vec![],
    }];
    let taps = (0..140).map(|tap| if tap == 0 { MARKUP_TAP.into() } else { format!("tap{tap}") }).collect();
    Ok(NodeAnswer { taps, shards, ..NodeAnswer::default() })
}

#[tokio::test]
async fn an_open_piece_is_joined_with_the_sinks_and_has_no_ending() {
    let (server, answers) = start().await;
    let first =
        server.records.iter().find(|record| record.c2s.bytes > 0 && record.resumed_from.is_none()).unwrap();
    let now = first.last_seen + 30 * SECOND;
    let later = Record {
        resumed_from: Some(first.first_seen),
        first_seen: now,
        last_seen: now,
        ending: Ending::Idle,
        ..first.clone()
    };
    *answers.lock().unwrap() = vec![answer(0, vec![later.clone()]), answer(1, vec![])];
    let (_, text) = server.get("/api/connections", "Host: localhost").await;
    let body: Value = serde_json::from_str(text.split_once("\r\n\r\n").unwrap().1).unwrap();
    let columns = body["columns"].as_array().unwrap();
    let cell = |name: &str| &body["rows"][0][columns.iter().position(|column| column == name).unwrap()];
    assert_eq!(
        json!([cell("ending"), cell("pieces"), cell("c2s_bytes"), cell("resumed_from"), body["doubts"]]),
        json!(["open", 2, 2 * first.c2s.bytes, null, []])
    );
    let Some(chromium) = find_program("chromium") else { return };
    let page = render(&chromium, &server, &format!("?view=connections&address={}", first.client.ip())).await;
    assert!(page.contains("<h2>1 open connection</h2>") && page.contains("<td>open</td>"), "{page}");
    let row_start = format!(">{}<", first.client);
    assert_eq!(page.matches(&row_start).count(), 1, "its exported piece has no row of its own: {page}");

    let ended = Record {
        client: (first.client.ip(), 1).into(),
        resumed_from: None,
        ending: Ending::Fin,
        ..later.clone()
    };
    *answers.lock().unwrap() = vec![answer(0, vec![later]), answer(1, vec![ended])];
    let page = render(&chromium, &server, &format!("?view=connections&address={}", first.client.ip())).await;
    assert!(page.contains("<h2>1 open connection, and 1 that just ended</h2>"), "{page}");
}

#[tokio::test]
async fn shards_that_did_not_answer_are_not_shown_as_no_match() {
    let Some(chromium) = find_program("chromium") else { return };
    let (server, answers) = start().await;
    for (given, expected, is_whole) in [
        (vec![], "The open connections are unknown", false),
        (vec![answer(0, vec![]), Err("node n2: no answer".into())], "1 of 2 shards did not answer", false),
        (vec![answer(0, vec![]), answer(1, vec![])], "<h2>0 open connections</h2>", true),
    ] {
        *answers.lock().unwrap() = given;
        let page = render(&chromium, &server, "?view=connections&port=443").await;
        assert!(page.contains(expected) && page.contains("<tbody>"), "{page}");
        assert_eq!(page.contains("No open connection matches"), is_whole, "{page}");
    }
}

#[tokio::test]
async fn open_connections_can_be_searched_while_the_sink_is_away() {
    let Some(chromium) = find_program("chromium") else { return };
    let (server, answers) = start().await;
    let open = Record { resumed_from: None, ending: Ending::Idle, ..server.records[0].clone() };
    *answers.lock().unwrap() = vec![answer(0, vec![open]), answer(1, vec![])];
    std::fs::remove_dir_all(server.dir.path()).unwrap();
    let page = render(&chromium, &server, "?view=connections").await;
    for truth in ["name=\"address\"", "1 open connection</h2>", "The exported connections are unknown"] {
        assert!(page.contains(truth), "{truth}: {page}");
    }
}
