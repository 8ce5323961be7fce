//! The administrator's client, against a node that the test plays.

use crosstap_net::{AdminClient, MAX_ADMIN_FRAME_BYTES};
use crosstap_protocol::admin::{Admin, AdminReply};
use crosstap_protocol::messages::encode;
use tokio::net::TcpListener;

use super::{Cluster, node};

/// The node leaves its first request unanswered, has not joined at the second, and then gives an answer that ends
/// the command. Which error comes back shows how far the client went.
#[tokio::test]
async fn a_command_outlasts_a_slow_status_and_a_node_that_is_joining() {
    let mut cluster = Cluster::new();
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    cluster.config.nodes.truncate(1);
    cluster.config.nodes[0].address = listener.local_addr().unwrap().to_string();
    let tls = cluster.tls(&node("n1"));
    tokio::spawn(async move {
        let (mut replies, mut links) =
            ([None, Some(AdminReply::Unavailable("soon".into()))].into_iter(), Vec::new());
        loop {
            let Ok((.., link)) = tls.accept(listener.accept().await.unwrap().0).await else { continue };
            let (mut reader, mut writer) = link.split();
            _ = reader.recv(MAX_ADMIN_FRAME_BYTES).await;
            if let Some(reply) = replies.next().unwrap_or(Some(AdminReply::NextSequence(77))) {
                _ = writer.send(&[encode(&reply)]).await;
            }
            links.push((reader, writer));
        }
    });
    let error = AdminClient::new(&cluster.config).unwrap().change(Admin::ResumeShards).await.unwrap_err();
    assert!(error.to_string().contains("answered NextSequence(77)"), "{error:#}");
}
