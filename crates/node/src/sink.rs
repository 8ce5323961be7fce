//! A node's requests to the sink: publishing, marks, and checking that it can be reached.
//!
//! [`crosstap_cluster::publish`] decides which sink that is, and whether the node may publish there.

mod hangs;
mod serial;

use std::convert::Infallible;
use std::path::{Path, PathBuf};
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use anyhow::{Context, Error, anyhow, ensure};
use bytes::Bytes;
use crosstap_cluster::node::Input;
use crosstap_cluster::publish::{LONGEST_ANSWER, MarkAnswer, MarkOutcome, SinkEvent, SinkUse};
use crosstap_cluster::sink_identity::seat::Seat;
use crosstap_cluster::sink_identity::serial::missed_publishers;
use crosstap_cluster::sink_identity::{SinkFiles, marks, owner};
use crosstap_cluster::state::{LastFiles, SinkId};
use crosstap_export::layout::{minute_of, summary_minute};
use crosstap_host::clock::wall_time;
use crosstap_protocol::ids::NodeId;
use crosstap_sink::{
    DirectoryId, SETTLING_MINUTES, ShipperList, Sink, SinkError, hold_copied_records, withdraw_digests,
};
use crosstap_timing::CaptureTime;
use tokio::sync::watch;
use tokio::time::timeout;

use self::hangs::Hangs;
use self::serial::SerialWriter;
use crate::founding::NewSink;
use crate::handle::Handle;
use crate::mark_reads::MarkReads;
use crate::marker::Marker;
use crate::sink_files::Requests;

const PROBE_INTERVAL: Duration = Duration::from_secs(1);
/// A rule that removes old files from the sink must never find a running node's mark or serial number old.
pub const RENEWAL_INTERVAL: Duration = Duration::from_secs(60);
const HUNG_AFTER: Duration = Duration::from_secs(10);
/// A sink that takes a probe may still refuse records, so it counts as down for this long after it did.
const DOWN_AFTER_FAILURE: Duration = Duration::from_secs(10);
/// The operator's command must get its answer before it gives up.
const MOVE_TIMEOUT: Duration = crosstap_timing::CHANGE_TIMEOUT.divided_by(2).to_duration();
pub const OLD_SINK_TIMEOUT: Duration = crosstap_timing::CHANGE_TIMEOUT.divided_by(4).to_duration();

#[derive(Clone)]
pub struct NodeSink(Arc<SharedSink>);

struct SharedSink {
    node: String,
    hash_key: [u8; 16],
    data_dir: PathBuf,
    logic: Handle,
    mark: AtomicU64,
    is_retention_failing: AtomicBool,
    serial: Arc<SerialWriter>,
    state: Mutex<SinkState>,
    hangs: watch::Sender<Hangs>,
}

struct SinkState {
    place: Arc<OpenSink>,
    /// What the logic has last decided. `None` if that sink cannot be opened.
    using: Option<SinkUse>,
    /// The directory that last took this node's mark.
    marked: Option<DirectoryId>,
    /// That sink lacks something that this node has published. `None` until the present check has looked.
    shows_loss: Option<bool>,
    is_down: bool,
    failed_to_publish: Option<Instant>,
    /// The cluster's time when this node last had a file to publish.
    present: Option<CaptureTime>,
    /// Only a cluster's only node has one.
    seat: Option<Seat>,
}

/// The sink at one address. A request stays with the place at which it began, also if the sink is moved meanwhile.
struct OpenSink {
    files: Sink,
    marker: Marker,
    mark_reads: MarkReads,
}

impl OpenSink {
    /// Touches nothing, since the sink may be away.
    fn open(address: &str, hash_key: [u8; 16], data_dir: &Path) -> anyhow::Result<Arc<OpenSink>> {
        let marker = Marker::new(address, hash_key, data_dir)?;
        let files = Sink::open_marked(address, Some(marker.name.clone()))?;
        Ok(Arc::new(OpenSink { files, marker, mark_reads: MarkReads::default() }))
    }
}

/// A sink's address as the cluster state holds it. A doubled or final slash makes no other sink.
pub fn plain_address(address: &str) -> String {
    if address.contains("://") {
        address.trim_end_matches('/').into()
    } else {
        PathBuf::from_iter(Path::new(address).components()).display().to_string()
    }
}

