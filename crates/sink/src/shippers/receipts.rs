//! Receipts: a line for each record file that a target has confirmed, with the blocks in which a table holds it.
//!
//! ```text
//! a.1m.parquet                           for a target that cannot be asked, or from a release before 0.9.0
//! b.1m.parquet - BLOCK BLOCK             the table should have these blocks, which may be none
//! c.1m.parquet again BLOCK               the same, but the file is to be delivered again
//! ```
//!
//! A table may keep rows for longer than the sink keeps files. So once a day has no file left, the lines that name blocks
//! move to one file directly in that day's folder.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;

use crosstap_export::layout::{
    DAY_MINUTES, LONG_RECORDS, RECORDS, RecordPath, folder_minutes, minute_folder,
};
use crosstap_host::sealed::{seal, unseal};
use futures::{StreamExt, TryStreamExt, stream};
use siphasher::sip::SipHasher;

use super::{ShipperCursor, folder_of, last_part};
use crate::SinkError;

const DELIVERED: &str = "-";
const WITHDRAWN: &str = "again";
/// Stands for the unknown files of blocks that a table has got, and that the cursor has forgotten.
const STRAY: &str = "stray";
const DAY_SECONDS: u64 = 60 * DAY_MINUTES;
const READS_AT_ONCE: usize = 16;

/// Rows of one file and one UTC day, which a table has stored at once. Times are in seconds.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Block {
    /// Each of its rows carries this.
    pub id: u64,
    /// How many rows were sent.
    pub rows: u64,
    /// The earliest `last_seen` of its rows.
    pub first: u64,
    pub last: u64,
    /// It is asked only if `last` does not tell it.
    pub lifetime: Option<Lifetime>,
    pub held: Held,
}

/// How much of a block its table should have.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Held {
    Whole,
    /// The table's rules or its operator have deleted all but so many rows.
    Rows(u64),
    /// It was not sent, since the table's rules would have deleted it at once.
    LeftOut,
}

/// When a table's TTL rules delete a block's last row.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Lifetime {
    pub end: u64,
    /// A checksum of those rules.
    pub rules: u64,
}

impl Block {
    /// The id of a block that stands for those of damaged receipts. No table has it, so it is missed until it is accepted.
    pub const UNKNOWN: u64 = 0;

    /// One of which only the day is known.
    pub fn of_day(id: u64, rows: u64, day: u64) -> Block {
        Block {
            id,
            rows,
            first: day * DAY_SECONDS,
            last: (day + 1) * DAY_SECONDS - 1,
            lifetime: None,
            held: Held::Whole,
        }
    }

    pub fn has_only_day(&self) -> bool {
        self.last - self.first == DAY_SECONDS - 1
    }

    /// The earliest second in which its last row may lie.
    pub fn ends_from(&self) -> u64 {
        if self.has_only_day() { self.first } else { self.last }
    }

    /// The fewest rows that its table should have.
    pub fn least_rows(&self) -> u64 {
        match self.held {
            Held::Whole => self.rows,
            Held::Rows(rows) => rows,
            Held::LeftOut => 0,
        }
    }

    pub fn parse(word: &str) -> Option<Block> {
        let (word, held) = match word.split_once('/') {
            None => (word, Held::Whole),
            Some((word, "0")) => (word, Held::LeftOut),
            Some((word, rows)) => (word, Held::Rows(u64::from_str_radix(rows, 16).ok()?)),
        };
        let mut numbers = word.split(':').map(|number| u64::from_str_radix(number, 16).ok());
        let (id, rows, first, length) =
            (numbers.next()??, numbers.next()??, numbers.next()??, numbers.next()??);
        let lifetime = numbers
            .next()
            .flatten()
            .zip(numbers.next().flatten())
            .map(|(end, rules)| Lifetime { end, rules });
        Some(Block { id, rows, first, last: first.checked_add(length)?, lifetime, held })
    }
}

impl fmt::Display for Block {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        write!(out, "{:x}:{:x}:{:x}:{:x}", self.id, self.rows, self.first, self.last - self.first)?;
        self.lifetime.iter().try_for_each(|Lifetime { end, rules }| write!(out, ":{end:x}:{rules:x}"))?;
        if self.held == Held::Whole { Ok(()) } else { write!(out, "/{:x}", self.least_rows()) }
    }
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Receipt {
    /// The record file's path.
    pub file: String,
    /// `None` if its line does not say.
    pub blocks: Option<Vec<Block>>,
    /// The file counts as undelivered, and its blocks are still expected.
    pub is_withdrawn: bool,
}

