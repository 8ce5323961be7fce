//! Finds the packets of some connections or addresses in a store.

use std::cmp::Reverse;
use std::collections::{BTreeSet, HashMap};
use std::io;
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use crosstap_packet::{FlowKey, Side};
use crosstap_slice::{Batch, Sharding, Slice, check, select};
use crosstap_timing::CaptureTime;
use crosstap_timing::spans::Spans;
use ipnet::IpNet;
use rayon::prelude::*;

use crate::file::{BatchFile, FileError};
use crate::index::Name;
use crate::name::{FileName, Standing, folder_of, list};

/// So many files are read at once, since each takes several reads that wait for the one before.
const THREADS: usize = 4;
/// The limit on packets is heeded after each group of files.
const GROUP_FILES: usize = 4 * THREADS;
/// A network is looked up name by name if it has no more bits than this. For a wider one every slice is read.
const LISTED_BITS: u8 = 8;

/// It asks for each connection that has one of the keys, or an end in one of the networks.
#[derive(Clone, Debug)]
pub struct Query {
    /// Every batch that overlaps it is searched whole.
    pub time: Range<CaptureTime>,
    pub keys: Vec<FlowKey>,
    pub networks: Vec<IpNet>,
    /// The search stops before the batch that would exceed this, unless that is the first with a match.
    pub most_packets: u64,
}

/// `covered` and `holes` tile the query's time up to `stopped_at`.
#[derive(Debug, Default)]
pub struct Found {
    /// Those with a match, in time order, and one for each step. Their slices have only the matching connections.
    pub batches: Vec<Batch>,
    /// Here the store has every matching packet that the tap has captured.
    pub covered: Spans,
    /// Here the capture itself may have missed packets.
    pub lossy: Spans,
    /// Here it has not, or only some: the time has expired, was not written or is yet to be, or its file is damaged.
    pub holes: Spans,
    /// Where `most_packets` was reached or the time ran out, if either did.
    pub stopped_at: Option<CaptureTime>,
}

/// Searches one tap's store. It needs nothing of the agent that writes there.
#[derive(Clone)]
pub struct Reader {
    folder: PathBuf,
    tap: String,
    sharding: Sharding,
    is_on_time: Arc<dyn Fn(&BatchFile) -> bool + Send + Sync>,
}

/// Whether a connection is wanted of the batch with this time.
type Filter<'a> = dyn Fn(&FlowKey, &Range<CaptureTime>) -> bool + Sync + 'a;

struct Wanted<'a> {
    filter: &'a Filter<'a>,
    /// With their shards.
    keys: HashMap<FlowKey, u16>,
    networks: Vec<IpNet>,
    /// `None` if a network has too many.
    names: Option<Vec<Name>>,
}

/// What one file gave.
struct Searched {
    batch: Batch,
    is_whole: bool,
}

impl Reader {
    /// `dir` is that of `--keep-packets`.
    pub fn new(dir: &Path, tap: &str, sharding: Sharding) -> Reader {
        Reader { folder: folder_of(dir, tap), tap: tap.into(), sharding, is_on_time: Arc::new(|_| true) }
    }

    /// A waiting file may have been stamped by a wrong clock. From now on it is searched only if it passes this.
    pub fn checking_clocks(self, is_on_time: impl Fn(&BatchFile) -> bool + Send + Sync + 'static) -> Reader {
        Reader { is_on_time: Arc::new(is_on_time), ..self }
    }

    /// Blocks for as long as the disk does. It fails only if the folder cannot be listed.
    pub fn find(&self, query: &Query) -> io::Result<Found> {
        self.find_where(query, &|_, _| true, || true)
    }

    /// Only the connections that also pass `filter`. A file that can have none is not read, and is a hole. It stops early
    /// once it no longer `has_time`.
    pub fn find_where(
        &self,
        query: &Query,
        filter: &Filter,
        has_time: impl Fn() -> bool,
    ) -> io::Result<Found> {
        let mut names = list(&self.folder, &self.tap)?;
        names.retain(|name| {
            !matches!(name.standing, Standing::Unfinished | Standing::Mistimed)
                && name.from < query.time.end
                && query.time.start < name.to
        });
        names.sort_by_key(|name| name.to);
        let wanted = Wanted::new(query, filter, &self.sharding);
        names.retain(|name| {
            !wanted.networks.is_empty() || wanted.key_shards(name.from..name.to).next().is_some()
        });
        let pool = rayon::ThreadPoolBuilder::new().num_threads(THREADS).build().map_err(io::Error::other)?;
        // Without the index, each file of a group may be held whole.
        let (group_files, mut unread) =
            (if wanted.names.is_some() { GROUP_FILES } else { THREADS }, &names[..]);
        let groups = std::iter::from_fn(|| {
            let group = unread.split_off(..group_files.min(unread.len()))?;
            // Rivals stay together.
            let rivals =
                unread.iter().take_while(|next| Some(next.to) == group.last().map(|last| last.to)).count();
            Some([group, unread.split_off(..rivals)?].concat()).filter(|group| !group.is_empty())
        });
        let mut out_of_time_at = None;
        let in_time = groups.enumerate().take_while(|(at, group)| {
            out_of_time_at = (*at > 0 && !has_time()).then_some(group[0].from);
            out_of_time_at.is_none()
        });
        let searched = in_time.flat_map(|(_, group)| {
            let search = |name: &FileName| self.search(*name, &wanted).ok();
            pool.install(|| group.par_iter().filter_map(search).collect::<Vec<_>>())
        });
        let mut found = gather(query, searched);
        found.stopped_at = found.stopped_at.or(out_of_time_at.map(|time| time.max(found.covered.end())));
        found.stopped_at.into_iter().for_each(|time| found.holes.remove(time..CaptureTime::MAX));
        Ok(found)
    }