impl NodeSink {
    /// `address` is the configuration's, which holds until the logic names another.
    pub fn open(
        address: &str,
        node: &str,
        hash_key: [u8; 16],
        data_dir: &Path,
        logic: Handle,
    ) -> anyhow::Result<NodeSink> {
        let place = OpenSink::open(&plain_address(address), hash_key, data_dir)?;
        let state = SinkState {
            place,
            using: None,
            marked: None,
            shows_loss: None,
            is_down: false,
            failed_to_publish: None,
            present: None,
            seat: None,
        };
        Ok(NodeSink(Arc::new(SharedSink {
            node: node.into(),
            hash_key,
            data_dir: data_dir.into(),
            logic,
            mark: AtomicU64::default(),
            is_retention_failing: AtomicBool::default(),
            serial: SerialWriter::new(node, data_dir),
            state: state.into(),
            hangs: watch::Sender::default(),
        })))
    }

    fn state(&self) -> std::sync::MutexGuard<'_, SinkState> {
        self.0.state.lock().expect("no panic happens under this lock")
    }

    fn place(&self) -> Arc<OpenSink> {
        self.state().place.clone()
    }

    pub fn node(&self) -> &str {
        &self.0.node
    }

    pub fn marker_name(&self) -> String {
        self.place().marker.name.clone()
    }

    /// The present sink. Its requests fail while it is away.
    pub fn files(&self) -> Sink {
        self.place().files.clone()
    }

    pub fn is_up(&self) -> bool {
        self.may_publish() && !self.state().is_down
    }

    /// Whether this node's last try to delete expired files has failed.
    pub fn is_retention_failing(&self) -> bool {
        self.0.is_retention_failing.load(Relaxed)
    }

    pub fn note_retention(&self, is_failing: bool) {
        self.0.is_retention_failing.store(is_failing, Relaxed);
    }

    pub fn may_publish(&self) -> bool {
        self.state().using.as_ref().is_some_and(|using| using.is_shared)
    }

    pub fn follow(&self, using: SinkUse) {
        if using.address != self.files().address() {
            match OpenSink::open(&using.address, self.0.hash_key, &self.0.data_dir) {
                Ok(place) => self.state().place = place,
                Err(error) => {
                    self.state().using = None;
                    return tracing::error!("records wait in the outbox: {error:#}; then restart this node");
                }
            }
            self.0.hangs.send_modify(Hangs::start_afresh);
        }
        let mut state = self.state();
        state.shows_loss = using.is_shared.then_some(false);
        (state.using, state.is_down, state.failed_to_publish) = (Some(using), false, None);
    }

    /// From now on, each upload first makes sure that no copy of this node has taken this seat.
    pub fn publish_from(&self, seat: Option<Seat>) {
        self.state().seat = seat;
    }

    /// A node that wakes, or gets its sink back, has files whose packets its successor may have counted too.
    async fn check_seat(&self, place: &OpenSink) -> anyhow::Result<()> {
        let Some(own) = self.state().seat else { return Ok(()) };
        let found =
            Requests::once(&place.files).get(&Seat::path(&place.marker.name)).await.map_err(Error::msg)?;
        ensure!(
            found.is_none_or(|file| !own.yields_to(Seat::parse(&file))),
            "a copy of this node has the seat"
        );
        Ok(())
    }

    /// `None` unless the present sink has the file durably. For one that `may_be_there`, it says how long the sink had it
    /// before. `present` is the latest time that a shard has committed.
    pub fn publish(
        &self,
        path: String,
        bytes: Bytes,
        allowance: Duration,
        may_be_there: bool,
        present: CaptureTime,
    ) -> impl Future<Output = Option<Duration>> + use<> {
        let (sink, place) = (self.clone(), self.place());
        self.state().present = Some(present);
        let marked = self.state().marked;
        let id = self.state().using.as_ref().map(|using| using.id);
        async move {
            let (began, len, files) = (Instant::now(), bytes.len(), &place.files);
            let write = async {
                sink.check_seat(&place).await?;
                let held = if may_be_there {
                    files.try_put_again(&path, bytes, allowance).await?
                } else {
                    files.try_put(&path, bytes, allowance).await.map(|()| Duration::ZERO)?
                };
                if let Some(minute) = summary_minute(&path) {
                    withdraw_digests_if_settled(files, minute, minute_of(present)).await;
                }
                // A look before the write would miss a swap between the two.
                Ok((held, files.fingerprint().await?))
            };
            let outcome = sink.bounded_write(files, allowance, write).await;
            tracing::debug!(bytes = len, ms = began.elapsed().as_millis(), "published");
            if !Arc::ptr_eq(&place, &sink.place()) {
                return None;
            }
            sink.state().failed_to_publish = outcome.is_err().then(Instant::now);
            let (held, directory) = sink.note(outcome)?;
            if !sink.is_same(directory, marked) {
                return None;
            }
            if let Some(id) = id {
                sink.0.serial.note_file(id, &path).await;
                sink.raise_serial(&place, id, directory);
            }
            Some(held)
        }
    }

    /// Whether the sink `id` has taken the leader's statement. A failure is not logged, since uploads and probes show it too.
    pub async fn put_statement(
        &self,
        id: SinkId,
        write: impl AsyncFnOnce(&Sink) -> Result<(), SinkError>,
    ) -> bool {
        let place = self.place();
        let is_cleared = self.state().using.as_ref().is_some_and(|using| using.is_shared && using.id == id);
        let write = async { Ok(write(&place.files).await?) };
        is_cleared && !self.is_hanging() && self.bounded(&place.files, Duration::ZERO, write).await.is_ok()
    }

    fn raise_serial(&self, place: &OpenSink, id: SinkId, directory: Option<DirectoryId>) {
        let logic = self.0.logic.clone();
        let check_anew = move || logic.input(Input::Sink(SinkEvent::Swapped));
        tokio::spawn(self.0.serial.clone().raise_in_turn(place.files.clone(), id, directory, check_anew));
    }

    /// Whether the directory is the one that took the mark. If not, the logic is told.
    fn is_same(&self, directory: Option<DirectoryId>, marked: Option<DirectoryId>) -> bool {
        if directory != marked && marked == self.state().marked {
            self.0.logic.input(Input::Sink(SinkEvent::Swapped));
        }
        directory == marked
    }

    /// Leaves this node's mark for the others to find.
    pub fn leave_mark(&self, mark: u64) -> impl Future<Output = MarkOutcome> + use<> {
        self.0.mark.store(mark, Relaxed);
        let (sink, place, using) = (self.clone(), self.place(), self.state().using.clone());
        async move {
            let Some(SinkUse { id, .. }) = using else { return MarkOutcome::Failed };
            let write = async {
                let judge =
                    || sink.bounded(&place.files, Duration::ZERO, sink.0.serial.judge(&place.files, id));
                // The others need this node's answer also if its writes hang.
                if sink.state().shows_loss.is_none() {
                    let age = judge().await?;
                    sink.state().shows_loss.get_or_insert(age.shows_loss());
                }
                let directory = sink.write_mark(&place, mark).await?;
                Ok((directory, judge().await?))
            };
            let outcome = write.await;
            // The logic may have begun another check meanwhile.
            let is_wanted = sink.0.mark.load(Relaxed) == mark;
            let Some((directory, age)) = is_wanted.then(|| sink.note(outcome)).flatten() else {
                return MarkOutcome::Failed;
            };
            let mut state = sink.state();
            (state.marked, state.shows_loss) = (directory, Some(age.shows_loss()));
            age.into()
        }
    }

    /// The nodes whose last record file the sink lacks. `None` if it cannot be read.
    pub async fn missed_publishers(&self, last: &LastFiles) -> Option<Vec<NodeId>> {
        let files = self.files();
        let look = async { missed_publishers(&Requests::retried(&files), last).await.map_err(Error::msg) };
        self.note(self.bounded(&files, Duration::ZERO, look).await)
    }

    /// Returns the directory that has taken it.
    async fn write_mark(&self, place: &OpenSink, mark: u64) -> anyhow::Result<Option<DirectoryId>> {
        let (OpenSink { files, marker, .. }, node) = (place, &self.0.node);
        if files.is_directory() && !marker.was_seen() {
            self.bounded(files, Duration::ZERO, marker.look(node)).await?;
        }
        let write = async {
            let directory = files.fingerprint().await?;
            marks::leave(&Requests::once(files), node, mark).await.map_err(Error::msg)?;
            Ok(directory)
        };
        self.bounded_write(files, Duration::ZERO, write).await
    }

    /// What the sink shows of another node's mark, or `None` if it cannot be read.
    pub async fn answer(&self, node: &str, mark: u64) -> Option<MarkAnswer> {
        let (place, using) = {
            let state = self.state();
            (state.place.clone(), state.using.clone()?)
        };
        let (files, writer) = (place.files.clone(), node.to_owned());
        let read = async move { marks::is_there(&Requests::once(&files), &writer, mark).await.ok() };
        let sees_mark = place.mark_reads.sees(node, mark, LONGEST_ANSWER.to_duration(), read).await?;
        MarkAnswer::of(&using, sees_mark, self.state().shows_loss?)
    }

    /// Makes `address` fit to be moved to, with the marks of these `voters`, or says why it is not.
    pub async fn prepare_move(&self, address: &str, voters: &[String]) -> anyhow::Result<()> {
        let SharedSink { node, hash_key, data_dir, mark, .. } = &*self.0;
        let place = OpenSink::open(address, *hash_key, data_dir)?;
        let new = NewSink {
            address: address.into(),
            marker: place.marker.name.clone(),
            data_dir: data_dir.clone(),
        };
        let present = self.state().present.unwrap_or_else(|| wall_time().as_capture());
        let prepare = async {
            let files = new.open().await?;
            let (requests, hidden) = (Requests::once(&files), files.hidden_names().await?);
            let is_in_use = marks::is_there(&requests, node, mark.load(Relaxed)).await.map_err(Error::msg)?;
            owner::check_move(&requests, &hidden, &new.marker, is_in_use).await.map_err(Error::msg)?;
            // Once it has the marker, a directory that took the old sink's path would pass for that.
            match timeout(OLD_SINK_TIMEOUT, ShipperList::read(&self.files())).await {
                Ok(Ok(shippers)) if self.may_publish() => shippers.carry_to(&files).await?,
                _ => hold_copied_records(&files, minute_of(present)).await?,
            }
            owner::claim(&requests, &new.marker).await.map_err(Error::msg)?;
            new.mark(&files).await?;
            marks::prepare_move(&Requests::once(&place.files), voters, node, mark.load(Relaxed))
                .await
                .map_err(Error::msg)
        };
        timeout(MOVE_TIMEOUT, prepare).await.with_context(|| anyhow!("the sink {address} does not answer"))?
    }

    /// Notices a directory that goes away or is swapped, and any sink that comes back, also while there is nothing to
    /// publish. It renews the node's mark too, which keeps a second cluster from being founded on this sink.
    pub async fn watch(self, renewal_interval: Duration) -> Infallible {
        let mut renewed = Instant::now();
        loop {
            tokio::time::sleep(PROBE_INTERVAL).await;
            let (place, id, marked, is_down, failed_to_publish) = match &*self.state() {
                SinkState {
                    place,
                    using: Some(SinkUse { id, is_shared: true, .. }),
                    marked,
                    is_down,
                    failed_to_publish,
                    ..
                } => (place.clone(), *id, *marked, *is_down, *failed_to_publish),
                _ => continue,
            };
            let outcome = if is_down && failed_to_publish.is_some_and(|at| at.elapsed() <= DOWN_AFTER_FAILURE)
            {
                continue;
            } else if is_down || renewed.elapsed() >= renewal_interval {
                renewed = Instant::now();
                let outcome = self.write_mark(&place, self.0.mark.load(Relaxed)).await;
                outcome.inspect(|_| self.raise_serial(&place, id, marked))
            } else {
                self.bounded(&place.files, Duration::ZERO, async { Ok(place.files.fingerprint().await?) })
                    .await
            };
            // A look that works says nothing of an upload that has failed meanwhile.
            if Arc::ptr_eq(&place, &self.place())
                && let Some(directory) =
                    if is_down || outcome.is_err() { self.note(outcome) } else { outcome.ok() }
            {
                self.is_same(directory, marked);
            }
        }
    }

    /// Logs a change between failure and success.
    fn note<T>(&self, outcome: anyhow::Result<T>) -> Option<T> {
        let was_down = std::mem::replace(&mut self.state().is_down, outcome.is_err());
        match (&outcome, was_down) {
            (Err(error), false) => tracing::warn!("records wait in the outbox: {error:#}"),
            (Ok(_), true) => tracing::info!("the sink takes records again"),
            _ => {}
        }
        outcome.ok()
    }
}

/// Call it after adding a file to the summaries of `minute`, so that long reports count that file at once.
pub async fn withdraw_digests_if_settled(sink: &Sink, minute: u64, present: u64) {
    if minute + SETTLING_MINUTES < present
        && let Err(error) = withdraw_digests(sink, minute).await
    {
        // A sink that allows no deletion must still take files.
        tracing::warn!("reports of over three hours lack a late file until its digest is renewed: {error}");
    }
}

#[cfg(test)]
mod tests;
