//! Relays questions about kept packets to the agents that have parked a link here. [`crosstap_protocol::packets`] has the
//! messages.

use std::collections::{BTreeMap, VecDeque};
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use anyhow::{Context, bail, ensure};
use bytes::Bytes;
use crosstap_consensus::Consensus;
use crosstap_net::{Identity, LinkReader, LinkWriter, TlsLink};
use crosstap_protocol::messages;
use crosstap_protocol::packets::{
    Admission, AnswerPart, DISK_TIME, MAX_CONNECTIONS, MAX_PART_BYTES, MAX_QUESTION_BYTES, PacketRequest,
    RelayedPart, RelayedQuestion,
};
use tokio::sync::mpsc;
use tokio::time::timeout;

use crate::replica::Replica;

const TRANSIT_TIME: Duration = crosstap_timing::STATUS_TIMEOUT.to_duration();
const PART_TIME: Duration = DISK_TIME.to_duration().saturating_add(TRANSIT_TIME);
/// An agent and its successor have one each, and a dead one's may not have ended yet.
const LINKS_OF_A_TAP: usize = 4;
/// So many questions may wait for an agent.
const QUEUED: usize = 16;

/// Each tap's parked links, the newest last.
#[derive(Clone, Default)]
pub struct ParkedAgents(Arc<Mutex<BTreeMap<String, VecDeque<mpsc::Sender<Errand>>>>>);

/// A question for one agent.
struct Errand {
    question: Bytes,
    /// The tap's place in the request.
    tap: u32,
    parts: mpsc::Sender<RelayedPart>,
}

impl ParkedAgents {
    /// Serves an agent's parked link, one question at a time, until it fails.
    pub async fn park(&self, tap: &str, link: TlsLink) -> anyhow::Result<()> {
        let (sender, mut errands) = mpsc::channel(QUEUED);
        self.add(tap, sender);
        let (mut reader, mut writer) = link.split();
        loop {
            let errand = tokio::select! {
                errand = errands.recv() => errand,
                closed = reader.recv(0) => closed.map(|_| None)?,
            };
            let Some(errand) = errand else { return Ok(()) };
            if let Err(error) = errand.run(&mut reader, &mut writer).await {
                errand.pass_on(AnswerPart::Lost(format!("{error:#}"))).await;
                return Err(error);
            }
        }
    }

    fn add(&self, tap: &str, link: mpsc::Sender<Errand>) {
        let mut taps = self.lock();
        let links = taps.entry(tap.into()).or_default();
        links.retain(|link| !link.is_closed());
        links.push_back(link);
        links.drain(..links.len().saturating_sub(LINKS_OF_A_TAP));
    }

    fn newest(&self, tap: &str) -> Option<mpsc::Sender<Errand>> {
        self.lock().get(tap)?.iter().rfind(|link| !link.is_closed()).cloned()
    }

    fn lock(&self) -> MutexGuard<'_, BTreeMap<String, VecDeque<mpsc::Sender<Errand>>>> {
        self.0.lock().expect("no panic happens under this lock")
    }

    /// Serves one request.
    pub async fn relay(
        &self,
        asker: &Identity,
        link: TlsLink,
        consensus: &Consensus<Replica>,
    ) -> anyhow::Result<()> {
        let (mut reader, mut writer) = link.split();
        let Some(frame) = timeout(TRANSIT_TIME, reader.recv(MAX_QUESTION_BYTES)).await?? else {
            return Ok(());
        };
        let request: PacketRequest = messages::decode(&frame)?;
        let links = Vec::from_iter(request.taps.iter().map(|tap| self.newest(tap)));
        let is_relayed = links.iter().any(Option::is_some);
        let admission: Admission =
            admit(asker, &request, is_relayed, consensus).await.map_err(|why| format!("{why:#}"));
        timeout(TRANSIT_TIME, writer.send(&[messages::encode(&admission)])).await??;
        admission.map_err(anyhow::Error::msg)?;
        let question =
            messages::encode(&RelayedQuestion { asker: asker.to_string(), question: request.question });
        // Each agent's link holds one more part at most, so a slow asker slows the agents, and takes no memory here.
        let (sender, mut parts) = mpsc::channel(1);
        let mut busy = Vec::new();
        for (tap, link) in (0..).zip(links) {
            let errand = Errand { question: question.clone(), tap, parts: sender.clone() };
            if link.is_some_and(|link| link.try_send(errand).is_err()) {
                busy.push((tap, AnswerPart::Lost("too many questions wait for its agent".into())));
            }
        }
        drop(sender);
        loop {
            let part = tokio::select! {
                part = async { if busy.is_empty() { parts.recv().await } else { busy.pop() } } => part,
                // The asker has left.
                _ = reader.recv(0) => None,
            };
            let Some(part) = part else { return Ok(timeout(TRANSIT_TIME, writer.finish()).await??) };
            timeout(PART_TIME, writer.send(&[messages::encode(&part)])).await??;
        }
    }
}

async fn admit(
    asker: &Identity,
    request: &PacketRequest,
    is_relayed: bool,
    consensus: &Consensus<Replica>,
) -> anyhow::Result<()> {
    let PacketRequest { taps, question } = request;
    ensure!(question.connections.len() <= MAX_CONNECTIONS, "it names over {MAX_CONNECTIONS} connections");
    let user = question.user.clone().filter(|user| !user.is_empty());
    ensure!(*asker == Identity::Admin || user.is_some(), "the console must name its user to get packets");
    // The asker's key may have been revoked on the other side of a cut. If that is learnt here, the link ends.
    ensure!(
        consensus.reaches_most_voters().await,
        "it reaches too few voters to know which keys are revoked"
    );
    // A cluster that keeps no packets gets no subscriber's address into its logs.
    let selection = if is_relayed { question.to_string() } else { "none of these taps keeps packets".into() };
    let (asker, taps) = (asker.to_string(), taps.join(","));
    let logged = crosstap_host::audit::log(move || tracing::info!(asker, user, taps, selection, "packets"));
    logged.await.context("it cannot log the request")
}

impl Errand {
    /// An answer that nobody waits for any more is still read to its end, so that the link can take the next.
    async fn run(&self, reader: &mut LinkReader, writer: &mut LinkWriter) -> anyhow::Result<()> {
        if self.parts.is_closed() {
            return Ok(());
        }
        let silence = "its agent does not answer";
        let question = std::slice::from_ref(&self.question);
        timeout(TRANSIT_TIME, writer.send(question)).await.ok().context(silence)??;
        let mut patience = TRANSIT_TIME;
        loop {
            let Some(frame) =
                timeout(patience, reader.recv(MAX_PART_BYTES)).await.ok().context(silence)??
            else {
                bail!("its agent has closed the link");
            };
            let part: AnswerPart = messages::decode(&frame)?;
            let is_last = part.is_last();
            self.pass_on(part).await;
            if is_last {
                return Ok(());
            }
            patience = PART_TIME;
        }
    }

    async fn pass_on(&self, part: AnswerPart) {
        _ = self.parts.send((self.tap, part)).await;
    }
}
