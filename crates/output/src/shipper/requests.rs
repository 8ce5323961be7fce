//! Repeats requests that fail, and gives up those to the sink that hang.

use std::pin::pin;
use std::time::Duration;

use anyhow::anyhow;
use crosstap_sink::{Hang, Sink, SinkError};
use tokio::time::{Instant, sleep, timeout};

use super::Shipper;
use super::hangs::{HUNG_AFTER, silence};
use crate::target::DeliveryFailure;

const FIRST_PAUSE: Duration = Duration::from_millis(100);
const LONGEST_PAUSE: Duration = Duration::from_secs(10);
/// For how long a shipper that does not follow the sink repeats a failed request.
const PATIENCE: Duration = Duration::from_secs(30);
/// Three quarters of the runtime's pool.
const MOST_THREADS: usize = 384;
/// A request counts as a failure each time that it has waited so long, so that monitoring sees it.
const OVERDUE: Duration = Duration::from_secs(60);

/// The sink's address leads to this other directory now, or to the same one mounted anew.
#[derive(Debug, thiserror::Error)]
#[error("the sink {} has been remounted or replaced", .0.address())]
pub struct Replaced(pub Sink);

impl Shipper {
    /// Repeats a request after ever longer pauses, until it succeeds or fails for good.
    pub(super) async fn insist<T>(
        &self,
        mut request: impl AsyncFnMut() -> Result<T, DeliveryFailure>,
    ) -> anyhow::Result<T> {
        let (start, mut pause) = (Instant::now(), FIRST_PAUSE);
        loop {
            match self.watched(request()).await {
                Ok(answer) => return Ok(answer),
                Err(DeliveryFailure::Passing(error))
                    if self.options.follows || start.elapsed() < PATIENCE =>
                {
                    tracing::warn!("{error:#}. Trying again in {pause:?}");
                    self.metrics.failures.inc();
                }
                Err(DeliveryFailure::Passing(error) | DeliveryFailure::Lasting(error)) => return Err(error),
            }
            sleep(pause).await;
            pause = LONGEST_PAUSE.min(2 * pause);
        }
    }

    /// [`Shipper::insist`] for a request to the pinned `sink`. It fails with [`Replaced`] once that cannot succeed.
    pub(super) async fn insist_on<T>(
        &self,
        sink: &Sink,
        mut request: impl AsyncFnMut() -> Result<T, SinkError>,
    ) -> anyhow::Result<T> {
        let start = Instant::now();
        self.insist(async || {
            let attempt = async {
                let error = match request().await {
                    Ok(answer) => return Ok(answer),
                    Err(error) => error,
                };
                Err(match sink.pinned().await.ok().filter(|present| !present.continues(sink)) {
                    Some(other) => DeliveryFailure::Lasting(Replaced(other).into()),
                    None => DeliveryFailure::passing(error),
                })
            };
            match sink.guarded(HUNG_AFTER + Hang::share_of(start.elapsed()), MOST_THREADS, attempt).await {
                Ok(outcome) => outcome,
                Err(Hang::Silent) => Err(DeliveryFailure::passing(silence(sink, ""))),
                Err(Hang::Crowded) => Err(DeliveryFailure::Lasting(anyhow!(
                    "too many requests to {} hang; start the shipper again",
                    sink.address()
                ))),
            }
        })
        .await
    }

    async fn watched<T>(&self, request: impl Future<Output = T>) -> T {
        let (start, mut request) = (Instant::now(), pin!(request));
        loop {
            if let Ok(answer) = timeout(OVERDUE, &mut request).await {
                return answer;
            }
            tracing::warn!("a request to the target or the sink has waited {} s", start.elapsed().as_secs());
            self.metrics.failures.inc();
        }
    }
}
