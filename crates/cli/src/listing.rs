//! How `records` and `connections` print their rows.

use std::io::{self, BufWriter, StdoutLock, Write};
use std::ops::ControlFlow;

use crosstap_config::Config;
use crosstap_evidence::Connection;
use crosstap_export::Labels;
use crosstap_record::Record;
use crosstap_report::text::{ColumnChoice, RecordPrinter, TextFormat, Value};
use crosstap_report::{Explanation, JoinedConnection, Translation, community_id};

use crate::membership::Membership;
use crate::output;
use crate::verdicts::Verdicts;

/// What a pipe holds.
const PIPE_BYTES: usize = 1 << 16;

#[derive(clap::Args)]
pub struct ListingArgs {
    // Gives the key by which other tools' flow logs can be matched. Off, since the column is derived, and not
    // in the sink. Turn it on for such a match. The gain was not measured, and there is no journal entry.
    /// Add a column with each connection's Community ID
    #[arg(long)]
    community_id: bool,
    /// Stop after N rows
    #[arg(long, value_name = "N")]
    limit: Option<usize>,
    /// How records are printed; a table shows the main columns only
    #[arg(long, default_value = "table")]
    format: TextFormat,
    #[command(flatten)]
    choice: ColumnChoice,
    /// Tell each connection in plain words. With --config, begin with what the packets that taps keep show
    #[arg(long, conflicts_with_all = ["format", "community_id", "columns", "ms"])]
    explain: bool,
}

/// What the rows are.
pub struct RowKind {
    pub is_joined: bool,
    /// The nodes still hold them.
    pub is_held: bool,
}

impl ListingArgs {
    pub fn limit(&self) -> usize {
        self.limit.unwrap_or(usize::MAX)
    }

    pub fn is_table(&self) -> bool {
        self.format == TextFormat::Table
    }

    pub fn start(&self, RowKind { is_joined, is_held }: RowKind) -> io::Result<ListingPrinter<'_>> {
        let extra = [is_joined.then_some("pieces"), self.community_id.then_some("community_id")];
        let of_nat = Translation::COLUMNS.into_iter().filter(|_| is_joined);
        let extra: Vec<_> = extra.into_iter().flatten().chain(of_nat).collect();
        let mut printer = RecordPrinter::with_extra(
            BufWriter::with_capacity(PIPE_BYTES, io::stdout().lock()),
            self.format,
            &extra,
            &self.choice,
        )?;
        printer.are_held = is_held;
        if self.choice.columns.is_empty() {
            printer.hide_if_empty(&Translation::COLUMNS);
        }
        printer.fit(output::screen_width());
        Ok(ListingPrinter {
            listing: self,
            printer: (!self.explain).then_some(printer),
            is_held,
            verdicts: None,
            membership: None,
            printed: 0,
            outcome: Ok(()),
        })
    }
}

pub struct ListingPrinter<'a> {
    listing: &'a ListingArgs,
    /// Prints the rows. `None` if each connection is told in plain words instead.
    printer: Option<RecordPrinter<BufWriter<StdoutLock<'static>>>>,
    is_held: bool,
    verdicts: Option<Verdicts>,
    membership: Option<Membership>,
    printed: usize,
    outcome: io::Result<()>,
}

impl ListingPrinter<'_> {
    /// Begins each explanation with a verdict, if this cluster's taps keep the packets.
    pub fn with_verdicts(self, cluster: Option<&Config>) -> Self {
        ListingPrinter { verdicts: cluster.and_then(Verdicts::new), ..self }
    }

    /// Passes over the connections that `membership` does not hold.
    pub fn narrowed_to(self, membership: Option<Membership>) -> Self {
        ListingPrinter { membership, ..self }
    }

    /// How many rows it may have to be offered to reach its limit.
    pub fn rows_needed(&self) -> usize {
        if self.membership.is_some() { usize::MAX } else { self.listing.limit() }
    }

    /// Breaks once the limit is reached, or printing has failed.
    pub fn print(&mut self, record: &Record, labels: &Labels) -> ControlFlow<()> {
        self.print_row(record, labels, None)
    }

    pub fn print_joined(&mut self, found: JoinedConnection) -> ControlFlow<()> {
        self.print_row(&found.record, found.labels, Some(&found))
    }

    fn print_row(
        &mut self,
        record: &Record,
        labels: &Labels,
        joined: Option<&JoinedConnection>,
    ) -> ControlFlow<()> {
        let legs = || joined.map_or_else(|| vec![[record.client, record.server]], |own| own.keys().collect());
        if self.membership.as_ref().is_some_and(|membership| !membership.holds(&legs())) {
            return ControlFlow::Continue(());
        }
        let pieces = joined.map(|joined| Value::Number(joined.pieces as i64));
        let id = self.listing.community_id.then(|| Value::Text(community_id(record.client, record.server)));
        let nat = joined.and_then(|joined| joined.nat.as_ref());
        let of_nat = joined.into_iter().flat_map(|_| Translation::values(nat, record));
        self.outcome = match &mut self.printer {
            Some(printer) => {
                printer.print_with_extra(record, labels, pieces.into_iter().chain(id).chain(of_nat))
            }
            None => {
                let explanation = Explanation::of(record, labels, self.is_held).through(nat, record, labels);
                match &mut self.verdicts {
                    Some(verdicts) => {
                        verdicts.print(Connection::of(record, labels).with_legs(joined), explanation)
                    }
                    None => writeln!(io::stdout(), "{explanation}"),
                }
            }
        };
        self.printed += 1;
        let goes_on = self.outcome.is_ok() && self.printed < self.listing.limit();
        if goes_on { ControlFlow::Continue(()) } else { ControlFlow::Break(()) }
    }

    /// Returns how many rows were printed.
    pub fn finish(self) -> io::Result<usize> {
        self.outcome?;
        self.verdicts.map_or(Ok(()), |mut verdicts| verdicts.flush())?;
        self.printer.map_or(Ok(()), RecordPrinter::finish)?;
        Ok(self.printed)
    }
}
