use tokio::net::TcpSocket;

use super::*;

/// Whether a node takes a tap's link for direct. Something in between keeps the tap's port or not, and makes the
/// connection to the node with this hop limit.
async fn is_direct_through(keeps_port: bool, hop_limit: u32) -> bool {
    let cluster = Cluster::new();
    let (client, server) = (cluster.tls(&tap("tap-A")), cluster.tls(&node("n1")));
    let front = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let back = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let (address, target) = (front.local_addr().unwrap().to_string(), back.local_addr().unwrap());
    tokio::spawn(async move {
        let ((mut near, from), far) = (front.accept().await.unwrap(), TcpSocket::new_v4().unwrap());
        socket2::SockRef::from(&far).set_ttl_v4(hop_limit).unwrap();
        far.bind(([127, 0, 7, hop_limit as u8], if keeps_port { from.port() } else { 0 }).into()).unwrap();
        tokio::io::copy_bidirectional(&mut near, &mut far.connect(target).await.unwrap()).await
    });
    let (_near, far) = tokio::join!(client.connect(&address, "n1", Service::Feed), async {
        server.accept(back.accept().await.unwrap().0).await
    });
    far.unwrap().2.is_direct()
}

#[tokio::test]
async fn a_link_through_a_proxy_is_not_direct_even_if_it_keeps_the_source_port() {
    for hop_limit in [64, 128, 225, 255] {
        assert!(!is_direct_through(true, hop_limit).await, "{hop_limit}");
    }
}

#[tokio::test]
async fn a_link_is_direct_though_routers_count_its_hops_and_a_nat_changes_its_port() {
    assert!(Cluster::new().link().await.1.is_direct());
    assert!(is_direct_through(false, 170).await);
}