impl Receipt {
    /// For a target that cannot be asked what it has.
    pub fn plain(file: &str) -> Receipt {
        Receipt { file: file.into(), blocks: None, is_withdrawn: false }
    }

    pub fn is_stray(&self) -> bool {
        last_part(&self.file) == STRAY
    }

    /// Makes stray blocks like any others that the table should have.
    pub fn keep_strays(&mut self) {
        self.file += "-kept";
    }

    fn parse(folder: &str, line: &str) -> Option<Receipt> {
        let mut words = line.split(' ');
        let (file, state) = (format!("{folder}/{}", words.next()?), words.next());
        let blocks = words.map(Block::parse).collect::<Option<_>>()?;
        Some(Receipt { file, blocks: state.map(|_| blocks), is_withdrawn: state == Some(WITHDRAWN) })
    }

    fn line(&self, folder: &str) -> String {
        let mut words = vec![self.file[folder.len() + 1..].to_owned()];
        if let Some(blocks) = &self.blocks {
            words.push(if self.is_withdrawn { WITHDRAWN } else { DELIVERED }.into());
            words.extend(blocks.iter().map(Block::to_string));
        }
        words.join(" ") + "\n"
    }
}

/// One file of receipts, as it was read.
pub struct ReceiptList {
    /// Its path within the cursor, where its folder is named like that of its record files, or of their day.
    place: String,
    pub receipts: Vec<Receipt>,
}

impl ShipperCursor {
    /// The paths of the files in a minute's folder that any share has delivered. A damaged receipt counts for none.
    pub async fn delivered(&self, folder: &str) -> Result<BTreeSet<String>, SinkError> {
        let mut paths = BTreeSet::new();
        for place in self.places_under(folder).await? {
            let receipts = self.read_receipts(&place).await?.unwrap_or_default().into_iter();
            let is_delivered =
                |receipt: &Receipt| !receipt.is_withdrawn && RecordPath::parse(&receipt.file).is_some();
            paths.extend(receipts.filter(is_delivered).map(|receipt| receipt.file));
        }
        Ok(paths)
    }

    /// Adds to the receipts of `share`. If two processes do so at once for one share, a file can drop out of them, and is
    /// then delivered again.
    pub async fn note_delivered(&self, share: &str, receipts: &[Receipt]) -> Result<(), SinkError> {
        for added in receipts.chunk_by(|one, next| folder_of(&one.file) == folder_of(&next.file)) {
            let place = format!("{}/{share}.delivered", folder_of(&added[0].file));
            let earlier = self.read_receipts(&place).await?.unwrap_or_default();
            let all = BTreeMap::from_iter(earlier.iter().chain(added).map(|own| (&own.file, own)));
            self.write_receipts(&place, all.into_values()).await?;
        }
        Ok(())
    }

    /// Expects blocks that an earlier release has shipped, whose files and receipts may be gone.
    pub async fn note_earlier_blocks(&self, day: u64, blocks: Vec<Block>) -> Result<(), SinkError> {
        let file = format!("{}/earlier", day_folder(RECORDS, day));
        let receipt = Receipt { blocks: Some(blocks), ..Receipt::plain(&file) };
        self.write_receipts(&format!("{file}.blocks"), [&receipt].into_iter()).await
    }

    /// Notes blocks of that day's files which an earlier run has listed in the table, and which no receipt names. It leaves out
    /// those whose files may have expired.
    pub async fn note_strays(&self, day: u64, mut blocks: Vec<Block>) -> Result<(), SinkError> {
        let oldest =
            self.accounted().await?.unwrap_or(u64::MAX).max(self.accounted_from().await?.unwrap_or(0));
        blocks.retain(|block| block.first / 60 >= oldest);
        let Some(first) = blocks.first().map(|block| block.id) else { return Ok(()) };
        let file = format!("{}/{STRAY}", day_folder(RECORDS, day));
        let receipt = Receipt { blocks: Some(blocks), ..Receipt::plain(&file) };
        self.write_receipts(&format!("{file}-{first:016x}.blocks"), [&receipt].into_iter()).await
    }

