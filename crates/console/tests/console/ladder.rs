//! A connection's verdict, ladder and file, from taps whose answers the test gives.

use std::sync::{Arc, Mutex};

use crosstap_console::{Console, HeaderName, LoginProxy, Options, PacketSource};
use crosstap_evidence::{Fetched, TapAnswer};
use crosstap_packet::{Flags, FlowKey, Packet, Segment};
use crosstap_protocol::packets::{Coverage, KeptSlice};
use crosstap_record::Record;
use crosstap_sink::Sink;
use crosstap_slice::Encoder;
use crosstap_testkit::find_program;
use crosstap_timing::spans::Spans;
use crosstap_timing::{CaptureTime, MILLISECOND, SECOND};
use serde_json::json;

use crate::browser::act;
use crate::server::{MARKUP_TAP, Server};

const PASSWORD: &str = "the-proxys-own-password";

/// A download whose second segment is lost between the server's tap and the client's. The answers are in that order.
fn download(record: &Record) -> [Result<TapAnswer, String>; 2] {
    let (ends, ack, mut packets) = ([record.client, record.server], Flags::ACK, [Vec::new(), Vec::new()]);
    let steps = [
        (0, Flags::SYN, 0, 0, 0, 2),
        (1, Flags::SYN | ack, 0, 1, 0, 2),
        (0, ack, 1, 1, 100, 2),
        (1, ack, 1, 101, 1000, 2),
        (1, ack, 1001, 101, 1000, 1),
        (1, ack, 2001, 101, 1000, 2),
        (0, ack, 101, 1001, 0, 2),
        (1, ack, 1001, 101, 1000, 2),
        (0, ack, 101, 3001, 0, 2),
    ];
    for (at, (from, flags, seq, ack, len, taps)) in (0..).zip(steps) {
        let (key, sender) = FlowKey::of(ends[from], ends[1 - from]).unwrap();
        for (hop, tap) in (0..).zip([1 - from, from]).take(taps) {
            let time = record.first_seen + (10 * u64::from(at) + u64::from(hop)) * MILLISECOND;
            let (ttl, ip_id, window) = (60 - hop, 1 + at, 60_000);
            let segment =
                Segment { time, seq, ack, len, flags, sender, ttl, ip_id, window, ..Segment::default() };
            packets[tap].push(Packet { key, segment });
        }
    }
    packets.map(|packets| {
        let bytes = Encoder::default().encode(&packets, record.first_seen).into();
        let slice = KeptSlice { step: record.first_seen..record.first_seen + SECOND, bytes };
        TapAnswer::new(vec![slice], Coverage { kept: Spans::before(CaptureTime::MAX), ..Coverage::default() })
    })
}

/// The browser's own name stands for the one that a proxy would add.
async fn behind_proxy(plain: Server, packets: Option<PacketSource>) -> Server {
    let options = Options {
        sink: Sink::open(plain.dir.path().to_str().unwrap()).unwrap(),
        search: None,
        listen: "127.0.0.1:0".parse().unwrap(),
        password: Some(PASSWORD.into()),
        proxy: Some(LoginProxy::new(HeaderName::from_static("user-agent"), Box::new(|_| Ok(())))),
        status: None,
        open: None,
        packets,
    };
    let console = Console::bind(options).await.unwrap();
    let url = console.url().replace("http://", &format!("http://proxy:{PASSWORD}@"));
    tokio::spawn(console.serve());
    Server { url, ..plain }
}

/// One that the tap with markup in its name and one other have seen, and that other's name.
fn pick(server: &Server) -> (Record, String) {
    let taps = |record: &Record| {
        std::collections::BTreeSet::from_iter(record.c2s.taps.iter().chain(&record.s2c.taps).copied())
    };
    let fits = |record: &&Record| {
        record.resumed_from.is_none()
            && record.last_seen > record.first_seen + SECOND
            && taps(record).len() == 2
            && taps(record).contains(&0)
    };
    let record = server.records.iter().find(fits).unwrap();
    let other = usize::from(taps(record).pop_last().unwrap());
    (record.clone(), crosstap_testkit::RecordMaker::new(5, 140).tap_names_and_sites().swap_remove(other).0)
}

#[tokio::test]
async fn the_dialog_begins_with_the_verdict_and_a_lost_segments_arrow_ends_at_its_last_tap() {
    let Some(chromium) = find_program("chromium") else { return };
    let plain = Server::start(None, None).await;
    let ((record, near), users) = (pick(&plain), Arc::new(Mutex::new(Vec::new())));
    let link = format!("?view=connections&range=24h&address={}", record.client);
    let (names, asked) = ([MARKUP_TAP.to_owned(), near.clone()], users.clone());
    let source: PacketSource = Box::new(move |selection, user| {
        asked.lock().unwrap().push(user);
        let answers = names.clone().into_iter().zip(download(&record)).collect();
        Box::pin(std::future::ready(Ok(Fetched::new(selection, answers, None))))
    });
    let script = r#"
        (await find("td button")).click();
        const lost = await find("dialog .rung.lost");
        const texts = (selector) => [...document.querySelectorAll(selector)].map((own) => own.textContent);
        const middle = (own) => own.getBoundingClientRect().x + own.getBoundingClientRect().width / 2;
        const heads = [...document.querySelectorAll(".columns-head text")];
        const under = (x) => heads.find((head) => Math.abs(middle(head) - x) < 3).textContent;
        const ends = (rung) => ["left", "right"].map((side) => under(rung.querySelector("line").getBoundingClientRect()[side]));
        const file = await fetch(document.querySelector("dialog a").href);
        return {
            verdict: texts("dialog h2 + .verdict p"),
            columns: texts(".columns-head text"),
            rungs: texts(".rung").length,
            lost: [...ends(lost), under(middle(lost.querySelector("path"))), lost.lastChild.textContent],
            repeat: ends(document.querySelector(".rung.second")),
            file: [file.headers.get("content-disposition"), ...new Uint8Array(await file.arrayBuffer()).slice(0, 4)],
            markup: document.getElementById("tap") != null,
        };"#;
    let server = behind_proxy(plain, Some(source)).await;
    assert_eq!(
        act(&chromium, &server, &link, script).await,
        json!({
            "verdict": [format!("Loss: 1 of the server's 4 segments, between {MARKUP_TAP} and {near}.")],
            "columns": ["client", near, MARKUP_TAP, "server"],
            "rungs": 9,
            "lost": [MARKUP_TAP, "server", MARKUP_TAP, "1001–2001 (1000 B) lost"],
            "repeat": ["client", "server"],
            "file": ["attachment; filename=\"connection.pcapng\"", 10, 13, 13, 10],
            "markup": false,
        })
    );
    assert_eq!(users.lock().unwrap().iter().filter(|user| user.contains("Chrome")).count(), 2);

    let script = r#"
        (await find("td button")).click();
        await find("dialog dl");
        const refusal = await fetch(`${location.origin}/api/packets?client=10.0.0.1:1&server=10.0.0.2:2&from=2m&to=1m`);
        return [document.querySelector(".verdict") != null, refusal.status];"#;
    assert_eq!(act(&chromium, &behind_proxy(server, None).await, &link, script).await, json!([false, 403]));
}
