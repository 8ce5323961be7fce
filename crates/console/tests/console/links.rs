//! The way from an alert to a link, its minute and its customers, and the form that narrows a view.

use std::process::Command;
use std::sync::Arc;

use crosstap_connections::{NodeAnswer, ShardAnswer, Survey};
use crosstap_console::OpenSource;
use crosstap_export::{Exporter, Labels, PrefixGroups};
use crosstap_protocol::ids::ShardId;
use crosstap_record::{Direction, Ending, Handshake, Path, Record};
use crosstap_report::parse_time;
use crosstap_testkit::{PushWhole, RecordMaker, find_program};
use crosstap_timing::CaptureTime;

use crate::browser::{act, link_with, render};
use crate::server::Server;

/// Three downloads after 10:00. Two lose segments on the way from `east` to `west`.
async fn incident(open: Option<OpenSource>) -> Server {
    let server = Server::with_nodes(None, None, open).await;
    let taps = [("east", "oslo"), ("west", "oslo"), ("north", "bergen")];
    let taps = taps.map(|(tap, site)| (tap.to_owned(), site.to_owned())).into();
    let groups = PrefixGroups::parse("2001:db8:1::/48 mobile").unwrap();
    let mut exporter = Exporter::new(Arc::new(Labels::new(taps, groups)));
    let model = server.records.iter().find(|record| record.partial_reasons.is_empty()).unwrap();
    for (client, minute, (up, down), lost) in
        [(1, "01", (0, 1), 2), (2, "03", (0, 1), 9), (3, "03", (1, 2), 0)]
    {
        let time = parse_time(&format!("2027-01-15 10:{minute}:30")).unwrap();
        let seen = Direction { packets: 100, taps: [up, down][..].into(), ..Direction::default() };
        exporter.push_whole(&Record {
            client: format!("[2001:db8:{client}::7]:1000").parse().unwrap(),
            server: "[2001:db8:f::1]:443".parse().unwrap(),
            first_seen: time,
            last_seen: time,
            handshake: Handshake::Complete,
            rtt_taps: None,
            c2s: seen.clone(),
            ending: Ending::Fin,
            s2c: Direction {
                bytes: 21_400,
                retransmitted_bytes: Some(1_400),
                lost_between_taps: Some(lost),
                lost_between: Some((up, down)),
                ..seen
            },
            ..model.clone()
        });
    }
    server.publish("n2", exporter).await;
    server
}

#[tokio::test]
async fn an_alerts_address_leads_to_the_link_its_minute_and_its_customers() {
    let Some(chromium) = find_program("chromium") else { return };
    let server = incident(None).await;
    let link = render(&chromium, &server, "?view=overview&link=east%3Ewest&range=15m").await;
    for truth in [" → west</h1>", ">5.5%<", ">2027-01-15 10:03</a>", ">2001:db8:2::/48<", ">2001:db8:f::1<"]
    {
        assert!(link.contains(truth) && !link.contains("Not applied"), "{truth}: {link}");
    }
    assert!(link.find(">2001:db8:2::7<").unwrap() < link.find(">2001:db8:1::7<").unwrap(), "{link}");
    assert!(link.contains("<span>Delay</span><b>–</b>"), "{link}");

    let minute = render(&chromium, &server, &link_with(&link, "from=2027-01-15T10%3A03Z")).await;
    assert!(minute.contains(">9%<") && !minute.contains(">2001:db8:1::7<"), "{minute}");
    let connections = render(&chromium, &server, &link_with(&minute, "address=")).await;
    assert!(connections.contains("<div>east</div><div>then west</div>"), "{connections}");
    assert!(connections.contains(">20 kB<"), "retransmissions are no payload: {connections}");
    assert!(connections.contains(">[2001:db8:2::7]:1000<"), "{connections}");
}

