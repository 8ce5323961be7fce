//! Holds the [seat](crosstap_cluster::sink_identity::seat) in the sink, while this node is the cluster's only one.

use std::convert::Infallible;
use std::hash::{DefaultHasher, Hash, Hasher};
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Error, anyhow};
use crosstap_cluster::sink_identity::SinkFiles;
use crosstap_cluster::sink_identity::seat::{Seat, SeatStep, next_step};
use crosstap_host::state_file::{StateFile, Stored};
use tokio::sync::watch;
use tokio::time::sleep;

use crate::replica::Replica;
use crate::sink::NodeSink;
use crate::sink_files::Requests;

const LOOK_INTERVAL: Duration = Duration::from_secs(1);
/// A holder gets this long to answer a claim, beyond the time for its requests.
const ANSWER_WAIT: Duration = Duration::from_secs(3);
/// Without it, a copy that is restarted over and over would take the seat at the holder's first restart.
const SUPERSEDED_FILE: &str = "superseded";

pub struct SeatKeeper {
    sink: NodeSink,
    state: watch::Receiver<Arc<Replica>>,
    superseded: StateFile,
    place: u64,
    own: Option<Seat>,
}

impl SeatKeeper {
    pub fn new(
        sink: NodeSink,
        state: watch::Receiver<Arc<Replica>>,
        data_dir: &Path,
    ) -> anyhow::Result<SeatKeeper> {
        let (dir, mut place) = (data_dir.metadata()?, DefaultHasher::new());
        (crosstap_host::clock::id().host, dir.dev(), dir.ino()).hash(&mut place);
        let superseded = StateFile::at(data_dir.join(SUPERSEDED_FILE));
        let keeper = SeatKeeper { sink, state, superseded, place: place.finish(), own: None };
        if keeper.superseded.read(|_| Some(())) == Stored::Absent {
            Ok(keeper)
        } else {
            Err(keeper.refusal())
        }
    }

    /// Fails once a copy of this node has the seat.
    pub async fn keep(mut self) -> anyhow::Result<Infallible> {
        loop {
            sleep(LOOK_INTERVAL).await;
            self.take().await?;
        }
    }

    /// Fails if a copy of this node runs. A sink that is away stops nothing, since the outbox is there for that.
    pub async fn take(&mut self) -> anyhow::Result<()> {
        while self.is_needed() {
            let began = Instant::now();
            match self.step().await {
                Ok(SeatStep::Write(seat)) if !seat.is_held => sleep(ANSWER_WAIT + 2 * began.elapsed()).await,
                Ok(SeatStep::Write(_) | SeatStep::Stay) => break,
                Ok(SeatStep::Yield) => {
                    _ = self.superseded.write(&[]).inspect_err(|error| tracing::warn!("{error}"));
                    return Err(self.refusal());
                }
                Err(error) => {
                    tracing::debug!("cannot look at the seat in the sink: {error:#}");
                    break;
                }
            }
        }
        self.sink.publish_from(self.own.filter(|_| self.is_needed()));
        Ok(())
    }

    /// A configuration may name a sink that is not the cluster's yet, and a file there would make it seem another's.
    fn is_needed(&self) -> bool {
        let (cluster, name) = (self.state.borrow().0.current(), self.sink.node());
        cluster.node_named(name).is_some_and(|me| cluster.is_alone(me))
            && cluster.sink.address(name) == Some(self.sink.files().address())
    }

    async fn step(&mut self) -> anyhow::Result<SeatStep> {
        let (files, path) = (self.sink.files(), Seat::path(&self.sink.marker_name()));
        let requests = async {
            let sink = Requests::once(&files);
            let found = sink.get(&path).await.map_err(Error::msg)?;
            let clock_s = crosstap_host::clock::wall_time().since_zero().as_secs();
            let step = next_step(self.place, self.own, found.map(|file| Seat::parse(&file)), clock_s);
            if let SeatStep::Write(seat) = step {
                sink.put(&path, seat.bytes()).await.map_err(Error::msg)?;
            }
            Ok(step)
        };
        let step = self.sink.bounded(&files, Duration::ZERO, requests).await?;
        if let SeatStep::Write(seat) = step
            && !self.own.replace(seat).is_some_and(|before| before.is_held)
            && seat.is_held
        {
            tracing::info!("this node has the seat in the sink, so no copy of it can start");
        }
        Ok(step)
    }

    fn refusal(&self) -> Error {
        anyhow!(
            "a copy of this node has gone on with the same sink, so this disk is behind; if that copy is gone for good, \
             remove {}, which gives up what only it had",
            self.superseded.path().display()
        )
    }
}
