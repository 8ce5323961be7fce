//! Which records a shipper sends, and with which addresses.

use std::hash::Hasher;
use std::num::NonZero;

use crosstap_export::Labels;
use crosstap_record::Record;
use crosstap_report::RecordFilter;
use siphasher::sip::SipHasher13;

use crate::Pseudonyms;
use crate::pseudonyms::{FileNats, Form};

pub struct Selection {
    /// It goes by the real addresses.
    pub filter: Option<RecordFilter>,
    /// One connection in so many passes, with all its pieces.
    pub sample: NonZero<u32>,
    pub pseudonyms: Option<Pseudonyms>,
}

impl Selection {
    pub(crate) const ALL: Selection =
        Selection { filter: None, sample: NonZero::<u32>::MIN, pseudonyms: None };

    /// The record comes with the forms of its addresses. With pseudonyms, it takes the `nats` of its file.
    pub(crate) fn apply(
        &self,
        mut record: Record,
        labels: &Labels,
        nats: &FileNats,
    ) -> Option<(Record, [Form; 2])> {
        if self.filter.as_ref().is_some_and(|filter| !filter.passes(&record, labels)) {
            return None;
        }
        let forms = self.pseudonyms.as_ref().map_or([Form::PLAIN; 2], |own| own.hide(&mut record, nats));
        // A hash of the real addresses would tell a few of their bits with each record.
        (self.sample.get() == 1 || hash(&record).is_multiple_of(self.sample.get().into()))
            .then_some((record, forms))
    }
}

/// It is the same whichever end is taken for the client, and in every release.
fn hash(record: &Record) -> u64 {
    let mut hasher = SipHasher13::new();
    for end in [record.client.min(record.server), record.client.max(record.server)] {
        hasher.write(&crate::as_ipv6(end.ip()).octets());
        hasher.write(&end.port().to_be_bytes());
    }
    hasher.finish()
}