#[tokio::test]
async fn links_are_ranked_and_a_site_or_a_group_narrows_a_view() {
    let Some(chromium) = find_program("chromium") else { return };
    let server = incident(None).await;
    let all = render(&chromium, &server, "?view=links&range=15m").await;
    assert!(all.find(" → west<").unwrap() < all.find(">west → north<").unwrap(), "{all}");
    let site = render(&chromium, &server, "?view=links&range=15m&site=bergen").await;
    assert!(site.contains(">west → north<") && !site.contains(" → west<"), "{site}");
    for (filter, connections) in [("site=oslo", 3), ("site=bergen", 1), ("group=mobile", 1)] {
        let page = render(&chromium, &server, &format!("?view=overview&range=15m&{filter}")).await;
        let tile = format!("<span>Connections</span><b>{connections}</b>");
        assert!(page.contains(&tile) && !page.contains("Not applied"), "{filter}: {page}");
    }
}

#[tokio::test]
async fn a_filter_that_cannot_apply_is_explained_without_naming_options() {
    let Some(chromium) = find_program("chromium") else { return };
    let server = incident(None).await;
    for (address, cause) in [
        ("group=mobile&asn=64500", "known between this group and this system"),
        ("view=links&link=east>west&group=mobile&site=oslo", "One link cannot be narrowed"),
        ("link=west>north&site=oslo", "One link cannot be narrowed"),
        ("group=mobile&site=oslo", "not counted by tap or site"),
        ("link=west", "“west” does not fit the field Link"),
        ("from=noon", "“noon” does not fit the field From"),
        ("view=connections&address=::1&peer=x", "“x” does not fit the field Peer"),
        ("compare=90s", "The field Compare with earlier must be"),
        ("link=north>west", "No such link in this range"),
        ("group=mobil", "Groups with traffic: mobile."),
    ] {
        let page = render(&chromium, &server, &format!("?range=15m&{address}")).await;
        assert!(page.contains(cause) && !page.contains("--") && !page.contains("shell"), "{address}: {page}");
    }
}

#[tokio::test]
async fn a_flood_moves_the_handshakes_and_not_the_asymmetry() {
    let Some(chromium) = find_program("chromium") else { return };
    let server = Server::start(None, None).await;
    let taps = vec![("east".to_owned(), "oslo".to_owned()), ("north".to_owned(), "bergen".to_owned())];
    let mut exporter = Exporter::new(Arc::new(Labels::new(taps, PrefixGroups::default())));
    let model = server.records.iter().find(|record| record.partial_reasons.is_empty()).unwrap();
    let time = parse_time("2027-01-15 11:00:30").unwrap();
    let seen = |tap| Direction { packets: 1, taps: [tap][..].into(), ..Direction::default() };
    let flood = [(Handshake::HalfOpen, Path::Asymmetric, 1); 9];
    for (handshake, path, back) in flood.into_iter().chain([(Handshake::Complete, Path::Symmetric, 0)]) {
        let (first_seen, last_seen, c2s, s2c) = (time, time, seen(0), seen(back));
        exporter.push_whole(&Record {
            first_seen,
            last_seen,
            handshake,
            path,
            rtt_taps: None,
            c2s,
            s2c,
            ..model.clone()
        });
    }
    server.publish("n3", exporter).await;
    let page = render(&chromium, &server, "?range=15m").await;
    for (title, value) in [("Connections", "10"), ("Established", "10%"), ("Asymmetric", "0%")] {
        assert!(page.contains(&format!("<span>{title}</span><b>{value}</b>")), "{title}: {page}");
    }
    let (_, chart) =
        page.split_once("attempts and established by minute").expect("the handshakes have a chart");
    let (chart, _) = chart.split_once("</svg>").unwrap();
    assert!(chart.contains(">10</text>") && chart.contains(">11:00</text>"), "{chart}");
}

#[tokio::test]
async fn an_overview_of_old_summaries_says_that_it_includes_failed_handshakes() {
    let Some(chromium) = find_program("chromium") else { return };
    let server = Server::start(None, None).await;
    let sample = concat!(env!("CARGO_MANIFEST_DIR"), "/../report/tests/upgraded/.");
    assert!(Command::new("cp").args(["-r", sample]).arg(server.dir.path()).status().unwrap().success());
    let page = render(&chromium, &server, "?to=2026-01-01T01:00").await;
    assert!(page.contains("include failed handshakes") && page.contains("<span>Asymmetric</span>"), "{page}");
}

