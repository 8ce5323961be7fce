//! Asks one node to relay a question to the taps, and the next node for the taps that are left.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use anyhow::{Context, bail, ensure};
use crosstap_net::{AdminClient, Client, Service};
use crosstap_protocol::messages;
use crosstap_protocol::packets::{
    Admission, AnswerPart, DISK_TIME, MAX_PART_BYTES, PacketRequest, Question, RelayedPart,
};
use crosstap_protocol::status::{NodeStatus, Status, TapState, TapStatus};
use crosstap_timing::{CaptureTime, Micros};
use tokio::time::timeout;

use crate::fetched::TapAnswer;
use crate::{Fetched, Selection};

const TRANSIT_TIME: Duration = crosstap_timing::STATUS_TIMEOUT.to_duration();
/// The node first calls the voters.
const ADMISSION_TIME: Duration = TRANSIT_TIME.saturating_mul(2);
/// Longer than the node waits for an agent.
const PART_TIME: Duration = DISK_TIME.to_duration().saturating_add(TRANSIT_TIME.saturating_mul(3));

const WRITE_TIME: Micros = Micros::from_secs(4);

pub struct Fetcher {
    admin: AdminClient,
    client: Client,
}

/// The answers so far.
#[derive(Default)]
struct Answers {
    unanswered: BTreeSet<String>,
    /// Why one node's link to the tap has failed. A second failure is final.
    lost: BTreeMap<String, String>,
    done: BTreeMap<String, Result<TapAnswer, String>>,
}

impl Fetcher {
    /// How many packets each tap gives, unless it is told otherwise.
    pub const USUAL_PACKETS: u64 = 1_000_000;

    pub fn new(admin: AdminClient) -> Fetcher {
        Fetcher { client: Client::new(admin.tls().clone(), Service::Packets), admin }
    }

    /// Gets up to about `most_packets` from each tap. The console's key must name its `user`. It fails only if no node
    /// relays the question.
    pub async fn fetch(
        &self,
        mut selection: Selection,
        user: Option<String>,
        most_packets: u64,
    ) -> anyhow::Result<Fetched> {
        let status = self.admin.status_now().await?;
        let mut taps = BTreeSet::from_iter(selection.times_of_taps().keys().cloned());
        let open_end = selection.close(written_until(&status));
        if let Some(window) = selection.window() {
            ensure!(!window.is_empty(), "the taps have delivered nothing of that time yet");
            let has_served = |tap: &&TapStatus| tap.retired_at.is_none() || tap.feed.is_some();
            taps.extend(status.taps.iter().filter(has_served).map(|tap| tap.name.clone()));
            selection.retired =
                status.taps.iter().filter_map(|tap| Some((tap.name.clone(), tap.retired_at?))).collect();
        }
        let question = selection.question(user, most_packets);
        let mut answers = Answers { unanswered: taps, ..Answers::default() };
        let (mut is_relayed, mut failures) = (false, Vec::new());
        let mut nodes =
            Vec::from_iter(status.nodes.iter().filter(|node| node.up || node.name == status.node));
        nodes.sort_by_key(|node| node.name != status.node);
        for node in nodes {
            if !answers.unanswered.is_empty() {
                let outcome = self.ask(node, &question, &mut answers).await;
                is_relayed |= outcome.is_ok();
                failures.extend(outcome.err().map(|error| format!("{error:#}")));
            }
        }
        let Answers { unanswered, mut lost, mut done } = answers;
        if !is_relayed && done.is_empty() && !failures.is_empty() {
            bail!("no node relays the request: {}", failures.join("; "));
        }
        for tap in unanswered {
            let why = lost.remove(&tap).unwrap_or_else(|| why_unparked(&tap, &status, &failures));
            done.insert(tap, Err(why));
        }
        Ok(Fetched::new(selection, done, open_end))
    }

    async fn ask(&self, node: &NodeStatus, question: &Question, answers: &mut Answers) -> anyhow::Result<()> {
        let (target, silence) = (self.admin.target_of(node), || format!("node {}: no answer", node.name));
        let link = timeout(TRANSIT_TIME, self.client.connect(&target)).await.ok().with_context(silence)??;
        let (mut reader, mut writer) = link.split();
        let request =
            PacketRequest { taps: answers.unanswered.iter().cloned().collect(), question: question.clone() };
        let exchange = async {
            let admission = timeout(ADMISSION_TIME, async {
                writer.send(&[messages::encode(&request)]).await?;
                reader.recv(MAX_PART_BYTES).await
            });
            let admission = admission.await.ok().context("no answer")??.context("it closed the link")?;
            messages::decode::<Admission>(&admission)?.map_err(anyhow::Error::msg)?;
            let mut slices = vec![Vec::new(); request.taps.len()];
            while let Some(frame) =
                timeout(PART_TIME, reader.recv(MAX_PART_BYTES)).await.ok().context("no answer")??
            {
                let (at, part): RelayedPart = messages::decode(&frame)?;
                let tap = request.taps.get(at as usize).context("it answers for a tap that was not asked")?;
                let slices = &mut slices[at as usize];
                match part {
                    AnswerPart::Begun => {}
                    AnswerPart::Slices(more) => slices.extend(more),
                    AnswerPart::End(coverage) => {
                        answers.finish(tap, TapAnswer::new(std::mem::take(slices), coverage))
                    }
                    AnswerPart::Refused(why) => answers.finish(tap, Err(why)),
                    AnswerPart::Lost(why) => {
                        if answers.lost.insert(tap.clone(), why.clone()).is_some() {
                            answers.finish(tap, Err(why));
                        }
                    }
                }
            }
            ensure!(reader.is_finished(), "it closed the link");
            Ok(())
        };
        exchange.await.with_context(|| format!("node {}", node.name))
    }
}

impl Answers {
    fn finish(&mut self, tap: &str, answer: Result<TapAnswer, String>) {
        self.unanswered.remove(tap);
        self.done.insert(tap.into(), answer);
    }
}

/// A time before which the taps that run have had the chance to write their packets. All answers then end at one instant,
/// so that no segment seems lost because one tap is ahead.
fn written_until(status: &Status) -> CaptureTime {
    let running = status.taps.iter().filter(|tap| matches!(tap.state, TapState::Live | TapState::File));
    let delivered = running.filter_map(|tap| tap.watermark).min().unwrap_or(CaptureTime::ZERO);
    status.committed.max(delivered.saturating_sub(WRITE_TIME))
}

fn why_unparked(tap: &str, status: &Status, failures: &[String]) -> String {
    match status.taps.iter().find(|known| known.name == tap).map(|tap| tap.state) {
        None => "the cluster has no such tap".into(),
        Some(_) if !failures.is_empty() => {
            format!(
                "no agent with --keep-packets is linked to the nodes that answered ({})",
                failures.join("; ")
            )
        }
        Some(TapState::Live | TapState::File) => "no agent with --keep-packets is linked to a node".into(),
        Some(state) => {
            format!("no agent with --keep-packets is linked to a node, and its state is {}", state.as_str())
        }
    }
}