    /// The days that have receipts, counted from the Unix epoch.
    pub async fn receipt_days(&self) -> Result<BTreeSet<u64>, SinkError> {
        let mut days = BTreeSet::new();
        for root in [RECORDS, LONG_RECORDS] {
            let folders = self.sink.folders(&self.path(root)).await?;
            let minutes = folders.iter().filter_map(|folder| folder_minutes(last_part(folder)));
            days.extend(minutes.map(|minutes| minutes.start / DAY_MINUTES));
        }
        Ok(days)
    }

    pub async fn receipts_of_day(&self, day: u64) -> Result<Vec<ReceiptList>, SinkError> {
        let mut lists = self.receipts_under(&day_folder(RECORDS, day)).await?;
        lists.extend(self.receipts_under(&day_folder(LONG_RECORDS, day)).await?);
        Ok(lists)
    }

    /// Replaces each of the list's receipts by the one at its place in `amended`, unless it has changed since it was read.
    pub async fn amend(&self, list: &mut ReceiptList, amended: Vec<Receipt>) -> Result<(), SinkError> {
        if amended != list.receipts
            && let Some(present) = self.read_receipts(&list.place).await?
        {
            let changes = list.receipts.iter().zip(&amended);
            let changes = BTreeMap::from_iter(changes.map(|change| (&change.0.file, change)));
            let receipts = present.iter().map(|own| {
                changes.get(&own.file).filter(|(read, _)| *read == own).map_or(own, |(_, new)| new)
            });
            self.write_receipts(&list.place, receipts).await?;
        }
        list.receipts = amended;
        Ok(())
    }

    /// Leaves of a day's receipts only those that name blocks, in one file. Its name comes from its content, so that two
    /// shares may do this at once.
    pub(super) async fn condense(&self, root: &str, day: u64) -> Result<(), SinkError> {
        let folder = day_folder(root, day);
        let lists = self.receipts_under(&folder).await?;
        let mut kept = Vec::from_iter(lists.iter().flat_map(|list| &list.receipts));
        kept.retain(|receipt| receipt.blocks.iter().flatten().next().is_some());
        let text = String::from_iter(kept.iter().map(|receipt| receipt.line(&folder)));
        let place = format!("{folder}/{:016x}.blocks", SipHasher::new().hash(text.as_bytes()));
        if !kept.is_empty() && lists.iter().all(|list| list.place != place) {
            self.sink.put(&self.path(&place), seal(text.as_bytes()).into()).await?;
        }
        let spent = lists.iter().filter(|list| kept.is_empty() || list.place != place);
        self.delete_paths(&Vec::from_iter(spent.map(|list| self.path(&list.place)))).await
    }

    async fn receipts_under(&self, folder: &str) -> Result<Vec<ReceiptList>, SinkError> {
        let mut places = self.places_under(folder).await?;
        loop {
            let reads = Vec::from_iter(places.iter().map(|place| self.read_receipts(place)));
            let read: Vec<_> = stream::iter(reads).buffered(READS_AT_ONCE).try_collect().await?;
            // Another share may be moving them to one file.
            if read.contains(&None) {
                let present = self.places_under(folder).await?;
                if present != places {
                    places = present;
                    continue;
                }
            }
            let list =
                |(place, read): (_, Option<_>)| ReceiptList { place, receipts: read.unwrap_or_default() };
            return Ok(places.into_iter().zip(read).map(list).collect());
        }
    }

    async fn places_under(&self, folder: &str) -> Result<Vec<String>, SinkError> {
        let paths = self.sink.list(&self.path(folder)).await?;
        Ok(paths.iter().map(|path| path[self.path("").len()..].to_owned()).collect())
    }

