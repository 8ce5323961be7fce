//! Tells the node of room that its disk has gained since the start.

use std::path::PathBuf;
use std::time::Duration;

use crosstap_cluster::node::Input;
use crosstap_sink::off_thread;

use crate::handle::Handle;
use crate::setup::outbox_bytes;

const INTERVAL: Duration = Duration::from_secs(5);

pub async fn watch(data_dir: PathBuf, node: Handle) {
    loop {
        let dir = data_dir.clone();
        // A disk that fails shows in its writes.
        if let Ok(bytes) = off_thread(move || outbox_bytes(&dir)).await {
            node.input(Input::OutboxRoom(bytes));
        }
        tokio::time::sleep(INTERVAL).await;
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::handle::DriverEvent;

    #[tokio::test]
    async fn the_node_is_told_of_its_disks_room() {
        let (dir, (node, mut events)) = (tempfile::tempdir().unwrap(), Handle::new());
        tokio::spawn(watch(dir.path().into(), node));
        let event = tokio::time::timeout(12 * INTERVAL, events.recv()).await;
        assert!(matches!(event, Ok(Some(DriverEvent::Input(Input::OutboxRoom(1..))))));
    }
}
