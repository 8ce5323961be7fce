//! What users type or paste into the forms, and what becomes of it between tabs.

use crosstap_testkit::find_program;
use serde_json::json;

use crate::browser::{act, render};
use crate::server::Server;

#[tokio::test]
async fn filters_outlast_a_round_of_all_tabs_until_they_are_removed() {
    let Some(chromium) = find_program("chromium") else { return };
    let server = Server::start(None, None).await;
    let script = "const address = () => Object.fromEntries(new URLSearchParams(location.search));
        const visit = async (view) => {
            (await find(`#views a[href^='?view=${view}']`)).click();
            return (await find(`main[data-view=${view}]:not([aria-busy]) section`)).textContent;
        };
        await visit('links');
        await visit('connections');
        const [port, unapplied] = [(await find('[name=port]')).value, await visit('health')];
        await visit('overview');
        const kept = address();
        (await find('main section a')).click();
        return { port, unapplied, kept, rest: address() };";
    let seen = act(&chromium, &server, "?range=6h&site=dc2&compare=1d&port=443&partial=on", script).await;
    let rest = json!({"view": "overview", "range": "6h", "site": "dc2", "compare": "1d"});
    let mut kept = rest.clone();
    (kept["port"], kept["partial"]) = (json!("443"), json!("on"));
    assert_eq!([&seen["port"], &seen["kept"], &seen["rest"]], [&json!("443"), &kept, &rest]);
    let unapplied = seen["unapplied"].as_str().unwrap();
    assert!(unapplied.starts_with("Not applied") && unapplied.contains("site=dc2, compare=1d"), "{seen}");
}

#[tokio::test]
async fn a_bad_port_or_range_is_named_with_its_field_and_its_fault() {
    let Some(chromium) = find_program("chromium") else { return };
    let server = Server::start(None, None).await;
    let script = "await find('[name=port]');
        const refusals = [];
        for (const typed of CASES) {
            for (const field of document.querySelectorAll('input:not([type=checkbox])')) field.value = typed[field.name] ?? '';
            (await find('#filters button')).click();
            await find('#waiting[hidden]');
            refusals.push((await find('main p.bad')).textContent);
            history.back();
            await new Promise((resolve) => addEventListener('popstate', resolve, { once: true }));
            await find('#waiting[hidden]');
        }
        return refusals;";
    let (cases, causes): (Vec<_>, Vec<_>) = [
        (json!({"port": "https"}), "“https” does not fit the field Port: a port is a number from 0 to 65535"),
        (json!({"port": "80-90"}), "field Port: only one port"),
        (json!({"address": "192.0.2.1:99999"}), "field Address, address:port or prefix: a port is a number"),
        (json!({"address": "::1", "peer": "[::2]:"}), "field Peer: a port is a number"),
        (json!({"range": "15"}), "“15” does not fit the field Range: write a length of time"),
        (json!({"range": "0s"}), "field Range: write a length of time above zero"),
        (
            json!({"from": "2027-01-15 09:00", "to": "2027-01-15 08:00"}),
            "before it ends, at 2027-01-15T08:00:00Z, but it begins at 2027-01-15T09:00:00Z",
        ),
    ]
    .into_iter()
    .unzip();
    let script = script.replace("CASES", &json!(cases).to_string());
    let refusals = act(&chromium, &server, "?view=connections&port=1", &script).await;
    for (at, cause) in causes.into_iter().enumerate() {
        assert!(refusals[at].as_str().unwrap().contains(cause), "{cause}: {refusals}");
    }
}

#[tokio::test]
async fn the_times_and_addresses_that_a_page_prints_can_be_pasted_into_its_forms() {
    let Some(chromium) = find_program("chromium") else { return };
    let server = Server::start(None, None).await;
    let script = "const paste = async (name, text) => {
            (await find(`[name=${name}]`)).value = text;
            (await find('#filters button')).click();
            await find('#waiting[hidden]');
            return [(await find('#period')).textContent, (await find('main section:last-child h2')).textContent];
        };
        const text = async (selector) => (await find(selector)).textContent;
        (await find('tbody button')).click();
        const [title, lastSeen, period] = [await text('dialog h2'), await text('tbody button'), await text('#period')];
        (await find('dialog')).close();
        return { period, lastSeen, found: [await paste('address', title), await paste('from', lastSeen), await paste('from', period)] };";
    let seen = act(&chromium, &server, "?view=connections&range=3m", script).await;
    assert_eq!(seen["period"], "2027-01-15 08:02 to 08:05 UTC");
    let from_last_seen = format!("2027-{} to 08:05 UTC", &seen["lastSeen"].as_str().unwrap()[..11]);
    let (period, one) = (&seen["period"], "1 connection");
    assert_eq!(seen["found"], json!([[period, one], [from_last_seen, one], [period, one]]));

    let page = render(&chromium, &server, "?view=connections&from=08:01&to=08:02:30&address=[::1]").await;
    assert!(page.contains(">2027-01-15 08:01 to 08:03 UTC<") && page.contains("None matches."), "{page}");
}