    /// `None` if there is no such file. A damaged one has no receipts if its record files can be delivered again.
    async fn read_receipts(&self, place: &str) -> Result<Option<Vec<Receipt>>, SinkError> {
        let bytes = match self.sink.get(&self.path(place)).await {
            Err(error) if error.is_not_found() => return Ok(None),
            bytes => bytes?,
        };
        let folder = folder_of(place);
        let parse =
            |text| String::from_utf8_lossy(text).lines().map(|line| Receipt::parse(folder, line)).collect();
        if let Some(receipts) = unseal(&bytes).and_then(parse) {
            return Ok(Some(receipts));
        }
        let time =
            folder.trim_start_matches(LONG_RECORDS).trim_start_matches(RECORDS).trim_start_matches('/');
        let Some(minutes) = folder_minutes(time) else { return Ok(Some(Vec::new())) };
        let is_past_repair = self.sink.entries(folder).await?.files.is_empty();
        let blocks = Some(vec![Block::of_day(Block::UNKNOWN, 0, minutes.start / DAY_MINUTES)]);
        let stand_in = Receipt { blocks, ..Receipt::plain(&format!("{folder}/damaged")) };
        Ok(Some(Vec::from_iter(is_past_repair.then_some(stand_in))))
    }

    async fn write_receipts(
        &self,
        place: &str,
        receipts: impl Iterator<Item = &Receipt>,
    ) -> Result<(), SinkError> {
        let text = String::from_iter(receipts.map(|receipt| receipt.line(folder_of(place))));
        self.sink.put(&self.path(place), seal(text.as_bytes()).into()).await
    }
}

/// `ROOT/2027-01-05`
pub(super) fn day_folder(root: &str, day: u64) -> String {
    folder_of(folder_of(&minute_folder(root, day * DAY_MINUTES))).into()
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Sink;

    const DAY: u64 = 20_823;

    fn receipt(name: &str, ids: &[u64]) -> Receipt {
        let blocks = ids.iter().map(|&id| Block {
            id,
            rows: 4,
            first: 7,
            last: 9,
            lifetime: id.checked_sub(2).map(|end| Lifetime { end, rules: 5 }),
            held: [Held::LeftOut, Held::Whole, Held::Rows(26)][(id % 3) as usize],
        });
        let file = format!("connections/2027-01-05/09/41/{name}.1m.parquet");
        Receipt { file, blocks: Some(blocks.collect()), is_withdrawn: false }
    }

    fn cursor(dir: &tempfile::TempDir) -> ShipperCursor {
        ShipperCursor::new(&Sink::open(dir.path().to_str().unwrap()).unwrap(), "one")
    }

    async fn all(cursor: &ShipperCursor) -> Vec<Receipt> {
        cursor.receipts_of_day(DAY).await.unwrap().into_iter().flat_map(|list| list.receipts).collect()
    }

    #[tokio::test]
    async fn a_day_without_files_keeps_its_blocks_in_one_file_though_two_shares_tidy_it() {
        let dir = tempfile::tempdir().unwrap();
        let (cursor, kept) = (cursor(&dir), [receipt("a", &[1, u64::MAX]), receipt("b", &[2, 3])]);
        cursor.note_delivered("1-of-2", &[kept[0].clone(), receipt("c", &[])]).await.unwrap();
        cursor.note_delivered("2-of-2", &kept[1..]).await.unwrap();
        futures::try_join!(cursor.condense(RECORDS, DAY), cursor.condense(RECORDS, DAY)).unwrap();
        cursor.condense(RECORDS, DAY).await.unwrap();
        assert_eq!(cursor.sink.list("").await.unwrap().len(), 1);
        assert!(all(&cursor).await == kept && cursor.receipt_days().await.unwrap() == [DAY].into());
    }

    #[tokio::test]
    async fn an_amendment_leaves_alone_what_was_written_since_its_list_was_read() {
        let dir = tempfile::tempdir().unwrap();
        let cursor = cursor(&dir);
        cursor.note_delivered("1-of-1", &[receipt("a", &[1]), receipt("b", &[2])]).await.unwrap();
        let mut list = cursor.receipts_of_day(DAY).await.unwrap().remove(0);
        cursor.note_delivered("1-of-1", &[receipt("b", &[]), receipt("c", &[3])]).await.unwrap();
        let withdrawn = |receipt| Receipt { is_withdrawn: true, ..receipt };
        let amended = list.receipts.iter().cloned().map(withdrawn).collect();
        cursor.amend(&mut list, amended).await.unwrap();
        assert_eq!(
            all(&cursor).await,
            [withdrawn(receipt("a", &[1])), receipt("b", &[]), receipt("c", &[3])]
        );
        assert_eq!(cursor.delivered("connections/2027-01-05/09/41").await.unwrap().len(), 2);
    }
}
