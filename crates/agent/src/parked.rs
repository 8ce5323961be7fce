//! Answers questions about the tap's kept packets, on links that it parks at the nodes. [`crosstap_protocol::packets`] has
//! the messages.
//!
//! A search only reads the store's files, on threads of its own that yield to the capture.

use std::collections::HashMap;
use std::io;
use std::ops::Range;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::Context;
use crosstap_net::{Client, LinkWriter, Retry, Service, Session, TargetNode, Tls, TlsLink};
use crosstap_packet::{FlowKey, Side};
use crosstap_protocol::messages;
use crosstap_protocol::packets::{
    AnswerPart, Coverage, DISK_TIME, FULL_PART_BYTES, KeptSlice, MAX_PACKETS, MAX_QUESTION_BYTES, Question,
    RelayedQuestion, SEARCH_TIME,
};
use crosstap_store::{Found, Query, Reader};
use crosstap_timing::CaptureTime;
use crosstap_timing::spans::Spans;
use ipnet::IpNet;
use tokio::sync::{Mutex, oneshot};
use tokio::time::{sleep, timeout};

use crate::shared::SharedTap;

/// The pause before each attempt to park a link.
const PAUSE: Duration = Duration::from_millis(500);
const NICENESS: i32 = 10;

/// One tap's store.
#[derive(Clone)]
pub struct Searcher {
    shared: Arc<SharedTap>,
    tls: Tls,
    /// A search holds it, also after its asker has given up. So a disk that hangs takes only one search's threads.
    store: Arc<Mutex<Reader>>,
}

struct ParkedLink {
    searcher: Searcher,
    node: usize,
}

impl Searcher {
    pub fn new(shared: Arc<SharedTap>, tls: Tls, store: Reader) -> Searcher {
        let store = crate::keeper::checking_clocks(store, Arc::clone(&shared));
        Searcher { shared, tls, store: Arc::new(Mutex::new(store)) }
    }

    /// Keeps a link parked until the future is dropped. `node` is an index into the buffer's nodes.
    pub async fn park_at(self, node: usize) {
        Client::new(self.tls.clone(), Service::Parked).run(ParkedLink { searcher: self, node }).await
    }

    async fn search(&self, node: String, relayed: RelayedQuestion) -> anyhow::Result<Found> {
        let (deadline, RelayedQuestion { asker, question }) =
            (Instant::now() + SEARCH_TIME.to_duration(), relayed);
        let (tap, user, selection) = (self.shared.name.clone(), question.user.clone(), question.to_string());
        let logged =
            crosstap_host::audit::log(move || tracing::info!(tap, node, asker, user, selection, "packets"));
        logged.await.context("its agent cannot log the request")?;
        let turn = timeout(SEARCH_TIME.to_duration(), self.store.clone().lock_owned());
        let store = turn.await.ok().context("its agent is still busy with another question")?;
        let asked = &question.time;
        let clip = |gap: Range<CaptureTime>| gap.start.max(asked.start)..gap.end.min(asked.end);
        let unmarked = Vec::from_iter(self.shared.state.lock().buffer.unmarked_gaps().map(clip));
        let (sender, found) = oneshot::channel();
        // The runtime would wait for a blocking task when the agent ends.
        std::thread::Builder::new().name("packets".into()).spawn(move || {
            _ = rustix::process::setpriority_process(None, NICENESS);
            _ = sender.send(find(&store, &question, deadline));
        })?;
        let mut found = found.await?.context("its agent cannot read the kept packets")?;
        unmarked.into_iter().for_each(|gap| found.lossy.insert(gap));
        Ok(found)
    }

    async fn send(&self, found: anyhow::Result<Found>, writer: &mut LinkWriter) -> io::Result<()> {
        let mut send = async |part: AnswerPart| writer.send(&[messages::encode(&part)]).await;
        let Found { batches, covered, lossy, stopped_at, .. } = match found {
            Ok(found) => found,
            Err(why) => return send(AnswerPart::Refused(format!("{why:#}"))).await,
        };
        let (mut slices, mut bytes) = (Vec::new(), 0);
        for batch in batches {
            let step = batch.step(self.shared.hello.step);
            for slice in batch.slices {
                bytes += slice.bytes.len();
                slices.push(KeptSlice { step: step.clone(), bytes: slice.bytes.into() });
                if bytes >= FULL_PART_BYTES {
                    send(AnswerPart::Slices(std::mem::take(&mut slices))).await?;
                    bytes = 0;
                    // The tap's batches leave on this thread too.
                    tokio::task::yield_now().await;
                }
            }
        }
        send(AnswerPart::Slices(slices)).await?;
        send(AnswerPart::End(Coverage { kept: covered, lossy, stopped_at })).await
    }
}

