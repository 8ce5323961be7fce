//! Decides what a shipper registers, and keeps that in the sink for as long as it runs.

use std::convert::Infallible;
use std::time::Duration;

use anyhow::{Context, bail, ensure};
use crosstap_sink::{Registration, ShipperCursor, Standing};
use tokio::time::{Instant, sleep};

use super::Shipper;
use crate::{Destination, pseudonyms};

/// How soon a registration that has vanished or is damaged is written again.
const CHECK_INTERVAL: Duration = Duration::from_secs(5);
/// A sound one too is written again, so that no rule by age removes it.
const RENEWAL_INTERVAL: Duration = Duration::from_secs(3600);

impl Shipper {
    /// Refuses to go on with other pseudonyms, or none: a forgotten option would give away addresses.
    pub(super) fn registration(
        &self,
        standing: &Standing,
        from: Option<u64>,
    ) -> anyhow::Result<Registration> {
        let addresses = pseudonyms::word_for(self.options.selection.pseudonyms.as_ref());
        let everything = Registration { from_minute: 0, addresses };
        let from_minute = match (standing, &self.destination) {
            (Standing::New, _) => from.unwrap_or(0),
            (Standing::Registered(earlier), _) => {
                ensure!(
                    earlier.addresses == everything.addresses,
                    "the shipper {} began with another --pseudonym-key or other --subscribers. Give the same as then, \
                     or ship to a new table, topic or file under a new name",
                    self.cursor.location()
                );
                from.unwrap_or(u64::MAX).min(earlier.from_minute)
            }
            // A table shows which addresses it holds.
            (Standing::Unknown, Destination::ClickHouse(_)) => 0,
            (Standing::Unknown, _) => bail!(
                "the registration in {} has vanished or is damaged, so nothing shows which pseudonyms were shipped. If \
                 --pseudonym-key and --subscribers are as they were, create the empty file {}",
                self.cursor.location(),
                self.cursor.mark_location(&everything)
            ),
        };
        Ok(Registration { from_minute, ..everything })
    }

    /// Returns what is registered then, which may have an earlier start.
    pub(super) async fn register(
        &self,
        cursor: &ShipperCursor,
        wanted: &Registration,
    ) -> anyhow::Result<Registration> {
        let agreed = self.insist_on(cursor.sink(), async || match cursor.register(wanted).await? {
            Some(agreed) => cursor.note_target(&self.destination.shipper_name()).await.map(|()| Some(agreed)),
            None => Ok(None),
        });
        agreed.await?.with_context(|| {
            format!(
                "another share began with another --pseudonym-key or other --subscribers. Give all the same. If none \
                 has shipped anything, delete {} first",
                cursor.location()
            )
        })
    }

    pub(super) async fn stay_registered(
        &self,
        cursor: &ShipperCursor,
        mut registration: Registration,
    ) -> anyhow::Result<Infallible> {
        loop {
            let renewal = Instant::now() + RENEWAL_INTERVAL;
            let is_sound = async || cursor.is_registered_as(&registration).await;
            sleep(CHECK_INTERVAL).await;
            while Instant::now() < renewal && self.insist_on(cursor.sink(), &is_sound).await? {
                self.check_claim(cursor).await?;
                sleep(CHECK_INTERVAL).await;
            }
            registration = self.register(cursor, &registration).await?;
        }
    }
}
