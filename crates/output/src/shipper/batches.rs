//! Cuts a record file into a target's batches, in the same way each time.

use std::collections::BTreeMap;
use std::ops::ControlFlow;

use crosstap_export::late_gaps::LateGaps;
use crosstap_export::layout::{DAY_MINUTES, minute_of};
use crosstap_export::{FormatError, Labels, RecordFile};

use crate::Selection;
use crate::pseudonyms::FileNats;
use crate::target::Packer;

/// Calls `emit` with each batch and its number of records, until that breaks.
pub fn pack<P: Packer>(
    (sink_id, path): (u64, &str),
    file: &RecordFile,
    (selection, late): (&Selection, &LateGaps),
    mut emit: impl FnMut(P::Batch, usize) -> ControlFlow<()>,
) -> Result<(), FormatError> {
    let (mut labels, mut batches, mut flow) = (Labels::default(), 0, ControlFlow::Continue(()));
    let mut finish = |(mut packer, records): (P, usize)| {
        packer.note_sink(sink_id);
        batches += 1;
        emit(packer.finish(&format!("{path} {batches}")), records)
    };
    // Only files of format versions 1 and 2 can have several days.
    let mut by_day = BTreeMap::<u64, (P, usize)>::new();
    let late = late.numbered(&mut labels)?;
    let nats = if selection.pseudonyms.is_some() { FileNats::of(file)? } else { FileNats::Unstated };
    for row_group in 0..file.row_groups() {
        file.decode(row_group, &mut labels, |mut record, labels| {
            record.mark_late(&late);
            let Some((record, forms)) = selection.apply(record, labels, &nats) else { return };
            let day = minute_of(record.last_seen) / DAY_MINUTES;
            let (packer, records) = by_day.entry(day).or_default();
            packer.push(&record, labels);
            packer.note_forms(forms);
            *records += 1;
            if *records == P::MOST_RECORDS && flow.is_continue() {
                flow = by_day.remove(&day).into_iter().try_for_each(&mut finish);
            }
        })?;
        if flow.is_break() {
            return Ok(());
        }
    }
    _ = by_day.into_values().try_for_each(finish);
    Ok(())
}
