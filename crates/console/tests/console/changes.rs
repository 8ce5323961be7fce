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
        }
    });
    server.publish("n2", incident).await;

    let page = render(&chromium, &server, "?view=changes&range=15m").await;
    let places = [
        "Compared 2027-01-15 08:15",
        ">peer2 → core2<",
        ">2027-01-15 08:22<",
        ">ongoing<",
        ">AS64502<",
        ">group4<",
    ];
    assert!(places.map(|text| page.find(text).expect(text)).is_sorted(), "{page}");
    assert!(!page.contains("Not applied") && !page.contains(">group3<"), "{page}");
    let link = render(&chromium, &server, &link_with(&page, "link=peer2")).await;
    assert!(link.contains("peer2 → core2</h1>"), "{link}");

    let calm = render(&chromium, &server, "?view=changes&range=15m&group=group3").await;
    assert!(calm.contains("Nothing that could be compared got worse"), "{calm}");
    let all = render(&chromium, &server, "?view=changes&range=1h").await;
    assert!(all.contains("nothing could be compared") && all.contains("<p>Unknown."), "{all}");
}
