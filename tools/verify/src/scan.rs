//! Reads all the record files of a sink, several at a time.

use std::sync::{Arc, Mutex};

use crosstap_export::{Footer, FormatError, Labels, PrefixGroups, RecordFile, layout};
use crosstap_packet::TapId;
use crosstap_record::Record;
use crosstap_sink::{Sink, SinkError, off_thread};
use futures::{StreamExt, stream};
use rayon::prelude::*;

use crate::Totals;

/// Row groups are decoded on all cores. Several files are needed only to hide the time of fetching.
const FILES_AT_ONCE: usize = 8;

/// Gives a tap the same id in every file and sink that it reads.
#[derive(Clone)]
pub struct Scanner(Arc<Mutex<Labels>>);

impl Scanner {
    pub fn new(labels: Labels) -> Scanner {
        Scanner(Arc::new(Mutex::new(labels)))
    }

    pub fn labels(&self) -> Labels {
        self.0.lock().unwrap().clone()
    }

    /// What `pick` makes of the records, and the totals of all of them.
    pub async fn collect<T: Send + 'static>(
        &self,
        sink: &Sink,
        pick: impl Fn(Record, &Footer) -> Option<T> + Clone + Send + Sync + 'static,
    ) -> Result<(Vec<T>, Totals), SinkError> {
        let mut paths = sink.list(layout::RECORDS).await?;
        paths.retain(|path| path.ends_with(".parquet"));
        let files = stream::iter(paths).map(move |path| {
            let (scanner, pick) = (self.clone(), pick.clone());
            async move {
                let file = sink.record_file(&path).await?;
                let decoded = off_thread(move || {
                    let row_groups = (0..file.row_groups()).into_par_iter();
                    row_groups.map(|index| scanner.decode(&file, index, &pick)).collect::<Result<Vec<_>, _>>()
                });
                let decoded = decoded.await;
                decoded.map_err(|error| sink.unreadable(&path, error))
            }
        });
        let mut files = files.buffer_unordered(FILES_AT_ONCE);
        let (mut picked, mut all) = (Vec::new(), Totals::default());
        while let Some(file) = files.next().await {
            for (more, totals) in file? {
                picked.extend(more);
                all += totals;
            }
        }
        Ok((picked, all))
    }

    /// A row group that names new taps is decoded again, once they have ids that all files share.
    fn decode<T>(
        &self,
        file: &RecordFile,
        row_group: usize,
        pick: impl Fn(Record, &Footer) -> Option<T>,
    ) -> Result<(Vec<T>, Totals), FormatError> {
        loop {
            let mut labels = self.labels();
            let known = labels.tap_count();
            let (mut picked, mut all) = (Vec::new(), Totals::default());
            file.decode(row_group, &mut labels, |record, _| {
                all += Totals::of(&record);
                picked.extend(pick(record, file.footer()));
            })?;
            if labels.tap_count() == known {
                return Ok((picked, all));
            }
            let mut shared = self.0.lock().unwrap();
            let new = taps(&labels).filter(|(name, _)| shared.tap_id(name).is_none());
            let taps: Vec<_> = taps(&shared).chain(new).collect();
            if taps.len() > usize::from(TapId::MAX) {
                return Err(FormatError::Damaged("it names too many taps".into()));
            }
            *shared = Labels::new(taps, PrefixGroups::default());
        }
    }
}

fn taps(labels: &Labels) -> impl Iterator<Item = (String, String)> {
    (0..=TapId::MAX)
        .take(labels.tap_count())
        .map(|tap| (labels.tap_name(tap).to_owned(), labels.site(tap).to_owned()))
}
