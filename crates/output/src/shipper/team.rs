//! The shippers of one process: one for each server of a table, and otherwise just one.
//!
//! Each has a cursor of its own, so a server that is away holds up no other.

use anyhow::Context;
use crosstap_export::layout::minute_of;
use crosstap_sink::{Sink, Standing};
use futures::future::{join_all, try_join_all};
use tracing::Instrument;

use super::metrics::TeamMetrics;
use super::{Options, Shipper};
use crate::clickhouse::{TtlRules, prepare_servers};
use crate::target::Needs;
use crate::{Destination, pseudonyms};

pub struct Team {
    shippers: Vec<Shipper>,
    pub metrics: TeamMetrics,
}

impl Team {
    /// There must be a destination.
    pub fn new(sink: &Sink, destinations: Vec<Destination>, options: &Options) -> anyhow::Result<Team> {
        let (metrics, has_several) = (TeamMetrics::default(), destinations.len() > 1);
        let shipper = |destination: Destination| {
            let own = metrics.of(destination.table().filter(|_| has_several).map(|table| &table.server[..]));
            Shipper::new(sink, destination, options.clone(), own)
        };
        Ok(Team { shippers: destinations.into_iter().map(shipper).collect::<Result<_, _>>()?, metrics })
    }

    /// Lets [`Team::run`] return once the files that it has begun are delivered.
    pub fn stop(&self) {
        self.shippers.iter().for_each(Shipper::stop);
    }

    /// Followers end with the first that fails, so that the process is started again. In a single pass each does what it can.
    pub async fn run(&self) -> anyhow::Result<()> {
        let first = &self.shippers[0];
        let from = self.settle_start().await?;
        if self.shippers.len() == 1 {
            return first.run(from, &TtlRules::default()).await;
        }
        let tables = Vec::from_iter(self.shippers.iter().filter_map(|own| own.destination.table()));
        let addresses = pseudonyms::word_for(first.options.selection.pseudonyms.as_ref());
        let needs = Needs {
            addresses,
            is_registered: false,
            keep: first.options.keep,
            first_rules: TtlRules::default(),
        };
        let rules = &first.insist(async || prepare_servers(&tables, &needs).await).await?;
        let runs = self.shippers.iter().zip(tables).map(|(own, table)| {
            let run = async { own.run(from, rules).await.with_context(|| format!("server {}", table.place)) };
            run.instrument(tracing::error_span!("ship", server = table.server))
        });
        if first.options.follows {
            return try_join_all(runs).await.map(drop);
        }
        let mut failures = join_all(runs).await.into_iter().filter_map(Result::err);
        let last = failures.next_back();
        failures.for_each(|error| tracing::error!("{error:#}"));
        last.map_or(Ok(()), Err)
    }

    /// Returns the minute from which all ship: the earliest that is asked for or that any has registered.
    ///
    /// Those that are registered get it before any target is asked, so that retention spares the files of one that is away.
    async fn settle_start(&self) -> anyhow::Result<Option<u64>> {
        let mut registered = Vec::new();
        for own in &self.shippers {
            let standing = own.insist_on(own.cursor.sink(), async || own.cursor.standing().await).await?;
            if let Standing::Registered(earlier) = &standing {
                registered.push((own, earlier.from_minute, standing));
            }
        }
        let asked = self.shippers[0].options.from.map(minute_of);
        let from = registered.iter().map(|&(_, minute, _)| minute).chain(asked).min();
        for (own, _, standing) in registered.iter().filter(|&&(_, minute, _)| Some(minute) != from) {
            own.register(&own.cursor, &own.registration(standing, from)?).await?;
        }
        Ok(from)
    }
}
