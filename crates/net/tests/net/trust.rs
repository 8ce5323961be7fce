//! What renewals and revocations do to links.

use crosstap_config::{DEFAULT_VALIDITY, renew};
use crosstap_net::{LinkReader, LinkWriter};

use super::*;

type Halves = (LinkReader, LinkWriter);

impl Cluster {
    fn renew(&self, party: &Identity) -> Credentials {
        renew(&self.config.dir, party, DEFAULT_VALIDITY).unwrap();
        self.credentials(party)
    }
}

async fn open(client: &Tls, server: &Tls, service: Service) -> (Halves, Halves) {
    let (near, far) = meet(client, server, service).await;
    (near.unwrap().split(), far.unwrap().2.split())
}

/// Sends a frame, after any notices that are due.
async fn pass(from: &mut Halves, to: &mut Halves) -> io::Result<()> {
    tokio::task::yield_now().await;
    from.1.send(&["frame".into()]).await?;
    assert_eq!(to.0.recv(5).await?.unwrap(), "frame");
    Ok(())
}

#[track_caller]
fn assert_revoked<T>(outcome: io::Result<T>) {
    let error = outcome.err().expect("it is turned away");
    assert!(
        error.kind() == ErrorKind::PermissionDenied && error.to_string().contains("is revoked"),
        "{error}"
    );
}

#[tokio::test]
async fn a_link_whose_ends_have_renewed_outlasts_the_revocation_and_one_with_the_old_key_does_not() {
    let cluster = Cluster::new();
    let [agent, copy, server] = [tap("tap-A"), tap("tap-A"), node("n1")].map(|party| cluster.tls(&party));
    let (mut near, mut far) = open(&agent, &server, Service::Feed).await;
    let (_copys_end, mut from_copy) = open(&copy, &server, Service::Feed).await;
    let renewed = [cluster.renew(&tap("tap-A")), cluster.renew(&node("n1"))];
    agent.take_up(&renewed[0]).unwrap();
    server.take_up(&renewed[1]).unwrap();
    pass(&mut near, &mut far).await.unwrap();

    let revoke = async { server.revoke(&renewed.map(|new| new.certificate)).unwrap() };
    assert_revoked(tokio::join!(biased; from_copy.0.recv(5), revoke).0);
    assert_revoked(from_copy.1.send(&["frame".into()]).await);
    assert_revoked(meet(&copy, &server, Service::Feed).await.0);
    pass(&mut near, &mut far).await.unwrap();
    pass(&mut far, &mut near).await.unwrap();
    open(&agent, &server, Service::Feed).await;
}

#[tokio::test]
async fn a_tap_leaves_a_revoked_node_once_another_tells_it_on_an_open_link_or_a_new_one() {
    for is_open in [true, false] {
        let cluster = Cluster::new();
        let (agent, old_node) = (cluster.tls(&tap("tap-A")), cluster.tls(&node("n1")));
        let (mut to_old, _old_end) = open(&agent, &old_node, Service::Feed).await;
        let renewed = cluster.renew(&node("n1"));
        let new_node = Tls::new(&renewed).unwrap();
        let (mut near, mut far) = open(&agent, &new_node, Service::Feed).await;
        new_node.revoke(&[renewed.certificate]).unwrap();
        if is_open {
            pass(&mut far, &mut near).await.unwrap();
        } else {
            open(&agent, &new_node, Service::Feed).await;
        }
        assert_revoked(to_old.1.send(&["frame".into()]).await);
        assert_revoked(meet(&agent, &old_node, Service::Feed).await.0);
    }
}

#[tokio::test]
async fn a_node_that_missed_a_revocation_learns_it_from_a_caller_and_keeps_it() {
    let cluster = Cluster::new();
    let [agent, caller, server, restarted] =
        [tap("tap-A"), node("N1"), node("n1"), node("n1")].map(|party| cluster.tls(&party));
    let file = cluster.config.dir.join("kept");
    server.keep_revocations_in(file.clone()).unwrap();
    caller.revoke(&[cluster.renew(&tap("tap-A")).certificate]).unwrap();
    let (mut near, mut far) = open(&caller, &server, Service::Control).await;
    pass(&mut near, &mut far).await.unwrap();
    server.save_revocations().unwrap();
    restarted.keep_revocations_in(file).unwrap();
    assert_revoked(meet(&agent, &restarted, Service::Feed).await.0);
}

/// Whether a node that is restored from before the party's revocation refuses its old key, once tap-A's agent has called.
async fn stays_revoked_after_a_restore(party: Identity, service: Service) -> bool {
    let cluster = Cluster::new();
    let [old, server, restored] = [&party, &node("n1"), &node("n1")].map(|party| cluster.tls(party));
    let successor = cluster.renew(&party).certificate;
    let agent = cluster.tls(&tap("tap-A"));
    let (mut near, mut far) = open(&agent, &server, Service::Feed).await;
    server.revoke(&[successor]).unwrap();
    pass(&mut far, &mut near).await.unwrap();

    open(&old, &restored, service).await;
    let (mut near, mut far) = open(&agent, &restored, Service::Feed).await;
    pass(&mut near, &mut far).await.unwrap();
    meet(&old, &restored, service).await.0.is_err_and(|error| error.to_string().contains("is revoked"))
}

#[tokio::test]
async fn an_agent_hands_revocations_back_to_a_restored_node() {
    for (party, service) in [
        (Identity::Admin, Service::Admin),
        (Identity::Console, Service::Admin),
        (node("N1"), Service::Control),
        (tap("tap-A"), Service::Feed),
    ] {
        assert!(stays_revoked_after_a_restore(party.clone(), service).await, "{party}");
    }
}

#[tokio::test]
#[should_panic(expected = "its old key is valid again")]
async fn a_tap_without_an_agent_stays_revoked_after_a_restore() {
    assert!(stays_revoked_after_a_restore(tap("tap-a"), Service::Feed).await, "its old key is valid again");
}

#[tokio::test]
async fn another_clusters_certificate_revokes_nothing_and_wrong_files_are_not_taken_up() {
    let (ours, theirs) = (Cluster::new(), Cluster::new());
    let (old, foreign) = (ours.credentials(&tap("tap-A")), theirs.renew(&tap("tap-A")));
    let (agent, server) = (Tls::new(&old).unwrap(), ours.tls(&node("n1")));
    assert!(server.revoke(std::slice::from_ref(&foreign.certificate)).is_err());
    open(&agent, &server, Service::Feed).await;

    agent.take_up(&ours.renew(&tap("tap-A"))).unwrap();
    for (wrong, why) in
        [(old, "no later"), (foreign, "another cluster's"), (ours.renew(&tap("n1")), "another party's")]
    {
        assert!(agent.take_up(&wrong).unwrap_err().to_string().contains(why), "{why}");
    }
}

#[test]
fn no_flipped_bit_in_a_list_of_revocations_makes_a_key_valid_unnoticed() {
    let cluster = Cluster::new();
    let file = cluster.config.dir.join("kept");
    let successor = crosstap_config::Certificate::parse(&cluster.renew(&tap("tap-A")).certificate).unwrap();
    crosstap_config::write_revocations(&file, [&successor].into_iter()).unwrap();
    let sound = std::fs::read(&file).unwrap();
    for at in 0..sound.len() {
        let (mut bytes, tls) = (sound.clone(), cluster.tls(&node("n1")));
        bytes[at] ^= 1;
        std::fs::write(&file, bytes).unwrap();
        assert!(tls.keep_revocations_in(file.clone()).is_err() || !tls.would_revoke(&successor), "byte {at}");
    }
}
