use crosstap_net::{Client, TargetNode, serve_relay};

use super::*;

/// Tap A asks node N1 for a way to `name`. The relay knows only n1, at whose address `answering` listens.
async fn through_relay(name: &str, answering: &str) -> io::Result<(TlsLink, (Identity, Service, TlsLink))> {
    let cluster = Cluster::new();
    let (relay, far) = (cluster.tls(&node("N1")), cluster.tls(&node(answering)));
    let front = TcpListener::bind("127.0.0.1:0").await?;
    let back = TcpListener::bind("127.0.0.1:0").await?;
    let (address, onward) = (front.local_addr()?.to_string(), back.local_addr()?.to_string());
    tokio::spawn(async move {
        let (_, _, link) = relay.accept(front.accept().await?.0).await?;
        serve_relay(&relay, link, |name| (name == "n1").then_some(onward)).await
    });
    let accepted = tokio::spawn(async move { far.accept(back.accept().await?.0).await });
    let client = Client::new(cluster.tls(&tap("tap-A")), Service::Feed);
    Ok((client.connect_through(&TargetNode::new("N1", &address), name).await?, accepted.await??))
}

#[tokio::test]
async fn a_relayed_link_is_the_taps_own_and_not_direct() {
    let (near, (identity, service, far)) = through_relay("n1", "n1").await.unwrap();
    assert_eq!((identity, service), (tap("tap-A"), Service::Feed));
    assert!(near.is_relayed() && !far.is_direct());
    let ((_, mut writer), (mut reader, _writer)) = (near.split(), far.split());
    let frame = [Bytes::from(vec![7; 1 << 20])];
    let (sent, received) = tokio::join!(writer.send(&frame), reader.recv(1 << 20));
    assert!(sent.is_ok() && received.unwrap().unwrap() == frame[0]);
}

#[tokio::test]
async fn a_relay_calls_only_nodes_that_it_knows_and_cannot_pass_for_one() {
    let error = async |name, answering| through_relay(name, answering).await.unwrap_err().to_string();
    assert!(error("n9", "n1").await.contains("no way to it"));
    assert!(error("n1", "N1").await.contains("answered instead"));
}
