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
        tokio::time::sleep(INTERVAL).await;
        let dir = data_dir.clone();
        // A disk that fails shows in its writes.
        if let Ok(bytes) = off_thread(move || outbox_bytes(&dir)).await {
            node.input(Input::OutboxRoom(bytes));
        }
    }
}