fn find(store: &Reader, question: &Question, deadline: Instant) -> anyhow::Result<Found> {
    let mut keys = HashMap::<FlowKey, Spans>::new();
    for ([one, other], time) in &question.connections {
        let (key, _) = FlowKey::of(*one, *other).context("a connection's ends are of two families")?;
        keys.entry(key).or_default().insert(time.clone());
    }
    let prefixes = question.ends.iter().flat_map(|ends| &ends.prefixes);
    let prefixes =
        prefixes.map(|&(address, bits)| IpNet::new(address, bits)).collect::<Result<Vec<_>, _>>()?;
    // The store looks up one of them, and the narrowest is in the fewest slices.
    let networks = match prefixes.iter().min_by_key(|prefix| prefix.max_prefix_len() - prefix.prefix_len()) {
        Some(&narrowest) => vec![narrowest],
        None if question.ends.is_some() => vec![IpNet::V4(Default::default()), IpNet::V6(Default::default())],
        None => Vec::new(),
    };
    let is_wanted = |key: &FlowKey, time: &Range<CaptureTime>| {
        let ends = [Side::Low, Side::High].map(|side| key.address_and_port(side));
        keys.get(key).is_some_and(|times| times.within(time.clone()).next().is_some())
            || question.ends.is_some()
                && prefixes.iter().all(|prefix| ends.iter().any(|end| prefix.contains(&end.0)))
                && question
                    .ends
                    .iter()
                    .flat_map(|own| &own.ports)
                    .all(|&port| ends.iter().any(|end| end.1 == port))
    };
    let query = Query {
        time: question.time.clone(),
        keys: keys.keys().copied().collect(),
        networks,
        most_packets: question.most_packets.min(MAX_PACKETS),
    };
    Ok(store.find_where(&query, &is_wanted, || Instant::now() < deadline)?)
}

impl ParkedLink {
    fn is_fed(&self) -> bool {
        self.searcher.shared.state.lock().buffer.is_connected(self.node)
    }

    async fn serve(&self, link: TlsLink) -> anyhow::Result<()> {
        let ((mut reader, mut writer), node) = (link.split(), self.name());
        while let Some(frame) = reader.recv(MAX_QUESTION_BYTES).await? {
            let question = messages::decode(&frame)?;
            writer.send(&[messages::encode(&AnswerPart::Begun)]).await?;
            let found = timeout(DISK_TIME.to_duration(), self.searcher.search(node.clone(), question)).await;
            let found = found.ok().context("its disk or its log does not answer").flatten();
            self.searcher.send(found, &mut writer).await?;
        }
        Ok(())
    }

    fn name(&self) -> String {
        self.searcher.shared.state.lock().buffer.nodes()[self.node].name.clone()
    }
}

impl Session for ParkedLink {
    const RETRY: Retry = Retry::OnDemand;

    fn target(&self) -> TargetNode {
        self.searcher.shared.target(self.node)
    }

    /// The link for the tap's packets goes first. It finds out whether the node is up, and of this tap's cluster.
    async fn wait_for_demand(&mut self) -> bool {
        loop {
            sleep(PAUSE).await;
            if self.is_fed() {
                return true;
            }
        }
    }

    async fn use_link(&mut self, link: TlsLink, _: Duration) {
        if let Err(error) = self.serve(link).await {
            tracing::debug!(
                tap = self.searcher.shared.name,
                "lost a parked link to node {}: {error:#}",
                self.name()
            );
        }
    }

    fn handle_connect_error(&mut self, error: io::Error) {
        tracing::debug!(tap = self.searcher.shared.name, "cannot park a link at {error}");
    }
}
