//! The view of what got worse.

use crosstap_testkit::{Download, find_program};

use crate::browser::{link_with, render};
use crate::server::Server;

#[tokio::test]
async fn a_lossy_link_heads_the_changes_and_a_range_without_a_past_is_no_all_clear() {
    let Some(chromium) = find_program("chromium") else { return };
    let server = Server::start(None, None).await;
    for folder in ["summaries", "connections"] {
        std::fs::remove_dir_all(server.dir.path().join(folder)).unwrap();
    }
    let incident = Download::book(1, 30, |own, rng| {
        if own.peer == 2 && own.group == 4 && own.minute >= 22 {
            own.lose(0.2, rng);
        } else if own.peer == 3 && own.minute >= 25 {
            own.way = 0;
        }
    });
    server.publish("n2", incident).await;

    let page = render(&chromium, &server, "?view=changes&range=15m").await;
    let places = [
        "Compared 2027-01-15 08:15",
        ">peer2 → core2<",
        ">2027-01-15 08:22<",
        ">ongoing<",
        ">192.0.3.0/24<",
        ">out: core0, peer0; back: core0, peer0<",
        ">AS64502<",
    ];
    assert!(places.map(|text| page.find(text).expect(text)).is_sorted(), "{page}");
    assert!(
        !page.contains("Not applied") && page.contains(">group4<") && !page.contains(">group3<"),
        "{page}"
    );
    let link = render(&chromium, &server, &link_with(&page, "link=peer2")).await;
    assert!(link.contains("peer2 → core2</h1>"), "{link}");

    assert!(link.find(">group4<").unwrap() < link.find(">group3<").unwrap(), "{link}");
    let system = render(&chromium, &server, &link_with(&page, "asn=AS64502")).await;
    assert!(system.find(">group4<").unwrap() < system.find(">group3<").unwrap(), "{system}");
    let group = render(&chromium, &server, &link_with(&system, "group=group4")).await;
    assert!(group.find(">AS64502<").unwrap() < group.find(">AS64501<").unwrap(), "{group}");
    let links = render(&chromium, &server, "?view=links&range=15m&group=group4").await;
    assert!(links.find(">peer2 → core2<").unwrap() < links.find(">peer1 → core1<").unwrap(), "{links}");

    let calm = render(&chromium, &server, "?view=changes&range=15m&asn=64501").await;
    assert!(calm.contains("Nothing that could be compared got worse"), "{calm}");
    let all = render(&chromium, &server, "?view=changes&range=1h").await;
    assert!(all.contains("nothing could be compared") && all.contains("<p>Unknown."), "{all}");
}