    fn search(&self, name: FileName, wanted: &Wanted) -> Result<Searched, FileError> {
        let open = |name: FileName| BatchFile::open(&self.folder.join(name.to_text(&self.tap)));
        // It may have been answered since it was listed.
        let file = open(name).or_else(|_| open(name.with(Standing::Kept)))?;
        let head = file.head;
        if head.sharding != self.sharding.digest()
            || (name.standing == Standing::Waiting && !(self.is_on_time)(&file))
        {
            return Err(FileError::Foreign);
        }
        let shards = wanted.shards_in(&file);
        let batch = Batch { from: head.from, to: head.to, lossy: head.lossy, ..Batch::default() };
        let mut searched = Searched { batch, is_whole: head.is_whole };
        if shards.as_ref().is_some_and(BTreeSet::is_empty) {
            return Ok(searched);
        }
        for listed in file.table()? {
            if shards.as_ref().is_none_or(|shards| shards.contains(&listed.shard)) {
                match file.slice(&listed).and_then(|slice| wanted.part_of(&slice, &(head.from..head.to))) {
                    Ok(part) => searched.batch.slices.extend(Some(part).filter(|part| part.packets > 0)),
                    Err(_) => searched.is_whole = false,
                }
            }
        }
        Ok(searched)
    }
}

/// In a takeover two agents write the same time. The better file stands for it, so that no packet comes twice.
fn gather(query: &Query, searched: impl Iterator<Item = Searched>) -> Found {
    let (mut searched, mut found, mut packets) = (searched.peekable(), Found::default(), 0);
    while let Some(first) = searched.next() {
        let to = first.batch.to;
        let mut rivals = vec![first];
        rivals.extend(std::iter::from_fn(|| searched.next_if(|next| next.batch.to == to)));
        let marks =
            rivals.iter().filter(|own| own.batch.lossy && !own.is_whole && own.batch.slices.is_empty());
        marks.for_each(|mark| {
            found.lossy.insert(mark.batch.from.max(query.time.start)..to.min(query.time.end))
        });
        rivals.sort_by_key(|own| (Reverse(own.batch.packets()), !own.is_whole, own.batch.lossy));
        let Searched { batch, is_whole } = rivals.swap_remove(0);
        let time = batch.from.max(query.time.start)..to.min(query.time.end);
        if packets > 0 && packets + batch.packets() > query.most_packets && batch.packets() > 0 {
            found.stopped_at = Some(time.start);
            break;
        }
        if is_whole {
            found.covered.insert(time.clone());
            found.lossy.insert(if batch.lossy { time } else { to..to });
        }
        packets += batch.packets();
        found.batches.extend(Some(batch).filter(|batch| !batch.slices.is_empty()));
    }
    found.holes.insert(query.time.start..found.stopped_at.unwrap_or(query.time.end));
    found.covered.iter().for_each(|span| found.holes.remove(span));
    found
}

impl<'a> Wanted<'a> {
    fn new(query: &Query, filter: &'a Filter, sharding: &Sharding) -> Wanted<'a> {
        let names_of = |network: &IpNet| {
            let longest = network.max_prefix_len().min(Name::V6_PREFIX);
            let network = IpNet::new(network.addr(), network.prefix_len().min(longest)).ok()?;
            let subnets =
                network.subnets(longest).ok().filter(|_| longest - network.prefix_len() <= LISTED_BITS);
            Some(Vec::from_iter(subnets?.map(|subnet| Name::of(subnet.addr()))))
        };
        Wanted {
            filter,
            keys: query.keys.iter().map(|key| (*key, sharding.shard_of(key))).collect(),
            networks: query.networks.clone(),
            names: query
                .networks
                .iter()
                .map(names_of)
                .collect::<Option<Vec<_>>>()
                .map(|names| names.concat()),
        }
    }

    fn key_shards(&self, time: Range<CaptureTime>) -> impl Iterator<Item = u16> {
        self.keys.iter().filter(move |(key, _)| (self.filter)(key, &time)).map(|(_, &shard)| shard)
    }

    /// `None` if any shard may have a match.
    fn shards_in(&self, file: &BatchFile) -> Option<BTreeSet<u16>> {
        let mut shards = BTreeSet::from_iter(self.key_shards(file.head.from..file.head.to));
        for &name in self.names.as_ref()? {
            shards.extend(file.shards_with(name)?);
        }
        Some(shards)
    }

    fn part_of(&self, slice: &Slice, time: &Range<CaptureTime>) -> Result<Slice, FileError> {
        let has_end = |key: &FlowKey, side| {
            let (address, _) = key.address_and_port(side);
            self.networks.iter().any(|network| network.contains(&address))
        };
        let is_wanted = |key: &FlowKey| {
            (has_end(key, Side::Low) || has_end(key, Side::High) || self.keys.contains_key(key))
                && (self.filter)(key, time)
        };
        let bytes = select([&slice.bytes[..]], is_wanted)?;
        Ok(Slice { shard: slice.shard, packets: check(&bytes)?, bytes })
    }
}
