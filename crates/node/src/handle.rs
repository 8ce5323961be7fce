//! How tasks and threads reach the node's logic.

use crosstap_cluster::node::{Input, LinkId};
use crosstap_protocol::messages::{Report, ToTap};
use crosstap_protocol::status::Status;
use tokio::sync::{mpsc, oneshot};

pub enum Event {
    Input(Input),
    /// Dropping `outbound` closes the link.
    TapOpened {
        link: LinkId,
        name: String,
        outbound: mpsc::Sender<ToTap>,
    },
    Report {
        from: String,
        report: Report,
    },
    Status(oneshot::Sender<Status>),
}

#[derive(Clone)]
pub struct Handle(mpsc::UnboundedSender<Event>);

impl Handle {
    /// Credit bounds what taps can put into the queue, and everything else answers a request.
    pub fn new() -> (Handle, mpsc::UnboundedReceiver<Event>) {
        let (sender, events) = mpsc::unbounded_channel();
        (Handle(sender), events)
    }

    pub fn send(&self, event: Event) {
        // It fails only while the process is stopping.
        let _ = self.0.send(event);
    }

    pub fn input(&self, input: Input) {
        self.send(Event::Input(input));
    }

    /// `None` if the node has not joined the cluster yet, or is stopping.
    pub async fn status(&self) -> Option<Status> {
        let (reply, status) = oneshot::channel();
        self.send(Event::Status(reply));
        status.await.ok()
    }
}
