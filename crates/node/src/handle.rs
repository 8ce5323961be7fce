//! How tasks and threads reach the node's logic.

use crosstap_cluster::node::{Input, LinkId, Node};
use crosstap_protocol::messages::{Report, ToTap};
use crosstap_protocol::status::Status;
use crosstap_timing::{HEARTBEAT, MICROSECOND, Micros, SteadyTime, TICK};
use tokio::sync::{mpsc, oneshot};

const REPORT_WAIT: Micros = HEARTBEAT.times(4);

pub enum DriverEvent {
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
    Ask(Box<dyn FnOnce(&Node) + Send>),
}

#[derive(Clone)]
pub struct Handle(mpsc::UnboundedSender<DriverEvent>);

impl Handle {
    /// Turns bound what taps can put into the queue, and everything else answers a request.
    pub fn new() -> (Handle, mpsc::UnboundedReceiver<DriverEvent>) {
        let (sender, events) = mpsc::unbounded_channel();
        (Handle(sender), events)
    }

    pub fn send(&self, event: DriverEvent) {
        // It fails only while the process is stopping.
        let _ = self.0.send(event);
    }

    pub fn input(&self, input: Input) {
        self.send(DriverEvent::Input(input));
    }

    /// `None` if the node has not joined the cluster yet, or is stopping.
    pub async fn status(&self) -> Option<Status> {
        self.ask(Node::status).await
    }

    /// Asks once the other nodes have reported afresh, or have had their time, and passes on since when. What a
    /// process said before may have died with it.
    pub async fn ask_afresh<T: Send + 'static>(
        &self,
        question: impl FnOnce(&Node, SteadyTime) -> T + Send + 'static,
    ) -> Option<T> {
        let since = self.ask(Node::now).await? + MICROSECOND;
        for _ in 0..REPORT_WAIT / TICK {
            tokio::time::sleep(TICK.to_duration()).await;
            if self.ask(move |node| node.has_heard_all_since(since)).await? {
                break;
            }
        }
        self.ask(move |node| question(node, since)).await
    }

    pub async fn ask<T: Send + 'static>(
        &self,
        question: impl FnOnce(&Node) -> T + Send + 'static,
    ) -> Option<T> {
        let (reply, answer) = oneshot::channel();
        self.send(DriverEvent::Ask(Box::new(move |node| drop(reply.send(question(node))))));
        answer.await.ok()
    }
}