#[tokio::test]
async fn a_links_page_ranks_a_download_that_is_still_open_and_names_silent_shards() {
    let Some(chromium) = find_program("chromium") else { return };
    let mut record = RecordMaker::new(5, 2).next().unwrap();
    record.last_seen = parse_time("2027-01-15 10:03:40").unwrap();
    record.client = "192.0.2.77:1000".parse().unwrap();
    (record.s2c.lost_between, record.s2c.lost_between_taps) = (Some((0, 1)), Some(9000));
    let taps = vec!["east".to_owned(), "west".to_owned()];
    let shards = vec![ShardAnswer {
        owing: Vec::new(),
        shard: ShardId(0),
        position: CaptureTime::from_micros(1),
        records: vec![record],
        nats: vec![],
    }];
    let answer = NodeAnswer { taps, shards, ..NodeAnswer::default() };
    let ask = move || std::future::ready(Ok(Survey::of(2, &[], vec![Ok(answer.clone())])));
    let server = incident(Some(Box::new(move |_, _| Box::pin(ask())))).await;
    let page = render(&chromium, &server, "?link=east%3Ewest").await;
    let row = ">0 to 9,000</td><td class=\"number\">01-15 10:03:40</td><td class=\"number\">1</td>";
    assert!(page.contains(row) && page.contains("1 of 2 shards did not answer"), "{page}");
}

#[tokio::test]
async fn the_map_of_one_site_claims_nothing_of_pairs_outside_it() {
    let Some(chromium) = find_program("chromium") else { return };
    let server = incident(None).await;
    // The rows are north, east and west.
    let script = "const map = await find('canvas.pairs');
        const box = map.getBoundingClientRect();
        return [[1, 2], [0, 2]].map(([row, column]) => {
            const [clientX, clientY] = [box.left + box.width * (column + 0.5) / 3, box.top + box.height * (row + 0.5) / 3];
            map.dispatchEvent(new MouseEvent('mousemove', { clientX, clientY }));
            return document.getElementById('tip').textContent;
        });";
    let tips = act(&chromium, &server, "?range=15m&site=bergen", script).await;
    assert_eq!(tips[0], "out at east, back at west\nnot looked at: this view is of bergen");
    assert!(tips[1].as_str().unwrap().starts_with("out at north, back at west\n0 seen asymmetric"), "{tips}");
}

#[tokio::test]
async fn a_links_page_does_not_give_a_long_connections_loss_as_that_of_the_range() {
    let Some(chromium) = find_program("chromium") else { return };
    let at = |time| parse_time(&format!("2027-01-15 {time}")).unwrap();
    let mut record = RecordMaker::new(5, 2).next().unwrap();
    (record.first_seen, record.last_seen) = (at("10:00:10"), at("10:09:40"));
    record.client = "192.0.2.77:1000".parse().unwrap();
    (record.s2c.lost_between, record.s2c.lost_between_taps) = (Some((0, 1)), Some(249));
    let shards = vec![ShardAnswer {
        owing: Vec::new(),
        shard: ShardId(0),
        position: at("10:09:42"),
        records: vec![record],
        nats: vec![],
    }];
    let answer = NodeAnswer { taps: vec!["east".into(), "west".into()], shards, ..NodeAnswer::default() };
    let ask = move || std::future::ready(Ok(Survey::of(1, &[], vec![Ok(answer.clone())])));
    let server = incident(Some(Box::new(move |_, _| Box::pin(ask())))).await;
    let page =
        render(&chromium, &server, "?link=east%3Ewest&from=2027-01-15T10:03&to=2027-01-15T10:04").await;
    let cells = |address: &str| {
        let row = page.split_once(&format!(">{address}</a></td>")).unwrap().1.split("</tr>").next().unwrap();
        Vec::from_iter(row.split("</td>").filter_map(|cell| Some(cell.rsplit_once('>')?.1)).take(2))
    };
    assert_eq!(cells("192.0.2.77"), ["0 to 249", "01-15 10:09:40"], "{page}");
    assert_eq!(cells("2001:db8:2::7"), ["9", "01-15 10:03:30"], "{page}");
}
